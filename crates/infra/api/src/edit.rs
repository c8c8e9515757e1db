//! How a client keeps a request that is held up from undoing a later one.
//!
//! It reads [`Edits`], then whatever its change depends on, and sends the change with an [`EditTag`] in the header
//! [`EDIT_HEADER`]. However many copies of that request arrive, and however late, at most one takes effect, and none after
//! another change to the same thing. The reply is then 412. To send it again with a new tag would undo that change, so
//! the client asks its user. A request without the header may be of any age, so it is refused if it could undo anything.

use std::{fmt, str::FromStr};

use assay_protocol::{Project, ProjectField};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header that carries an [`EditTag`].
pub const EDIT_HEADER: &str = "assay-edit";

/// How far the grid's settings, accounts and uploads have been changed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Edits {
    /// A number that stands for all changes so far. Send a change with the header `Assay-Edit: MARK NONCE`, where NONCE is a random
    /// 64-bit number, and it takes effect at most once, and never after a later change to the same thing.
    /// Changes to settings, accounts' standing and publications need it. So does cancelling or deleting, by name or after a retry of the submission.
    pub mark: u64,
}

/// A new description of the project.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewProject {
    /// The description.
    #[serde(flatten)]
    pub project: Project,
    /// The fields to set. The others stay as they are. `None` sets all.
    #[serde(default)]
    pub only: Option<Vec<ProjectField>>,
}

/// Names one request, and says what its sender had seen.
#[derive(Clone, Copy, Debug)]
pub struct EditTag {
    /// The [mark](Edits::mark) that the sender read.
    pub seen: u64,
    /// Random, and the same in every copy of the request.
    pub nonce: u64,
}

impl fmt::Display for EditTag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.seen, self.nonce)
    }
}

impl FromStr for EditTag {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (seen, nonce) = text.split_once(' ').unwrap_or((text, ""));
        Ok(Self { seen: seen.parse()?, nonce: nonce.parse()? })
    }
}
