//! Running a script of `tests/known-bugs`.

use std::process::{Command, Output};

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/known-bugs");
const PROBE: &str = "ip link add br0 type bridge && nft add table ip t && grep -q overlay /proc/filesystems && losetup --find";

/// The script's name may be followed by its flags. It is `None` if this machine cannot run it.
pub fn run(script: &str, seconds_max: &str) -> Option<Output> {
    let probe = Command::new("unshare").args(["-nmpf", "--mount-proc", "sh", "-c", PROBE]).output();
    if !probe.is_ok_and(|probe| probe.status.success()) {
        crate::skip::skip("root, network namespaces, overlayfs, loop devices, iproute2 and nftables");
        return None;
    }
    let mut words = script.split(' ');
    let played = Command::new("timeout")
        .args(["--signal=KILL", seconds_max, &format!("{SCRIPTS}/{}", words.next().unwrap())])
        .args(words)
        .env("ASSAY", env!("CARGO_BIN_EXE_assay"))
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .output()
        .unwrap();
    Some(played)
}
