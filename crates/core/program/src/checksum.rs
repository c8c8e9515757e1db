//! The checksums by which a reader of a receipt ties it to files in an archive.
//!
//! The grid itself relies on BLAKE3 throughout. These are SHA-256, because `sha256sum` is what everybody has.

use std::{
    fmt,
    io::{self, ErrorKind, Read},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use assay_commitment::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, digest::common::hazmat::SerializableState};

use crate::{CutError, InputFile};

/// It fits in a core's cache, so the bytes are still there when they are hashed.
const BUFFER_BYTES: usize = 256 << 10;

/// The SHA-256 of a file. It is shown as `sha256sum` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sha256(Hash);

impl Sha256 {
    /// The checksum of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::finish(sha2::Sha256::new_with_prefix(bytes))
    }

    pub(crate) fn finish(hasher: sha2::Sha256) -> Self {
        Self(Hash(hasher.finalize().into()))
    }

    /// Reads the whole file for its checksum alone, and fails once `stop` is set.
    pub(crate) fn of_file(file: &InputFile, stop: &AtomicBool) -> Result<Self, CutError> {
        let read = || {
            let (mut raw, mut buffer, mut hasher) =
                (file.open()?, vec![0; BUFFER_BYTES], sha2::Sha256::new());
            while !stop.load(Relaxed) {
                match raw.read(&mut buffer) {
                    Ok(0) => return Ok(Self::finish(hasher)),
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
