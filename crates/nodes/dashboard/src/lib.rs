//! The dashboard: one page, built into the binary, and the summaries of the ledger that it draws.
//!
//! Each summary has a fixed greatest size, whatever the job or the fleet, so the page has no more to do at
//! 400,000 tasks than at 400. The page is public and holds no data: it asks for that with the reader's token.

mod job;
mod overview;
mod page;
mod timeline;
mod verdict;

pub use job::JobView;
pub use overview::Overview;
pub use page::page;
pub use timeline::{Timeline, Timelines};
