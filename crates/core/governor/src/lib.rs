//! Finds the rate of a volunteer's line, and yields to the line's owner.
//!
//! A home's modem queues what its line cannot carry, often for a fifth of a second, and the owner's calls and games wait
//! in that queue too. TCP and QUIC slow down only once it overflows. So a worker times small probes to the operator's
//! servers, and moves one rate limit so that the queue stays nearly empty. Whatever the owner sends lengthens the queue,
//! and so takes the line from the worker.
//!
//! That is the idea of LEDBAT (RFC 6817), but for the whole line: a shuffle's connections are too short to learn anything
//! each for itself. A [`QueueGauge`] turns one server's answers into waiting times, and the [`Governor`] turns those into
//! a rate. [`SiteQueues`] finds the part of a wait that is at the server's end, and [`Rounds`] says when to probe. None has a clock or a socket.
//! `journal/governor.md` has the measurements.

#![warn(missing_docs)]

mod gauge;
mod governor;
mod params;
mod rounds;
mod site;

pub use gauge::{Probe, QueueGauge, Queues};
pub use governor::{Governor, Sample, TURNS};
pub use rounds::Rounds;
pub use site::{SeenWaits, SiteQueues};

pub use crate::params::PROBE_PERIOD;
