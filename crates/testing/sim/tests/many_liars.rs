//! Dozens of liars in one job: they are found side by side, and sealing goes on meanwhile.

use std::time::Duration;

use assay_protocol::AttemptKind;
use assay_sim::{
    Behaviour, MachineModel, Sim, Spread, Timing,
    profile::{Liars, Profile, RunReport, Start, tidewater_job},
};

const HOUR: Duration = Duration::from_secs(3600);
/// Each mapper and each reducer computes for this long, so a search for liars and the repairs after it take three times that.
const TASK_S: u32 = 100;

/// A job without spot checks or audits, so that only broken seals lead to its liars. Those who lie in the graph stage are
/// convicted one after another, and each takes its honest mappers with it.
fn run(lying_mappers: usize, seed: u64) -> RunReport {
    let second = Duration::from_secs(1);
    let mut liars = vec![Behaviour::LiesOnce(0, Spread::Pieces(4)); lying_mappers];
    liars.extend([Behaviour::LiesOnce(2, Spread::Pieces(1)); 10]);
    let run = Profile {
        job: tidewater_job(1e9, 120, 120, 120).with_tasks_of(TASK_S, 0..2).with_audit_rate(0.0),
        timing: Timing { tick: second, heartbeat: second, ..Timing::default() },
        workers: 120,
        worker: MachineModel::HOME,
        liars: Liars::Listed(liars),
        start: Start::AfterUpload,
        ..Profile::saturated()
    }
    .run(seed);
    assert!(run.correct && run.convictions >= lying_mappers && run.rescues == 0, "{run:?}");
    run
}

/// Three quarters of the seals break. While these liars were found one reducer at a time, no table was proven for 2,200 s.
#[test]
fn forty_lying_mappers_do_not_stop_the_sealing() {
    for seed in 1..=3 {
        let run = run(40, seed);
        let [standstill, all] = [run.standstill_seconds, run.seconds].map(|it| it / f64::from(TASK_S));
        assert!(standstill < 3.0 && all < 13.0, "seed {seed}: {standstill} and {all} times a task's time");
    }
}

/// A notary asks only a few mappers' holders at a time. Those that it has yet to ask send it nothing, and are not slow.
#[test]
fn a_notary_that_works_through_a_reducers_many_inputs_has_none_of_them_made_again() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel { down_mbit: 100.0, ..MachineModel::NOTARY });
    let workers: Vec<_> = (0..400).map(|_| grid.add_worker(MachineModel::HOME, Behaviour::Honest)).collect();
    grid.step();
    let job = grid.submit(tidewater_job(2e9, 400, 8, 8).with_audit_rate(0.0));
    let first_reducer = |grid: &Sim| grid.assigned().iter().find(|it| it.task.stage == 1).map(|it| it.who);
    grid.run_until(HOUR, |grid| first_reducer(grid).is_some());
    let liar = first_reducer(&grid).filter(|who| workers.contains(who)).unwrap();
    grid.set_behaviour(liar, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).broken > 0);
    let before = grid.job(job).progress.regenerated;
    grid.run_until(HOUR, |grid| grid.job(job).ending.is_some());
    assert!(grid.is_right(job) && grid.is_convicted(liar));
    assert_eq!(grid.job(job).progress.regenerated, before);
}

/// The notary's link is as wide as five uplinks, so it should read
/// about ten tables at a time.
#[test]

fn tables_that_are_ready_together_are_read_a_few_at_a_time() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(200), ..Timing::default() });
    grid.add_notary(MachineModel { down_mbit: 100.0, ..MachineModel::NOTARY });
    (0..60).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    let mut model = tidewater_job(1e8, 8, 60, 60).with_audit_rate(0.0);
    model.stages[1].forward_bytes = 60 * 25_000_000;
    let (job, mut most) = (grid.submit(model), 0);
    grid.run_until(HOUR, |grid| {
        let reads = grid.assigned().iter().filter(|it| (it.task.stage, it.kind) == (1, AttemptKind::Seal));
        most = most.max(reads.count() as u32 - grid.job(job).counts(1).proven);
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job));
    assert!(most <= 15, "too many tables are read at once: {most}");
}
