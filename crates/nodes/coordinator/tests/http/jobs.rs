//! Uploads, and the jobs that are made of them.

use super::*;

#[tokio::test]
async fn an_upload_is_no_job_until_it_is_submitted_and_then_it_is_one_job() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    assert_eq!(grid.root.jobs().await.unwrap(), []);
    assert_eq!(cause(grid.root.status(id).await), Some(Cause::NotFound));

    assert_eq!([grid.job("key").await, grid.job("key").await], [id, id]);
    grid.root.abandon_upload(id).await.unwrap();
    assert_eq!(grid.root.jobs().await.unwrap().len(), 1);
    assert_eq!(grid.root.status(id).await.unwrap().phase, Phase::Accepted);
}

/// The client cuts its files by the draft, and by another plan they would look like other input.
#[tokio::test]
async fn a_retry_gets_the_first_draft_even_when_the_job_has_another_plan() {
    let grid = Grid::start().await;
    let mut draft = pipeline();
    draft.stages[0].output_bytes_max *= 2;
    let id = grid.open("key", draft.clone()).await.unwrap().id;
    grid.root.submit_upload(&submission(id, b"reads")).await.unwrap();
    assert_eq!(grid.open("key", pipeline()).await.unwrap().draft, draft);
}

#[tokio::test]
async fn a_client_that_has_been_upgraded_finds_its_job_by_its_key() {
    let (grid, mut newer) = (Grid::start().await, pipeline());
    let id = grid.job("key").await;
    newer.program.version += 1;
    assert_eq!(grid.open("key", newer.clone()).await.unwrap().id, id);
    newer.program.params = "other".into();
    assert_eq!(cause(grid.open("key", newer).await), Some(Cause::Conflict));
}

#[tokio::test]
async fn a_client_that_has_been_upgraded_resumes_its_upload_under_the_earlier_program() {
    let grid = Grid::start().await;
    let begun = grid.open("key", pipeline()).await.unwrap();
    let mut newer = pipeline();
    newer.program.version += 1;
    let resumed = grid.open("key", newer).await.unwrap();
    assert_eq!((resumed.id, resumed.draft), (begun.id, begun.draft));
}

#[tokio::test]
async fn a_key_cannot_be_reused_for_other_parameters_or_input() {
    let grid = Grid::start().await;
    let id = grid.job("key").await;
    let mut other = pipeline();
    other.program.params = r#"{"k":21}"#.into();
    assert_eq!(cause(grid.open("key", other).await), Some(Cause::Conflict));
    assert_eq!(cause(grid.root.submit_upload(&submission(id, b"other reads")).await), Some(Cause::Conflict));
}

#[tokio::test]
async fn no_job_is_acknowledged_without_a_notarys_word_for_every_byte() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let forgeries: [fn(&mut Submission); 6] = [
        |job| job.parts[0].signer = key(9).id(),
        |job| job.parts[0].body.piece = PieceRef::of(b"never uploaded"),
        |job| job.parts[0] = notary().sign(StorageAck { job: JobId(7), ..job.parts[0].body.clone() }),
        |job| job.parts.clear(),
        |job| job.attachments.clear(),
        |job| job.attachments = job.parts.clone(),
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        let mut forged = submission(id, b"reads");
        forge(&mut forged);
        assert_eq!(cause(grid.root.submit_upload(&forged).await), Some(Cause::Invalid), "forgery {number}");
    }
    let mut by_stranger = submission(id, b"reads");
    by_stranger.parts[0] = key(9).sign(by_stranger.parts[0].body.clone());
    assert_eq!(cause(grid.root.submit_upload(&by_stranger).await), Some(Cause::Outdated));
    assert_eq!(grid.root.jobs().await.unwrap(), []);
}

#[tokio::test]
async fn no_job_is_acknowledged_on_a_notarys_old_word() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    assert_eq!(cause(grid.root.submit_upload(&submission(id, LOST_PART)).await), Some(Cause::Lost));
    assert_eq!(grid.root.jobs().await.unwrap(), []);
}

#[tokio::test]
async fn a_pipeline_that_would_not_be_proven_is_refused() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let weakenings: [fn(&mut Pipeline); 4] = [
        |pipeline| pipeline.stages[0].proof_method = ProofMethod::FullAudit(4),
        |pipeline| {
            (pipeline.stages[0].proof_method, pipeline.risk.accepted) = (ProofMethod::FullAudit(0), 0.9)
        },
        |pipeline| pipeline.stages[0].proof_method = ProofMethod::NextSeal,
        |pipeline| pipeline.program.attachments.clear(),
    ];
    for (number, weaken) in weakenings.into_iter().enumerate() {
        let mut weak = submission(id, b"reads");
        weaken(&mut weak.pipeline);
        assert_eq!(cause(grid.root.submit_upload(&weak).await), Some(Cause::Invalid), "job {number}");
        assert_eq!(cause(grid.open("other", weak.pipeline).await), Some(Cause::Invalid), "draft {number}");
    }
}

#[tokio::test]
async fn a_job_with_no_fleet_waits_says_why_and_can_be_cancelled() {
    let grid = Grid::start().await;
    let id = grid.job("key").await;
    let explanation = grid.root.explain(id).await.unwrap();
    assert_eq!(
        explanation.waiting_for[0],
        "No worker is online. The job will wait for volunteers; it will not fail."
    );
    assert!(explanation.waiting_for.contains(&"1 of 1 copy task is not done yet.".into()));
    assert_eq!(cause(grid.root.receipt(id).await), Some(Cause::Conflict));
    assert_eq!(cause(grid.root.download_capability(id).await), Some(Cause::Conflict));

    let (waited, cancelled) = tokio::join!(grid.root.wait(id, |_| ()), grid.root.cancel(id));
    for status in [waited, cancelled, grid.root.cancel(id).await].map(Result::unwrap) {
        assert_eq!(
            (status.phase, status.failure.as_deref(), status.root),
            (Phase::Failed, Some("cancelled"), None)
        );
    }
}

#[tokio::test]
async fn a_file_name_that_no_file_could_have_is_refused() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    for (bytes, refusal) in [(4097, Some(Cause::Invalid)), (4096, None)] {
        let file = assay_program::InputSummary {
            name: "x".repeat(bytes),
            bytes: 0,
            records: 0,
            ..Default::default()
        };
        let named = Submission { inputs: vec![file], ..submission(id, b"reads") };
        assert_eq!(cause(grid.root.submit_upload(&named).await), refusal);
    }
}

#[tokio::test]
async fn a_job_that_waits_behind_its_submitters_stuck_jobs_says_so_in_its_status() {
    let (grid, mut jobs) = (Grid::start().await, Vec::new());
    for key in 0..=assay_scheduler::ACTIVE_JOBS_MAX {
        jobs.push(grid.job(&key.to_string()).await);
    }
    for (job, is_waiting) in [(jobs.pop(), true), (jobs.pop(), false)] {
        let warnings = grid.root.status(job.unwrap()).await.unwrap().activity.warnings();
        assert_eq!(warnings.concat().contains("waits for its turn"), is_waiting);
    }
}

#[tokio::test]
async fn a_source_whose_files_are_too_many_with_the_others_is_refused_before_it_uploads() {
    let (grid, mut draft) = (Grid::start().await, pipeline());
    (draft.program.name, draft.program.attachments) = ("built-in".into(), Vec::new());
    let upload = NewUpload {
        room: Default::default(),
        key: "key".into(),
        fingerprint: Hash::of(b""),
        draft,
        expected_bytes: 0,
        sources: 3,
    };
    let id = grid.root.open_upload(&upload).await.unwrap().id;
    let tries = [
        (0, 60_000, 6 << 20, None),
        (0, 60_000, 6 << 20, None),
        (1, 60_000, 1 << 20, Some(Cause::Invalid)),
        (1, 10_000, 6 << 20, Some(Cause::Invalid)),
        (2, 40_000, 1 << 20, None),
    ];
    for (index, files, name_bytes, refusal) in tries {
        let source = assay_api::AnnouncedSource {
            index,
            list: assay_api::FileList { files, name_bytes },
            trusted_pipe: false,
        };
        assert_eq!(cause(grid.root.announce_source(id, &source).await), refusal, "{source:?}");
    }
}

#[tokio::test]
async fn a_client_waits_for_a_slow_confirmation_of_its_input() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    assert_eq!(grid.root.submit_upload(&submission(id, SLOW_PART)).await.unwrap().id, id);
}

#[tokio::test]
async fn an_audited_job_whose_risk_would_be_stated_as_none_is_refused() {
    let grid = Grid::start().await;
    let risk = assay_dataflow::Risk { accepted: 1e-300, hostile_share: 1e-200 };
    let refusal = grid.open("key", Pipeline { risk, ..pipeline() }).await.err().unwrap();
    assert!(refusal.to_string().contains("too small to be stated"), "{refusal}");
}
