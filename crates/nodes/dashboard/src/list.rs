//! One page of a list that may have thousands of rows, after a search.

use serde::{Deserialize, Serialize};

/// How many rows a page has.
const ROWS_MAX: usize = 30;

/// What the reader has searched for, and where the page of each list begins.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct ListQuery {
    pub(crate) find: String,
    pub(crate) studies_from: usize,
    pub(crate) jobs_from: usize,
    pub(crate) datasets_from: usize,
    pub(crate) find_sample: String,
    pub(crate) samples_from: usize,
}

/// Some rows of a list, and how many others there are.
#[derive(Serialize)]
pub struct ListPage<T> {
    rows: Vec<T>,
    /// How many rows that fit the search come before these.
    from: usize,
    /// How many fit the search.
    fitting: usize,
    total: usize,
    rows_max: usize,
}

impl<T> ListPage<T> {
    /// The page that begins at `from`, or the last one if the list has become shorter than that. A row fits if each word of
    /// `search` is somewhere in its `text`, in either case.
    pub fn of(mut all: Vec<T>, search: &str, text: impl Fn(&T) -> String, from: usize) -> Self {
        let (total, search) = (all.len(), search.to_lowercase());
        if !search.is_empty() {
            all.retain(|row| {
                let text = text(row).to_lowercase();
                search.split_whitespace().all(|word| text.contains(word))
            });
        }
        let fitting = all.len();
        let from = from.min(fitting.saturating_sub(1) / ROWS_MAX * ROWS_MAX);
        Self {
            rows: all.into_iter().skip(from).take(ROWS_MAX).collect(),
            from,
            fitting,
            total,
            rows_max: ROWS_MAX,
        }
    }

    /// The same page, with each row changed.
    pub fn map<U>(self, change: impl FnMut(T) -> U) -> ListPage<U> {
        let Self { rows, from, fitting, total, rows_max } = self;
        ListPage { rows: rows.into_iter().map(change).collect(), from, fitting, total, rows_max }
    }
}
