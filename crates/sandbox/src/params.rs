//! What a job tells the sandbox, in `ProgramRef::params`. Every commitment signs it, limits included.

use assay_commit::PieceRef;
use assay_dataflow::ProgramRef;
use serde::{Deserialize, Serialize};

pub const NAME: &str = "wasm";
/// Raise it with any change to admission, to a limit, to a price, or to how wasmtime counts fuel.
pub const VERSION: u32 = 2;

/// The gentle default of a worker is 1 GB a task, so a job that needs more would find no volunteers.
pub const MEMORY_BYTES_MAX: u64 = 1 << 30;
/// Ten minutes or so of a desktop core. It is also how long an endless loop can hold a volunteer's.
const FUEL_MAX: u64 = 2_000_000_000_000;
pub const PART_BYTES_MAX: u64 = 32 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Params {
    pub input: Input,
    /// One for each stage.
    pub kernels: Vec<Kernel>,
}

/// How files are cut into parts. The job fixes the size, because a kernel can see where a part ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Input {
    pub split: Split,
    #[serde(default = "default_part_bytes")]
    pub part_bytes: u64,
    /// Whether a file that begins as gzip does is inflated. Binary records may begin so by chance.
    #[serde(default = "yes")]
    pub inflate: bool,
}

fn yes() -> bool {
    true
}

fn default_part_bytes() -> u64 {
    4 << 20
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Split {
    Lines,
    RecordBytes(u32),
    Fasta,
    Fastq,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kernel {
    /// Which of the program's attachments holds the code.
    pub module: usize,
    pub function: String,
    pub params: String,
    pub fuel: u64,
    pub memory_bytes: u64,
}

impl Params {
    pub fn program(&self, modules: Vec<PieceRef>) -> ProgramRef {
        let params = serde_json::to_string(self).expect("parameters always serialize");
        ProgramRef { name: NAME.into(), version: VERSION, params, attachments: modules }
    }
}

impl Input {
    pub fn check(&self) -> Result<(), String> {
        if !(1..=PART_BYTES_MAX).contains(&self.part_bytes) {
            return Err(format!("part_bytes must be from 1 to {PART_BYTES_MAX}"));
        }
        match self.split {
            Split::RecordBytes(bytes) if !(1..=self.part_bytes).contains(&bytes.into()) => {
                Err(format!("record_bytes must be from 1 to part_bytes, which is {}", self.part_bytes))
            }
            _ => Ok(()),
        }
    }
}

impl Kernel {
    pub fn check(&self) -> Result<(), String> {
        if self.fuel > FUEL_MAX {
            return Err(format!("fuel is over {FUEL_MAX}; cut the stage into more tasks"));
        }
        if self.memory_bytes > MEMORY_BYTES_MAX {
            return Err(format!(
                "memory_mib is over {}; cut the stage into more tasks",
                MEMORY_BYTES_MAX >> 20
            ));
        }
        Ok(())
    }
}
