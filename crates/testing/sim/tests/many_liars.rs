//! Dozens of liars in one job: they are found side by side, and sealing goes on meanwhile.

use std::time::Duration;

use assay_sim::{
    Behaviour, MachineModel, Spread, Timing,
    profile::{Liars, Profile, RunReport, Start, tidewater_job},
};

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
