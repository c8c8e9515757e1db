//! The `FORMAT` file, which says how the rest of a coordinator's folder, or of the store, is laid out.
//!
//! Our encoding does not describe itself, so data of another format can be misread rather than rejected. A node
//! therefore reads this one line of text before anything else, and does not touch data that it may not understand.

use crate::{FORMATS, OLDEST_WRITTEN_FORMAT, RELEASE};

/// The name of the file.
pub const FILE_NAME: &str = "FORMAT";

const PREFIX: &str = "assay format ";
const FIRST_PADDED_FORMAT: u32 = 4;
/// So many bytes of a padded stamp may change, and it is still recognized.
const DAMAGED_BYTES_MAX: usize = 2;
/// A stamp of one line has nothing that could contradict its number.
const IF_DAMAGED: &str =
    "If no such release has run here, the FORMAT file is damaged: copy it from another node or a backup";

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
         is activated: install the later release again. {IF_DAMAGED}"
    )]
    TooNew(u32),
    /// It is from before the first release that can be upgraded.
    #[error(
        "it is in format {0}, from a release before 0.3.0, and cannot be migrated. Fetch its \
         results with that release, and then create the grid again. This release verifies those results too. {IF_DAMAGED}"
    )]
    TooOld(u32),
}

/// The contents of the file. Its padding says the number again, so a digit that a disk has changed does not pass for a later
/// format. However a later stamp is cut, it differs from this one in more bytes than are put down to damage.
///
/// The padding is white space, because earlier releases take anything else after the number for damage, and would then open
/// data that is too new for them.
pub fn encode(format: u32) -> String {
    if format < FIRST_PADDED_FORMAT {
        return line(format);
    }
    line(format) + &" ".repeat(DAMAGED_BYTES_MAX * format as usize) + &"\n".repeat(DAMAGED_BYTES_MAX)
}

/// Whether release 0.3 wrote this stamp.
pub fn is_of_release_0_3(stamp: Option<&[u8]>) -> bool {
    stamp == Some(encode(2).as_bytes())
}

/// Whether this is the stamp of a format that this release migrates as it opens it.
pub fn is_of_earlier_release(stamp: Option<&[u8]>) -> bool {
    format_of(stamp).is_some_and(|format| format < OLDEST_WRITTEN_FORMAT)
}

/// The format that a whole stamp names, if this release reads it.
pub fn format_of(stamp: Option<&[u8]>) -> Option<u32> {
    let names = |&format: &u32| [encode, line].iter().any(|it| stamp == Some(it(format).as_bytes()));
    (FORMATS.oldest..=FORMATS.newest).find(names)
}

/// The format of some stored data, given its stamp if it has one.
///
/// `None` means that the caller should stamp it with [`OLDEST_WRITTEN_FORMAT`]: it is empty, or older than that, or its
/// stamp is damaged. A damaged stamp must not keep a node down,
/// and a migration can always be run again.
pub fn check(stamp: Option<&[u8]>, holds_data: bool) -> Result<Option<u32>, Unsupported> {
    let Some(stamp) = stamp else {
        return if holds_data { Err(Unsupported::Unstamped) } else { Ok(None) };
    };
    match decode(stamp) {
        Some(format) if format > FORMATS.newest => Err(Unsupported::TooNew(format)),
        Some(format) if format < FORMATS.oldest => Err(Unsupported::TooOld(format)),
        _ => Ok(format_of(Some(stamp)).filter(|&format| format >= OLDEST_WRITTEN_FORMAT)),
    }
}

/// The number in a stamp, unless that is a damaged copy of one that this release writes.
fn decode(stamp: &[u8]) -> Option<u32> {
    if (FIRST_PADDED_FORMAT..=FORMATS.newest).any(|ours| is_damaged_copy(stamp, encode(ours).as_bytes())) {
        return None;
    }
    let rest = stamp.strip_prefix(PREFIX.as_bytes())?;
    // If nothing ends the number, its second digit may have been the newline.
    let digits = rest.iter().position(|byte| !byte.is_ascii_digit()).unwrap_or(1);
    str::from_utf8(rest.get(..digits)?).ok()?.parse().ok()
}

fn is_damaged_copy(stamp: &[u8], whole: &[u8]) -> bool {
    let changed = stamp.iter().zip(whole).filter(|(found, written)| found != written).count();
    stamp.len() == whole.len() && (1..=DAMAGED_BYTES_MAX).contains(&changed)
}

fn line(format: u32) -> String {
    format!("{PREFIX}{format}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_whose_newline_is_damaged_into_a_digit_keeps_no_node_down() {
        check(Some(b"assay format 48"), true).unwrap();
    }

    #[test]
    fn no_damage_to_two_bytes_of_a_stamp_keeps_a_node_down() {
        let whole = encode(FORMATS.newest).into_bytes();
        // Any other byte is neither a digit nor white space, as `x` is not.
        let bytes = b"0123456789+ \t\r\nx";
        let damages = Vec::from_iter((0..whole.len()).flat_map(|at| bytes.map(|byte| (at, byte))));
        for first in &damages {
            for second in &damages {
                let mut stamp = whole.clone();
                for &(at, byte) in [first, second] {
                    stamp[at] = byte;
                }
                let expected = (stamp == whole).then_some(FORMATS.newest);
                assert_eq!(check(Some(&stamp), true), Ok(expected), "{}", stamp.escape_ascii());
                assert!(!is_of_earlier_release(Some(&stamp)));
            }
        }
    }

    #[test]
    fn stamps_with_one_newline_are_believed() {
        let stamped = |format: u32| check(Some(format!("assay format {format}\n").as_bytes()), true);
        assert_eq!([2, 4, 7].map(stamped), [Ok(None), Ok(None), Ok(Some(7))]);
        assert!(is_of_earlier_release(Some(b"assay format 4\n")));
        for format in FORMATS.newest + 1..2000 {
            assert_eq!(stamped(format), Err(Unsupported::TooNew(format)));
        }
    }

    #[test]
    fn a_later_stamp_is_refused_even_if_its_newlines_are_damaged() {
        let later = FORMATS.newest + 1;
        let stamp = encode(later).replacen('\n', " ", 1);
        assert_eq!(check(Some(stamp.as_bytes()), true), Err(Unsupported::TooNew(later)));
    }

    #[test]
    fn a_later_stamp_is_refused_wherever_it_is_cut_after_its_first_digit() {
        for later in FORMATS.newest + 1..20 {
            let whole = encode(later).into_bytes();
            for len in PREFIX.len() + 1..=whole.len() {
                assert!(check(Some(&whole[..len]), true).is_err(), "{}", whole[..len].escape_ascii());
            }
        }
    }

    #[test]
    fn a_refusal_that_one_flipped_bit_can_cause_says_how_to_mend_the_file() {
        for format in [FORMATS.oldest - 1, FORMATS.newest + 1] {
            let refusal = check(Some(encode(format).as_bytes()), true).unwrap_err().to_string();
            assert!(refusal.contains("is damaged: copy it from another node"), "{refusal}");
        }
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
