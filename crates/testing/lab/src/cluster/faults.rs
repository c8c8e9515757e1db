//! Faults that a test injects into one node: kills, pauses, lost disks and other builds.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::Result;
use assay_api::NodeState;
use nix::sys::signal::Signal;

use super::{Cluster, pid_registry};
use crate::{
    Assay,
    waiting::{block_on, until},
    worker::{answer_holds, audit_hold},
};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(120);

impl Cluster {
    /// Kills a node with SIGKILL, as in a crash. Its disk stays.
    pub fn kill(&mut self, name: &str) {
        self.processes.get_mut(name).into_iter().flatten().for_each(|(_, process)| process.kill());
    }

    /// Kills a node and empties its disk.
    pub fn destroy(&mut self, name: &str) -> Result<()> {
        self.kill(name);
        let disk = &self.node(name)?.dir;
        if disk.exists() {
            fs::remove_dir_all(disk)?;
        }
        Ok(())
    }

    /// Kills a node if it runs, and starts it on whatever its disk holds. It does not wait for it to be ready.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.kill(name);
        self.launch(self.index_of(name)?)?;
        self.manifest.write(&self.dir)
    }

    /// Restarts a node on another binary, as an upgrade or a rollback does.
    pub fn install(&mut self, name: &str, assay: &Assay) -> Result<()> {
        let index = self.index_of(name)?;
        self.manifest.nodes[index].argv[0] = assay.path().display().to_string();
        self.restart(name)
    }

    /// Stops a node with SIGSTOP. Its sockets stay open, and it answers nothing.
    pub fn pause(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    /// Lets a paused node go on.
    pub fn resume(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    /// Sends a signal to a node, if it is running.
    pub fn signal(&mut self, name: &str, signal: Signal) -> Result<()> {
        // Until it is reaped, nobody else can have its pid.
        if self.is_running(name) {
            pid_registry::signal(self.node(name)?.pid, signal);
        }
        Ok(())
    }

    /// While held, workers that have hooks begin no audit. A test can so delay a conviction for as long as it needs.
    pub fn hold_audits(&self, held: bool) -> Result<()> {
        let file = audit_hold(&self.dir);
        Ok(if held { fs::write(file, "") } else { fs::remove_file(file) }?)
    }

    /// Honest workers that have hooks go on running this stage's tasks, but do not answer. For each answer that is ready, the
    /// returned folder has a file called `TASK.ATTEMPT`. Deleting that lets the answer go, and deleting the folder ends the hold.
    pub fn hold_answers(&self, stage: &str) -> Result<PathBuf> {
        let folder = answer_holds(&self.dir).join(stage);
        fs::create_dir_all(&folder)?;
        Ok(folder)
    }

    /// The name of the leading coordinator, once there is one.
    pub fn leader(&self) -> Result<String> {
        until("a leader", ELECTION_TIMEOUT, || {
            let coordinators = block_on(self.client.cluster()).into_iter().flat_map(|grid| grid.coordinators);
            Ok(coordinators.filter(|node| node.state == NodeState::Leader).map(|node| node.name).next())
        })
    }
}
