//! The faults of honest volunteers during a job: they leave, their lines slow down, and their PCs sleep.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::RngExt;

use super::{Churn, Cluster};
use crate::worker::congestion_file;

/// Injects the faults that a cluster's [`Spec`](super::Spec) asks for. Call [`WorkerFaults::tick`] often.
pub struct WorkerFaults {
    leaving: Option<Churn>,
    halving: Option<Churn>,
    sleeping: Option<Churn>,
    halved: BTreeSet<String>,
    /// When each sleeper wakes.
    asleep: BTreeMap<String, Instant>,
}

impl WorkerFaults {
    /// Starts the faults' clocks now.
    pub fn begin(cluster: &Cluster) -> Self {
        let spec = &cluster.spec;
        let [leaving, halving, sleeping] = [spec.churn, spec.halving, spec.sleeping]
            .map(|rate| Some(Churn::begin(rate?, spec.workers).on(cluster.share)));
        Self { leaving, halving, sleeping, halved: BTreeSet::new(), asleep: BTreeMap::new() }
    }

    /// How many workers have been replaced.
    pub fn replaced(&self) -> usize {
        self.leaving.as_ref().map_or(0, Churn::replaced)
    }

    /// Injects the faults that have become due, and wakes the workers whose sleep is over.
    pub fn tick(&mut self, cluster: &mut Cluster) -> Result<()> {
        for name in victims(cluster, &mut self.halving, |name| self.halved.contains(name)) {
            cluster.halve_line(&name)?;
            self.halved.insert(name);
        }
        for name in victims(cluster, &mut self.sleeping, |name| self.asleep.contains_key(name)) {
            cluster.pause(&name)?;
            let nap =
                Duration::from_secs(cluster.spec.nap.into()).mul_f64(cluster.random.random_range(0.5..1.5));
            self.asleep.insert(name, Instant::now() + nap);
        }
        for (name, _) in self.asleep.extract_if(.., |_, wakes| *wakes <= Instant::now()) {
            cluster.resume(&name)?;
        }
        self.leaving.as_mut().map_or(Ok(()), |churn| churn.tick(cluster))
    }
}

/// As many honest workers as `pace` says are due, among those not yet hit.
fn victims(cluster: &mut Cluster, pace: &mut Option<Churn>, is_hit: impl Fn(&String) -> bool) -> Vec<String> {
    match pace.as_mut().map_or(0, Churn::take_due) {
        0 => Vec::new(),
        due => cluster.draw_workers(usize::MAX).into_iter().filter(|name| !is_hit(name)).take(due).collect(),
    }
}

impl Cluster {
    /// As when somebody else in the house starts to use the line.
    fn halve_line(&mut self, name: &str) -> Result<()> {
        let index = self.index_of(name)?;
        let node = &mut self.manifest.nodes[index];
        fs::write(congestion_file(&node.dir), "")?;
        node.link = node.link.map(super::LinkRates::halved);
        self.manifest.write(&self.dir)
    }
}
