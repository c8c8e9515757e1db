//! Jobs on notaries whose disks hold only one or two of them. A trial panics if an acknowledged job stands still.

use std::time::Duration;

use assay_dataflow::{Budget, Capacity, ResultSize};
use assay_ledger::Terms;
use assay_protocol::Report;
use assay_sim::{
    Behaviour, JobModel, MachineModel, Sim, Timing,
    deadlocks::{Event, Outcome, Trial, logging_pipeline, writing_pipeline},
    profile::tidewater_job,
};

const MB: u64 = 1_000_000;

fn run(events: Vec<(u64, Event)>) -> Outcome {
    let workers = vec![(20_000 * MB, Behaviour::Honest); 3];
    Trial { seed: 1, notaries: vec![150 * MB], workers, events }.run()
}

fn claiming(bytes: u64, model: JobModel) -> Event {
    let terms =
        Terms { input_bytes: model.input_bytes, result: ResultSize::Given(bytes), ..Terms::default() };
    Event::Job(model, terms)
}

fn rightly_claimed(model: JobModel) -> Event {
    claiming(model.result_bytes(), model)
}

#[test]
fn an_earlier_upload_stalls_no_job() {
    let beside_upload = |claim_mb| {
        let upload = Event::OpenUpload(tidewater_job(4e8, 12, 12, 12), Terms::default());
        run(vec![(0, upload), (5, claiming(claim_mb * MB, writing_pipeline(1000, 64 * MB)))])
    };
    assert_eq!(beside_upload(64), Outcome { refused: 1, ..Outcome::default() });
    assert_eq!(beside_upload(1), Outcome { failed: 1, ..Outcome::default() });
}

#[test]
fn inputs_leave_room_for_their_jobs_results() {
    assert_eq!(run(vec![(0, rightly_claimed(logging_pipeline(38 * MB, 40 * MB))); 3]).finalized, 3);
}

#[test]
fn of_jobs_that_all_outgrow_their_claims_one_still_ends_with_its_result() {
    let outcome = run(vec![(0, claiming(MB, logging_pipeline(38 * MB, 40 * MB))); 3]);
    // A job that fails keeps its input, so the first failure makes too little room.
    assert_eq!(outcome, Outcome { finalized: 1, failed: 2, ..Outcome::default() });
}

#[test]
fn a_job_that_has_stored_a_small_log_does_not_deadlock_with_a_later_one() {
    let first = rightly_claimed(logging_pipeline(1000, 88 * MB));
    assert_eq!(run(vec![(0, first), (4, rightly_claimed(writing_pipeline(1000, 104 * MB)))]).finalized, 2);
}

#[test]
fn a_job_waits_for_anothers_room_only_while_some_worker_can_run_that() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel { disk_bytes: 150 * MB, ..MachineModel::NOTARY });
    (0..5).for_each(|_| {
        _ = grid.add_worker(MachineModel { cores: 64, ..MachineModel::HOME }, Behaviour::Honest)
    });
    grid.limit_store();
    grid.step();
    let workers = grid.workers();
    workers[1..].iter().for_each(|&who| grid.send_report(who, Report::Offer(Capacity::default())));
    grid.send_report(workers[0], Report::Cores(0));
    let heavy =
        grid.submit(writing_pipeline(50 * MB, MB).with_tasks_of(Budget::ORDINARY.kernel_seconds + 1, 0..1));
    let waiting = grid.submit(writing_pipeline(1000, 80 * MB));
    grid.run_for(Duration::from_secs(300));
    assert!(grid.job(waiting).waits_for_room(), "the one able worker is only paused");
    grid.kill(workers[0], true);
    grid.run_for(Duration::from_secs(1));
    assert!(grid.job(waiting).ending.is_some() && grid.job(heavy).ending.is_none());
    assert!(grid.ledger().kept_inputs().any(|kept| kept.job == waiting));
}

/// A liar's reducer must be run by the notary, and does not fit beside what a job that waits for room has stored.
#[test]
fn no_job_waits_for_one_whose_task_has_outgrown_the_notaries_scratch() {
    let mut trial = Trial::of_seed(2690);
    trial.run();
    // The door's queue keeps the two jobs apart, unless this one is left out.
    trial.events.remove(2);
    assert_eq!(trial.run().failed, 1);
}

#[test]
fn a_withheld_output_does_not_wait_for_the_room_of_its_own_readers() {
    assert!(Trial::of_seed(9923).run().finalized > 0);
}

#[test]
fn every_acknowledged_job_ends_on_small_and_unequal_disks() {
    let outcomes: Vec<_> = (0..100).map(|seed| Trial::of_seed(seed).run()).collect();
    assert!(outcomes.iter().any(|it| it.finalized > 1) && outcomes.iter().any(|it| it.failed > 0));
    assert!(outcomes.iter().any(|it| it.had_passes));
}

/// The notary runs mappers of an upload that is then left open, and their outputs take the room that was granted to others' parts.
#[test]
fn an_open_uploads_early_work_keeps_no_other_upload_from_the_store() {
    assert!(Trial::of_seed(2888).harsher().run().finalized > 0);
}
