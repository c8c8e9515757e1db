//! What the liars share: a folder of forged outputs, so that an accomplice can repeat a lie, and the log of all lies.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Result;
use assay_api::JobStatus;
use assay_client::{Client, ClientSettings};
use assay_commitment::{Hash, NodeId, Piece};
use assay_dataflow::{JobId, TaskId};
use serde::{Deserialize, Serialize};

use super::forgery::Forgery;
use crate::Manifest;

/// A line of `lies.jsonl`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedLie {
    /// The liar.
    pub worker: NodeId,
    /// The job that it lied in.
    pub job: JobId,
    /// The stage's name, such as `count`.
    pub stage: String,
    /// The task's index within that stage.
    pub task: u32,
    /// Whether it is a false root under the liar's signature, and so can convict.
    pub signed: bool,
    /// The pieces that it is about, if any in particular.
    pub pieces: Vec<u32>,
}

/// The liars' shared state, which is files in the lab's folder.
pub struct Collusion(PathBuf);

/// One run of a kernel. A lie is worth repeating only about the very same run.
#[derive(Clone, Copy, Serialize)]
pub struct KernelRunId {
    job: JobId,
    task: TaskId,
    inputs: Hash,
}

impl KernelRunId {
    pub fn new(job: JobId, task: TaskId, inputs: &[Piece]) -> Self {
        let names: Vec<_> = inputs.iter().map(Piece::name).collect();
        Self { job, task, inputs: Hash::of_value("assay lab inputs", &names) }
    }
}

impl Collusion {
    pub fn of(lab: &Path) -> Self {
        Self(lab.into())
    }

    pub fn share(&self, kernel_run: KernelRunId, forgery: &Forgery) -> io::Result<()> {
        let folder = self.0.join("cabal");
        fs::create_dir_all(&folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(&postcard::to_stdvec(forgery).map_err(io::Error::other)?)?;
        Ok(draft.persist(self.path(kernel_run)).map(drop)?)
    }

    /// The forgery that an accomplice has made of this run, if any.
    pub fn recall(&self, kernel_run: KernelRunId) -> Option<Forgery> {
        postcard::from_bytes(&fs::read(self.path(kernel_run)).ok()?).ok()
    }

    fn path(&self, kernel_run: KernelRunId) -> PathBuf {
        self.0.join("cabal").join(Hash::of_value("assay lab subject", &kernel_run).to_string())
    }

    /// A job's status, so that liars can choose their moment.
    pub async fn status(&self, job: JobId) -> Result<JobStatus> {
        let Manifest { api, token, .. } = Manifest::read(&self.0)?;
        Ok(Client::new(ClientSettings { api, token, ca: None })?.status(job).await?)
    }

    /// Notes that this liar was asked for a part of the input, and will not serve it as it should.
    pub fn log_input_request(&self, worker: NodeId) -> io::Result<()> {
        fs::write(self.input_request_log(worker), "")
    }

    pub fn was_asked_for_input(&self, worker: NodeId) -> bool {
        self.input_request_log(worker).exists()
    }

    fn input_request_log(&self, worker: NodeId) -> PathBuf {
        self.0.join(format!("asked-for-input-{worker}"))
    }

    /// Adds a line to `lies.jsonl`. It is one write in append mode, so that the lines of many liars never mix.
    pub fn log_lie(&self, lie: &LoggedLie) -> io::Result<()> {
        let line = serde_json::to_string(lie)? + "\n";
        File::options().create(true).append(true).open(self.log())?.write_all(line.as_bytes())
    }

    pub fn lies(&self) -> Result<Vec<LoggedLie>> {
        let log = fs::read_to_string(self.log())?;
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        Ok(whole_lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("lies.jsonl")
    }
}
