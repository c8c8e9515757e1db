//! Attacks that once fooled the estimates. The backstop ends them all, so each test demands that it is not needed.

use assay_sim::{
    search::{Scenario, Trial},
    strategy::{Act, Forgery, Rule, Strategy, Trigger},
};

use super::*;

/// Plays the rules on several seeds, so that the attackers get different tasks, and returns the longest time.
#[track_caller]
fn longest(scenario: Scenario, accounts: u8, cores: u32, rules: &[Rule]) -> Duration {
    let strategy = Strategy { accounts, keys: 1, cores, line_factor: 1.0, rules: rules.to_vec() };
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
            longest(Scenario::Small, 1, 1, &[in_stage(stage, Act::Forge(Forgery::Unknown(0), u32::MAX))]);
        assert!(took < Duration::from_secs(10), "{took:?} in stage {stage}");
    }
}

#[test]
fn answers_in_bursts_do_not_keep_a_workers_other_tasks_from_getting_rivals() {
    let took = longest(Scenario::Uneven, 1, 64, &[in_stage(2, Act::Hoard(Trigger::Ended(3), 32))]);
    assert!(took < Duration::from_secs(30), "{took:?}");
}
