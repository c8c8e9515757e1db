//! Which answers are recorded, and which may become a task's output.

use assay_protocol::TableAck;

use super::*;

/// A mapper with five readers, so that its table is too long for the ledger.
fn wide() -> Grid {
    Grid::running(chain(&[
        (1, Edge::FanIn, ProofMethod::NotaryRun),
        (5, Edge::FanOut, ProofMethod::NotaryRun),
    ]))
}

/// An answer for [`FIRST`] whose table is in the store. `edit` changes the notary's acknowledgement.
fn stored(grid: &mut Grid, who: u8, variant: u8, edit: impl FnOnce(&mut TableAck)) -> Outcome {
    let mut answer = grid.signed(who, FIRST, variant);
    let mut body = TableAck {
        job: JOB,
        root: table(variant).root(),
        pieces: 5,
        bytes: 9,
        witness_bytes: 0,
        changed: None,
    };
    edit(&mut body);
    let ack = Signed { body, signer: node(NOTARY), signature: [Hash([0; 32]); 2] };
    answer.table = TableLocation::Stored(ack.into());
    grid.deliver(answer)
}

#[test]
fn an_answer_for_another_program_or_other_inputs_is_no_evidence() {
    let edits: [fn(&mut Commitment); 2] = [|it| it.program = Hash([1; 32]), |it| it.manifest = Hash([1; 32])];
    for edit in edits {
        let mut grid = Grid::sealed();
        grid.answer(0, FIRST, TRUTH);
        for who in [1, NOTARY] {
            let mut answer = grid.signed(who, FIRST, LIE);
            edit(&mut answer.commitment.body);
            assert_eq!(grid.deliver(answer), Outcome::Stale);
        }
        grid.adjudicate(FIRST, TRUTH);
        assert_eq!(grid.convicted(), []);
    }
}

#[test]
fn an_auditors_answer_that_is_logged_twice_counts_once() {
    let mut grid = Grid::new(ProofMethod::FullAudit(2), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.draw(FIRST, LIE, &[1, 2]);
    let answer = grid.signed(1, FIRST, LIE);
    assert_eq!([grid.deliver(answer.clone()), grid.deliver(answer)], [Outcome::Done, Outcome::Done]);
    assert_eq!((grid.task(FIRST).signers.len(), grid.task(FIRST).proven), (2, false));
    let progress = grid.job().progress;
    assert_eq!((progress.runs, progress.audits, progress.regenerated), (2, 1, 0));
}

#[test]
fn undrawn_signers_are_bounded_and_cannot_crowd_out_an_auditor() {
    let mut grid = Grid::new(ProofMethod::FullAudit(1), ProofMethod::NotaryRun);
    grid.answer(0, FIRST, LIE);
    grid.draw(FIRST, LIE, &[1]);
    (0..20).for_each(|_| _ = grid.answer(2, FIRST, LIE));
    assert_eq!((grid.task(FIRST).signers.len(), grid.task(FIRST).proven), (1 + 8, false));
    grid.answer(1, FIRST, LIE);
    assert!(grid.task(FIRST).proven);
}

#[test]
fn a_rejection_is_never_read_audited_or_proven() {
    let mut grid = Grid::new(ProofMethod::FullAudit(0), ProofMethod::NotaryRun);
    grid.reject(0, FIRST);
    assert!(grid.task(FIRST).is_rejection() && !grid.task(FIRST).is_readable());
    assert_eq!((grid.job().auditors_owed(FIRST), grid.job().manifest(LAST)), (None, None));
    assert_eq!((grid.task(FIRST).proven, grid.task(FIRST).seal), (false, SealState::Unchecked));

    grid.adjudicate(FIRST, TRUTH);
    assert_eq!((grid.convicted(), grid.task(FIRST).is_rejection()), (vec![node(0)], false));
}

#[test]
fn a_rejection_in_a_sealed_stage_breaks_its_seal() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    grid.reject(1, LAST);
    assert_eq!(grid.task(LAST).seal, SealState::Broken);
}

#[test]
fn an_output_needs_one_piece_for_each_reader_and_may_just_reach_its_stages_limit() {
    let of_size = |bytes| PieceTable(vec![PieceRef { hash: Hash([0; 32]), bytes }]);
    for (table, fits) in [(of_size(9), true), (of_size(10), false), (pieces(&[0, 0]), false)] {
        let mut grid = Grid::sealed();
        let answer = grid.signed_table(0, FIRST, table);
        grid.deliver(answer);
        assert_eq!((grid.task(FIRST).is_readable(), grid.task(FIRST).disputed), (fits, !fits));
    }
}

#[test]
fn an_empty_piece_with_the_hash_of_other_bytes_opens_a_dispute_and_convicts() {
    let mut grid = Grid::sealed();
    let answer =
        grid.signed_table(0, FIRST, PieceTable(vec![PieceRef { bytes: 0, ..PieceRef::of(b"other") }]));
    grid.deliver(answer);
    assert!(grid.task(FIRST).disputed && !grid.task(FIRST).is_readable());
    let answer = grid.signed_table(NOTARY, FIRST, PieceTable(vec![PieceRef::of(&[])]));
    grid.deliver(answer);
    assert_eq!((grid.task(FIRST).is_readable(), grid.convicted()), (true, vec![node(0)]));
}

#[test]
fn a_long_table_counts_only_with_a_notarys_acknowledgement_of_that_very_table() {
    let mut grid = wide();
    assert_eq!(grid.write(0, FIRST, &[0; 5]), Outcome::Stale, "it is too long to be inline");
    let unrelated: [fn(&mut TableAck); 3] =
        [|ack| ack.job = JobId(2), |ack| ack.root = table(LIE).root(), |ack| ack.pieces = 4];
    for edit in unrelated {
        assert_eq!(stored(&mut grid, 0, TRUTH, edit), Outcome::Stale);
    }
    stored(&mut grid, 0, LIE, |ack| ack.pieces = 6);
    assert!(grid.task(FIRST).disputed && !grid.task(FIRST).is_readable());
    stored(&mut grid, NOTARY, TRUTH, |_| {});
    assert_eq!((grid.task(FIRST).root(), grid.convicted()), (Some(table(TRUTH).root()), vec![node(0)]));
}

#[test]
fn a_long_table_replaces_another_only_if_it_was_compared_with_that_one() {
    let mut grid = wide();
    stored(&mut grid, 0, LIE, |_| {});
    let readers = [0, 1].map(|index| TaskId::new(1, index));
    readers.iter().for_each(|&reader| _ = grid.answer(1, reader, LIE));
    for changed in [None, Some((table(7).root(), vec![]))] {
        assert_eq!(stored(&mut grid, NOTARY, TRUTH, |ack| ack.changed = changed), Outcome::Stale);
    }
    stored(&mut grid, NOTARY, TRUTH, |ack| ack.changed = Some((table(LIE).root(), vec![1])));
    assert_eq!(readers.map(|id| grid.task(id).status), [OutputStatus::Current, OutputStatus::Stale]);
}

#[test]
fn a_notary_may_confirm_an_output_without_showing_its_table() {
    let mut grid = Grid::sealed();
    grid.answer(0, FIRST, TRUTH);
    for (variant, outcome) in [(LIE, Outcome::Stale), (TRUTH, Outcome::Done)] {
        let mut answer = grid.signed(NOTARY, FIRST, variant);
        answer.table = TableLocation::Omitted;
        assert_eq!(grid.deliver(answer), outcome);
    }
    assert_eq!((grid.task(FIRST).adjudicated, grid.convicted()), (true, vec![]));
}

#[test]
fn a_jobs_phase_and_totals_follow_its_answers() {
    let mut grid = Grid::sealed();
    assert_eq!(grid.job().phase, Phase::Accepted);
    grid.answer(0, FIRST, LIE);
    assert_eq!(grid.job().phase, Phase::Running);
    grid.answer(1, LAST, LIE);
    grid.adjudicate(FIRST, TRUTH);
    assert_eq!(grid.job().phase, Phase::Verifying);
    let answer = grid.signed(2, FIRST, TRUTH);
    grid.apply(Command::Answer { answer, kind: AttemptKind::Restore });

    let (total, first, last) = (grid.job().progress, grid.job().counts(0), grid.job().counts(1));
    assert_eq!([total.committed, total.recomputed, total.regenerated, total.notary_runs], [2, 1, 1, 1]);
    assert_eq!([first.committed, first.recomputed, first.convictions, first.current], [1, 1, 1, 1]);
    assert_eq!([first.bytes, first.held_bytes, last.bytes], [1, 0, 0]);
}
