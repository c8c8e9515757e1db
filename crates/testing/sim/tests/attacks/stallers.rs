//! Workers that take a task and never answer, and their ways of hiding it.

use super::*;

/// The first `count` workers that get such an attempt stall. Once a minute, the first `loud` of them report that no
/// runner has sent them anything.
fn stall_and_blame(grid: &mut Sim, task: TaskId, kind: AttemptKind, count: usize, loud: usize) {
    let attackers = runners_of(grid, task, kind);
    attackers.iter().take(count).for_each(|&(_, who)| grid.set_behaviour(who, Behaviour::Stalls));
    if grid.now().as_millis().is_multiple_of(60_000) {
        let holders: Vec<_> = (0..3).chain(grid.workers()).collect();
        for &(attempt, who) in attackers.iter().take(loud) {
            grid.blame(who, attempt, &holders);
        }
    }
}

/// An earlier design stopped an attempt's clock while it said that it could not fetch.
#[test]
fn an_auditor_cannot_stop_its_own_clock_by_complaining() {
    let (mut grid, _) = grid(5, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e7, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(1)));
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        stall_and_blame(grid, TaskId::new(1, 0), AttemptKind::Audit, 1, 1)
    });
}

/// Two colluders that have run late keep their attempts, and so can still report.
#[test]
fn friends_cannot_stop_a_stallers_clock_by_complaining() {
    let (mut grid, _) = grid(7, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e7, 1, 1, 1));
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        stall_and_blame(grid, TaskId::new(1, 0), AttemptKind::Produce, 3, 2)
    });
}

/// An earlier design limited how many of a stage's attempts could have rivals at once. Four stalled restorations that
/// nobody needed any more used up that limit for good, and a fifth that mattered never got a rival.
#[test]
fn stalled_restorations_that_nobody_waits_for_do_not_use_up_the_hedges() {
    let (mut grid, _) = grid(19, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e10, 5, 2, 2).with_audit_rate(0.0));
    grid.step();
    let mut mappers: Vec<_> = (0..5).map(|index| TaskId::new(0, index)).collect();
    let holders: Vec<_> =
        mappers.iter().map(|&task| runners_of(&grid, task, AttemptKind::Produce)[0].1).collect();
    grid.set_behaviour(holders[4], Behaviour::Withholds);
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 5);
    for reducer in 0..2 {
        let (attempt, who) = runners_of(&grid, TaskId::new(1, reducer), AttemptKind::Produce)[0];
        grid.blame(who, attempt, &holders[..4]);
    }
    withstand(&mut grid, job, 4 * HOUR, |grid| {
        mappers.retain(|&task| {
            let restorer = runners_of(grid, task, AttemptKind::Restore).pop();
            restorer.inspect(|&(_, who)| grid.set_behaviour(who, Behaviour::Stalls)).is_none()
        });
    });
}

/// Among thousands of mappers one is always being restored, so no reducer is ever able to fetch everything for long.
#[test]
fn churn_among_the_mappers_does_not_hide_a_stalling_reducer() {
    let (mut grid, _) = grid(39, Behaviour::Honest);
    let (job, reducer) = (grid.submit(tidewater_job(1e10, 40, 8, 8)), TaskId::new(1, 0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 40);
    grid.set_behaviour(runners_of(&grid, reducer, AttemptKind::Produce)[0].1, Behaviour::Stalls);
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).proven == 7);
    withstand(&mut grid, job, HOUR, |grid| {
        if grid.now().as_millis().is_multiple_of(20_000) {
            let is_only_a_holder = |&who: &NodeIndex| {
                let Inventory { running, holding, .. } = grid.inventory(who);
                running.is_empty() && holding.iter().any(|held| held.task.stage == 0)
            };
            grid.workers()
                .into_iter()
                .find(is_only_a_holder)
                .into_iter()
                .for_each(|who| grid.power_off(who, true));
            grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        }
    });
}

#[test]
fn an_auditor_whose_peers_have_answered_is_not_waited_for_long() {
    let (mut grid, _) = grid(9, Behaviour::Honest);
    let job = grid.submit(tidewater_job(1e5, 1, 1, 1).with_proof_method(ProofMethod::FullAudit(5)));
    let audits = |grid: &Sim| runners_of(grid, TaskId::new(0, 0), AttemptKind::Audit);
    grid.run_until(HOUR, |grid| !audits(grid).is_empty());
    grid.set_behaviour(audits(&grid)[0].1, Behaviour::Stalls);
    withstand(&mut grid, job, Duration::from_secs(30), |_| {});
}

/// Every so often, whoever holds the next mapper's output loses it. At 30 s, 200 mappers can keep that up for eight hours.
fn lose_a_mapper_now_and_then(grid: &mut Sim, job: JobId, every_ms: u128) {
    if grid.now().as_millis().is_multiple_of(every_ms) {
        let task = TaskId::new(0, (grid.now().as_millis() / every_ms % 200) as u32);
        grid.workers().into_iter().for_each(|who| grid.send_report(who, Report::Dropped { job, task }));
    }
}

/// With one of two stalling, most of the stage is never done.
#[test]
fn lost_inputs_do_not_hide_a_staller_that_has_no_peers_to_be_compared_with() {
    let stalls =
        [(ProofMethod::FullAudit(0), AttemptKind::Produce), (ProofMethod::FullAudit(1), AttemptKind::Audit)];
    for ((proof_method, kind), every_ms) in
        stalls.into_iter().flat_map(|stall| [(stall, 30_000), (stall, 4000)])
    {
        let (mut grid, _) = grid(19, Behaviour::Honest);
        let job =
            grid.submit(tidewater_job(1e7, 200, 2, 2).with_proof_method(proof_method).with_audit_rate(0.0));
        let runners = |grid: &Sim| runners_of(grid, TaskId::new(1, 0), kind);
        grid.run_until(HOUR, |grid| !runners(grid).is_empty());
        let (attempt, staller) = runners(&grid)[0];
        grid.set_behaviour(staller, Behaviour::Stalls);
        withstand(&mut grid, job, HOUR, |grid| {
            lose_a_mapper_now_and_then(grid, job, every_ms);
            let mut signers = grid.job(job).task(TaskId::new(1, 0)).signers.iter();
            assert!(signers.all(|it| it.commitment.body.attempt != attempt), "{attempt:?} did not stall");
        });
    }
}
