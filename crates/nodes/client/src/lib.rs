//! The user's side of the grid: a library, and the commands built on it.
//!
//! A [`Client`] knows several coordinators and finds one that answers. Job data never passes through them: it
//! goes to and comes from notaries, and all that comes back is checked against the grid's signed receipt.

#![warn(missing_docs)]

/// Unlike the standard macro, this does not panic if the standard error is closed or full. A remark that cannot be made
/// must not cost a user the id of an acknowledged job, or a command's verdict.
macro_rules! eprintln {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($text)*)));
    }};
}

pub mod cli;
mod client;
mod door;
mod error;
mod exchange;
mod failover;
mod fetch;
mod flow;
mod input;
mod kernel_version;
mod keys;
mod known;
mod link_time;
mod notaries;
mod origin;
mod params;
mod plan;
mod remote_graph;
mod remote_study;
mod repeats;
mod result_folder;
mod selection;
mod sources;
mod staging;
pub mod study_folder;
mod submit;
mod unpacked_size;
mod upload;
mod verify;

pub use client::{Client, ClientSettings};
pub use door::RoomOptions;
pub use error::{Error, NodeFailures};
pub use indicatif::ProgressBar;
pub use input::{InputCommand, InputSource, LocalFile};
pub use plan::{InputSample, JobPlanner, SizedPart, TidewaterPlanner};
pub use selection::{BadSelection, Selection};
pub use submit::{JobRequest, UnfinishedUpload};
pub use verify::{Verified, verify, verify_selection};

pub use crate::{input::ReadOptions, result_folder::Rejection, upload::GroupReads};

/// Checks at compile time that the client's futures are `Send`. Callers spawn them on a threaded runtime, and one
/// stray borrow in a closure would forbid that.
const _: () = {
    fn is_send(_: impl Send) {}
    let _ = |client: &Client, request, catalog, job, out, bar| {
        is_send(client.submit(request, catalog, bar));
        is_send(client.wait(job, |_| ()));
        is_send(client.fetch(job, out, None, bar));
        is_send(client.cluster());
    };
};
