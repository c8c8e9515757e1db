//! Attempts to profit from draws that keep to the connectable accounts.

use assay_dataflow::Risk;
use assay_protocol::Reach;
use assay_sim::JobModel;

use super::*;

const REDUCER: TaskId = TaskId { stage: 1, index: 0 };

/// Workers behind an operator's narrow link. Nobody can connect to the last `closed` of them.
fn grid_of(seed: u64, workers: usize, closed: usize) -> Sim {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(250), ..Timing::default() });
    grid.add_notary(MachineModel::NOTARY.with_links_times(0.0005));
    for left in (0..workers).rev() {
        let reach = if left < closed { Reach::Hard } else { Reach::Punchable };
        grid.add_worker(MachineModel { reach, ..MachineModel::HOME }, Behaviour::Honest);
    }
    grid.step();
    grid
}

/// Its reducers, and nothing else, are proven by so many auditors.
fn job_of(bases: f64, reducers: u32, auditors: u8) -> JobModel {
    let mut model = tidewater_job(bases, 1, reducers, reducers).with_proof_method(ProofMethod::NotaryRun);
    (model.stages[0].proof_method, model.stages[1].proof_method) =
        (ProofMethod::FullAudit(0), ProofMethod::FullAudit(auditors));
    model.with_audit_rate(0.0)
}

/// A worker of each account that owes an audit of the task, if it is still on.
fn auditors(grid: &Sim, job: JobId, task: TaskId) -> Vec<NodeIndex> {
    let account = |who| grid.ledger().members().account_of(grid.id_of(who));
    let worker = |&drawn| grid.workers().into_iter().find(|&who| account(who) == Some(drawn));
    grid.job(job).task(task).auditors.iter().filter_map(worker).collect()
}

fn first_draw(grid: &mut Sim, job: JobId) -> Vec<NodeIndex> {
    assert!(grid.run_until(HOUR, |grid| grid.job(job).task(REDUCER).promised.is_some()));
    auditors(grid, job, REDUCER)
}

/// Switches an auditor off, and returns its replacement, if it gets one.
fn knock_off(grid: &mut Sim, job: JobId, who: NodeIndex) -> Option<NodeIndex> {
    let before = auditors(grid, job, REDUCER);
    grid.kill(who, false);
    let new = |grid: &Sim| auditors(grid, job, REDUCER).into_iter().find(|it| !before.contains(it));
    grid.run_until(HOUR, |grid| {
        new(grid).is_some() || grid.job(job).task(REDUCER).disputed || grid.job(job).ending.is_some()
    });
    new(grid)
}

/// How many auditors each reducer was promised, and the workers that were given those audits.
fn audits_of(grid: &mut Sim, model: JobModel) -> (BTreeSet<u8>, BTreeSet<NodeIndex>) {
    let (job, mut promised) = (grid.submit(model), BTreeSet::new());
    withstand(grid, job, HOUR, |grid| {
        let reducers = grid.job(job).tasks().filter(|(id, _)| id.stage == 1);
        promised.extend(reducers.filter_map(|(_, task)| Some(task.promised? - 1)));
    });
    (promised, grid.assigned().iter().filter(|it| it.kind == AttemptKind::Audit).map(|it| it.who).collect())
}

#[test]
fn a_narrowed_draw_has_one_more_auditor_and_nothing_passes_through_a_notary() {
    let mut grid = grid_of(1, 20, 4);
    let (promised, auditors) = audits_of(&mut grid, job_of(4e7, 30, 2));
    assert_eq!((promised, auditors), ([3].into(), grid.workers().into_iter().take(16).collect()));
    assert_eq!(grid.totals().bytes_forwarded, 0);
}

#[test]
fn a_fleet_that_is_all_connectable_or_too_little_so_pays_for_no_further_auditor() {
    for closed in [0, 5, 20] {
        let (promised, auditors) = audits_of(&mut grid_of(1, 20, closed), job_of(4e7, 60, 2));
        // One worker may have made every output.
        assert!(
            promised == [2].into() && auditors.len() >= 19,
            "{closed} closed: {promised:?}, {auditors:?}"
        );
    }
}

#[test]
fn a_stage_that_computes_long_on_few_bytes_pays_for_none_either() {
    let (promised, _) = audits_of(&mut grid_of(1, 20, 4), job_of(1e6, 4, 2).with_tasks_of(60, 1..2));
    assert_eq!(promised, [2].into());
}

/// In the larger grid four fifths are connectable, but they are too few for the producer and one more auditor.
#[test]
fn a_few_friends_audit_each_other_as_before() {
    for (friends, auditors) in [(3, 2), (5, 3)] {
        let mut grid = grid_of(1, friends, 1);
        assert_eq!(audits_of(&mut grid, job_of(1e6, 1, auditors)).0, [auditors].into());
        assert_eq!(
            grid.assigned().iter().filter(|it| it.kind == AttemptKind::Audit).count(),
            usize::from(auditors)
        );
    }
}

#[test]
fn many_connectable_keys_count_as_one_account() {
    let mut grid = grid_of(1, 19, 5);
    (0..100).for_each(|_| _ = grid.add_identity("sybil", MachineModel::HOME, Behaviour::Colludes));
    grid.step();
    assert_eq!(audits_of(&mut grid, job_of(4e7, 30, 2)).0, [2].into(), "15 accounts of 20 are too few");
}

#[test]
fn honest_accounts_that_are_pushed_out_before_a_draw_are_drawn_all_the_same() {
    let mut grid = grid_of(1, 20, 0);
    grid.workers().split_off(2).into_iter().for_each(|who| grid.set_reach(who, Reach::None));
    grid.step();
    let (promised, auditors) = audits_of(&mut grid, job_of(4e7, 60, 2));
    assert!(promised == [2].into() && auditors.len() >= 19, "{promised:?}, {auditors:?}");
}

#[test]
fn a_replacement_is_narrowed_only_while_the_pool_is_still_large() {
    let replacements_outside = |pushes_out: bool| {
        let is_outside = |&seed: &u64| {
            let mut grid = grid_of(seed, 21, 3);
            let job = grid.submit(job_of(1e6, 1, 2));
            let drawn = first_draw(&mut grid, job);
            assert_eq!(drawn.len(), 3);
            let outside = grid.workers().split_off(if pushes_out { 8 } else { 18 });
            outside.iter().for_each(|&who| grid.set_reach(who, Reach::Hard));
            outside.contains(&knock_off(&mut grid, job, drawn[0]).expect("the further auditor is not waived"))
        };
        (0..60).filter(is_outside).count()
    };
    assert_eq!(replacements_outside(false), 0);
    assert!(replacements_outside(true) > 25);
}

#[test]
fn the_replacement_in_a_plain_draw_is_never_narrowed() {
    let is_closed = |&seed: &u64| {
        let mut grid = grid_of(seed, 21, 0);
        let job = grid.submit(job_of(1e6, 1, 2));
        let drawn = first_draw(&mut grid, job);
        let closed = grid.workers().split_off(17);
        closed.iter().for_each(|&who| grid.set_reach(who, Reach::Hard));
        drawn.len() == 2 && knock_off(&mut grid, job, drawn[0]).is_some_and(|who| closed.contains(&who))
    };
    assert!((0..100).filter(is_closed).count() > 8);
}

/// Were the pool counted among the first to return, they would be all of it.
#[test]
fn colluders_that_are_first_back_after_a_failover_are_not_the_pool() {
    let mut grid = grid_of(1, 20, 4);
    let job = grid.submit(job_of(4e7, 1, 2));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    assert_eq!(grid.job(job).task(REDUCER).promised, None);
    let producer = grid.assigned().iter().find(|it| it.task == REDUCER).unwrap().who;
    let slow = grid.workers().split_off(5).into_iter().filter(|&who| who != producer);
    slow.for_each(|who| grid.cut_off(who, Duration::from_secs(20)));
    grid.fail_over();
    assert!(!grid.run_until(Duration::from_secs(19), |grid| grid.job(job).task(REDUCER).promised.is_some()));
    let (drawn, closed) = (first_draw(&mut grid, job), grid.workers().split_off(16));
    assert!(drawn.len() == 3 && drawn.iter().all(|who| !closed.contains(who)), "{drawn:?}");
    withstand(&mut grid, job, HOUR, |_| {});
}

#[test]
fn a_holder_that_starves_one_of_its_auditors_gets_no_new_draw() {
    let mut grid = grid_of(1, 20, 4);
    let job = grid.submit(job_of(4e7, 1, 2));
    let (drawn, holder) = (first_draw(&mut grid, job), grid.assigned()[0].who);
    let starved = drawn.iter().copied().find(|&who| who != holder).unwrap();
    grid.set_behaviour(holder, Behaviour::StarvesOnly(starved));
    withstand(&mut grid, job, HOUR, |grid| {
        let task = grid.job(job).task(REDUCER);
        assert!(auditors(grid, job, REDUCER).iter().all(|who| drawn.contains(who)));
        assert!(!task.proven || task.adjudicated || task.vouchers() == 4);
    });
}

/// Of 30 accounts, 6 collude and all say that they are connectable. They have pushed as many honest ones out as the pool can lose.
/// One of them is the producer, and they knock a lone honest auditor off. Returns whether the lie is proven.
fn forge(seed: u64, needed: u8) -> bool {
    let mut grid = grid_of(seed, 30, 5);
    let job = grid.submit(job_of(1e6, 1, needed));
    grid.run_until(HOUR, |grid| grid.assigned().iter().any(|it| it.task == REDUCER));
    let producer = grid.assigned().iter().find(|it| it.task == REDUCER).unwrap().who;
    let others = Vec::from_iter(grid.workers().into_iter().filter(|&who| who != producer));
    let (friends, pushed) = (&others[..5], others[5]);
    grid.set_behaviour(producer, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    for &friend in friends {
        grid.set_behaviour(friend, Behaviour::Colludes);
        grid.set_reach(friend, Reach::Open);
    }
    grid.set_reach(pushed, Reach::None);
    let drawn = first_draw(&mut grid, job);
    assert_eq!((drawn.len(), grid.wrong_tasks(job, 1).count()), (usize::from(needed) + 1, 1), "seed {seed}");
    if let [honest] = Vec::from_iter(drawn.into_iter().filter(|who| !friends.contains(who)))[..] {
        // So that the pool stays large enough without it.
        grid.set_reach(pushed, Reach::Open);
        knock_off(&mut grid, job, honest);
    }
    assert!(
        grid.run_until(HOUR, |grid| grid.job(job).task(REDUCER).proven
            || grid.job(job).task(REDUCER).disputed)
    );
    !grid.job(job).task(REDUCER).disputed && grid.wrong_tasks(job, 1).count() == 1
}

#[track_caller]
fn assert_forgeries_are_within_the_bound(needed: u8) {
    const SEEDS: u64 = 3000;
    let risk = Risk { hostile_share: 0.2, ..Risk::default() };
    assert!(risk.allows_narrowing(needed.into()));
    let forged = (0..SEEDS).filter(|&seed| forge(seed, needed)).count() as f64 / SEEDS as f64;
    // The receipt allows for retries too, which the ledger's tests mount.
    let one_try = f64::from(needed + 1) * risk.hostile_share.powi(needed.into());
    println!(
        "{forged} were forged, against {one_try} for one try, and {} in the receipt",
        risk.with(1, needed)
    );
    assert!((one_try / 10.0..one_try).contains(&forged) && one_try < risk.with(1, needed), "{forged}");
}

#[test]
fn forgeries_against_one_auditor_are_within_the_receipts_bound() {
    assert_forgeries_are_within_the_bound(1);
}

#[test]
fn forgeries_against_two_auditors_are_within_the_receipts_bound() {
    assert_forgeries_are_within_the_bound(2);
}
