//! Holding a file to the checksum that its source has stated, as it is read.

use std::{
    io::{self, Read},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use sha2::digest::DynDigest;

use super::InputFile;

const MD5_DIGITS: usize = 32;
const SHA256_DIGITS: usize = 64;

/// The MD5 or the SHA-256 that a file should have, before decompression.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct StatedChecksum(String);

impl TryFrom<String> for StatedChecksum {
    type Error = &'static str;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        let is_valid = [MD5_DIGITS, SHA256_DIGITS].contains(&digits.len())
            && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        is_valid.then(|| Self(digits.to_ascii_lowercase())).ok_or("it is neither an MD5 nor a SHA-256")
    }
}

impl StatedChecksum {
    fn algorithm(&self) -> (&'static str, Box<dyn DynDigest + Send>) {
        match self.0.len() {
            MD5_DIGITS => ("MD5", Box::new(md5::Md5::default())),
            _ => ("SHA-256", Box::new(sha2::Sha256::default())),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "its {algorithm} is {found}, but the sheet says {stated}. Get the file again. If it was made in another way than the \
     sheet's, as by SRA Toolkit, remove its checksum from the sheet"
)]
pub(super) struct WrongChecksum {
    algorithm: &'static str,
    found: String,
    stated: String,
}

impl InputFile {
    /// Makes the file malformed unless it has this checksum. It is compared in the reading that gives the file's SHA-256, so that is
    /// then never left out.
    pub fn held_to(self, stated: Option<&StatedChecksum>) -> Self {
        let Some(stated) = stated.cloned() else { return self };
        let open = self.open;
        let open_checked = move |range: std::ops::Range<u64>| {
            let (is_whole, raw) = (range == (0..u64::MAX), open(range)?);
            let checked = |raw| Checked { raw, hasher: stated.algorithm().1, stated: stated.clone() };
            Ok(if is_whole { Box::new(checked(raw)) } else { raw })
        };
        Self { open: Arc::new(open_checked), has_stated_checksum: true, ..self }
    }
}

/// Fails in place of ending, if the bytes were others.
struct Checked {
    raw: Box<dyn Read + Send>,
    hasher: Box<dyn DynDigest + Send>,
    stated: StatedChecksum,
}

impl Read for Checked {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.raw.read(into)?;
        self.hasher.update(&into[..bytes]);
        if bytes == 0 && !into.is_empty() {
            let found: String =
                self.hasher.box_clone().finalize().iter().map(|byte| format!("{byte:02x}")).collect();
            if found != self.stated.0 {
                let (algorithm, stated) = (self.stated.algorithm().0, self.stated.0.clone());
                return Err(io::Error::other(WrongChecksum { algorithm, found, stated }));
            }
        }
        Ok(bytes)
    }
}
