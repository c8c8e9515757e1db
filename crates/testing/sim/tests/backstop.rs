//! The backstop in whole jobs: it leaves honest work alone, and ends what the estimates cannot.

use std::time::Duration;

use assay_dataflow::ProofMethod;
use assay_sim::{
    Behaviour, MachineModel, Sim, Timing,
    profile::{Profile, tidewater_job},
    search::{Scenario, search},
};

#[track_caller]
fn is_left_alone(profile: Profile) {
    let run = profile.run(1);
    assert!(run.correct && run.seconds > 240.0, "{run:?}");
    assert_eq!(run.rescues, 0);
}

#[test]
fn a_shuffle_over_full_uplinks_is_left_alone() {
    is_left_alone(Profile::saturated());
}

/// The median uplink has 0.25 Mbit/s.
#[test]
fn a_shuffle_over_very_slow_lines_is_left_alone() {
    is_left_alone(Profile::ten_minutes());
}

/// Each of 20 workers has one core, and four such tasks to get through.
fn tasks_of_an_hour() -> Profile {
    let second = Duration::from_secs(1);
    Profile {
        job: tidewater_job(1e8, 40, 40, 40).with_tasks_of(3600, 0..2),
        timing: Timing { tick: second, heartbeat: second, ..Timing::default() },
        workers: 20,
        worker: MachineModel { cores: 1, ..MachineModel::HOME },
        ..Profile::saturated()
    }
}

#[test]
fn tasks_of_an_hour_are_left_alone() {
    is_left_alone(tasks_of_an_hour());
}

#[test]
fn tasks_of_an_hour_are_left_alone_when_all_are_audited() {
    let profile = tasks_of_an_hour();
    is_left_alone(Profile {
        job: profile.job.clone().with_proof_method(ProofMethod::FullAudit(2)),
        ..profile
    });
}

/// The notaries say that they lack nothing, as a bug once made them. So no estimate can see a holder that withholds from them.
/// Returns whether `job explain` would have named that holder.
fn ends_with_blind_estimates(elections_every: Duration) -> bool {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    let notaries = [(); 3].map(|()| grid.add_notary(MachineModel::NOTARY));
    let withholder = grid.add_worker(MachineModel::HOME, Behaviour::HangsUpBeforeEnd(f64::INFINITY));
    (0..3).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    let job = grid.submit(tidewater_job(1e6, 4, 4, 4));
    let (mut has_named_it, mut elected) = (false, grid.now());
    while grid.job(job).ending.is_none() && grid.now() < Duration::from_secs(3600) {
        if grid.now() - elected >= elections_every {
            grid.fail_over();
            elected = grid.now();
        }
        for notary in notaries {
            grid.inventory(notary).running.iter().for_each(|open| grid.blame(notary, open.body.attempt, &[]));
        }
        grid.step();
        let wait = grid.activity().jobs.remove(&job).and_then(|job| job.longest_wait);
        has_named_it |=
            wait.is_some_and(|wait| wait.seconds > 30 && wait.workers == [grid.id_of(withholder)]);
    }
    assert!(grid.is_right(job) && grid.totals().rescues > 0, "{:?}", grid.totals());
    has_named_it
}

#[test]
fn the_backstop_ends_a_job_whose_estimates_are_blind() {
    assert!(ends_with_blind_estimates(Duration::MAX), "`job explain` would not have named the withholder");
}

/// An allowance is over a minute.
#[test]
fn deadlines_outlast_leaders_that_each_last_less_than_an_allowance() {
    [10, 45].into_iter().for_each(|term_s| _ = ends_with_blind_estimates(Duration::from_secs(term_s)));
}

/// The `stalls` example makes longer searches.
#[test]
fn a_short_search_finds_no_strategy_that_holds_a_job_past_its_bound() {
    for (seed, scenario) in (0..).zip(Scenario::ALL) {
        let (trial, outcome) = search(scenario, seed, 40);
        assert!(outcome.is_kept, "{outcome:?} {trial:?}");
    }
}

/// On lines this slow the first job fills the fleet for hours, so the second does not get its turn.
fn serve_a_second_job(notary: MachineModel) -> (Sim, assay_dataflow::JobId) {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });

    (0..3).for_each(|_| _ = grid.add_notary(notary));
    (0..4).for_each(|_| _ = grid.add_worker(MachineModel::HOME.with_links_times(1e-4), Behaviour::Honest));
    grid.step();
    grid.submit(tidewater_job(1e7, 256, 4, 4));
    let second = grid.submit(tidewater_job(2e6, 2, 2, 2));
    let is_served = |grid: &Sim| grid.assigned().iter().any(|it| it.job == second);
    assert!(grid.run_until(Duration::from_secs(600), is_served));
    (grid, second)
}

#[test]
fn the_backstop_serves_a_job_that_is_not_admitted() {
    // With room for its outputs, the notaries soon run all of the first job.
    serve_a_second_job(MachineModel::NOTARY);
    let (grid, second) = serve_a_second_job(MachineModel { disk_bytes: 1000, ..MachineModel::NOTARY });
    assert!(grid.activity().jobs[&second].waits_for.is_some() && grid.totals().rescues > 0);
}
