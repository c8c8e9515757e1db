//! Whether a change to some fields of a record may be made again, after another command has overtaken it.

use std::sync::OnceLock;

use assay_api::{Cause, Problem};
use serde::Serialize;
use serde_json::Value;

/// Remembers what the first try read, and what it wanted to write.
#[derive(Default)]
pub(crate) struct Merge(OnceLock<[Value; 2]>);

impl Merge {
    /// Fails if to write `wanted` in place of `read` could undo what has been done since the first try.
    pub fn check<T: Serialize>(&self, read: &T, wanted: &T) -> Result<(), Problem> {
        let now = [read, wanted].map(|it| serde_json::to_value(it).expect("our own types always serialize"));
        let Some([first_read, first_wanted]) = self.0.get() else {
            self.0.get_or_init(|| now);
            return Ok(());
        };
        let [read, wanted] = &now;
        let mut fields =
            [read, wanted].into_iter().filter_map(Value::as_object).flat_map(|record| record.keys());
        let overwrites = |field: &String| {
            read[field] != first_read[field]
                && wanted[field] != read[field]
                && wanted[field] == first_wanted[field]
        };
        // A command that changed nothing may have been given to keep the very value that this one replaces.
        if wanted != read && (read == first_read || fields.any(overwrites)) {
            return Err(Cause::Conflict.because(
                "another command about the same thing came in between, so nothing was changed; look, and try again",
            ));
        }
        Ok(())
    }
}
