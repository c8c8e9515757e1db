//! Holders that send very slowly, or claim outputs that are far too large.

use super::*;

#[test]
fn an_output_that_no_notary_can_read_does_not_fail_the_job() {
    let (mut grid, liar) = grid(4, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    grid.crash_seals_on_lies();
    let job = grid.submit(tidewater_job(1e8, 5, 5, 5).with_audit_rate(0.0));
    withstand(&mut grid, job, HOUR, |_| {});
    assert!(grid.is_convicted(liar));
}

/// Its table of about 100 MB would take an hour and more, even if it did not claim to be larger.
#[test]
fn a_table_that_is_sent_very_slowly_is_made_anew_once_the_others_are_sealed() {
    let (mut grid, _) = grid(9, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(2e9, 10, 10, 50).with_audit_rate(0.0));
    withstand(&mut grid, job, HOUR / 2, |_| {});
}

/// Every reducer waits for it.
#[test]
fn a_mapper_that_slows_its_spot_check_is_made_anew_once_the_others_have_passed() {
    let (mut grid, _) = grid(9, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(2e9, 10, 10, 50));
    withstand(&mut grid, job, HOUR / 2, |_| {});
}

#[test]
fn claiming_a_huge_output_buys_no_extra_time() {
    let (mut grid, _) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    withstand(&mut grid, job, 4 * HOUR, |_| {});
}

/// A known bug: see `journal/bugs/lone-claim-slows-a-job.md`.
#[test]
#[should_panic(expected = "one claim has held the job up")]
fn the_size_that_a_stages_only_task_claims_does_not_hold_up_a_job() {
    let [calm, attacked] = [Behaviour::Honest, Behaviour::InflatesSlowly].map(|behaviour| {
        let (mut grid, _) = grid(0, behaviour);
        let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
        grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
        (0..49).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
        withstand(&mut grid, job, HOUR, |_| {});
        grid.now().as_secs_f64()
    });
    assert!(attacked <= 1.5 * calm + 30.0, "one claim has held the job up: {attacked} s, against {calm} s");
}

/// Its inventories list the table again and again, in the hope of cancelling its restoration.
#[test]
fn a_slow_sender_that_was_replaced_cannot_claim_its_table_again() {
    let (mut grid, attacker) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    withstand(&mut grid, job, 2 * HOUR, |grid| grid.send_inventory(attacker, grid.inventory(attacker)));
}

/// Each slow sender in turn restores the table, and must not be waited for any longer than the last. In the end a
/// notary runs the task. It needs one honest worker, to make anew the mapper's output that the attackers hold too.
#[test]
fn slow_senders_that_pass_a_table_on_get_no_longer_for_it() {
    let (mut grid, _) = grid(0, Behaviour::InflatesSlowly);
    let job = grid.submit(tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0));
    grid.run_until(HOUR, |grid| grid.job(job).counts(1).current == 1);
    (0..3).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::InflatesSlowly));
    grid.run_for(5 * HOUR);
    grid.add_worker(MachineModel::HOME, Behaviour::Honest);
    assert!(grid.run_until(HOUR, |grid| grid.job(job).counts(1).proven == 1));
    withstand(&mut grid, job, 4 * HOUR, |_| {});
}

#[test]
fn a_lie_the_size_of_a_disk_is_caught_before_a_notary_takes_it_in() {
    let (mut grid, liar) = grid(0, Behaviour::LiesOnce(1, Spread::Pieces(1)));
    let mut model = tidewater_job(1e8, 1, 1, 5).with_audit_rate(0.0);
    model.stages[1].forward_bytes = 100 * model.input_bytes;
    let job = grid.submit(model);
    grid.run_until(HOUR, |grid| grid.job(job).counts(0).current == 1);
    (0..2).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    assert!(grid.run_until(100 * HOUR, |grid| grid.is_convicted(liar)));
    assert!(grid.totals().bytes_to_notaries < grid.job(job).counts(1).bytes / 10);
    withstand(&mut grid, job, 100 * HOUR, |_| {});
}

/// An earlier design blocked a slow holder for three hours at most, and then cancelled the notary's run that was to
/// replace its output. So a run that took longer never finished.
#[test]
fn a_notary_goes_on_making_an_output_anew_though_its_holder_is_forgiven() {
    let (mut grid, _) = grid(0, Behaviour::Withholds);
    let mut model = tidewater_job(1e8, 1, 5, 5).with_audit_rate(0.0);
    model.stages[0].run_cpu_s = (4 * HOUR).as_secs_f64();
    let (job, mapper) = (grid.submit(model), TaskId::new(0, 0));
    grid.run_until(5 * HOUR, |grid| grid.job(job).counts(0).current == 1);
    (0..2).for_each(|_| _ = grid.add_worker(MachineModel::HOME, Behaviour::Honest));
    withstand(&mut grid, job, 12 * HOUR, |grid| {
        runners_of(grid, mapper, AttemptKind::Restore)
            .into_iter()
            .for_each(|(_, who)| grid.power_off(who, true));
        if grid.workers().len() < 3 {
            grid.add_worker(MachineModel::HOME, Behaviour::Honest);
        }
    });
}
