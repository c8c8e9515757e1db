use std::fs;

use assay_api::Fleet;
use assay_client::{InputSample, InputSource, JobPlanner, JobRequest, ProgressBar, ReadOptions};
use assay_commitment::{Hash, Piece, PieceRef};
use assay_dataflow::{JobId, Pipeline};
use assay_program::CutOptions;

use crate::fake::{Grid, JOB, Notary::*, PART_BYTES, Verbatim};

fn part(letter: u8) -> Vec<u8> {
    vec![letter; PART_BYTES]
}

/// Submits a file with one part for each letter.
async fn submit(grid: &Grid, letters: &str) -> anyhow::Result<JobId> {
    submit_with(grid, Box::new(Verbatim), letters).await
}

async fn submit_with(grid: &Grid, plan: Box<dyn JobPlanner>, letters: &str) -> anyhow::Result<JobId> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("input");
    fs::write(&path, letters.bytes().flat_map(part).collect::<Vec<_>>())?;
    let request = JobRequest {
        datasets: Vec::new(),
        room: Default::default(),
        plan,
        input: InputSource::inspect(&[path])?,
        key: "key".into(),
        options: ReadOptions {
            stated: Default::default(),
            threads: 1,
            checksums: true,
            allow_repeats: false,
            grouping: Default::default(),
        },
        name: None,
    };
    grid.client.submit(&request, &Verbatim, &ProgressBar::hidden()).await.map(|(id, _)| id)
}

fn assert_submitted_once(grid: &Grid, letters: &str) {
    let record = grid.record.lock().unwrap();
    let [submission] = &record.submissions[..] else { panic!("{} submissions", record.submissions.len()) };
    let parts: Vec<_> = submission.parts.iter().map(|ack| ack.body.piece).collect();
    assert_eq!(parts, letters.bytes().map(|letter| PieceRef::of(&part(letter))).collect::<Vec<_>>());
    assert!(!record.abandoned);
}

#[tokio::test]
async fn parts_are_spread_over_the_notaries_and_submitted_in_order() {
    let grid = Grid::with(&[Good, Good, Good]).await;
    assert_eq!(submit(&grid, "abcdefghijklmnopqrstu").await.unwrap(), JOB);
    assert_submitted_once(&grid, "abcdefghijklmnopqrstu");
    // Each part may go to only two of the three, and ties are broken at random, so the shares can be one off.
    let puts: Vec<_> = grid.record.lock().unwrap().puts.values().copied().collect();
    assert!(puts.iter().all(|puts| (6..=8).contains(puts)), "{puts:?}");
    assert_eq!(puts.iter().sum::<usize>(), 21, "a part was sent twice");
}

#[tokio::test]
async fn an_upload_gets_past_dead_frozen_and_full_notaries() {
    let grid = Grid::with(&[Dead, Frozen, Full, Good]).await;
    submit(&grid, "abcdefgh").await.unwrap();
    assert_submitted_once(&grid, "abcdefgh");
}

#[tokio::test]
async fn an_expired_capability_is_renewed() {
    let grid = Grid::with(&[Good]).await;
    grid.record.lock().unwrap().short_capability = true;
    submit(&grid, "abc").await.unwrap();
    assert_submitted_once(&grid, "abc");
}

#[tokio::test]
async fn a_resumed_upload_sends_only_what_is_missing() {
    let grid = Grid::with(&[Good]).await;
    grid.record.lock().unwrap().store.extend(b"abd".map(|letter| (Hash::of(&part(letter)), part(letter))));
    submit(&grid, "abcde").await.unwrap();
    assert_submitted_once(&grid, "abcde");
    assert_eq!(grid.record.lock().unwrap().puts[&0], 2);
}

struct WithAttachments(Vec<Piece>);

impl JobPlanner for WithAttachments {
    fn draft(&self, samples: &[InputSample], fleet: Fleet) -> Pipeline {
        Verbatim.draft(samples, fleet)
    }

    fn cutting(&self, draft: &Pipeline, samples: &[InputSample]) -> CutOptions {
        Verbatim.cutting(draft, samples)
    }

    fn finish(&self, draft: &Pipeline, samples: &[InputSample], fleet: Fleet, sizes: &[u64]) -> Pipeline {
        Verbatim.finish(draft, samples, fleet, sizes)
    }

    fn choices(&self) -> String {
        String::new()
    }

    fn attachments(&self) -> &[Piece] {
        &self.0
    }
}

#[tokio::test]
async fn a_resumed_upload_sends_no_saved_attachment_again() {
    let grid = Grid::with(&[Good]).await;
    grid.record.lock().unwrap().store.extend(b"axy".map(|letter| (Hash::of(&part(letter)), part(letter))));
    let plan = WithAttachments(b"xyz".map(|letter| Piece::from_bytes(part(letter))).into());
    submit_with(&grid, Box::new(plan), "a").await.unwrap();
    let record = grid.record.lock().unwrap();
    assert_eq!((record.submissions[0].attachments.len(), record.puts[&0]), (3, 1));
}

#[tokio::test]
async fn a_key_finds_its_job_again_but_only_for_the_same_bytes() {
    let grid = Grid::with(&[Good]).await;
    submit(&grid, "abc").await.unwrap();
    assert_eq!(submit(&grid, "abc").await.unwrap(), JOB);
    let error = submit(&grid, "abx").await.unwrap_err().to_string();
    assert_eq!(
        error,
        format!(
            "the key \"key\" already made job {JOB}, from other input; choose another key, or delete that job"
        )
    );
    assert_submitted_once(&grid, "abc");
    assert_eq!(grid.record.lock().unwrap().puts[&0], 3);
}

#[tokio::test]
async fn bad_input_leaves_no_upload_and_a_full_store_keeps_it() {
    for (notary, letters, cause, is_abandoned) in
        [(Good, "abc!d", "part 3: it shouts", true), (Full, "abc", "the disk is full", false)]
    {
        let grid = Grid::with(&[notary, notary]).await;
        let error = submit(&grid, letters).await.unwrap_err().to_string();
        assert!(error.ends_with(cause), "{error}");
        let record = grid.record.lock().unwrap();
        assert_eq!((record.abandoned, record.submissions.len()), (is_abandoned, 0));
    }
}

#[tokio::test]
async fn an_outage_keeps_the_upload_for_a_retry() {
    let grid = Grid::with(&[Dead]).await;
    let error = submit(&grid, "abc").await.unwrap_err().to_string();
    assert!(
        error.starts_with("no notary can take or serve the job's data\n  http://127.0.0.1:1: "),
        "{error}"
    );
    assert!(!grid.record.lock().unwrap().abandoned);
}
