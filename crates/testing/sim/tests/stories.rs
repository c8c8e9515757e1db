//! What the grid does in the situations that its design is about.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_dataflow::{Edge, JobId, ProofMethod, TaskId};
use assay_ledger::{CaughtBy, Ending};
use assay_protocol::{AttemptId, AttemptKind, FailureKind, FetchCapability, Report};
use assay_sim::{
    Behaviour, JobModel, MachineModel, NodeIndex, Sim, Spread, Timing, WireOverhead, profile::tidewater_job,
};

const LONG_ENOUGH: Duration = Duration::from_secs(3600);
const CAPABILITY_LIFETIME: Duration = Duration::from_secs(FetchCapability::LIFETIME_SECONDS);

fn grid(seed: u64, honest: usize) -> Sim {
    grid_with(Timing::default(), seed, honest)
}

fn grid_with(timing: Timing, seed: u64, honest: usize) -> Sim {
    let mut grid = Sim::new(seed, timing);
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    (0..honest).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid
}

/// 20 mappers, 20 reducers and 60 graph tasks.
fn job() -> JobModel {
    tidewater_job(1e8, 20, 20, 60)
}

fn finish(grid: &mut Sim, job: JobId) {
    assert!(grid.run_until(LONG_ENOUGH, |grid| grid.job(job).ending.is_some()), "{:?}", grid.job(job).stages);
}

fn run(grid: &mut Sim, model: JobModel) -> JobId {
    grid.step();
    let job = grid.submit(model);
    finish(grid, job);
    job
}

fn recomputed(grid: &Sim, job: JobId) -> Vec<u32> {
    grid.job(job).stages.iter().map(|stage| stage.recomputed).collect()
}

#[test]
fn a_single_lie_gets_past_sampling() {
    let spoiled = (0..100).filter(|&seed| {
        let mut grid = grid(seed, 20);
        grid.step();
        let job = grid.submit(job().with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.03));
        let has_a_reducer =
            |grid: &Sim, who| grid.inventory(who).running.iter().any(|it| it.body.task.stage == 1);
        let liar = |grid: &Sim| grid.workers().into_iter().find(|&who| has_a_reducer(grid, who));
        grid.run_until(LONG_ENOUGH, |grid| liar(grid).is_some());
        grid.set_behaviour(liar(&grid).unwrap(), Behaviour::LiesOnce(1, Spread::EveryPiece));
        finish(&mut grid, job);
        !grid.is_right(job)
    });
    let spoiled = spoiled.count();
    assert!(spoiled > 80, "{spoiled}");
}

#[test]
fn proofs_catch_a_single_lie_in_any_stage_without_any_audit() {
    for stage in 0..4 {
        let mut grid = grid(1, 0);
        let liar = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(stage, Spread::Pieces(1)));
        grid.step();
        let job = grid.submit(job().with_audit_rate(0.0));
        // With a second worker, the liar's task could be run again for speed, and the lie found that way.
        grid.run_until(LONG_ENOUGH, |grid| grid.is_convicted(liar));
        grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        finish(&mut grid, job);
        assert!(grid.is_right(job) && grid.is_convicted(liar));
        let caught_by = if stage < 3 { CaughtBy::Seal } else { CaughtBy::NotaryRun };
        assert_eq!(grid.ledger().convictions()[0].caught_by, caught_by);
    }
}

/// Runs a job with no seals and no audits up to its last task, and only then lets the liar be caught elsewhere.
/// Also returns, for each of the first three stages, how many outputs were wrong, and how many more were the liar's.
fn convict_late(spread: Spread) -> (Sim, JobId, [(u32, u32); 3]) {
    let mut grid = grid(3, 19);
    let liar = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, spread));
    grid.step();
    let mut model = job().with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.0);
    model.stages[3].run_cpu_s = 8.0;
    let job = grid.submit(model);
    grid.run_until(LONG_ENOUGH, |grid| grid.totals().lies == 1);
    grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(2).current == 60);
    let account = grid.ledger().members().account_of(grid.id_of(liar)).unwrap();
    let tainted = [0, 1, 2].map(|stage| {
        let wrong: BTreeSet<_> = grid.wrong_tasks(job, stage).collect();
        let right = grid.job(job).tasks().filter(|(id, _)| id.stage == stage && !wrong.contains(id));
        (wrong.len() as u32, right.filter(|(_, task)| task.involves(account)).count() as u32)
    });
    grid.set_behaviour(liar, Behaviour::Lies(1.0, Spread::Pieces(1)));
    grid.submit(tidewater_job(1e5, 20, 1, 1).with_audit_rate(1.0));
    assert!(grid.run_until(LONG_ENOUGH, |grid| grid.is_convicted(liar)) && grid.job(job).ending.is_none());
    finish(&mut grid, job);
    assert!(grid.is_right(job));
    (grid, job, tainted)
}

#[test]
fn a_late_conviction_redoes_only_the_tainted_lineage() {
    // What the liar made honestly is void too, but changes nothing downstream.
    let (grid, job, tainted) = convict_late(Spread::Pieces(3));
    let redone = recomputed(&grid, job);
    assert_eq!(redone[0], 1, "no other mapper runs again");
    assert!(
        tainted[1].0 == 3 && tainted[2].0 > 0 && redone[1] <= 4 && redone[2] <= 6,
        "{tainted:?}, {redone:?}"
    );
    assert_eq!(redone[..3], tainted.map(|(wrong, void)| wrong + void));
    assert_eq!(grid.job(job).taints[0].tainted[..3], redone[..3]);
}

#[test]
fn a_lie_in_every_piece_redoes_every_reducer_and_no_other_mapper() {
    let (grid, job, _) = convict_late(Spread::EveryPiece);
    assert_eq!(recomputed(&grid, job)[..2], [1, 20]);
}

/// Checks what a lie in three pieces costs. Returns how many reducers it spoiled, and how many more were the liar's.
fn lie_in_three_pieces(seed: u64) -> (usize, usize) {
    let mut calm = grid(seed, 20);
    run(&mut calm, job().with_audit_rate(0.0));
    let mut grid = grid(seed, 19);
    let liar = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, Spread::Pieces(3)));
    grid.step();
    let account = grid.ledger().members().account_of(grid.id_of(liar)).unwrap();
    let job = grid.submit(job().with_audit_rate(0.0));
    // Reducers finish one after another, so the lie may be caught before all three have.
    let (mut spoiled, mut void) = (BTreeSet::new(), BTreeSet::new());
    grid.run_until(LONG_ENOUGH, |grid| {
        spoiled.extend(grid.wrong_tasks(job, 1));
        let the_liars = grid.job(job).tasks().filter(|(id, task)| id.stage == 1 && task.involves(account));
        void.extend(the_liars.map(|(id, _)| id));
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job) && grid.is_convicted(liar) && (1..=3).contains(&spoiled.len()));
    let redone = recomputed(&grid, job);
    assert!(redone[0] == 1 && (spoiled.len()..=(&spoiled | &void).len()).contains(&(redone[1] as usize)));
    let extra = grid.totals().bytes_between_workers.saturating_sub(calm.totals().bytes_between_workers);
    // The liar's own reducers are redone elsewhere, from all their pieces.
    assert!(
        !void.is_empty() || extra < calm.totals().bytes_between_workers / 10,
        "whole reducers were fetched again"
    );
    (spoiled.len(), void.difference(&spoiled).count())
}

#[test]
fn a_lie_in_three_pieces_costs_three_reducers_one_new_piece_each() {
    let costs: Vec<_> = (0..20).map(lie_in_three_pieces).collect();
    assert!(costs.contains(&(3, 0)), "the lie never reached three reducers and no more: {costs:?}");
}

#[test]
fn half_the_accounts_colluding_only_cost_time() {
    let mut grid = grid(2, 10);
    (0..10).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Lies(0.3, Spread::Pieces(2))));
    let job = run(&mut grid, job());
    assert!(grid.is_right(job));
}

#[test]
fn with_every_worker_lying_the_job_waits() {
    let mut grid = grid(2, 0);
    (0..10).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Lies(1.0, Spread::Pieces(1))));
    let job = grid.submit(job());
    grid.run_for(Duration::from_secs(600));
    assert_eq!(grid.job(job).ending, None);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    finish(&mut grid, job);
    assert!(grid.is_right(job));
}

/// How often each account was drawn to audit the mappers of one large job, over how often it could have been.
fn draw_shares(grid: &mut Sim) -> BTreeMap<String, f64> {
    grid.step();
    let job = grid.submit(tidewater_job(1e8, 6000, 1, 1).with_audit_rate(1.0));
    let mut first_draws = BTreeMap::new();
    while first_draws.len() < 6000 && grid.job(job).ending.is_none() && grid.now() < Duration::from_secs(60) {
        grid.step();
        for (id, task) in grid.job(job).tasks().take(6000).filter(|(_, task)| !task.auditors.is_empty()) {
            first_draws.entry(id).or_insert((task.signers[0].account, task.auditors[0]));
        }
    }
    assert_eq!(first_draws.len(), 6000, "some mappers were never drawn for");
    let share = |account| {
        let eligible = first_draws.values().filter(|(producer, _)| *producer != account);
        eligible.clone().filter(|(_, auditor)| *auditor == account).count() as f64 / eligible.count() as f64
    };
    grid.ledger().members().accounts().map(|(id, account)| (account.name.clone(), share(id))).collect()
}

#[test]
fn identities_speed_and_declining_buy_no_better_chance_in_a_draw() {
    let mut grid = grid(4, 0);
    let busy = MachineModel { cores: 50, ..MachineModel::HOME };
    (0..8).for_each(|_| {
        _ = grid.add_worker(MachineModel { cores: 20, ..MachineModel::HOME }, Behaviour::Honest)
    });
    (0..1000).for_each(|_| {
        _ = grid.add_identity("sybil", MachineModel { cores: 1, ..MachineModel::HOME }, Behaviour::Honest)
    });
    grid.add_identity("eager", busy, Behaviour::Honest);
    grid.add_identity("declines", MachineModel::HOME, Behaviour::GivesUp);
    for (account, share) in draw_shares(&mut grid) {
        assert!((0.075..0.125).contains(&share), "{account} had {share} of the draws, and not a tenth");
    }
}

#[test]
fn a_failover_does_not_roll_a_draw_again() {
    let mut grid = grid(6, 20);
    grid.step();
    let job = grid.submit(tidewater_job(1e10, 20, 20, 20).with_audit_rate(1.0));
    let auditors = |grid: &Sim| grid.job(job).task(TaskId::new(0, 0)).auditors.clone();
    grid.run_until(LONG_ENOUGH, |grid| !auditors(grid).is_empty());
    let drawn = auditors(&grid);
    grid.fail_over();
    grid.run_until(LONG_ENOUGH, |grid| auditors(grid) != drawn);
    assert_eq!(grid.job(job).task(TaskId::new(0, 0)).signers[1].account, drawn[0]);
}

#[test]
fn running_tasks_survive_a_failover() {
    let mut grid = grid(6, 20);
    grid.step();
    let job = grid.submit(tidewater_job(1e10, 20, 20, 20));
    grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(0).current == 20);
    grid.fail_over();
    finish(&mut grid, job);
    assert_eq!((grid.totals().produced[&1], grid.job(job).progress.regenerated), (20, 0));
}

/// A job whose four mappers take hours, well after their first fetch capabilities have run out.
fn long_mappers_under_way() -> (Sim, JobId) {
    let mut grid = grid(6, 4);
    grid.step();
    let job = grid.submit(tidewater_job(1e12, 4, 4, 4).with_audit_rate(0.0));
    grid.run_for(2 * CAPABILITY_LIFETIME);
    assert_eq!(grid.activity().jobs[&job].stages[0].running, 4);
    (grid, job)
}

fn attempts(grid: &Sim) -> BTreeSet<AttemptId> {
    let capabilities = grid.workers().into_iter().flat_map(|who| grid.inventory(who).running);
    capabilities.map(|capability| capability.body.attempt).collect()
}

/// No worker hears from any coordinator for this long, and then there is a new leader.
fn outage(grid: &mut Sim, span: Duration) {
    grid.workers().into_iter().for_each(|who| grid.cut_off(who, span));
    grid.run_for(span - Duration::from_secs(1));
    grid.fail_over();
    grid.run_for(Duration::from_secs(30));
}

#[test]
fn a_task_older_than_its_first_capability_survives_nine_minutes_without_coordinators() {
    let (mut grid, _) = long_mappers_under_way();
    let before = attempts(&grid);
    outage(&mut grid, Duration::from_secs(9 * 60));
    assert_eq!(attempts(&grid), before);
}

#[test]
fn a_job_goes_on_after_an_outage_that_outlasts_every_capability() {
    let (mut grid, job) = long_mappers_under_way();
    let before = attempts(&grid);
    outage(&mut grid, 2 * CAPABILITY_LIFETIME);
    assert!(attempts(&grid).is_disjoint(&before));
    grid.run_until(100 * LONG_ENOUGH, |grid| grid.job(job).ending.is_some());
    assert!(grid.is_right(job));
}

/// A task that seems to need a worker may be running on one that has yet to find the new leader.
#[test]
fn a_new_leader_hands_out_work_at_a_measured_pace_until_all_have_had_time_to_return() {
    let mut grid = grid(6, 0);
    (0..200).for_each(|_| {
        _ = grid.add_worker(MachineModel { cores: 64, ..MachineModel::HOME }, Behaviour::Honest)
    });
    grid.step();
    // Without a shuffle, whose mappers are assigned only as uplinks drain, nothing else sets the pace.
    let mut model =
        tidewater_job(1e13, 6000, 1, 1).with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.0);
    model.stages[1].edge = Edge::FanIn;
    let job = grid.submit(model);
    grid.fail_over();
    let running = |grid: &Sim| grid.activity().jobs[&job].stages[0].running;
    grid.run_for(Duration::from_millis(1600));
    assert!((3000..=3201).contains(&running(&grid)), "{}", running(&grid));
    grid.run_for(Duration::from_millis(1200));
    assert_eq!(running(&grid), 6000);
}

#[test]
fn a_lost_output_is_regenerated_once_however_many_miss_it() {
    let mut grid = grid(7, 50);
    grid.step();
    let job = grid.submit(tidewater_job(1e10, 50, 50, 50).with_audit_rate(0.0));
    grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(0).current == 50);
    let lost: Vec<NodeIndex> = grid.workers().into_iter().take(20).collect();
    lost.iter().for_each(|&who| grid.power_off(who, true));
    finish(&mut grid, job);
    assert!(grid.is_right(job));
    assert_eq!(grid.job(job).progress.regenerated, 20);
}

#[test]
fn a_worker_that_leaves_politely_hands_over_what_it_holds() {
    let mut grid = grid(7, 10);
    grid.step();
    let job = grid.submit(tidewater_job(1e9, 10, 10, 10).with_audit_rate(0.0));
    grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(0).current == 10);
    let leaver = grid.workers()[0];
    grid.ask_to_leave(leaver);
    finish(&mut grid, job);
    assert!(!grid.workers().contains(&leaver));
    assert_eq!(grid.job(job).progress.regenerated, 0);
}

#[test]
fn a_draining_worker_keeps_its_tasks_and_gets_no_more_but_draining_does_not_shield_a_staller() {
    for (behaviour, is_redone) in [(Behaviour::Honest, false), (Behaviour::Stalls, true)] {
        let mut grid = grid(7, 9);
        let drainer = grid.add_worker(MachineModel::HOME, behaviour);
        grid.step();
        let job = grid.submit(tidewater_job(1e9, 60, 10, 10).with_audit_rate(0.0));
        assert!(grid.run_until(LONG_ENOUGH, |grid| !grid.inventory(drainer).running.is_empty()));
        grid.send_report(drainer, Report::Draining);
        let begun = grid.inventory(drainer).running;
        finish(&mut grid, job);

        let given = grid.assigned().iter().filter(|it| it.who == drainer).count();
        let runs_of = |task| {
            grid.assigned().iter().filter(|it| it.task == task && it.kind == AttemptKind::Produce).count()
        };
        assert_eq!(given, begun.len());
        assert!(
            begun.iter().all(|capability| (runs_of(capability.body.task) > 1) == is_redone),
            "{behaviour:?}"
        );
    }
}

#[test]
fn a_slow_honest_stage_is_neither_timed_out_nor_left_to_the_notaries() {
    let mut model = job();
    model.stages[0].run_cpu_s = 20.0 * 900.0;
    let mut grid = grid(8, 40);
    let job = run(&mut grid, model.with_audit_rate(0.0));
    assert!(grid.is_right(job) && grid.job(job).counts(0).adjudicated <= 4, "{:?}", grid.job(job).stages);
}

#[test]
fn an_account_of_stalling_identities_gets_one_try_at_a_task() {
    let mut grid = grid(12, 2);
    (0..500).for_each(|_| _ = grid.add_identity("sybil", MachineModel::HOME, Behaviour::Stalls));
    let job = run(&mut grid, job().with_audit_rate(0.0));
    assert_eq!(grid.job(job).progress.notary_runs, 1, "only summarize is the notaries' to run");
}

#[test]
fn a_lost_output_is_not_restored_on_workers_that_do_not_serve() {
    let mut grid = grid(13, 0);
    (0..6).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Withholds));
    grid.step();
    let job = grid.submit(tidewater_job(1e8, 12, 12, 12).with_audit_rate(0.0));
    grid.run_for(Duration::from_secs(15));
    assert!(grid.job(job).progress.regenerated < 12, "{:?}", grid.job(job).progress);
}

#[test]
fn a_small_job_is_not_kept_waiting_by_a_large_one() {
    let mut grid = grid(9, 10);
    let large = grid.submit(tidewater_job(2e10, 2000, 40, 400));
    grid.run_for(Duration::from_secs(5));
    let small = grid.submit(tidewater_job(1e7, 10, 10, 10));
    finish(&mut grid, small);
    assert!(grid.job(large).counts(0).committed < 2000);
}

#[test]
fn a_seal_that_breaks_with_nobody_to_blame_is_tallied_afresh() {
    let mut grid = grid(10, 5);
    let job = grid.submit(job());
    grid.corrupt_tally(job, TaskId::new(1, 4));
    finish(&mut grid, job);
    assert!(matches!(grid.job(job).ending, Some(Ending::Finalized { .. })));
    assert_eq!((grid.job(job).tally_round, grid.ledger().convictions().len()), (1, 0));
}

#[test]
fn nothing_at_the_coordinators_grows_with_pieces() {
    let cost = |mappers, reducers| {
        let mut grid = grid(11, 100);
        run(&mut grid, tidewater_job(1e9, mappers, reducers, 4000).with_audit_rate(0.03));
        (grid.totals().log_bytes as f64, grid.totals().messages_to_coordinators as f64)
    };
    // 802 mappers and reducers either way: 1,600 pieces, then 160,800.
    let (few, many) = (cost(800, 2), cost(402, 400));
    assert!(many.0 < 1.5 * few.0 && many.1 < 1.5 * few.1, "{few:?} against {many:?}");
}

#[test]
fn a_shuffle_is_spread_over_the_fleet_only_if_its_pieces_are_worth_the_dials() {
    let workers_used = |bases| {
        let mut grid = grid(14, 1000);
        grid.step();
        let job = grid.submit(tidewater_job(bases, 300, 300, 300).with_audit_rate(0.0));
        grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(1).current == 300);
        let producers = grid.job(job).tasks().take(600).map(|(_, task)| task.signers[0].account);
        producers.collect::<BTreeSet<_>>().len()
    };
    let (tiny_pieces, large_pieces) = (workers_used(2e7), workers_used(1e11));
    assert!(tiny_pieces < 60 && large_pieces > 480, "{tiny_pieces} and {large_pieces}");
}

/// Once a mapper has lied, all are audited, by workers from the whole fleet.
#[test]
fn auditors_do_not_spread_a_small_shuffle_when_holders_leave_or_the_leader_changes() {
    let dials = |leavers, fails_over| {
        let mut grid =
            grid_with(Timing { wire: Some(WireOverhead::MEASURED), ..Timing::default() }, 14, 1000);
        grid.step();
        let job = grid.submit(tidewater_job(2e7, 300, 300, 300).with_audit_rate(1.0));
        let audited = |grid: &Sim| grid.job(job).tasks().filter(|(_, task)| task.signers.len() > 1).count();
        assert!(grid.run_until(LONG_ENOUGH, |grid| audited(grid) >= 150));
        let holders = grid.workers().into_iter().filter(|&who| grid.inventory(who).holding.len() > 4);
        for who in Vec::from_iter(holders.take(leavers)) {
            grid.kill(who, true);
        }
        if fails_over {
            grid.fail_over();
        }
        finish(&mut grid, job);
        assert!(grid.is_right(job));
        grid.totals().dials
    };
    let [calm, left, failed_over] = [dials(0, false), dials(12, false), dials(0, true)];
    assert!(left.max(failed_over) < calm * 5 / 4, "{calm}, {left} and {failed_over}");
}

/// One mapper lies, in a job with 640 reducers. Returns how it was caught, and how many reducers were redone.
fn lie_to_a_wide_shuffle(seed: u64, spread: Spread) -> (CaughtBy, u32) {
    let mut grid = grid(seed, 9);
    grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, spread));
    let job = run(&mut grid, tidewater_job(1e9, 10, 640, 640));
    assert!(grid.is_right(job));
    (grid.ledger().convictions()[0].caught_by, recomputed(&grid, job)[1])
}

#[test]
fn a_spot_check_stops_a_wide_lie_before_any_reducer_reads_it() {
    assert_eq!(lie_to_a_wide_shuffle(15, Spread::EveryPiece), (CaughtBy::SpotCheck, 0));
}

#[test]
fn a_narrow_lie_gets_past_a_spot_check_and_not_past_the_seal() {
    // The liar also made 64 reducers. Those not yet sealed are void.
    let (caught_by, redone) = lie_to_a_wide_shuffle(15, Spread::Pieces(1));
    assert!(caught_by == CaughtBy::Seal && (1..=65).contains(&redone), "{caught_by:?}, {redone}");
}

/// How many of 100 mappers are given to a second worker, if some of the shuffle's workers leave.
fn twins(workers: usize, leavers: usize) -> usize {
    let mut grid = grid(16, workers);
    grid.step();
    let job = grid.submit(tidewater_job(1e11, 100, 50, 50));
    grid.step();
    let busy = grid.workers().into_iter().filter(|&who| !grid.inventory(who).running.is_empty());
    let leavers: Vec<_> = busy.take(leavers).collect();
    leavers.iter().for_each(|&who| grid.power_off(who, true));
    grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(1).committed > 0);
    let made = grid.assigned().iter().filter(|it| (it.task.stage, it.kind) == (0, AttemptKind::Produce));
    made.filter(|it| !leavers.contains(&it.who)).count() - 100
}

#[test]
fn mappers_get_second_holders_only_where_workers_leave_and_uplinks_are_to_spare() {
    let [calm, churning, busy] = [(1000, 0), (1000, 4), (50, 2)].map(|(all, leavers)| twins(all, leavers));
    assert!(calm < 10 && churning > 90 && busy < 25, "{calm}, {churning} and {busy}");
}

/// The fault begins when `stage` has its first commitment, and lasts for six hours.
fn store_outage(kind: FailureKind, stage: u8) -> (Sim, JobId) {
    store_fault(|grid| grid.set_store_fault(Some(kind)), stage)
}

fn store_fault(begin: impl Fn(&mut Sim), stage: u8) -> (Sim, JobId) {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(500), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    (0..8).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    grid.step();
    let job = grid.submit(tidewater_job(1e9, 60, 20, 20).with_audit_rate(0.0));
    assert!(grid.run_until(LONG_ENOUGH, |grid| grid.job(job).counts(stage).committed > 0));
    begin(&mut grid);
    grid.run_for(6 * LONG_ENOUGH);
    grid.set_store_fault(None);
    (grid, job)
}

#[test]
fn an_outage_of_hours_is_waited_out_and_leaves_no_work_to_the_notaries() {
    let outages = |stage| {
        [store_outage(FailureKind::Unavailable, stage), store_fault(Sim::fill_store, stage)]
            .map(|it| (it, stage))
    };
    for ((mut grid, job), stage) in (0..3).flat_map(outages) {
        assert_eq!(grid.job(job).ending, None, "in stage {stage}");
        finish(&mut grid, job);
        assert!(grid.is_right(job));
        assert_eq!(grid.job(job).progress.notary_runs, 1, "only summarize is the notaries' to run");
    }
}

/// A false output can fill a disk, so the notaries check what they cannot read. However long that lasts, each is checked once.
#[test]
fn disks_that_are_full_for_hours_are_waited_for_and_then_leave_no_work_to_the_notaries() {
    for stage in 0..3 {
        let (mut grid, job) = store_outage(FailureKind::DiskFull, stage);
        assert_eq!(grid.job(job).ending, None, "in stage {stage}");
        let checked = grid.job(job).progress.notary_runs;
        finish(&mut grid, job);
        assert!(grid.is_right(job));
        let progress = grid.job(job).progress;
        assert_eq!(progress.notary_runs, checked + 1, "only summarize is left for the notaries to run");
        assert!(checked <= 20, "more than the reducers were checked: {progress:?}");
    }
}

#[test]
fn a_job_goes_on_as_soon_as_a_notary_comes_back_from_a_long_outage() {
    let [unaided, told] = [false, true].map(|is_back| {
        let (mut grid, job) = store_outage(FailureKind::Unavailable, 2);
        if is_back {
            grid.add_notary(MachineModel::NOTARY);
        }
        let since = grid.now();
        finish(&mut grid, job);
        grid.now() - since
    });
    assert!(told + Duration::from_secs(5) < unaided, "{told:?} against {unaided:?}");
}

#[test]
fn a_failure_that_waiting_cannot_mend_fails_the_job() {
    for kind in [FailureKind::Program, FailureKind::InputsLost] {
        let (grid, job) = store_outage(kind, 2);
        assert!(matches!(grid.job(job).ending, Some(Ending::Failed { .. })), "{kind:?}");
    }
}
