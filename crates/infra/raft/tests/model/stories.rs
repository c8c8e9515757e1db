//! The budgets that are searched, in full or by random walks.

use super::*;

/// Visits every state within the budget.
fn exhaust(budget: Budget) {
    exhaust_from::<5>(Start::AllVote, budget);
}

fn exhaust_from<const MEMBERS: usize>(start: Start, budget: Budget) {
    let checker =
        Rejoin::<MEMBERS> { has_recovery: true, start, budget }.checker().threads(2).spawn_dfs().join();
    println!("{start:?}, {budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_recovery_one_lost_disk_loses_a_write() {
    let budget = Budget { writes: 1, crashes: 1, elections: 1, ..NOTHING };
    Rejoin::<5> { has_recovery: false, start: Start::AllVote, budget }
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery(SAFE);
}

#[test]
fn admissions_survive_crashes_during_a_rejoin() {
    exhaust(Budget { writes: 1, crashes: 2, admissions: 2, elections: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_crashes_and_a_late_admission() {
    exhaust(Budget { writes: 1, crashes: 2, admissions: 1, recoveries: 1, ..NOTHING });
}

/// A write on three disks, two of them rolled back, and a recovery quorum without the third.
#[test]
fn a_recovery_quorum_survives_two_old_disks_whoever_is_absent() {
    exhaust(Budget { writes: 1, crashes: 2, recoveries: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_a_candidate_that_it_missed() {
    exhaust(Budget { writes: 1, crashes: 1, elections: 1, recoveries: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_an_earlier_quorum() {
    exhaust(Budget { crashes: 1, recoveries: 2, ..NOTHING });
}

#[test]
fn a_recovery_quorum_is_not_misled_by_a_demotion_that_never_finished() {
    exhaust(Budget { rollbacks: 2, elections: 1, recoveries: 1, voter_changes: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_without_a_demoted_member_misses_nothing() {
    exhaust(Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING });
}

#[test]
fn a_recovery_quorum_is_not_misled_by_backups_from_before_a_promotion() {
    exhaust_from::<5>(
        Start::OneDemoted,
        Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING },
    );
}

#[test]
fn a_backup_from_when_there_was_one_member_misleads_no_quorum() {
    let budget = Budget { writes: 1, crashes: 2, admissions: 1, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<3>(Start::Founders(1), budget);
}

#[test]
fn backups_from_when_there_were_three_members_mislead_no_quorum() {
    let budget = Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<5>(Start::Founders(3), budget);
}

#[test]
fn a_force_loses_nothing_whatever_happens_to_the_disks_after_it() {
    exhaust_from::<3>(Start::AllVote, Budget { writes: 1, crashes: 2, forces: 1, recoveries: 1, ..NOTHING });
}

#[test]
fn a_disk_of_another_history_never_wins() {
    let budget = Budget { writes: 1, crashes: 1, foreign_disks: 1, admissions: 1, recoveries: 2, ..NOTHING };
    exhaust_from::<3>(Start::AllVote, budget);
}

#[test]
fn a_replaced_member_that_still_runs_splits_nothing() {
    let budget = Budget { writes: 1, elections: 1, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<4>(Start::Replacing, budget);
}

/// Takes random steps until none is possible, and returns the last state and the way there. Stops early at an unsafe
/// state. stateright's own simulation records the steps that were refused too, and then cannot replay its paths.
fn walk<const MEMBERS: usize>(model: &Rejoin<MEMBERS>, rng: &mut StdRng) -> (State<MEMBERS>, Vec<Step>) {
    let (mut state, mut path, mut steps) = (model.init_states().remove(0), Vec::new(), Vec::new());
    model.actions(&state, &mut steps);
    while state.is_safe() && !steps.is_empty() {
        let choice = rng.random_range(0..steps.len());
        // Mostly steps that make progress, or a walk would spend its budget at once.
        let is_rare = matches!(
            steps[choice],
            Step::Crash(..)
                | Step::Recover { .. }
                | Step::Stand(_)
                | Step::BackUp(_)
                | Step::Force { .. }
                | Step::Install(_)
        );
        if is_rare && !rng.random_bool(0.05) {
            continue;
        }
        let step = steps.swap_remove(choice);
        if let Some(next) = model.next_state(&state, step) {
            state = next;
            path.push(step);
            steps.clear();
            model.actions(&state, &mut steps);
        }
    }
    (state, path)
}

const LONG: Budget = Budget {
    writes: 3,
    crashes: 4,
    admissions: 4,
    elections: 2,
    recoveries: 3,
    voter_changes: 4,
    backups: 3,
    ..NOTHING
};

/// `MODEL_WALKS=100` walks a hundred times as far.
fn wander<const MEMBERS: usize>(start: Start, budget: Budget, states_min: usize) {
    let factor = std::env::var("MODEL_WALKS").map_or(1, |factor| factor.parse().unwrap());
    let (model, mut rng) =
        (Rejoin::<MEMBERS> { has_recovery: true, start, budget }, StdRng::seed_from_u64(0));
    let (mut states, mut recoveries) = (0, 0);
    while states < states_min * factor {
        let (end, path) = walk(&model, &mut rng);
        assert!(end.is_safe(), "a committed entry is lost: {start:?}, {path:?}, {end:?}");
        states += path.len();
        recoveries += usize::from(end.has_recovered());
    }
    assert!(recoveries > 0, "a member that never recovered would be safe too: {start:?}");
}

#[test]
fn longer_stories_are_safe_as_far_as_random_walks_can_tell() {
    for start in [Start::AllVote, Start::OneDemoted, Start::Founders(1), Start::Founders(3)] {
        wander::<5>(start, LONG, 1_000_000);
    }
}

#[test]
fn so_are_stories_with_forces_foreign_disks_and_replacements() {
    let budget = Budget { crashes: 3, forces: 2, foreign_disks: 1, ..LONG };
    wander::<3>(Start::AllVote, budget, 100_000);
    wander::<5>(Start::AllVote, budget, 100_000);
    wander::<5>(Start::OneDemoted, budget, 100_000);
    wander::<4>(Start::Replacing, Budget { forces: 2, ..LONG }, 100_000);
    wander::<6>(Start::Replacing, budget, 100_000);
}
