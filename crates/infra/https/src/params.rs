//! The constants of time of serving and dialling, and the relations between them.

use std::time::Duration;

/// The time allowed for the TLS handshake, and for each request's headers. It also ends idle connections.
pub(crate) const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Once the server is busy, a connection has this long to send a request before it is closed.
pub(crate) const BUSY_GRACE: Duration = Duration::from_secs(2);
/// The pause after `accept` fails, as it does when the process has run out of file descriptors.
pub(crate) const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How long a request that is over the limit is held. It is also how long an empty bucket takes to fill.
pub(crate) const OVER_LIMIT_DELAY: Duration = Duration::from_secs(1);
/// The kernel closes a connection whose other end has acknowledged nothing, or read nothing, for this long. It also
/// probes a connection that has been idle for this long, which keeps a home router from forgetting it.
pub(crate) const DEAD_AFTER: Duration = Duration::from_secs(60);

const _: () = {
    // The server closes a silent connection before the kernel does, and sooner when it is busy.
    assert!(BUSY_GRACE.as_millis() < HEADER_TIMEOUT.as_millis());
    assert!(HEADER_TIMEOUT.as_millis() < DEAD_AFTER.as_millis());
};
