//! What a grid says about itself to volunteers and to the public.

use serde::{Deserialize, Serialize};

use crate::ProjectField;

/// The operator's description of the project. All of it is public, and none of it affects a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Project {
    /// The project's title, as volunteers see it.
    pub name: String,
    /// Plain text. A blank line starts a new paragraph.
    pub description: String,
    /// The URL of the project's own site.
    pub website: Option<String>,
    /// The URL of the folder that holds the newest release of assay for this grid.
    pub releases: Option<String>,
    /// Whether the public page takes requests for accounts.
    pub sign_up_open: bool,
}

impl Project {
    /// This description, with these fields taken from `new`.
    pub fn with(&self, new: &Self, fields: &[ProjectField]) -> Self {
        let source = |field| if fields.contains(&field) { new } else { self };
        Self {
            name: source(ProjectField::Name).name.clone(),
            description: source(ProjectField::Description).description.clone(),
            website: source(ProjectField::Website).website.clone(),
            releases: source(ProjectField::Releases).releases.clone(),
            sign_up_open: source(ProjectField::SignUpOpen).sign_up_open,
        }
    }
}

impl Default for Project {
    fn default() -> Self {
        Self {
            name: "A volunteer computing grid".to_owned(),
            description: "Lend your PC's spare time to research.".to_owned(),
            website: None,
            releases: None,
            sign_up_open: true,
        }
    }
}
