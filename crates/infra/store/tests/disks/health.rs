//! What a notary says of its own share.

use std::sync::atomic::Ordering::Relaxed;

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_protocol::{Fate, Finalization};
use assay_store::{Error, Kind, LedgerQueries, Needed};
use futures::future::BoxFuture;

use crate::cluster::{Cluster, JOB, piece, until};

/// Saves a result of one file, finalizes it, and returns the file and the listing.
pub async fn finalize(cluster: &Cluster) -> [PieceRef; 2] {
    let file = piece(1, 50_000);
    let listing = Piece::from_bytes(Listing::new(vec![ResultFile::new("a", 0, file.name())]).encode());
    cluster.save_fully(Kind::Result, &file).await;
    cluster.save_fully(Kind::Result, &listing).await;
    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    [file.name(), listing.name()]
}

#[tokio::test]
async fn a_notary_on_an_empty_disk_has_not_caught_up_until_it_holds_its_share() {
    let mut cluster = Cluster::of(3);
    let names = finalize(&cluster).await;
    cluster.destroy(2);
    cluster.start(2);
    assert!(!cluster.node(2).health().is_caught_up());
    cluster.maintain(2);
    until(|| cluster.node(2).health().is_caught_up()).await;
    assert!(names.iter().all(|name| cluster.holders(Kind::Result.key(JOB, name.hash)).len() == 3));
}

#[tokio::test]
async fn a_notary_that_cannot_ask_the_ledger_does_not_claim_to_have_caught_up() {
    let mut cluster = Cluster::of(3);
    let [file, _] = finalize(&cluster).await;
    // A folder in the file's place makes the first round's copy fail.
    let path = cluster.path(0, Kind::Result.key(JOB, file.hash));
    std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    cluster.node(0).repair(&*cluster.world).await.unwrap_err();
    assert_eq!(cluster.node(0).health().missing_bytes, file.bytes);

    cluster.ledger_says(None);
    for _before_and_after_a_restart in 0..2 {
        cluster.node(0).repair(&*cluster.world).await.unwrap_err();
        assert!(!cluster.node(0).health().is_caught_up());
        cluster.start(0);
    }
}

#[tokio::test]
async fn what_only_a_silent_notary_may_hold_is_missing_and_not_lost() {
    let mut cluster = Cluster::of(3);
    let [file, _] = finalize(&cluster).await;
    for at in [0, 1, 2] {
        std::fs::remove_file(cluster.path(at, Kind::Result.key(JOB, file.hash))).unwrap();
    }
    cluster.stop(2);
    cluster.maintain(0);
    until(|| cluster.node(0).health().missing_bytes == file.bytes).await;
    let health = cluster.node(0).health();
    assert!(health.lost.is_empty() && !health.is_caught_up(), "{health:?}");

    cluster.start(2);
    until(|| cluster.node(0).health().lost == [(JOB, 1)].into()).await;
}

#[tokio::test]
async fn a_running_job_whose_input_no_notary_remembers_is_lost() {
    let cluster = Cluster::of(3);
    *cluster.world.input.lock().unwrap() = vec![piece(1, 100).name(), piece(2, 100).name()];
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.node(0).health().lost, [(JOB, 2)].into());
}

#[tokio::test]
async fn a_notary_that_starts_amid_an_upload_must_hear_from_every_other() {
    let mut cluster = Cluster::of(3);
    cluster.stop(2);
    cluster.maintain(0);
    until(|| cluster.node(0).health().obstacle.is_some_and(|why| why.to_string().contains("unfinished")))
        .await;
    assert!(!cluster.node(0).health().is_caught_up());
    cluster.start(2);
    until(|| cluster.node(0).health().is_complete()).await;
}

#[tokio::test]
async fn one_that_restarts_on_its_own_disk_beside_a_dead_one_is_ready_and_confirms_nothing() {
    let mut cluster = Cluster::of(3);
    cluster.save_fully(Kind::Result, &piece(1, 100)).await;
    [2, 0].into_iter().for_each(|at| cluster.stop(at));
    cluster.start(0);
    cluster.maintain(0);
    until(|| cluster.node(0).health().is_caught_up()).await;
    assert!(!cluster.node(0).health().is_confirmed);
    cluster.start(2);
    until(|| cluster.node(0).health().is_complete()).await;
}

#[tokio::test]
async fn after_a_missed_write_some_notary_says_that_copies_are_short_until_it_is_made_good() {
    let mut cluster = Cluster::of(3);
    (0..3).for_each(|at| cluster.maintain(at));
    let all_copies = |cluster: &Cluster| (0..3).all(|at| cluster.node(at).health().is_complete());
    until(|| all_copies(&cluster)).await;
    cluster.freeze(1);
    until(|| cluster.node(0).reach() == (2, 2)).await;
    let file = piece(1, 100);
    cluster.node(0).save(JOB, Kind::Result, &file).await.unwrap();
    cluster.thaw(1);
    until(|| all_copies(&cluster)).await;
    assert_eq!(cluster.holders(Kind::Result.key(JOB, file.name().hash)).len(), 3);
}

#[tokio::test]
async fn a_survey_asks_each_notary_about_many_jobs_at_once() {
    let cluster = Cluster::of(3);
    *cluster.world.uploads.lock().unwrap() = (100..700).map(JobId).collect();
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    let requests = cluster.world.requests.load(Relaxed);
    assert!(requests <= 30, "600 jobs took {requests} requests");
}

/// A ledger in which the job ends, and the other notaries delete its objects, just after the list of jobs was read.
struct EndsAmidTheSurvey<'a>(&'a Cluster);

impl LedgerQueries for EndsAmidTheSurvey<'_> {
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        self.0.world.of(job)
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        Box::pin(async { Ok(vec![(JOB, Needed::Everything)]) })
    }

    fn fate(&self, job: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
        self.0.world.fate(job)
    }

    fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async { Ok(()) })
    }

    fn is_contested(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
        self.0.world.is_backing_up()
    }

    fn input(&self, _: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
        Box::pin(async { Ok((Needed::Everything, vec![piece(2, 100).name()])) })
    }
}

#[tokio::test]
async fn a_job_that_is_finalized_amid_a_survey_is_no_loss_and_only_its_result_is_copied() {
    let mut cluster = Cluster::of(3);
    let names = finalize(&cluster).await;
    cluster.destroy(2);
    cluster.start(2);
    cluster.node(2).repair(&EndsAmidTheSurvey(&cluster)).await.unwrap();
    let health = cluster.node(2).health();
    assert!(health.is_caught_up() && health.lost.is_empty(), "{health:?}");
    assert!(names.iter().all(|name| cluster.holders(Kind::Result.key(JOB, name.hash)).len() == 3));
}

#[tokio::test]
async fn an_object_that_is_deleted_between_the_survey_and_its_copy_is_not_missing() {
    let mut cluster = Cluster::of(2);
    cluster.save_fully(Kind::Result, &piece(1, 100)).await;
    cluster.destroy(1);
    cluster.start(1);
    cluster.freeze(0);
    let end_the_job = async {
        let listing = cluster.carry_out(0, cluster.stalled_request(0).await).await;
        cluster.ledger_says(Some(Needed::Nothing));
        cluster.node(0).collect(&*cluster.world).await.unwrap();
        cluster.thaw(0);
        listing.deliver();
    };
    tokio::join!(cluster.node(1).repair(&*cluster.world), end_the_job).0.unwrap();
    assert!(cluster.node(1).health().is_caught_up());
}

#[tokio::test]
async fn a_loss_is_logged_once_however_often_it_is_found() {
    let (cluster, log) = (Cluster::of(1), tempfile::NamedTempFile::new().unwrap());
    // While there is only one subscriber, `tracing` asks the first thread that reaches a message whether anybody wants it.
    // That may be another test's thread, which has none.
    let _second_subscriber = tracing::Dispatch::new(tracing::subscriber::NoSubscriber::new());
    let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
    let _logging = tracing::subscriber::set_default(logger);
    *cluster.world.input.lock().unwrap() = vec![piece(1, 100).name()];
    for _ in 0..3 {
        cluster.node(0).repair(&*cluster.world).await.unwrap();
    }
    assert_eq!(std::fs::read_to_string(&log).unwrap().matches("DATA IS LOST").count(), 1);
}
