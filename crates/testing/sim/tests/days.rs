//! The ordinary days of a young project cost a job little, and the means against them give a hostile worker no hold on it.

use std::time::Duration;

use assay_protocol::{AttemptKind, Inventory, LargePiece, Report};
use assay_sim::{
    Assigned, Behaviour, Sim,
    days::{Day, Situation},
    profile::tidewater_job,
};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn queued_jobs_end_in_turn_and_no_later_than_if_each_were_submitted_after_the_last() {
    let (mean_wait, queued, in_turn) = Situation::Queue.run(1, 1);
    assert!(mean_wait <= 1.05 && queued.last() <= in_turn.last(), "{queued:?} against {in_turn:?}");
    assert!(queued.ends.is_sorted(), "{queued:?}");
    assert!(queued.eta_errors.share_within_a_quarter > 0.9, "the last one's ETA: {}", queued.eta_errors);
}

#[test]
fn queued_jobs_do_not_meet_each_others_churn() {
    let (mean_wait, queued, in_turn) = Situation::QueueWithChurn.run(1, 1);
    assert!(
        mean_wait <= 1.05 && queued.regenerated <= 2 * in_turn.regenerated,
        "{queued:?} against {in_turn:?}"
    );
}

#[test]
fn a_crowd_that_comes_after_the_mapping_is_used_and_costs_at_most_the_input_again() {
    let (speed_up, crowd, calm) = Situation::Crowd.run(1, 1);
    assert!(speed_up >= 3.0, "{crowd:?} against {calm:?}");
    assert!(crowd.bytes_from_notaries as f64 <= 2.2 * calm.bytes_from_notaries as f64, "{crowd:?}");
}

#[test]
fn pcs_that_reboot_keep_their_work() {
    let (bytes_sent, rough, calm) = Situation::Reboots.run(1, 1);
    assert!(bytes_sent <= 1.3, "{rough:?} against {calm:?}");
}

#[test]
fn a_reducer_goes_back_to_its_pc_after_a_reboot_and_to_another_if_that_stays_away() {
    for comes_back in [true, false] {
        let day = Day::calm(16, 4e8);
        let (mut grid, workers) = grid_with(&day, 16, Behaviour::Honest);
        let job = grid.submit(day.profile.job.clone());
        assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(1).committed >= 8));
        let is_unfinished =
            |it: &&Assigned| it.task.stage == 1 && grid.job(job).task(it.task).output.is_none();
        let &Assigned { who, task, .. } = grid.assigned().iter().find(is_unfinished).unwrap();
        // The leader waits only where it has seen PCs return.
        let other = workers.into_iter().find(|&it| it != who).unwrap();
        grid.kill(other, false);
        grid.step();
        grid.restart(other);
        grid.run_for(SECOND / 2);

        grid.kill(who, false);
        grid.run_for(3 * SECOND);
        if comes_back {
            grid.restart(who);
        }
        grid.run_for(60 * SECOND);
        let mut runs = grid.assigned().iter().filter(|it| it.task == task && it.kind == AttemptKind::Produce);
        assert_eq!(runs.nth(1).map(|it| it.who == who), Some(comes_back));
    }
}

#[test]
fn the_eta_of_a_job_in_passes_is_within_a_quarter() {
    let (_, day, _) = Situation::Disks(50).run(1, 1);
    assert!(day.eta_errors.worst_of_remaining <= 0.25, "{}", day.eta_errors);
}

#[test]
fn one_bucket_with_half_of_the_reads_does_not_decide_the_jobs_time() {
    let (time, hot, even) = Situation::HotBucket.run(1, 1);
    assert!(time <= 1.5, "{hot:?} against {even:?}");
}

/// Sixteen workers, of which the first `hostile` behave so.
fn grid_with(day: &Day, hostile: usize, behaviour: Behaviour) -> (Sim, Vec<usize>) {
    let mut grid = Sim::new(1, day.profile.timing);
    (0..day.profile.notaries).for_each(|_| _ = grid.add_notary(day.profile.notary));
    let add =
        |at| grid.add_worker(day.profile.worker, if at < hostile { behaviour } else { Behaviour::Honest });
    let workers: Vec<_> = (0..day.profile.workers).map(add).collect();
    grid.step();
    (grid, workers[..hostile].to_vec())
}

#[test]
fn a_withholder_gains_little_by_rebooting_again_and_again() {
    let day = Day::calm(16, 1e8);
    let [steady, rebooting @ ..] =
        [None, Some((1, 1)), Some((1, 6)), Some((3, 3)), Some((8, 8))].map(|times| {
            let (mut grid, hostile) = grid_with(&day, 1, Behaviour::Withholds);
            let job = grid.submit(day.profile.job.clone());
            assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed
                == day.profile.job.stages[0].tasks));
            while let Some((up, down)) = times.filter(|_| grid.now() < HOUR && grid.job(job).ending.is_none())
            {
                grid.kill(hostile[0], false);
                grid.run_until(SECOND * down, |grid| grid.is_right(job));
                grid.restart(hostile[0]);
                grid.run_until(SECOND * up, |grid| grid.is_right(job));
            }
            assert!(grid.run_until(HOUR, |grid| grid.is_right(job)) && grid.totals().rescues == 0);
            grid.now()
        });
    assert!(rebooting.iter().all(|&it| it < steady.mul_f64(1.5)), "{rebooting:?} against {steady:?}");
}

#[test]
fn a_few_mappers_that_call_a_reducer_large_send_nothing_to_a_notary() {
    let day = Day::calm(16, 1e8);
    let (mut grid, hostile) = grid_with(&day, 4, Behaviour::Honest);
    let job = grid.submit(day.profile.job.clone());
    let mut told = 0;
    while !grid.is_right(job) {
        assert!(grid.now() < HOUR);
        for &who in &hostile {
            for capability in grid.inventory(who).running {
                let pieces = vec![LargePiece { index: 20, times: u32::MAX }; LargePiece::REPORTED_MAX];
                grid.send_report(who, Report::LargePieces { attempt: capability.body.attempt, pieces });
                told += 1;
            }
        }
        grid.step();
    }
    let by_notaries =
        grid.assigned().iter().filter(|it| it.kind == AttemptKind::Adjudicate && it.task.stage < 3);
    assert!(told > 0 && by_notaries.count() == 0);
}

/// The time of a job whose mappers take a minute. One worker withholds, and from the end of the mapping it does `trick` again and again.
fn time_with_long_mappers(trick: impl Fn(&mut Sim, usize)) -> Duration {
    let day = Day::calm(16, 1e8);
    let (mut grid, hostile) = grid_with(&day, 1, Behaviour::Withholds);
    let job = grid.submit(tidewater_job(1e8, 16, 32, 32).with_tasks_of(60, 0..1));
    assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(0).committed == 16));
    while !grid.is_right(job) {
        assert!(grid.now() < HOUR);
        trick(&mut grid, hostile[0]);
    }
    grid.now()
}

#[test]
fn a_withholder_cannot_cancel_its_outputs_restoration_by_being_away_for_a_moment() {
    let steady = time_with_long_mappers(|grid, _| grid.step());
    let hang_up = |grid: &mut Sim, who, away| {
        grid.kill(who, false);
        grid.run_for(away);
        grid.restart(who);
    };
    let leave_out = |grid: &mut Sim, who, away| {
        grid.send_inventory(who, Inventory { holding: Vec::new(), ..grid.inventory(who) });
        grid.run_for(away);
        grid.send_inventory(who, grid.inventory(who));
    };
    for (name, trick) in [("hang up", &hang_up as &dyn Fn(&mut Sim, _, _)), ("leave out", &leave_out)] {
        for (away, here) in [(1, 1), (1, 6), (1, 30), (5, 10), (40, 1), (40, 5), (40, 45), (100, 1)] {
            let took = time_with_long_mappers(|grid, who| {
                trick(grid, who, SECOND * away);
                grid.run_for(SECOND * here);
            });
            assert!(
                took < steady.mul_f64(1.5),
                "{name} for {away} s in {}: {took:?} against {steady:?}",
                away + here
            );
        }
    }
}

#[test]
fn one_very_fast_line_takes_no_work_from_the_others() {
    let day = Day::calm(16, 4e8);
    let [even, uneven] = [1.0, 1000.0].map(|factor| {
        let (mut grid, _) = grid_with(&day, 0, Behaviour::Honest);
        grid.add_worker(day.profile.worker.with_links_times(factor), Behaviour::Stalls);
        let job = grid.submit(day.profile.job.clone());
        assert!(grid.run_until(HOUR, |grid| grid.is_right(job)));
        (grid.now(), grid.totals().bytes_from_notaries as f64)
    });
    assert!(uneven.0 < even.0.mul_f64(1.25) && uneven.1 < 1.25 * even.1, "{uneven:?} against {even:?}");
}
