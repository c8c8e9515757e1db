//! Holding a file to every checksum that its source has stated, as it is read.

use std::{
    io::{self, Read},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use sha2::digest::DynDigest;

use super::InputFile;
use crate::Sha256;

/// The MD5 that a file should have before decompression, its SHA-256, or both. As text, two are joined by `+`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StatedChecksum(Vec<(Algorithm, String)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Algorithm {
    Md5,
    Sha256,
}

impl Algorithm {
    fn name(self) -> &'static str {
        match self {
            Self::Md5 => "MD5",
            Self::Sha256 => "SHA-256",
        }
    }

    fn hasher(self) -> Box<dyn DynDigest + Send> {
        match self {
            Self::Md5 => Box::new(md5::Md5::default()),
            Self::Sha256 => Box::new(sha2::Sha256::default()),
        }
    }
}

impl TryFrom<String> for StatedChecksum {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.split('+').try_fold(Self(Vec::new()), |all, digits| {
            let algorithm = match (digits.len(), digits.bytes().all(|digit| digit.is_ascii_hexdigit())) {
                (32, true) => Algorithm::Md5,
                (64, true) => Algorithm::Sha256,
                _ => return Err("it is neither an MD5 nor a SHA-256"),
            };
            all.and(&Self(vec![(algorithm, digits.to_ascii_lowercase())])).ok_or("no file has both")
        })
    }
}

impl From<StatedChecksum> for String {
    fn from(stated: StatedChecksum) -> Self {
        Vec::from_iter(stated.0.into_iter().map(|(_, digits)| digits)).join("+")
    }
}

impl StatedChecksum {
    /// All that both state. `None` if they contradict each other.
    pub fn and(&self, other: &Self) -> Option<Self> {
        let mut all = [&self.0[..], &other.0].concat();
        all.sort();
        all.dedup();
        all.windows(2).all(|pair| pair[0].0 != pair[1].0).then_some(Self(all))
    }

    /// Each checksum, in lower-case hexadecimal.
    pub fn digests(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(_, digits)| digits.as_str())
    }

    /// Whether it has an MD5. The grid records none, so that can be compared only by reading the file.
    pub fn has_md5(&self) -> bool {
        self.of(Algorithm::Md5).is_some()
    }

    /// Whether it has an MD5 and a SHA-256, which a notary of release 0.9.0 cannot be told.
    pub fn has_both(&self) -> bool {
        self.0.len() > 1
    }

    /// Whether its SHA-256 is this one. `None` if it has none.
    pub fn has_sha256(&self, recorded: Sha256) -> Option<bool> {
        Some(self.of(Algorithm::Sha256)? == recorded.to_string())
    }

    fn of(&self, algorithm: Algorithm) -> Option<&str> {
        self.0.iter().find(|(it, _)| *it == algorithm).map(|(_, digits)| digits.as_str())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("its {algorithm} is {found}, but {source_name} says {stated}. {advice}")]
pub(super) struct WrongChecksum {
    algorithm: &'static str,
    found: String,
    stated: String,
    source_name: Arc<str>,
    advice: &'static str,
}

impl InputFile {
    /// Makes the file malformed unless it has the checksums that a sample sheet states.
    pub fn held_to(self, stated: Option<&StatedChecksum>) -> Self {
        let advice = "Get the file again. If it was made in another way than the sheet's, as by SRA Toolkit, leave that \
                      column out with --ignore-column";
        match stated {
            Some(stated) => self.held_to_that_of("the sheet", stated, advice),
            None => self,
        }
    }

    /// Makes the file malformed unless it has the checksums that `source` states, besides any that it is held to already. They are
    /// compared in the reading that gives the file's SHA-256, so that is then never left out.
    pub fn held_to_that_of(self, source: &str, stated: &StatedChecksum, advice: &'static str) -> Self {
        let (open, stated, source) = (self.open, stated.clone(), Arc::<str>::from(source));
        let open_checked = move |range: std::ops::Range<u64>| {
            let (is_whole, mut raw) = (range == (0..u64::MAX), open(range)?);
            for (algorithm, stated) in stated.0.iter().filter(|_| is_whole).cloned() {
                let (hasher, source) = (algorithm.hasher(), source.clone());
                raw = Box::new(Checked { raw, hasher, algorithm, stated, source, advice });
            }
            Ok(raw)
        };
        Self { open: Arc::new(open_checked), has_stated_checksum: true, ..self }
    }
}

/// Fails in place of ending, if the bytes were others.
struct Checked {
    raw: Box<dyn Read + Send>,
    hasher: Box<dyn DynDigest + Send>,
    algorithm: Algorithm,
    stated: String,
    source: Arc<str>,
    advice: &'static str,
}

impl Read for Checked {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.raw.read(into)?;
        self.hasher.update(&into[..bytes]);
        if bytes == 0 && !into.is_empty() {
            let found: String =
                self.hasher.box_clone().finalize().iter().map(|byte| format!("{byte:02x}")).collect();
            if found != self.stated {
                return Err(io::Error::other(WrongChecksum {
                    algorithm: self.algorithm.name(),
                    found,
                    stated: self.stated.clone(),
                    source_name: self.source.clone(),
                    advice: self.advice,
                }));
            }
        }
        Ok(bytes)
    }
}

#[test]
fn a_file_is_held_to_its_md5_and_to_its_sha256() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "abc").unwrap();
    let (md5, sha256) = ("900150983cd24fb0d6963f7d28e17f72", Sha256::of(b"abc").to_string());
    let read = |text: String| {
        let stated = StatedChecksum::try_from(text.clone()).unwrap();
        assert_eq!(String::from(stated.clone()), text);
        InputFile::at(file.path()).unwrap().held_to(Some(&stated)).sha256().map_err(|why| why.to_string())
    };
    assert!(read(md5.into()).is_ok() && read(format!("{md5}+{sha256}")).is_ok());
    assert!(read(format!("{md5}+{}", "0".repeat(64))).unwrap_err().contains("its SHA-256 is"));
    assert!(read(format!("{}+{sha256}", "0".repeat(32))).unwrap_err().contains("its MD5 is"));
    assert!(StatedChecksum::try_from(format!("{md5}+{}", "0".repeat(32))).is_err());
}
