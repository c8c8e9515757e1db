//! The store in a bucket that misbehaves. The notary's tests use a real server, which does not.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_store::{Bucket, Error, Kind, Store};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use tokio::time::{Instant, sleep_until, timeout};

use crate::cluster::{JOB, World, key, piece, until};

const PART_BYTES: usize = 50_000;

/// Once this is in the log, every request is answered with 404.
const GONE: &str = "gone";

/// Every request's method and query.
type Log = Arc<Mutex<Vec<String>>>;

/// A bucket that holds one input part. It cannot be listed whole, each read of it breaks off, and no part of a multipart upload is ever answered.
async fn store_in_bucket() -> (Store, Log) {
    let log = Log::default();
    let requests = log.clone();
    let bucket = serve(Router::new().fallback(move |request| answer(request, requests.clone()))).await;
    (Store::in_bucket(&bucket, key(0).id()).await.unwrap(), log)
}

pub async fn serve(routes: Router) -> Bucket {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = Bucket {
        name: "b".into(),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        region: Some("r".into()),
        access_key_id: Some("id".into()),
        secret_access_key: Some("secret".into()),
        anonymous: false,
    };
    tokio::spawn(axum::serve(listener, routes).into_future());
    bucket
}

async fn answer(request: Request, log: Log) -> Response {
    let asked = format!("{} {}", request.method(), request.uri().query().unwrap_or_default());
    let body = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
    log.lock().unwrap().push(asked.clone());
    if has_seen(&log, GONE) {
        return StatusCode::NOT_FOUND.into_response();
    }
    let date = [("etag", "\"1\""), ("last-modified", "Sat, 01 Jan 2000 00:00:00 GMT")];
    let text = match asked.as_str() {
        "GET " | "HEAD " => {
            let late_error = async {
                tokio::time::sleep(Duration::from_millis(20)).await;
                Err(io::Error::other("the bucket has gone"))
            };
            let half = stream::iter([Ok(vec![0; 100])]).chain(stream::once(late_error));
            return (date, [("content-length", PART_BYTES)], Body::from_stream(half)).into_response();
        }
        listing if listing.contains("input") => format!(
            "<ListBucketResult><Contents><Key>{}</Key><Size>{PART_BYTES}</Size>\
             <LastModified>2000-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>",
            Kind::Input.key(JOB, piece(1, PART_BYTES).name().hash)
        ),
        "GET list-type=2" => "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>".into(),
        listing if listing.contains("list-type") => "<ListBucketResult></ListBucketResult>".into(),
        begin if begin.starts_with("POST uploads") => "<Result><UploadId>1</UploadId></Result>".into(),
        part if part.contains("partNumber") => std::future::pending().await,
        "POST delete" => {
            String::from_utf8_lossy(&body).replace("Delete", "DeleteResult").replace("Object>", "Deleted>")
        }
        _ => String::new(),
    };
    (date, text).into_response()
}

fn has_seen(log: &Log, start: &str) -> bool {
    log.lock().unwrap().iter().any(|asked| asked.starts_with(start))
}

#[tokio::test]
async fn a_read_from_a_bucket_that_breaks_off_is_no_loss() {
    let ((store, _), world, part) = (store_in_bucket().await, World::default(), piece(1, PART_BYTES).name());
    *world.needed.lock().unwrap() = Some(assay_store::Needed::Everything);
    *world.input.lock().unwrap() = vec![part];
    store.load(Kind::Input.key(JOB, part.hash)).await.unwrap_err();
    store.repair(&world).await.unwrap();
    assert_eq!(store.health().lost, [].into());
}

#[tokio::test]
async fn a_bucket_that_answers_everything_with_404_has_lost_nothing() {
    let (store, log) = store_in_bucket().await;
    log.lock().unwrap().push(GONE.into());
    let read = store.load(Kind::Input.key(JOB, piece(1, PART_BYTES).name().hash)).await;
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}

#[tokio::test]
async fn a_bucket_confirms_a_part_without_sending_it() {
    let (store, _) = store_in_bucket().await;
    assert!(store.is_saved(JOB, Kind::Input, piece(1, PART_BYTES).name()).await);
}

#[tokio::test]
async fn a_write_to_a_bucket_that_is_given_up_is_aborted() {
    let ((store, log), part) = (store_in_bucket().await, piece(2, 20 << 20));
    tokio::select! {
        saved = store.save(JOB, Kind::Input, &part) => panic!("{saved:?}"),
        () = until(|| has_seen(&log, "PUT partNumber")) => {}
    }
    until(|| has_seen(&log, "DELETE uploadId")).await;
}

/// Writes 48 MB, of which sockets hold a few, and returns how many requests that took. `take` gets each one's number.
async fn requests_for_a_long_write<F: Future<Output = ()> + Send>(
    take: impl Fn(usize, Body) -> F + Clone + Send + Sync + 'static,
) -> usize {
    let requests = Arc::new(AtomicUsize::new(0));
    let counter = requests.clone();
    let answer = async move |request: Request| {
        take(counter.fetch_add(1, Relaxed), request.into_body()).await;
        [("etag", "\"1\"")]
    };
    let objects = serve(Router::new().fallback(answer)).await.client().unwrap();
    objects.put(&"long".into(), vec![0; 48_000_000].into()).await.unwrap();
    requests.load(Relaxed)
}

#[tokio::test]
async fn a_write_is_not_cut_while_its_bytes_flow() {
    let take_slowly = async |number, body: Body| {
        let (mut chunks, mut due) = (body.into_data_stream(), Instant::now());
        while let Some(Ok(chunk)) = chunks.next().await {
            due += Duration::from_micros(if number == 0 { chunk.len() as u64 } else { 0 });
            sleep_until(due).await;
        }
    };
    assert_eq!(requests_for_a_long_write(take_slowly).await, 1);
}

#[tokio::test]
async fn a_write_that_is_taken_and_never_answered_is_sent_again() {
    let swallow_the_first = async |number, body| {
        to_bytes(body, usize::MAX).await.unwrap();
        if number == 0 {
            std::future::pending().await
        }
    };
    assert_eq!(timeout(Duration::from_secs(300), requests_for_a_long_write(swallow_the_first)).await, Ok(2));
}

/// Each is swallowed by the buffers at once, and the line delivers one every six seconds.
#[tokio::test]
async fn many_short_writes_that_share_a_slow_line_are_not_cut() {
    let (requests, began) = (Arc::new(AtomicUsize::new(0)), Instant::now());
    let counter = requests.clone();
    let answer = async move |request: Request| {
        to_bytes(request.into_body(), usize::MAX).await.unwrap();
        sleep_until(began + Duration::from_secs(6) * (1 + counter.fetch_add(1, Relaxed) as u32).min(8)).await;
        [("etag", "\"1\"")]
    };
    let objects = &serve(Router::new().fallback(answer)).await.client().unwrap();
    let write = async |number: u8| objects.put(&number.to_string().into(), vec![0; 100_000].into()).await;
    futures::future::try_join_all((0..8).map(write)).await.unwrap();
    assert_eq!(requests.load(Relaxed), 8);
}

#[tokio::test]
async fn a_lost_write_does_not_lengthen_the_wait_for_the_next() {
    let requests = Arc::new(AtomicUsize::new(0));
    let lose_two = async move |_: axum::body::Bytes| {
        if requests.fetch_add(1, Relaxed) < 2 {
            std::future::pending().await
        }
        [("etag", "\"1\"")]
    };
    let objects = serve(Router::new().fallback(lose_two)).await.client().unwrap();
    // Twice 30 s, where a growing wait makes it 150.
    timeout(Duration::from_secs(140), objects.put(&"short".into(), vec![0; 1000].into()))
        .await
        .unwrap()
        .unwrap();
}

/// One write is cut, which with so much under way makes the others' wait four times as long.
#[tokio::test]
async fn large_writes_whose_answers_are_lost_are_sent_again_before_they_are_cut() {
    const WRITES: usize = 8;
    let firsts = Arc::new(Mutex::new(BTreeMap::<String, Weak<()>>::new()));
    let lose_each_once = async move |request: Request| {
        let path = request.uri().path().to_owned();
        to_bytes(request.into_body(), usize::MAX).await.unwrap();
        let open = Arc::new(());
        let first = firsts.lock().unwrap().entry(path).or_insert(Arc::downgrade(&open)).upgrade();
        match first {
            Some(first) if Arc::ptr_eq(&first, &open) => std::future::pending().await,
            Some(_) => [("etag", "open")],
            None => [("etag", "cut")],
        }
    };
    let objects = &serve(Router::new().fallback(lose_each_once)).await.client().unwrap();
    let write = async |number: usize| objects.put(&number.to_string().into(), vec![0; 600_000].into()).await;
    let answers = futures::future::try_join_all((0..WRITES).map(write)).await.unwrap();
    let were_open = answers.iter().filter(|answer| answer.e_tag.as_deref() == Some("open")).count();
    assert!(were_open > WRITES / 2, "all but {were_open} waited to be cut");
}

/// The line delivers nothing for 70 s, and then all at once.
#[tokio::test]
async fn spare_writes_add_little_to_a_line_that_is_full() {
    let (requests, began) = (Arc::new(AtomicUsize::new(0)), Instant::now());
    let counter = requests.clone();
    let answer = async move |_: axum::body::Bytes| {
        counter.fetch_add(1, Relaxed);
        sleep_until(began + Duration::from_secs(70)).await;
        [("etag", "\"1\"")]
    };
    let objects = &serve(Router::new().fallback(answer)).await.client().unwrap();
    let write = async |number: u8| objects.put(&number.to_string().into(), vec![0; 100_000].into()).await;
    futures::future::try_join_all((0..40).map(write)).await.unwrap();
    // One write is cut, and there is a spare for each half minute after the first.
    assert!(requests.load(Relaxed) as u64 <= 40 + 1 + began.elapsed().as_secs() / 30, "{requests:?}");
}
