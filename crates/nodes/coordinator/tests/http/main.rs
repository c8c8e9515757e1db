//! The clients' API, on a grid of one coordinator. The tests hold the notary's key, and answer for it.

mod access;
mod datasets;
mod jobs;
mod late;
mod load;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_api::{Cause, NewUpload, Phase, Scope, Submission, Upload};
use assay_client::{Client, ClientSettings, Error};
use assay_commitment::{Hash, Piece, PieceRef, SecretKey};
use assay_coordinator::{Config, Coordinator};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Stage};
use assay_program::{Catalog, Fault, Program};
use assay_protocol::{
    Invitation, Member, Peer,
    QuotaField::*,
    Roster, StorageAck,
    coordinator_path::{INPUT_ANSWER, INPUT_QUESTION},
};
use serde_json::Value;
use tempfile::TempDir;

const ROOT_TOKEN: &str = "the-root-token-of-the-tests";

fn key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

fn notary() -> SecretKey {
    key(3)
}

struct NoPrograms;

impl Catalog for NoPrograms {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        Vec::new()
    }

    fn validate(&self, pipeline: &Pipeline, _: &[Piece]) -> Result<(), Fault> {
        let is_unknown = pipeline.program.attachments.is_empty() && pipeline.program.name != "built-in";
        if is_unknown { self.load(pipeline, &[]).map(drop) } else { Ok(()) }
    }

    fn load(&self, _: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Err(io::Error::other("this build has no such program").into())
    }
}

struct Grid {
    root: Client,
    url: String,
    _node: Coordinator,
    _notary: tokio_util::task::AbortOnDropHandle<()>,
    dir: TempDir,
}

/// A notary that has every piece but this one.
const LOST_PART: &[u8] = b"lost";
/// It takes longer to confirm this one than a client waits for an answer.
const SLOW_PART: &[u8] = b"slow";

/// It has no port: a coordinator need not be able to dial a notary.
async fn serve_as_notary(coordinator: Peer) {
    let client = assay_https::Client::new(&notary(), Default::default());
    let mut first_asked = None;
    loop {
        let question =
            client.call::<_, Option<(u64, JobId, Vec<PieceRef>)>>(&coordinator, INPUT_QUESTION, &(), 1 << 20);
        let Ok(Some((number, _, names))) = question.await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        if names.contains(&PieceRef::of(SLOW_PART))
            && first_asked.get_or_insert_with(Instant::now).elapsed() < Duration::from_secs(9)
        {
            continue;
        }
        let answer =
            if names.contains(&PieceRef::of(LOST_PART)) { Err(Cause::Lost.because("lost")) } else { Ok(()) };
        _ = client.call::<_, ()>(&coordinator, INPUT_ANSWER, &(number, answer), 0).await;
    }
}

impl Grid {
    async fn start() -> Self {
        Self::start_with(false).await
    }

    async fn start_with(has_api_port: bool) -> Self {
        let (dir, address) = (tempfile::tempdir().unwrap(), assay_ports::free_address());
        let url = format!("http://{address}");
        let serving = tokio::spawn(serve_as_notary(Peer::open(key(2).id(), vec![address])));
        let _notary = tokio_util::task::AbortOnDropHandle::new(serving);
        let member = |name: &str, key: SecretKey| Member {
            name: name.into(),
            peer: Peer::open(key.id(), vec![address]),
            url: url.clone(),
        };
        let (coordinators, notaries) =
            (vec![member("coordinator", key(2))], vec![member("notary", notary())]);
        let roster = Roster::new(key(1).id(), coordinators, notaries);
        let raft_peers = vec![(address.ip(), 0).into()];
        let config =
            Config::new(key(2), key(1), ROOT_TOKEN.into(), dir.path().into(), address, raft_peers, roster);
        let config = if has_api_port { Config { bind: (address.ip(), 0).into(), ..config } } else { config };
        assay_coordinator::format(&config).unwrap();
        let _node = Coordinator::start(config, Arc::new(NoPrograms)).await.unwrap();
        let root = client(&url, ROOT_TOKEN);
        while root.fleet().await.is_err() {}
        Self { root, url, _node, _notary, dir }
    }

    async fn client(&self, scope: Scope) -> Client {
        client(&self.url, &self.root.create_token("someone", scope).await.unwrap().token)
    }

    async fn open(&self, key: &str, draft: Pipeline) -> Result<Upload, Error> {
        self.root
            .open_upload(&NewUpload {
                room: Default::default(),
                key: key.into(),
                fingerprint: Hash::of(b"request"),
                draft,
                expected_bytes: 0,
                sources: 0,
            })
            .await
    }

    async fn job(&self, key: &str) -> JobId {
        let id = self.open(key, pipeline()).await.unwrap().id;
        self.root.submit_upload(&submission(id, b"reads")).await.unwrap().id
    }
}

fn client(url: &str, token: &str) -> Client {
    Client::new(ClientSettings { api: vec![url.into()], token: token.into(), ca: None }).unwrap()
}

fn pipeline() -> Pipeline {
    let stage = Stage {
        name: "copy".into(),
        tasks: 1,
        edge: Edge::FanIn,
        extras: vec![Extra::File("out".into())],
        output_bytes_max: 1 << 20,
        budget: None,
        proof_method: ProofMethod::FullAudit(5),
    };
    let attachments = vec![PieceRef::of(b"module")];
    let program =
        ProgramRef { name: "module".into(), version: 1, params: "{}".into(), attachments, seals: Vec::new() };
    Pipeline { program, parts: 1, input_ends: Vec::new(), stages: vec![stage], risk: Default::default() }
}

fn submission(id: JobId, part: &[u8]) -> Submission {
    let ack = |bytes| vec![notary().sign(StorageAck::bare(id, PieceRef::of(bytes)))];
    Submission {
        content_sum: None,
        order: Vec::new(),
        program_files: Vec::new(),
        id,
        pipeline: pipeline(),
        parts: ack(part),
        attachments: ack(b"module"),
        inputs: vec![],
        name: None,
    }
}

fn cause<T>(outcome: Result<T, Error>) -> Option<Cause> {
    match outcome {
        Ok(_) => None,
        Err(Error::Refused(problem)) => Some(problem.cause),
        Err(error) => panic!("{error}"),
    }
}

/// Sends a request's head now, and its body when the returned future is awaited. That gives the reply's first line.
async fn begin_post(
    grid: &Grid,
    path: &str,
    token: &str,
    body: &'static str,
) -> impl Future<Output = String> + use<> {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    let stream = tokio::net::TcpStream::connect(grid.url.trim_start_matches("http://")).await.unwrap();
    let (mut stream, length) = (BufReader::new(stream), body.len());
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    // The coordinator asks for the body once it has checked the token.
    let mut reply = String::new();
    while !reply.ends_with("\r\n\r\n") {
        assert_ne!(stream.read_line(&mut reply).await.unwrap(), 0);
    }
    assert!(reply.contains("100 Continue"), "{reply}");
    async move {
        stream.write_all(body.as_bytes()).await.unwrap();
        stream.lines().next_line().await.unwrap().unwrap()
    }
}
