//! Which results each job has read, and how well those were proven.
//!
//! A result is no surer than what it was computed from. So the ledger keeps a small record of each job that has read a
//! result or has been read. A record stays while its job has a status or a kept input, or a child has a record. So deleting a parent
//! changes no descendant's receipt, and a dataset passes on the results that it was made of.
//!
//! A job's parents are told by the names of its inputs and program files. Their roots and risks come from the ledger alone.
//! No command's outcome depends on these records.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::Hash;
use assay_dataflow::{JobId, ProofTerms, Risk};
use assay_program::{InputSummary, ProgramFile};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Ending, Job, Ledger, Submission};

/// How many parents all records together may name. They take about 150 MB.
const PARENTS_MAX: usize = 2_000_000;
/// How many a job may name even then, so that one submitter cannot end the others' chains.
const PARENTS_ASSURED: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry(OrdMap<JobId, Record>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Record {
    terms: ProofTerms,
    /// Each with its root. One that has none was not known to be finalized when it was read, and has no record for this job.
    parents: OrdMap<JobId, Option<Hash>>,
    /// Its own risk and its ancestors', so that a status need not visit them.
    collusion: f64,
    /// How many records have it as a parent, with a root.
    children: u64,
    made: Made,
}

/// When a record was made. Only a migration makes one for a job with parents that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Made {
    InTime,
    /// The job has a receipt that names no ancestor, and that must stay as it is.
    AfterReceipt,
    /// The job was deleted, and with it the names of all its inputs but the first.
    AfterInputsWereLost,
}

/// A job whose result another has read, directly or through further jobs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ancestor<'a> {
    /// Its id.
    pub job: JobId,
    /// 1 for a parent, 2 for a parent's parent, and so on, by the shortest way.
    pub generation: u32,
    /// Its root, and how it was proven. `None` if the ledger knew of no such result when it was read.
    pub result: Option<(Hash, &'a ProofTerms)>,
    /// Whether it may have had parents that are not known.
    pub has_lost_inputs: bool,
}

impl Ancestor<'_> {
    /// The risk of collusion in its own stages.
    pub fn collusion(&self) -> f64 {
        self.result.map_or(1.0, |(_, terms)| terms.collusion())
    }
}

impl Record {
    fn without_parents(job: &Job) -> Self {
        let terms = job.pipeline.proof_terms();
        Self { collusion: terms.collusion(), terms, parents: OrdMap::new(), children: 0, made: Made::InTime }
    }
}

/// The jobs whose results these files are from.
fn named_in(inputs: &[InputSummary], program_files: &[ProgramFile]) -> BTreeSet<JobId> {
    let names = inputs.iter().map(|file| &file.name).chain(program_files.iter().map(|file| &file.name));
    names.filter_map(|name| JobId::of_result_file(name)).collect()
}

impl Ancestry {
    fn add(&mut self, job: &Job, ledger: &Ledger) {
        let named = named_in(&job.inputs, &job.program_files);
        if named.is_empty() {
            return;
        }
        let mut record = Record::without_parents(job);
        let is_forgotten = |id: &JobId| ledger.format() >= 5 && ledger.job(*id).is_none();
        let remembered = self.roots_of(named.iter().copied().filter(is_forgotten).collect());
        remembered.keys().for_each(|id| self.0[id].children += 1);
        for id in named {
            // A parent is finalized before its child is acknowledged, so no record is its own ancestor.
            let parent = ledger.job(id).filter(|parent| !ledger.overlooks(parent, job));
            let root = parent.and_then(|parent| self.hold(parent));
            record.parents.insert(id, root.or(remembered.get(&id).copied()));
        }
        let inherited = self.above(&record.parents).into_iter().map(|ancestor| ancestor.collusion());
        record.collusion = Risk::of_any([record.collusion].into_iter().chain(inherited));
        self.0.insert(job.id, record);
    }

    /// Keeps a record of `parent` for one more child, if it has a root, and returns that.
    fn hold(&mut self, parent: &Job) -> Option<Hash> {
        let Some(Ending::Finalized { root, .. }) = parent.ending else { return None };
        self.0.entry(parent.id).or_insert_with(|| Record::without_parents(parent)).children += 1;
        Some(root)
    }

    /// The roots of these jobs, as far as their children's records have them.
    fn roots_of(&self, mut jobs: BTreeSet<JobId>) -> BTreeMap<JobId, Hash> {
        jobs.retain(|id| self.0.contains_key(id));
        if jobs.is_empty() {
            return BTreeMap::new();
        }
        let links = self.0.values().flat_map(|record| &record.parents).filter(|(id, _)| jobs.contains(id));
        links.filter_map(|(&id, &root)| Some((id, root?))).collect()
    }

    /// Each ancestor once, however many ways lead to it, the nearest first.
    fn above<'a>(&'a self, parents: &OrdMap<JobId, Option<Hash>>) -> Vec<Ancestor<'a>> {
        let mut ancestors = Vec::new();
        let mut seen = BTreeSet::new();
        let mut links: BTreeSet<_> = parents.clone().into_iter().collect();
        let mut generation = 0;
        while !links.is_empty() {
            generation += 1;
            for (job, root) in std::mem::take(&mut links).into_iter().filter(|&link| seen.insert(link)) {
                let known = root.map(|_| &self.0[&job]);
                links.extend(known.into_iter().flat_map(|record| record.parents.clone()));
                ancestors.push(Ancestor {
                    job,
                    generation,
                    result: root.zip(known.map(|record| &record.terms)),
                    has_lost_inputs: known.is_some_and(|record| record.made == Made::AfterInputsWereLost),
                });
            }
        }
        ancestors
    }
}

impl Ledger {
    /// The jobs whose results `job` depends on, the nearest first. They never change once it is acknowledged.
    pub fn ancestors(&self, job: JobId) -> Vec<Ancestor<'_>> {
        let ancestry = &self.ancestry;
        ancestry.0.get(&job).map_or(Vec::new(), |record| ancestry.above(&record.parents))
    }

    /// The jobs whose results `job` itself reads, with their roots.
    pub fn parents(&self, job: JobId) -> BTreeMap<JobId, Option<Hash>> {
        self.ancestry.0.get(&job).into_iter().flat_map(|record| record.parents.clone()).collect()
    }

    /// A bound on the chance that colluders have a wrong result finalized, in `job` or in any of its ancestors.
    pub fn collusion_risk(&self, job: &Job) -> f64 {
        let record = self.ancestry.0.get(&job.id);
        record.map_or_else(|| job.pipeline.collusion_risk(), |record| record.collusion)
    }

    /// Whether `job` was finalized by a release whose receipts name no ancestors.
    pub fn has_receipt_without_ancestors(&self, job: JobId) -> bool {
        self.ancestry.0.get(&job).is_some_and(|record| record.made != Made::InTime)
    }

    /// Format 4 takes no job for a parent that began after its child's early job did.
    fn overlooks(&self, parent: &Job, child: &Job) -> bool {
        self.format() < 5 && parent.number >= child.number
    }

    /// A parent that the active format would call unknown in this job's receipt, although it is known.
    pub fn overlooked_parent(&self, submission: &Submission) -> Option<JobId> {
        let child = self.early_job(submission.job)?;
        let mut named = named_in(&submission.inputs, &submission.program_files).into_iter();
        named.find(|&id| self.job(id).is_some_and(|parent| self.overlooks(parent, child)))
    }

    /// Whether there is room to record this job's parents. A record outlives its job's data, so no quota covers it.
    pub fn has_room_for_parents(&self, submission: &Submission) -> bool {
        let named = named_in(&submission.inputs, &submission.program_files).len();
        let recorded = || self.ancestry.0.values().map(|record| record.parents.len()).sum::<usize>();
        named <= PARENTS_ASSURED || self.job(submission.job).is_some() || recorded() + named <= PARENTS_MAX
    }

    /// The jobs whose results these files are from, with their ancestors, as far as they are still recorded.
    pub fn recorded_sources(&self, files: &[InputSummary]) -> Vec<Ancestor<'_>> {
        let roots = self.ancestry.roots_of(named_in(files, &[]));
        self.ancestry.above(&roots.into_iter().map(|(id, root)| (id, Some(root))).collect())
    }

    /// For a job that has just been acknowledged.
    pub(crate) fn note_parents(&mut self, id: JobId) {
        let mut ancestry = std::mem::take(&mut self.ancestry);
        ancestry.add(&self.jobs[&id], self);
        self.ancestry = ancestry;
    }

    /// For a job whose status or kept input has just gone: drops the records that only it had a use for.
    pub(crate) fn forget_parents(&mut self, id: JobId) {
        let mut candidates = vec![id];
        while let Some(id) = candidates.pop() {
            let has_status = self.jobs.contains_key(&id);
            let has_input = self.format() >= 5 && self.closed_input(id).is_some();
            let records = &mut self.ancestry.0;
            if has_status || has_input || records.get(&id).is_some_and(|record| record.children > 0) {
                continue;
            }
            let parents = records.remove(&id).into_iter().flat_map(|record| record.parents);
            for (parent, _) in parents.filter(|(_, root)| root.is_some()) {
                records[&parent].children -= 1;
                candidates.push(parent);
            }
        }
    }

    /// Panics unless each record counts its children, and something has a use for it.
    pub(crate) fn assert_ancestors_are_held(&self) {
        let (records, mut children) = (&self.ancestry.0, BTreeMap::<JobId, u64>::new());
        for (&parent, _) in records.values().flat_map(|it| &it.parents).filter(|(_, root)| root.is_some()) {
            *children.entry(parent).or_default() += 1;
        }
        for (&id, record) in records {
            assert_eq!(children.remove(&id).unwrap_or(0), record.children);
            assert!(record.children > 0 || self.job(id).is_some() || self.closed_input(id).is_some());
        }
        assert!(children.is_empty(), "a parent has no record");
    }

    /// Works out the records from the jobs of an earlier format, so that their descendants carry all that can be known.
    pub(crate) fn migrate_ancestry(&self) -> Ancestry {
        let mut jobs: Vec<&Job> = self.jobs().collect();
        jobs.sort_by_key(|job| job.number);
        let mut ancestry = Ancestry::default();
        jobs.iter().for_each(|job| ancestry.add(job, self));
        for job in jobs.into_iter().filter(|job| job.ending.is_some()) {
            if let Some(record) = ancestry.0.get_mut(&job.id) {
                let has_all_names = job.inputs.len() as u64 == job.input_files;
                record.made = if has_all_names { Made::AfterReceipt } else { Made::AfterInputsWereLost };
            }
        }
        ancestry
    }
}
