//! The promises, checked after every step against what the simulation knows to be true.

use std::collections::BTreeMap;

use assay_commitment::Hash;
use assay_dataflow::{JobId, ProofMethod, TaskId};
use assay_ledger::{Ending, Job, JobProgress, Phase, Taint};
use assay_protocol::{Assignment, AttemptKind};

use crate::{NodeIndex, Sim, node::index_of};

/// Jobs up to this size have every task checked at every step. Larger ones, their status and their result.
const TASKS_WATCHED_MAX: u64 = 200;

#[derive(Default)]
pub(crate) struct Checker {
    seen: BTreeMap<JobId, ObservedStatus>,
    /// For each listing: whether all its files are right, and whether all are stored.
    listings: BTreeMap<Hash, (bool, bool)>,
    convictions_seen: usize,
}

#[derive(Debug, PartialEq)]
struct ObservedStatus {
    phase: Phase,
    figures: [u64; 8],
    ending: Option<Ending>,
}

impl Checker {
    pub fn note_listing(&mut self, root: Hash, is_right: bool, is_stored: bool) {
        self.listings.insert(root, (is_right, is_stored));
    }
}

impl Sim {
    /// Whether the job is finalized with the result that one honest machine would get.
    pub fn is_right(&self, job: JobId) -> bool {
        matches!(&self.job(job).ending, Some(Ending::Finalized { root, .. }) if self.checker.listings[root].0)
    }

    /// The tasks of a stage whose outputs in the ledger are now wrong.
    pub fn wrong_tasks(&self, job: JobId, stage: u8) -> impl Iterator<Item = TaskId> {
        let of_stage = self.job(job).tasks().filter(move |(id, _)| id.stage == stage);
        let is_wrong = move |root| !self.jobs[&job].is_right(root);
        of_stage.filter(move |(_, task)| task.root().is_some_and(is_wrong)).map(|(id, _)| id)
    }

    pub(crate) fn check(&mut self) {
        self.check_room();
        let is_acknowledged =
            |id: &JobId| self.checker.seen.contains_key(id) || self.ledger().job(*id).is_some();
        for id in self.jobs.keys().copied().filter(is_acknowledged).collect::<Vec<_>>() {
            let status = status(self.job(id));
            if let Some(before) = self.checker.seen.get(&id) {
                assert!(before.ending.is_none() || *before == status, "an ended job changed: {status:?}");
                let has_risen = before.figures.iter().zip(status.figures).all(|(&before, now)| before <= now);
                assert!(
                    before.phase <= status.phase && has_risen,
                    "status went back: {before:?}, {status:?}"
                );
            }
            self.checker.seen.insert(id, status);
            let job = self.job(id);
            let fits = |taint: &Taint| {
                taint.tainted.iter().zip(&job.pipeline.stages).all(|(&tainted, stage)| tainted <= stage.tasks)
            };
            assert!(job.ending.is_none() || job.taints.iter().all(fits), "a taint counted a task twice");
            self.check_proofs(self.job(id));
        }
        for job in self.ledger().early_jobs() {
            assert!(
                job.stages[1..].iter().all(|it| it.committed == 0),
                "a reducer ended before its input did"
            );
        }
        let convictions = self.ledger().convictions();
        for worker in (self.checker.convictions_seen..convictions.len()).map(|at| convictions[at].worker()) {
            assert!(
                self.nodes[index_of(worker)].has_lied,
                "honest worker {} was convicted",
                index_of(worker)
            );
        }
        self.checker.convictions_seen = convictions.len();
    }

    fn check_proofs(&self, job: &Job) {
        if let Some(Ending::Finalized { root, .. }) = &job.ending {
            assert!(self.checker.listings[root].1, "finalized before the result was stored");
            assert!(self.is_right(job.id) || !self.is_sound(job), "finalized a wrong result");
        }
        if job.ending.is_none() && job.progress.tasks <= TASKS_WATCHED_MAX && self.is_sound(job) {
            // A joint seal proves its members. What they read may be false, and is in no result.
            let is_proven = |id: TaskId| job.task(id).proven && !job.pipeline.has_joint_seals(id.stage);
            for (id, task) in job.tasks().filter(|&(id, _)| is_proven(id)) {
                assert!(
                    task.root().is_some_and(|root| self.jobs[&job.id].is_right(root)),
                    "{id:?} is proven and wrong"
                );
            }
        }
    }

    /// A full audit promises nothing if the liars are enough to be the producer and all its auditors.
    fn is_sound(&self, job: &Job) -> bool {
        job.pipeline.stages.iter().all(|stage| match stage.proof_method {
            ProofMethod::FullAudit(auditors) => {
                self.nodes.iter().filter(|node| node.has_lied).count() <= auditors.into()
            }
            _ => true,
        })
    }

    pub(crate) fn check_assignment(&self, to: NodeIndex, assignment: &Assignment) {
        if assignment.kind == AttemptKind::Audit {
            let task = self.job(assignment.job).task(assignment.task);
            let account = self.ledger().members().account_of(self.nodes[to].id).expect("it is enrolled");
            assert!(task.auditors.contains(&account), "an audit was handed out before its draw was logged");
            assert!(
                task.signers.first().is_none_or(|producer| producer.account != account),
                "a producer audits itself"
            );
            assert!(assignment.replaces.is_none(), "an auditor was shown the root");
        }
    }
}

fn status(job: &Job) -> ObservedStatus {
    let JobProgress { tasks, committed, runs, audits, recomputed, regenerated, notary_runs } = job.progress;
    let figures =
        [tasks, committed, runs, audits, recomputed, regenerated, notary_runs, job.taints.len() as u64];
    ObservedStatus { phase: job.phase, figures, ending: job.ending.clone() }
}
