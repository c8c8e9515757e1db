//! The clients' API, on a grid of one coordinator. The tests hold the notary's key, and answer for it.

use std::{
    io,
    net::TcpListener,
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
        // A port that was free a moment ago may be taken by now.
        for _ in 0..20 {
            if let Ok(grid) = Self::try_start(has_api_port).await {
                return grid;
            }
        }
        Self::try_start(has_api_port).await.unwrap()
    }

    async fn try_start(has_api_port: bool) -> anyhow::Result<Self> {
        let (dir, address) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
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
        assay_coordinator::format(&config)?;
        let _node = Coordinator::start(config, Arc::new(NoPrograms)).await?;
        let root = client(&url, ROOT_TOKEN);
        while root.fleet().await.is_err() {}
        Ok(Self { root, url, _node, _notary, dir })
    }

    async fn client(&self, scope: Scope) -> Client {
        client(&self.url, &self.root.create_token("someone", scope).await.unwrap().token)
    }

    async fn open(&self, key: &str, draft: Pipeline) -> Result<Upload, Error> {
        self.root
            .open_upload(&NewUpload {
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
    let ack = |bytes| vec![notary().sign(StorageAck { job: id, piece: PieceRef::of(bytes) })];
    Submission {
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

async fn openapi(grid: &Grid) -> Value {
    reqwest::get(format!("{}/v1/openapi.json", grid.url)).await.unwrap().json().await.unwrap()
}

/// The routes come from the OpenAPI document, so one that is added later is held to the same rule.
#[tokio::test]
async fn every_route_asks_for_the_scope_that_it_should() {
    let grid = Grid::start().await;
    let mut tokens = Vec::new();
    for scope in [Scope::Read, Scope::Submit, Scope::Admin] {
        tokens.push((scope, grid.root.create_token(scope.name(), scope).await.unwrap().token));
    }
    let (document, http) = (openapi(&grid).await, reqwest::Client::new());
    let open = ["/healthz", "/v1/public", "/v1/public/requests", "/v1/public/requests/status"];
    let of_results =
        ["", "/receipt.json", "/result.tar", "/file"].map(|end| format!("/v1/public/results/{{id}}{end}"));
    let paths = document["paths"]
        .as_object()
        .unwrap()
        .iter()
        .filter(|(path, _)| !open.contains(&path.as_str()) && !of_results.contains(path));
    let routes: Vec<_> = paths
        .flat_map(|(path, item)| item.as_object().unwrap().iter().map(move |route| (path, route)))
        .collect();
    assert!(routes.len() > 20);
    for (path, (method, operation)) in routes {
        let needed = match (operation["tags"][0].as_str().unwrap(), method.as_str()) {
            _ if path.ends_with("/recover") => None,
            ("admin", _) => Some(Scope::Admin),
            ("submitting", _) | (_, "post" | "delete") => Some(Scope::Submit),
            _ => Some(Scope::Read),
        };
        let url = format!("{}{}", grid.url, path.replace("{id}", "0"));
        let request = || http.request(method.to_uppercase().parse().unwrap(), &url);
        let status = async |request: reqwest::RequestBuilder| loop {
            // Two requests for each route come close to the rate limit for strangers.
            let status = request.try_clone().unwrap().send().await.unwrap().status().as_u16();
            if status != 429 {
                break status;
            }
        };
        assert_eq!(status(request()).await, 401, "{method} {path} with no token");
        assert!(matches!(status(request().bearer_auth("guess")).await, 401 | 403), "{method} {path}");
        for (scope, token) in &tokens {
            let is_let_in = !matches!(status(request().bearer_auth(token)).await, 401 | 403);
            assert_eq!(
                is_let_in,
                needed.is_some_and(|needed| *scope >= needed),
                "{method} {path} as {scope:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_revoked_token_is_refused_and_no_secret_reaches_the_disk() {
    let grid = Grid::start().await;
    let issued = grid.root.create_token("a name to look for", Scope::Read).await.unwrap();
    let invited = grid.root.invite(["ada".into()], None).await.unwrap();
    let reader = client(&grid.url, &issued.token);
    assert_eq!(cause(reader.jobs().await), None);
    grid.root.revoke_token(issued.id).await.unwrap();
    assert_eq!(cause(reader.jobs().await), Some(Cause::Unauthorized));

    let files = std::fs::read_dir(&grid.dir).unwrap().flat_map(|file| std::fs::read(file.unwrap().path()));
    let disk: Vec<u8> = files.flatten().collect();
    let is_on_disk = |bytes: &[u8]| disk.windows(bytes.len()).any(|window| window == bytes);
    let secret = invited[0].invitation.parse::<Invitation>().unwrap().secret;
    assert!(is_on_disk(b"a name to look for"), "the search can find things");
    assert!(!is_on_disk(issued.token.as_bytes()) && !is_on_disk(&secret.0));
}

#[tokio::test]
async fn invitations_are_issued_listed_and_revoked() {
    let grid = Grid::start().await;
    let admin = grid.client(Scope::Admin).await;
    let names = (0..1500).map(|number| format!("volunteer-{number:04}"));
    let issued = admin.invite(names, Some(Duration::from_secs(60))).await.unwrap();
    admin.revoke_invitation(issued[1].id).await.unwrap();
    let listed = admin.invitations().await.unwrap();
    assert!(listed.iter().map(|invitation| invitation.id).eq(issued.iter().map(|invitation| invitation.id)));
    assert!(listed[1].revoked && !listed[0].revoked && listed[0].expires_at.is_some());
    assert_eq!(admin.accounts().await.unwrap().len(), 1500);
    assert_eq!(cause(admin.invite(["\x1b[2J".into()], None).await), Some(Cause::Invalid));
    assert_eq!(cause(admin.pardon("nobody").await), Some(Cause::NotFound));
}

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
async fn every_refusal_is_json_and_every_schema_is_defined() {
    let grid = Grid::start().await;
    let post =
        |path: &str| reqwest::Client::new().post(format!("{}{path}", grid.url)).bearer_auth(ROOT_TOKEN);
    for request in [post("/nowhere"), post("/v1/fleet"), post("/v1/jobs"), post("/v1/jobs").json(&[1])] {
        let response = request.send().await.unwrap();
        assert!(response.status().is_client_error());
        response.json::<assay_api::Problem>().await.unwrap();
    }
    let document = openapi(&grid).await;
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
    let cover = &document["components"]["schemas"]["StageProof"]["properties"]["cover"];
    assert!(cover.is_object() && cover["type"].is_null(), "it is a word, or an object");
}

#[tokio::test]
async fn only_its_owner_or_an_operator_may_change_an_upload_or_a_job() {
    let grid = Grid::start().await;
    let submitter =
        async |name| client(&grid.url, &grid.root.create_token(name, Scope::Submit).await.unwrap().token);
    let (ada, ada_again, eve) = (submitter("ada").await, submitter("ada").await, submitter("eve").await);
    let upload = |key: &str| NewUpload {
        key: key.into(),
        fingerprint: Hash::of(b""),
        draft: pipeline(),
        expected_bytes: 0,
        sources: 0,
    };
    for (key, canceller) in [("first", ada_again), ("second", grid.client(Scope::Admin).await)] {
        let id = ada.open_upload(&upload(key)).await.unwrap().id;
        assert_ne!(
            eve.open_upload(&upload(key)).await.unwrap().id,
            id,
            "each submitter has keys of their own"
        );
        assert_eq!(cause(eve.upload_capability(id).await), Some(Cause::Forbidden));
        assert_eq!(cause(eve.abandon_upload(id).await), Some(Cause::Forbidden));
        assert_eq!(cause(eve.submit_upload(&submission(id, b"junk")).await), Some(Cause::Forbidden));
        ada.submit_upload(&submission(id, b"reads")).await.unwrap();
        assert_eq!(cause(eve.cancel(id).await), Some(Cause::Forbidden));
        assert_eq!(canceller.cancel(id).await.unwrap().phase, Phase::Failed);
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

#[tokio::test]
async fn a_token_that_is_revoked_cannot_finish_a_request_that_it_had_begun() {
    let grid = Grid::start().await;
    let stolen = grid.root.create_token("stolen", Scope::Admin).await.unwrap();
    let token = begin_post(&grid, "/v1/tokens", &stolen.token, r#"{"name":"door","scope":"admin"}"#).await;
    let invitation = begin_post(&grid, "/v1/invitations", &stolen.token, r#"[{"account":"door"}]"#).await;
    grid.root.revoke_token(stolen.id).await.unwrap();
    assert_eq!([token.await, invitation.await], ["HTTP/1.1 401 Unauthorized"; 2]);
    assert_eq!(
        (grid.root.tokens().await.unwrap().len(), grid.root.invitations().await.unwrap().len()),
        (1, 0)
    );
}

#[tokio::test]
async fn a_request_that_is_held_up_does_not_undo_a_later_one() {
    let grid = Grid::start().await;
    let slip = r#"{"seconds":25}"#;
    let held_in_a_coordinator = begin_post(&grid, "/v1/retention", ROOT_TOKEN, slip).await;
    let held_on_its_way = reqwest::Client::new().post(format!("{}/v1/retention", grid.url));
    let held_on_its_way = held_on_its_way.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, "0 7");
    let seconds = Some(25 * 86_400);
    grid.root.set_retention(assay_api::NewRetention { seconds, delete_older: false }).await.unwrap();

    assert_eq!(held_in_a_coordinator.await, "HTTP/1.1 400 Bad Request");
    let with_no_tag = begin_post(&grid, "/v1/retention", ROOT_TOKEN, slip).await;
    assert_eq!(with_no_tag.await, "HTTP/1.1 400 Bad Request");
    let reply = held_on_its_way.json(&serde_json::from_str::<Value>(slip).unwrap()).send().await.unwrap();
    assert_eq!((reply.status().as_u16(), grid.root.retention().await.unwrap().seconds), (412, seconds));
}

#[tokio::test]
async fn a_request_from_before_a_restore_that_has_seen_more_edits_than_there_are_undoes_none() {
    let (grid, seconds) = (Grid::start().await, Some(25 * 86_400));
    grid.root.set_retention(assay_api::NewRetention { seconds, delete_older: false }).await.unwrap();
    let held = reqwest::Client::new().post(format!("{}/v1/retention", grid.url));
    let held = held.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, "1000 7");
    let reply = held.json(&serde_json::json!({"seconds": 25})).send().await.unwrap();
    assert_eq!((reply.status().as_u16(), grid.root.retention().await.unwrap().seconds), (412, seconds));
}

/// The two grids stand for the histories before and after a restore that nobody could notice.
#[tokio::test]
async fn a_request_from_another_history_undoes_nothing_however_many_edits_there_have_been() {
    let (before, after) = (Grid::start().await, Grid::start().await);
    let days = |days: u64| assay_api::NewRetention { seconds: Some(days * 86_400), delete_older: false };
    before.root.set_retention(days(1)).await.unwrap();
    let edits = reqwest::Client::new().get(format!("{}/v1/edits", before.url)).bearer_auth(ROOT_TOKEN);
    let edits: Value = edits.send().await.unwrap().json().await.unwrap();
    let tag = format!("{} 7", edits.as_object().unwrap().values().next().unwrap());
    for correction in [25, 26] {
        after.root.set_retention(days(correction)).await.unwrap();
        let held = reqwest::Client::new().post(format!("{}/v1/retention", after.url));
        let held = held.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, &tag);
        let status = held.json(&serde_json::json!({"seconds": 25})).send().await.unwrap().status().as_u16();
        assert_eq!((status, after.root.retention().await.unwrap().seconds), (412, days(correction).seconds));
    }
}

#[tokio::test]
async fn changes_to_one_quota_that_are_made_at_once_all_stand() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    for round in 1..=10 {
        let (jobs, bytes, heavy) = (Some(round), Some(round.into()), round % 2 == 1);
        tokio::try_join!(
            grid.root.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = jobs),
            grid.root.change_quota("someone", &[BytesMax], |quota| quota.bytes_max = bytes),
            grid.root.change_quota("someone", &[HeavyTasks], |quota| quota.heavy_tasks = heavy),
        )
        .unwrap();
        let quota = grid.root.quotas().await.unwrap().pop().unwrap().quota;
        assert_eq!((quota.jobs_max, quota.bytes_max, quota.heavy_tasks), (jobs, bytes, heavy));
    }
}

#[tokio::test]
async fn a_file_name_that_no_file_could_have_is_refused() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    for (bytes, refusal) in [(4097, Some(Cause::Invalid)), (4096, None)] {
        let file =
            assay_program::InputSummary { name: "x".repeat(bytes), bytes: 0, records: 0, sha256: None };
        let named = Submission { inputs: vec![file], ..submission(id, b"reads") };
        assert_eq!(cause(grid.root.submit_upload(&named).await), refusal);
    }
}

#[tokio::test]
async fn one_submitters_unfinished_requests_hold_bounded_memory_and_keep_nobody_else_out() {
    use tokio::io::AsyncWriteExt;
    let (grid, spaces) = (Grid::start().await, vec![b' '; 100 << 20]);
    let [eve, ada] = ["eve", "ada"].map(|name| grid.root.create_token(name, Scope::Submit));
    let (eve, ada) = (eve.await.unwrap().token, ada.await.unwrap().token);
    let send_most = async |token: &str| {
        let mut stream = tokio::net::TcpStream::connect(grid.url.trim_start_matches("http://")).await?;
        let head = format!(
            "POST /v1/jobs HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            spaces.len() + 1
        );
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(&spaces).await.map(|()| stream)
    };
    let _held = send_most(&eve).await.unwrap();
    assert!(send_most(&eve).await.is_err());
    send_most(&ada).await.unwrap();
}

#[tokio::test]
async fn a_long_list_of_jobs_is_whole_and_in_order_and_is_sent_as_it_is_made() {
    let (grid, mut jobs) = (Grid::start().await, Vec::new());
    for key in 0..101 {
        jobs.push(grid.job(&key.to_string()).await);
    }
    assert!(grid.root.jobs().await.unwrap().iter().map(|job| job.id).eq(jobs));
    let request = reqwest::Client::new().get(format!("{}/v1/jobs", grid.url)).bearer_auth(ROOT_TOKEN);
    assert_eq!(request.send().await.unwrap().content_length(), None);
}

/// The main thread, which Raft runs on, is blocked by this test for as long as the request takes.
#[tokio::test]
async fn an_api_with_a_port_of_its_own_does_not_run_on_rafts_threads() {
    use std::io::{Read, Write};
    let grid = Grid::start_with(true).await;
    let mut stream = std::net::TcpStream::connect(grid.url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    stream.write_all(b"GET /v1/openapi.json HTTP/1.1\r\nHost: grid\r\n\r\n").unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
}

async fn overtake<T>(grid: &Grid, slip: impl AsyncFnOnce(Client) -> T, correction: impl Future) -> T {
    overtake_at("POST", grid, slip, correction).await
}

/// Runs `slip` over a line that stalls at its first `request`, until `correction` is done.
async fn overtake_at<T>(
    request: &'static str,
    grid: &Grid,
    slip: impl AsyncFnOnce(Client) -> T,
    correction: impl Future,
) -> T {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stalled = client(&format!("http://{}", door.local_addr().unwrap()), ROOT_TOKEN);
    let ((held, mut is_held), (healed, is_healed)) =
        (tokio::sync::mpsc::unbounded_channel(), tokio::sync::watch::channel(false));
    let address = grid.url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = door.accept().await.unwrap().0.into_split();
            let (mut from_grid, mut to_grid) =
                tokio::net::TcpStream::connect(&address).await.unwrap().into_split();
            let (held, mut is_healed, mut bytes) = (held.clone(), is_healed.clone(), vec![0; 1 << 16]);
            tokio::spawn(async move { tokio::io::copy(&mut from_grid, &mut to_client).await });
            tokio::spawn(async move {
                while let Ok(count @ 1..) = from_client.read(&mut bytes).await {
                    if bytes.starts_with(request.as_bytes()) {
                        _ = held.send(());
                        _ = is_healed.wait_for(|&is| is).await;
                    }
                    _ = to_grid.write_all(&bytes[..count]).await;
                }
            });
        }
    });
    let correct = async {
        is_held.recv().await;
        correction.await;
        healed.send_replace(true);
    };
    tokio::join!(slip(stalled), correct).0
}

#[tokio::test]
async fn a_client_whose_command_was_overtaken_does_not_send_it_again() {
    let grid = Grid::start().await;
    let keep = |seconds| assay_api::NewRetention { seconds: Some(seconds), delete_older: false };
    let slip =
        overtake(&grid, async |it| it.set_retention(keep(25)).await, grid.root.set_retention(keep(1 << 20)));
    assert_eq!(cause(slip.await), Some(Cause::Outdated));
    assert_eq!(grid.root.retention().await.unwrap().seconds, Some(1 << 20));

    let job = grid.job("key").await;
    assert_eq!(
        cause(overtake(&grid, async |it| it.cancel(job).await, grid.job("key")).await),
        Some(Cause::Outdated)
    );
    assert!(!grid.root.status(job).await.unwrap().phase.is_final());

    grid.client(Scope::Submit).await;
    let jobs = |count| move |quota: &mut assay_api::Quota| quota.jobs_max = Some(count);
    let (one, hundred) = (jobs(1), jobs(100));
    // The second correction only repeats the limit that is there.
    for _ in 0..2 {
        let correction = grid.root.change_quota("someone", &[JobsMax], hundred);
        let slip = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], one).await, correction);
        assert_eq!(cause(slip.await), Some(Cause::Outdated));
    }
    let bytes = |quota: &mut assay_api::Quota| quota.bytes_max = Some(5);
    let other_limit = grid.root.change_quota("someone", &[BytesMax], bytes);
    let merged = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], one).await, other_limit)
        .await
        .unwrap();
    assert_eq!((merged.quota.jobs_max, merged.quota.bytes_max), (Some(1), Some(5)));
}

#[tokio::test]
async fn a_correction_that_repeats_one_limit_and_changes_another_is_not_undone() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let slip = |quota: &mut assay_api::Quota| quota.jobs_max = Some(1);
    let both = |quota: &mut assay_api::Quota| (quota.jobs_max, quota.bytes_max) = (None, Some(5));
    let correction = grid.root.change_quota("someone", &[JobsMax, BytesMax], both);
    let slip = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], slip).await, correction);
    assert!(slip.await.is_err(), "the correction was undone");
}

#[tokio::test]
async fn a_late_cancellation_ends_no_job_that_was_closed_again_after_it() {
    let grid = Grid::start().await;
    let job = grid.job("key").await;
    let close_again = async { grid.root.close_sources(job, None, false).await.unwrap() };
    assert_eq!(
        cause(overtake(&grid, async |it| it.cancel(job).await, close_again).await),
        Some(Cause::Outdated)
    );
    assert_eq!(grid.root.cancel(job).await.unwrap().phase, Phase::Failed);
}

#[tokio::test]
async fn a_change_to_one_limit_is_not_refused_for_a_change_to_another_that_came_before_it_read() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let jobs =
        async |it: Client| it.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = Some(7)).await;
    let bytes = grid.root.change_quota("someone", &[BytesMax], |quota| quota.bytes_max = Some(5));
    let quota = overtake_at("GET /v1/quotas", &grid, jobs, bytes).await.unwrap().quota;
    assert_eq!((quota.jobs_max, quota.bytes_max), (Some(7), Some(5)));
}

#[tokio::test]
async fn a_late_deletion_discards_no_upload_to_which_a_source_has_begun_to_add() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let begin_to_add = async { grid.root.upload_sources(id).await.unwrap() };
    let deletion = overtake_at("DELETE", &grid, async |it| it.abandon_upload(id).await, begin_to_add);
    assert_eq!(cause(deletion.await), Some(Cause::Outdated));
}

#[tokio::test]
async fn a_cancellation_with_no_tag_takes_an_id_since_a_name_may_have_passed_to_a_later_job() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let post = async |path: String, body: Value| {
        let request = reqwest::Client::new().post(format!("{}/v1/jobs{path}", grid.url));
        request.bearer_auth(ROOT_TOKEN).json(&body).send().await.unwrap().status().as_u16()
    };
    let named = Submission { name: Some("nightly".into()), ..submission(id, b"reads") };
    assert_eq!(post(String::new(), serde_json::to_value(named).unwrap()).await, 200);
    assert_eq!(post("/nightly/cancel".into(), Value::Null).await, 400);
    assert_eq!(post(format!("/{id}/cancel"), Value::Null).await, 200);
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
    let upload =
        NewUpload { key: "key".into(), fingerprint: Hash::of(b""), draft, expected_bytes: 0, sources: 3 };
    let id = grid.root.open_upload(&upload).await.unwrap().id;
    let tries = [
        (0, 60_000, 6 << 20, None),
        (0, 60_000, 6 << 20, None),
        (1, 60_000, 1 << 20, Some(Cause::Invalid)),
        (1, 10_000, 6 << 20, Some(Cause::Invalid)),
        (2, 40_000, 1 << 20, None),
    ];
    for (index, files, name_bytes, refusal) in tries {
        let source = assay_api::AnnouncedSource { index, list: assay_api::FileList { files, name_bytes } };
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
async fn of_changes_to_one_limit_that_are_made_at_once_none_is_lost_and_equal_ones_all_succeed() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let add_one = |quota: &mut assay_api::Quota| quota.jobs_max = Some(quota.jobs_max.unwrap_or(0) + 1);
    // Only another's success may cause a refusal, and there are nine others.
    let until_in_turn = async || {
        for _ in 0..9 {
            match cause(grid.root.change_quota("someone", &[JobsMax], add_one).await) {
                Some(Cause::Outdated) => {}
                refusal => return assert_eq!(refusal, None),
            }
        }
        grid.root.change_quota("someone", &[JobsMax], add_one).await.unwrap();
    };
    futures::future::join_all((0..10).map(|_| until_in_turn())).await;
    assert_eq!(grid.root.quotas().await.unwrap().pop().unwrap().quota.jobs_max, Some(10));
    let same =
        (0..10).map(|_| grid.root.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = Some(3)));
    futures::future::try_join_all(same).await.unwrap();
}
