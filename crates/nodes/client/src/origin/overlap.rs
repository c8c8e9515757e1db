//! Finding a file that two earlier counts or uploads have both read.

use assay_program::{InputSummary, SeenFiles};

/// A file that is in two of `groups`, and the places of those.
pub(crate) fn shared_file<'a>(
    groups: impl IntoIterator<Item = &'a [InputSummary]>,
) -> Option<(&'a InputSummary, [usize; 2])> {
    let mut seen = SeenFiles::default();
    let mut groups = groups.into_iter().enumerate();
    groups.find_map(|(at, files)| files.iter().find_map(|file| Some((file, [seen.add(at, file)?.0, at]))))
}
