//! What a notary's failure says of the output that it was reading.

use assay_protocol::{FailureKind, Report};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    Effect, ProposalId, SchedulerEvent, events,
    params::{FAILED_READS_MAX, NOTARY_FAILURES_MAX},
    policy::{needs::TaskNeeds, suspects},
};

impl Fixture {
    fn jointly_sealed() -> Self {
        let mut plan = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::JointSeal]);
        plan.stages[2].extras.push(Extra::Witness);
        let mut fixture = Self::new(plan);
        (0..3).for_each(|stage| fixture.commit_stage(stage));
        fixture
    }

    fn handle(&mut self, event: SchedulerEvent) {
        events::handle(&mut self.state, &mut StdRng::seed_from_u64(0), &self.ledger, event);
    }

    pub(super) fn fail_on_notary(&mut self, task: TaskId, kind: AttemptKind, failure: FailureKind) {
        let report =
            Report::GaveUp { attempt: self.begin(NOTARY, task, kind), error: failure.because("it failed") };
        self.handle(SchedulerEvent::Report { runner: node(NOTARY), report });
    }

    fn has_failed(&self) -> bool {
        self.state
            .effects
            .iter()
            .any(|it| matches!(it, Effect::Propose { command: Command::Fail { .. }, .. }))
    }

    fn needs(&self, task: TaskId) -> Vec<AttemptKind> {
        TaskNeeds::of(&self.state, &self.job, task).kinds().collect()
    }
}

#[test]
fn an_output_that_keeps_filling_or_crashing_its_reader_is_made_by_a_notary_while_the_seal_goes_on() {
    use FailureKind::{DiskFull, OutOfMemory, Program, Unavailable};
    for (task, kind) in [(REDUCER, AttemptKind::Seal), (SHARD, AttemptKind::Adjudicate)] {
        let failures = [Program, DiskFull, OutOfMemory, Unavailable].map(|failure| {
            let mut fixture = Fixture::jointly_sealed();
            (1..=200).find(|_| {
                fixture.fail_on_notary(task, kind, failure);
                fixture.needs(REDUCER) == [AttemptKind::Adjudicate, AttemptKind::Seal]
            })
        });
        assert_eq!(failures, [Some(6), Some(6), Some(6), None], "{kind:?}");
    }
}

/// Its maker's run may take far longer than the seal's tries do.
#[test]
fn a_seal_that_crashes_on_a_workers_output_never_fails_the_job() {
    let mut fixture = Fixture::jointly_sealed();
    for _ in 0..2 * NOTARY_FAILURES_MAX {
        fixture.fail_on_notary(REDUCER, AttemptKind::Seal, FailureKind::Program);
    }
    assert!(!fixture.has_failed());
}

/// Otherwise a disk that was full for ten seconds would have notaries run every mapper.
#[test]
fn a_read_that_succeeds_ends_the_suspicion() {
    let mut fixture = Fixture::jointly_sealed();
    for _ in 0..FAILED_READS_MAX {
        fixture.fail_on_notary(MAPPER, AttemptKind::SpotCheck, FailureKind::DiskFull);
    }
    assert!(fixture.needs(MAPPER).contains(&AttemptKind::Adjudicate));
    let proposal = ProposalId::Outcome(fixture.begin(NOTARY, MAPPER, AttemptKind::SpotCheck));
    fixture.handle(SchedulerEvent::Decided { proposal, outcome: Some(Outcome::Done) });
    assert!(!fixture.needs(MAPPER).contains(&AttemptKind::Adjudicate));
}

/// Another program may have filled the disk, and the seal needs no scratch files.
#[test]
fn a_run_that_is_only_a_precaution_fails_no_job_for_its_scratch_files() {
    let mut fixture = Fixture::with_scratch(DISK_BYTES + 1);
    fixture.commit(0, MAPPER, MB);
    suspects::note(&mut fixture.state, &fixture.job, MAPPER, FAILED_READS_MAX);
    fixture.fail_on_notary(MAPPER, AttemptKind::Adjudicate, FailureKind::DiskFull);
    assert!(!fixture.has_failed());
}

#[test]
fn a_full_disk_fails_no_job_whose_output_is_not_stored_and_fits_on_it_once() {
    let has_failed = [DISK_BYTES / 4 * 3, DISK_BYTES + 1].map(|bytes| {
        let mut plan = pipeline(1, [ProofMethod::Seal; 3]);
        plan.stages[0].budget =
            Some(assay_dataflow::Budget { kernel_seconds: 1, seal_seconds: 1, memory_bytes: MB });
        let mut fixture = Fixture::new(plan);
        let finding =
            Finding::Ran { answer: fixture.answer(NOTARY, MAPPER, bytes), blame: None, rejection: None };
        fixture.apply(Command::Finding { job: JOB, task: MAPPER, finding, at: 0 });
        fixture.fail_on_notary(MAPPER, AttemptKind::Seal, FailureKind::DiskFull);
        fixture.has_failed()
    });
    assert_eq!(has_failed, [false, true]);
}
