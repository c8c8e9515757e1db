//! Connections on which either end may make requests.
//!
//! A connection costs as much CPU as twenty small requests. In a shuffle most pairs of workers fetch from each
//! other, so the second of a pair asks over the connection that the first has made.

use tokio::sync::watch;

use crate::Connection;

/// A connection as held by whoever answers its requests. They must go on answering while this end uses it too.
pub struct TwoWay {
    pub connection: Connection,
    pub was_dialled: bool,
    /// Each clone of a lent connection holds a receiver.
    borrowers: watch::Sender<()>,
}

impl TwoWay {
    pub fn accepted(connection: Connection) -> Self {
        Self { connection, was_dialled: false, borrowers: watch::Sender::new(()) }
    }

    pub(crate) fn dialled(connection: Connection) -> Self {
        Self { was_dialled: true, ..Self::accepted(connection) }
    }

    pub(crate) fn lend(&self) -> Connection {
        Connection { _loan: Some(self.borrowers.subscribe()), ..self.connection.clone() }
    }

    /// Waits until no pool keeps the connection, and no request of ours is using it.
    pub async fn unused(&self) {
        self.borrowers.closed().await;
    }
}
