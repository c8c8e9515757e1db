//! The grid's public page, built into the binary, and the summary of the ledger that it draws.
//!
//! Anybody may see all of it. So the summary has a bounded size, and holds only totals, credit and published
//! results: nothing about any other job, and nothing from which a conviction or a suspension could be inferred.

#![warn(missing_docs)]

mod page;
mod ranking;
mod result;
mod summary;
pub mod text;

pub use page::{not_found_page, page};
pub use ranking::Ranking;
pub use result::{ResultContents, is_searchable, result};
pub use summary::{published, summary};
