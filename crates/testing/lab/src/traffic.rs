//! The bytes that workers really moved, by stage and by link, and the least time that they can have taken.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use assay_commitment::NodeId;
use assay_protocol::FetchCapability;
use assay_runner::TransferDirection;
use serde::{Deserialize, Serialize};

use crate::{
    cluster::{LinkRates, Manifest, Role, bytes_per_second},
    waiting::pause,
};

const SAVE_EVERY: Duration = Duration::from_millis(500);

/// What some workers have moved. Each process keeps its own in a file of the lab's `traffic` folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerTraffic {
    /// Payload bytes, by the stage of the task that they were fetched for.
    pub stages: BTreeMap<u8, StagePayload>,
    pub dials: Dials,
}

/// Connections that were made, apart from sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dials {
    pub between_workers: u64,
    pub with_notaries: u64,
}

/// The payload bytes that were moved for one stage's tasks, by who sent and who received them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StagePayload {
    pub from_notaries: u64,
    pub between_workers: u64,
    pub to_notaries: u64,
    pub pieces_fetched: u64,
}

impl StagePayload {
    /// The seconds that these bytes need on the fleet's links or on the notaries', whichever is longer.
    pub fn floor_seconds(self, workers: usize, link: LinkRates, notary_mbit: f64) -> f64 {
        let seconds = |bytes: u64, mbit| bytes as f64 / bytes_per_second(mbit);
        let up = seconds(self.between_workers + self.to_notaries, link.up_mbit * workers as f64);
        let down = seconds(self.between_workers + self.from_notaries, link.down_mbit * workers as f64);
        up.max(down).max(seconds(self.from_notaries.max(self.to_notaries), notary_mbit))
    }
}

impl WorkerTraffic {
    /// The sum of what the workers have moved. Call it once they are idle, in a cluster whose workers have hooks.
    pub fn read(lab: &Path) -> Result<Self> {
        pause(3 * SAVE_EVERY)?;
        let mut sum = Self::default();
        for entry in fs::read_dir(lab.join("traffic"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                let Self { stages, dials } = serde_json::from_slice(&fs::read(path)?)?;
                sum.dials.between_workers += dials.between_workers;
                sum.dials.with_notaries += dials.with_notaries;
                for (stage, moved) in stages {
                    let total = sum.stages.entry(stage).or_default();
                    total.from_notaries += moved.from_notaries;
                    total.between_workers += moved.between_workers;
                    total.to_notaries += moved.to_notaries;
                    total.pieces_fetched += moved.pieces_fetched;
                }
            }
        }
        Ok(sum)
    }

    /// For the tasks of this stage. An empty piece, or one that its reader holds, crosses no connection.
    pub fn pieces_fetched(&self, stage: u8) -> u64 {
        self.stages.get(&stage).map_or(0, |moved| moved.pieces_fetched)
    }
}

/// Counts the traffic of the workers in one process.
pub struct TrafficCounter {
    notaries: BTreeSet<NodeId>,
    moved: Mutex<WorkerTraffic>,
}

impl TrafficCounter {
    /// Writes the count down as it changes, for as long as the runtime lives.
    pub fn start(lab: &Path) -> Result<Arc<Self>> {
        fs::create_dir_all(lab.join("traffic"))?;
        let notaries = Manifest::read(lab)?.nodes.into_iter().filter(|node| node.role == Role::Notary);
        let meter =
            Arc::new(Self { notaries: notaries.map(|node| node.id).collect(), moved: Mutex::default() });
        tokio::spawn(
            meter.clone().keep_saving(lab.join(format!("traffic/{:016x}.json", rand::random::<u64>()))),
        );
        Ok(meter)
    }

    pub fn count(
        &self,
        capability: &FetchCapability,
        peer: NodeId,
        direction: TransferDirection,
        bytes: u64,
    ) {
        let mut moved = self.moved.lock().unwrap();
        let stage = moved.stages.entry(capability.task.stage).or_default();
        stage.pieces_fetched += u64::from(direction == TransferDirection::Fetched);
        match (direction, self.notaries.contains(&peer)) {
            (TransferDirection::Fetched, true) => stage.from_notaries += bytes,
            (TransferDirection::Fetched, false) => stage.between_workers += bytes,
            (TransferDirection::Served, true) => stage.to_notaries += bytes,
            // The other worker counts these.
            (TransferDirection::Served, false) => {}
        }
    }

    pub fn count_dial(&self, peer: NodeId, was_dialled: bool) {
        let dials = &mut self.moved.lock().unwrap().dials;
        if self.notaries.contains(&peer) {
            dials.with_notaries += 1;
        } else {
            dials.between_workers += u64::from(was_dialled);
        }
    }

    async fn keep_saving(self: Arc<Self>, file: PathBuf) -> io::Result<()> {
        let (mut saved, draft) = (WorkerTraffic::default(), file.with_extension("draft"));
        loop {
            tokio::time::sleep(SAVE_EVERY).await;
            let moved = self.moved.lock().unwrap().clone();
            if moved != saved {
                tokio::fs::write(&draft, serde_json::to_vec(&moved)?).await?;
                tokio::fs::rename(&draft, &file).await?;
                saved = moved;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_is_set_by_the_fullest_link() {
        // The fleet takes in 250 MB/s and sends 50; the notaries move 25 each way.
        let floor = |from_notaries: u64, between_workers: u64, to_notaries: u64| {
            let [from_notaries, between_workers, to_notaries] =
                [from_notaries, between_workers, to_notaries].map(|mb| mb * 1_000_000);
            let link = LinkRates { down_mbit: 10.0, up_mbit: 2.0 };
            StagePayload { from_notaries, between_workers, to_notaries, pieces_fetched: 0 }
                .floor_seconds(200, link, 200.0)
        };
        assert_eq!(floor(250, 0, 0), 10.0);
        assert_eq!(floor(0, 900, 100), 20.0);
        assert_eq!(floor(100, 100, 500), 20.0);
    }
}
