//! What is run again after a lie, a loss or a failure, and when.

use super::*;

#[test]
fn when_one_mapper_breaks_every_seal_a_notary_diagnoses_only_a_few() {
    let mut grid = grid(100);
    let mut model = job(1e9, 10, 100);
    // Many seals break in the minute that one diagnosis takes.
    model.stages[1].run_cpu_s = 100.0 * 60.0;
    let job = grid.submit(model);
    let liar = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::EveryPiece));
    finish(&mut grid, job);
    let diagnosed = attempts(&grid, job, 1, AttemptKind::Adjudicate).len();
    assert!(diagnosed <= 12, "{diagnosed}");
}

#[test]
fn a_task_in_which_the_branches_of_a_lie_meet_is_redone_once() {
    let mut grid = grid(20);
    let mut model =
        tidewater_job(1e9, 20, 20, 20).with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.0);
    let last = model.stages[3].clone();
    model.stages.insert(3, assay_sim::StageModel { extra: None, forward_bytes: 1000, ..last });
    model.stages[4].run_cpu_s = 300.0;
    let job = grid.submit(model);
    let liar = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::EveryPiece));
    wait(&mut grid, |grid| grid.job(job).counts(3).current == 1);
    grid.set_behaviour(liar, Behaviour::Lies(1.0, Spread::Pieces(1)));
    while !grid.is_convicted(liar) {
        run(&mut grid, tidewater_job(1e5, 20, 20, 20).with_audit_rate(1.0));
    }
    finish(&mut grid, job);
    assert_eq!(attempts(&grid, job, 3, AttemptKind::Produce).len(), 2);
}

#[test]
fn a_job_does_not_fail_at_a_task_whose_input_may_yet_prove_to_be_a_lie() {
    let (mut grid, mut model) = (grid(20), job(1e6, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    // The reducer's audit takes an hour, and meanwhile no notary can store what was derived from it.
    model.stages[1].run_cpu_s = 3600.0;
    let job = grid.submit(model);
    grid.set_store_fault(Some(FailureKind::Program));
    wait(&mut grid, |grid| {
        attempts(grid, job, 2, AttemptKind::Persist).len() > 30 || grid.job(job).ending.is_some()
    });
    grid.set_store_fault(None);
    finish(&mut grid, job);
}

#[test]
fn an_outage_is_retried_ever_less_often() {
    let mut grid = grid(3);
    grid.set_store_fault(Some(FailureKind::Unavailable));
    let job = grid.submit(job(1e6, 1, 1));
    grid.run_for(10 * MINUTE);
    assert!((10..40).contains(&attempts(&grid, job, 1, AttemptKind::Seal).len()));
}

/// No notary finishes anything after the outage, since all that is left to check is withheld.
#[test]
fn a_withholder_is_not_covered_by_an_outage_that_has_ended() {
    let mut grid = grid(4);
    grid.set_store_fault(Some(FailureKind::Unavailable));
    let job = grid.submit(job(1e6, 1, 1));
    let holder = producer(&mut grid, job, FIRST_REDUCER);
    wait(&mut grid, |grid| grid.activity().jobs[&job].outage.is_some());
    grid.set_store_fault(None);
    grid.set_behaviour(holder, Behaviour::Withholds);
    assert!(grid.run_until(MINUTE / 2, |grid| grid.is_right(job)), "{:?}", grid.activity());
}

#[test]
fn a_strangers_claim_to_hold_an_output_does_not_put_off_its_restoration() {
    for (leave, patience) in DEPARTURES {
        let [without, with] = [false, true].map(|claims| {
            let mut grid = grid(10);
            let job = grid.submit(job(1e10, 4, 4));
            let holder = producer(&mut grid, job, FIRST_MAPPER);
            let redoing = time_of_first_mapper(&mut grid, job);
            wait(&mut grid, |grid| grid.job(job).counts(0).current == 4);
            let stranger = add(&mut grid, 1, MachineModel::HOME)[0];
            let holding = vec![Holding {
                job,
                task: FIRST_MAPPER,
                root: grid.job(job).task(FIRST_MAPPER).root().unwrap(),
                kept: Default::default(),
            }];
            if claims {
                grid.send_inventory(stranger, Inventory { holding, ..grid.inventory(stranger) });
            }
            leave(&mut grid, holder, true);
            assert!(grid.run_until(patience(redoing) + Duration::from_secs(3), |grid| {
                !attempts(grid, job, 0, AttemptKind::Restore).is_empty()
            }));
            grid.now()
        });
        assert!(with <= without, "{with:?}, and not {without:?}");
    }
}

#[test]
fn a_new_leader_restores_nothing_that_a_slow_returner_holds() {
    let mut grid = grid(10);
    let job = grid.submit(job(1e10, 10, 10));
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 10);
    let late: BTreeSet<_> = grid.workers().into_iter().take(3).collect();
    late.into_iter().for_each(|who| grid.cut_off(who, Duration::from_millis(1550)));
    grid.fail_over();
    finish(&mut grid, job);
    assert_eq!(
        (
            attempts(&grid, job, 0, AttemptKind::Restore).len(),
            attempts(&grid, job, 1, AttemptKind::Produce).len()
        ),
        (0, 10)
    );
}

#[test]
fn the_mappers_of_workers_that_drop_out_are_not_piled_on_the_rest() {
    let mut grid = grid(40);
    let job = grid.submit(job(2e11, 200, 20));
    grid.run_for(Duration::from_secs(10));
    let workers = grid.workers();
    let (staying, dropping) = workers.split_at(10);
    let before = mappers_given_to(&grid, job, staying);
    assert!(before >= 10 && mappers_given_to(&grid, job, dropping) >= 30);

    dropping.iter().for_each(|&who| grid.cut_off(who, Duration::from_secs(15)));
    grid.run_for(Duration::from_secs(14));
    assert_eq!(mappers_given_to(&grid, job, staying), before);
    finish(&mut grid, job);
}

#[test]
fn a_worker_that_is_silent_for_a_few_seconds_keeps_its_long_attempts_but_one_that_has_left_does_not() {
    for (leave, wait_s) in [(Sim::kill as fn(&mut Sim, NodeIndex, bool), 1), (Sim::power_off, 30)] {
        let mut grid = grid(10);
        let job = grid.submit(job(5e10, 10, 10));
        grid.run_for(Duration::from_secs(30));
        let (left, tries) = (producer(&mut grid, job, FIRST_MAPPER), |grid: &Sim| {
            attempts(grid, job, 0, AttemptKind::Produce).len()
        });
        assert_eq!((tries(&grid), grid.job(job).counts(0).current), (10, 0));

        grid.workers().into_iter().for_each(|who| grid.cut_off(who, Duration::from_secs(10)));
        grid.run_for(Duration::from_secs(12));
        assert_eq!(tries(&grid), 10);

        leave(&mut grid, left, true);
        grid.run_for(Duration::from_secs(wait_s));
        assert_eq!(tries(&grid), 11);
        finish(&mut grid, job);
    }
}

/// Twenty workers in mid-shuffle, of which each holds two mappers' outputs.
fn shuffling_grid() -> (Sim, JobId) {
    let mut grid = grid(20);
    let job = grid.submit(job(4e10, 40, 40));
    wait(&mut grid, |grid| grid.job(job).counts(0).current == 40);
    (grid, job)
}

fn restorations(grid: &Sim, job: JobId) -> usize {
    attempts(grid, job, 0, AttemptKind::Restore).len()
}

#[test]
fn short_silences_cost_no_output() {
    let (mut grid, job) = shuffling_grid();
    for who in grid.workers() {
        grid.suspend(who, Duration::from_secs(5));
        grid.run_for(Duration::from_secs(7));
    }
    assert_eq!(restorations(&grid, job), 0);
    finish(&mut grid, job);
}

#[test]
fn a_killed_worker_is_missed_at_once_and_one_without_power_within_a_lease_whatever_others_do() {
    let departures = [(Sim::kill as fn(&mut Sim, NodeIndex, bool), 0..=1), (Sim::power_off, 5..=31)];
    for (leave, wait_s) in departures {
        let (mut grid, job) = shuffling_grid();
        let workers = grid.workers();
        grid.cut_off(workers[0], Duration::from_secs(14));
        grid.run_for(Duration::from_secs(15));

        let before = restorations(&grid, job);
        leave(&mut grid, workers[1], true);
        let waited_s = (1..60).find(|_| {
            grid.run_for(Duration::from_secs(1));
            restorations(&grid, job) > before
        });
        assert!(waited_s.is_some_and(|it| wait_s.contains(&it)), "{waited_s:?}");
        finish(&mut grid, job);
    }
}

/// Twenty workers hold outputs that took a second or two, or half a minute, to make.
#[test]
fn a_silent_departure_is_acted_on_within_three_seconds_of_the_time_that_redoing_takes() {
    for bases in [1e9, 2e10] {
        let (mut grid, mut model) = (grid(20), job(bases, 20, 20));
        // An outsized output would be audited, and its auditors would hold it too.
        model.stages[0].forward_bytes = 20_000_000_000.min(50 * model.input_bytes);
        let job = grid.submit(model);
        let (redoing, holder) =
            (time_of_first_mapper(&mut grid, job), producer(&mut grid, job, FIRST_MAPPER));
        wait(&mut grid, |grid| grid.job(job).counts(0).current == 20);
        grid.power_off(holder, true);
        assert!(grid.run_until(redoing + Duration::from_secs(3), |grid| restorations(grid, job) > 0));
    }
}

#[test]
fn a_silent_worker_gets_no_new_work_until_it_speaks_again() {
    let mut grid = grid(10);
    let sleeper = grid.workers()[0];
    grid.suspend(sleeper, Duration::from_secs(20));
    grid.run_for(Duration::from_secs(2));
    let first = grid.submit(job(1e8, 20, 10));
    grid.run_for(Duration::from_secs(17));
    assert_eq!(mappers_given_to(&grid, first, &[sleeper]), 0);

    finish(&mut grid, first);
    grid.run_for(Duration::from_secs(2));
    let second = run(&mut grid, job(1e8, 20, 10));
    assert!(mappers_given_to(&grid, second, &[sleeper]) > 0);
}

/// A short job on 24 workers, of which one is replaced every two seconds. Returns the seconds that it took.
fn job_under_churn(seed: u64, naps: Option<(u64, u64)>) -> f64 {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    let napper = add(&mut grid, 24, MachineModel::HOME)[0];
    let (job, began) = (grid.submit(job(3e8, 48, 32)), grid.now());
    for second in (0..3600).map(|second| second + seed) {
        if let Some((nap_s, _)) = naps.filter(|&(_, period_s)| second % period_s == 0) {
            grid.suspend(napper, Duration::from_secs(nap_s));
        }
        if second % 2 == 0 {
            let workers = grid.workers();
            grid.power_off(workers[1 + (second * 7) as usize % (workers.len() - 1)], true);
            grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        }
        if grid.run_until(Duration::from_secs(1), |grid| grid.job(job).ending.is_some()) {
            break;
        }
    }
    assert!(grid.is_right(job));
    (grid.now() - began).as_secs_f64()
}

/// Its returns once made the whole fleet wait for the outputs of every worker that left.
#[test]
fn one_napping_worker_does_not_make_churn_costly() {
    let total = |naps| (0..20).map(|seed| job_under_churn(seed, naps)).sum::<f64>();
    let churn_alone = total(None);
    for naps in [(8, 20), (8, 9)] {
        let ratio = total(Some(naps)) / churn_alone;
        println!("naps of {naps:?}: {ratio:.2} times {:.1} s", churn_alone / 20.0);
        assert!(ratio <= 1.5, "{ratio}");
    }
}

#[test]
fn a_notary_keeps_its_attempts_through_a_short_silence_and_gets_rivals_in_a_long_one() {
    for (silence_s, is_repeated) in [(3, false), (29, true)] {
        let mut grid = grid(20);
        let job = grid.submit(job(1e8, 20, 40));
        wait(&mut grid, |grid| attempts(grid, job, 1, AttemptKind::Seal).len() >= 10);
        let notary = attempts(&grid, job, 1, AttemptKind::Seal)[9].who;
        grid.suspend(notary, Duration::from_secs(silence_s));
        grid.run_for(Duration::from_secs(25));
        let seals = attempts(&grid, job, 1, AttemptKind::Seal);
        let tasks: BTreeSet<_> = seals.iter().map(|it| it.task).collect();
        assert_eq!(seals.len() > tasks.len(), is_repeated);
        finish(&mut grid, job);
    }
}
