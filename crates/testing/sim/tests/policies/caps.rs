//! The caps on what passes through notaries: they stop no honest account, and no other for long.

use assay_protocol::{Passed, Reach, Report};
use assay_sim::StageModel;

use super::*;

const WITHOUT_UDP: MachineModel = MachineModel { reach: Reach::None, ..MachineModel::HOME };

/// A pipeline that reads next to nothing. Each stage has so many tasks, and writes so many megabytes for the next.
pub(super) fn sweep(auditors: u8, stages: &[(Edge, u32, u64)]) -> JobModel {
    let mut model = job(1e6, stages[0].1, 1).with_proof_method(ProofMethod::FullAudit(auditors));
    let (first, extra) = (model.stages[0].clone(), model.stages[2].extra.clone());
    let stage = |&(edge, tasks, megabytes)| StageModel {
        edge,
        tasks,
        forward_bytes: megabytes * 1_000_000,
        ..first.clone()
    };
    model.stages = stages.iter().map(stage).collect();
    model.stages.last_mut().unwrap().extra = extra;
    model
}

#[track_caller]
fn assert_unhindered(workers: usize, model: JobModel) {
    let [dialling, passing] = [MachineModel::HOME, WITHOUT_UDP].map(|machine| {
        let mut grid = grid_of(workers, machine);
        run(&mut grid, model.clone());
        grid.now()
    });
    assert!(passing < dialling * 5 / 4, "{passing:?} against {dialling:?}");
}

#[test]
fn four_accounts_pass_a_shuffle_that_is_far_larger_than_its_input() {
    assert_unhindered(4, sweep(0, &[(Edge::FanIn, 24, 480), (Edge::AllToAll, 24, 0)]));
}

#[test]
fn audits_of_several_shuffles_spend_no_cap() {
    let shuffle = (Edge::AllToAll, 24, 150);
    assert_unhindered(
        12,
        sweep(4, &[(Edge::FanIn, 24, 150), shuffle, shuffle, shuffle, (Edge::AllToAll, 24, 0)]),
    );
}

/// Whether pieces pass between the only two workers, so long after a notary has made this report of one.
fn pass_after(wait: Duration, sent_bytes: u64, other_bytes: u64) -> bool {
    let mut grid = grid_of(2, WITHOUT_UDP);
    let mut model = sweep(0, &[(Edge::FanIn, 2, 20), (Edge::AllToAll, 2, 0)]);
    model.stages[0].run_cpu_s = 2.0 * wait.as_secs_f64();
    let job = grid.submit(model);
    let worker = producer(&mut grid, job, FIRST_MAPPER);
    for notary in 0..3 {
        let passed = Passed { job, worker: grid.id_of(worker), sent_bytes, other_bytes };
        grid.send_report(notary, Report::Passed(vec![passed]));
    }
    grid.run_until(wait + MINUTE / 4, |grid| grid.totals().bytes_forwarded >= 9_000_000)
}

#[test]
fn an_account_that_has_read_too_much_is_stopped_for_ten_minutes() {
    assert_eq!([5, 11].map(|minutes| pass_after(minutes * MINUTE, 0, 1 << 40)), [false, true]);
}

#[test]
fn greedy_readers_do_not_get_their_holder_stopped() {
    assert!(pass_after(MINUTE, 1 << 40, 0));
}
