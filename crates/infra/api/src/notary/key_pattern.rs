//! Patterns for the keys of a bucket.
//!
//! `?` is any one character and `*` any number of them, within one folder. `**` by itself is any number of folders. All
//! else stands for itself, as it does in a key with no wildcard. `globset` matches bytes, and gives `[` and `{` a meaning.

/// A key that may have wildcards.
pub struct KeyPattern(Vec<Vec<char>>);

impl KeyPattern {
    /// Any text is a pattern.
    pub fn new(pattern: &str) -> Self {
        let mut names = names(pattern);
        // What is below a folder does not include a file of the folder's name.
        if names.last().is_some_and(|last| *last == ['*', '*']) {
            names.push(vec!['*']);
        }
        Self(names)
    }

    /// Whether it stands for this key.
    pub fn matches(&self, key: &str) -> bool {
        let name_fits = |pattern: &Vec<char>, name: &Vec<char>| {
            fits(pattern, name, |&it| it == '*', |&wanted, &found| wanted == '?' || wanted == found)
        };
        fits(&self.0, &names(key), |it| *it == ['*', '*'], name_fits)
    }
}

fn names(path: &str) -> Vec<Vec<char>> {
    path.split('/').map(|name| name.chars().collect()).collect()
}

/// The usual matcher, which only ever goes back to the last star, and so takes no more than the product of the lengths.
fn fits<T>(
    pattern: &[T],
    items: &[T],
    is_star: impl Fn(&T) -> bool,
    is_match: impl Fn(&T, &T) -> bool,
) -> bool {
    let (mut wanted, mut found, mut last_star) = (0, 0, None);
    while let Some(item) = items.get(found) {
        (wanted, found, last_star) = match (pattern.get(wanted), last_star) {
            (Some(next), _) if is_star(next) => (wanted + 1, found, Some((wanted + 1, found))),
            (Some(next), _) if is_match(next, item) => (wanted + 1, found + 1, last_star),
            (_, Some((after, end))) => (after, end + 1, Some((after, end + 1))),
            (_, None) => return false,
        };
    }
    pattern[wanted..].iter().all(is_star)
}

#[test]
fn a_pattern_has_two_wildcards_and_all_else_stands_for_itself() {
    for (pattern, matching, other) in [
        ("Malm?_*.fq", "Malm\u{f6}_2.fq", "Malm_2.fq"),
        ("lane[2]_*", "lane[2]_R1", "lane2_R1"),
        ("{a,b}\\*", "{a,b}\\c", "a*"),
        ("run/*.fq", "run/a.fq.fq", "run/old/a.fq"),
        ("run/**/a?", "run/ab", "run/x/a/b"),
        ("run/**/a?", "run/x/y/ab", "runs/ab"),
        ("run/**", "run/x/y", "run"),
    ] {
        let compiled = KeyPattern::new(pattern);
        assert!(compiled.matches(matching) && !compiled.matches(other), "{pattern}");
    }
}
