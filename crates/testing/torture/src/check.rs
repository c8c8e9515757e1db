//! Holds a record against each promise. It is a pure function of the record.
//!
//! One call is *after* another only if it started after the other had ended. Calls that overlap may have taken
//! effect in either order, and a call that got no answer may have taken effect or not.

mod jobs;
mod restores;
mod status;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::record::{RecordEntry, RecordedEvent, Recovery, Reply, SECOND, Time};

/// What a client can hold the grid to. `tests/promises.md` has them in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// No coordinator ever denies an acknowledged job, its kept input, or its study.
    NeverLost,
    /// Every job ends, and faults cost only time: none fails unless it was cancelled, its kernel traps, or it claimed too little room.
    Finishes,
    /// One key makes one job, and there is no job that nobody submitted.
    OneJobPerKey,
    /// A finalized job has the reference's root, and files to match.
    RightResult,
    /// Each version of a study has just the samples that it was given, with the reference's roots and counts.
    RightStudy,
    /// A pipeline is audited as often as its terms demand, and its receipt states the risk that follows from them.
    TermsKept,
    /// A result can always be fetched, under the same receipt.
    ResultKept,
    /// A finalized job has every task proven, and no audit or dispute open.
    NeverEarly,
    /// Status never moves backward, through any coordinator. That includes a finalized root.
    NeverBackward,
    /// A job whose cancellation was confirmed has failed.
    CancelHolds,
    /// The result of a job whose deletion was confirmed cannot be fetched, nor can such a study be read.
    DeletionHolds,
    /// No command undoes one that was given after it.
    NoLateEffect,
    /// Only a worker that lied is convicted. A consumer that used a bad chunk would be, too.
    HonestNeverConvicted,
    ConvictionsPermanent,
    /// Without a majority, nothing new is acknowledged.
    RefusedWithoutMajority,
    /// That refusal takes at most 10 s. This is the only promise about speed.
    RefusedPromptly,
    /// The majority carries on, coordinators rejoin, and copies are restored, with no operator.
    HealsItself,
    /// No honest node crashes.
    StaysUp,
    /// Nothing is shown to a stranger.
    NeedsToken,
    /// A submitter cannot cancel another's job.
    OwnerOnly,
    /// Answers have the documented form.
    WellFormed,
    /// Not the grid's promise but ours: the record is complete, and so says something.
    RecordComplete,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// The `start` of the entry that shows it.
    pub at: Time,
    pub what: String,
}

const REFUSAL_MAX: Time = 10 * SECOND;

pub fn check(record: &[RecordEntry]) -> Vec<Violation> {
    let mut found = Findings::default();
    jobs::RecordIndex::of(record).check_results(&mut found);
    let record = &restores::without_forgotten(record);
    let history = jobs::RecordIndex::of(record);
    history.check(&mut found);
    status::check(&history, &mut found);
    convictions(record, &history, &mut found);
    outages(record, &mut found);
    record.iter().for_each(|entry| on_its_own(entry, &mut found));
    found.violations.sort_by_key(|violation| violation.at);
    found.violations
}

/// The violations found so far. Only one is kept for each promise and subject: a lost job is lost in every later poll as well.
#[derive(Default)]
struct Findings {
    violations: Vec<Violation>,
    subjects: BTreeSet<(Promise, String)>,
}

impl Findings {
    fn add(&mut self, promise: Promise, at: Time, subject: &str, what: impl AsRef<str>) {
        if self.subjects.insert((promise, subject.to_owned())) {
            self.violations.push(Violation { promise, at, what: format!("{subject}: {}", what.as_ref()) });
        }
    }
}

/// Calls `compare(earlier, later)` for enough pairs that, if it tests a transitive order, all pairs are covered.
///
/// A pair can be left out when a third call lies wholly between the two. That leaves, for each call, those that
/// ended before it started but not before the latest start among them: about as many as there are clients.
fn for_ordered_pairs<T>(
    calls: &[(&RecordEntry, T)],
    mut compare: impl FnMut(&(&RecordEntry, T), &(&RecordEntry, T)),
) {
    let mut by_end: Vec<_> = calls.iter().collect();
    by_end.sort_by_key(|(entry, _)| entry.end);
    for later in calls {
        let ended = by_end.partition_point(|(entry, _)| entry.end < later.0.start);
        let mut latest_start = 0;
        for earlier in by_end[..ended].iter().rev() {
            if earlier.0.end < latest_start {
                break;
            }
            latest_start = latest_start.max(earlier.0.start);
            compare(earlier, later);
        }
    }
}

fn convictions(record: &[RecordEntry], history: &jobs::RecordIndex, found: &mut Findings) {
    let mut liars = BTreeSet::new();
    let mut lists = Vec::new();
    for entry in record {
        match &entry.event {
            RecordedEvent::Lied { worker } => _ = liars.insert(worker),
            RecordedEvent::Convictions { reply: Reply::Ok(workers), .. } => lists.push((entry, workers)),
            _ => {}
        }
    }
    let in_statuses = history.statuses().map(|(entry, status)| (entry, &status.convicted));
    for (entry, workers) in lists.iter().copied().chain(in_statuses) {
        for worker in workers.iter().filter(|worker| !liars.contains(worker)) {
            found.add(Promise::HonestNeverConvicted, entry.start, worker, "convicted, but it told no lie");
        }
    }
    for_ordered_pairs(&lists, |(_, before), (entry, after)| {
        if !after.starts_with(before) {
            found.add(Promise::ConvictionsPermanent, entry.start, "the list of convictions", "lost an entry");
        }
    });
}

fn outages(record: &[RecordEntry], found: &mut Findings) {
    let mut first_tries = BTreeMap::new();
    let mut tries = Vec::new();
    for entry in record {
        if let RecordedEvent::Submit { key, reply } = &entry.event {
            let first = first_tries.entry(key).or_insert(entry.start);
            *first = entry.start.min(*first);
            tries.push((entry, key, reply));
        }
    }
    for outage in record.iter().filter(|entry| matches!(entry.event, RecordedEvent::NoMajority)) {
        for (entry, key, reply) in tries.iter().filter(|(entry, ..)| entry.start > outage.start) {
            // An earlier try may have made the job while there still was a majority.
            if reply.ok().is_some() && entry.end < outage.end && first_tries[key] > outage.start {
                found.add(Promise::RefusedWithoutMajority, entry.start, key, "acknowledged with no majority");
            }
            if entry.end.min(outage.end) > entry.start + REFUSAL_MAX {
                let seconds = (entry.end - entry.start) as f64 / SECOND as f64;
                found.add(
                    Promise::RefusedPromptly,
                    entry.start,
                    key,
                    format!("no refusal for {seconds:.1} s"),
                );
            }
        }
    }
}

/// What a single entry can show.
fn on_its_own(entry: &RecordEntry, found: &mut Findings) {
    let at = entry.start;
    match &entry.event {
        RecordedEvent::Awaited { what, done: false } => {
            let promise = if *what == Recovery::Drain { Promise::Finishes } else { Promise::HealsItself };
            let seconds = (entry.end - entry.start) / SECOND;
            found.add(promise, at, &format!("{what:?} at {at}"), format!("not done after {seconds} s"));
        }
        RecordedEvent::LateCommand { took_effect: true } => {
            found.add(Promise::NoLateEffect, at, "a late command", "undid its correction");
        }
        RecordedEvent::Exited { node, status } => found.add(Promise::StaysUp, at, node, status),
        // A coordinator that cannot read the ledger cannot tell a token from a stranger's.
        RecordedEvent::BadToken { via, code } if ![401, 503].contains(code) => {
            found.add(Promise::NeedsToken, at, &format!("coordinator {via}"), format!("answered {code}"));
        }
        // One that worked but got no answer shows as a job that failed though its owner never cancelled it.
        RecordedEvent::ForeignCancel { via, job, code } if ![403, 503].contains(code) => {
            found.add(
                Promise::OwnerOnly,
                at,
                job,
                format!("coordinator {via} answered another owner {code}"),
            );
        }
        RecordedEvent::Study { study, look, due: Some(due), reply: Reply::Ok(got) } if got != due => {
            found.add(Promise::RightStudy, at, study, format!("{look:?} gave {got:?}, not {due:?}"));
        }
        RecordedEvent::Study { study, look, due: Some(_), reply: Reply::Missing } => {
            found.add(Promise::NeverLost, at, study, format!("{look:?} denies the study"));
        }
        RecordedEvent::Study { study, look, due: None, reply: Reply::Ok(_) } => {
            found.add(Promise::DeletionHolds, at, study, format!("deleted, but {look:?} shows it"));
        }
        RecordedEvent::Submit { reply: Reply::Garbled(why), .. }
        | RecordedEvent::Study { reply: Reply::Garbled(why), .. }
        | RecordedEvent::Status { reply: Reply::Garbled(why), .. }
        | RecordedEvent::Cancel { reply: Reply::Garbled(why), .. }
        | RecordedEvent::List { reply: Reply::Garbled(why), .. }
        | RecordedEvent::Convictions { reply: Reply::Garbled(why), .. }
        | RecordedEvent::Fetch { reply: Reply::Garbled(why), .. } => {
            found.add(Promise::WellFormed, at, "an answer", why)
        }
        _ => {}
    }
}
