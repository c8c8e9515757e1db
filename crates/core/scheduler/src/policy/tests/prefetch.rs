//! How much is prefetched at once, and how attachments spread. The simulator does not model attachments.

use super::*;
use crate::{
    params::{OVERDUE_MIN, PREFETCH_AFTER, PREFETCHES_PER_NOTARY},
    policy::{prefetch, sources},
    state::PrefetchLease,
};

/// A job of this width with an attachment of 10 MB, and the upload that it came from.
fn with_attachment(width: u32) -> (Fixture, Upload) {
    let mut pipeline = pipeline(width, [ProofMethod::FullAudit(2); 3]);
    pipeline.program.attachments = vec![PieceRef { hash: Hash([2; 32]), bytes: 10 * MB }];
    let (upload, mut fixture) = (upload(&pipeline), Fixture::new(pipeline));
    fixture.state.prefetches.input_mut(JOB, Duration::ZERO);
    (fixture, upload)
}

fn begin_prefetch(state: &mut State, worker: u8, source: Option<NodeId>) {
    let lease = PrefetchLease { job: JOB, bytes: 10 * MB, worker: node(worker), source, started: state.now };
    state.prefetches.begin(AttemptId(worker.into()), lease);
}

#[test]
fn the_notaries_send_an_attachment_once_and_its_holders_double_until_every_task_could_have_one() {
    let (Fixture { mut state, .. }, upload) = with_attachment(6);
    assert!(prefetch::next_attachments(&state, &upload).is_none(), "the upload has only just begun");
    state.now = PREFETCH_AFTER;
    let (mut workers, mut from_notaries) = (0, 0);
    let copies_after_each_round = [(); 5].map(|()| {
        while let Some(order) = prefetch::next_attachments(&state, &upload).filter(|_| workers < 100) {
            begin_prefetch(&mut state, workers, order.source);
            (workers, from_notaries) = (workers + 1, from_notaries + u32::from(order.source.is_none()));
        }
        (0..workers).for_each(|worker| state.prefetches.complete(AttemptId(worker.into())));
        workers
    });
    assert_eq!((copies_after_each_round, from_notaries), ([1, 2, 4, 6, 6], 1));
}

#[test]
fn prefetches_that_stall_do_not_use_up_the_room_for_others() {
    let (mut fixture, _) = with_attachment(1);
    fixture.add_runner(NOTARY - 1, None);
    begin_prefetch(&mut fixture.state, 0, None);
    assert_eq!(prefetch::room(&fixture.state), 2 * PREFETCHES_PER_NOTARY - 1);
    fixture.state.now = OVERDUE_MIN;
    assert_eq!(prefetch::room(&fixture.state), 2 * PREFETCHES_PER_NOTARY);
}

/// Otherwise one staller could be given every upload's attachments.
#[test]
fn a_worker_gets_its_next_prefetch_only_when_it_has_finished_the_last() {
    let (mut fixture, _) = with_attachment(1);
    let (other, names) = (JobId(JOB.0 + 1), fixture.job.pipeline.program.attachments.clone());
    let order = prefetch::PrefetchOrder { names, source: None };
    begin_prefetch(&mut fixture.state, 0, None);
    assert!(!prefetch::may_take(&fixture.state, other, &order, fixture.runner(0)));
    fixture.state.prefetches.complete(AttemptId(0));
    assert!(prefetch::may_take(&fixture.state, other, &order, fixture.runner(0)));
}

#[test]
fn attachments_come_from_the_notaries_once_a_worker_may_have_caused_a_delay() {
    let holders_offered = |change: fn(&mut State)| {
        let (mut fixture, _) = with_attachment(1);
        fixture.state.prefetches.input_mut(JOB, Duration::ZERO).attachment_holders.insert(node(0));
        change(&mut fixture.state);
        sources::attachments(&fixture.state, &fixture.job, MAPPER, node(1)).len()
    };
    assert_eq!(holders_offered(|_| {}), 1);
    assert_eq!(holders_offered(|state| state.task_mut(JOB, MAPPER).late_attempts = 1), 0);
    assert_eq!(holders_offered(|state| state.fleet.penalize(node(0), Duration::ZERO, Duration::ZERO)), 0);
    assert_eq!(holders_offered(|state| state.fleet.penalize(node(1), Duration::ZERO, Duration::ZERO)), 0);
}

#[test]
fn a_worker_cannot_claim_or_end_the_prefetch_of_another() {
    use assay_protocol::{FailureKind, Report};
    use rand::{SeedableRng, rngs::StdRng};

    let (Fixture { mut state, .. }, _) = with_attachment(1);
    begin_prefetch(&mut state, 0, None);
    let mut is_under_way_after = |worker, report| {
        let event = crate::SchedulerEvent::Report { runner: node(worker), report };
        crate::events::handle(&mut state, &mut StdRng::seed_from_u64(0), &Default::default(), event);
        state.prefetches.is_under_way(AttemptId(0))
    };
    let gave_up =
        Report::GaveUp { attempt: AttemptId(0), error: FailureKind::DiskFull.because("it says so") };
    assert!(is_under_way_after(1, Report::Prefetched(AttemptId(0))) && is_under_way_after(1, gave_up));
    assert!(!is_under_way_after(0, Report::Prefetched(AttemptId(0))));
}
