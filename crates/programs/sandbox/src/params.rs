//! What a job tells the sandbox, in `ProgramRef::params`. Every commitment signs it, limits included.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{Budget, Pipeline, ProgramRef, ProofMethod};
use serde::{Deserialize, Serialize};

use crate::{compiling_cost::cost_to_compile, scratch::SCRATCH_BYTES_MAX};

/// The program's name in every user's pipeline.
pub const NAME: &str = "wasm";
/// The sandbox's version. Raise it with any change to admission, to a limit, to a price, or to how wasmtime counts fuel.
pub const VERSION: u32 = 8;
/// Release 0.8.0's. It lacks scratch files and packed parts. A job that needs neither keeps it while workers of that release are about.
pub const PLAIN_VERSION: u32 = 7;
/// It is kept so that jobs of release 0.3.0 finish. It lets a program try to rewrite an output, and admits more modules.
pub const LENIENT_VERSION: u32 = 6;

/// A notary runs a seal on each of its cores, and must not need a large machine for it.
const SEAL_MEMORY_BYTES_MAX: u64 = 256 << 20;
/// What a desktop core uses in a second, on code that often misses the cache. A tight loop uses several times as much.
pub const FUEL_PER_SECOND: u64 = 4_000_000_000;
pub const FUEL_MAX: u64 = Budget::MAX.kernel_seconds as u64 * FUEL_PER_SECOND;
const SIDES_MAX: usize = 16;
pub const RECORD_BYTES_MAX: u64 = 32 << 20;
/// The largest `part_bytes`. A notary takes a part of 128 MiB, which may have a label, and end with the longest record.
pub const PART_BYTES_MAX: u64 = 95 << 20;

/// The settings of a user's pipeline that only the sandbox understands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SandboxParams {
    pub input: InputSettings,
    /// Which of the program's attachments is the table of samples, if the job has samples.
    pub samples: Option<usize>,
    /// One for each stage.
    pub kernels: Vec<KernelParams>,
}

/// How files are cut into parts. The job fixes the size, because a kernel can see where a part ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InputSettings {
    pub split: RecordSplit,
    /// Bytes that every file must begin with, such as a magic number. Kernels do not see them.
    #[serde(default)]
    pub header: Vec<u8>,
    #[serde(default = "default_part_bytes")]
    pub part_bytes: u64,
    /// Whether a file that begins as gzip does is inflated. Binary records may begin so by chance.
    #[serde(default = "yes")]
    pub inflate: bool,
    /// Whether the files are samples, which share no parts. A stage with a task for each sample implies it.
    #[serde(default)]
    pub samples: bool,
}

impl Default for InputSettings {
    /// No input at all, as in a sweep of parameters.
    fn default() -> Self {
        Self {
            split: RecordSplit::None,
            header: Vec::new(),
            part_bytes: default_part_bytes(),
            inflate: true,
            samples: false,
        }
    }
}

fn yes() -> bool {
    true
}

fn default_part_bytes() -> u64 {
    4 << 20
}

/// What counts as one record. A part holds whole records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordSplit {
    None,
    /// A file is cut anywhere, since one task reads all of its parts.
    File,
    #[serde(rename = "fastq-pairs")]
    FastqPairs,
    Lines,
    RecordBytes(u32),
    Fasta,
    Fastq,
}

/// One stage's code, and its limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KernelParams {
    /// Which of the program's attachments holds the code.
    pub module: usize,
    /// The kernel, unless the module is a command. A seal's functions are named after it.
    pub function: String,
    /// Given if the module is a WASI command.
    pub command: Option<Arc<CommandLine>>,
    pub params: String,
    pub fuel: u64,
    pub memory_bytes: u64,
    /// For each side input, the attachments that it is cut into.
    pub sides: Vec<Range<usize>>,
    pub seal: Option<SealCode>,
    /// Whether output n is sample n's. It then must not print, since all of that would be the first sample's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub chooses_samples: bool,
    /// The limit on a task's scratch files. With 0 it can make none. The scheduler reads this too, by [`ProgramRef::scratch_bytes`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub scratch_bytes: u64,
}

fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}

/// How a WASI command is started.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandLine {
    /// The first is the command's own name.
    pub arguments: Vec<String>,
    /// The path at which it finds each side input.
    pub side_paths: Vec<String>,
    /// Whether each task stands for the sample of its own number, whose fields then fill in the arguments.
    pub is_per_sample: bool,
}

/// Where a stage's seal is. Its functions are named after the kernel's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealCode {
    pub kind: SealKind,
    pub module: usize,
    /// What each finding gets besides its [allowance](crate::allowance).
    pub fuel: u64,
}

/// How a stage's seal works. `docs/pipelines.md` compares the kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SealKind {
    /// A first stage whose outputs no notary reads. Its `implies` says what a part implies for each task of the next.
    Next,
    /// What `tally` makes of the output must equal the sum of what `implies` makes of each input.
    Tally,
    /// `check` reads the inputs and the output.
    Check,
}

/// One of the functions that seals are made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealFunction {
    Implies,
    Tally,
    Check,
}

/// A function that a stage calls, and the module that must export it.
pub struct EntryPoint {
    pub module: usize,
    pub function: String,
    pub memory_bytes: u64,
}

impl SealKind {
    pub fn proof_method(self) -> ProofMethod {
        if self == Self::Next { ProofMethod::NextSeal } else { ProofMethod::Seal }
    }

    fn functions(self) -> &'static [SealFunction] {
        match self {
            Self::Next => &[SealFunction::Implies],
            Self::Tally => &[SealFunction::Implies, SealFunction::Tally],
            Self::Check => &[SealFunction::Check],
        }
    }
}

/// The paths at which a program's commands find their side inputs. They are as the pipeline's file gives them.
pub fn side_paths(program: &ProgramRef) -> Vec<String> {
    let kernels =
        serde_json::from_str::<SandboxParams>(&program.params).into_iter().flat_map(|it| it.kernels);
    kernels.filter_map(|kernel| kernel.command).flat_map(|command| command.side_paths.clone()).collect()
}

impl SandboxParams {
    pub fn program(&self, attachments: Vec<PieceRef>) -> ProgramRef {
        let params = serde_json::to_string(self).expect("parameters always serialize");
        let seals = self.seals(&attachments);
        let has_scratch = self.kernels.iter().any(|kernel| kernel.scratch_bytes > 0);
        let version = if has_scratch { VERSION } else { PLAIN_VERSION };
        ProgramRef { name: NAME.into(), version, params, attachments, seals }
    }

    /// Reads a pipeline's parameters, and checks them against the rest of it. A client may have written anything.
    pub fn of(pipeline: &Pipeline) -> Result<Self, String> {
        let ProgramRef { params, attachments, seals, version, .. } = &pipeline.program;
        let params: Self = serde_json::from_str(params).map_err(|error| error.to_string())?;
        params.input.check()?;
        let is_attached = |kernel: &KernelParams| {
            kernel.entries().all(|entry| entry.module < attachments.len())
                && kernel.sides.iter().all(|side| attachments.get(side.clone()).is_some())
        };
        if params.kernels.len() != pipeline.stages.len() || !params.kernels.iter().all(is_attached) {
            return Err("each stage needs its modules and side inputs".into());
        }
        if params.samples.is_some_and(|table| table >= attachments.len()) {
            return Err("the table of samples is not attached".into());
        }
        params.kernels.iter().try_for_each(|kernel| kernel.check(attachments, *version))?;
        if !pipeline
            .stages
            .iter()
            .map(|stage| stage.budget)
            .eq(params.kernels.iter().map(|it| Some(it.budget(attachments, *version))))
        {
            return Err("each stage must declare its kernel's fuel and memory".into());
        }
        // Otherwise the ledger would not watch the seals, and the receipt would pass them off as built in.
        if *seals != params.seals(attachments) {
            return Err("the program does not name its seals".into());
        }
        (0..).zip(&pipeline.stages).try_for_each(|(at, stage)| {
            params
                .check_proof_method(pipeline, at)
                .map_err(|cause| format!("stage \"{}\": {cause}", stage.name))
        })?;
        Ok(params)
    }

    pub fn check_proof_method(&self, pipeline: &Pipeline, stage: u8) -> Result<(), String> {
        let kind = self.kernels[usize::from(stage)].seal.map(|seal| seal.kind);
        match pipeline.stage(stage).proof_method {
            ProofMethod::FullAudit(_) => Ok(()),
            ProofMethod::NotaryRun => Err("cannot ask the notaries to run it".into()),
            proof_method if kind.map(SealKind::proof_method) != Some(proof_method) => {
                Err("has no such seal as it asks for".into())
            }
            _ if pipeline.is_sealed_against_input(stage) && kind != Some(SealKind::Tally) => {
                Err("must have seal = \"tally\", since the stage that it reads has seal = \"next\"".into())
            }
            _ => Ok(()),
        }
    }

    fn seals(&self, attachments: &[PieceRef]) -> Vec<Hash> {
        let modules = self.kernels.iter().filter_map(|kernel| Some(attachments[kernel.seal?.module].hash));
        modules.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

impl InputSettings {
    pub fn check(&self) -> Result<(), String> {
        if !(1..=PART_BYTES_MAX).contains(&self.part_bytes) {
            return Err(format!("part_bytes must be from 1 to {PART_BYTES_MAX}"));
        }
        match self.split {
            RecordSplit::RecordBytes(bytes) if u64::from(bytes) > RECORD_BYTES_MAX => {
                Err(format!("record_bytes must be at most {RECORD_BYTES_MAX}"))
            }
            RecordSplit::RecordBytes(bytes) if !(1..=self.part_bytes).contains(&bytes.into()) => {
                Err(format!("record_bytes must be from 1 to part_bytes, which is {}", self.part_bytes))
            }
            _ => Ok(()),
        }
    }
}

impl KernelParams {
    /// What the stage must declare to the rest of the grid.
    pub fn budget(&self, attachments: &[PieceRef], version: u32) -> Budget {
        let compiling = |module: usize| cost_to_compile(attachments[module].bytes);
        let in_seconds = |fuel: u64, compiling_seconds| {
            fuel.div_ceil(FUEL_PER_SECOND).saturating_add(compiling_seconds).try_into().unwrap_or(u32::MAX)
        };
        // A seal's module is compiled once for all its tasks, and the time that anybody may give a seal has no room for that.
        let (with_kernel, with_seal) = match self.seal {
            Some(seal) if version == LENIENT_VERSION => (0, compiling(seal.module).seconds),
            Some(seal) if seal.module != self.module => (compiling(seal.module).seconds, 0),
            _ => (0, 0),
        };
        Budget {
            kernel_seconds: in_seconds(self.fuel, compiling(self.module).seconds + with_kernel),
            seal_seconds: self.seal.map_or(0, |seal| in_seconds(seal.fuel, with_seal)),
            memory_bytes: self
                .entries()
                .map(|it| compiling(it.module).memory_bytes)
                .fold(self.memory_bytes, u64::max),
        }
    }

    pub fn entry(&self) -> EntryPoint {
        let function = if self.command.is_some() { START } else { &self.function };
        EntryPoint { module: self.module, function: function.into(), memory_bytes: self.memory_bytes }
    }

    /// `None` if the stage's seal has no such function.
    pub fn seal_entry(&self, function: SealFunction) -> Option<EntryPoint> {
        let seal = self.seal.filter(|seal| seal.kind.functions().contains(&function))?;
        let suffix = match function {
            SealFunction::Implies => "implies",
            SealFunction::Tally => "tally",
            SealFunction::Check => "check",
        };
        let memory_bytes = self.memory_bytes.min(SEAL_MEMORY_BYTES_MAX);
        Some(EntryPoint {
            module: seal.module,
            function: format!("{}_{suffix}", self.function),
            memory_bytes,
        })
    }

    /// The kernel, then the functions of its seal.
    pub fn entries(&self) -> impl Iterator<Item = EntryPoint> {
        let functions = self.seal.map_or(&[][..], |seal| seal.kind.functions());
        std::iter::once(self.entry())
            .chain(functions.iter().filter_map(|&function| self.seal_entry(function)))
    }

    pub fn check(&self, attachments: &[PieceRef], version: u32) -> Result<(), String> {
        let (budget, most) = (self.budget(attachments, version), Budget::MAX);
        let too_long = |key, seconds| {
            format!(
                "{key} is over the limit. It would last {seconds} s on a desktop core, counting any time to compile a large \
                 module, and an hour is the most. A second is {FUEL_PER_SECOND} units; cut the stage into more tasks"
            )
        };
        if budget.kernel_seconds > most.kernel_seconds {
            return Err(too_long("fuel", budget.kernel_seconds));
        }
        if budget.seal_seconds > most.seal_seconds {
            return Err(too_long("seal_fuel", budget.seal_seconds));
        }
        if self.memory_bytes > most.memory_bytes {
            return Err(format!(
                "memory_mib is over {}, which is all that a module can address. If a task's input fills it, use more tasks. \
                 If an index does, split the index, or read it from a side input as it is needed",
                most.memory_bytes >> 20
            ));
        }
        if self.scratch_bytes > SCRATCH_BYTES_MAX {
            return Err(format!(
                "scratch_mib is over {}; cut the stage into more tasks",
                SCRATCH_BYTES_MAX >> 20
            ));
        }
        if self.scratch_bytes > 0 && version < VERSION {
            return Err(format!("has scratch files, which version {version} of the sandbox lacks"));
        }
        if self.sides.len() > SIDES_MAX {
            return Err(format!("has over {SIDES_MAX} side inputs"));
        }
        if self.command.as_ref().is_some_and(|command| command.side_paths.len() != self.sides.len()) {
            return Err("does not give each side input a path".into());
        }
        Ok(())
    }
}

/// An amount of fuel as people can judge it.
pub fn in_seconds(fuel: u64) -> f64 {
    fuel as f64 / FUEL_PER_SECOND as f64
}

/// The function of a command that is called.
pub const START: &str = "_start";
