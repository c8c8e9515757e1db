//! Programs, and their kernels: deterministic functions from pieces to pieces.

use std::{io, sync::Arc, time::Duration};

use assay_commitment::Piece;
use assay_dataflow::{Pipeline, ProgramRef, ResultSize, TaskId};

use crate::{CutError, CutOptions, Emit, IdleCores, InputFile, InputSummary, Preemptor, Scratch, Seal};

/// The programs that a binary can run.
pub trait Catalog: Send + Sync {
    /// The name and version of each program that [`load`](Self::load) accepts. A runner is given tasks of no other.
    fn programs(&self) -> Vec<(&'static str, u32)>;

    /// What the program of this name computes, in a sentence for volunteers.
    fn purpose(&self, _program: &str) -> Option<&'static str> {
        None
    }

    /// Loads the program that `pipeline` names, bound to that pipeline's widths. A name or version that this
    /// build lacks is a [`Fault::Local`]: it says nothing about the job.
    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault>;

    /// Validates a pipeline during its upload, along with those of its attachments that have arrived. It gives
    /// [`Fault::Rejected`] for whatever can already be seen to be wrong.
    fn validate(&self, pipeline: &Pipeline, _at_hand: &[Piece]) -> Result<(), Fault> {
        if pipeline.program.attachments.is_empty() { self.load(pipeline, &[]).map(drop) } else { Ok(()) }
    }

    /// How much a job of this pipeline is likely to store of its outputs, at most.
    fn result_size(&self, _draft: &Pipeline) -> ResultSize {
        ResultSize::Estimated { bytes: 0, percent_of_input: 100 }
    }

    /// Whether `reader` gets from parts that were `packed_by` another job what it would from their files, and if not, why not.
    fn can_read(&self, reader: &ProgramRef, packed_by: &ProgramRef, _used: InputUse) -> Result<(), String> {
        if reader == packed_by { Ok(()) } else { Err("it was uploaded for another program".into()) }
    }
}

/// How a job reads a kept input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputUse {
    /// It is the job's whole input.
    Alone,
    /// The same, and its client has found that the job's samples are the input's, though the job may use other columns of them.
    AloneWithItsSamples,
    /// The job reads other datasets or files too.
    WithOthers,
}

/// The code of one job, loaded for that job's pipeline.
pub trait Program: Send + Sync {
    /// Cuts files into parts, passes each to `emit`, and returns how much of each file it read.
    ///
    /// The same files give the same parts, whatever the number of threads, so an upload can resume. A program that cannot
    /// divide its input into [shares](crate::InputShare) reads all of it for the first share.
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError>;

    /// Runs one task on its inputs, which come in their producers' order.
    ///
    /// The bytes written, or the fact of a rejection, must depend on nothing else: not on `workspace`, the processor,
    /// the number of cores or the time. If they did, an honest worker would be convicted.
    fn run(
        &self,
        task: TaskId,
        inputs: &[Piece],
        output: &mut dyn Sink,
        workspace: &Workspace,
    ) -> Result<(), Fault>;

    /// The program's seal, if it has one.
    fn seal(&self) -> Option<&dyn Seal> {
        None
    }

    /// The same program, but with kernels and seals that `preemptor` can pause and stop. It is `None` for a built-in
    /// program, whose work takes little longer than reading its bytes does.
    fn preemptible(&self, _preemptor: Arc<dyn Preemptor>) -> Option<Arc<dyn Program>> {
        None
    }
}

/// Where a kernel writes. Pieces may be appended to in any order; one never written is empty.
pub trait Sink: Send {
    /// Appends `bytes` to the output piece of this number.
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault>;

    /// False once the attempt has ended. Writes then fail too, so only a kernel that may go long without writing needs to
    /// ask.
    fn is_wanted(&self) -> bool {
        true
    }

    /// Told by a kernel that counts fuel how much it has used, as time on a desktop core.
    fn note_fuel(&mut self, _used: Duration) {}

    /// The cores that a built-in kernel may borrow besides its own.
    fn idle_cores(&self) -> Option<Arc<dyn IdleCores>> {
        None
    }
}

/// Collects small outputs in memory, a buffer for each piece.
impl Sink for Vec<Vec<u8>> {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self[piece as usize].extend_from_slice(bytes);
        Ok(())
    }
}

/// The memory and disk that a task may use on its host.
#[derive(Clone)]
pub struct Workspace {
    /// How much memory it may use. What does not fit goes to `scratch`.
    pub memory_bytes: usize,
    /// Where it may make temporary files.
    pub scratch: Scratch,
}

/// Inside a [`Fault::Local`]: trying again on this machine would end in the same way. It tells nothing of a seal's secrets.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("compiling the module takes over {} MiB, the limit for its size", .bytes_max >> 20)]
pub struct TooLargeToCompile {
    /// The memory that compiling was allowed.
    pub bytes_max: u64,
}

impl TooLargeToCompile {
    /// The one that `error` holds, if any.
    pub fn within(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }
}

impl From<TooLargeToCompile> for Fault {
    fn from(cause: TooLargeToCompile) -> Self {
        io::Error::other(cause).into()
    }
}

/// Why a kernel gave no output. The difference decides whether anything is signed.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// Every honest run refuses this input. It is signed as `Root::REJECTED`, without the reason.
    #[error("{0}")]
    Rejected(String),
    /// This machine could not finish: a full disk, a corrupt file, too little memory. Never signed.
    #[error(transparent)]
    Local(#[from] io::Error),
}
