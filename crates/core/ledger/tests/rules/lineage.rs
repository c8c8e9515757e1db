//! What a conviction or a replaced output invalidates, and what it leaves alone.

use super::*;
use OutputStatus::{Current, Stale, Void};

const REDUCERS: [TaskId; 2] = [TaskId::new(1, 0), TaskId::new(1, 1)];

/// One mapper, and two reducers that are proven by `proof_method`.
fn shuffle(mapper: ProofMethod, proof_method: ProofMethod) -> Grid {
    Grid::running(chain(&[(1, Edge::FanIn, mapper), (2, Edge::AllToAll, proof_method)]))
}

#[test]
fn only_the_readers_of_a_changed_piece_are_redone_and_none_is_convicted_for_it() {
    let mut grid = shuffle(ProofMethod::NextSeal, ProofMethod::Seal);
    grid.write(0, FIRST, &[TRUTH, LIE]);
    grid.answer(1, REDUCERS[0], TRUTH);
    grid.answer(2, REDUCERS[1], LIE);
    grid.write(NOTARY, FIRST, &[TRUTH, TRUTH]);
    assert_eq!(REDUCERS.map(|id| grid.task(id).status), [Current, Stale]);

    REDUCERS.into_iter().for_each(|id| _ = grid.adjudicate(id, TRUTH));
    assert_eq!(grid.convicted(), [node(0)]);
    let taint = &grid.job().taints[0];
    assert_eq!((&taint.tainted[..], &taint.sample[..]), (&[1, 1][..], &[FIRST, REDUCERS[1]][..]));
}

#[test]
fn a_dissent_that_never_became_an_output_is_forgotten_when_its_input_changes() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    // A false input makes an honest worker's output too large.
    let answer = grid.signed_table(1, LAST, PieceTable(vec![PieceRef::of(&[0; 10])]));
    grid.deliver(answer);
    assert!(grid.task(LAST).disputed);
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.task(LAST).status, OutputStatus::Uncommitted);
    grid.adjudicate(LAST, TRUTH);
    assert_eq!(grid.convicted(), [node(0)]);
}

#[test]
fn an_output_that_is_sealed_against_the_input_survives_a_change_to_its_mapper() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, LIE);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    grid.adjudicate(FIRST, TRUTH);
    assert!(grid.finalizes());
}

#[test]
fn a_conviction_voids_only_the_outputs_that_nobody_else_has_confirmed() {
    let mut grid = Grid::running(chain(&[(6, Edge::FanIn, ProofMethod::Seal)]));
    let tasks = [0, 1, 2, 3, 4, 5].map(|index| TaskId::new(0, index));
    let [alone, co_signed, adjudicated, sealed, audited, lie] = tasks;
    for task in [alone, co_signed, adjudicated, sealed] {
        grid.answer(0, task, TRUTH);
    }
    grid.draw(alone, TRUTH, &[2]);
    grid.answer(1, co_signed, TRUTH);
    grid.adjudicate(adjudicated, TRUTH);
    grid.seal_task(sealed, true);
    grid.answer(1, audited, TRUTH);
    grid.draw(audited, TRUTH, &[0, 2]);
    grid.answer(0, lie, LIE);

    grid.adjudicate(lie, TRUTH);
    assert_eq!(tasks.map(|id| grid.task(id).status), [Void, Current, Current, Current, Current, Current]);
    assert!(tasks.iter().all(|&id| !grid.task(id).involves(AccountId(0))));
    assert!(grid.task(co_signed).involves(AccountId(1)) && grid.task(alone).auditors.is_empty());
    assert_eq!(
        (&grid.task(audited).auditors[..], grid.job().auditors_owed(audited)),
        (&[AccountId(2)][..], Some(1))
    );
    let taints = Vec::from_iter(grid.job().taints.iter().map(|it| (it.conviction, it.tainted[0], it.spared)));
    assert_eq!(taints, [(0, 2, 3)]);
}

#[test]
fn a_void_output_that_comes_back_the_same_keeps_its_readers_and_its_place_in_the_store() {
    let mut grid = Grid::running(chain(&[(2, Edge::FanIn, ProofMethod::NotaryRun); 2]));
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.find(FIRST, Finding::Persisted { root: table(TRUTH).root() });
    grid.answer(0, TaskId::new(0, 1), LIE);
    grid.adjudicate(TaskId::new(0, 1), TRUTH);
    assert_eq!(grid.task(FIRST).status, Void);
    grid.answer(2, FIRST, TRUTH);
    assert_eq!(
        (grid.task(LAST).status, grid.task(FIRST).stored, grid.task(FIRST).retries),
        (Current, true, 1)
    );
}

#[test]
fn a_dispute_outlives_the_output_that_it_was_about() {
    let mut grid = Grid::new(ProofMethod::FullAudit(0), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, FIRST, LIE);
    grid.answer(0, LAST, LIE);
    grid.adjudicate(LAST, TRUTH);
    grid.answer(2, FIRST, TRUTH);
    assert!(grid.task(FIRST).disputed);
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.convicted(), [node(0), node(1)]);
}

#[test]
fn a_notarys_run_no_longer_counts_once_its_input_has_changed() {
    let mut grid = shuffle(ProofMethod::NotaryRun, ProofMethod::NotaryRun);
    grid.write(0, FIRST, &[TRUTH, LIE]);
    REDUCERS.into_iter().for_each(|id| _ = grid.adjudicate(id, TRUTH));
    grid.write(NOTARY, FIRST, &[TRUTH, TRUTH]);
    assert_eq!(REDUCERS.map(|id| grid.task(id).proven), [true, false]);
    grid.answer(1, REDUCERS[1], LIE);
    assert!(!grid.task(REDUCERS[1]).proven);
}

/// A user's job, whose mapper is found out while its reducer runs on the false piece. The reducer has `answered` by then, or
/// does so afterwards.
fn mapper_is_replaced_under_its_reducer(answered: bool) -> Grid {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, LIE);
    let answer = grid.signed(1, LAST, TRUTH);
    if answered {
        grid.deliver(answer.clone());
    }
    grid.adjudicate(FIRST, TRUTH);
    if !answered {
        assert_eq!(grid.deliver(answer), Outcome::Done);
    }
    assert!(grid.task(LAST).is_readable() && grid.task(LAST).signers.is_empty() && !grid.task(LAST).proven);
    grid
}

#[test]
fn a_reducer_that_read_a_replaced_piece_is_not_redone_if_its_seal_holds() {
    for answered in [false, true] {
        let mut grid = mapper_is_replaced_under_its_reducer(answered);
        assert!(!grid.job().is_cleared(LAST), "the next stage would read what may be a free lie");
        grid.seal_task(LAST, true);
        assert!(grid.job().is_cleared(LAST));
        assert_eq!((grid.task(LAST).proven, grid.job().counts(1).recomputed), (true, 0));
    }
}

#[test]
fn a_reducer_that_read_a_replaced_piece_is_redone_by_a_worker_and_not_blamed_if_its_seal_breaks() {
    for answered in [false, true] {
        let mut grid = mapper_is_replaced_under_its_reducer(answered);
        grid.seal_task(LAST, false);
        assert_eq!(
            (grid.task(LAST).status, grid.task(LAST).seal),
            (OutputStatus::Stale, SealState::Unchecked)
        );
        let mut again = grid.signed(2, LAST, LIE);
        again.commitment.body.manifest = Hash([1; 32]);
        assert_eq!(grid.deliver(again), Outcome::Stale, "a liar could try for ever, and never be convicted");
        assert_eq!(grid.convicted(), [node(0)]);
    }
}

#[test]
fn an_answer_for_other_inputs_is_not_left_to_its_seal_unless_a_mapper_was_replaced() {
    let mut grid = Grid::users(ProofMethod::NextSeal);
    grid.answer(0, FIRST, TRUTH);
    let mut answer = grid.signed(1, LAST, LIE);
    answer.commitment.body.manifest = Hash([1; 32]);
    assert_eq!(grid.deliver(answer), Outcome::Stale);
}

/// Every coordinator applies the answer. A walk from the first reader to each of the others takes two billion steps.
#[test]
fn an_answer_that_changes_the_most_pieces_possible_does_not_hold_up_the_log() {
    use std::time::{Duration, Instant};

    use assay_dataflow::PIECES_PER_TASK_MAX as READERS;
    use assay_protocol::TableAck;

    let stored = |grid: &mut Grid, who, variant, changed| {
        let (mut answer, root) = (grid.signed(who, FIRST, variant), table(variant).root());
        let body = TableAck { job: JOB, root, pieces: READERS, bytes: 9, witness_bytes: 0, changed };
        let ack = Signed { body, signer: node(NOTARY), signature: [Hash([0; 32]); 2] };
        answer.table = TableLocation::Stored(ack.into());
        answer
    };
    #[allow(clippy::disallowed_methods, reason = "only the time tells the two apart")]
    let replace = || {
        let stages = [(1, Edge::FanIn, ProofMethod::NextSeal), (READERS, Edge::AllToAll, ProofMethod::Seal)];
        let (mut grid, readers) =
            (Grid::running(chain(&stages)), [0, READERS - 1].map(|at| TaskId::new(1, at)));
        let lie = stored(&mut grid, 0, LIE, None);
        assert_eq!(grid.deliver(lie), Outcome::Done);
        readers.into_iter().for_each(|id| _ = grid.answer(1, id, LIE));
        let truth = stored(&mut grid, NOTARY, TRUTH, Some((table(LIE).root(), (0..READERS).collect())));
        let began = Instant::now();
        assert_eq!(grid.deliver(truth), Outcome::Done);
        let took = began.elapsed();
        assert_eq!(readers.map(|id| grid.task(id).status), [Stale, Stale]);
        took
    };
    // It takes milliseconds, and a busy machine does not interrupt each of five tries.
    let quickest = (0..5).map(|_| replace()).min().unwrap();
    assert!(quickest < Duration::from_millis(200), "{quickest:?}");
}
