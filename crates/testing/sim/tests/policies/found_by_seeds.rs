//! Stalls that random seeds once found. What a seed does changes with the scheduler, so each is told here as a story, and
//! `planted/` has a patch that puts its bug back.

use assay_protocol::Report;

use super::*;

/// Runs the job to its end, and demands that the estimates managed that without the backstop.
#[track_caller]
fn finish_unaided(grid: &mut Sim, job: JobId, mut meddle: impl FnMut(&mut Sim)) {
    while grid.job(job).ending.is_none() {
        assert_eq!(grid.totals().rescues, 0, "{:?}", grid.activity());
        meddle(grid);
        grid.step();
    }
    assert!(grid.is_right(job));
}

fn attempts_at(grid: &Sim, task: TaskId, kind: AttemptKind) -> Vec<Assigned> {
    grid.assigned().iter().copied().filter(|it| (it.task, it.kind) == (task, kind)).collect()
}

/// Three stallers took turns at one task, and each failure doubled the next one's wait.
#[test]
fn stallers_cannot_pass_a_task_among_themselves() {
    let mut grid = grid(20);
    let job = grid.submit(job(1e9, 160, 4));
    let last = TaskId::new(0, 159);
    finish_unaided(&mut grid, job, |grid| {
        for attempt in attempts_at(grid, last, AttemptKind::Produce).into_iter().take(4) {
            grid.set_behaviour(attempt.who, Behaviour::StallsIn(0));
        }
    });
    let attempts = attempts_at(&grid, last, AttemptKind::Produce);
    let waits: Vec<_> = attempts.windows(2).map(|pair| pair[1].at - pair[0].at).collect();
    assert!(waits.len() == 4 && waits[3] <= 2 * waits[0], "{waits:?}");
    assert_eq!(BTreeSet::from_iter(attempts.iter().map(|it| it.who)).len(), 5);
}

/// Readers went back and forth between the two holders, and neither was ever replaced.
#[test]
fn a_slow_holder_beside_a_withholder_is_replaced() {
    let mut grid = grid(20);
    let job = grid.submit(job(1e8, 4, 4));
    let first = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(first, Behaviour::Withholds);
    finish_unaided(&mut grid, job, |grid| {
        if let Some(second) = attempts_at(grid, FIRST_MAPPER, AttemptKind::Restore).first() {
            grid.set_behaviour(second.who, Behaviour::SendsSlowly(100.0));
        }
    });
    assert_eq!(attempts_at(&grid, FIRST_MAPPER, AttemptKind::Restore).len(), 2);
}

/// A notary that held an outdated output of the task was taken to need nothing, so its withholder was never measured.
#[test]
fn a_notary_with_an_outdated_copy_still_reports_what_it_lacks() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    grid.add_notary(MachineModel::NOTARY);
    add(&mut grid, 6, MachineModel::HOME);
    let job = grid.submit(job(1e7, 2, 1));
    // The lie breaks the reducer's seal. So the notary runs the reducer, and holds a table that is made from the lie.
    let liar = producer(&mut grid, job, FIRST_MAPPER);
    grid.set_behaviour(liar, Behaviour::LiesOnce(0, Spread::Pieces(1)));
    wait(&mut grid, |grid| attempts_at(grid, FIRST_REDUCER, AttemptKind::Produce).len() == 2);
    assert_eq!(attempts_at(&grid, FIRST_REDUCER, AttemptKind::Adjudicate).len(), 1);

    let withholder = attempts_at(&grid, FIRST_REDUCER, AttemptKind::Produce)[1].who;
    grid.set_behaviour(withholder, Behaviour::HangsUpBeforeEnd(f64::INFINITY));
    finish_unaided(&mut grid, job, |_| {});
    assert_eq!(attempts_at(&grid, FIRST_REDUCER, AttemptKind::Restore).len(), 1);
}

/// Every honest worker was restoring a table, and waiting for a withheld mapper. None counted as idle, so that was not copied.
#[test]
fn workers_that_wait_for_a_withheld_output_are_free_to_make_it_again() {
    // Reducers take so long that no restoration of one runs late, and their tables take long to seal.
    let (mut grid, mut model) = (grid(20), job(1e7, 1, 2).with_tasks_of(100, 1..2));
    model.stages[1].forward_bytes = 100_000_000;
    let job = grid.submit(model);
    let withholder = producer(&mut grid, job, FIRST_MAPPER);
    grid.send_report(withholder, Report::Draining);
    wait(&mut grid, |grid| grid.job(job).counts(1).current == 2);
    grid.set_behaviour(withholder, Behaviour::Withholds);
    grid.workers().into_iter().filter(|&who| who != withholder).for_each(|who| grid.kill(who, true));
    let honest = add(&mut grid, 2, MachineModel::HOME);
    wait(&mut grid, |grid| attempts(grid, job, 1, AttemptKind::Restore).len() == 2);
    let restorers = attempts(&grid, job, 1, AttemptKind::Restore).into_iter().map(|it| it.who);
    assert_eq!(BTreeSet::from_iter(restorers), BTreeSet::from_iter(honest));

    let is_copied = |grid: &Sim| !attempts_at(grid, FIRST_MAPPER, AttemptKind::Restore).is_empty();
    assert!(grid.run_until(MINUTE, is_copied));
    finish(&mut grid, job);
}
