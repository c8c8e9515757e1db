//! How requests reach other members: over QUIC, or in tests over a network that misbehaves on demand.

use std::time::Duration;

use futures::future::BoxFuture;

use crate::{
    gate::Seat,
    wire::{Reply, Request},
};

pub trait Transport: Send + Sync + 'static {
    fn call(&self, to: Seat, request: Request, timeout: Duration) -> BoxFuture<'_, Result<Reply, Failure>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the member cannot be reached")]
    NotSent,
    #[error("the member did not answer")]
    NoReply,
}
