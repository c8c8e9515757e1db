//! Large requests and answers that take longer than a coordinator may be silent.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_client::{Client, ClientSettings};
use assay_commitment::Hash;
use axum::{
    Json, Router,
    body::{Body, Bytes},
    routing::{get, post},
};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::fake::serve;

const SECONDS: usize = 9;

/// A client of three coordinators that all serve `routes`.
async fn client(routes: Router) -> Client {
    let routes = routes.route("/healthz", get(()));
    let api = vec![serve(routes.clone()).await, serve(routes.clone()).await, serve(routes).await];
    Client::new(ClientSettings { api, token: "token".into(), ca: None }).unwrap()
}

#[tokio::test]
async fn a_large_answer_is_read_for_as_long_as_it_flows() {
    let trickle = async || {
        let padding = stream::repeat(" ".repeat(20_000)).take(SECONDS).then(async |spaces| {
            sleep(Duration::from_secs(1)).await;
            spaces
        });
        Body::from_stream(padding.chain(stream::iter(["[]".into()])).map(Ok::<_, Infallible>))
    };
    assert!(client(Router::new().route("/v1/jobs", get(trickle))).await.jobs().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_large_request_is_sent_once_and_waited_for_while_its_coordinator_lives() {
    let requests = Arc::new(AtomicUsize::new(0));
    let counter = requests.clone();
    let slowly = async move |_: Bytes| {
        counter.fetch_add(1, Relaxed);
        sleep(Duration::from_secs(SECONDS as u64)).await;
        Json(())
    };
    let client = client(Router::new().route("/v1/requests/decline", post(slowly))).await;
    client.decline_requests(&[Hash::of(b""); 1000]).await.unwrap();
    assert_eq!(requests.load(Relaxed), 1);
}

#[tokio::test]
async fn a_large_request_gets_past_a_frozen_coordinator() {
    let frozen = serve(Router::new().fallback(std::future::pending::<()>)).await;
    let good = Router::new().route("/healthz", get(())).fallback(async |_: Bytes| Json(()));
    let api = vec![frozen, serve(good).await];
    let client = Client::new(ClientSettings { api, token: "token".into(), ca: None }).unwrap();
    client.decline_requests(&[Hash::of(b""); 1000]).await.unwrap();
}
