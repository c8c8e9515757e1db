//! The processes and folders of a local grid.
//!
//! `lab up` initialises it. Then it is stopped, and every node is started again from its `argv` as a child of ours, so
//! that we learn of each exit and leave no process behind.

use std::{
    env,
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Deserialize;
use tokio::process::{Child, Command};
use walkdir::WalkDir;

use crate::{
    disk::LoopDisk,
    grid::{assay, output},
    network::{Member, Network},
    sockets::Tag,
};

/// The room on a small disk before it is filled, and the file that fills it.
const SPARE_BYTES: u64 = 64 << 20;
const FILLER_FILE: &str = "ballast";

/// What nodes log as they do the things that no client can see, and the modules that do so.
const COUNTED_LINES: [&str; 3] =
    ["saved a grouped part", "sealed a packed witness", "copied a mapper's input"];
const LOG_FILTER: &str = "error,assay=info,rustls_platform_verifier=off,\
    assay_notary::intake=debug,assay_notary::service::seal=debug,assay_runner::attempt=debug";

/// `cluster.json`.
#[derive(Deserialize)]
pub struct LabManifest {
    pub api: Vec<String>,
    pub token: String,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub dir: PathBuf,
    pub liar: Option<String>,
    argv: Vec<String>,
    #[serde(skip)]
    log: PathBuf,
    /// The library that makes its date wrong, if it is started with one.
    #[serde(skip)]
    faketime: Option<String>,
    #[serde(skip)]
    child: Option<Child>,
    /// Set if the network can be cut.
    #[serde(skip)]
    member: Option<Member>,
    /// A coordinator's or notary's folder is a file system of its own, where one can be mounted.
    #[serde(skip)]
    pub disk: Option<LoopDisk>,
}

impl LabManifest {
    pub async fn start(dir: &Path, options: &str, network: Option<&Network>) -> Result<Self> {
        output(assay(&format!("lab up {options}")).arg(dir)).await.context("lab up failed")?;
        output(assay("lab down").arg(dir)).await.context("lab down failed")?;
        let mut lab = Self::read(dir)?;
        for node in &mut lab.nodes {
            node.adopt(dir, network).await?;
        }
        if lab.nodes.iter().all(|node| node.disk.is_none()) {
            eprintln!("No hung disks: they need root, loop devices and `mkfs.ext4`.");
        }
        Ok(lab)
    }

    /// How often each of the `COUNTED_LINES` stands in the logs of all nodes that the lab in `dir` has had.
    pub fn count_lines(dir: &Path) -> Result<[(&'static str, usize); 3]> {
        let mut counts = COUNTED_LINES.map(|line| (line, 0));
        for log in fs::read_dir(dir.join("logs"))? {
            let log = String::from_utf8_lossy(&fs::read(log?.path())?).into_owned();
            counts.iter_mut().for_each(|(line, times)| *times += log.matches(*line).count());
        }
        Ok(counts)
    }

    /// Starts nothing.
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(dir.join("cluster.json"))?)?)
    }
}

impl Node {
    pub fn log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(&self.log)?).into_owned())
    }

    /// Takes a first backup of a node of the lab in `lab`, and starts it as a child of ours.
    pub async fn adopt(&mut self, lab: &Path, network: Option<&Network>) -> Result<()> {
        if let Some(network) = network {
            self.member = Some(network.enrol().await?);
        }
        self.log = lab.join("logs").join(format!("{}.log", self.name));
        self.back_up()?;
        if self.role != "worker" {
            self.disk = LoopDisk::mount(&self.dir).ok();
            self.restore()?;
        }
        self.start()
    }

    pub fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.argv[0]);
        command.args(&self.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.env("ASSAY_LOG", env::var_os("ASSAY_LOG").unwrap_or(LOG_FILTER.into()));
        if let Some(tag) = self.tag() {
            command.gid(tag);
        }
        if let Some(library) = &self.faketime {
            command
                .env("LD_PRELOAD", library)
                .env("FAKETIME_TIMESTAMP_FILE", self.dir.with_extension("clock"));
            command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        self.child =
            Some(command.kill_on_drop(true).spawn().with_context(|| format!("{} won't start", self.name))?);
        self.tell_network();
        Ok(())
    }

    pub async fn kill(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            self.tell_network();
            child.kill().await?;
        }
        Ok(())
    }

    /// How the process ended, if it did so by itself. Each exit is returned once.
    pub fn exited(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        self.tell_network();
        Some(status)
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }

    pub fn tag(&self) -> Option<Tag> {
        Some(self.member.as_ref()?.tag)
    }

    fn tell_network(&self) {
        self.member.iter().for_each(|member| member.pid.set(self.pid()));
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.pid().map_or(Ok(()), |pid| kill(Pid::from_raw(pid as i32), signal))?)
    }

    /// The value of one of the node's command-line options.
    pub fn option(&mut self, name: &str) -> Result<&mut String> {
        let value = self.argv.iter_mut().skip_while(|word| *word != name).nth(1);
        value.with_context(|| format!("{} is started without {name}", self.name))
    }

    /// Sets one of its options, from its next start on.
    pub fn set_option(&mut self, name: &str, value: &str) {
        match self.option(name) {
            Ok(given) => *given = value.into(),
            Err(_) => self.argv.extend([name.into(), value.into()]),
        }
    }

    /// Restarts the node under this libfaketime, for [`Self::set_clock`], or without.
    pub async fn restart_with_clock(&mut self, library: Option<&str>) -> Result<()> {
        self.kill().await?;
        self.faketime = library.map(String::from);
        self.set_clock(0)?;
        self.start()
    }

    /// Within a second, its date is off by so many days.
    pub fn set_clock(&self, days: i64) -> Result<()> {
        let new = self.dir.with_extension("new-clock");
        fs::write(&new, format!("{days:+}d\n"))?;
        Ok(fs::rename(new, self.dir.with_extension("clock"))?)
    }

    /// Every file in the node's folder, by its path within it.
    pub fn files(&self) -> Vec<PathBuf> {
        files(&self.dir)
    }

    pub fn wipe(&self) -> Result<()> {
        Ok(empty(&self.dir)?)
    }

    /// Copies the folder of a stopped node, for [`Self::restore`].
    pub fn back_up(&self) -> Result<()> {
        Ok(mirror(&self.dir, &self.dir.with_extension("backup"))?)
    }

    pub fn restore(&self) -> Result<()> {
        Ok(mirror(&self.dir.with_extension("backup"), &self.dir)?)
    }

    /// Restarts the node with its files on a small file system. That takes a mount namespace of our own.
    pub async fn move_to_small_disk(&mut self) -> Result<()> {
        self.kill().await?;
        self.change_disk(mount_in_memory(self.used_bytes() + SPARE_BYTES)).await
    }

    /// The same for several nodes, with one file system at `disk` for all.
    pub async fn move_to_shared_disk(nodes: &mut [&mut Self], disk: &Path) -> Result<()> {
        fs::create_dir_all(disk)?;
        // A coordinator holds back twice its ledger's size.
        let bytes = nodes.iter().map(|node| 3 * node.used_bytes() + SPARE_BYTES).sum();
        output(mount_in_memory(bytes).arg(disk)).await?;
        for node in nodes {
            node.kill().await?;
            fs::create_dir(disk.join(&node.name))?;
            let mut mount = Command::new("mount");
            mount.arg("--bind").arg(disk.join(&node.name));
            node.change_disk(mount).await?;
        }
        Ok(())
    }

    /// Restarts the node with its files in the folder `disk`, which cannot be made to hang.
    pub async fn move_for_good(&mut self, disk: &Path) -> Result<()> {
        self.kill().await?;
        self.back_up()?;
        self.disk = None;
        output(Command::new("mount").arg("--bind").arg(disk).arg(&self.dir)).await?;
        self.restore()?;
        self.start()
    }

    fn used_bytes(&self) -> u64 {
        self.files()
            .iter()
            .flat_map(|file| self.dir.join(file).metadata())
            .map(|file| file.len() + 4096)
            .sum()
    }

    /// Undoes a move to a small or shared disk, and keeps what was written since.
    pub async fn move_back(&mut self) -> Result<()> {
        self.kill().await?;
        self.change_disk(Command::new("umount")).await
    }

    async fn change_disk(&mut self, mut mounting: Command) -> Result<()> {
        let aside = self.dir.with_extension("moving");
        mirror(&self.dir, &aside)?;
        output(mounting.arg(&self.dir)).await?;
        mirror(&aside, &self.dir)?;
        fs::remove_dir_all(aside)?;
        self.start()
    }

    /// Leaves no room on a small disk.
    pub fn fill_disk(&self) -> Result<()> {
        let mut zeros = io::repeat(0).take(u32::MAX.into());
        let filled =
            File::create(self.dir.join(FILLER_FILE)).and_then(|mut file| io::copy(&mut zeros, &mut file));
        ensure!(
            filled.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull),
            "the disk did not fill"
        );
        Ok(())
    }

    pub fn free_disk(&self) -> Result<()> {
        Ok(fs::remove_file(self.dir.join(FILLER_FILE))?)
    }
}

/// It still lacks its mount point.
pub fn mount_in_memory(bytes: u64) -> Command {
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", &format!("size={bytes}"), "tmpfs"]);
    mount
}

fn files(dir: &Path) -> Vec<PathBuf> {
    // A running node deletes files as we walk, so errors are expected.
    let found = WalkDir::new(dir).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    found.filter_map(|entry| Some(entry.path().strip_prefix(dir).ok()?.to_owned())).collect()
}

/// The folder itself stays, since it may be a mount point.
fn empty(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for file in files(from) {
        fs::create_dir_all(to.join(file.parent().unwrap_or(Path::new(""))))?;
        fs::copy(from.join(&file), to.join(&file))?;
    }
    Ok(())
}
