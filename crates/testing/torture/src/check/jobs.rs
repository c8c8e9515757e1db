//! The promises about a job's life: it is made once, never lost, and ends with the right result.

use std::collections::{BTreeMap, BTreeSet};

use super::{Findings, Promise};
use crate::record::{Fetched, Phase, RecordEntry, RecordedEvent, Reply, Status, Terms, Time};

/// How far two ways of working out one risk may differ, as a share of it.
const ROUNDING: f64 = 1e-9;

/// The record, sorted by key and by job.
#[derive(Default)]
pub struct RecordIndex<'a> {
    pub jobs: BTreeMap<&'a str, JobHistory<'a>>,
    keys: BTreeMap<&'a str, KeyHistory<'a>>,
    lists: Vec<(&'a RecordEntry, BTreeSet<&'a str>)>,
    older_jobs: BTreeSet<&'a str>,
    coordinators: usize,
    settled: Option<Time>,
    has_rotated_key: bool,
}

#[derive(Default)]
struct KeyHistory<'a> {
    at: Time,
    /// `None` if its kernel traps.
    root: Option<&'a str>,
    terms: Option<Terms>,
    keeps_input: bool,
    jobs: BTreeSet<&'a str>,
}

#[derive(Default)]
pub struct JobHistory<'a> {
    pub statuses: Vec<(&'a RecordEntry, &'a Status)>,
    keys: BTreeSet<&'a str>,
    acknowledged: Option<Time>,
    deleted: Option<Time>,
    denials: Vec<&'a RecordEntry>,
    cancels: Vec<&'a RecordEntry>,
    fetches: Vec<(&'a RecordEntry, &'a Fetched)>,
}

impl<'a> RecordIndex<'a> {
    pub fn of(record: &'a [RecordEntry]) -> Self {
        let mut history = Self::default();
        record.iter().for_each(|entry| history.file(entry));
        history.jobs.retain(|id, _| !history.older_jobs.contains(id));
        history
    }

    pub fn statuses(&self) -> impl Iterator<Item = (&'a RecordEntry, &'a Status)> {
        self.jobs.values().flat_map(|job| job.statuses.iter().copied())
    }

    fn job(&mut self, id: &'a str) -> &mut JobHistory<'a> {
        self.jobs.entry(id).or_default()
    }

    fn file(&mut self, entry: &'a RecordEntry) {
        match &entry.event {
            RecordedEvent::Began { coordinators, jobs } => {
                self.coordinators = *coordinators;
                self.older_jobs.extend(jobs.iter().map(String::as_str));
            }
            RecordedEvent::Resized { coordinators } => self.coordinators = *coordinators,
            RecordedEvent::Fault { kind, .. } if kind == "signing-key rotated" => self.has_rotated_key = true,
            RecordedEvent::Settled => self.settled = Some(entry.end),
            RecordedEvent::Intent { key, root, terms, keeps_input } => {
                let key = self.keys.entry(key).or_default();
                (key.at, key.root, key.terms) = (entry.start, root.as_deref(), *terms);
                key.keeps_input = *keeps_input;
            }
            RecordedEvent::Submit { key, reply: Reply::Ok(id) } => {
                self.keys.entry(key).or_default().jobs.insert(id);
                let job = self.job(id);
                job.keys.insert(key);
                job.acknowledged = Some(job.acknowledged.map_or(entry.end, |at| at.min(entry.end)));
            }
            RecordedEvent::Deleted { job } => _ = self.job(job).deleted.get_or_insert(entry.end),
            RecordedEvent::Status { job, reply, .. } => self.job(job).answered(entry, reply),
            RecordedEvent::Cancel { job, reply, .. } => {
                self.job(job).cancels.push(entry);
                self.job(job).answered(entry, reply);
            }
            RecordedEvent::List { reply: Reply::Ok(statuses), .. } => {
                statuses.iter().for_each(|status| self.job(&status.id).statuses.push((entry, status)));
                self.lists.push((entry, statuses.iter().map(|status| &*status.id).collect()));
            }
            RecordedEvent::Fetch { job, reply: Reply::Ok(fetched) } => {
                self.job(job).fetches.push((entry, fetched))
            }
            _ => {}
        }
    }

    pub(super) fn check(&self, found: &mut Findings) {
        if self.coordinators == 0 || self.settled.is_none() || self.keys.is_empty() {
            found.add(Promise::RecordComplete, 0, "the record", "lacks a beginning, a job or a final check");
        }
        self.check_keys(found);
        for (id, job) in &self.jobs {
            self.check_kept(id, job, found);
            let key = job.keys.first().map(|key| &self.keys[key]);
            job.check_failure(id, key, found);
            if let Some(key) = key {
                if key.keeps_input {
                    job.check_dataset(id, found);
                }
                job.check_receipts(id, self.has_rotated_key, found);
                job.check_terms(id, key.terms, found);
                self.check_final_state(id, job, found);
            }
        }
    }

    /// No restore excuses a wrong result.
    pub(super) fn check_results(&self, found: &mut Findings) {
        for (id, job) in &self.jobs {
            if let Some(key) = job.keys.first() {
                job.check_result(id, self.keys[key].root, found);
            }
        }
    }

    fn check_keys(&self, found: &mut Findings) {
        for (name, key) in &self.keys {
            match key.jobs.len() {
                0 => found.add(Promise::Finishes, key.at, name, "never acknowledged, for all its retries"),
                1 => {}
                _ => found.add(Promise::OneJobPerKey, key.at, name, format!("made jobs {:?}", key.jobs)),
            }
        }
        // A key whose every acknowledgement was lost on the way may account for one job.
        let unanswered = self.keys.values().filter(|key| key.jobs.is_empty()).count();
        for (id, job) in self.jobs.iter().filter(|(_, job)| job.keys.is_empty()).skip(unanswered) {
            let at = job.statuses.first().map_or(0, |(entry, _)| entry.start);
            found.add(Promise::OneJobPerKey, at, id, "exists, but was acknowledged to nobody");
        }
        for (id, job) in self.jobs.iter().filter(|(_, job)| job.keys.len() > 1) {
            found.add(Promise::OneJobPerKey, 0, id, format!("acknowledged for keys {:?}", job.keys));
        }
    }

    /// Once any client has been told of a job, no later answer may leave it out.
    fn check_kept(&self, id: &str, job: &JobHistory, found: &mut Findings) {
        let sightings = job.statuses.iter().map(|(entry, _)| entry.end);
        let Some(known) = sightings.chain(job.acknowledged).min() else { return };
        let omissions = self.lists.iter().filter(|(_, ids)| !ids.contains(id)).map(|(entry, _)| entry);
        if let Some(entry) = job.denials.iter().chain(omissions).find(|entry| entry.start > known) {
            found.add(Promise::NeverLost, entry.start, id, format!("known since {known}, and now denied"));
        }
    }

    /// After the faults, every coordinator shows the job as ended, and its result can be had.
    fn check_final_state(&self, id: &str, job: &JobHistory, found: &mut Findings) {
        let Some(settled) = self.settled else { return };
        let mut ended_at = BTreeSet::new();
        for (entry, status) in job.statuses.iter().filter(|(entry, _)| entry.start >= settled) {
            if let (RecordedEvent::Status { via, .. }, true) = (&entry.event, status.phase.is_final()) {
                ended_at.insert(*via);
            }
        }
        if let Some(via) = (0..self.coordinators).find(|via| !ended_at.contains(via)) {
            found.add(Promise::Finishes, settled, id, format!("coordinator {via} does not show it as ended"));
        }
        let finalized = job.in_phase(Phase::Finalized).next().is_some();
        let is_fetched_since = |time| job.fetches.iter().any(|(entry, _)| entry.start >= time);
        match job.deleted {
            Some(deleted) if is_fetched_since(deleted) => {
                found.add(Promise::DeletionHolds, deleted, id, "deleted, but its result can be fetched");
            }
            None if finalized && !is_fetched_since(settled) => {
                found.add(Promise::ResultKept, settled, id, "finalized, but its result cannot be fetched");
            }
            _ => {}
        }
    }
}

impl<'a> JobHistory<'a> {
    fn answered(&mut self, entry: &'a RecordEntry, reply: &'a Reply<Status>) {
        match reply {
            Reply::Ok(status) => self.statuses.push((entry, status)),
            Reply::Missing => self.denials.push(entry),
            _ => {}
        }
    }

    fn in_phase(&self, phase: Phase) -> impl Iterator<Item = &(&'a RecordEntry, &'a Status)> {
        self.statuses.iter().filter(move |(_, status)| status.phase == phase)
    }

    fn check_failure(&self, id: &str, key: Option<&KeyHistory>, found: &mut Findings) {
        let traps = key.is_some_and(|key| key.root.is_none());
        let may_lack_room = key.is_some_and(|key| key.keeps_input);
        for (entry, status) in self.in_phase(Phase::Failed) {
            let cancelled = self.cancels.iter().any(|cancel| cancel.start <= entry.end);
            let why = status.failure.as_deref().unwrap_or_default();
            let excuses =
                [(cancelled, "cancel"), (traps, "trapped"), (may_lack_room, "no room for its result")];
            if !excuses.iter().any(|&(applies, reason)| applies && why.contains(reason)) {
                found.add(Promise::Finishes, entry.start, id, format!("failed: {why}"));
            }
        }
        for entry in &self.cancels {
            if let RecordedEvent::Cancel { reply: Reply::Ok(status), .. } = &entry.event
                && !status.phase.is_final()
            {
                found.add(
                    Promise::CancelHolds,
                    entry.start,
                    id,
                    format!("cancelled, yet {:?}", status.phase),
                );
            }
        }
    }

    /// A dataset that cannot be read shows otherwise: the jobs that name it are never acknowledged, or do not end.
    fn check_dataset(&self, id: &str, found: &mut Findings) {
        let first = self.statuses.first().and_then(|(_, status)| status.dataset.as_ref());
        for (entry, status) in &self.statuses {
            if first.is_none() || status.dataset.as_ref() != first {
                found.add(
                    Promise::NeverLost,
                    entry.start,
                    id,
                    format!("has the dataset {:?}", status.dataset),
                );
            }
        }
    }

    fn check_result(&self, id: &str, reference: Option<&str>, found: &mut Findings) {
        for (entry, status) in self.in_phase(Phase::Finalized) {
            if status.root.as_deref() != reference || reference.is_none() {
                let what = format!("has root {:?}, and the reference {reference:?}", status.root);
                found.add(Promise::RightResult, entry.start, id, what);
            }
        }
        for (entry, fetched) in &self.fetches {
            if fetched.verified_root.as_deref() != reference || !fetched.same_files {
                found.add(Promise::RightResult, entry.start, id, format!("fetched {fetched:?}"));
            }
        }
    }

    /// A receipt never changes, except that a new grid key signs it anew.
    fn check_receipts(&self, id: &str, has_rotated_key: bool, found: &mut Findings) {
        for (entry, fetched) in &self.fetches {
            let contradicts = |(_, other): &(_, &Fetched)| {
                let is_signed_anew = has_rotated_key && other.signer != fetched.signer;
                other.contents != fetched.contents || other.signature != fetched.signature && !is_signed_anew
            };
            if self.fetches.iter().take_while(|(earlier, _)| !std::ptr::eq(*earlier, *entry)).any(contradicts)
            {
                found.add(Promise::ResultKept, entry.start, id, "its receipt changed");
            }
        }
    }

    fn check_terms(&self, id: &str, terms: Option<Terms>, found: &mut Findings) {
        let Some(Terms { auditors, risk: due }) = terms else { return };
        for (entry, status) in self.in_phase(Phase::Finalized) {
            let count = |name| status.progress.get(name).copied().unwrap_or(0);
            let tasks: u64 = status.stages.iter().map(|stage| stage.tasks).sum();
            // A task that a notary ran needs no auditor.
            if count("audits") < auditors * tasks.saturating_sub(count("notary_runs")) {
                let what = format!("is owed {auditors} audits a task, but had {:?}", status.progress);
                found.add(Promise::TermsKept, entry.start, id, what);
            }
        }
        for (entry, fetched) in &self.fetches {
            if !fetched.risk.is_some_and(|stated| (stated / due - 1.0).abs() < ROUNDING) {
                found.add(
                    Promise::TermsKept,
                    entry.start,
                    id,
                    format!("states {:?}, not {due}", fetched.risk),
                );
            }
        }
    }
}
