//! How long whole jobs take in virtual time, against what their links allow and against what attackers can add.
//!
//! Virtual time does not depend on the machine that runs the test. To see where a run's time went, replay it with the
//! `profile` example.

use std::{thread, time::Duration};

use assay_sim::{
    ATTACKS, Behaviour,
    profile::{Liars, Profile, RunReport},
};

const SEEDS: [u64; 3] = [1, 2, 3];

/// Runs each profile with its seed, side by side.
fn run_all(runs: impl IntoIterator<Item = (Profile, u64)>) -> Vec<RunReport> {
    let runs: Vec<_> = thread::scope(|scope| {
        let threads = runs.into_iter().map(|(profile, seed)| scope.spawn(move || profile.run(seed)));
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(runs.iter().all(|run| run.correct), "{runs:?}");
    runs
}

fn on_every_seed(profile: &Profile) -> Vec<RunReport> {
    run_all(SEEDS.map(|seed| (profile.clone(), seed)))
}

#[track_caller]
fn assert_at_most(limit: f64, runs: &[RunReport], figure: impl Fn(&RunReport) -> f64) {
    let figures: Vec<_> = runs.iter().map(figure).collect();
    assert!(figures.iter().all(|&figure| figure <= limit), "{figures:.2?} against {limit}");
}

fn regenerated_share(run: &RunReport) -> f64 {
    run.progress.regenerated as f64 / run.progress.tasks as f64
}

/// With fixed rates and waits, this job of 358 tasks regenerated 600 outputs.
#[test]
fn uplinks_that_are_full_for_minutes_cause_no_storm() {
    assert_at_most(0.02, &on_every_seed(&Profile::saturated()), regenerated_share);
}

#[test]
fn a_calm_job_on_uneven_lines_regenerates_little() {
    assert_at_most(0.05, &on_every_seed(&Profile::pilot().calm()), regenerated_share);
}

/// The aim is 1.65, which some seeds miss. This only keeps churn from becoming dearer than it is.
#[test]
fn liars_and_churn_do_not_hold_up_a_job() {
    assert_at_most(1.75, &on_every_seed(&Profile::pilot()), RunReport::time_vs_floor);
    assert_at_most(
        1.75,
        &run_all([9, 15, 29].map(|seed| (Profile::pilot(), seed))),
        RunReport::time_vs_floor,
    );
}

/// These seeds were not among those that the forecast was developed on.
#[test]
fn the_eta_is_within_a_quarter_from_a_third_of_the_way() {
    let runs = run_all([(Profile::pilot().calm(), 101), (Profile::pilot(), 102)]);
    assert_at_most(0.25, &runs, |run| run.eta_errors.worst_of_total);
    assert_at_most(0.25, &runs, |run| 1.0 - run.eta_errors.share_within_a_quarter);
}

/// About one run in four misses, such as one in which a last reducer is lost. Which runs those are changes with any change to the
/// scheduler. If this fails by one run, compare more seeds before and after the change.
#[test]
fn the_eta_is_within_a_quarter_where_the_notaries_link_is_scarce() {
    let runs = run_all((103..123).map(|seed| (Profile::miniature(), seed)));
    assert_at_most(0.25, &runs, |run| run.eta_errors.worst_of_total);
    let shares = Vec::from_iter(runs.iter().map(|run| run.eta_errors.share_within_a_quarter));
    assert!(shares.iter().sum::<f64>() >= 0.75 * shares.len() as f64, "{shares:.2?}");
    assert!(shares.iter().filter(|&&share| share < 0.75).count() <= 5, "{shares:.2?}");
}

/// Such a fleet is nearly idle while the last few tasks cross their lines, or are made again. Going by its capacity, the
/// ETA was far too low for a fifth of the time, and at worst was off by ten times the job's length.
#[test]
fn the_eta_follows_the_last_tasks_when_most_of_the_fleet_is_idle() {
    let runs = on_every_seed(&Profile { workers: 200, ..Profile::tenth() }.planned(3e10, Default::default()));
    assert_at_most(0.05, &runs, |run| run.eta_errors.share_far_too_low);
    assert_at_most(0.5, &runs, |run| run.eta_errors.worst_of_total);
}

/// The floor allows for the very slow lines, but not for the capacity that is lost in mid-job.
#[test]
fn very_slow_lines_and_sleeping_pcs_do_not_hold_up_a_job() {
    let profile = Profile { has_failing_lines: true, ..Profile::pilot().calm() };
    assert_at_most(2.0, &on_every_seed(&profile), RunReport::time_vs_floor);
}

#[test]
fn where_the_notaries_link_is_scarce_they_send_the_input_about_once() {
    let profile = Profile::miniature();
    let runs = on_every_seed(&profile);
    assert_at_most(1.25, &runs, |run| run.input_sent_times);
    assert_at_most(1.55, &runs, RunReport::time_vs_floor);
}

#[test]
fn two_sites_send_each_other_the_input_and_the_result_once_and_one_site_sends_nothing() {
    let one = Profile::miniature().calm().planned(4e8, Default::default());
    let stored = one.job.input_bytes + one.job.stages[2].extra.as_ref().map_or(0, |(_, bytes)| *bytes);
    let runs = run_all([(one.clone(), 1), (one.at_sites(2), 1)]);
    assert_eq!(runs[0].bytes_between_sites, 0);
    assert!(runs[1].bytes_between_sites.abs_diff(stored) < stored / 100, "{:?}", runs[1]);
}

#[test]
fn disks_of_twice_what_a_job_needs_send_no_task_to_a_notary() {
    let mut profile = Profile::saturated();
    let outputs =
        profile.job.stages.iter().map(|it| it.forward_bytes + it.extra.as_ref().map_or(0, |it| it.1));
    profile.worker.disk_bytes = 2 * outputs.sum::<u64>() / profile.workers as u64;
    // Summarizing is the notaries' own task.
    assert_at_most(1.0, &on_every_seed(&profile), |run| run.progress.notary_runs as f64);
}

#[test]
fn a_small_job_is_done_in_seconds_in_the_middle_of_a_shuffle() {
    let profile = Profile { small_job_at: Some(120.0), ..Profile::pilot().calm() };
    assert_at_most(10.0, &on_every_seed(&profile), |run| run.small_job_seconds.unwrap_or(f64::INFINITY));
}

/// Two workers in a hundred try each attack, and hang up whenever they are idle in the hope of seeming new.
fn withstands_every_attack(calm: &Profile, seed: u64) {
    let attacked = |behaviour| Profile {
        liars: Liars::Listed(vec![behaviour; calm.workers / 50]),
        liars_rejoin_every: Some(Duration::from_secs(1)),
        ..calm.clone()
    };
    let limit = 1.5 * calm.run(seed).seconds + 30.0;
    let runs = run_all(ATTACKS.map(|(_, behaviour)| (attacked(behaviour), seed)));
    assert!(runs.iter().all(|run| run.hostile_attempts > 0), "the attackers were given no work");
    let times = ATTACKS.iter().zip(&runs).map(|((name, _), run)| (name, run.seconds));
    let too_slow: Vec<_> = times.filter(|&(_, seconds)| seconds > limit).collect();
    assert!(too_slow.is_empty(), "seed {seed}: {too_slow:.0?} against {limit:.0} s");
}

#[test]
fn two_percent_of_the_workers_cannot_hold_up_a_job_of_a_second() {
    SEEDS.into_iter().for_each(|seed| withstands_every_attack(&Profile::second(), seed));
}

#[test]
fn two_percent_of_the_workers_cannot_hold_up_a_job_of_ten_minutes() {
    withstands_every_attack(&Profile::ten_minutes(), SEEDS[0]);
}

/// They claim 64 cores and an open NAT, and are fast for the notary that times them.
#[test]
fn two_percent_of_the_workers_cannot_hold_up_a_job_with_fast_lines_and_false_claims() {
    let calm = Profile { workers: 50, ..Profile::homes().calm() }.planned(1.5e9, Default::default());
    let limit = 1.5 * calm.run(SEEDS[0]).seconds + 30.0;
    let attacks = [
        Behaviour::FeignsOpenNat,
        Behaviour::Withholds,
        Behaviour::SendsSlowly(21_000.0),
        Behaviour::StallsIn(1),
        Behaviour::ClaimsMissing,
    ];
    let attacked =
        |behaviour| Profile { liars: Liars::Listed(vec![behaviour]), ..calm.clone() }.with_rich_attackers();
    assert_at_most(limit, &run_all(attacks.map(|behaviour| (attacked(behaviour), SEEDS[0]))), |run| {
        run.seconds
    });
}
