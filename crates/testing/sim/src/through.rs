//! Pieces that pass through a notary, because their reader cannot dial their holder.
//!
//! Such a request waits in the holder's queue as the reader's own. Each chunk also takes its turn on the notary's link, both ways.

use std::{collections::BTreeMap, time::Duration};

use assay_dataflow::JobId;
use assay_fetch::params::REDIAL_AFTER;
use assay_protocol::{DIAL_BYTES, Passed, Report, can_connect};

use crate::{NodeIndex, Sim, data::mix};

/// What readers know of the way to each holder, and what notaries have passed.
#[derive(Default)]
pub(crate) struct SimPassing {
    /// By reader and holder, when the latest dial failed, and how many requests have.
    failures: BTreeMap<(NodeIndex, NodeIndex), (Option<Duration>, u32)>,
    /// These two are by notary, job and worker.
    unreported: BTreeMap<(NodeIndex, JobId, NodeIndex), Passed>,
    pub over_cap: BTreeMap<(NodeIndex, JobId, NodeIndex), Duration>,
}

impl Sim {
    /// Whether a worker asks another through a notary.
    pub(crate) fn is_undialled(&self, reader: NodeIndex, holder: NodeIndex) -> bool {
        let (one, other) = (&self.nodes[reader], &self.nodes[holder]);
        let failed = self.passing.failures.get(&(reader, holder)).and_then(|it| it.0);
        !one.is_notary
            && !other.is_notary
            && (!can_connect(one.claimed_reach(), other.claimed_reach())
                || failed.is_some_and(|at| self.now < at + REDIAL_AFTER))
    }

    /// The notary that a new request passes through, if any.
    pub(crate) fn begin_passing(
        &mut self,
        reader: NodeIndex,
        holder: NodeIndex,
        job: JobId,
    ) -> Option<NodeIndex> {
        if !self.is_undialled(reader, holder) {
            return None;
        }
        let salt = self.passing.failures.get(&(reader, holder)).map_or(0, |it| it.1);
        let notary = self.notaries[mix(&(holder, salt)) as usize % self.notaries.len()];
        self.cost_of(notary, job, reader).other_bytes += DIAL_BYTES;
        Some(notary)
    }

    /// A request has not been acknowledged. If it went straight to its holder, that is because the dial failed.
    pub(crate) fn note_timeout(&mut self, reader: NodeIndex, holder: NodeIndex) {
        let is_dial = !self.is_undialled(reader, holder);
        let (dialled, count) = self.passing.failures.entry((reader, holder)).or_default();
        *count += 1;
        if is_dial {
            *dialled = Some(self.now);
        }
    }

    pub(crate) fn forget_failed_dial(&mut self, reader: NodeIndex, holder: NodeIndex) {
        self.passing.failures.remove(&(reader, holder));
    }

    pub(crate) fn passes(&self, notary: NodeIndex, job: JobId, ends: [NodeIndex; 2]) -> bool {
        let is_served = |end| {
            self.can_connect(end, notary)
                && self.passing.over_cap.get(&(notary, job, end)).is_none_or(|&until| until <= self.now)
        };
        self.nodes[notary].is_awake(self.now) && ends.into_iter().all(is_served)
    }

    /// Takes a chunk through the notary, and returns when it will have left.
    pub(crate) fn pass_chunk(
        &mut self,
        notary: NodeIndex,
        job: JobId,
        [holder, reader]: [NodeIndex; 2],
        bytes: u64,
    ) -> Duration {
        self.cost_of(notary, job, holder).sent_bytes += bytes;
        self.cost_of(notary, job, reader).other_bytes += bytes;
        self.totals.bytes_forwarded += bytes;
        self.totals.bytes_from_notaries += bytes;
        self.totals.bytes_to_notaries += bytes;
        let on_the_wire = bytes as f64 * self.wire_factor();
        self.charge_downlink(notary, on_the_wire).max(self.charge_uplink(notary, on_the_wire))
    }

    pub(crate) fn report_passed(&mut self) {
        let mut by_notary = BTreeMap::<_, Vec<_>>::new();
        for ((notary, ..), passed) in std::mem::take(&mut self.passing.unreported) {
            by_notary.entry(notary).or_default().push(passed);
        }
        for (notary, passed) in by_notary {
            self.report(notary, Report::Passed(passed));
        }
    }

    fn cost_of(&mut self, notary: NodeIndex, job: JobId, who: NodeIndex) -> &mut Passed {
        let nothing = Passed { job, worker: self.nodes[who].id, sent_bytes: 0, other_bytes: 0 };
        self.passing.unreported.entry((notary, job, who)).or_insert(nothing)
    }
}
