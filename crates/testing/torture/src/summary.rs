//! The verdict on a record, with the figures that say how much it is worth.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::Serialize;

use crate::{
    check::{Violation, check},
    record::{Phase, RecordEntry, RecordedEvent, Recovery, Reply, SECOND, StudyLook, Time},
};

#[derive(Default, Serialize)]
pub struct TortureSummary {
    jobs: usize,
    faults: usize,
    pub violations: Vec<Violation>,
    finalized: usize,
    pipelines: usize,
    sabotage_refused: usize,
    calls: usize,
    lies: usize,
    convictions: usize,
    faults_by_kind: BTreeMap<String, usize>,
    recoveries: BTreeMap<Recovery, Times>,
    /// The studies that were read, and those of them that were found gone after their deletion.
    studies: usize,
    studies_deleted: usize,
    study_looks: BTreeMap<StudyLook, usize>,
    logged: BTreeMap<String, usize>,
}

#[derive(Serialize)]
struct Times {
    count: usize,
    median_s: f64,
    max_s: f64,
}

impl TortureSummary {
    pub fn of(record: &[RecordEntry]) -> Self {
        let mut summary = Self { violations: check(record), ..Self::default() };
        let (mut jobs, mut finalized) = (BTreeSet::new(), BTreeSet::new());
        let (mut studies, mut deleted) = (BTreeSet::new(), BTreeSet::new());
        let mut waits = BTreeMap::<_, Vec<_>>::new();
        for entry in record {
            match &entry.event {
                RecordedEvent::Submit { reply: Reply::Ok(job), .. } => _ = jobs.insert(job),
                RecordedEvent::Status { job, reply: Reply::Ok(status), .. }
                    if status.phase == Phase::Finalized =>
                {
                    finalized.insert(job);
                }
                RecordedEvent::Convictions { reply: Reply::Ok(workers), .. } => {
                    summary.convictions = summary.convictions.max(workers.len());
                }
                RecordedEvent::Fault { kind, .. } => {
                    *summary.faults_by_kind.entry(kind.clone()).or_default() += 1
                }
                RecordedEvent::Awaited { what, .. } => {
                    waits.entry(*what).or_default().push(entry.end - entry.start)
                }
                RecordedEvent::Intent { terms: Some(_), .. } => summary.pipelines += 1,
                RecordedEvent::ForeignCancel { code: 403, .. } => summary.sabotage_refused += 1,
                RecordedEvent::Lied { .. } => summary.lies += 1,
                RecordedEvent::Study { study, look, reply: Reply::Ok(_), .. } => {
                    studies.insert(study.split('@').next());
                    *summary.study_looks.entry(*look).or_default() += 1;
                }
                RecordedEvent::Study { study, due: None, reply: Reply::Missing, .. } => {
                    deleted.insert(study);
                }
                RecordedEvent::Logged { what, times } => {
                    *summary.logged.entry(what.clone()).or_default() += times
                }
                _ => {}
            }
            summary.calls += usize::from(is_call(&entry.event));
        }
        (summary.jobs, summary.finalized) = (jobs.len(), finalized.len());
        (summary.studies, summary.studies_deleted) = (studies.len(), deleted.len());
        summary.faults = summary.faults_by_kind.values().sum();
        summary.recoveries = waits.into_iter().map(|(what, waits)| (what, Times::of(waits))).collect();
        summary
    }
}

fn is_call(event: &RecordedEvent) -> bool {
    use RecordedEvent::*;
    matches!(event, Submit { .. } | Status { .. } | List { .. } | Convictions { .. } | Fetch { .. })
}

impl Times {
    fn of(mut waits: Vec<Time>) -> Self {
        waits.sort_unstable();
        let seconds = |index: usize| (waits[index] as f64 / SECOND as f64 * 100.0).round() / 100.0;
        Self { count: waits.len(), median_s: seconds(waits.len() / 2), max_s: seconds(waits.len() - 1) }
    }
}

impl fmt::Display for TortureSummary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { jobs, finalized, calls, faults, lies, convictions, .. } = self;
        writeln!(
            out,
            "{jobs} jobs ({finalized} finalized), {calls} calls, {lies} lies, {convictions} convictions"
        )?;
        writeln!(out, "{} of the jobs were pipelines", self.pipelines)?;
        writeln!(out, "{} tries to cancel another owner's job were refused", self.sabotage_refused)?;
        let Self { studies, studies_deleted, study_looks, .. } = self;
        writeln!(out, "{studies} studies ({studies_deleted} deleted), with these looks: {study_looks:?}")?;
        for (what, times) in &self.logged {
            writeln!(out, "{times} times, a node {what}")?;
        }
        writeln!(out, "{faults} faults")?;
        for (kind, count) in &self.faults_by_kind {
            writeln!(out, "{count:>7} {kind}")?;
        }
        for (what, Times { count, median_s, max_s }) in &self.recoveries {
            writeln!(out, "{what:?}: {count} times, median {median_s} s, longest {max_s} s")?;
        }
        for Violation { promise, at, what } in &self.violations {
            writeln!(out, "VIOLATED {promise:?} at {at}: {what}")?;
        }
        write!(out, "{} violations", self.violations.len())
    }
}
