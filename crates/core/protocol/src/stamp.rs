//! The `FORMAT` file, which says how the rest of a coordinator's folder, or of the store, is laid out.
//!
//! Our encoding does not describe itself, so data of another format can be misread rather than rejected. A node
//! therefore reads this one line of text before anything else, and does not touch data that it may not understand.

use crate::{FORMATS, OLDEST_WRITTEN_FORMAT, RELEASE};

/// The name of the file.
pub const FILE_NAME: &str = "FORMAT";

const PREFIX: &str = "assay format ";

/// Why this release will not use some stored data. It has changed nothing there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    /// There is data, and no stamp.
    #[error(
        "it holds data but no {FILE_NAME} file, which says how to read it. Copy that file from another node"
    )]
    Unstamped,
    /// A later release has migrated it.
    #[error(
        "it is in format {0}, and assay {RELEASE} reads only format {FORMATS}. A grid cannot go back once a format \
         is activated: install the later release again"
    )]
    TooNew(u32),
    /// It is from before the first release that can be upgraded.
    #[error(
        "it is in format {0}, from a release before 0.3.0, and cannot be migrated. Fetch its \
         results with that release, and then create the grid again. This release verifies those results too"
    )]
    TooOld(u32),
}

/// The contents of the file.
pub fn encode(format: u32) -> String {
    format!("{PREFIX}{format}\n")
}

/// Whether release 0.3 wrote this stamp.
pub fn is_of_release_0_3(stamp: Option<&[u8]>) -> bool {
    stamp == Some(encode(2).as_bytes())
}

/// Whether this is the stamp of a format that this release migrates as it opens it.
pub fn is_of_earlier_release(stamp: Option<&[u8]>) -> bool {
    (FORMATS.oldest..OLDEST_WRITTEN_FORMAT).any(|format| stamp == Some(encode(format).as_bytes()))
}

/// The format of some stored data, given its stamp if it has one.
///
/// `None` means that the caller should stamp it with [`OLDEST_WRITTEN_FORMAT`]: it is empty, or older than that, or its
/// stamp is damaged. A damaged stamp must not keep a node down, and a migration can always be run again.
pub fn check(stamp: Option<&[u8]>, holds_data: bool) -> Result<Option<u32>, Unsupported> {
    let parse = |stamp| str::from_utf8(stamp).ok()?.strip_prefix(PREFIX)?.trim().parse().ok();
    match stamp.map(parse) {
        None if holds_data => Err(Unsupported::Unstamped),
        Some(Some(format)) if format > FORMATS.newest => Err(Unsupported::TooNew(format)),
        Some(Some(format)) if format < FORMATS.oldest => Err(Unsupported::TooOld(format)),
        parsed => Ok(parsed.flatten().filter(|&format| format >= OLDEST_WRITTEN_FORMAT)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An open bug: see journal/runs/fifth-release.md.
    #[test]
    #[should_panic(expected = "TooNew(48)")]
    fn a_stamp_whose_newline_is_damaged_into_a_digit_keeps_no_node_down() {
        check(Some(b"assay format 48"), true).unwrap();
    }

    #[test]
    fn only_data_of_a_supported_format_is_used() {
        let stamped = |format| check(Some(encode(format).as_bytes()), true);
        let (oldest, newest) = (FORMATS.oldest, FORMATS.newest);
        assert_eq!(stamped(newest), Ok(Some(newest)));
        assert_eq!(stamped(oldest), Ok(None));
        assert_eq!(stamped(newest + 1), Err(Unsupported::TooNew(newest + 1)));
        assert_eq!(stamped(oldest - 1), Err(Unsupported::TooOld(oldest - 1)));
        assert_eq!(check(None, true), Err(Unsupported::Unstamped));
        assert_eq!((check(None, false), check(Some(b"\xff"), true)), (Ok(None), Ok(None)));
    }
}
