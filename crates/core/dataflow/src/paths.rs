//! Checks on the paths of a result's files.
//!
//! The submitter chooses those paths, and whoever fetches the result writes to them. So each must stay inside the
//! result's folder and must not overwrite another file, even on a system that ignores case or a final dot.

use crate::listing::INDEX_DIGITS;

const PATH_BYTES_MAX: usize = 128;
/// `job fetch` writes this file beside the result's own.
const RECEIPT: &str = "receipt.json";
/// Stands for any digit of a task's index. A plain path cannot contain it.
const ANY_DIGIT: char = '#';

/// Whether `path` is short and relative, and has only characters that mean the same on every system.
pub(crate) fn is_plain(path: &str) -> bool {
    let plain = |c: char| c.is_ascii_alphanumeric() || "._-{}".contains(c);
    let is_name = |name: &str| !name.is_empty() && name.trim_matches('.') == name && name.chars().all(plain);
    path.len() <= PATH_BYTES_MAX && path.split('/').all(is_name)
}

/// Finds two of these plain paths that could, for some tasks' indexes, name the same file, or a file and its folder.
pub(crate) fn clash<'a>(paths: impl Iterator<Item = &'a str>) -> Option<(&'a str, &'a str)> {
    let index = ANY_DIGIT.to_string().repeat(INDEX_DIGITS);
    // With a slash at the end of each pattern, two paths clash exactly when one pattern is a prefix of the other.
    let pattern = |path: &str| path.to_ascii_lowercase().replace("{}", &index) + "/";
    let all: Vec<_> = paths.chain([RECEIPT]).map(|path| (path, pattern(path))).collect();
    all.iter().enumerate().find_map(|(at, (path, pattern))| {
        let (other, _) = all[..at].iter().find(|(_, other)| is_either_a_prefix(pattern, other))?;
        Some((*other, *path))
    })
}

fn is_either_a_prefix(one: &str, other: &str) -> bool {
    let matches = |any: char, digit: char| any == ANY_DIGIT && digit.is_ascii_digit();
    one.chars().zip(other.chars()).all(|(a, b)| a == b || matches(a, b) || matches(b, a))
}
