//! Which jobs may store their results on notaries that are short of room.

use super::*;
use crate::{policy::store_room, state::JobState};

#[test]
fn a_job_must_have_room_for_all_that_it_has_left_unless_no_other_has_less() {
    let mut fixture = Fixture::sealed(4);
    (0..2).for_each(|stage| fixture.commit_stage(stage));
    assert_eq!(store_room::place_in_line(&fixture.job), None);
    (0..4).for_each(|index| fixture.seal(TaskId::new(1, index)));
    fixture.commit(0, SHARD, MB);
    fixture.commit(0, TaskId::new(2, 1), 3 * MB);

    let to_fit = |fixture: &mut Fixture, others_mb: Option<u64>, task| {
        let mut other = JobState::new(&fixture.job, Duration::ZERO);
        other.place_in_store_line = others_mb.map(|mb| (mb * MB, fixture.job.number + 1));
        fixture.state.jobs.insert(JobId(2), other);
        store_room::bytes_to_fit(&fixture.state, &fixture.job, task, AttemptKind::Seal)
            .map(|bytes| bytes / MB)
    };
    assert_eq!([None, Some(8), Some(7)].map(|mb| to_fit(&mut fixture, mb, SHARD)), [None, None, Some(8 + 3)]);
    assert_eq!(to_fit(&mut fixture, Some(7), REDUCER), Some(0), "a table is not stored");

    fixture.state.unchecked_save = Some(fixture.begin(NOTARY, TaskId::new(2, 1), AttemptKind::Seal));
    assert_eq!(to_fit(&mut fixture, None, SHARD), Some(8), "one attempt at a time is not checked");
    assert_eq!(to_fit(&mut fixture, Some(9), SHARD), Some(8 + 2), "its lead is small");
    fixture.state.now += seconds(30);
    assert_eq!(to_fit(&mut fixture, None, SHARD), None);
    fixture.seal(TaskId::new(2, 1));
    assert_eq!(to_fit(&mut fixture, Some(1), SHARD), Some(5 + 3));
    fixture.state.jobs.remove(&JobId(2));
    assert_eq!(store_room::bytes_to_fit(&fixture.state, &fixture.job, SHARD, AttemptKind::Seal), Some(0));
}
