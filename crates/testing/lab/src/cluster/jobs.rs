//! Submitting jobs to a cluster and waiting for them, and holding its convictions against the log of lies.

use std::{collections::BTreeSet, ffi::OsStr, process::Command, time::Duration};

use anyhow::{Context, Result};
use assay_api::{Acknowledged, JobStatus};
use assay_commitment::NodeId;
use assay_dataflow::JobId;

use super::Cluster;
use crate::{
    Liar, LoggedLie, RunToEnd,
    liar::Collusion,
    waiting::{block_on, until},
};

/// Far more than a test's job takes on a busy laptop.
const JOB_TIMEOUT: Duration = Duration::from_secs(600);

impl Cluster {
    /// A command of `assay`, pointed at this cluster.
    pub fn command(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = self.assay.command(args);
        command.envs(self.environment());
        command
    }

    /// What `assay lab up` prints for its user to export.
    pub fn environment(&self) -> impl Iterator<Item = (&'static str, String)> {
        let key = super::changes::grid_key(self.dir()).map(|key| ("ASSAY_GRID_KEY", key.to_string()));
        [("ASSAY_API", self.manifest.api.join(",")), ("ASSAY_TOKEN", self.manifest.token.clone())]
            .into_iter()
            .chain(key)
    }

    /// `args` are those of `assay job submit`: flags, then files.
    pub fn submit(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<JobId> {
        Ok(self.command(["job", "submit", "--json"]).args(args).json::<Acknowledged>()?.id)
    }

    /// The job's status now. It fails during an outage.
    pub fn status(&self, job: JobId) -> Result<JobStatus> {
        Ok(block_on(self.client.status(job))?)
    }

    /// The job's last status, finalized or failed.
    pub fn wait(&self, job: JobId) -> Result<JobStatus> {
        self.wait_until(job, |_| false)
    }

    /// The first status that is `wanted`, or else the job's last. Outages are waited out.
    pub fn wait_until(&self, job: JobId, mut wanted: impl FnMut(&JobStatus) -> bool) -> Result<JobStatus> {
        let seen = until(&format!("job {job}"), JOB_TIMEOUT, || {
            Ok(self.status(job).ok().filter(|status| wanted(status) || status.phase.is_final()))
        });
        seen.with_context(|| format!("{:?}\n{:?}", self.status(job), block_on(self.client.explain(job))))
    }

    /// Every lie told so far.
    pub fn lies(&self) -> Result<Vec<LoggedLie>> {
        Collusion::of(&self.dir).lies()
    }

    /// The liars who have been asked for a part of the input, and have withheld, corrupted or delayed it.
    pub fn hostile_input_holders(&self) -> Vec<&Liar> {
        let asked =
            self.manifest.nodes.iter().filter(|node| Collusion::of(&self.dir).was_asked_for_input(node.id));
        asked.filter_map(|node| node.liar.as_ref()).collect()
    }

    /// The convicted workers, in any job, who never signed a lie. There must be none.
    pub fn wrongly_convicted(&self) -> Result<BTreeSet<NodeId>> {
        let convicted =
            block_on(self.client.convictions())?.into_iter().map(|conviction| conviction.evidence.worker);
        let liars: BTreeSet<_> =
            self.lies()?.into_iter().filter(|lie| lie.signed).map(|lie| lie.worker).collect();
        Ok(convicted.filter(|worker| !liars.contains(worker)).collect())
    }
}
