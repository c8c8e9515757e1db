//! How an open upload's client has chosen to group its reads, so that a resumed upload makes the same parts.
//!
//! No result depends on this, and the ledger does not interpret it. If it is lost, parts are only sent again.

use assay_dataflow::JobId;
use assay_program::PartPlace;
use imbl::OrdMap;

use crate::{Ledger, Outcome, Refusal, load::Load};

/// For each source and each of its plain parts, the window that the part went into.
pub(crate) type Grouping = OrdMap<(u32, PartPlace), u32>;

impl Ledger {
    /// The windows that have been noted for the plain parts of one source. An upload with no sources has the source 0.
    pub fn grouping(&self, upload: JobId, source: u32) -> impl Iterator<Item = (PartPlace, u32)> {
        let all = self.added_in_8.groupings.get(&upload).into_iter().flatten();
        all.filter(move |((of, _), _)| *of == source).map(|(&(_, place), &window)| (place, window))
    }

    /// A later choice for a part replaces an earlier one.
    pub(crate) fn note_grouping(
        &mut self,
        id: JobId,
        source: u32,
        choices: Vec<(PartPlace, u32)>,
    ) -> Outcome {
        let Some(upload) = self.upload(id).filter(|_| self.format() >= 8) else {
            return Outcome::Refused(Refusal::UnknownJob);
        };
        let (load, groupings) =
            (Load::of_upload(upload, self.early_load(id)), self.added_in_8.groupings.clone());
        let noted = choices.into_iter().map(|(place, window)| ((source, place), window));
        self.added_in_8.groupings.entry(id).or_default().extend(noted);
        if let Err(refusal) = self.set_upload_load(id, load) {
            self.added_in_8.groupings = groupings;
            return Outcome::Refused(refusal);
        }
        Outcome::Done
    }

    /// What an upload's choices take of the ledger. Each counts as one part in a list.
    pub(crate) fn grouping_load(&self, upload: JobId) -> Load {
        Load::of_lists(&[], self.added_in_8.groupings.get(&upload).map_or(0, OrdMap::len))
    }
}
