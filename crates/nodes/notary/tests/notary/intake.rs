//! Uploads: who may make them, what is refused, and what survives.

use std::{fs, time::Duration};

use assay_api::{
    Cause, Problem,
    notary::{
        PART_BYTES_MAX, WITH_CONTENTS, attachment_path, bearer, file_path, files_path, import_path, part_path,
    },
};
use assay_commitment::{PieceRef, Signed};
use assay_dataflow::JobId;
use assay_protocol::{Access, ClientCapability, StorageAck, StorageState, ToRunner};
use assay_store::Kind;
use futures::{StreamExt, stream};
use reqwest::{Method, RequestBuilder, StatusCode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    grid::{Grid, TIMEOUT, new_key, parts, until},
    seals::{download, finish},
    toy,
};

async fn refusal(request: RequestBuilder) -> Cause {
    request.send().await.unwrap().json::<Problem>().await.unwrap().cause
}

async fn is_saved(grid: &Grid, notary: usize, name: PieceRef) -> bool {
    let request = grid.request(notary, Method::GET, &part_path(grid.job, name), Access::Upload);
    request.send().await.unwrap().status() == StatusCode::OK
}

#[tokio::test]
async fn a_notary_whose_store_the_grid_has_left_neither_saves_nor_reads() {
    let mut grid = Grid::plan(1).await;
    grid.coordinator.lock().unwrap().store_moves = 1;
    grid.launch_notary(0).await.unwrap();
    grid.until_health(0, |why| why.is_some_and(|why| why.contains("a store that the grid has left"))).await;
    let refused = grid.upload(0, &parts(1, 100)[0]).await.unwrap_err();
    assert!(refused.message.contains("a store that the grid has left"), "{refused}");
    let download = grid.request(0, Method::GET, &file_path(grid.job, PieceRef::of(b"new")), Access::Download);
    assert_eq!(refusal(download).await, Cause::Unavailable);
}

#[tokio::test]
async fn nothing_is_served_or_taken_without_the_right_capability() {
    let grid = Grid::start(1).await;
    let (job, part) = (grid.job, parts(1, 4 << 20).remove(0));
    let name = PieceRef::of(&part);
    for (method, path, access, other) in [
        (Method::GET, part_path(job, name), Access::Upload, Access::Download),
        (Method::PUT, part_path(job, name), Access::Upload, Access::Download),
        (Method::POST, part_path(job, name), Access::Upload, Access::Measure),
        (Method::PUT, attachment_path(job, name), Access::Upload, Access::Download),
        (Method::POST, import_path(job), Access::Upload, Access::Download),
        (Method::GET, file_path(job, name), Access::Download, Access::Upload),
        (Method::POST, files_path(job), Access::Download, Access::Upload),
    ] {
        let capability = grid.capability(access);
        let mut widened = grid.key.sign(ClientCapability { job: JobId(!job.0), ..capability.clone() });
        let for_another_job = bearer(&widened);
        widened.body = capability.clone();
        for (word, cause) in [
            ("nonsense".into(), Cause::Unauthorized),
            (bearer(&new_key().sign(capability.clone())), Cause::Unauthorized),
            (bearer(&widened), Cause::Unauthorized),
            (bearer(&grid.key.sign(ClientCapability { expires: 1, ..capability })), Cause::Unauthorized),
            (for_another_job, Cause::Forbidden),
            (bearer(&grid.key.sign(grid.capability(other))), Cause::Forbidden),
        ] {
            let body = if method == Method::PUT { part.clone() } else { Vec::new() };
            let request = grid.bare_request(0, method.clone(), &path).bearer_auth(word).body(body);
            assert_eq!(refusal(request).await, cause, "{method} {path}");
        }
        assert_eq!(refusal(grid.bare_request(0, method, &path)).await, Cause::Unauthorized);
    }
    assert!(grid.files(0, "").is_empty());
}

#[tokio::test]
async fn a_download_capability_reaches_results_only() {
    let grid = Grid::start(1).await;
    grid.upload(0, b"part").await.unwrap();
    let stored = Kind::ALL.map(|kind| grid.stored(0, kind)).concat();
    assert_eq!(stored.len(), 2, "the part and its tallies");
    for hash in stored {
        let path = file_path(grid.job, PieceRef { hash, bytes: 4 });
        assert_eq!(refusal(grid.request(0, Method::GET, &path, Access::Download)).await, Cause::NotFound);
    }
}

#[tokio::test]
async fn bad_uploads_are_refused_and_leave_nothing() {
    let grid = Grid::start(1).await;
    let (job, name) = (grid.job, PieceRef::of(b"part"));
    let put = |path: &str, body: &'static [u8]| grid.request(0, Method::PUT, path, Access::Upload).body(body);
    for (path, body) in [
        (part_path(job, name), &b"trap"[..]),
        (part_path(job, name), b"par"),
        (part_path(job, name), b"parts"),
        (part_path(job, PieceRef { bytes: PART_BYTES_MAX + 1, ..name }), b""),
        (part_path(job, PieceRef { bytes: u64::MAX, ..name }), b""),
        (part_path(job, PieceRef::of(b"\0")), b"\0"),
        (attachment_path(job, name), b"part"),
        (format!("/v1/jobs/{job}/parts/..%2F..%2Flock/0"), b""),
    ] {
        assert_eq!(refusal(put(&path, body)).await, Cause::Invalid, "{path}");
    }
    for state in [StorageState::Unknown, StorageState::Discarded] {
        grid.set_state(state);
        assert_eq!(refusal(put(&part_path(job, name), b"part")).await, Cause::Conflict);
    }
    assert!(grid.files(0, "").is_empty());
}

/// Returns once the notary has begun to read the part.
async fn begin_upload(grid: &Grid, name: PieceRef) -> TcpStream {
    let (path, bytes) = (part_path(grid.job, name), name.bytes);
    let capability = bearer(&grid.key.sign(grid.capability(Access::Upload)));
    let head = format!(
        "PUT {path} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {capability}\r\n\
         content-length: {bytes}\r\nexpect: 100-continue\r\n\r\n"
    );
    let mut socket = TcpStream::connect(grid.configs[0].http).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    expect(&mut socket, "HTTP/1.1 100 Continue\r\n\r\n").await;
    socket
}

async fn expect(socket: &mut TcpStream, words: &str) {
    let mut heard = vec![0; words.len()];
    timeout(TIMEOUT, socket.read_exact(&mut heard)).await.expect("the notary is monopolised").unwrap();
    assert_eq!(String::from_utf8_lossy(&heard), words);
}

/// Sends a part of the largest size, at a byte a second.
async fn send_slowly(grid: &Grid) {
    let mut socket = begin_upload(grid, PieceRef { bytes: PART_BYTES_MAX, ..PieceRef::of(b"") }).await;
    tokio::spawn(async move {
        while socket.write_all(b"x").await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    });
}

/// The fourth slow sender is read only once the slow part has had to give up its memory.
#[tokio::test]
async fn a_part_that_pauses_is_saved_all_the_same() {
    let grid = Grid::start(1).await;
    let mut slow = begin_upload(&grid, PieceRef::of(b"slow part")).await;
    slow.write_all(b"slow").await.unwrap();
    for _ in 0..4 {
        send_slowly(&grid).await;
    }
    slow.write_all(b" part").await.unwrap();
    expect(&mut slow, "HTTP/1.1 200").await;
}

#[tokio::test]
async fn slow_uploads_shut_nobody_out() {
    let grid = Grid::start(1).await;
    for _ in 0..4 {
        send_slowly(&grid).await;
    }
    timeout(TIMEOUT, grid.upload(0, b"part")).await.expect("the notary is monopolised").unwrap();
}

#[tokio::test]
async fn an_upload_resumes_on_any_notary_and_an_abandoned_one_is_deleted() {
    let grid = Grid::start(3).await;
    assert!(!is_saved(&grid, 1, PieceRef::of(b"part")).await);
    let name = grid.upload(0, b"part").await.unwrap();
    assert!(is_saved(&grid, 1, name).await);
    assert!(!is_saved(&grid, 1, PieceRef { bytes: 5, ..name }).await);

    grid.set_state(StorageState::Discarded);
    for at in 0..3 {
        grid.tell(&grid.notary(at), ToRunner::Forget(grid.job)).await;
    }
    until(|| (0..3).all(|at| grid.files(at, "").is_empty())).await;
}

#[tokio::test]
async fn a_notary_lost_with_its_disk_in_mid_upload_costs_nothing_that_it_signed_for() {
    let mut grid = Grid::start(3).await;
    let parts = parts(40, 50_000);
    // It dies the moment that it has signed 20 storage acknowledgements, with other uploads and its third copies under way.
    let uploads = stream::iter(&parts).map(|part| grid.upload(2, part)).buffered(8);
    let mut names: Vec<_> = uploads.take(20).map(Result::unwrap).collect().await;
    grid.destroy_notary(2);
    for (at, part) in parts.iter().enumerate().skip(20) {
        names.push(grid.upload(at % 2, part).await.unwrap());
    }

    grid.start_notary(2).await.unwrap();
    let copies =
        |name: &PieceRef| (0..3).filter(|&at| grid.stored(at, Kind::Input).contains(&name.hash)).count();
    until(|| names.iter().all(|name| copies(name) >= 2)).await;
    grid.begin(names);
    let worker = grid.worker(None).await;
    grid.produce_stage(&worker, 0).await;
    let (_, listing) = finish(&mut grid, &worker, &[2, 0]).await;
    assert_eq!(download(&grid, 1, listing).await, toy::shards(&parts.concat()).concat());
}

#[tokio::test]
async fn a_lone_notary_of_three_signs_nothing_and_says_that_it_is_unwell() {
    let mut grid = Grid::plan(3).await;
    grid.start_notary(0).await.unwrap();
    assert_eq!(grid.upload(0, b"part").await.unwrap_err().cause, Cause::Unavailable);
    assert_eq!(refusal(grid.bare_request(0, Method::GET, "/healthz")).await, Cause::Unavailable);
}

#[tokio::test]
async fn a_part_that_is_corrupt_on_one_disk_is_read_from_another_and_repaired() {
    let mut grid = Grid::start(3).await;
    let parts = parts(2, 1 << 20);
    grid.submit(&parts).await;
    let copy_on =
        |at| grid.files(at, "input").into_iter().find(|file| file.ends_with(grid.parts[0].hash.to_string()));
    let (holder, file) = (0..3).find_map(|at| Some((at, copy_on(at)?))).unwrap();
    fs::write(&file, &parts[1]).unwrap();

    let task = grid.stage(0)[0];
    let adjudicate =
        async |notary| match grid.finding(notary, assay_protocol::AttemptKind::Adjudicate, task).await {
            assay_protocol::Finding::Ran { answer, .. } => answer.commitment.body.root,
            other => panic!("{other:?}"),
        };
    assert_eq!(adjudicate(holder).await, adjudicate((holder + 1) % 3).await);
    until(|| fs::read(&file).unwrap() == parts[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_workers_key_opens_none_of_the_stores_routes() {
    let grid = Grid::start(2).await;
    let object =
        format!("/store/objects/{}", assay_store::Kind::Input.key(grid.job, assay_commitment::Hash([1; 32])));
    let routes = [
        ("GET", &*object),
        ("HEAD", &object),
        ("PUT", &object),
        ("POST", "/store/copies"),
        ("POST", "/store/ping"),
    ];
    let worker = assay_commitment::SecretKey::from_bytes([7; 32]);
    for (key, is_forbidden) in [(&worker, true), (&grid.configs[1].key, false)] {
        let client = assay_https::Client::new(key, Default::default());
        for (method, path) in routes {
            let request = axum::http::Request::builder().method(method).uri(path).body("".into()).unwrap();
            let Err(assay_https::Error::Refused { status, .. }) = client.send(&grid.notary(0), request).await
            else {
                panic!("{method} {path} was not refused")
            };
            assert_eq!(status == 403, is_forbidden, "{method} {path}: {status}");
        }
    }
}

#[tokio::test]
async fn a_notary_refuses_another_grids_folder_and_leaves_it_alone() {
    let (mut ours, mut theirs) = (Grid::plan(1).await, Grid::start(1).await);
    theirs.upload(0, b"their part").await.unwrap();
    theirs.stop_notary(0);
    ours.configs[0].dir = theirs.configs[0].dir.clone();
    let refusal = format!("{:#}", ours.start_notary(0).await.unwrap_err());
    assert!(refusal.contains("another grid"), "{refusal}");
    theirs.start_notary(0).await.unwrap();
    assert_eq!(theirs.stored(0, Kind::Input).len(), 1);
}

#[tokio::test]
async fn a_damaged_name_of_the_grid_does_not_keep_a_notary_from_starting() {
    let mut grid = Grid::start(1).await;
    grid.stop_notary(0);
    let path = grid.configs[0].dir.join("GRID");
    let mut name = fs::read(&path).unwrap();
    name[0] = if name[0] == b'0' { b'1' } else { b'0' };
    fs::write(path, name).unwrap();
    grid.start_notary(0).await.unwrap();
}

#[tokio::test]
async fn a_notary_that_starts_charges_the_parts_that_the_ledger_has_not_counted() {
    let mut grid = Grid::start(1).await;
    let mut names = std::collections::BTreeSet::new();
    for bytes in [100, 100_000] {
        names.insert(grid.upload(0, &parts(1, bytes)[0]).await.unwrap());
    }
    grid.stop_notary(0);
    grid.coordinator.lock().unwrap().charged.clear();
    grid.start_notary(0).await.unwrap();
    until(|| grid.coordinator.lock().unwrap().charged == names).await;
}

#[tokio::test]
async fn a_notary_that_starts_deletes_the_drafts_of_an_interrupted_restore() {
    let mut grid = Grid::start(1).await;
    grid.stop_notary(0);
    let drafts =
        ["restoring", "store/restoring", "incoming/restoring"].map(|it| grid.configs[0].dir.join(it));
    for draft in &drafts {
        fs::create_dir_all(draft).unwrap();
        fs::write(draft.join("part"), "half unpacked").unwrap();
    }
    grid.start_notary(0).await.unwrap();
    assert!(!drafts.iter().any(|draft| draft.exists()));

    grid.stop_notary(0);
    fs::write(&drafts[2], "like a folder of root's, this is not deleted").unwrap();
    grid.start_notary(0).await.unwrap();
}

#[cfg(unix)]
#[tokio::test(flavor = "multi_thread")]
async fn a_notary_does_not_start_on_the_store_of_another() {
    let mut grid = Grid::plan(2).await;
    grid.launch_notary(0).await.unwrap();
    let [first, second] = [0, 1].map(|at| grid.configs[at].dir.join("store"));
    std::fs::create_dir_all(&grid.configs[1].dir).unwrap();
    std::os::unix::fs::symlink(first, &second).unwrap();
    let refusal = grid.launch_notary(1).await.unwrap_err().to_string();
    assert!(refusal.contains("another notary keeps its store"), "{refusal}");
    std::fs::remove_file(second).unwrap();
    grid.launch_notary(1).await.unwrap();
}

#[tokio::test]
async fn a_parts_contents_are_signed_for_whoever_asks_also_once_its_tallies_are_lost() {
    let grid = Grid::start(1).await;
    let part = [toy::COMPRESSED, &parts(1, 1000)[0]].concat();
    let refused = grid.upload(0, &part).await.unwrap_err();
    assert!(refused.message.contains(WITH_CONTENTS) && !is_saved(&grid, 0, PieceRef::of(&part)).await);

    let path = part_path(grid.job, PieceRef::of(&part)) + WITH_CONTENTS;
    for (method, are_tallies_lost) in [
        (Method::PUT, false),
        (Method::GET, false),
        (Method::GET, true),
        (Method::POST, false),
        (Method::POST, true),
    ] {
        if are_tallies_lost {
            grid.files(0, "tally").iter().try_for_each(fs::remove_file).unwrap();
        }
        let body = if method == Method::PUT { part.clone() } else { Vec::new() };
        let reply = grid.request(0, method, &path, Access::Upload).body(body).send().await.unwrap();
        let mut ack: Signed<StorageAck> = reply.json().await.unwrap();
        assert_eq!(ack.verify(ack.signer).unwrap().contents, Some(toy::contents(&part)));
        ack.body.contents = None;
        assert!(ack.verify(ack.signer).is_err(), "the signature does not cover them");
    }
}
