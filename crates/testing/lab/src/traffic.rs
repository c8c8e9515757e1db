//! The pieces that a swarm's workers really fetched, and the connections that they made.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use assay_commitment::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    cluster::{Manifest, Role},
    waiting::pause,
};

const SAVE_EVERY: Duration = Duration::from_millis(500);

/// What some workers have moved. Each process keeps its own in a file of the lab's `traffic` folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerTraffic {
    /// By the stage of the task that they were fetched for.
    pieces_fetched: BTreeMap<u8, u64>,
    pub dials: Dials,
}

/// Connections that were made, apart from sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dials {
    pub between_workers: u64,
    pub with_notaries: u64,
}

impl WorkerTraffic {
    /// The sum of what the workers have moved. Call it once they are idle.
    pub fn read(lab: &Path) -> Result<Self> {
        pause(3 * SAVE_EVERY)?;
        let mut sum = Self::default();
        for entry in fs::read_dir(lab.join("traffic"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                let Self { pieces_fetched, dials } = serde_json::from_slice(&fs::read(path)?)?;
                sum.dials.between_workers += dials.between_workers;
                sum.dials.with_notaries += dials.with_notaries;
                for (stage, pieces) in pieces_fetched {
                    *sum.pieces_fetched.entry(stage).or_default() += pieces;
                }
            }
        }
        Ok(sum)
    }

    /// For the tasks of this stage. An empty piece, or one that its reader holds, crosses no connection.
    pub fn pieces_fetched(&self, stage: u8) -> u64 {
        self.pieces_fetched.get(&stage).copied().unwrap_or_default()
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

    pub fn count_piece(&self, stage: u8) {
        *self.moved.lock().unwrap().pieces_fetched.entry(stage).or_default() += 1;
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
