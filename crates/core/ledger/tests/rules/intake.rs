//! What a submission may change of the draft for which its parts were tallied.

use super::*;

fn with_reducers(reducers: u32) -> Pipeline {
    chain(&[(1, Edge::FanIn, ProofMethod::NextSeal), (reducers, Edge::AllToAll, ProofMethod::Seal)])
}

/// Uploads for a draft with four reducers, and submits `pipeline`.
fn submit(pipeline: Pipeline, parts: Vec<PieceRef>) -> Grid {
    let mut grid = Grid { ledger: Ledger::default(), attempts: 0 };
    let Command::Open(upload) = open(JOB, 0) else { unreachable!() };
    grid.apply(Command::Open(Upload { draft: with_reducers(4).into(), ..*upload }.into()));
    grid.apply(submission(pipeline, parts));
    grid
}

fn submission(pipeline: Pipeline, parts: Vec<PieceRef>) -> Command {
    let audits = AuditPolicy::Weighted;
    Command::Submit(Submission::bare(JOB, pipeline, parts, audits).into())
}

#[test]
fn a_job_is_refused_unless_the_drafts_tallies_can_seal_it() {
    let is_accepted = |pipeline| submit(pipeline, vec![]).ledger.job(JOB).is_some();
    assert_eq!([4, 2, 3, 8, 0].map(with_reducers).map(is_accepted), [true, true, false, false, false]);
    assert!(!is_accepted(pipeline(ProofMethod::NotaryRun, ProofMethod::NotaryRun)), "it has no sealed stage");
    assert!(!is_accepted(with_users_seal(with_reducers(4))), "it is another program");
    assert!(!is_accepted(Pipeline { parts: 1, ..with_reducers(4) }), "a part is missing");
}

#[test]
fn a_first_stage_answer_must_be_for_the_submitted_parts() {
    let manifest =
        |part| submit(Pipeline { parts: 1, ..with_reducers(4) }, table(part).0).job().manifest(FIRST);
    assert_eq!(manifest(1), Some(assay_protocol::manifest([table(1).root()])));
    assert_ne!(manifest(1), manifest(2));
}

#[test]
fn two_submitters_may_use_the_same_idempotency_key() {
    let mut grid = Grid { ledger: Ledger::default(), attempts: 0 };
    let open_as = |grid: &mut Grid, owner: &str, job| {
        let Command::Open(upload) = open(JobId(job), 0) else { unreachable!() };
        grid.apply(Command::Open(Upload { owner: owner.into(), ..*upload }.into()))
    };
    assert_eq!(open_as(&mut grid, "ada", 1), Outcome::Opened(JobId(1)));
    assert_eq!(open_as(&mut grid, "bob", 2), Outcome::Opened(JobId(2)));
    grid.apply(Command::Abandon(JobId(1)));
    assert_eq!(open_as(&mut grid, "bob", 3), Outcome::Opened(JobId(2)), "a retry must find its own upload");
}

#[test]
fn an_upload_from_several_sources_becomes_a_job_only_with_exactly_their_parts() {
    let mut grid = Grid { ledger: Ledger::default(), attempts: 0 };
    let Command::Open(upload) = open(JOB, 0) else { unreachable!() };
    let (draft, sources) = (with_reducers(4).into(), vec![None; 3]);
    grid.apply(Command::Open(Upload { draft, sources, ..*upload }.into()));
    let finish = |index, parts: &[u8]| {
        let source = assay_ledger::FinishedSource { parts: pieces(parts).0, inputs: Vec::new() };
        Command::FinishSource { upload: JOB, index, source: source.into() }
    };
    let close = |parts: &[u8]| {
        submission(Pipeline { parts: parts.len() as u32, ..with_reducers(4) }, pieces(parts).0)
    };

    assert_eq!(grid.apply(finish(1, &[1, 2])), Outcome::Done);
    assert_eq!(grid.apply(close(&[1, 2])), Outcome::Refused(Refusal::SourcesUnfinished(vec![0, 2])));
    assert_eq!(grid.apply(finish(1, &[1, 2])), Outcome::Done, "a retry changes nothing");
    assert_eq!(grid.apply(finish(1, &[1])), Outcome::Refused(Refusal::SourceDiffers(1)));
    assert!(matches!(grid.apply(finish(3, &[3])), Outcome::Refused(_)));

    // Two sources may well have the same part, and one may be empty.
    assert_eq!([finish(0, &[2]), finish(2, &[])].map(|it| grid.apply(it)), [Outcome::Done, Outcome::Done]);
    for wrong in [&[1, 2][..], &[1, 1, 2], &[1, 2, 2, 2], &[1, 2, 3]] {
        assert!(matches!(grid.apply(close(wrong)), Outcome::Refused(_)), "{wrong:?}");
    }
    assert_eq!(grid.apply(close(&[2, 1, 2])), Outcome::Done);
}
