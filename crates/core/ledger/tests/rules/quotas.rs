//! What a running job is charged for. No worker may choose it.

use super::*;

fn of_sizes(sizes: &[u64]) -> PieceTable {
    PieceTable(sizes.iter().map(|&bytes| PieceRef { hash: Hash([1; 32]), bytes }).collect())
}

#[test]
fn a_stored_output_is_charged_only_once_it_is_proven() {
    let mut grid = Grid::running(with_users_seal(chain(&[(1, Edge::FanIn, ProofMethod::FullAudit(1))])));
    let input_bytes = grid.ledger.charged_bytes(grid.job());
    grid.answer(0, FIRST, TRUTH);
    grid.draw(FIRST, TRUTH, &[1]);
    grid.find(FIRST, Finding::Persisted { root: table(TRUTH).root() });
    assert_eq!(grid.ledger.charged_bytes(grid.job()), input_bytes);
    grid.answer(1, FIRST, TRUTH);
    assert_eq!(grid.ledger.charged_bytes(grid.job()), input_bytes + 1);
}

#[test]
fn a_witness_is_never_charged() {
    let mut pipeline = with_users_seal(chain(&[(1, Edge::FanIn, ProofMethod::Seal)]));
    pipeline.stages[0].extras.push(Extra::Witness);
    let mut grid = Grid::running(pipeline);
    let input_bytes = grid.ledger.charged_bytes(grid.job());
    let answer = grid.signed_table(0, FIRST, of_sizes(&[2, 7]));
    grid.deliver(answer);
    grid.seal_task(FIRST, true);
    assert_eq!(grid.ledger.charged_bytes(grid.job()), input_bytes + 2);
}
