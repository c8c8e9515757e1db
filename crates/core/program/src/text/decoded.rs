//! What every decoder gives: text, or the damage that kept it from giving more.

use std::io::{self, BufRead, ErrorKind};

pub type Text = Box<dyn BufRead + Send>;

/// The cause of an error that lies in a file's bytes, so that reading it again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub String);

impl From<Damaged> for io::Error {
    fn from(damaged: Damaged) -> Self {
        Self::new(ErrorKind::InvalidData, damaged)
    }
}
