//! The formats of compression that we read, and what their decoders' errors mean.

use std::io::{self, ErrorKind};

use super::source::ReadFailure;
use crate::{
    advice::{self, Advice},
    text::decoded::Damaged,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zstd,
    Xz,
    Bzip2,
}

impl Compression {
    /// The format of a stream that begins with these bytes.
    pub fn of(head: &[u8]) -> Option<Self> {
        match head {
            [0x1f, 0x8b, ..] => Some(Self::Gzip),
            // The second is a skippable frame, with which pzstd begins.
            [0x22..=0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Some(Self::Xz),
            [b'B', b'Z', b'h', b'1'..=b'9', 0x31, 0x41, 0x59, 0x26, ..]
            | [b'B', b'Z', b'h', _, 0x17, 0x72, ..] => Some(Self::Bzip2),
            _ => None,
        }
    }

    /// Its name, which is also that of its program.
    pub fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
            Self::Xz => "xz",
            Self::Bzip2 => "bzip2",
        }
    }

    /// The command that unpacks it.
    pub fn advice(self) -> Advice {
        match self {
            Self::Gzip => advice::GZIP,
            Self::Zstd => advice::ZSTD,
            Self::Xz => advice::XZ,
            Self::Bzip2 => advice::BZIP2,
        }
    }

    pub fn has_large_window(self) -> bool {
        matches!(self, Self::Zstd | Self::Xz)
    }

    /// Whether `rest`, with which a file ends, could be a stream that was cut within its first bytes.
    pub(super) fn is_cut_magic(self, rest: &[u8]) -> bool {
        let magic: &[u8] = match self {
            Self::Gzip => b"\x1f\x8b",
            Self::Zstd => b"\x28\xb5\x2f\xfd",
            Self::Xz => b"\xfd7zXZ\0",
            Self::Bzip2 => b"BZh91AY&",
        };
        magic.get(rest.len()..).is_some_and(|lacking| Self::of(&[rest, lacking].concat()) == Some(self))
    }

    /// Treats every error of a decoder as [`Damaged`] data, unless it came from reading the file underneath.
    pub(super) fn explain(self, error: io::Error) -> io::Error {
        match error.downcast::<ReadFailure>() {
            Ok(ReadFailure(cause)) => cause,
            Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Damaged>()) => error,
            Err(error) => Damaged(self.cause(&error)).into(),
        }
    }

    /// The libraries tell their errors apart only in words.
    fn cause(self, error: &io::Error) -> String {
        let name = self.name();
        let says = |words| error.to_string().contains(words);
        match self {
            _ if error.kind() == ErrorKind::UnexpectedEof => format!("the {name} data is cut short"),
            Self::Zstd if says("too much memory") => {
                format!("needs over 128 MiB to unpack; {}", advice::ZSTD_LONG)
            }
            Self::Zstd if says("Dictionary mismatch") => {
                format!("was compressed with a dictionary; {}", advice::ZSTD_DICTIONARY)
            }
            Self::Zstd if says("Unknown frame descriptor") => {
                format!("is in a format of zstd from before 0.8; {}", advice::ZSTD)
            }
            Self::Zstd if says("corruption") => format!(
                "the zstd data is corrupt, unless it needs a dictionary that it does not name. In that case, {}",
                advice::ZSTD_DICTIONARY
            ),
            Self::Xz if error.kind() == ErrorKind::OutOfMemory => {
                format!("needs over 128 MiB to unpack; {}", advice::XZ)
            }
            Self::Xz if says("unsupported") => {
                format!("has a feature of xz that assay lacks ({error}); {}", advice::XZ)
            }
            _ => format!("the {name} data is corrupt ({error})"),
        }
    }
}
