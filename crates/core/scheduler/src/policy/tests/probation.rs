//! Delays that may be somebody else's fault.

use assay_protocol::{FailureKind, Report};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{Effect, SchedulerEvent, events};

fn give_up(fixture: &mut Fixture, worker: u8, attempt: AttemptId, kind: FailureKind) {
    let report = Report::GaveUp { attempt, error: kind.because("it says so") };
    let event = SchedulerEvent::Report { runner: node(worker), report };
    events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
}

#[test]
fn the_first_to_claim_an_outage_is_excused_once_another_confirms_it() {
    let mut fixture = Fixture::sealed(4);
    let is_first_on_probation = [1, 2].map(|worker| {
        let attempt = fixture.begin(worker, MAPPER, AttemptKind::Produce);
        give_up(&mut fixture, worker, attempt, FailureKind::Unavailable);
        fixture.runner(1).is_on_probation
    });
    assert_eq!(is_first_on_probation, [true, false]);
}

#[test]
fn a_reader_of_input_from_other_volunteers_is_sent_to_the_notaries_before_it_is_put_on_probation() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit(0, MAPPER, MB);
    let outcomes = [(); 2].map(|()| {
        let attempt =
            attempts::assign(&mut fixture.state, &fixture.job, MAPPER, AttemptKind::Restore, node(1));
        let Some(Effect::Assign { assignment, .. }) = fixture.state.effects.pop() else {
            panic!("nothing was sent")
        };
        give_up(&mut fixture, 1, attempt, FailureKind::InputsUnreachable);
        (assignment.sources[0].holders.len(), fixture.runner(1).is_on_probation)
    });
    assert_eq!(outcomes, [(1, false), (0, true)]);
}
