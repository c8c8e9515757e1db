//! Telling whether a file is worth dividing among machines.

use crate::{CutError, InputFile, text::split::Layout};

impl InputFile {
    /// Whether it can be entered in the middle. If not, the first [share](crate::InputShare) of it has all its records.
    pub fn can_be_split(&self) -> Result<bool, CutError> {
        Ok(self.bytes().is_some() && Layout::of(self).map_err(|cause| self.unreadable(cause))?.is_some())
    }
}
