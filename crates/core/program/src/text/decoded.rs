//! What every decoder gives: text, or the damage that kept it from giving more.

use std::io::{self, BufRead, ErrorKind};

pub type Text = Box<dyn BufRead + Send>;

/// Archivers fill their last record with zeros, and no common one's records are longer by default. A download that was given its full
/// size beforehand, and never finished, ends in zeros too.
pub const PADDING_BYTES_MAX: u64 = 10 << 10;

/// The cause of an error that lies in a file's bytes, so that reading it again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub String);

impl From<Damaged> for io::Error {
    fn from(damaged: Damaged) -> Self {
        Self::new(ErrorKind::InvalidData, damaged)
    }
}
