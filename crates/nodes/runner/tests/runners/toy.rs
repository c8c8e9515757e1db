//! A two-stage program that deals its input out like cards, and a notary service that keeps everything in memory.

use std::{
    collections::HashMap,
    io::{self, Read},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use assay_commitment::{Piece, PieceRef, PieceTable, Root, SecretKey, Signed};
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_notary::NotaryService;
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Sink, Workspace,
};
use assay_protocol::{FetchCapability, Finding, TableAck};
use assay_runner::{Attempt, LocalStore, async_trait, transfer::UploadKind};

pub const MAPPERS: u32 = 3;
pub const REDUCERS: u32 = 8;
pub const OUTPUT_BYTES_MAX: u64 = 3_000_000;
const CARD_BYTES: usize = 1000;

pub fn pipeline() -> Arc<Pipeline> {
    let stage = |name: &str, tasks, edge, extras| Stage {
        name: name.into(),
        tasks,
        edge,
        extras,
        output_bytes_max: OUTPUT_BYTES_MAX,
        budget: None,
        proof_method: ProofMethod::FullAudit(1),
    };
    Arc::new(Pipeline {
        program: ProgramRef {
            name: "toy".into(),
            version: 1,
            params: String::new(),
            attachments: Vec::new(),
            seals: Vec::new(),
        },
        parts: MAPPERS,
        input_ends: Vec::new(),
        stages: vec![
            stage("deal", MAPPERS, Edge::FanIn, Vec::new()),
            stage("collect", REDUCERS, Edge::AllToAll, vec![Extra::File("hand-{}".into())]),
        ],
        risk: Risk::default(),
    })
}

/// What a reducer gets of one part, worked out apart from the kernel.
pub fn hand(part: &[u8], reducer: u32) -> Vec<u8> {
    part.chunks(CARD_BYTES).skip(reducer as usize).step_by(REDUCERS as usize).flatten().copied().collect()
}

/// Counts its runs, and its loads. It is as careless with errors as a kernel can be.
#[derive(Clone, Default)]
pub struct Toy(pub Arc<AtomicUsize>, pub Arc<AtomicUsize>);

impl Catalog for Toy {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        vec![("toy", 1)]
    }

    fn load(&self, _: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        self.1.fetch_add(1, Relaxed);
        Ok(Arc::new(self.clone()))
    }
}

impl Program for Toy {
    fn cut(&self, _: &[InputFile], _: &CutOptions, _: &Emit) -> Result<Vec<InputSummary>, CutError> {
        Ok(Vec::new())
    }

    fn run(
        &self,
        task: TaskId,
        inputs: &[Piece],
        output: &mut dyn Sink,
        workspace: &Workspace,
    ) -> Result<(), Fault> {
        self.0.fetch_add(1, Relaxed);
        let mut bytes = Vec::new();
        for input in inputs {
            input.reader().read_to_end(&mut bytes).map_err(|_| Fault::Rejected("truncated".into()))?;
        }
        assert!(bytes != b"panic", "the kernel was asked to panic");
        if bytes.starts_with(b"slow") {
            run_slowly();
        }
        if bytes == b"alone" {
            static RUNNING: Mutex<()> = Mutex::new(());
            let _running = RUNNING.try_lock().expect("no other such kernel runs");
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
        if bytes.starts_with(b"borrow") {
            let idle_cores = output.idle_cores();
            let borrowed = Vec::from_iter(std::iter::from_fn(|| idle_cores.as_ref()?.borrow()));
            BORROWED_CORES.store(borrowed.len(), Relaxed);
            return Ok(());
        }
        if let Some(spilled) = bytes.strip_prefix(b"spill") {
            io::Write::write_all(&mut workspace.scratch.file()?, &spilled.repeat(1000))?;
        }
        let ways = if task.stage == 0 { REDUCERS } else { 1 };
        for (piece, card) in (0..ways).cycle().zip(bytes.chunks(CARD_BYTES)) {
            let _ = output.write(piece, card);
        }
        Ok(())
    }
}

/// How many cores the last kernel that asked could borrow.
pub static BORROWED_CORES: AtomicUsize = AtomicUsize::new(0);

/// The most kernels that have ever dawdled at once.
pub static SLOW_RUNS_AT_ONCE_MAX: AtomicUsize = AtomicUsize::new(0);

fn run_slowly() {
    static SLOW_RUNS: AtomicUsize = AtomicUsize::new(0);
    SLOW_RUNS_AT_ONCE_MAX.fetch_max(SLOW_RUNS.fetch_add(1, Relaxed) + 1, Relaxed);
    std::thread::sleep(std::time::Duration::from_millis(500));
    SLOW_RUNS.fetch_sub(1, Relaxed);
}

pub struct MemoryNotary {
    pub key: SecretKey,
    pub parts: Mutex<HashMap<PieceRef, Piece>>,
    pub tables: Mutex<HashMap<Root, Arc<PieceTable>>>,
    /// No table is read while a test holds it.
    pub disk: tokio::sync::Mutex<()>,
    /// How long it takes to store a table.
    pub saving_time: Mutex<std::time::Duration>,
}

#[async_trait]
impl NotaryService for MemoryNotary {
    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Finding> {
        Ok(Finding::Persisted { root: attempt.output().await?.root })
    }

    fn forget(&self, _: JobId) {}
}

#[async_trait]
impl LocalStore for MemoryNotary {
    async fn input(&self, reader: &FetchCapability, kind: UploadKind, name: PieceRef) -> io::Result<Piece> {
        // The usual job has no attachments.
        let is_known = kind == UploadKind::Part || reader.job != super::grid::JOB;
        let part = self.parts.lock().unwrap().get(&name).filter(|_| is_known).cloned();
        part.ok_or(io::ErrorKind::NotFound.into())
    }

    async fn uploaded_attachment(&self, _: JobId, name: PieceRef) -> io::Result<Piece> {
        self.parts.lock().unwrap().get(&name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    async fn table(&self, _: JobId, root: Root) -> io::Result<Arc<PieceTable>> {
        let _disk = self.disk.lock().await;
        self.tables.lock().unwrap().get(&root).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    async fn pieces_of(&self, _: &FetchCapability) -> io::Result<u32> {
        Ok(REDUCERS)
    }

    async fn store_table(
        &self,
        capability: &FetchCapability,
        table: PieceTable,
        _: Option<Root>,
    ) -> io::Result<Signed<TableAck>> {
        let (root, pieces, bytes) = (table.root(), table.0.len() as u32, table.bytes());
        let saving_time = *self.saving_time.lock().unwrap();
        tokio::time::sleep(saving_time).await;
        self.tables.lock().unwrap().insert(root, Arc::new(table));
        Ok(self.key.sign(TableAck {
            job: capability.job,
            root,
            pieces,
            bytes,
            witness_bytes: 0,
            changed: None,
        }))
    }
}
