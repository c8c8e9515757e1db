//! The rule of progress in whole jobs: it ends what stands still, and takes nothing from what is only slow.

use std::time::Duration;

use assay_dataflow::{JobId, ProofMethod};
use assay_protocol::Report;
use assay_scheduler::Standstill;
use assay_sim::{Behaviour, JobModel, MachineModel, Sim, Timing, profile::tidewater_job};

const MINUTE: Duration = Duration::from_secs(60);

fn grid(workers: usize, machine: MachineModel) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(200), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
    (0..workers).for_each(|_| _ = grid.add_worker(machine, Behaviour::Honest));
    grid.step();
    grid
}

/// How a job went, as the ledger shows it.
#[derive(Debug, Default)]
struct Course {
    took: Duration,
    /// The longest time in which no task was run or proven.
    longest_pause: Duration,
    alarms: u32,
    most_steps: u32,
}

#[track_caller]
fn follow(grid: &mut Sim, job: JobId, mut each_step: impl FnMut(&mut Sim)) -> Course {
    let (mut course, began) = (Course::default(), grid.now());
    let (mut last_seen, mut moved_at, mut was_still) = (None, began, false);
    while grid.job(job).ending.is_none() && course.took < 600 * MINUTE {
        each_step(grid);
        grid.step();
        let (stages, held) = (&grid.job(job).stages, grid.job(job).progress.regenerated);
        let seen = Some((stages.iter().map(|it| it.committed + it.proven).sum::<u32>(), held));
        if std::mem::replace(&mut last_seen, seen) != seen {
            moved_at = grid.now();
        }
        let steps = Standstill::of(grid.ledger(), job).map_or(0, |it| it.steps);
        course.alarms += u32::from(!std::mem::replace(&mut was_still, steps > 0) && steps > 0);
        course.most_steps = course.most_steps.max(steps);
        course.longest_pause = course.longest_pause.max(grid.now() - moved_at);
        course.took = grid.now() - began;
    }
    println!("{course:?}, {} attempts added", grid.totals().rescues);
    assert!(grid.is_right(job), "{course:?}: {:?}", grid.activity());
    course
}

/// So many PCs of eight stop moving pieces once the mappers have run.
fn firewalled(pcs: usize, disk_bytes: u64, term: Duration) -> Course {
    let mut grid = grid(8, MachineModel { disk_bytes, ..MachineModel::HOME });
    let job = grid.submit(tidewater_job(2e8, 32, 64, 64));
    grid.run_until(MINUTE, |grid| grid.job(job).counts(0).committed == 32);
    grid.workers().into_iter().take(pcs).for_each(|who| grid.set_behaviour(who, Behaviour::MovesNoPieces));
    let mut elected = grid.now();
    follow(&mut grid, job, |grid| {
        if grid.now() - elected >= term {
            grid.fail_over();
            elected = grid.now();
        }
    })
}

#[test]
fn a_job_ends_within_minutes_however_many_pcs_stop_moving_pieces() {
    for disk_bytes in [10_000_000, 1 << 40] {
        for pcs in [2, 5, 8] {
            let course = firewalled(pcs, disk_bytes, Duration::MAX);
            // That one crawls, and seldom stops (journal/standstills.md).
            let minutes = if (pcs, disk_bytes) == (5, 10_000_000) { 15 } else { 10 };
            assert!(
                course.took < minutes * MINUTE && course.longest_pause < 4 * MINUTE,
                "{pcs} PCs of {disk_bytes} bytes: {course:?}"
            );
        }
    }
}

/// To the leader, that looks as if each notary were behind a firewall.
#[test]
fn a_job_ends_although_no_pc_can_call_any_notary() {
    for notaries in [1, 3] {
        let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(200), ..Timing::default() });
        (0..notaries).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
        (0..4).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
        let job = grid.submit(tidewater_job(2e8, 16, 16, 16));
        assert!(grid.run_until(MINUTE, |grid| grid.job(job).counts(1).committed >= 2));
        grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, Behaviour::MovesNoPieces));
        (0..notaries).for_each(|notary| grid.send_report(notary, Report::Called(false)));
        assert!(grid.run_until(MINUTE, |grid| grid.activity().cut_off_notaries.len() == notaries));
        let course = follow(&mut grid, job, |_| {});
        assert!(course.took < 10 * MINUTE && course.longest_pause < 4 * MINUTE, "{notaries}: {course:?}");
    }
}

#[test]
fn a_standstill_outlasts_leaders_that_each_last_less_than_the_patience() {
    for term_s in [15, 45] {
        let course = firewalled(8, 1 << 40, Duration::from_secs(term_s));
        assert!(course.alarms > 0 && course.took < 12 * MINUTE, "terms of {term_s} s: {course:?}");
    }
}

#[test]
fn slow_lines_raise_few_alarms() {
    let home = MachineModel { cores: 1, ..MachineModel::HOME };
    for (down_mbit, up_mbit) in [(10.0, 0.1), (1.0, 0.25), (0.25, 0.25)] {
        let mut grid = grid(20, MachineModel { down_mbit, up_mbit, ..home });
        let job = grid.submit(tidewater_job(2e9, 80, 80, 80).with_audit_rate(0.0));
        let course = follow(&mut grid, job, |_| {});
        assert!(course.alarms <= 3 && course.most_steps <= 1, "{down_mbit}/{up_mbit}: {course:?}");
    }
}

#[test]
fn kernels_of_an_hour_raise_no_alarm() {
    let sealed = tidewater_job(1e8, 8, 8, 8).with_tasks_of(3600, 0..2);
    for model in [sealed.clone(), sealed.with_proof_method(ProofMethod::FullAudit(1))] {
        let mut grid = grid(8, MachineModel::HOME);
        let job = grid.submit(model);
        assert_eq!(follow(&mut grid, job, |_| {}).alarms, 0);
    }
}

#[test]
fn an_upload_that_pauses_for_many_minutes_raises_no_alarm() {
    let mut grid = grid(8, MachineModel::HOME);
    let job = grid.open_upload(tidewater_job(1e8, 4, 8, 8));
    for part in 0..4 {
        grid.save_parts(job, [part]);
        grid.run_for(10 * MINUTE);
    }
    grid.acknowledge(job);
    assert_eq!((follow(&mut grid, job, |_| {}).alarms, grid.totals().rescues), (0, 0));
}

#[test]
fn a_hostile_worker_brings_on_no_step_that_ends_the_work_of_others() {
    for (name, behaviour) in assay_sim::ATTACKS {
        let machine = MachineModel { disk_bytes: 10_000_000, ..MachineModel::HOME };
        let mut grid = grid(5, machine);
        let hostile = grid.add_worker(MachineModel { cores: 64, ..machine }, behaviour);
        let job = grid.submit(tidewater_job(2e8, 32, 64, 64));
        grid.send_report(hostile, Report::DiskLimit(1 << 40));
        print!("{name}: ");
        let course = follow(&mut grid, job, |_| {});
        assert!(course.most_steps <= 1, "{name}: {course:?}");
    }
}

/// The fleet and the job of `journal/runs/twenty-terabytes.md`, or one part in so many of each. The input is 3% larger than was declared, and
/// some of the workers are lost when the last mappers are due.
fn twenty_terabytes(one_in: u32, lost_one_in: usize) -> Course {
    let second = Duration::from_secs(1);
    let mut grid =
        Sim::new(1, Timing { tick: second, heartbeat: second, chunk: second, ..Timing::default() });
    let machine = MachineModel {
        cores: 3,
        down_mbit: 2000.0,
        up_mbit: 2000.0,
        disk_bytes: 22_000_000_000,
        ..MachineModel::HOME
    };
    (0..322 / one_in)
        .for_each(|_| _ = grid.add_notary(MachineModel { cores: 1, disk_bytes: 5_000_000_000, ..machine }));
    (0..175 / one_in).for_each(|_| _ = grid.add_worker(machine, Behaviour::Honest));
    grid.step();
    let (mappers, reducers) = (3200 / one_in, 3840 / one_in);
    let mut model =
        tidewater_job(9.5e12 / f64::from(one_in), mappers, reducers, 4 * reducers).sealed_jointly();
    model.stages[0].forward_bytes = 4_823_000_000_000 / u64::from(one_in);
    let sizes = [model.input_bytes / u64::from(mappers), model.input_bytes / 100 * 97];
    let job = grid.open_upload(JobModel { parts: mappers, ..model });
    for part in 0..97 {
        grid.extend(job, mappers * part / 100..mappers * (part + 1) / 100, sizes);
        grid.run_for(6 * second);
    }
    grid.run_for(2 * MINUTE);
    grid.acknowledge(job);
    grid.workers().into_iter().step_by(lost_one_in).for_each(|who| grid.kill(who, true));
    follow(&mut grid, job, |_| {})
}

/// The patches in `planted` put back the causes of that job's stalls. It must then need the rule of progress, and still end.
/// With `ASSAY_FULL_SIZE` set it is the whole job, which takes over ten minutes.
#[test]
fn a_fifth_of_twenty_terabytes_on_tight_disks_never_stands_still() {
    let one_in = if std::env::var_os("ASSAY_FULL_SIZE").is_some() { 1 } else { 5 };
    for course in [5, 2].map(|lost_one_in| twenty_terabytes(one_in, lost_one_in)) {
        assert!(course.longest_pause < 15 * MINUTE, "{course:?}");
        assert_eq!(course.alarms, 0, "it took the rule of progress");
    }
}

#[test]
fn two_silent_workers_of_twelve_cost_seconds_on_disks_of_any_size() {
    for disk_bytes in [300_000, 600_000, 1_000_000, 1_500_000, 3_000_000, 6_000_000, 100_000_000] {
        let [calm, silenced] = [Behaviour::Honest, Behaviour::Stalls].map(|behaviour| {
            let machine = MachineModel { disk_bytes, cores: 1, ..MachineModel::HOME };
            let mut grid = grid(10, machine);
            (0..2).for_each(|_| _ = grid.add_worker(machine, behaviour));
            let job = grid.submit(tidewater_job(3e7, 48, 96, 96).sealed_jointly());
            follow(&mut grid, job, |_| {}).took
        });
        assert!(silenced < calm + MINUTE / 3, "{disk_bytes} bytes: {silenced:?}, and not {calm:?}");
    }
}

/// A job of 500 reducers, on three workers of which one withholds.
fn withheld_in_passes(seed: u64, notaries: usize, cores: u32, disk_bytes: u64) -> Course {
    let mut grid = Sim::new(seed, Timing { tick: Duration::from_millis(200), ..Timing::default() });
    (0..notaries).for_each(|_| _ = grid.add_notary(MachineModel { cores: 3, ..MachineModel::NOTARY }));
    let machine = MachineModel { disk_bytes, cores, ..MachineModel::HOME };
    for behaviour in [Behaviour::Honest, Behaviour::Honest, Behaviour::Withholds] {
        grid.add_worker(machine, behaviour);
    }
    let job = grid.submit(tidewater_job(1.2e7, 24, 500, 500).sealed_jointly());
    follow(&mut grid, job, |_| {})
}

#[test]
fn a_withholder_among_three_never_stops_a_job_of_many_reducers_in_passes() {
    for seed in 0..8 {
        let course = withheld_in_passes(seed, 1, 1, 2_400_000 + seed * 150_000);
        assert!(course.longest_pause < MINUTE / 3 && course.alarms == 0, "seed {seed}: {course:?}");
    }
}

/// The reducers that wait for its mappers run late, and fill the disks on which those would be made again.
#[test]
fn nor_does_it_on_disks_that_late_reducers_fill() {
    for (seed, notaries, disk_bytes) in [(100, 1, 1_500_000), (160, 1, 1_506_000), (102, 3, 1_580_000)] {
        let course = withheld_in_passes(seed, notaries, 1, disk_bytes);
        assert!(course.longest_pause < MINUTE / 3 && course.alarms == 0, "seed {seed}: {course:?}");
    }
}
