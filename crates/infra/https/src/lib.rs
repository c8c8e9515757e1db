//! HTTPS to the operator's servers: the one way in which anybody reaches a coordinator or a notary.
//!
//! A [`Server`] has one TCP port, and two kinds of caller. Browsers and clients see an ordinary certificate. Nodes ask for
//! the grid's own protocol name ([`ALPN`]), and then both ends prove their node keys, with no certificate authority. The
//! two kinds get separate routers, so a route for nodes always has a [`Caller`], and no header can stand in for it.
//!
//! A node's [`Client`] dials a [`Peer`](assay_protocol::Peer) by its key. It makes plain requests, or
//! [opens a stream](Client::open_stream) for a long conversation in [frames](read_frame). No server ever dials a worker.

#![warn(missing_docs)]

mod ask;
mod client;
mod error;
mod frame;
mod incarnation;
mod message;
mod multiplex;
mod params;
mod proxy;
mod server;
mod shedding;
mod socket;
mod stream;
pub mod tls;
mod watched;

pub use ask::Asker;
pub use axum::{body::Body, http::Request};
pub use client::{Client, ClientOptions, body_reader};
pub use error::Error;
pub use frame::{
    decode, encode_frame, frames, read_content, read_frame, read_frame_bytes, read_length, write_frame,
};
pub use incarnation::{OwnIncarnation, incarnation_of};
pub use message::{Later, Postcard};
pub use multiplex::{ANSWER_WINDOW_BYTES, Multiplexed, serve_multiplexed};
pub use proxy::Proxies;
pub use server::{Caller, NodeRoutes, RequestLimiter, Server, StartError, Tls, only_for};
pub use stream::{Stream, StreamListener, upgrade};
pub use watched::{PeerWatch, Watched};

/// The protocol name under which a node asks for the routes for nodes. What follows the handshake is HTTP/1.1.
pub const ALPN: &[u8] = b"assay/1";
