//! Workers that others cannot connect to.

use assay_protocol::{Passed, Reach, Report};

use super::*;

fn behind(reach: Reach) -> MachineModel {
    MachineModel { reach, ..MachineModel::HOME }
}

fn count(grid: &Sim, kind: AttemptKind) -> usize {
    grid.assigned().iter().filter(|it| it.kind == kind).count()
}

/// What has passed through notaries, over the size of the shuffle.
fn share_passed(grid: &Sim, job: JobId) -> f64 {
    grid.totals().bytes_forwarded as f64 / grid.job(job).counts(0).bytes as f64
}

#[test]
fn a_fleet_with_lines_to_spare_leaves_them_out_of_a_shuffle() {
    let mut grid = grid_of(400, behind(Reach::Punchable));
    add(&mut grid, 50, behind(Reach::Hard));
    grid.run_for(MINUTE);
    run(&mut grid, job(1e10, 100, 100));
    assert_eq!(grid.totals().bytes_forwarded, 0);
}

#[test]
fn a_young_grid_uses_them_on_both_sides_and_passes_on_only_their_pieces() {
    let mut grid = grid_of(10, behind(Reach::Punchable));
    let hard = add(&mut grid, 10, behind(Reach::Hard));
    let job = run(&mut grid, job(4e9, 60, 20));
    assert!(attempts(&grid, job, 1, AttemptKind::Produce).iter().any(|it| hard.contains(&it.who)));
    assert!(mappers_given_to(&grid, job, &hard) >= 20);
    assert!((0.5..0.85).contains(&share_passed(&grid, job)), "{}", share_passed(&grid, job));
    assert_eq!(grid.activity().forwarded_bytes, grid.totals().bytes_forwarded);
}

#[test]
fn no_job_needs_udp_and_each_output_leaves_its_worker_once() {
    let mut grid = grid_of(20, behind(Reach::None));
    let job = run(&mut grid, job(4e9, 60, 20));
    assert!(share_passed(&grid, job) < 1.0 && grid.totals().bytes_between_workers == 0);
    // Summarizing is the notaries' own task.
    assert_eq!((grid.job(job).progress.notary_runs, grid.job(job).progress.regenerated), (1, 0));
}

#[test]
fn three_friends_all_do_their_share_whatever_their_nats() {
    for kinds in [
        [Reach::Punchable, Reach::Hard, Reach::None],
        [Reach::Hard; 3],
        [Reach::Open, Reach::Hard, Reach::Hard],
    ] {
        let mut grid = grid(0);
        let friends = kinds.map(|reach| add(&mut grid, 1, behind(reach))[0]);
        let job = run(&mut grid, job(1e9, 18, 9));
        assert!(friends.iter().all(|&friend| mappers_given_to(&grid, job, &[friend]) >= 3), "{kinds:?}");
        assert_eq!(grid.job(job).progress.notary_runs, 1, "{kinds:?}");
    }
}

/// If it were drawn again, or never drawn, attackers with open lines would be a larger share of the auditors.
#[test]
fn an_auditor_that_cannot_reach_its_inputs_gets_them_from_a_notary() {
    let mut grid = grid_of(10, behind(Reach::Punchable));
    let cut_off = add(&mut grid, 10, behind(Reach::None));
    let mut model = job(1e9, 20, 20).with_proof_method(ProofMethod::FullAudit(2));
    model.stages.truncate(3);
    let job = run(&mut grid, model);
    let audits = attempts(&grid, job, 1, AttemptKind::Audit);
    let by_the_cut_off = audits.iter().filter(|it| cut_off.contains(&it.who)).count();
    assert!((12..30).contains(&by_the_cut_off), "{by_the_cut_off}");
    assert_eq!((audits.len(), grid.job(job).progress.notary_runs), (40, 0));
}

#[test]
fn a_sampled_audit_of_a_sealed_reducer_has_only_its_own_input_passed_through() {
    let mut grid = grid_of(400, behind(Reach::Punchable));
    let cut_off = add(&mut grid, 200, behind(Reach::None));
    grid.run_for(MINUTE);
    let job = run(&mut grid, job(1e9, 20, 20).with_audit_rate(1.0));
    let read_bytes = [
        (0, grid.job(job).input.bytes),
        (1, grid.job(job).counts(0).bytes),
        (2, grid.job(job).counts(1).bytes),
    ]
    .map(|(stage, bytes)| {
        let audits = attempts(&grid, job, stage, AttemptKind::Audit);
        audits.iter().filter(|it| cut_off.contains(&it.who)).count() as u64 * bytes / 20
    });
    let passed = grid.totals().bytes_forwarded;
    assert!((1..=read_bytes.iter().sum()).contains(&passed), "{passed} for {read_bytes:?}");
    assert_eq!(grid.job(job).progress.notary_runs, 1);
}

/// The first table is sealed while most of the shuffle is yet to be sent, as it is where every PC can be dialled.
#[test]
fn requests_that_pass_through_keep_their_readers_order() {
    let mut grid = grid_of(20, behind(Reach::None));
    let job = grid.submit(job(4e9, 60, 80));
    wait(&mut grid, |grid| grid.job(job).counts(1).proven > 0);
    assert!(share_passed(&grid, job) < 0.4, "{}", share_passed(&grid, job));
}

#[test]
fn pieces_pass_through_another_notary_when_one_is_lost() {
    let mut grid = grid_of(20, behind(Reach::None));
    let job = grid.submit(job(4e9, 60, 20));
    wait(&mut grid, |grid| grid.totals().bytes_forwarded > 100_000_000);
    grid.power_off(0, true);
    finish(&mut grid, job);
    assert_eq!(grid.totals().rescues, 0);
}

#[test]
fn a_job_ends_although_the_only_worker_that_seems_connectable_is_not() {
    let mut grid = grid_of(2, behind(Reach::Hard));
    grid.add_worker(behind(Reach::None), Behaviour::FeignsOpenNat);
    grid.step();
    run(&mut grid, job(1e9, 18, 9));
}

#[test]
fn an_inflated_output_does_not_pass_through_a_notary_beyond_its_cap() {
    let mut grid = grid_of(10, behind(Reach::Punchable));
    let liar = grid.add_worker(behind(Reach::None), Behaviour::Inflates);
    grid.step();
    let job = run(&mut grid, job(1e9, 22, 20));
    assert!(mappers_given_to(&grid, job, &[liar]) > 0);
    // So much is believed of any output, and as much again is the least margin. The lie is of 60 GB.
    assert!(grid.totals().bytes_forwarded <= 2 * (64 << 20), "{}", grid.totals().bytes_forwarded);
}

#[test]
fn one_that_leaves_hands_its_outputs_over_through_a_notary() {
    let (mut grid, mut model) = (grid_of(4, behind(Reach::Hard)), job(1e8, 4, 1));
    (model.stages[0].forward_bytes, model.stages[1].edge) = (1 << 20, Edge::FanIn);
    model.stages[0].run_cpu_s = 40.0;
    let job = grid.submit(model.with_proof_method(ProofMethod::FullAudit(0)));
    let leaver = producer(&mut grid, job, FIRST_MAPPER);
    wait(&mut grid, |grid| grid.job(job).task(FIRST_MAPPER).output.is_some());
    grid.ask_to_leave(leaver);
    finish(&mut grid, job);
    assert_eq!((count(&grid, AttemptKind::Copy), grid.job(job).progress.regenerated), (1, 0));
}

#[test]
fn a_notary_that_no_worker_reaches_passes_its_run_on() {
    let mut has_met_it = false;
    for notary in 0..3 {
        let mut grid = grid(16);
        grid.set_behaviour(notary, Behaviour::FeignsOpenNat);
        for liar in grid.workers().into_iter().take(6) {
            grid.set_behaviour(liar, Behaviour::LiesOnce(1, Spread::Rejection));
        }
        let job = run(&mut grid, job(1e8, 48, 16));
        has_met_it |= attempts(&grid, job, 1, AttemptKind::Adjudicate).iter().any(|it| it.who == notary);
        assert!(grid.job(job).progress.regenerated < 48, "{:?}", grid.job(job).progress);
        assert_eq!(grid.totals().rescues, 0);
    }
    assert!(has_met_it);
}

#[test]
fn a_reducer_whose_worker_loses_udp_has_only_its_own_pieces_passed_through() {
    let mut grid = grid_of(32, behind(Reach::Punchable));
    let job = grid.submit(job(4e9, 96, 32));
    let cut_off = producer(&mut grid, job, FIRST_REDUCER);
    grid.set_reach(cut_off, Reach::None);
    finish(&mut grid, job);
    assert!((0.01..0.1).contains(&share_passed(&grid, job)), "{}", share_passed(&grid, job));
}

#[test]
fn a_reducer_whose_dials_fail_before_its_worker_knows_why_has_only_its_own_pieces_passed_through() {
    let mut grid = grid_of(32, behind(Reach::Punchable));
    let job = grid.submit(job(4e9, 96, 32));
    let cut_off = producer(&mut grid, job, FIRST_REDUCER);
    grid.set_machine(cut_off, behind(Reach::None));
    grid.set_behaviour(cut_off, Behaviour::FeignsOpenNat);
    finish(&mut grid, job);
    assert!((0.01..2.0 / 32.0).contains(&share_passed(&grid, job)), "{}", share_passed(&grid, job));
}

#[test]
fn a_reducer_that_says_it_gets_nothing_has_nothing_passed_through() {
    let mut grid = grid_of(32, behind(Reach::Punchable));
    let job = grid.submit(job(4e9, 96, 32));
    let liar = producer(&mut grid, job, FIRST_REDUCER);
    grid.set_behaviour(liar, Behaviour::ClaimsMissing);
    finish(&mut grid, job);
    assert_eq!(grid.totals().bytes_forwarded, 0);
}

#[test]
fn workers_behind_one_carriers_nat_get_each_others_outputs_from_a_notary() {
    for (workers, sharing) in [(6, 6), (40, 30)] {
        let mut grid = grid_of(workers, behind(Reach::Punchable));
        grid.workers().into_iter().take(sharing).for_each(|who| grid.put_behind_carrier(who));
        run(&mut grid, job(2e7, 2 * workers as u32, 2 * workers as u32));
        assert!(grid.now() < MINUTE, "{:?} with {sharing} of {workers}", grid.now());
        assert!(grid.totals().bytes_forwarded > 0);
    }
}

#[test]
fn nothing_passes_for_an_account_beyond_its_cap_and_the_job_still_ends() {
    assert_cap_holds(20, job(4e9, 60, 20));
    assert_cap_holds(64, job(8e9, 128, 64));
}

fn assert_cap_holds(workers: u32, model: JobModel) {
    let mut grid = grid_of(workers as usize - 1, behind(Reach::Punchable));
    let greedy = add(&mut grid, 1, behind(Reach::None))[0];
    let job = grid.submit(model);
    wait(&mut grid, |grid| grid.totals().bytes_forwarded > 0);
    let cap = 16 * grid.job(job).input.bytes / u64::from(workers);
    let mut passed_after_another = |other_bytes| {
        let passed = Passed { job, worker: grid.id_of(greedy), sent_bytes: 0, other_bytes };
        grid.send_report(0, Report::Passed(vec![passed]));
        grid.run_for(MINUTE / 12);
        let before = grid.totals().bytes_forwarded;
        grid.run_for(MINUTE / 12);
        grid.totals().bytes_forwarded - before
    };
    assert!(passed_after_another(cap / 2) > 0);
    passed_after_another(3 * cap);
    let before = grid.totals().bytes_forwarded;
    finish(&mut grid, job);
    // Each notary learns of it with the first bytes that it reports.
    assert!(grid.totals().bytes_forwarded - before < cap / 100);
}

#[test]
fn a_notary_that_no_worker_can_call_gets_no_work_until_one_does() {
    let (mut grid, notary) = (grid(16), 1);
    grid.set_behaviour(notary, Behaviour::FeignsOpenNat);
    let first = grid.submit(job(1e8, 48, 16));
    wait(&mut grid, |grid| grid.assigned().iter().any(|it| it.who == notary));
    grid.send_report(notary, Report::Called(false));
    wait(&mut grid, |grid| grid.activity().cut_off_notaries == [grid.id_of(notary)]);
    let found = grid.now();
    let has_had_work = |grid: &Sim| grid.assigned().iter().any(|it| it.who == notary && it.at > found);
    finish(&mut grid, first);
    assert!(!has_had_work(&grid));

    grid.set_behaviour(notary, Behaviour::Honest);
    grid.run_for(MINUTE / 6);
    run(&mut grid, job(1e8, 48, 16));
    assert!(has_had_work(&grid) && grid.activity().cut_off_notaries.is_empty());
}

#[test]
fn workers_that_ignore_a_notarys_summonses_do_not_get_it_taken_for_cut_off() {
    let mut grid = grid(16);
    grid.workers().into_iter().take(2).for_each(|who| grid.set_behaviour(who, Behaviour::Withholds));
    for _ in 0..100 {
        grid.send_report(0, Report::Called(false));
        assert!(!grid.run_until(MINUTE / 60, |grid| !grid.activity().cut_off_notaries.is_empty()));
    }
}

/// The whole of that output would take over ten minutes to send.
#[test]
fn a_late_reducer_does_not_wait_for_a_whole_mapper_to_be_sent() {
    let mut grid = grid_of(60, behind(Reach::Punchable));
    let job = grid.submit(job(2e10, 8, 7));
    wait(&mut grid, |grid| grid.job(job).counts(1).current == 7);
    let signer = |grid: &Sim, task| grid.job(job).task(task).signers[0].commitment.signer;
    let holder =
        |grid: &Sim, task| grid.workers().into_iter().find(|&it| grid.id_of(it) == signer(grid, task));
    let last = (0..7).map(|at| TaskId::new(1, at)).find(|&it| !grid.job(job).task(it).proven).unwrap();
    let [of_mapper, of_table] = [FIRST_MAPPER, last].map(|task| holder(&grid, task).unwrap());
    grid.set_reach(of_mapper, Reach::Hard);
    grid.kill(of_table, true);
    let began = grid.now();
    finish(&mut grid, job);
    assert!(grid.now() - began < 10 * MINUTE && grid.totals().rescues == 0, "{:?}", grid.now() - began);
}

/// Three notaries with 30 MB each, for a shuffle of 134 MB.
fn small_notaries(reach: Reach) -> Sim {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel { disk_bytes: 30_000_000, ..MachineModel::NOTARY }));
    add(&mut grid, 12, behind(reach));
    grid
}

#[track_caller]
fn assert_shuffle_passes_through(grid: &mut Sim) {
    let job = grid.submit(job(2e8, 96, 12));
    let has_ended = grid.run_until(2 * MINUTE, |grid| grid.job(job).ending.is_some());
    assert!(has_ended && grid.is_right(job) && share_passed(grid, job) > 0.8);
}

#[test]
fn small_notaries_pass_on_the_shuffle_of_workers_behind_one_carriers_nat() {
    let mut grid = small_notaries(Reach::Punchable);
    grid.workers().into_iter().for_each(|who| grid.put_behind_carrier(who));
    assert_shuffle_passes_through(&mut grid);
}

#[test]
fn small_notaries_pass_on_the_shuffle_of_workers_that_nobody_can_connect_to() {
    assert_shuffle_passes_through(&mut small_notaries(Reach::None));
}

/// Two workers have room for few reducers at a time.
#[test]
fn reducers_that_begin_later_have_no_piece_passed_through_twice() {
    let mut grid = Sim::new(1, Timing { tick: Duration::from_millis(100), ..Timing::default() });
    (0..3).for_each(|_| _ = grid.add_notary(MachineModel { disk_bytes: 30_000_000, ..MachineModel::NOTARY }));
    add(&mut grid, 2, MachineModel { cores: 1, ..behind(Reach::None) });
    let job = grid.submit(job(2e8, 96, 256));
    grid.run_until(HOUR, |grid| grid.job(job).ending.is_some());
    assert!(grid.is_right(job) && share_passed(&grid, job) < 1.0, "{:?}", grid.activity());
}

#[test]
fn two_firewalled_pcs_of_eight_cost_well_under_twice_as_much_as_two_that_are_switched_off() {
    let faults: [fn(&mut Sim, NodeIndex); 2] = [
        |grid, who| grid.power_off(who, true),
        |grid, who| grid.set_behaviour(who, Behaviour::MovesNoPieces),
    ];
    let [switched_off, firewalled] = faults.map(|fault| {
        let mut grid = grid_of(8, MachineModel { cores: 1, ..MachineModel::HOME });
        let job = grid.submit(job(8e8, 40, 48));
        wait(&mut grid, |grid| grid.job(job).counts(1).current >= 2);
        let began = grid.now();
        grid.workers().into_iter().take(2).for_each(|who| fault(&mut grid, who));
        finish(&mut grid, job);
        grid.now() - began
    });
    assert!(firewalled < switched_off * 7 / 4, "{firewalled:?} against {switched_off:?}");
}

#[test]
fn a_job_in_passes_goes_on_without_a_pc_that_moves_no_pieces() {
    let mut grid = grid_of(2, MachineModel { cores: 1, disk_bytes: 10_000_000, ..MachineModel::HOME });
    let job = grid.submit(job(6e7, 32, 70));
    wait(&mut grid, |grid| grid.job(job).counts(2).proven > 0);
    assert!(grid.activity().jobs[&job].stages[0].pass.is_some());
    grid.set_behaviour(grid.workers()[0], Behaviour::MovesNoPieces);
    while grid.job(job).ending.is_none() {
        let proven = grid.job(job).counts(2).proven;
        let has_moved =
            |grid: &Sim| grid.job(job).ending.is_some() || grid.job(job).counts(2).proven > proven;
        assert!(grid.run_until(MINUTE, has_moved), "{:?}", grid.activity());
    }
    assert!(grid.is_right(job));
}
