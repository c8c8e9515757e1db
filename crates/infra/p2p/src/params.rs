//! The constants of time of connections between workers, and the relations between them.

use std::time::Duration;

/// How often a worker says hello, and pings over a connection that is waiting. Many NATs forget a flow after 30 s of silence.
/// Whatever arrives puts a ping off, so as a rule only one end sends it. If both routers have forgotten, both do, which opens them again.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// A handshake may take this long. With `KEEP_ALIVE` it makes the idle timeout, of 25 s. The first packet that is sent
/// into a silence restarts that timer (RFC 9000, 10.1), so a worker may take 40 s to drop a dead connection.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a peer may hold back an acknowledgement.
pub(crate) const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(60);
/// How long an endpoint that closes waits for its peers to hear of it.
pub(crate) const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a signal's first try waits for an answer. Each later try waits twice as long as the last.
pub(crate) const SIGNAL_FIRST_WAIT: Duration = Duration::from_millis(400);
/// How long Linux, which most routers run, keeps a UDP flow.
pub(crate) const ROUTERS_REMEMBER: Duration = Duration::from_secs(120);

const _: () = {
    // A connection that is kept alive keeps its flow in the router.
    assert!(KEEP_ALIVE.as_millis() + HANDSHAKE_TIMEOUT.as_millis() < ROUTERS_REMEMBER.as_millis());
};
