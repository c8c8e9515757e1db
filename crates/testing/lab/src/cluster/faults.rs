//! What can be done to a node.

use std::{fs, time::Duration};

use anyhow::Result;
use assay_api::NodeState;
use nix::sys::signal::Signal;

use super::{Cluster, census};
use crate::{
    Assay,
    waiting::{block_on, until},
    worker::audit_hold,
};

const ELECTION_PATIENCE: Duration = Duration::from_secs(120);

impl Cluster {
    /// As in a crash. Its disk stays.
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
        self.launch(self.place_of(name)?)?;
        self.manifest.write(&self.dir)
    }

    /// Restarts a node on another binary, as an upgrade or a rollback does.
    pub fn install(&mut self, name: &str, assay: &Assay) -> Result<()> {
        let place = self.place_of(name)?;
        self.manifest.nodes[place].argv[0] = assay.path().display().to_string();
        self.restart(name)
    }

    pub fn pause(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    pub fn resume(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    pub fn signal(&mut self, name: &str, signal: Signal) -> Result<()> {
        // Until it is reaped, nobody else can have its pid.
        if self.is_running(name) {
            census::signal(self.node(name)?.pid, signal);
        }
        Ok(())
    }

    /// While held, the workers of a hooked cluster begin no audit. That makes a conviction as late as one likes.
    pub fn hold_audits(&self, held: bool) -> Result<()> {
        let file = audit_hold(&self.dir);
        Ok(if held { fs::write(file, "") } else { fs::remove_file(file) }?)
    }

    /// The name of the leading coordinator, once there is one.
    pub fn leader(&self) -> Result<String> {
        until("a leader", ELECTION_PATIENCE, || {
            let coordinators = block_on(self.client.cluster()).into_iter().flat_map(|grid| grid.coordinators);
            Ok(coordinators.filter(|node| node.state == NodeState::Leader).map(|node| node.name).next())
        })
    }
}
