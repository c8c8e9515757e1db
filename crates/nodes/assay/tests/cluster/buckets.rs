//! A store in a bucket is backed up, moved and upgraded without loss, and a crash leaves nothing in it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::{Piece, SecretKey};
use assay_dataflow::JobId;
use assay_lab::{
    Cluster,
    waiting::{block_on, until},
};
use assay_protocol::stamp;
use assay_store::{Bucket, Error, Kind, Store};
use axum::{
    body::{Bytes, to_bytes},
    extract::{ConnectInfo, Query, Request},
    http::StatusCode,
    response::{IntoResponse, Response},
};

use crate::{
    Reads,
    backups::{restore, run, save_host},
    cluster, fetch,
};

mod error_pages;
mod incoming;

const TIMEOUT: Duration = Duration::from_secs(120);
const JOB: JobId = JobId(7);

/// What a small S3 server holds. It checks no signature.
#[derive(Default)]
struct Contents {
    objects: BTreeMap<String, Bytes>,
    /// The parts of each unfinished upload.
    uploads: BTreeMap<String, BTreeMap<u32, Bytes>>,
    holds_parts: bool,
    is_full: bool,
    is_frozen: bool,
    /// Whether only the bucket's probes go unanswered.
    holds_probes: bool,
    /// The connections so far, and whether a firewall lets no others through.
    connections: BTreeSet<SocketAddr>,
    drops_new_connections: bool,
    /// How long each request takes to arrive.
    delay: Duration,
    /// How many reads of a job's objects are still to be answered as by a proxy whose server is away.
    false_404s: u32,
    /// Whether listing a job's input loses it, and takes ten seconds.
    fails_input_slowly: bool,
    /// Which requests a proxy answers with a page of its own and status 200.
    gets_page: Option<RequestFilter>,
    /// Whether listings are well-formed, and yet name nothing.
    lists_nothing: bool,
    lacks_bulk_delete: bool,
    /// Whether the jobs' objects are still listed, although their data is gone.
    has_only_its_index: bool,
}

/// Picks requests by their method or `LIST`, and their key or prefix.
type RequestFilter = fn(&str, &str) -> bool;
type S3 = Arc<Mutex<Contents>>;

fn serve() -> (S3, String) {
    let s3 = S3::default();
    let served = s3.clone();
    let routes =
        axum::Router::new().fallback(async move |Query(query), ConnectInfo(from), request: Request| {
            if !served.lock().unwrap().admits(from) {
                return std::future::pending().await;
            }
            let (method, key) =
                (request.method().to_string(), request.uri().path().replacen("/grid/", "", 1));
            let body = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
            let query: HashMap<String, String> = query;
            let lists_input = query.get("prefix").is_some_and(|prefix| prefix.ends_with("/input/"));
            if lists_input && served.lock().unwrap().fails_input_slowly {
                served.lock().unwrap().objects.retain(|name, _| !name.contains("/input/"));
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
            let delay = served.lock().unwrap().delay;
            tokio::time::sleep(delay).await;
            let answer = served.lock().unwrap().answer(&method, key, &query, body);
            match answer {
                Some(answer) => answer,
                None => std::future::pending().await,
            }
        });
    block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(
            axum::serve(listener, routes.into_make_service_with_connect_info::<SocketAddr>()).into_future(),
        );
        (s3, endpoint)
    })
}

impl Contents {
    fn admits(&mut self, connection: SocketAddr) -> bool {
        if !self.drops_new_connections {
            self.connections.insert(connection);
        }
        self.connections.contains(&connection)
    }

    fn answer(
        &mut self,
        method: &str,
        key: String,
        query: &HashMap<String, String>,
        body: Bytes,
    ) -> Option<Response> {
        let mut text = String::new();
        let headers = [("etag", "\"1\""), ("last-modified", "Sat, 01 Jan 2000 00:00:00 GMT")];
        let (verb, subject) = match query.contains_key("list-type") {
            true => ("LIST", query.get("prefix").map_or("", String::as_str)),
            false => (method, key.as_str()),
        };
        if self.gets_page.is_some_and(|gets_page| gets_page(verb, subject)) {
            return Some((headers, error_pages::PAGE).into_response());
        }
        match (method, query.contains_key("uploadId")) {
            _ if self.is_frozen => return None,
            ("HEAD", _) if self.holds_probes => return None,
            ("PUT", _) if self.is_full => {
                return Some((StatusCode::FORBIDDEN, "QuotaExceeded").into_response());
            }
            ("GET", _) if query.contains_key("list-type") => text = self.list(query),
            ("GET", _) if self.has_only_its_index && key.contains('/') => {
                return Some(
                    (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>").into_response(),
                );
            }
            ("GET", _) if self.false_404s > 0 && key.contains('/') => {
                self.false_404s -= 1;
                return Some(StatusCode::NOT_FOUND.into_response());
            }
            ("POST", _) if query.contains_key("delete") && self.lacks_bulk_delete => {
                return Some(StatusCode::NOT_IMPLEMENTED.into_response());
            }
            ("POST", _) if query.contains_key("delete") => {
                let names = String::from_utf8_lossy(&body);
                self.objects.retain(|name, _| !names.contains(&format!("<Key>{name}</Key>")));
                text = names.replace("Delete", "DeleteResult").replace("Object>", "Deleted>");
            }
            ("POST", false) => {
                self.uploads.insert(key, BTreeMap::new());
                text = "<Result><UploadId>1</UploadId></Result>".into();
            }
            ("PUT", true) => {
                self.uploads.get_mut(&key)?.insert(query["partNumber"].parse().unwrap(), body);
                (!self.holds_parts).then_some(())?;
            }
            ("POST", true) => {
                let parts: Vec<_> = self.uploads.remove(&key)?.into_values().collect();
                self.objects.insert(key, parts.concat().into());
                text = "<Result><ETag>1</ETag></Result>".into();
            }
            ("DELETE", true) => drop(self.uploads.remove(&key)),
            ("DELETE", false) => drop(self.objects.remove(&key)),
            ("PUT", false) => drop(self.objects.insert(key, body)),
            _ => {
                let found = self.objects.get(&key).cloned().ok_or(StatusCode::NOT_FOUND);
                return Some(found.map(|bytes| (headers, bytes)).into_response());
            }
        }
        Some((headers, text).into_response())
    }

    fn list(&self, query: &HashMap<String, String>) -> String {
        let prefix = query.get("prefix").map_or("", String::as_str);
        let describe = |(name, bytes): (&String, &Bytes)| {
            Some(
                match name.strip_prefix(prefix)?.split_once('/').filter(|_| query.contains_key("delimiter")) {
                    Some((folder, _)) => {
                        format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
                    }
                    None => format!(
                        "<Contents><Key>{name}</Key><Size>{}</Size><LastModified>2000-01-01T00:00:00Z</LastModified></Contents>",
                        bytes.len()
                    ),
                },
            )
        };
        let entries: BTreeSet<_> =
            self.objects.iter().filter(|_| !self.lists_nothing).filter_map(describe).collect();
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries))
    }
}

fn bucket(endpoint: &str) -> Bucket {
    let [endpoint, region, access_key_id, secret_access_key] =
        [endpoint, "r", "id", "secret"].map(|it| Some(it.into()));
    Bucket { name: "grid".into(), endpoint, region, access_key_id, secret_access_key, anonymous: false }
}

/// The end of a notary's settings.
pub fn store_settings(endpoint: &str) -> String {
    format!("\n[store]\n{}", toml::to_string(&bucket(endpoint)).unwrap())
}

async fn open(endpoint: &str) -> Store {
    let store = Store::in_bucket(&bucket(endpoint), SecretKey::from_bytes([1; 32]).id()).await.unwrap();
    store.check_format().await.unwrap();
    store
}

#[test]
fn a_store_moves_to_a_bucket_whose_backup_brings_back_what_was_deleted_since() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("300K", 1));
    let deleted = reads.expect_result(&cluster, reads.submit(&cluster, "--graph-tasks 40")).id;
    ["worker-0", "notary-0"].into_iter().for_each(|node| cluster.kill(node));
    let ((s3, endpoint), config) = (serve(), cluster.dir().join("config/notary-0.toml"));
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(&endpoint)).unwrap();
    let dir = cluster.node("notary-0").unwrap().dir.clone();
    fs::create_dir(dir.join("incoming"))
        .and_then(|()| fs::rename(dir.join("store"), dir.join("incoming/disk")))
        .unwrap();
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
    fetch(&cluster, deleted);

    let cancelled = reads.submit(&cluster, "--graph-tasks 30");
    run(&cluster, "cluster begin-backup").unwrap();
    save_host(&cluster, 0).unwrap();
    for order in
        ["cluster end-backup".into(), format!("job delete {deleted}"), format!("job cancel {cancelled}")]
    {
        run(&cluster, &order).unwrap();
    }
    let objects = || s3.lock().unwrap().objects.keys().filter(|name| !name.starts_with("GRID-")).count();
    until("an empty bucket", TIMEOUT, || Ok((objects() == 1).then_some(()))).unwrap();

    restore(&mut cluster, 1);
    cluster.restart("worker-0").unwrap();
    for job in [deleted, cancelled] {
        reads.expect_result(&cluster, job);
        fetch(&cluster, job);
    }
}

#[test]
fn a_bucket_stays_readable_to_the_last_release_until_the_ledger_is_migrated() {
    let (s3, endpoint) = serve();
    s3.lock().unwrap().objects.insert(stamp::FILE_NAME.into(), stamp::encode(3).into());
    let store = block_on(open(&endpoint));
    for active in [3, 7] {
        block_on(store.migrate(active)).unwrap();
        assert_eq!(s3.lock().unwrap().objects[stamp::FILE_NAME], stamp::encode(active));
    }
}

#[test]
fn a_notary_aborts_the_upload_that_its_crash_has_left() {
    let ((s3, endpoint), part) = (serve(), Piece::from_bytes(vec![1; 20 << 20]));
    s3.lock().unwrap().holds_parts = true;
    let (process, sent, at) = (tokio::runtime::Runtime::new().unwrap(), part.clone(), endpoint.clone());
    process.spawn(async move { open(&at).await.save(JOB, Kind::Input, &sent).await });
    let has_parts = || s3.lock().unwrap().uploads.values().any(|parts| !parts.is_empty());
    until("a part", TIMEOUT, || Ok(has_parts().then_some(()))).unwrap();
    drop(process);

    s3.lock().unwrap().holds_parts = false;
    let store = block_on(open(&endpoint));
    assert!(s3.lock().unwrap().uploads.is_empty());
    block_on(store.save(JOB, Kind::Input, &part)).unwrap();
    block_on(store.load(Kind::Input.key(JOB, part.name().hash))).unwrap();
    assert_eq!(s3.lock().unwrap().objects.len(), 2, "only the stamp and the part are left");
}

#[test]
fn a_full_bucket_is_opened_and_read_and_says_that_it_is_full() {
    let ((s3, endpoint), parts) = (serve(), [1, 2].map(|byte| Piece::from_bytes(vec![byte; 100])));
    block_on(block_on(open(&endpoint)).save(JOB, Kind::Input, &parts[0])).unwrap();
    s3.lock().unwrap().is_full = true;
    let store = block_on(open(&endpoint));
    block_on(store.load(Kind::Input.key(JOB, parts[0].name().hash))).unwrap();
    assert_eq!(block_on(store.save(JOB, Kind::Input, &parts[1])).unwrap_err(), Error::Full);
}

/// With no job, two servers can stand for two notaries' ways to one bucket.
fn cluster_with_two_ways() -> (Cluster, [S3; 2]) {
    let (mut cluster, servers) = (cluster("--coordinators 1 --notaries 2 --workers 0"), [serve(), serve()]);
    for (notary, (_, endpoint)) in ["notary-0", "notary-1"].into_iter().zip(&servers) {
        cluster.kill(notary);
        let config = cluster.dir().join(format!("config/{notary}.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(endpoint)).unwrap();
        cluster.restart(notary).unwrap();
    }
    cluster.await_trusted().unwrap();
    (cluster, servers.map(|(s3, _)| s3))
}

fn has_any_withdrawn(cluster: &Cluster) -> bool {
    run(cluster, "cluster status").unwrap_or_else(|status| status).contains("the bucket does not answer it")
}

#[test]
fn a_notary_that_alone_is_cut_off_from_the_bucket_withdraws() {
    let (mut cluster, ways) = cluster_with_two_ways();
    ways[0].lock().unwrap().is_frozen = true;
    // A disk that hangs is given 15 s at most.
    until("the withdrawal", Duration::from_secs(20), || Ok(has_any_withdrawn(&cluster).then_some(())))
        .unwrap();
    ways[0].lock().unwrap().is_frozen = false;
    until("it to rejoin", TIMEOUT, || Ok((!has_any_withdrawn(&cluster)).then_some(()))).unwrap();
    cluster.await_trusted().unwrap();
}

/// Expected to fail: see journal/bugs/bucket-cut-slows-jobs.md.
#[test]
#[should_panic(expected = "it goes on taking work")]
fn a_notary_that_can_open_no_new_connection_to_the_bucket_withdraws() {
    let (cluster, ways) = cluster_with_two_ways();
    // Its other readers could take the only open connection, and leave the probe with a new one.
    ways[0].lock().unwrap().delay = Duration::from_secs(3);
    std::thread::sleep(Duration::from_secs(4));
    ways[0].lock().unwrap().delay = Duration::ZERO;
    ways[0].lock().unwrap().drops_new_connections = true;
    let withdrawal = || Ok(has_any_withdrawn(&cluster).then_some(()));
    assert!(until("the withdrawal", Duration::from_secs(14), withdrawal).is_ok(), "it goes on taking work");
}

/// Expected to fail: see journal/bugs/bucket-cut-slows-jobs.md.
#[test]
#[should_panic(expected = "a full line passed for a cut")]
fn a_notary_whose_writes_get_through_does_not_withdraw_for_its_probes() {
    let (cluster, ways) = cluster_with_two_ways();
    ways[0].lock().unwrap().holds_probes = true;
    // Each of these makes the notaries write.
    let withdrawal = || Ok(run(&cluster, "retention off").ok().filter(|_| has_any_withdrawn(&cluster)));
    assert!(until("a withdrawal", TIMEOUT, withdrawal).is_err(), "a full line passed for a cut");
}

#[test]
fn no_notary_withdraws_from_a_bucket_that_answers_none_or_is_only_slow() {
    let (cluster, ways) = cluster_with_two_ways();
    let assert_none_withdraws = |when| {
        let withdrawal = || Ok(has_any_withdrawn(&cluster).then_some(()));
        assert!(until("a withdrawal", Duration::from_secs(14), withdrawal).is_err(), "{when}");
    };
    ways[0].lock().unwrap().delay = Duration::from_secs(2);
    assert_none_withdraws("its own line is slow");
    ways[1].lock().unwrap().delay = Duration::from_secs(2);
    ways[0].lock().unwrap().is_frozen = true;
    assert_none_withdraws("the other's line is slow");
    ways[1].lock().unwrap().is_frozen = true;
    assert_none_withdraws("the bucket is down");
    // One hears of its return a little before the other.
    ways.iter().for_each(|way| way.lock().unwrap().is_frozen = false);
    ways[1].lock().unwrap().delay = Duration::ZERO;
    assert_none_withdraws("the bucket is back");
}

#[test]
fn a_server_that_deletes_only_single_objects_keeps_no_note_of_a_finished_upload() {
    let (s3, endpoint) = serve();
    s3.lock().unwrap().lacks_bulk_delete = true;
    let part = Piece::from_bytes(vec![1; 9 << 20]);
    block_on(async { open(&endpoint).await.save(JOB, Kind::Input, &part).await }).unwrap();
    assert!(!s3.lock().unwrap().objects.keys().any(|name| name.starts_with("uploading/")));
}

/// Only a store in a bucket has room for a job of so many reducers.
#[test]
fn a_large_declared_input_gets_about_the_reducers_that_files_would() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0 --notary-link 100");
    incoming::name_bucket(&mut cluster, &serve().1);
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
    let opened = || Ok(run(&cluster, "job open --sources 2 --input-size 1400GB").ok());
    let (id, reads) = (until("the bucket's room", TIMEOUT, opened).unwrap(), Reads::new("1M", 1));
    run(&cluster, &format!("job add {} --source 0 {}", id.trim(), reads.file.display())).unwrap();
    let upload = block_on(cluster.client().upload_sources(id.trim().parse().unwrap())).unwrap().upload;
    // Files of that size get 1,058, and the next divisor of 1,920 is 1,920.
    assert_eq!(upload.early.unwrap().pipeline.stage(1).tasks, 1_080);
}

#[test]
fn a_notary_does_not_start_on_another_grids_bucket() {
    let (_, endpoint) = serve();
    let [mut first, mut second] = [(); 2].map(|()| {
        let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
        incoming::name_bucket(&mut cluster, &endpoint);
        cluster
    });
    first.restart("notary-0").and_then(|()| first.await_trusted()).unwrap();
    second.restart("notary-0").unwrap();
    let refuses =
        || Ok(fs::read_to_string(second.log("notary-0"))?.contains("belongs to another grid").then_some(()));
    until("the refusal", TIMEOUT, refuses).unwrap();
}

#[test]
fn a_bucket_of_release_0_5_is_taken_only_by_a_grid_that_is_as_old() {
    let (s3, endpoint) = serve();
    s3.lock().unwrap().objects.insert(stamp::FILE_NAME.into(), stamp::encode(4).into());
    let (store, grid) = (block_on(open(&endpoint)), SecretKey::from_bytes([2; 32]).id());
    block_on(store.save(JOB, Kind::Input, &Piece::from_bytes(vec![1]))).unwrap();
    assert_eq!(
        [5, 4].map(|first_format| block_on(store.claim_bucket(grid, Some(first_format))).is_ok()),
        [false, true]
    );
}

#[test]
fn an_object_whose_name_only_begins_like_a_grids_claims_no_bucket() {
    let ((s3, endpoint), grid) = (serve(), SecretKey::from_bytes([2; 32]).id());
    s3.lock().unwrap().objects.insert("GRID-notes.txt".into(), vec![1].into());
    block_on(block_on(open(&endpoint)).claim_bucket(grid, None)).unwrap();
}
