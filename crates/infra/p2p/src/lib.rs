//! QUIC between workers, through their NATs.
//!
//! A worker is dialled by its key, so both ends of a [`Connection`] know who the other is, and either may ask. A connection costs about 5 kB
//! to open and close, and next to nothing while it waits. This crate keeps none: its caller decides when to close.
//!
//! Nothing is relayed. Each notary runs an [`Introducer`], which tells a worker how the world sees it, and passes on one
//! small datagram when another worker wants to connect. An [`Endpoint`] learns its [`Reach`](assay_protocol::Reach)
//! from that, and the scheduler does not pair workers that cannot connect. No third party is ever contacted.
//!
//! Read `signal` first, which has the whole protocol. `journal/peer-to-peer.md` has the measurements.

#![warn(missing_docs)]

mod accept;
#[cfg(target_os = "linux")]
mod arrival;
mod census;
mod congestion;
mod connection;
mod dial_pacer;
mod endpoint;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod introducer;
mod junk;
mod mac;
mod packets;
mod params;
mod quic;
mod rendezvous;
mod shaper;
mod signal;
mod slots;
mod socket;
mod survey;

pub use accept::Listener;
pub use connection::{Connection, WiderWindow};
pub use dial_pacer::DialTurn;
pub use endpoint::{Config, Endpoint};
pub use introducer::Introducer;
pub use packets::PacketSize;
pub use quinn::{RecvStream, SendStream};
pub use survey::ClockReading;
