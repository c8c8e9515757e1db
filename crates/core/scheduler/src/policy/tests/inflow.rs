//! How many outputs a notary reads at once.

use super::*;
use crate::{
    policy::{
        estimate, inflow,
        placement::{self, Placement},
    },
    state::SlotPool,
};

/// Eight tables of 5 MB wait to be sealed, by a notary whose link carries as much as `lines` good home uplinks.
fn tables_for_a_link_of(lines: Option<f64>) -> Fixture {
    let mut fixture = Fixture::sealed(8);
    fixture.commit_stage(0);
    (0..8).for_each(|index| fixture.commit(index as u8, TaskId::new(1, index), PART_BYTES));
    let line = fixture.state.throughput.fleet().fast_rate;
    (0..8).for_each(|it| fixture.state.fleet.note_timing(node(it), Some(line as u64), 0, Duration::ZERO));
    let fleet = fixture.state.throughput.fleet_mut();
    (fleet.total_rate, fleet.notary_rate) = (8.0 * line, lines.unwrap_or(0.0) * line);
    fixture.change(NOTARY, |notary| notary.link_limit = lines.map(|lines| (lines * line) as u64));
    fixture
}

/// Starts the seals of as many of these tables as are given a place.
fn start_seals(fixture: &mut Fixture, tables: std::ops::Range<u32>) -> Vec<AttemptId> {
    let start = |task: TaskId| {
        let soft = fixture.state.job_mut(JOB);
        soft.enqueue(SlotPool::Notary, task, AttemptKind::Seal, true, 0);
        let queued = soft.queues[SlotPool::Notary as usize].pop_first().unwrap();
        let place =
            placement::choose(&fixture.state, &fixture.job, SlotPool::Notary, queued, placement::Share::NONE);
        (place == Placement::Assign(node(NOTARY))).then(|| fixture.begin(NOTARY, task, AttemptKind::Seal))
    };
    tables.map(|index| TaskId::new(1, index)).map_while(start).collect()
}

#[test]
fn a_notary_reads_from_twice_as_many_lines_as_fill_its_link() {
    assert_eq!(start_seals(&mut tables_for_a_link_of(Some(1.4)), 0..8).len(), 3);
    assert_eq!(start_seals(&mut tables_for_a_link_of(Some(0.01)), 0..8).len(), 1);
    assert_eq!(start_seals(&mut tables_for_a_link_of(None), 0..8).len(), 8);
}

#[test]
fn holders_who_stall_do_not_keep_others_from_being_read() {
    let mut fixture = tables_for_a_link_of(Some(1.4));
    let honest_s = PART_BYTES as f64 / fixture.state.throughput.fleet().fast_rate;
    let age = Duration::from_secs_f64(10.0 * honest_s);
    for (index, id) in (0..).zip(start_seals(&mut fixture, 0..8)) {
        let inflow =
            inflow::of_read(&fixture.state, &fixture.job, TaskId::new(1, index), AttemptKind::Seal, age);
        fixture.state.set_inflow(id, inflow);
    }
    assert_eq!(start_seals(&mut fixture, 3..8).len(), 3);
}

/// Otherwise a job would seem to be about to end all through its last stage, and every holder with a queue would seem to delay it.
#[test]
fn outputs_that_wait_their_turn_at_a_scarce_link_count_as_transfers_that_are_left() {
    let left_s = [2.0, 8.0].map(|lines| {
        let mut fixture = tables_for_a_link_of(Some(lines));
        fixture.stage(REDUCER).output_bytes.push(None, PART_BYTES);
        estimate::transfers_left_s(&fixture.state, &fixture.job)
    });
    assert_eq!(left_s, [16.0, 0.0]);
}

#[test]
fn a_file_that_seals_restore_is_not_counted_among_the_bytes_that_they_read() {
    let mut plan = pipeline(1, [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::JointSeal]);
    plan.stages[2].extras.extend([Extra::Witness, Extra::Witness]);
    let mut fixture = Fixture::new(plan);
    (0..3).for_each(|stage| fixture.commit_stage(stage));
    let read = |it: &Fixture| inflow::bytes_read(&it.state, &it.job, REDUCER, AttemptKind::Seal);
    let before = read(&fixture);
    // Its three pieces are of one size.
    estimate::note_sealed(&mut fixture.state, &fixture.job, SHARD);
    assert_eq!([before, read(&fixture)], [999_999, 666_666]);
}
