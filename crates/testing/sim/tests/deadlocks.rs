//! Jobs on notaries whose disks hold only one or two of them.

use assay_sim::{
    Behaviour,
    deadlocks::{Event, Trial, logging_pipeline, writing_pipeline},
    profile::tidewater_job,
};

const MB: u64 = 1_000_000;

#[track_caller]
fn assert_no_deadlock(events: Vec<(u64, Event)>) {
    let workers = vec![(20_000 * MB, Behaviour::Honest); 3];
    let trial = Trial { seed: 1, notaries: vec![150 * MB], workers, events };
    assert_eq!(trial.diagnose(&trial.run()), None);
}

#[test]
#[should_panic(expected = "OnOpenUpload")]
fn an_earlier_upload_stalls_no_job() {
    let upload = Event::OpenUpload(tidewater_job(4e8, 12, 12, 12));
    assert_no_deadlock(vec![(0, upload), (5, Event::Job(writing_pipeline(1000, 64 * MB)))]);
}

#[test]
#[should_panic(expected = "OnInputs")]
fn inputs_leave_room_for_their_jobs_results() {
    assert_no_deadlock(vec![(0, Event::Job(logging_pipeline(38 * MB, 40 * MB))); 3]);
}

#[test]
fn a_job_that_has_stored_a_small_log_does_not_deadlock_with_a_later_one() {
    let first = Event::Job(logging_pipeline(1000, 88 * MB));
    assert_no_deadlock(vec![(0, first), (4, Event::Job(writing_pipeline(1000, 104 * MB)))]);
}
