//! Connections on which either end may make requests.
//!
//! A connection costs as much CPU as twenty small requests. In a shuffle most pairs of workers fetch from each
//! other, so the second of a pair asks over the connection that the first has made.

use tokio::sync::watch;

use crate::Connection;

/// A connection, as held by the task that answers the peer's requests on it. That task must go on answering for as long
/// as our own requests use the connection too, which [`unused`](Self::unused) tells it.
pub struct TwoWay {
    /// The connection. This clone does not count as a use of it.
    pub connection: Connection,
    /// Whether we dialled it, as opposed to the peer.
    pub was_dialled: bool,
    /// Every clone of a [`handle`](Self::handle) holds a receiver, so the channel closes when the last is dropped.
    users: watch::Sender<()>,
}

impl TwoWay {
    /// Wraps a connection that the peer dialled.
    pub fn accepted(connection: Connection) -> Self {
        Self { connection, was_dialled: false, users: watch::Sender::new(()) }
    }

    pub(crate) fn dialled(connection: Connection) -> Self {
        Self { was_dialled: true, ..Self::accepted(connection) }
    }

    /// A clone of the connection for our own requests, which counts as a use until it is dropped.
    pub(crate) fn handle(&self) -> Connection {
        Connection { _in_use: Some(self.users.subscribe()), ..self.connection.clone() }
    }

    /// Waits until no pool keeps the connection, and no request of ours is using it.
    pub async fn unused(&self) {
        self.users.closed().await;
    }
}
