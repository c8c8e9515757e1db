//! Authenticated connections between nodes, over QUIC.
//!
//! A node is dialled by its key, so both ends of a [`Connection`] know who the other is. An [`Endpoint`] talks
//! only to the addresses and the relay that it is given: no public relay, directory or router is ever
//! contacted. On top of that sit [frames](read_frame), [requests](ConnectionPool) and [a count of all traffic](TrafficMeter).

#![warn(missing_docs)]

mod congestion;
mod connection;
mod endpoint;
mod error;
mod frame;
#[cfg(feature = "testing")]
mod half_open_flood;
mod handshakes;
mod listen;
mod relay;
mod relay_fallback;
mod request;
mod stale_path;
mod tls;
mod traffic;
mod two_way;
mod unsolicited;

pub use connection::Connection;
pub use endpoint::{Config, Endpoint};
pub use error::Error;
pub use frame::{
    decode, encode_frame, frames, read_content, read_frame, read_frame_bytes, read_length, write_frame,
};
#[cfg(feature = "testing")]
pub use half_open_flood::half_open_flood;
pub use iroh::endpoint::{RecvStream, SendStream};
pub use listen::Listener;
pub use relay::{RelayAddress, relay_url};
pub use request::{ConnectionPool, serve_requests};
pub use tls::pkcs8_of;
pub use traffic::TrafficMeter;
pub use two_way::TwoWay;
pub use unsolicited::ExpectedReply;
