//! A notary's run of a task. Nobody votes: whoever signed another root for the same inputs is convicted.

use assay_commitment::Root;
use assay_dataflow::{ProofMethod, TaskId};
use assay_protocol::Answer;

use super::Work;
use crate::{CaughtBy, Conviction, Outcome, SealState, Signer, SpotCheck, Task, UnixTime};

/// The contents of a `Finding::Ran`, with the time at which it was proposed.
pub(crate) struct Verdict {
    pub answer: Answer,
    pub blame: Option<Vec<u32>>,
    pub rejection: Option<String>,
    pub at: UnixTime,
    /// Before format 3, a user's job could fail over pieces that no notary had made, and a diagnosis counted only while the
    /// seal was still broken.
    pub is_of_format_2: bool,
}

impl Work<'_> {
    /// Appends the liars to `convictions`. The first of them will be the ledger's conviction number `first`.
    pub fn verdict(
        &mut self,
        id: TaskId,
        verdict: Verdict,
        first: usize,
        convictions: &mut Vec<Conviction>,
    ) -> Outcome {
        let truth = &verdict.answer.commitment;
        let (true, Ok(replacement)) =
            (self.is_current(id, &truth.body), self.replacement(id, &verdict.answer))
        else {
            return if self.dispute_blamed(id, &verdict) { Outcome::Done } else { Outcome::Stale };
        };
        let (task, caught_by) = (self.job.task(id), self.caught_by(id));
        let is_upheld = task.root() == Some(truth.body.root);
        // A user's seal is not taken on trust. A witness proves its output, and may be one of many that do.
        let pipeline = &self.job.pipeline;
        let differs = replacement.changed_pieces.iter().any(|&piece| !pipeline.is_witness(id, piece));
        let displaces_sealed = pipeline.has_user_seals() && task.seal == SealState::Holds && differs;
        let failed_its_own = pipeline.has_user_seals() && task.spot_check == SpotCheck::Failed && is_upheld;
        let answers = task.signers.iter().chain(&task.dissenters).cloned();
        let (honest, liars): (Vec<_>, Vec<_>) =
            answers.partition(|signer| signer.commitment.body.root == truth.body.root);

        for Signer { account, commitment: lie, .. } in liars {
            if convictions.iter().all(|earlier| earlier.worker() != lie.signer) {
                self.record_conviction(id, lie.signer, first + convictions.len(), lie.body.root);
                convictions.push(Conviction {
                    account,
                    lie,
                    truth: truth.clone(),
                    caught_by,
                    at: verdict.at,
                    stage: self.job.pipeline.stage(id.stage).name.clone(),
                });
            }
        }
        if !is_upheld {
            self.install(id, replacement);
        }
        // A rejection of unproven inputs may be the producers' fault. A notary runs it again once they are proven.
        // What a joint seal's member reads is never proven, so its rejection stands, and breaks that seal.
        let adjudicated = truth.body.root != Root::REJECTED || self.job.pipeline.joint_sealer(id).is_some();
        self.update(id, |task| {
            task.clear_answers();
            (task.signers, task.adjudicated) = (honest, adjudicated);
            task.has_displaced_sealed |= displaces_sealed;
            if failed_its_own {
                task.spot_check = SpotCheck::NotMade;
            }
            if std::mem::take(&mut task.is_oversized) {
                task.seal = SealState::Unchecked;
            }
        });
        self.job.progress.notary_runs += 1;
        if !adjudicated || self.job.task(id).seal == SealState::Broken {
            self.look_upstream(id, &verdict);
        } else if failed_its_own {
            self.handle_unexplained_seal_failure(id, verdict.at);
        } else {
            self.dispute_blamed(id, &verdict);
        }
        Outcome::Done
    }

    /// Disputes the mappers that a diagnosis has named, although the output whose seal broke is gone. Returns whether there
    /// was one. Among many liars, the first to be found would otherwise void every other diagnosis that is under way.
    fn dispute_blamed(&mut self, id: TaskId, verdict: &Verdict) -> bool {
        let rests_on_this_seal = self.job.pipeline.is_sealed_against_input(id.stage);
        let Some(blame) = verdict.blame.as_ref().filter(|_| rests_on_this_seal) else { return false };
        if verdict.is_of_format_2 || self.job.inputs_proven(id) {
            return false;
        }
        let is_unchecked = |task: &Task| task.is_readable() && !task.adjudicated && !task.disputed;
        let blamed = self.job.pipeline.producers(id).filter(|it| blame.contains(&it.index));
        let suspects: Vec<_> = blamed.filter(|&it| is_unchecked(self.job.task(it))).collect();
        suspects.iter().for_each(|&suspect| self.update(suspect, |task| task.disputed = true));
        !suspects.is_empty()
    }

    fn caught_by(&self, id: TaskId) -> CaughtBy {
        let (task, pipeline) = (self.job.task(id), &self.job.pipeline);
        let broke_next = pipeline.stage(id.stage).proof_method == ProofMethod::NextSeal
            && pipeline.consumer_stage(id.stage).is_some_and(|next| self.job.counts(next).broken > 0);
        match task.dissenters.is_empty() {
            false => CaughtBy::Audit,
            true if task.spot_check == SpotCheck::Failed => CaughtBy::SpotCheck,
            true if task.seal == SealState::Broken || broke_next => CaughtBy::Seal,
            true if task.disputed && pipeline.joint_sealer(id).is_some() => CaughtBy::Seal,
            true => CaughtBy::NotaryRun,
        }
    }

    /// Records a conviction in this job. If the lie was the task's output, its replacement is the first taint.
    fn record_conviction(
        &mut self,
        id: TaskId,
        worker: assay_commitment::NodeId,
        conviction: usize,
        lie: Root,
    ) {
        let taint = self.taint_for(worker, conviction);
        if self.job.task(id).root() == Some(lie) && self.job.task(id).taint.is_none() {
            self.blame_on(id, taint);
        }

        self.job.stages[usize::from(id.stage)].convictions += 1;
    }

    /// The task was run rightly, and still its output is a rejection or breaks its seal.
    fn look_upstream(&mut self, id: TaskId, verdict: &Verdict) {
        if !self.job.inputs_proven(id) {
            // Producers with a proof method of their own will meet it in time. Those without are named by the
            // diagnosis.
            let rests_on_this_seal = self.job.pipeline.is_sealed_against_input(id.stage);
            let Some(blame) = verdict.blame.as_ref().filter(|_| rests_on_this_seal) else { return };
            let unchecked = self.job.pipeline.producers(id).filter(|&it| !self.job.task(it).adjudicated);
            let (mut suspects, others): (Vec<_>, Vec<_>) =
                unchecked.partition(|it| blame.contains(&it.index));
            // A user's tally may pass a false piece on which the kernel fails, so all mappers are run before the job is failed.
            let would_fail = self.job.task(id).is_rejection() || self.job.tally_round > 0;
            if suspects.is_empty()
                && would_fail
                && self.job.pipeline.has_user_seals()
                && !verdict.is_of_format_2
            {
                suspects = others;
            }
            for &suspect in &suspects {
                self.update(suspect, |task| task.disputed = true);
            }
            if !suspects.is_empty() {
                return;
            }
        }
        if self.job.task(id).is_rejection() {
            let why = verdict.rejection.as_deref().unwrap_or("it rejected its input");
            self.fail(format!("{} fails on a notary too: {why}", self.job.describe(id)), verdict.at);
        } else if let Some(member) = self.rejecting_member(id) {
            self.fail(format!("{} fails on a notary too", self.job.describe(member)), verdict.at);
        } else if !self.dispute_members(id) {
            self.handle_unexplained_seal_failure(id, verdict.at);
        }
    }

    /// The seal refuses a notary's own output, and no worker is to blame. Once, that may be a fault of the notary's.
    fn handle_unexplained_seal_failure(&mut self, id: TaskId, at: UnixTime) {
        let place = self.job.describe(id);
        if self.job.tally_round == 0 {
            self.tally_afresh();
        } else if self.job.pipeline.has_user_seals() {
            self.fail_as_unsound(&format!("it refuses a notary's own output of {place}"), at);
        } else {
            let reason =
                format!("the seal of {place} broke under two keys with nobody to blame; check the notaries");
            self.fail(reason, at);
        }
    }

    /// Nobody lied, so a tally must be wrong. All that the old key proved is checked again under a new one.
    fn tally_afresh(&mut self) {
        self.job.tally_round += 1;
        let checked =
            self.job.tasks().filter(|(_, task)| task.seal != SealState::Unchecked && !task.is_rejection());
        for id in checked.map(|(id, _)| id).collect::<Vec<_>>() {
            self.update(id, |task| task.seal = SealState::Unchecked);
        }
    }
}
