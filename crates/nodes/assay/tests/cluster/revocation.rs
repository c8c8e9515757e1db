//! Revoking a token ends what it has under way, and nothing of another's.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    time::Duration,
};

use assay_api::{Admission, Phase, Scope, notary::part_path};
use assay_commitment::{Hash, PieceRef, SecretKey};
use assay_dataflow::JobId;
use assay_https::encode_frame;
use assay_lab::{
    Cluster, RunToEnd,
    waiting::{block_on, until},
};
use assay_protocol::Peer;

use crate::{
    Reads, cluster,
    volunteer::{Pc, TIMEOUT},
};

/// Sends all of a part but its last byte.
fn begin_part(upload: JobId, Admission { notaries, capability, .. }: Admission) -> TcpStream {
    let mut stream = TcpStream::connect(notaries[0].trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let path = part_path(upload, PieceRef::of(b"ab"));
    write!(stream, "PUT {path} HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer {capability}\r\nContent-Length: 2\r\n\r\na").unwrap();
    stream
}

fn status_line(stream: TcpStream) -> String {
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

#[test]
fn revoking_a_token_ends_its_transfers_and_on_request_its_jobs() {
    let (cluster, reads) = (cluster("--workers 0 --coordinators 1 --notaries 1"), Reads::new("100K", 1));
    let root = cluster.client();
    let [stolen, renewed] = [(); 2].map(|()| block_on(root.create_token("ada", Scope::Submit)).unwrap());
    let as_ada = |words: &[&str]| -> JobId {
        cluster
            .command(words.iter().copied())
            .env("ASSAY_TOKEN", &stolen.token)
            .succeed()
            .unwrap()
            .trim()
            .parse()
            .unwrap()
    };
    let job = as_ada(&["job", "submit", reads.file.to_str().unwrap()]);
    let (upload, roots_job) =
        (as_ada(&["job", "open", "--sources", "1"]), reads.submit(&cluster, "--mappers 4"));
    let begin = |token: &str| {
        let settings = assay_client::ClientSettings {
            api: cluster.manifest().api.clone(),
            token: token.into(),
            ca: None,
        };
        begin_part(
            upload,
            block_on(assay_client::Client::new(settings).unwrap().upload_capability(upload)).unwrap(),
        )
    };
    let thiefs = begin(&stolen.token);
    cluster.command(["token", "revoke", &stolen.id.to_string()]).succeed().unwrap();
    assert_eq!(status_line(thiefs), "HTTP/1.1 401 Unauthorized");
    let mut adas = begin(&renewed.token);
    adas.write_all(b"b").unwrap();
    assert_eq!(status_line(adas), "HTTP/1.1 400 Bad Request", "it is read to its end, and is no part");
    assert!(!cluster.status(job).unwrap().phase.is_final());

    cluster.command(["token", "revoke", "--cancel-jobs", &renewed.id.to_string()]).succeed().unwrap();
    assert_eq!(
        [job, roots_job].map(|job| cluster.status(job).unwrap().phase == Phase::Failed),
        [true, false]
    );
    assert!(block_on(root.quotas()).unwrap().iter().all(|usage| usage.uploads.is_empty()));
}

fn key_of(pc: &Pc) -> SecretKey {
    let seed: Hash = std::fs::read_to_string(pc.dir.join("key")).unwrap().trim().parse().unwrap();
    SecretKey::from_bytes(seed.0)
}

fn grid_key(cluster: &Cluster) -> SecretKey {
    assay_coordinator::Config::read(&cluster.dir().join("config/coordinator-0.toml")).unwrap().grid_key
}

/// A request for no pieces, with a fresh capability.
fn fetch_request(worker: &SecretKey, signer: &SecretKey) -> Vec<u8> {
    let (job, attempt) = (JobId(1), assay_protocol::AttemptId(1));
    let order = assay_protocol::Prefetch { job, attempt, names: Vec::new(), holders: Vec::new() };
    let capability = order.capability(worker.id(), std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    [encode_frame(&signer.sign(capability)), encode_frame(&order.names)].concat()
}

#[test]
fn a_suspended_worker_can_fetch_no_more_from_a_notary_until_it_is_pardoned() {
    let mut cluster = cluster("--workers 0 --coordinators 1 --notaries 1");
    let pcs = ["ann", "bob"].map(|name| Pc::join(&cluster, name, "worker run --keep-running"));
    cluster.await_workers(2).unwrap();
    let ([ann, bob], grid) = (pcs.each_ref().map(key_of), grid_key(&cluster));
    let notary = cluster.roster().notaries[0].peer.clone();
    let fetch_with = |worker: &SecretKey, signer: &SecretKey| {
        let request =
            axum::http::Request::post("/v1/pieces").body(fetch_request(worker, signer).into()).unwrap();
        block_on(async {
            assay_https::Client::new(worker, Default::default()).send(&notary, request).await.map(drop)
        })
    };
    let fetch = |worker| fetch_with(worker, &grid);
    let await_served = |worker| until("the notary to serve it", TIMEOUT, || Ok(fetch(worker).ok())).unwrap();
    await_served(&ann);
    assert!(fetch_with(&ann, &ann).is_err(), "a worker can sign its own capability");

    cluster.command(["account", "suspend", "ann"]).succeed().unwrap();
    let refused = || Ok(fetch(&ann).err().filter(|why| why.to_string().contains("no longer admits you")));
    until("the notary to refuse it", TIMEOUT, refused).unwrap();
    await_served(&bob);
    cluster.command(["account", "pardon", "ann"]).succeed().unwrap();
    await_served(&ann);
}

/// Expected to fail: a worker checks a capability by itself, and hears of no suspension.
#[test]
#[should_panic(expected = "its capability still opens another worker")]
fn a_suspended_worker_can_fetch_no_more_from_other_workers() {
    // No other test has this address, and the system gives out no port so low.
    const HOLDER: &str = "127.0.37.1:7999";
    let mut cluster = cluster("--workers 0 --coordinators 1 --notaries 1");
    let ann = Pc::join(&cluster, "ann", "worker run --keep-running");
    let bob = Pc::join(&cluster, "bob", &format!("worker run --bind {HOLDER}"));
    cluster.await_workers(2).unwrap();
    let (reader, addresses) = (key_of(&ann), vec![HOLDER.parse().unwrap()]);
    let holder = Peer { id: key_of(&bob).id(), addresses, reach: Default::default(), handles: Vec::new() };
    cluster.command(["account", "suspend", "ann"]).succeed().unwrap();
    ann.await_state("blocked");

    let fetch = async || -> anyhow::Result<Vec<u8>> {
        let endpoint = assay_p2p::Endpoint::bind(&assay_p2p::Config::loopback(), &reader)?;
        let (mut send, mut receive) = endpoint.connect(&holder).await?.open().await?;
        send.write_all(&fetch_request(&reader, &grid_key(&cluster))).await?;
        drop(send);
        Ok(receive.read_to_end(1).await?)
    };
    let served = until("the other worker to serve it", TIMEOUT, || Ok(block_on(fetch()).ok()));
    assert!(served.is_err(), "its capability still opens another worker");
}

#[test]
fn a_submitter_cannot_claim_more_room_than_their_quota() {
    let (cluster, reads) = (cluster("--workers 0 --coordinators 1 --notaries 1"), Reads::new("20K", 1));
    let token = block_on(cluster.client().create_token("ada", Scope::Submit)).unwrap().token;
    cluster.command(["quota", "set", "ada", "--bytes", "10MB"]).succeed().unwrap();
    let is_accepted = |key| {
        let mut submit = cluster.command(["job", "submit", "--result-size", "6MB", "--key", key]);
        submit.arg(&reads.file).env("ASSAY_TOKEN", &token).succeed().is_ok()
    };
    assert!(is_accepted("first"));
    assert!(!is_accepted("second"), "the claims together are over the quota");
}

#[test]
fn replacing_a_root_token_that_has_issued_no_other_ends_its_transfers() {
    let mut cluster = cluster("--workers 0 --coordinators 1 --notaries 1");
    let upload =
        cluster.command(["job", "open", "--sources", "1"]).succeed().unwrap().trim().parse().unwrap();
    let admission = block_on(cluster.client().upload_capability(upload)).unwrap();
    crate::changes::change(
        &mut cluster,
        assay_lab::GridChange::Rotate { secret: assay_lab::Secret::RootToken },
    );
    let is_refused = || Ok(status_line(begin_part(upload, admission.clone())).contains("401").then_some(()));
    assay_lab::waiting::until("the notary to refuse it", Duration::from_secs(90), is_refused).unwrap();
}
