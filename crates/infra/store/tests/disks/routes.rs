//! Who may ask a store, and what a wrong request does.

mod excerpts;

use assay_https::{Client, ClientOptions, Error};
use assay_store::Kind;
use axum::http::{Request, StatusCode};
use proptest::prelude::*;

use crate::cluster::{Cluster, JOB, key, piece};

/// Sends a request to node 0, with the key of node `from`, and returns the answer's status.
async fn send(cluster: &Cluster, from: usize, method: &str, path: &str, body: &[u8]) -> StatusCode {
    let request = Request::builder().method(method).uri(path).body(body.to_vec().into()).unwrap();
    match Client::new(&key(from), ClientOptions::default()).send(&cluster.peers[0], request).await {
        Ok(response) => response.status(),
        Err(Error::Refused { status, .. }) => status,
        Err(other) => panic!("{other}"),
    }
}

/// It asks for all of job 7, as far as the widest horizon.
fn holdings_query() -> Vec<u8> {
    [&[1, 7, 0], &key(1).id().as_bytes()[..], &[0xff, 0xff, 0xff, 0xff, 0x0f]].concat()
}

#[tokio::test]
async fn no_key_but_another_notarys_opens_any_route() {
    let (cluster, piece) = (Cluster::of(2), piece(1, 100));
    let (object, bytes) = (Kind::Input.key(JOB, piece.name().hash), piece.to_bytes().unwrap());
    let path = format!("/store/objects/{object}");
    let requests: [(_, &str, &[u8]); _] = [
        ("PUT", &path, &bytes),
        ("GET", &path, &[]),
        ("HEAD", &path, &[]),
        ("POST", "/store/copies", &holdings_query()),
        ("POST", "/store/ping", &[1, 1, 0, 0]),
    ];
    for (from, status, holders) in
        [(9, StatusCode::FORBIDDEN, 0), (1, StatusCode::OK, 1), (9, StatusCode::FORBIDDEN, 1)]
    {
        for (method, path, body) in requests {
            assert_eq!(send(&cluster, from, method, path, body).await, status, "{method} {path}");
        }
        assert_eq!(cluster.holders(object).len(), holders);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn no_request_panics_or_stores_wrong_bytes(
        method in "PUT|PUT|GET|HEAD|POST",
        path in "/store/(ping|copies|objects/0{15}7/(input|tally|\\.\\.)/[0-9a-f]{63,64})",
        body: Vec<u8>,
    ) {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let cluster = Cluster::of(2);
            send(&cluster, 1, &method, &path, &body).await;
            assert!(!cluster.dir(0).join(JOB.to_string()).exists());
        });
    }
}

/// Cuts `bytes` short, lengthens them, changes one, or leaves them as they are.
fn damaged(mut bytes: Vec<u8>, (how, at, byte): (u8, prop::sample::Index, u8)) -> Vec<u8> {
    let at = at.index(bytes.len());
    match how % 4 {
        0 => bytes.truncate(at),
        1 => bytes.insert(at, byte),
        2 => bytes[at] ^= byte,
        _ => {}
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    /// Random requests seldom get past the first check, so these are true ones with at most one flaw.
    #[test]
    fn a_nearly_true_request_panics_nowhere_and_only_true_bytes_are_stored(
        kind in prop::sample::select(vec![Kind::Input, Kind::Result]),
        bytes in prop_oneof![1..100usize, 100_000..300_000usize],
        flaw: (u8, prop::sample::Index, u8),
    ) {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let (cluster, piece) = (Cluster::of(2), piece(1, bytes));
            let (object, truth) = (kind.key(JOB, piece.name().hash), piece.to_bytes().unwrap().to_vec());
            let (path, body) = (format!("/store/objects/{object}"), damaged(truth.clone(), flaw));
            for method in ["PUT", "GET", "HEAD"] {
                let status = send(&cluster, 1, method, &path, if method == "PUT" { &body } else { &[] }).await;
                assert_eq!(status == StatusCode::OK, body == truth, "{method}: {status}");
            }
            assert_eq!(send(&cluster, 1, "PUT", &path, &truth).await, StatusCode::OK);
            for (route, query) in [("copies", holdings_query()), ("ping", vec![1, 1, 0, 0]), ("finalized", vec![7])] {
                let (path, body) = (format!("/store/{route}"), damaged(query.clone(), flaw));
                let status = send(&cluster, 1, "POST", &path, &body).await;
                assert!(status == StatusCode::OK || body != query && status.is_client_error(), "{route}: {status}");
            }
            send(&cluster, 1, "PUT", &path, &body).await;
            assert_eq!(send(&cluster, 1, "HEAD", &path, &[]).await, StatusCode::OK, "a true copy was lost");
        });
    }
}
