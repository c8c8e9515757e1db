//! One coordinator and some notaries, in this process, and a program that cuts files into parts as they are.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant},
};

use assay_api::{
    Acknowledged, Admission, Cause, Fleet, NewUpload, Problem, Receipt, RemainingRisk, SignedReceipt,
    StageProof, Submission, Upload,
};
use assay_client::{Client, ClientSettings, InputSample, JobPlanner};
use assay_commitment::{Hash, Piece, PieceRef, PieceTable, SecretKey, Signed};
use assay_dataflow::{
    Edge, Extra, JobId, Listing, Pipeline, ProgramRef, ProofMethod, ResultFile, Stage, TaskId,
};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Sink, Workspace, in_order,
};
use assay_protocol::StorageAck;
use axum::{
    Json, Router,
    body::Bytes,
    extract::{Path as Route, Request, State},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{delete, get, post},
};
use tokio::net::TcpListener;

pub const JOB: JobId = JobId(0xa55a);
/// As small as a pipe's first parts, which a resumed upload must skip like any others.
pub const PART_BYTES: usize = assay_tidewater::plan::PIPE_PART_BYTES_MIN;

pub fn grid_key() -> SecretKey {
    SecretKey::from_bytes([1; 32])
}

#[derive(Clone, Copy, PartialEq)]
pub enum Notary {
    Good,
    Dead,
    Frozen,
    Full,
    /// Serves result files with one bit flipped.
    Corrupt,
    /// Serves the listing, and never the files.
    Stuck,
    /// Serves the listing, and then neither files nor probes for this long.
    Away(Duration),
    /// Likewise, but it answers probes, as one that has restarted and waits for the coordinators.
    Starting(Duration),
    /// Answers everything but its first request for files.
    HangsOnce,
}

#[derive(Default)]
pub struct Record {
    pub store: BTreeMap<Hash, Vec<u8>>,
    /// Parts received, by notary.
    pub puts: BTreeMap<usize, usize>,
    pub submissions: Vec<Submission>,
    pub abandoned: bool,
    /// Capabilities with a lower number have expired.
    pub capability: u32,
    /// The first capability expires as soon as it is issued.
    pub short_capability: bool,
    /// The result's files that were served.
    pub served: Vec<PieceRef>,
    /// No request for this file is answered.
    pub withheld: Option<PieceRef>,
    notaries: Vec<String>,
    has_hung: bool,
}

impl Record {
    fn admission(&mut self) -> Admission {
        let capability = self.capability.to_string();
        self.capability += u32::from(std::mem::take(&mut self.short_capability));
        let notary_ids =
            (0..self.notaries.len()).map(|at| assay_commitment::NodeId::from_bytes([at as u8; 32]));
        Admission { notaries: self.notaries.clone(), notary_ids: notary_ids.collect(), capability }
    }
}

type Shared = Arc<Mutex<Record>>;

pub struct Grid {
    pub client: Client,
    pub record: Shared,
}

impl Grid {
    pub async fn with(notaries: &[Notary]) -> Self {
        Self::with_result(notaries, result_files()).await
    }

    pub async fn with_result(notaries: &[Notary], files: Vec<(&str, Vec<u8>)>) -> Self {
        let (record, listing) = (Shared::default(), listing_of(files.clone()));
        let files = files.into_iter().map(|(_, bytes)| bytes).chain([listing.encode()]);
        record.lock().unwrap().store.extend(files.map(|bytes| (Hash::of(&bytes), bytes)));
        for (index, &kind) in notaries.iter().enumerate() {
            let url = match kind {
                // The lowest port is never handed out, so no other test can come to answer there.
                Notary::Dead => "http://127.0.0.1:1".into(),
                _ => serve(notary(index, kind, record.clone())).await,
            };
            record.lock().unwrap().notaries.push(url);
        }
        let api = vec![serve(coordinator(record.clone(), receipt_of(&listing, &grid_key()))).await];
        Self { client: Client::new(ClientSettings { api, token: "token".into(), ca: None }).unwrap(), record }
    }
}

pub async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    url
}

fn coordinator(record: Shared, receipt: SignedReceipt) -> Router {
    let open = async |State(record): State<Shared>, Json(new): Json<NewUpload>| {
        let mut record = record.lock().unwrap();
        let parts = |job: &Submission| PieceTable(job.parts.iter().map(|ack| ack.body.piece).collect());
        let submitted_input = record.submissions.first().map(|job| parts(job).root().0);
        Json(Upload {
            checks_contents: false,
            id: JOB,
            draft: new.draft,
            submitted_input,
            early: None,
            input_bytes: 0,
            admission: record.admission(),
        })
    };
    let submit = async |State(record): State<Shared>, Json(submission): Json<Submission>| {
        record.lock().unwrap().submissions.push(submission);
        Json(Acknowledged { id: JOB })
    };
    let abandon = async |State(record): State<Shared>| {
        record.lock().unwrap().abandoned = true;
        Json(())
    };
    let capability = async |State(record): State<Shared>| Json(record.lock().unwrap().admission());
    Router::new()
        .route("/v1/fleet", get(Json(Fleet::default())))
        .route("/v1/edits", get(Json(assay_api::Edits { mark: 0 })))
        .route("/v1/uploads", post(open))
        .route("/v1/uploads/{id}", delete(abandon))
        .route("/v1/uploads/{id}/pass", get(capability))
        .route("/v1/jobs", post(submit))
        .route("/v1/jobs/{id}/pass", get(capability))
        .route("/v1/jobs/{id}/receipt", get(Json(receipt)))
        .with_state(record)
}

type Named = Route<(JobId, Hash, u64)>;

fn notary(index: usize, kind: Notary, record: Shared) -> Router {
    let ack =
        |job, piece| -> Json<Signed<StorageAck>> { Json(grid_key().sign(StorageAck::bare(job, piece))) };
    let has = move |State(record): State<Shared>, Route((job, hash, bytes)): Named| async move {
        let is_saved = record.lock().unwrap().store.contains_key(&hash);
        is_saved
            .then(|| ack(job, PieceRef { hash, bytes }))
            .ok_or_else(|| refuse(Cause::NotFound, "not saved"))
    };
    let put = move |State(record): State<Shared>, Route((job, ..)): Named, bytes: Bytes| async move {
        if kind == Notary::Full {
            return Err(refuse(Cause::Full, "the disk is full"));
        }
        let mut record = record.lock().unwrap();
        *record.puts.entry(index).or_default() += 1;
        record.store.insert(Hash::of(&bytes), bytes.to_vec());
        Ok(ack(job, PieceRef::of(&bytes)))
    };
    let file = async |State(record): State<Shared>, Route((_, hash, _)): Named| {
        record.lock().unwrap().store[&hash].clone()
    };
    let files = move |State(record): State<Shared>, Json(names): Json<Vec<PieceRef>>| async move {
        if kind == Notary::Stuck
            || record.lock().unwrap().withheld.is_some_and(|file| names.contains(&file))
            || kind == Notary::HangsOnce && !std::mem::replace(&mut record.lock().unwrap().has_hung, true)
        {
            std::future::pending::<()>().await;
        }
        let mut record = record.lock().unwrap();
        record.served.extend(&names);
        let mut bytes: Vec<u8> = names.iter().flat_map(|name| record.store[&name.hash].clone()).collect();
        if let Some(last) = bytes.last_mut() {
            *last ^= u8::from(kind == Notary::Corrupt);
        }
        bytes
    };
    let stay_away = move |State(since): State<Arc<OnceLock<Instant>>>, request: Request, next: Next| async move {
        let is_away = |since: &Instant| matches!(kind, Notary::Away(time) if since.elapsed() < time);
        match request.uri().path() {
            "/healthz" if since.get().is_some_and(is_away) => std::future::pending().await,
            path if path.ends_with("/files") && is_away(since.get_or_init(Instant::now)) => {
                refuse(Cause::Unavailable, "it is away")
            }
            path if path.ends_with("/files") => match kind {
                Notary::Starting(time) if since.get_or_init(Instant::now).elapsed() < time => {
                    refuse(Cause::Unavailable, assay_api::notary::STARTING)
                }
                _ => next.run(request).await,
            },
            _ => next.run(request).await,
        }
    };
    let authorize = move |State(record): State<Shared>, request: Request, next: Next| async move {
        let current = format!("Bearer {}", record.lock().unwrap().capability);
        match request.headers().get("authorization") {
            _ if kind == Notary::Frozen => std::future::pending().await,
            Some(capability) if *capability != current => {
                refuse(Cause::Unauthorized, "the capability has expired")
            }
            _ => next.run(request).await,
        }
    };
    Router::new()
        .route("/v1/jobs/{id}/parts/{hash}/{bytes}", get(has).post(has).put(put))
        .route("/v1/jobs/{id}/attachments/{hash}/{bytes}", axum::routing::put(put))
        .route("/v1/jobs/{id}/files/{hash}/{bytes}", get(file))
        .route("/v1/jobs/{id}/files", post(files))
        .route("/healthz", get(()))
        .layer(from_fn_with_state(Arc::default(), stay_away))
        .layer(from_fn_with_state(record.clone(), authorize))
        .with_state(record)
}

fn refuse(cause: Cause, why: &str) -> Response {
    Problem::into_response(cause.because(why))
}

pub fn result_files() -> Vec<(&'static str, Vec<u8>)> {
    vec![("empty", vec![]), ("out/0.txt", b"zero\n".into()), ("out/1.txt", b"one\n".into())]
}

fn listing_of(files: Vec<(&str, Vec<u8>)>) -> Listing {
    let file = |(path, bytes): (&str, Vec<u8>)| ResultFile { path: path.into(), piece: PieceRef::of(&bytes) };
    Listing::new(files.into_iter().map(file).collect())
}

pub fn receipt(key: &SecretKey) -> SignedReceipt {
    receipt_of(&listing_of(result_files()), key)
}

fn receipt_of(listing: &Listing, key: &SecretKey) -> SignedReceipt {
    let (pipeline, listing) = (Verbatim.draft(&[], Fleet::default()), PieceRef::of(&listing.encode()));
    let receipt = Receipt {
        format: Receipt::FORMAT,
        program_files: Vec::new(),
        job: JOB,
        root: listing.hash,
        listing,
        inputs: vec![InputSummary { name: "in.txt".into(), bytes: 9, records: 2, ..Default::default() }],
        input_root: Hash::of(b"input"),
        stages: StageProof::of(&pipeline),
        risk: RemainingRisk::of(&pipeline),
        program: pipeline.program,
        convictions: Vec::new(),
    };
    SignedReceipt::sign(receipt, key)
}

/// Writes the result as a fetch would.
pub fn write_result(dir: &Path, mut receipt: SignedReceipt) {
    fs::create_dir_all(dir.join("out")).unwrap();
    result_files().into_iter().for_each(|(path, bytes)| fs::write(dir.join(path), bytes).unwrap());
    receipt.files = listing_of(result_files()).files().into();
    fs::write(dir.join("receipt.json"), receipt.encode()).unwrap();
}

/// Cuts files into parts unchanged, and refuses a part that starts with `!`.
pub struct Verbatim;

impl JobPlanner for Verbatim {
    fn draft(&self, _: &[InputSample], _: Fleet) -> Pipeline {
        let stage = Stage {
            name: "copy".into(),
            tasks: 2,
            edge: Edge::FanIn,
            extras: vec![Extra::File("out/{}.txt".into())],
            output_bytes_max: 1 << 20,
            budget: None,
            proof_method: ProofMethod::FullAudit(3),
        };
        let program = ProgramRef {
            name: "verbatim".into(),
            version: 1,
            params: "{}".into(),
            attachments: vec![],
            seals: Vec::new(),
        };
        Pipeline { program, parts: 0, input_ends: Vec::new(), stages: vec![stage], risk: Default::default() }
    }

    fn cutting(&self, _: &Pipeline, _: &[InputSample]) -> CutOptions {
        CutOptions::new(PART_BYTES)
    }

    fn finish(&self, draft: &Pipeline, _: &[InputSample], _: Fleet, part_sizes: &[u64]) -> Pipeline {
        Pipeline { parts: part_sizes.len() as u32, ..draft.clone() }
    }

    fn choices(&self) -> String {
        String::new()
    }
}

impl Catalog for Verbatim {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        vec![("verbatim", 1)]
    }

    fn load(&self, _: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Ok(Arc::new(Self))
    }
}

impl Program for Verbatim {
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError> {
        let (file, mut bytes) = (&files[0], Vec::new());
        let mut emit = in_order(emit);
        file.open().unwrap().read_to_end(&mut bytes).unwrap();
        for (index, part) in bytes.chunks(cutting.part_bytes).enumerate() {
            if part[0] == b'!' {
                let (place, cause) = (format!("part {index}"), "it shouts".into());
                return Err(CutError::Malformed { file: file.name.clone(), place, cause });
            }
            emit(part.into()).map_err(CutError::Emit)?;
        }
        Ok(vec![InputSummary {
            name: file.name.clone(),
            bytes: bytes.len() as u64,
            records: 0,
            ..Default::default()
        }])
    }

    fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
        unreachable!("clients run no tasks")
    }
}
