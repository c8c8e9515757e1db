//! The paths of a result's files. Whoever fetches it writes to them, so each must stay inside their folder and name
//! a file of its own, also on a system that ignores case or a final dot.

use crate::listing::INDEX_DIGITS;

const PATH_BYTES_MAX: usize = 128;
/// A fetch puts it beside the files.
const RECEIPT: &str = "receipt.json";
/// Stands for any digit of a task's index. No path has one of its own.
const ANY_DIGIT: char = '#';

pub(crate) fn is_plain(path: &str) -> bool {
    let plain = |c: char| c.is_ascii_alphanumeric() || "._-{}".contains(c);
    let is_name = |name: &str| !name.is_empty() && name.trim_matches('.') == name && name.chars().all(plain);
    path.len() <= PATH_BYTES_MAX && path.split('/').all(is_name)
}

/// Two of these plain paths that could, for some tasks' indexes, name one file, or a file and its folder.
pub(crate) fn clash<'a>(paths: impl Iterator<Item = &'a str>) -> Option<(&'a str, &'a str)> {
    let index = ANY_DIGIT.to_string().repeat(INDEX_DIGITS);
    // With a slash at its end, a folder's pattern begins those of all that is in it, and no others.
    let pattern = |path: &str| path.to_ascii_lowercase().replace("{}", &index) + "/";
    let all: Vec<_> = paths.chain([RECEIPT]).map(|path| (path, pattern(path))).collect();
    all.iter().enumerate().find_map(|(at, (path, pattern))| {
        let (other, _) = all[..at].iter().find(|(_, other)| begin_alike(pattern, other))?;
        Some((*other, *path))
    })
}

fn begin_alike(one: &str, other: &str) -> bool {
    let covers = |any: char, digit: char| any == ANY_DIGIT && digit.is_ascii_digit();
    one.chars().zip(other.chars()).all(|(a, b)| a == b || covers(a, b) || covers(b, a))
}
