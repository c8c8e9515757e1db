//! Which holders a reader is told of.

use super::*;

/// Runs a job, and returns the holders that each attempt at a stage's kind of attempt was first told of.
fn holders_listed(grid: &mut Sim, model: JobModel, stage: u8, kind: AttemptKind) -> Vec<Vec<NodeId>> {
    let (job, mut listed) = (grid.submit(model), BTreeMap::new());
    wait(grid, |grid| {
        for it in grid.assignments().filter(|it| (it.task.stage, it.kind) == (stage, kind)) {
            let holders = it.sources.iter().flat_map(|source| &source.holders);
            listed.entry(it.attempt).or_insert_with(|| holders.map(|holder| holder.id).collect());
        }
        grid.job(job).ending.is_some()
    });
    listed.into_values().collect()
}

#[test]
fn a_notary_is_listed_before_a_worker_only_if_that_is_busy() {
    // Graph tasks last long enough for a notary to have sealed their tables.
    let notary_first = |(bases, graph_s)| {
        let mut grid = grid(40);
        let mut model = tidewater_job(bases, 80, 80, 160).with_audit_rate(0.3);
        model.stages[2].run_cpu_s = graph_s;
        let listed = holders_listed(&mut grid, model, 2, AttemptKind::Audit);
        let is_notary = |id: &NodeId| (0..3).any(|notary| grid.id_of(notary) == *id);
        let with_notary: Vec<_> = listed.iter().filter(|holders| holders.iter().any(is_notary)).collect();
        with_notary.iter().filter(|holders| is_notary(&holders[0])).count() as f64 / with_notary.len() as f64
    };
    let [idle, busy] = [(1e7, 160.0), (2e10, 1600.0)].map(notary_first);
    assert!(idle == 0.0 && busy > 0.3, "{idle} and {busy}");
}

#[test]
fn readers_of_tiny_pieces_are_not_told_of_auditors_outside_the_shuffle() {
    let mut model = tidewater_job(2e7, 300, 300, 300).with_audit_rate(1.0);
    model.stages[0].run_cpu_s = 100.0;
    let listed = holders_listed(&mut grid(1000), model, 1, AttemptKind::Produce);
    let holders: BTreeSet<_> = listed.into_iter().flatten().collect();
    assert!(holders.len() < 80, "{}", holders.len());
}

#[test]
fn workers_serve_no_input_while_the_shuffle_needs_their_uplinks() {
    let listed = holders_listed(&mut grid(4), job(4e9, 40, 20).with_audit_rate(1.0), 0, AttemptKind::Audit);
    assert!(listed.iter().filter(|holders| holders.is_empty()).count() >= 30, "{listed:?}");
}

#[test]
fn an_auditor_gets_its_input_from_the_producer_when_that_is_idle() {
    let mut grid = grid(40);
    let mut model = job(1e9, 10, 1).with_proof_method(ProofMethod::FullAudit(1));
    (model.stages[0].forward_bytes, model.stages[1].edge) = (10_000, Edge::FanIn);
    let input_bytes = model.input_bytes;
    run(&mut grid, model);
    assert!(grid.totals().input_bytes_from_notaries < input_bytes * 5 / 4, "{:?}", grid.totals());
}
