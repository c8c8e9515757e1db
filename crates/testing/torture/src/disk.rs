//! A file system that can be made to hang: ext4 in an image file, mounted through a loop device. It takes root.
//!
//! A process that writes to a frozen file system cannot even be killed. So a small shell holds the mount, and thaws and
//! unmounts it when its input closes, which happens however we end. It freezes only its own working directory,
//! which it enters after the mount has succeeded, so it can never freeze another file system.

use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

const HOLDER: &str = r#"
    trap '' HUP INT TERM PIPE
    PATH=$PATH:/usr/sbin:/sbin
    mkdir -p "$1" && truncate -s 4G "$1.img" && mkfs.ext4 -q -J size=16 "$1.img" && mount -o loop,discard "$1.img" "$1"
    mounted=$?
    rm -f "$1.img"
    [ $mounted = 0 ] && cd "$1" || exit 1
    rmdir lost+found
    echo done
    while read -r order; do fsfreeze "$order" . && echo done || echo failed; done
    fsfreeze --unfreeze .
    cd / && umount --lazy "$1"
"#;

/// An empty file system, mounted until this is dropped.
pub struct LoopDisk(Child);

impl LoopDisk {
    /// Mounts a new file system over the folder `dir`. It fails where there is no root, or no loop device.
    pub fn mount(dir: &Path) -> io::Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", HOLDER, "sh"]).arg(std::path::absolute(dir)?).process_group(0);
        let mut disk =
            Self(shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?);
        disk.await_done().map(|()| disk)
    }

    /// From now on every write waits.
    pub fn freeze(&mut self) -> io::Result<()> {
        self.order("--freeze")
    }

    /// Lets the writes that wait go on.
    pub fn thaw(&mut self) -> io::Result<()> {
        self.order("--unfreeze")
    }

    fn order(&mut self, flag: &str) -> io::Result<()> {
        writeln!(self.0.stdin.as_mut().expect("it is piped"), "{flag}")?;
        self.await_done()
    }

    fn await_done(&mut self) -> io::Result<()> {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        if line == "done\n" {
            Ok(())
        } else {
            Err(io::Error::other("a loop disk cannot be mounted or frozen"))
        }
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        // Waiting closes its input first.
        self.0.wait().ok();
    }
}
