//! The notary: the only kind of trusted node that touches a job's data.
//!
//! It takes in the input and tallies it, serves it to workers, stores their piece tables, checks seals, settles disputes
//! by running a task itself, and stores the result. It makes no decisions. What it finds goes to the ledger, and what it
//! keeps goes to the store, so any notary can carry on where another died.
//!
//! Clients reach it through `http`, and the scheduler gives it work through `service`. `tallies` works out what each
//! output must tally to.

#![warn(missing_docs)]

mod cache;
mod caches;
pub mod cli;
mod config;
mod confirmations;
mod error;
mod forgotten;
mod health;
mod http;
mod incarnation;
mod incoming;
mod inputs;
mod intake;
mod job;
mod jobs;
mod marks;
mod metrics;
mod migration;
mod node;
mod notary;
mod owner;
mod result_index;
mod role;
mod room;
mod service;
mod signing_keys;
mod site_link;
mod standings;
mod store_lock;
mod tables;
mod tallies;
mod tally_groups;
mod tally_keys;
mod ungranted;

pub use config::{Config, TallySecret};
pub use node::{NotaryNode, lock};
pub use role::{NotaryRole, NotaryService};
pub use store_lock::lock_idle_store;
