//! Buckets whose servers answer in ways that are legal, but not Amazon's.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_store::{Bucket, Store};
use axum::{
    Router,
    body::Body,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::IntoResponse,
};
use futures::stream;
use object_store::ObjectStoreExt;

use crate::{bucket::serve, cluster::key};

const OBJECT: &str = "0123456789";

#[tokio::test]
async fn a_bucket_is_left_alone_for_as_long_as_it_asks() {
    let times = Arc::new(Mutex::new(Vec::new()));
    let noted = times.clone();
    let every_other = async move |_body: String| {
        let mut noted = noted.lock().unwrap();
        noted.push(Instant::now());
        match noted.len() % 2 {
            0 => Ok(([("etag", "\"1\"")], OBJECT)),
            _ => Err((StatusCode::SERVICE_UNAVAILABLE, [("retry-after", "1")])),
        }
    };
    let objects = serve(Router::new().fallback(every_other)).await.client().unwrap();
    objects.put(&"a".into(), OBJECT.into()).await.unwrap();
    objects.get(&"a".into()).await.unwrap();
    assert!(times.lock().unwrap().chunks(2).all(|tries| tries[1] - tries[0] >= Duration::from_secs(1)));
}

#[tokio::test]
async fn an_object_may_come_in_chunks_and_with_an_old_form_of_date() {
    let in_chunks = async |headers: HeaderMap| {
        let body = |text: &'static str| Body::from_stream(stream::iter([Ok::<_, Infallible>(text)]));
        let Some(range) = headers.get("range") else {
            return ([("last-modified", "Sun Nov  6 08:49:37 1994")], body(OBJECT)).into_response();
        };
        let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
        let range = [("content-range", format!("bytes {first}-{last}/{}", OBJECT.len()))];
        let part = &OBJECT[first.parse().unwrap()..=last.parse().unwrap()];
        (StatusCode::PARTIAL_CONTENT, range, body(part)).into_response()
    };
    let objects = serve(Router::new().fallback(in_chunks)).await.client().unwrap();
    assert_eq!(objects.get_range(&"a".into(), 2..5).await.unwrap(), "234");
    let whole = objects.get(&"a".into()).await.unwrap();
    assert_eq!((whole.meta.size, whole.meta.last_modified.timestamp()), (10, 784_111_777));
    assert_eq!(whole.bytes().await.unwrap(), OBJECT);
}

#[tokio::test]
async fn the_whole_object_does_for_a_range_that_covers_it_and_for_no_other() {
    let objects = serve(Router::new().fallback(OBJECT)).await.client().unwrap();
    assert_eq!(objects.get_range(&"a".into(), 0..64).await.unwrap(), OBJECT);
    for range in [0..9, 1..10] {
        assert!(objects.get_range(&"a".into(), range).await.is_err());
    }
}

#[tokio::test]
async fn a_store_works_on_a_server_that_deletes_only_single_objects() {
    let answer = async |method, uri: Uri| match method {
        Method::POST => Err(StatusCode::NOT_IMPLEMENTED),
        Method::GET | Method::HEAD if uri.query().is_none() => Err(StatusCode::NOT_FOUND),
        _ => Ok(([("etag", "\"1\"")], "<ListBucketResult></ListBucketResult>")),
    };
    assert!(Store::in_bucket(&serve(Router::new().fallback(answer)).await, key(0).id()).await.is_ok());
}

#[tokio::test]
async fn half_a_pair_of_keys_is_refused_and_so_are_keys_for_an_anonymous_bucket() {
    let bucket = serve(Router::new()).await;
    let refusal = |bucket: Bucket| bucket.client().unwrap_err().to_string();
    assert!(refusal(Bucket { secret_access_key: None, ..bucket.clone() }).contains("give both"));
    assert!(refusal(Bucket { access_key_id: None, ..bucket.clone() }).contains("give both"));
    assert!(refusal(Bucket { anonymous: true, ..bucket }).contains("takes no keys"));
}
