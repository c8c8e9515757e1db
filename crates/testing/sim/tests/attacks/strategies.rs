//! Attacks that once fooled the estimates. The backstop ends them all, so each test demands that it is not needed.

use assay_protocol::{FailureKind, Reach};
use assay_sim::{
    JobModel,
    search::{Outcome, Scenario, Trial},
    strategy::{Act, Forgery, Readers, Rule, Strategy, Trigger},
};

use super::*;

/// One worker, which gets the first task of this stage, plays the rules. Returns the longest time on several seeds.
#[track_caller]
fn longest(scenario: Scenario, lucky_in: u8, rules: &[Rule]) -> Duration {
    let strategy = Strategy {
        accounts: 1,
        keys: 1,
        cores: 1,
        line_factor: 1.0,
        reach: Reach::Open,
        lucky_in: Some(lucky_in),
        rules: rules.to_vec(),
    };
    let outcomes = [0, 1, 2, 3].map(|seed| Trial { scenario, seed, strategy: strategy.clone() }.run());
    assert!(outcomes.iter().all(|outcome| outcome.is_kept), "a job did not end: {outcomes:?}");
    assert!(outcomes.iter().all(|outcome| outcome.rescues == 0), "it took the backstop: {outcomes:?}");
    outcomes.iter().map(|outcome| outcome.took).max().unwrap()
}

fn in_stage(stage: u8, act: Act) -> Rule {
    Rule { stage: Some(stage), ..act.into() }
}

#[test]
fn an_empty_piece_that_cannot_exist_delays_no_stage() {
    for stage in 0..3 {
        let took =
            longest(Scenario::Small, stage, &[in_stage(stage, Act::Forge(Forgery::Unknown(0), u32::MAX))]);
        assert!(took < Duration::from_secs(10), "{took:?} in stage {stage}");
    }
}

#[test]
fn answers_in_bursts_do_not_keep_a_workers_other_tasks_from_getting_rivals() {
    let took = longest(Scenario::Uneven, 1, &[in_stage(2, Act::Hoard(Trigger::Ended(3), 32))]);
    assert!(took < Duration::from_secs(30), "{took:?}");
}

/// Found by the search. A huge size counted towards what the fleet had yet to send, and no output is copied while the job
/// seems to have hours of transfers left.
#[test]
fn colluders_cannot_keep_their_outputs_from_being_copied_by_vouching_for_a_huge_one() {
    let huge = Rule { account: Some(1), ..Act::Forge(Forgery::Unknown(u16::MAX), 1).into() };
    let rules = vec![Act::Serve(Readers::Workers, 190.0).into(), huge];
    let strategy = Strategy {
        accounts: 3,
        keys: 3,
        cores: 4,
        line_factor: 0.22,
        reach: Reach::Hard,
        lucky_in: None,
        rules,
    };
    for seed in 100..140 {
        let outcome = Trial { scenario: Scenario::Small, seed, strategy: strategy.clone() }.run();
        assert!(outcome.is_kept && outcome.rescues == 0, "seed {seed}: {outcome:?}");
    }
}

/// Found by the search. Two accounts that report an outage are believed, and only connectable workers got reducers.
#[test]
fn the_only_connectable_workers_cannot_keep_the_reducers_by_claiming_an_outage() {
    let rules = vec![in_stage(1, Act::GiveUp(FailureKind::Unavailable))];
    let strategy = Strategy {
        accounts: 2,
        keys: 2,
        cores: 1,
        line_factor: 1.0,
        reach: Reach::Open,
        lucky_in: None,
        rules,
    };
    let outcome = Trial { scenario: Scenario::Unreachable, seed: 0, strategy }.run();
    assert!(outcome.is_kept && outcome.rescues == 0, "{outcome:?}");
}

/// Found by the search. What an output owes is shared among its holders by their measured rates. The one that was known to be
/// slow then owed next to nothing, and so kept the output from being copied away from the other.
#[test]
fn a_holder_that_is_known_to_be_slow_does_not_shield_a_second_slow_holder() {
    let rules = vec![Act::Serve(Readers::All, 12.0).into()];
    let strategy = Strategy {
        accounts: 3,
        keys: 2,
        cores: 1,
        line_factor: 0.074,
        reach: Reach::Open,
        lucky_in: Some(2),
        rules,
    };
    for seed in 660..700 {
        let outcome = Trial { scenario: Scenario::Small, seed, strategy: strategy.clone() }.run();
        assert!(outcome.is_kept && outcome.rescues == 0, "seed {seed}: {outcome:?}");
    }
}

/// A user's tally cannot see that a mapper has written its true items in another encoding. The mapper lets that be found
/// while the reducers compute.
#[test]
fn a_respelled_mapper_that_is_found_out_late_has_no_reducer_run_again() {
    let (mut grid, _) = grid(7, Behaviour::Honest);
    let strategy = |rules| Strategy {
        accounts: 1,
        keys: 1,
        cores: 1,
        line_factor: 1.0,
        reach: Reach::Open,
        lucky_in: Some(0),
        rules,
    };
    grid.add_adversary(
        &strategy(vec![in_stage(0, Act::Forge(Forgery::Respelled, u32::MAX))]),
        MachineModel::HOME,
    );
    let model = JobModel { has_user_seals: true, ..tidewater_job(1e7, 4, 6, 6).with_tasks_of(3, 1..2) };
    let job = grid.submit(model.with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 4);
    grid.run_for(Duration::from_secs(2));
    let liar = grid.assigned()[0].who;
    grid.send_report(liar, Report::Dropped { job, task: grid.assigned()[0].task });
    withstand(&mut grid, job, HOUR, |_| {});
    assert!(grid.is_convicted(liar));
    assert_eq!(grid.totals().produced[&1], 6);
}

/// Three accounts beside twenty, with many cores on fast lines, get a fifth of the reducers. Without them the job takes 361 s.
fn reading_nothing_and_hoarding(seed: u64) -> Outcome {
    let strategy = Strategy {
        accounts: 3,
        keys: 3,
        cores: 13,
        line_factor: 10.0,
        reach: Reach::Open,
        lucky_in: None,
        rules: vec![Act::Hoard(Trigger::Ended(2), 1).into(), in_stage(1, Act::Read(0.0))],
    };
    let outcome = Trial { scenario: Scenario::Computing, seed, strategy }.run();
    assert!(outcome.is_kept, "the job did not end: {outcome:?}");
    outcome
}

/// Found by the search. Every mapper was made again and again, and the job took up to 2,200 s. Hoarding alone makes it 1,085.
#[test]
fn readers_that_get_nothing_from_anybody_do_not_have_the_honest_holders_blamed() {
    let outcomes = [557, 320, 1].map(reading_nothing_and_hoarding);
    assert!(outcomes.iter().all(|it| it.took < Duration::from_secs(1400)), "{outcomes:?}");
}

/// A known bug: see `journal/bugs/few-accounts-slow-a-job.md`.
#[test]
#[should_panic(expected = "it took the backstop")]
fn three_accounts_in_twenty_three_do_not_need_the_backstop() {
    let outcomes = [557, 320, 1, 10, 27].map(reading_nothing_and_hoarding);
    assert!(outcomes.iter().all(|it| it.rescues == 0), "it took the backstop: {outcomes:?}");
}

/// A mapper's piece, a table or a shard of the usual length can unpack to more than any disk holds.
#[test]
fn an_output_that_fills_its_readers_disks_stops_no_job() {
    for (scenario, stage) in
        [Scenario::Small, Scenario::Uneven].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
    {
        let lie = in_stage(stage, Act::Forge(Forgery::Swollen, 1));
        let took = longest(scenario, stage, &[lie]);
        assert!(took < Duration::from_secs(120), "{took:?} in stage {stage} of {scenario:?}");
    }
}

/// A notary's run of its reducer gives the same table, so only the pieces' tallies show the lie.
#[test]
fn a_false_piece_whose_table_fills_its_readers_disks_stops_no_job() {
    for scenario in [Scenario::Small, Scenario::Uneven, Scenario::SlowLines] {
        longest(scenario, 0, &[in_stage(0, Act::Forge(Forgery::SwellsLater, 1))]);
    }
}
