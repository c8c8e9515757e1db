//! Two hostile accounts in a hundred must not make a job take more than 1.5 times its calm time, plus 30 s.

use std::collections::BTreeMap;

use assay_commitment::Signed;
use assay_protocol::{Commitment, Missing, Progress};
use assay_sim::profile::Profile;

use super::*;

struct Scenario {
    grid: Sim,
    hostile: Vec<NodeIndex>,
}

/// The profile's fleet, in which two accounts have this many keys each, and claim this many cores for each key.
fn scenario(profile: &Profile, keys: u64, cores: u32, behaviour: Behaviour) -> Scenario {
    let seed = 1;
    let mut grid = Sim::new(seed, profile.timing);
    (0..profile.notaries).for_each(|_| _ = grid.add_notary(profile.notary));
    for number in 2..profile.workers as u64 {
        grid.add_worker(profile.machine(seed, number), Behaviour::Honest);
    }
    let machine = MachineModel { cores, ..profile.worker };
    let accounts = (0..keys).flat_map(|_| ["mallory", "trudy"]);
    let hostile = accounts.map(|account| grid.add_identity(account, machine, behaviour)).collect();
    grid.step();
    Scenario { grid, hostile }
}

fn calm(profile: &Profile) -> Scenario {
    scenario(profile, 1, profile.worker.cores, Behaviour::Honest)
}

impl Scenario {
    /// Runs a job for at most `limit` seconds, calling `misuse` before each step. Returns the seconds that it took.
    fn time(&mut self, job: JobId, limit: f64, mut misuse: impl FnMut(&mut Sim, &[NodeIndex])) -> f64 {
        let Self { grid, hostile } = self;
        let began = grid.now();
        while grid.job(job).ending.is_none() && (grid.now() - began).as_secs_f64() < limit {
            misuse(grid, hostile);
            grid.step();
        }
        let (seconds, progress) = ((grid.now() - began).as_secs_f64(), grid.job(job).progress);
        let mut given = BTreeMap::<String, (u32, u32)>::new();
        for it in grid.assigned().iter().filter(|it| it.job == job) {
            if matches!(
                it.kind,
                AttemptKind::Produce | AttemptKind::Restore | AttemptKind::Copy | AttemptKind::Adjudicate
            ) {
                let count = given.entry(format!("{:?}{}", it.kind, it.task.stage)).or_default();
                *count = (count.0 + u32::from(hostile.contains(&it.who)), count.1 + 1);
            }
        }
        println!(
            "{seconds:.1} s, done {}, {} tasks, {} regenerated, {} notary runs, (hostile, all) {given:?}",
            grid.is_right(job),
            progress.tasks,
            progress.regenerated,
            progress.notary_runs
        );
        seconds
    }
}

fn assert_bounded(profile: &Profile, mut scenario: Scenario, misuse: impl FnMut(&mut Sim, &[NodeIndex])) {
    let mut calm = calm(profile);
    let job = calm.grid.submit(profile.job.clone());
    let bound = 1.5 * calm.time(job, 1e5, |_, _| {}) + 30.0;
    let job = scenario.grid.submit(profile.job.clone());
    let seconds = scenario.time(job, (10.0 * bound).max(3600.0), misuse);
    assert!(seconds <= bound, "{seconds:.0} s against {bound:.0}");
}

/// Its 392 tasks of 280 s need four rounds on 100 cores. Reducers that were placed by their lines alone made that six.
#[test]
fn a_calm_job_that_computes_spreads_its_reducers_over_the_cores() {
    let profile = Profile::computing();
    let mut calm = calm(&profile);
    let job = calm.grid.submit(profile.job.clone());
    assert!(calm.time(job, 1e5, |_, _| {}) < 5.5 * 280.0);
}

fn with_keys(profile: Profile, behaviour: Behaviour) {
    let scenario = scenario(&profile, 100, 1, behaviour);
    assert_bounded(&profile, scenario, |_, _| {});
}

#[test]
fn many_keys_that_stall_short() {
    with_keys(Profile::second(), Behaviour::Stalls);
}

#[test]
fn many_keys_that_withhold_short() {
    with_keys(Profile::second(), Behaviour::Withholds);
}

#[test]
fn many_keys_that_stall_long() {
    with_keys(Profile::ten_minutes(), Behaviour::Stalls);
}

#[test]
fn many_keys_that_stall_reducers_long() {
    with_keys(Profile::ten_minutes(), Behaviour::StallsIn(1));
}

#[test]
fn many_keys_that_withhold_long() {
    with_keys(Profile::ten_minutes(), Behaviour::Withholds);
}

#[test]
fn many_keys_that_send_slowly_long() {
    with_keys(Profile::ten_minutes(), Behaviour::SendsSlowly(2000.0));
}

#[test]
fn many_keys_that_blame_long() {
    with_keys(Profile::ten_minutes(), Behaviour::Blames(8));
}

#[test]
fn many_keys_that_starve_long() {
    with_keys(Profile::ten_minutes(), Behaviour::Starves(20));
}

/// If a holder's rate were one figure for all jobs, serving a large job would cover for withholding from a small one.
#[test]
fn serving_one_job_does_not_cover_for_withholding_from_another() {
    let profile = Profile::ten_minutes();
    let time = |behaviour| {
        let mut scenario = calm(&profile);
        scenario.grid.submit(profile.job.clone());
        scenario.grid.run_for(Duration::from_secs(60));
        let small = scenario.grid.submit(tidewater_job(5e5, 8, 4, 4));
        let mappers = |grid: &Sim| -> Vec<_> {
            grid.assigned().iter().filter(|it| it.job == small).map(|it| it.who).take(2).collect()
        };
        scenario.grid.run_until(HOUR, |grid| mappers(grid).len() == 2);
        // The two hostile workers are among those that got the small job's mappers.
        scenario.hostile = mappers(&scenario.grid);
        scenario.hostile.iter().for_each(|&who| scenario.grid.set_behaviour(who, behaviour));
        scenario.time(small, 3600.0, |_, _| {})
    };
    let (bound, seconds) = (1.5 * time(Behaviour::Honest) + 30.0, time(Behaviour::WithholdsIn(JobId(2))));
    assert!(seconds <= bound, "{seconds:.0} s against {bound:.0}");
}

/// Sends answers that the ledger calls stale, in the hope of getting the task again with a fresh clock.
fn answer_stale_after(hold: Duration) -> impl FnMut(&mut Sim, &[NodeIndex]) {
    let mut seen = BTreeMap::new();
    move |grid, hostile| {
        for &who in hostile {
            for FetchCapability { job, task, attempt, .. } in
                grid.inventory(who).running.into_iter().map(|it| it.body)
            {
                let is_clocked = task.stage != 1
                    || grid.job(job).counts(0).committed == grid.job(job).pipeline.stage(0).tasks;
                if is_clocked && grid.now() >= *seen.entry(attempt).or_insert(grid.now()) + hold {
                    let (junk, signer) = (Hash([7; 32]), grid.id_of(who));
                    let body =
                        Commitment { job, task, attempt, program: junk, manifest: junk, root: Root(junk) };
                    let commitment = Signed { body, signer, signature: [junk; 2] };
                    grid.send_report(
                        who,
                        Report::Answer(Answer { commitment, table: TableLocation::Omitted }.into()),
                    );
                }
            }
        }
    }
}

#[test]
fn stale_answers_do_not_restart_a_stallers_clock_short() {
    let profile = Profile::second();
    let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
    assert_bounded(&profile, scenario, answer_stale_after(Duration::from_millis(4300)));
}

#[test]
fn stale_answers_do_not_restart_a_stallers_clock_long() {
    let profile = Profile::ten_minutes();
    let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
    assert_bounded(&profile, scenario, answer_stale_after(Duration::from_millis(20_000)));
}

/// Each worker that is sent to copy an output gets nothing, and runs late.
#[test]
fn a_leaver_that_starves_its_copiers_harms_nobody() {
    let profile = Profile::ten_minutes();
    let scenario = scenario(&profile, 1, profile.worker.cores, Behaviour::StarvesCopies);
    let mut gone = BTreeSet::new();
    assert_bounded(&profile, scenario, |grid, hostile| {
        for &who in hostile {
            if !gone.contains(&who) && grid.inventory(who).holding.len() >= 2 {
                gone.insert(who);
                grid.ask_to_leave(who);
            }
        }
    });
}

/// A notary is believed when it lacks again what it had, but the holder must not be credited with those bytes twice.
fn with_early_hang_ups(profile: Profile, seconds: u64) {
    let behaviour = Behaviour::HangsUpBeforeEnd(seconds as f64);
    let scenario = scenario(&profile, 1, profile.worker.cores, behaviour);
    assert_bounded(&profile, scenario, |_, _| {});
}

#[test]
fn a_holder_that_never_sends_the_last_byte_is_replaced_long() {
    with_early_hang_ups(Profile::ten_minutes(), 12);
}

#[test]
fn a_holder_that_never_sends_the_last_byte_is_replaced_pilot() {
    with_early_hang_ups(Profile { workers: 100, ..Profile::pilot().calm() }, 12);
}

#[test]
fn a_holder_that_never_sends_the_last_byte_is_replaced_saturated() {
    with_early_hang_ups(Profile::saturated(), 30);
}

/// Three stale answers and then the true one, at every stage.
#[test]
fn stale_answers_at_every_stage() {
    let profile = Profile::second();
    let scenario = scenario(&profile, 1, 1, Behaviour::Stalls);
    let mut answer_stale = answer_stale_after(Duration::from_millis(4300));
    assert_bounded(&profile, scenario, |grid, hostile| {
        for &who in hostile {
            let tries = |task| {
                grid.assigned()
                    .iter()
                    .filter(|it| (it.who, it.task, it.kind) == (who, task, AttemptKind::Produce))
                    .count()
            };
            let earliest = grid.inventory(who).running.iter().map(|it| it.body.task).min();
            let stalls = earliest.is_some_and(|task| (1..=3).contains(&tries(task)));
            grid.set_behaviour(who, if stalls { Behaviour::Stalls } else { Behaviour::Honest });
            if stalls {
                answer_stale(grid, &[who]);
            }
        }
    });
}

/// Without backup tasks, each stage waits three times as long as its tasks take, and the job four times in all.
#[test]
fn backup_tasks_halve_the_delay_that_stallers_cause_in_a_job_that_computes() {
    let profile = Profile::computing();
    let [calm, attacked] = [Behaviour::Honest, Behaviour::Stalls].map(|behaviour| {
        let mut scenario = scenario(&profile, 1, 2, behaviour);
        let job = scenario.grid.submit(profile.job.clone());
        scenario.time(job, 1e5, |_, _| {})
    });
    assert!(attacked <= 2.5 * calm, "{attacked:.0} s against {calm:.0}");
}

/// When each burst of transfers reset the stallers' clocks, this took 2.1 times the calm time.
#[test]
fn two_stallers_in_a_job_that_computes() {
    let profile = Profile::computing();
    assert_bounded(&profile, scenario(&profile, 1, 2, Behaviour::Stalls), |_, _| {});
}

/// This misses the bound of 1.5 times, and must. A stall shows only when the honest tasks are done, and a rival then needs
/// as long again (journal/slowness.md).
#[test]
fn two_stallers_at_most_double_a_job_of_one_long_task_for_each_core() {
    let mut profile = Profile::computing();
    profile.worker.cores = 2;
    let [calm, attacked] = [Behaviour::Honest, Behaviour::Stalls].map(|behaviour| {
        let mut scenario = scenario(&profile, 1, 2, behaviour);
        let job = scenario.grid.submit(profile.job.clone());
        scenario.time(job, 1e5, |_, _| {})
    });
    assert!(attacked <= 2.0 * calm + 30.0, "{attacked:.0} s against {calm:.0}");
}

/// The first sample would be the stage's median, if one account's word were enough.
#[test]
fn a_worker_that_says_it_computed_in_no_time_makes_nobody_late() {
    let mut profile = Profile::computing();
    profile.job.stages[1].run_cpu_s = 196.0;
    profile.job.stages[0].run_cpu_s *= 2.0;
    let mut scenario = scenario(&profile, 1, 64, Behaviour::Honest);
    for &who in &scenario.hostile {
        scenario.grid.set_machine(who, MachineModel { cores: 64, ..profile.worker.with_links_times(10.0) });
    }
    let job = scenario.grid.submit(profile.job.clone());
    scenario.time(job, 1e5, |grid, hostile| {
        for &who in hostile {
            for attempt in grid.inventory(who).running.into_iter().map(|it| it.body.attempt) {
                let reports =
                    [Missing::all(1), Missing::default()].map(|missing| Progress { attempt, missing });
                grid.send_report(who, Report::Progress(reports.into()));
            }
        }
    });
    let reducers =
        scenario.grid.assigned().iter().filter(|it| it.task.stage == 1 && it.kind == AttemptKind::Produce);
    let hostile = reducers.filter(|it| scenario.hostile.contains(&it.who)).count();
    assert!(hostile <= 20, "{hostile} reducers against 20");
}

/// Every reader waits, but for under a sixteenth of the bytes.
#[test]
fn a_holder_that_stops_just_short_is_believed_to_owe() {
    let profile = Profile::ten_minutes();
    assert_bounded(&profile, scenario(&profile, 1, 2, Behaviour::StopsShort), |_, _| {});
}

#[test]
fn a_holder_that_stops_just_short_in_a_short_job() {
    let profile = Profile::second();
    assert_bounded(&profile, scenario(&profile, 1, 1, Behaviour::StopsShort), |_, _| {});
}

#[test]
fn a_holder_that_never_sends_the_last_byte_is_replaced_short() {
    with_early_hang_ups(Profile::second(), 2);
}
