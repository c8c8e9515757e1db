//! What a notary's failure says of the output that it was reading.

use assay_protocol::{FailureKind, Report};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    Effect, ProposalId, SchedulerEvent, events,
    params::{FAILED_READS_MAX, NOTARY_FAILURES_MAX},
    policy::needs::TaskNeeds,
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
    let is_failure = |it: &Effect| matches!(it, Effect::Propose { command: Command::Fail { .. }, .. });
    assert!(!fixture.state.effects.iter().any(is_failure));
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
