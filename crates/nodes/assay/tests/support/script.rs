//! Running a script of `tests/known-bugs`.

use std::{
    io::{self, Write},
    process::{Command, Output},
};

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

/// Whether `ASSAY_OLD` is the release whose grid `script` upgrades. If not, it says so, past the test harness's capture.
pub fn has_release(release: &str, script: &str) -> bool {
    let version =
        std::env::var_os("ASSAY_OLD").map(|old| Command::new(old).arg("--version").output().unwrap());
    let has_it = version.is_some_and(|said| said.stdout.starts_with(format!("assay {release}").as_bytes()));
    if !has_it {
        let line = format!("NOT RUN {script}: set ASSAY_OLD to the program of {release}\n");
        io::stderr().write_all(line.as_bytes()).unwrap();
    }
    has_it
}
