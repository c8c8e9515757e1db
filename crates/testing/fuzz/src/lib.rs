//! A fuzz target for each decoder of bytes that come from a stranger, or from a disk that may be damaged.
//!
//! A [`FuzzTarget`] is a function of some bytes that panics if it finds a bug. No input may make the product panic, and
//! most targets assert more than that: for example, that a seal accepts only the one canonical encoding.
//!
//! This crate does not depend on a fuzzer. `fuzz/run` links it to libFuzzer, and the ordinary tests run every target on
//! its seeds, so that none can fall behind the code. Seeds are made by the product's own writers, and are never stored.
//! `journal/runs/fuzzing.md` says what is covered, and what was found.

#![warn(missing_docs)]

mod coordinator;
mod disks;
mod input;
mod kmers;
mod ledger;
mod messages;
mod pipelines;
mod receipt;
mod volunteers;

use std::{
    path::{Path, PathBuf},
    sync::LazyLock,
};

use assay_commitment::{Piece, SecretKey};
use assay_program::{Fault, Scratch, Workspace};
use serde::{Serialize, de::DeserializeOwned};

/// One decoder, and the code behind it that uses what it decodes.
pub struct FuzzTarget {
    /// What `fuzz/run` calls it.
    pub name: &'static str,
    /// Tries one input, and panics if that shows a bug. Returns whether the product accepted the input.
    pub run: fn(&[u8]) -> bool,
    /// Makes honest inputs for the fuzzer to start from. The product accepts each of them.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: &[FuzzTarget] = &[
    input::FILES,
    kmers::PART,
    kmers::CODED_PART,
    kmers::PART_CODER,
    kmers::PIECE,
    kmers::TABLE,
    kmers::SHARD,
    kmers::JOINT_TABLE,
    kmers::PACKED,
    kmers::JOINT,
    kmers::DIGEST,
    kmers::RESULT,
    messages::PIECE_STREAM,
    messages::MESSAGES,
    messages::PEER_REQUEST,
    messages::SIGNAL,
    coordinator::SESSION,
    ledger::COMMANDS,
    pipelines::SUBMISSION,
    pipelines::FILE,
    pipelines::SAMPLES,
    pipelines::MODULE,
    receipt::RECEIPT,
    volunteers::SIGN_UP,
    volunteers::INVITATION,
    volunteers::RELEASE,
    disks::STORE_PACK,
    disks::WORKER_OUTPUTS,
    disks::RAFT_FOLDER,
];

/// The key with this number. The grid's own is number 0.
fn key(number: u8) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..8).map(|number| SecretKey::from_bytes([number; 32])).collect());
    &KEYS[usize::from(number)]
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always serialize")
}

/// Decodes one value after another, up to the first that cannot be. So a mutation spoils only the rest of an input.
fn decode_each<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(value)
    })
}

fn piece(bytes: &[u8]) -> Piece {
    Piece::from_bytes(bytes.to_vec())
}

fn workspace(memory_bytes: usize) -> Workspace {
    Workspace { memory_bytes, scratch: Scratch::unlimited(std::env::temp_dir()) }
}

/// `None` for a rejection. No bytes may make a kernel or a seal blame its own machine, since the task would then be
/// retried for ever.
#[track_caller]
fn unless_rejected<T>(outcome: Result<T, Fault>) -> Option<T> {
    match outcome {
        Ok(value) => Some(value),
        Err(Fault::Rejected(_)) => None,
        Err(Fault::Local(cause)) => panic!("the input caused a local fault: {cause}"),
    }
}

/// A temporary folder for one run of a target.
struct TempFolder(tempfile::TempDir);

impl TempFolder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    /// Writes a file, and any folders above it. Returns its whole path.
    fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) -> PathBuf {
        let path = self.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, bytes).unwrap();
        path
    }
}

/// Puts `value` in place of the LEB128 number that starts at `at`. Messages and the k-mer formats write all their
/// numbers so. Mutating single bytes hardly ever makes a very large one, since that takes ten particular bytes.
pub fn replace_number(bytes: &mut Vec<u8>, at: usize, value: u64) {
    let end = bytes[at..].iter().position(|&byte| byte < 0x80).map_or(bytes.len(), |last| at + last + 1);
    bytes.splice(at..end, encode(&value));
}

/// A change to some honest bytes. Targets take these where the bytes are too long to mutate whole, or where they
/// depend on what happened before.
#[derive(Serialize, serde::Deserialize)]
enum Edit {
    /// Flips some bits of one byte.
    Flip { at: u32, bits: u8 },
    /// Replaces some bytes by others, which may be more or fewer.
    Splice { at: u32, removed: u16, inserted: Vec<u8> },
    /// Drops all bytes from here on.
    Truncate { at: u32 },
    /// Replaces the variable-length number that starts here.
    Number { at: u32, value: u64 },
}

impl Edit {
    /// Places wrap around, so that every edit hits something.
    fn apply(&self, bytes: &mut Vec<u8>) {
        let length = bytes.len();
        let place = |at: &u32| *at as usize % (length + 1);
        match self {
            Self::Flip { at, bits } => bytes.get_mut(place(at)).into_iter().for_each(|byte| *byte ^= bits),
            Self::Splice { at, removed, inserted } => {
                let end = length.min(place(at) + usize::from(*removed));
                bytes.splice(place(at)..end, inserted.iter().copied());
            }
            Self::Truncate { at } => bytes.truncate(place(at)),
            Self::Number { at, value } => replace_number(bytes, place(at), *value),
        }
    }

    /// Edits that change nothing, but show the fuzzer the form of one.
    fn harmless() -> Vec<Self> {
        vec![Self::Flip { at: 300, bits: 0 }, Self::Splice { at: 70, removed: 0, inserted: Vec::new() }]
    }
}
