//! How requests reach other members: over HTTPS, or in tests over a network that misbehaves on demand.

use std::time::Duration;

use futures::future::BoxFuture;

use crate::{
    recovery::MemberId,
    wire::{Reply, Request},
};

/// Sends a request to another member, and waits for its reply.
pub trait Transport: Send + Sync + 'static {
    fn call(
        &self,
        to: MemberId,
        request: Request,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Reply, CallFailure>>;
}

/// Why a call has no reply. Only after `NotSent` is it certain that the request had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallFailure {
    #[error("the member cannot be reached")]
    NotSent,
    #[error("the member did not answer")]
    NoReply,
}
