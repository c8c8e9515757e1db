//! Which copies a worker that is short of disk may give up.

use assay_protocol::FailureKind::{DiskFull, Unavailable};

use super::*;
use crate::policy::eviction;

fn is_redundant(fixture: &Fixture, task: TaskId) -> bool {
    eviction::is_spare(&fixture.state, &fixture.job, task, fixture.runner(0))
}

fn is_spare_on_notary(fixture: &Fixture) -> bool {
    eviction::is_spare(&fixture.state, &fixture.job, REDUCER, fixture.runner(NOTARY))
}

#[test]
fn a_worker_is_short_of_disk_below_a_quarter() {
    let mut fixture = Fixture::sealed(1);
    fixture.commit(0, MAPPER, 80 * MB);
    let is_short = [110, 100].map(|disk_mb| {
        fixture.change(0, |worker| worker.disk_bytes = disk_mb * MB);
        eviction::is_short_of_disk(fixture.runner(0))
    });
    assert_eq!(is_short, [false, true]);
}

#[test]
fn a_copy_is_given_up_only_for_a_holder_that_is_no_worse() {
    let with_other_holder = |holder, change: fn(&mut RunnerState)| {
        let mut fixture = Fixture::sealed(1);
        fixture.commit_stage(0);
        assert!(!is_redundant(&fixture, MAPPER), "it is the only copy");
        fixture.hold(holder, MAPPER);
        fixture.change(holder, change);
        is_redundant(&fixture, MAPPER)
    };
    assert!(with_other_holder(1, |_| {}) && with_other_holder(NOTARY, |it| *it.uplink.figures_mut().0 = 1.0));
    assert!(!with_other_holder(1, |it| *it.uplink.figures_mut().0 = 1.0));
    assert!(!with_other_holder(1, |it| it.is_on_probation = true));
    assert!(!with_other_holder(1, |it| it.leaving = true));
}

#[test]
fn the_only_copy_is_given_up_once_its_readers_are_proven() {
    let mut fixture = Fixture::sealed(1);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    fixture.seal(REDUCER);
    assert!(is_redundant(&fixture, MAPPER) && !is_redundant(&fixture, REDUCER));
    fixture.seal(SHARD);
    assert!(is_redundant(&fixture, REDUCER));
}

#[test]
fn a_full_notary_gives_up_its_copy_of_an_unsealed_output_only_for_a_steady_workers() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    fixture.hold(NOTARY, REDUCER);
    let is_spare = [true, false].map(|is_on_probation| {
        fixture.change(0, |worker| worker.is_on_probation = is_on_probation);
        is_spare_on_notary(&fixture)
    });
    assert_eq!(is_spare, [false, true]);

    let finding = Finding::Ran { answer: fixture.answer(NOTARY, REDUCER, MB), blame: None, rejection: None };
    fixture.apply(Command::Finding { job: JOB, task: REDUCER, finding, at: 0 });
    assert!(!is_spare_on_notary(&fixture), "it has run the task itself");
}

#[test]
fn a_full_notary_gives_up_a_proven_output_whose_readers_only_await_their_seals() {
    let mut fixture = Fixture::sealed(1);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    fixture.seal(REDUCER);
    fixture.hold(NOTARY, REDUCER);
    fixture.change(0, |worker| worker.is_on_probation = true);
    assert!(!is_spare_on_notary(&fixture));
    fixture.commit_stage(2);
    assert!(is_spare_on_notary(&fixture));
    fixture.state.task_mut(JOB, SHARD).wants_inputs = true;
    assert!(!is_spare_on_notary(&fixture));
}

#[test]
fn a_copy_is_kept_while_a_task_on_the_same_worker_reads_it() {
    let mut fixture = Fixture::sealed(2);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    fixture.hold(NOTARY, REDUCER);
    fixture.begin(0, TaskId::new(2, 1), AttemptKind::Produce);
    assert!(is_redundant(&fixture, REDUCER));
    fixture.begin(0, SHARD, AttemptKind::Produce);
    assert!(!is_redundant(&fixture, REDUCER));
}

#[test]
fn a_job_does_not_wait_for_disks_that_are_held_by_one_that_waits_for_something_else() {
    let mut fixture = Fixture::sealed(1);
    let mut is_waited_for = |kind: assay_protocol::FailureKind, is_from_notary| {
        let outage = crate::Outage { error: kind.because(""), is_from_notary, since: 0, latest: 0 };
        fixture.state.job_mut(JOB).outage = Some(outage);
        eviction::is_worth_waiting_for(&fixture.state, JOB)
    };
    assert!(!is_waited_for(Unavailable, true));
    assert!(is_waited_for(DiskFull, true));
    assert!(is_waited_for(Unavailable, false), "that is one worker's word");
}

/// At 20 TB a mapper reads 1.3 GB and writes 2.5, and has 6.3 on its disk while it puts its pieces in order.
#[test]
fn a_mapper_has_room_set_aside_for_its_output_twice() {
    let mut fixture = Fixture::sealed(2);
    fixture.stage(MAPPER).output_bytes.push(Some(AccountId(0)), 2 * PART_BYTES);
    let cost = crate::policy::estimate::cost(&fixture.state, &fixture.job, MAPPER, AttemptKind::Produce);
    assert_eq!(cost.disk, PART_BYTES + 2 * 2 * PART_BYTES);
}

#[test]
fn a_jobs_side_inputs_count_against_the_room_on_each_worker() {
    let mut pipeline = pipeline(2, [ProofMethod::FullAudit(2); 3]);
    pipeline.program.attachments.push(PieceRef { hash: Hash([7; 32]), bytes: 30 * MB });
    let fixture = Fixture::new(pipeline);
    let has_room = |bytes| eviction::has_room(&fixture.state, &fixture.job, fixture.runner(0), bytes);
    assert!(has_room(DISK_BYTES - 30 * MB) && !has_room(DISK_BYTES - 30 * MB + 1));
}
