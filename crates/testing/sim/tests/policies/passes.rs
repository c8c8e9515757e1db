//! Shuffles that are larger than all the workers' disks together.

use assay_ledger::NotedPass;
use assay_protocol::PieceRange;
use assay_scheduler::Standstill;

use super::*;

const WORKERS: u64 = 8;

fn model() -> JobModel {
    job(2e9, 80, 80)
}

/// The workers' disks hold so many hundredths of the job's shuffle.
fn disks_of(percent: u64) -> MachineModel {
    MachineModel {
        disk_bytes: model().stages[0].forward_bytes * percent / 100 / WORKERS,
        ..MachineModel::HOME
    }
}

fn fleet(percent: u64) -> Sim {
    grid_of(WORKERS as usize, disks_of(percent))
}

fn pass(grid: &Sim, job: JobId) -> Option<PieceRange> {
    grid.activity().jobs.get(&job)?.stages[0].pass
}

/// Waits for the job's result, and lists its passes.
#[track_caller]
fn passes_until_end(grid: &mut Sim, job: JobId) -> Vec<PieceRange> {
    let mut passes = Vec::new();
    wait(grid, |grid| {
        passes.extend(pass(grid, job));
        passes.dedup();
        grid.job(job).ending.is_some()
    });
    assert!(grid.is_right(job));
    passes
}

fn runs_by_notaries(grid: &Sim, job: JobId) -> usize {
    (0..3).map(|stage| attempts(grid, job, stage, AttemptKind::Adjudicate).len()).sum()
}

fn wait_for_middle_of_second_pass(grid: &mut Sim, job: JobId) -> PieceRange {
    wait(grid, |grid| {
        pass(grid, job).is_some_and(|it| it.start > 0 && grid.job(job).counts(1).committed > it.start)
    });
    pass(grid, job).unwrap()
}

#[test]
fn a_job_that_is_larger_than_all_disks_is_run_by_workers_alone_and_fills_no_disk() {
    let mut seconds = Vec::new();
    for (percent, passes_allowed) in [(200, 0..=0), (100, 2..=2), (50, 3..=4), (25, 6..=10)] {
        let mut grid = fleet(percent);
        let job = grid.submit(model());
        let passes = passes_until_end(&mut grid, job);
        assert!(passes_allowed.contains(&passes.len()), "{percent}%: {passes:?}");
        let totals = grid.totals();
        assert_eq!(
            (runs_by_notaries(&grid, job), totals.full_disks, totals.rescues),
            (0, 0, 0),
            "{percent}%"
        );
        seconds.push(grid.now().as_secs_f64());
    }
    assert!(seconds[1] < 1.3 * seconds[0] && seconds[2] < 1.8 * seconds[0], "{seconds:?}");
}

#[test]
fn a_users_pipeline_runs_in_passes_whether_it_is_audited_or_sealed() {
    let sealed = JobModel { has_user_seals: true, ..model() };
    for model in [model().with_proof_method(ProofMethod::FullAudit(1)), sealed] {
        let mut grid = fleet(50);
        let job = grid.submit(model.with_tasks_of(1, 0..1));
        assert!(passes_until_end(&mut grid, job).len() > 2);
        assert!(runs_by_notaries(&grid, job) <= 8, "{}", runs_by_notaries(&grid, job));
    }
}

#[test]
fn a_job_that_begins_during_its_upload_runs_in_passes() {
    let mut grid = fleet(50);
    let job = grid.open_upload(JobModel { parts: 80, ..model() });
    grid.save_parts(job, 0..80);
    grid.run_for(2 * MINUTE);
    assert!(pass(&grid, job).is_some());
    grid.acknowledge(job);
    passes_until_end(&mut grid, job);
    assert_eq!(runs_by_notaries(&grid, job), 0);
}

#[test]
fn a_new_leader_goes_on_with_the_pass_and_makes_no_mapper_again() {
    let mut grid = fleet(50);
    let job = grid.submit(model());
    let second = wait_for_middle_of_second_pass(&mut grid, job);
    let made = attempts(&grid, job, 0, AttemptKind::Restore).len();
    grid.fail_over();
    wait(&mut grid, |grid| grid.job(job).counts(1).committed == second.end);
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Restore).len(), made);
    finish(&mut grid, job);
}

#[test]
fn a_worker_that_comes_back_in_a_later_pass_deletes_the_pieces_that_it_kept() {
    let mut grid = fleet(50);
    let job = grid.submit(model());
    wait(&mut grid, |grid| grid.job(job).counts(1).committed > 0);
    let sleeper = grid.workers()[0];
    grid.kill(sleeper, false);
    wait_for_middle_of_second_pass(&mut grid, job);
    let holds_mappers = |grid: &Sim| grid.inventory(sleeper).holding.iter().any(|it| it.task.stage == 0);
    assert!(holds_mappers(&grid));
    grid.restart(sleeper);
    assert!(grid.run_until(MINUTE / 60, |grid| !holds_mappers(grid)));
    finish(&mut grid, job);
}

#[test]
fn a_pass_that_no_longer_fits_is_halved() {
    let mut grid = fleet(100);
    let job = grid.submit(model());
    wait(&mut grid, |grid| grid.job(job).counts(1).committed > 0);
    let planned = pass(&grid, job).unwrap();
    grid.workers().into_iter().take(5).for_each(|who| grid.kill(who, true));
    let passes = passes_until_end(&mut grid, job);
    assert!(passes[1].end < planned.end, "{passes:?}");
    assert!(runs_by_notaries(&grid, job) <= 2, "{}", runs_by_notaries(&grid, job));
}

#[test]
fn one_full_notary_among_four_begins_no_passes() {
    let mut grid = grid_of(WORKERS as usize, MachineModel::HOME);
    let mapper_bytes = model().stages[0].forward_bytes / 80;
    let notary_with = |disk_bytes| MachineModel { disk_bytes, ..MachineModel::NOTARY };
    let full = grid.add_notary(notary_with(7 * mapper_bytes));
    grid.step();
    grid.set_machine(full, notary_with(mapper_bytes / 100));
    (0..6).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, Spread::Pieces(1))));
    let job = grid.submit(model().with_audit_rate(1.0));
    assert_eq!(passes_until_end(&mut grid, job), []);
    assert!(attempts(&grid, job, 0, AttemptKind::Adjudicate).iter().any(|it| it.who == full));
    assert!(grid.totals().full_disks > 0);
}

/// The leader knows the size of a notary's disk, and not how full it is. So another always seems to have room.
fn notaries_too_full_for_a_mapper(workers: usize) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    let mapper_bytes = model().stages[0].forward_bytes / 80;
    let notary_with = |disk_bytes| MachineModel { disk_bytes, ..MachineModel::NOTARY };
    let notaries = [(); 4].map(|()| grid.add_notary(notary_with(7 * mapper_bytes)));
    add(&mut grid, workers, MachineModel::HOME);
    notaries.into_iter().for_each(|it| grid.set_machine(it, notary_with(mapper_bytes * 3 / 4)));
    grid
}

#[test]
fn a_lie_is_settled_soon_and_without_passes_if_every_notary_is_too_full_for_a_mapper() {
    let mut grid = notaries_too_full_for_a_mapper(WORKERS as usize);
    let liar = grid.add_worker(MachineModel::HOME, Behaviour::LiesOnce(0, Spread::Pieces(1)));
    let job = grid.submit(model().with_audit_rate(1.0));
    wait(&mut grid, |grid| grid.totals().full_disks > 0);
    let began = grid.now();
    wait(&mut grid, |grid| grid.is_convicted(liar) || pass(grid, job).is_some());
    let took = grid.now() - began;
    assert_eq!(passes_until_end(&mut grid, job), []);
    assert!(took < MINUTE, "{took:?}, and {:?} in all", grid.now() - began);
}

#[test]
fn a_pass_is_halved_soon_if_every_notary_is_too_full_for_a_mapper_that_it_must_keep() {
    let mut grid = notaries_too_full_for_a_mapper(0);
    let failing = [(); WORKERS as usize].map(|()| grid.add_worker(MachineModel::HOME, Behaviour::GivesUp));
    let job = grid.submit(model());
    wait(&mut grid, |grid| grid.totals().full_disks > 0);
    let began = grid.now();
    wait(&mut grid, |grid| pass(grid, job).is_some());
    let took = grid.now() - began;
    failing.into_iter().for_each(|it| grid.set_behaviour(it, Behaviour::Honest));
    finish(&mut grid, job);
    assert!(took < MINUTE, "{took:?}, and {:?} in all", grid.now() - began);
}

/// Each run that fetches a worker's copy of its split may turn to the notaries, so hundreds at once would drown their link.
#[test]
fn few_of_a_new_pass_fetch_copies_at_once_however_many_workers_are_free() {
    let mut grid = outflow::behind_a_slow_link();
    let gone = add(&mut grid, 1, MachineModel::HOME)[0];
    grid.kill(gone, true);
    let job = grid.submit(job(1.5e9, 900, 80));
    wait(&mut grid, |grid| grid.job(job).counts(0).committed == 900);
    grid.run_for(MINUTE);
    grid.fail_over_into(NotedPass { job, mappers: 0, pass: PieceRange { start: 0, end: 70 } });
    let newcomers = add(&mut grid, 200, MachineModel::HOME);
    wait(&mut grid, |grid| attempts(grid, job, 0, AttemptKind::Restore).len() > 60);
    grid.run_for(Duration::from_millis(300));
    let reruns = attempts(&grid, job, 0, AttemptKind::Restore);
    let fetching = reruns.iter().filter(|it| newcomers.contains(&it.who)).count();
    assert!((1..=60).contains(&fetching), "{fetching}");
    finish(&mut grid, job);
}

#[test]
fn no_liar_adds_more_than_one_pass() {
    let lies = Behaviour::Lies(1.0, Spread::Pieces(1));
    for behaviour in [Behaviour::GivesUp, Behaviour::Inflates, Behaviour::Pads, Behaviour::Withholds, lies] {
        let mut grid = fleet(50);
        grid.add_worker(disks_of(50), behaviour);
        grid.add_worker(MachineModel::HOME, behaviour);
        let job = grid.submit(model());
        let passes = passes_until_end(&mut grid, job);
        assert!(passes.len() <= 5, "{behaviour:?}: {passes:?}");
    }
}

#[test]
fn an_auditor_who_never_answers_holds_up_no_pass() {
    for model in [model(), model().sealed_jointly()] {
        let mut grid = fleet(50);
        let staller = grid.add_worker(disks_of(150), Behaviour::StallsIn(1));
        let job = grid.submit(model.with_audit_rate(0.5));
        assert!(passes_until_end(&mut grid, job).len() > 1);
        assert!(attempts(&grid, job, 1, AttemptKind::Audit).iter().any(|it| it.who == staller));
        assert_eq!(grid.totals().rescues, 0);
    }
}

#[test]
fn a_shuffle_that_fits_is_not_cut_because_its_readers_are_slower_than_the_lines() {
    let mut grid = grid(0);
    for down_mbit in [1.0, 1.5, 2.0, 3.0] {
        add(&mut grid, 2, MachineModel { up_mbit: 400.0, down_mbit, ..disks_of(210) });
    }
    let job = grid.open_upload(JobModel { parts: 320, ..job(2e9, 320, 80) });
    for part in 0..320 {
        grid.save_parts(job, part..part + 1);
        grid.run_for(MINUTE / 60);
    }
    grid.acknowledge(job);
    assert_eq!(passes_until_end(&mut grid, job), []);
}

/// At 20 TB the last 60 mappers fitted nowhere, since the room that was kept for them was spread over all the disks.
#[test]
fn reducers_that_begin_early_leave_room_for_the_last_mappers() {
    for percent in [55, 66, 70, 77] {
        let model = JobModel { parts: 195, ..job(8e9, 195, 704) };
        let disk_bytes = model.stages[0].forward_bytes * percent / 100 / 32;
        let mut grid = grid_of(32, MachineModel { cores: 3, disk_bytes, ..MachineModel::HOME });
        let job = grid.open_upload(model);
        grid.save_parts(job, 0..191);
        grid.run_for(10 * MINUTE);
        grid.acknowledge(job);
        let passes = passes_until_end(&mut grid, job);
        assert!(passes.len() <= 3 && grid.totals().full_disks == 0, "{percent}%: {passes:?}");
    }
}

/// Six of 32 workers are lost when all mappers have run, and the job goes on. Returns how long it takes.
fn time_with_lost_mappers(percent: u64) -> Duration {
    let model = JobModel { parts: 195, ..job(8e9, 195, 704) };
    let disk_bytes = model.stages[0].forward_bytes * percent / 100 / 32;
    let mut grid = grid_of(32, MachineModel { cores: 3, disk_bytes, ..MachineModel::HOME });
    let job = grid.submit(model);
    wait(&mut grid, |grid| grid.job(job).counts(0).committed == 195);
    grid.workers().into_iter().take(6).for_each(|who| grid.kill(who, true));
    finish(&mut grid, job);
    grid.now()
}

#[test]
fn mappers_that_are_lost_during_a_pass_are_soon_made_again() {
    let roomy = time_with_lost_mappers(90);
    for tight in [39, 54, 72, 77].map(time_with_lost_mappers) {
        assert!(tight < 2 * roomy, "the lost mappers wait for room: {tight:?}, and not {roomy:?}");
    }
}

/// Half of the honest workers are lost once a reducer is done, so the others' disks are full. Returns how long the job takes.
fn time_on_full_disks(percent: u64, behaviour: Behaviour) -> Duration {
    let mut grid = fleet(percent);
    let honest = grid.workers();
    grid.add_worker(disks_of(percent), behaviour);
    let job = grid.submit(model().sealed_jointly());
    wait(&mut grid, |grid| grid.job(job).counts(1).committed > 0);
    for &who in &honest[..honest.len() / 2] {
        grid.kill(who, true);
        grid.run_for(MINUTE / 30);
    }
    finish(&mut grid, job);
    grid.now()
}

/// The withholder ends up as a fifth of the fleet. Its readers were too few to be believed, and their rivals found no room.
#[test]
fn a_withholder_does_not_stop_a_job_on_full_disks() {
    for percent in [40, 50, 80, 110, 115, 125] {
        let [calm, starved] =
            [Behaviour::Honest, Behaviour::Withholds].map(|it| time_on_full_disks(percent, it));
        assert!(starved < 6 * calm, "{percent}%: {starved:?}, and not {calm:?}");
    }
}

/// The input is a little larger than was declared, so no room was kept for its last mappers. Returns how long they take.
fn time_of_unforeseen_mappers(percent: u64, refusers: usize) -> Duration {
    let model = JobModel { parts: 580, ..job(24e9, 580, 704).with_tasks_of(30, 0..1) };
    let sizes = [model.input_bytes / 580, model.input_bytes / 100 * 97];
    let disk_bytes = model.stages[0].forward_bytes * percent / 100 / 32;
    let mut grid =
        grid_of(32, MachineModel { cores: 3, disk_bytes, ..MachineModel::HOME.with_links_times(10.0) });
    let job = grid.open_upload(model);
    for parts in 0..28 {
        grid.extend(job, 20 * parts..20 * (parts + 1), sizes);
        grid.run_for(MINUTE / 6);
    }
    grid.run_for(MINUTE);
    grid.extend(job, 560..566, sizes);
    grid.run_for(MINUTE);
    for _ in 0..refusers {
        grid.add_worker(MachineModel { disk_bytes, ..MachineModel::HOME }, Behaviour::GivesUp);
    }
    let closed = grid.now();
    grid.acknowledge(job);
    wait(&mut grid, |grid| {
        assert_eq!(Standstill::of(grid.ledger(), job), None, "it took the rule of progress");
        grid.job(job).counts(1).committed > 0
    });
    grid.now() - closed
}

/// At 20 TB they were 1% of all, and were tried one at a time.
#[test]
fn waiting_reducers_give_their_room_to_mappers_that_nobody_expected() {
    for time in [69, 72, 75, 84].map(|percent| time_of_unforeseen_mappers(percent, 0)) {
        assert!(time < MINUTE, "{time:?}");
    }
}

/// At 20 TB, seven disks were fuller than the leader knew.
#[test]
fn they_do_so_although_a_few_disks_seem_to_have_room() {
    let times = [69, 72, 75, 84].map(|percent| time_of_unforeseen_mappers(percent, 2));
    assert!(times.iter().all(|&time| time < MINUTE * 3 / 2), "{times:?}");
}

/// The pieces alone would fit, and leave room for one reducer in the whole fleet. Nobody believes one reader against a withholder.
#[test]
fn a_shuffle_that_only_just_fits_is_cut_in_two() {
    let [calm, starved] = [Behaviour::Honest, Behaviour::Withholds].map(|it| time_on_full_disks(102, it));
    assert!(starved < 3 * calm, "{starved:?}, and not {calm:?}");
}

#[test]
fn a_hostile_worker_costs_a_small_fleet_little_in_passes() {
    for percent in [30, 50, 70] {
        let [calm, starved] =
            [Behaviour::Honest, Behaviour::Stalls].map(|it| time_on_full_disks(percent, it));
        assert!(starved < 2 * calm, "it holds up every pass: {starved:?}, and not {calm:?}");
    }
}

/// A spot check reads only pieces of the first pass, so a mapper could lie in all the others, and then repeat its lie.
#[test]
fn a_mapper_cannot_count_on_being_the_one_to_run_its_task_for_the_next_pass() {
    let mut grid = fleet(100);
    let job = grid.submit(model());
    finish(&mut grid, job);
    let [first, again] = [AttemptKind::Produce, AttemptKind::Restore].map(|it| attempts(&grid, job, 0, it));
    let repeated =
        again.iter().filter(|it| first.iter().any(|own| (own.task, own.who) == (it.task, it.who))).count();
    assert!(again.len() >= 80 && repeated <= 10, "{repeated} of {}", again.len());
}

#[test]
fn the_passes_of_successive_shuffles_do_not_multiply() {
    let mut model = assay_sim::deadlocks::later_shuffle_pipeline(12_000_000, 24);
    let step = assay_sim::StageModel { edge: Edge::AllToAll, ..model.stages[1].clone() };
    model.stages.splice(1..2, vec![step; 4]);
    let mut grid = grid_of(6, MachineModel { disk_bytes: 2_000_000, ..MachineModel::HOME });
    let job = grid.submit(model.with_proof_method(ProofMethod::FullAudit(0)).with_tasks_of(0, 0..6));
    wait(&mut grid, |grid| grid.job(job).ending.is_some() || grid.assigned().len() > 20 * 6 * 24);
    println!("{} {:?} {:?}", grid.assigned().len(), grid.now(), grid.job(job).progress);
    assert!(grid.is_right(job), "{:?}", grid.job(job).progress);
}

#[test]
fn a_new_leader_adopts_a_mapper_of_the_present_pass() {
    let mut grid = fleet(50);
    let job = grid.submit(model());
    let last = |grid: &Sim| {
        attempts(grid, job, 0, AttemptKind::Restore).into_iter().filter(|it| it.task.index == 79).count()
    };
    wait(&mut grid, |grid| last(grid) == 1);
    let mapper =
        attempts(&grid, job, 0, AttemptKind::Restore).into_iter().find(|it| it.task.index == 79).unwrap();
    grid.suspend(mapper.who, MINUTE / 60);
    grid.fail_over();
    wait(&mut grid, |grid| grid.inventory(mapper.who).holding.iter().any(|it| it.task == mapper.task));
    assert_eq!(last(&grid), 1);
}

#[test]
fn a_mapper_of_an_earlier_pass_that_wakes_under_a_new_leader_costs_no_probation() {
    let mut grid = fleet(50);
    let job = grid.submit(model());
    let last =
        |grid: &Sim| attempts(grid, job, 0, AttemptKind::Restore).into_iter().find(|it| it.task.index == 79);
    wait(&mut grid, |grid| last(grid).is_some());
    let (old, its_pass) = (last(&grid).unwrap(), pass(&grid, job).unwrap());
    let is_running = |grid: &Sim| grid.assignments().any(|it| (it.task, it.kept) == (old.task, its_pass));
    assert!(is_running(&grid));
    grid.suspend(old.who, MINUTE);
    while pass(&grid, job).is_some_and(|it| it.start < its_pass.end) {
        grid.suspend(old.who, MINUTE / 60);
        grid.step();
    }
    grid.run_for(MINUTE / 200);
    assert!(is_running(&grid));
    grid.fail_over();
    let (began, mut blamed) = (grid.now(), 0);
    wait(&mut grid, |grid| {
        blamed = grid.activity().on_probation.max(blamed);
        grid.job(job).ending.is_some()
    });
    let again = attempts(&grid, job, 0, AttemptKind::Restore)
        .into_iter()
        .find(|it| it.task == old.task && it.at >= began);
    assert!(
        grid.is_right(job)
            && grid.totals().rescues == 0
            && again.is_some_and(|it| it.at < began + MINUTE / 3)
    );
    assert_eq!(blamed, 0, "its honest worker is on probation");
}
