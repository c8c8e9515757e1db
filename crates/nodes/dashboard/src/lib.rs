//! The dashboard: a web page for holders of a token, and the summaries of the ledger that it draws.
//!
//! Each summary has a bounded size, whatever the job or the fleet, so the page does no more work at 400,000 tasks
//! than at 400. The page's files are public and hold no data. Its script requests the summaries with the reader's
//! token.

#![warn(missing_docs)]

mod conviction;
mod job;
mod limits;
mod list;
mod overview;
mod page;
mod study;
mod task_times;
mod timeline;

pub use job::JobView;
pub use limits::limit_of_wait;
pub use list::ListQuery;
pub use overview::Overview;
pub use page::page;
pub use study::StudyView;
pub use timeline::{Timeline, Timelines};
