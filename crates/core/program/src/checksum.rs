//! The checksums by which a reader of a receipt ties it to files in an archive.
//!
//! The grid itself relies on BLAKE3 throughout. These are SHA-256, because `sha256sum` is what everybody has.

use std::{
    fmt,
    io::{self, ErrorKind, Read},
    mem,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
};

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, digest::common::hazmat::SerializableState};

use crate::{CutError, InputFile};

/// It fits in a core's cache, so the bytes are still there when they are hashed.
const BUFFER_BYTES: usize = 256 << 10;
/// Hashing so many bytes takes 300 µs, against about 10 for waking the thread that reads.
const BATCH_BYTES: usize = 512 << 10;
const BATCHES_AHEAD: usize = 3;

/// The SHA-256 of a file. It is shown as `sha256sum` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sha256(Hash);

impl Sha256 {
    /// The checksum of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::finish(sha2::Sha256::new_with_prefix(bytes))
    }

    fn finish(hasher: sha2::Sha256) -> Self {
        Self(Hash(hasher.finalize().into()))
    }

    /// Reads the whole file for its checksum alone, and fails once `stop` is set.
    pub(crate) fn of_file(file: &InputFile, stop: &AtomicBool) -> Result<Self, CutError> {
        let read = || {
            let (mut raw, mut buffer, mut hasher) =
                (file.open()?, vec![0; BUFFER_BYTES], Sha256Thread::start()?);
            while !stop.load(Relaxed) {
                match raw.read(&mut buffer) {
                    Ok(0) => return Ok(hasher.finish()),
                    Ok(bytes) => hasher.update(&buffer[..bytes]),
                    Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                    Err(cause) => return Err(cause),
                }
            }
            Err(io::Error::other("it is no longer wanted"))
        };
        read().map_err(|cause| file.unreadable(cause))
    }
}

impl fmt::Display for Sha256 {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Computes a checksum on a thread of its own. SHA-256 is the slowest step of a plain file's upload, and cannot be divided,
/// so its thread does nothing else.
pub(crate) struct Sha256Thread {
    batch: Vec<u8>,
    full: Sender<Vec<u8>>,
    empty: Receiver<Vec<u8>>,
    thread: JoinHandle<Sha256>,
}

impl Sha256Thread {
    /// The thread ends when this is dropped.
    pub fn start() -> io::Result<Self> {
        let (full, to_hash) = mpsc::channel::<Vec<u8>>();
        let (hashed, empty) = mpsc::channel();
        (0..BATCHES_AHEAD).for_each(|_| _ = hashed.send(Vec::new()));
        let thread = thread::Builder::new().name("sha-256".into()).spawn(move || {
            let mut hasher = sha2::Sha256::new();
            for mut batch in to_hash {
                hasher.update(&batch);
                batch.clear();
                _ = hashed.send(batch);
            }
            Sha256::finish(hasher)
        })?;
        Ok(Self { batch: Vec::new(), full, empty, thread })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.batch.extend_from_slice(bytes);
        if self.batch.len() >= BATCH_BYTES {
            self.full.send(mem::take(&mut self.batch)).expect("hashing does not panic");
            self.batch = self.empty.recv().expect("hashing does not panic");
        }
    }

    pub fn finish(self) -> Sha256 {
        self.full.send(self.batch).expect("hashing does not panic");
        drop(self.full);
        self.thread.join().expect("hashing does not panic")
    }
}

/// The checksum of a file's first bytes. It can be stored, and taken up again by another process.
#[derive(Clone, Default)]
pub struct PartialSha256(sha2::Sha256);

impl PartialSha256 {
    /// Adds the file's next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The checksum of all that was added.
    pub fn finish(self) -> Sha256 {
        Sha256::finish(self.0)
    }

    /// The form in which it is stored.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.serialize().to_vec()
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        sha2::Sha256::deserialize(bytes.try_into().ok()?).ok().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_gives_the_checksum_of_all_its_batches_in_their_order() {
        let bytes = Vec::from_iter((0..(2 * BATCHES_AHEAD + 1) * BATCH_BYTES).map(|at| (at % 251) as u8));
        for (length, step) in [(0, 1), (BATCH_BYTES, 4096), (bytes.len() - 1, 70_001)] {
            let mut hasher = Sha256Thread::start().unwrap();
            bytes[..length].chunks(step).for_each(|chunk| hasher.update(chunk));
            assert_eq!(hasher.finish(), Sha256::of(&bytes[..length]));
        }
    }
}
