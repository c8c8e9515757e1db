//! Workers that keep their outputs from the notaries, and notaries that only seem to be kept waiting.

use super::{outflow::behind_a_slow_link, *};

#[test]
fn a_withheld_mapper_is_made_again_by_a_proven_sender_while_first_tries_still_wait() {
    for behaviour in [Behaviour::Withholds, Behaviour::SendsSlowly(140.0)] {
        let mut grid = behind_a_slow_link();
        let job = grid.submit(tidewater_job(1e9, 60, 8, 8));
        let task = TaskId::new(0, 20);
        let withholder = producer(&mut grid, job, task);
        grid.set_behaviour(withholder, behaviour);
        wait(&mut grid, |grid| !attempts(grid, job, 0, AttemptKind::Restore).is_empty());
        let (repair, first_tries) =
            (attempts(&grid, job, 0, AttemptKind::Restore)[0], attempts(&grid, job, 0, AttemptKind::Produce));
        assert!(repair.task == task && first_tries.len() < 60, "{repair:?}, {}", first_tries.len());
        assert!(repair.who != withholder && first_tries.iter().any(|it| it.who == repair.who), "{repair:?}");
        finish(&mut grid, job);
    }
}

#[test]
fn no_holder_is_given_up_when_the_notaries_own_links_fail() {
    let mut grid = behind_a_slow_link();
    let job = grid.submit(tidewater_job(1e9, 60, 8, 8));
    wait(&mut grid, |grid| grid.job(job).counts(0).committed >= 20);
    let choked = MachineModel { down_mbit: 0.01, up_mbit: 2.0, ..MachineModel::NOTARY };
    (0..3).for_each(|notary| grid.set_machine(notary, choked));
    grid.run_for(MINUTE);
    assert!(grid.job(job).counts(0).committed >= 30, "no output has been waiting for a notary");
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Restore).len(), 0);
}
