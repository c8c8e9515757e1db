//! Small text files that people write by hand, such as lists of files and sample sheets.

use std::{fs, io, path::Path};

/// The text of a file in UTF-8, without the byte order mark that some editors begin with.
pub fn read_saved_text(path: &Path) -> io::Result<String> {
    let text = String::from_utf8(fs::read(path)?).ok().filter(|text| !text.contains('\0'));
    let text = text.ok_or_else(|| io::Error::other("it is not text in UTF-8; save it as that"))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}
