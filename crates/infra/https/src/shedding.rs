//! Putting a caller off before its handshake, which is most of what it costs a server.
//!
//! A server cannot tell who calls until the handshake is over. So a caller that can wait says so in its first message, by
//! offering one more protocol name. A server that is swamped answers that with a TLS alert. Older servers ignore the name.
//!
//! Neither message is authenticated. A caller that lies is served as any other, and whoever can forge the alert could as well
//! drop the connection.

use std::{error::Error, io, time::Duration};

use assay_liveness::LEASE;
use rustls::AlertDescription;

/// It is offered after [`ALPN`](crate::ALPN), and never chosen.
pub(crate) const CAN_WAIT: &[u8] = b"assay/can-wait";
/// A TLS record with the fatal alert `access_denied`.
pub(crate) const ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 49];
/// A million callers then make about 3,000 tries a second.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// How long to stay away, if [`ALERT`] is why a dial has failed.
pub(crate) fn pause_after(failure: &(dyn Error + 'static)) -> Option<Duration> {
    let cause: &rustls::Error = failure.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref()?;
    let is_shed = *cause == rustls::Error::AlertReceived(AlertDescription::AccessDenied);
    is_shed.then(|| rand::random_range(2 * LEASE..PAUSE_MAX))
}
