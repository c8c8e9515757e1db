//! Workers and notaries that run short of disk.

use super::*;

#[test]
fn a_worker_is_given_nothing_that_its_disk_cannot_hold() {
    let mut grid = grid(5);
    add(&mut grid, 5, MachineModel { disk_bytes: 1_000_000, ..MachineModel::HOME });
    run(&mut grid, job(1e9, 20, 20));
    assert_eq!(grid.totals().full_disks, 0);
}

#[test]
fn a_worker_short_of_disk_gives_up_redundant_copies_and_no_others() {
    let mut grid = grid_of(10, MachineModel { disk_bytes: 130_000_000, ..MachineModel::HOME });
    let (job, mut last_held, mut discards) = (grid.submit(job(1e9, 100, 100).with_audit_rate(1.0)), 0, 0);
    wait(&mut grid, |grid| {
        let held: usize = grid.workers().into_iter().map(|who| grid.inventory(who).holding.len()).sum();
        (discards, last_held) = (discards + usize::from(held < last_held), held);
        grid.job(job).counts(1).committed == 100
    });
    finish(&mut grid, job);
    let regenerated = grid.job(job).progress.regenerated;
    assert!(discards > 0 && regenerated < 10, "{discards} and {regenerated}");
}

#[test]
fn audits_that_crowd_the_disks_send_no_task_to_a_notary() {
    for megabytes in [100, 110, 120, 130] {
        let mut grid = grid_of(10, MachineModel { disk_bytes: megabytes * 1_000_000, ..MachineModel::HOME });
        let job = run(&mut grid, job(1e9, 100, 100).with_audit_rate(1.0));
        assert_eq!(grid.job(job).progress.notary_runs, 1, "{megabytes} MB: {:?}", grid.totals());
    }
}

#[test]
fn disks_that_are_full_of_another_jobs_outputs_are_waited_for() {
    let mut grid = grid_of(6, MachineModel { disk_bytes: 200_000_000, ..MachineModel::HOME });
    grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, Behaviour::StallsIn(1)));
    let mut model = job(1e6, 6, 1);
    model.stages[0].forward_bytes = 720_000_000;
    let large = grid.submit(model.with_proof_method(ProofMethod::FullAudit(0)));
    wait(&mut grid, |grid| grid.job(large).counts(0).current == 6);
    grid.workers().into_iter().for_each(|who| grid.set_behaviour(who, Behaviour::GivesUp));
    let small = grid.submit(job(1e6, 1, 1));
    grid.run_for(MINUTE / 2);
    assert!(
        attempts(&grid, small, 0, AttemptKind::Produce).len() > 5
            && attempts(&grid, small, 0, AttemptKind::Adjudicate).is_empty()
    );
}

/// Its length does not show what it unpacks to.
#[test]
fn an_output_that_fills_the_notaries_disks_is_doubted_whatever_its_length_and_none_is_in_an_outage() {
    let is_adjudicated = |times_the_input: u64, fault| {
        let (mut grid, mut model) = (grid_of(3, MachineModel::NOTARY), job(2e7, 1, 1));
        model.stages[1].forward_bytes = times_the_input * model.input_bytes;
        let job = grid.submit(model);
        grid.set_store_fault(Some(fault));
        grid.run_until(HOUR / 2, |grid| !attempts(grid, job, 1, AttemptKind::Adjudicate).is_empty())
    };
    for times in [2, 20] {
        assert!(
            is_adjudicated(times, FailureKind::DiskFull) && !is_adjudicated(times, FailureKind::Unavailable)
        );
    }
}

#[test]
fn a_task_that_fits_on_no_worker_is_run_by_a_notary() {
    let mut grid = grid_of(3, MachineModel { disk_bytes: 1_000_000, ..MachineModel::HOME });
    let job = run(&mut grid, job(1e8, 1, 1));
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Adjudicate).len(), 1);
}

#[test]
fn nobody_is_sent_to_read_an_outsized_output_before_its_auditors_agree() {
    let (mut grid, mut model) = (grid(4), job(1e8, 1, 1));
    model.stages[1].forward_bytes = 100 * model.input_bytes;
    let job = grid.submit(model);
    wait(&mut grid, |grid| !attempts(grid, job, 2, AttemptKind::Produce).is_empty());
    let table = grid.job(job).task(FIRST_REDUCER);
    assert!(table.vouchers() == 3 || table.adjudicated);
    finish(&mut grid, job);
}

#[test]
fn a_task_that_fits_on_no_worker_does_not_try_each_that_has_a_spare_copy() {
    let mut grid = grid_of(24, MachineModel { disk_bytes: 20_000_000, ..MachineModel::HOME });
    let stages = [(Edge::FanIn, 96, 1), (Edge::FanIn, 96, 1), (Edge::FanIn, 1, 45), (Edge::FanOut, 48, 0)];
    let job = run(&mut grid, caps::sweep(0, &stages));
    let tries = attempts(&grid, job, 2, AttemptKind::Produce).len();
    assert!(tries <= 6 && grid.now() < MINUTE / 2, "{tries} tries in {:?}", grid.now());
}

#[test]
fn a_stream_of_later_jobs_does_not_starve_one_whose_mappers_fit_on_no_worker() {
    for (later_bases, at_once) in [(1e8, 1), (1e8, 2), (2e8, 3), (4e8, 3)] {
        let mut grid = grid_of(6, MachineModel { disk_bytes: 100_000_000, ..MachineModel::HOME });
        let (first, mut later) = (grid.submit(job(1e9, 4, 64)), Vec::new());
        while grid.job(first).ending.is_none() {
            later.retain(|&it| grid.job(it).ending.is_none());
            later.extend((later.len() < at_once).then(|| grid.submit(job(later_bases, 40, 40))));
            grid.run_for(MINUTE / 60);
            assert!(grid.now() < 15 * MINUTE, "{at_once} of {later_bases}: {:?}", grid.job(first).progress);
        }
        assert!(grid.is_right(first));
    }
}

/// Uploads 20 splits to 60 workers whose disks are so many hundredths of a mapper's input and output. Returns a minute later.
fn mapped_early_on_disks_of(percent: u64) -> (Sim, JobId) {
    let model = job(2e9, 20, 120);
    let disk_bytes = (model.input_bytes + model.stages[0].forward_bytes) / 20 * percent / 100;
    let mut grid = grid_of(60, MachineModel { disk_bytes, ..MachineModel::HOME });
    let job = grid.open_upload(model);
    grid.save_parts(job, 0..20);
    grid.run_for(MINUTE);
    (grid, job)
}

#[test]
fn mappers_that_have_no_room_for_scratch_run_side_by_side_in_one_pass() {
    let (grid, job) = mapped_early_on_disks_of(130);
    let mappers = grid.activity().jobs[&job].stages[0];
    assert_eq!((mappers.held, mappers.pass, grid.totals().full_disks), (20, None, 0));
}

#[test]
fn a_pass_is_narrowed_during_the_upload_until_a_mapper_fits() {
    let (mut grid, job) = mapped_early_on_disks_of(80);
    assert_eq!(grid.activity().jobs[&job].stages[0].held, 20);
    grid.acknowledge(job);
    finish(&mut grid, job);
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Adjudicate).len(), 0);
}

#[test]
fn mappers_that_fit_on_a_few_disks_only_are_narrowed_for_the_others() {
    let mut grid = grid_of(60, MachineModel { disk_bytes: 70_000_000, ..MachineModel::HOME });
    add(&mut grid, 6, MachineModel { disk_bytes: 140_000_000, ..MachineModel::HOME });
    let job = grid.open_upload(job(2e9, 20, 120));
    grid.save_parts(job, 0..20);
    grid.run_for(MINUTE);
    assert_eq!(grid.activity().jobs[&job].stages[0].held, 20);
}

#[test]
fn a_shuffle_that_is_done_is_not_cut_into_passes_while_the_notaries_are_full() {
    let mut grid = grid(10);
    let job = grid.submit(job(1e8, 8, 8));
    wait(&mut grid, |grid| grid.job(job).counts(1).committed > 0);
    grid.set_store_fault(Some(FailureKind::DiskFull));
    grid.run_for(15 * MINUTE);
    grid.set_store_fault(None);
    finish(&mut grid, job);
    assert_eq!(attempts(&grid, job, 0, AttemptKind::Restore).len(), 0);
}
