//! The files that a job starts from.

use std::io::{self, Read};

use serde::{Deserialize, Serialize};

/// A file on a client's disk or in a bucket. It is opened when its turn comes, as there may be thousands.
pub struct InputFile {
    pub name: String,
    pub open: Box<dyn Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync>,
    /// Tells the user of something in the file that is legal, but probably not what they meant.
    on_warning: Box<dyn Fn(String) + Send + Sync>,
}

impl InputFile {
    /// A file whose warnings nobody hears.
    pub fn new(
        name: impl Into<String>,
        open: impl Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), open: Box::new(open), on_warning: Box::new(drop) }
    }

    /// Has each warning passed to `tell` as soon as it arises, with the file's name in front.
    pub fn on_warning(self, tell: impl Fn(String) + Send + Sync + 'static) -> Self {
        Self { on_warning: Box::new(tell), ..self }
    }

    /// Reports something that is legal, but probably not what the user meant.
    pub fn warn(&self, warning: &str) {
        (self.on_warning)(format!("{}: {warning}", self.name));
    }

    /// The error for contents that cannot be used.
    pub fn malformed(&self, place: impl Into<String>, cause: impl Into<String>) -> CutError {
        CutError::Malformed { file: self.name.clone(), place: place.into(), cause: cause.into() }
    }
}

/// What was read of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputSummary {
    pub name: String,
    pub bytes: u64,
    pub records: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum CutError {
    #[error("{file}: {place}: {cause}")]
    Malformed { file: String, place: String, cause: String },
    #[error("{file}: {cause}")]
    Unreadable { file: String, cause: io::Error },
    /// The receiver of the parts gave up.
    #[error(transparent)]
    Emit(io::Error),
}
