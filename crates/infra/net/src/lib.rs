//! Authenticated connections between nodes, over QUIC.
//!
//! A node is dialled by its key, so both ends of a [`Connection`] know who the other is. An [`Endpoint`] talks
//! only to the addresses and the relay that it is given: no public relay, directory or router is ever
//! contacted. On top of that sit [frames](read_frame), [requests](Pool) and [rate limits](Wire). Trusted nodes
//! also have [tunnels](Tunnels) over TCP, which move bulk for less CPU.

mod ask;
mod congestion;
mod connection;
mod endpoint;
mod error;
mod frame;
mod handshakes;
mod limiter;
mod listen;
#[cfg(feature = "testing")]
mod loiter;
mod moved;
mod relay;
mod request;
mod tunnel;
mod two_way;
mod unasked;
mod wire;

pub use ask::Asker;
pub use connection::Connection;
pub use endpoint::{ADDRESSES_MAX, Config, Endpoint};
pub use error::Error;
pub use frame::{
    decode, encode_frame, frames, read_content, read_frame, read_frame_bytes, read_length, write_frame,
};
pub use iroh::endpoint::{RecvStream, SendStream};
pub use limiter::{Direction, Limiter, Meter};
pub use listen::Listener;
#[cfg(feature = "testing")]
pub use loiter::loiter;
pub use relay::{Relay, relay_url};
pub use request::{Pool, serve_requests};
pub use tunnel::{KNOCK, Tunnel, Tunnels};
pub use two_way::TwoWay;
pub use unasked::Awaited;
pub use wire::Wire;
