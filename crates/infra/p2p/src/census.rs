//! The bound on all the incoming connections that QUIC has in memory, from their first packet until it forgets them.
//!
//! A connection that is closed leaves its slot at once, but QUIC keeps its 45 kB for three probe timeouts (RFC 9000, 10.2). Those
//! follow from the round trip, which a caller can stretch to many seconds. Nothing can evict such a connection, so room is kept
//! in advance: an origin gets another only while it has fewer than are free. Once none is free, each further origin gets one
//! from a reserve. So to keep a new address out, an attacker still needs as many origins as a listener has connections.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use assay_limits::Origin;
use quinn::{ServerConfig, TimeSource};

pub(crate) struct Census {
    shared: usize,
    reserve: usize,
    config: ServerConfig,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    all: usize,
    /// An origin that has none has no entry.
    by_origin: HashMap<Origin, usize>,
}

/// One connection's place in the counts, until this is dropped.
struct Entry(Arc<Mutex<Counts>>, Origin);

impl Census {
    pub fn new(config: ServerConfig, shared: usize, reserve: usize) -> Self {
        Self { shared, reserve, config, counts: Arc::default() }
    }

    /// The settings with which to accept a connection from `origin`, if there is room. It is counted for as long as they live.
    pub fn admit(&self, origin: Origin) -> Option<Arc<ServerConfig>> {
        let mut counts = self.counts.lock().unwrap();
        let limit = match counts.by_origin.get(&origin) {
            Some(&own) => self.shared.saturating_sub(own),
            None => self.shared + self.reserve,
        };
        if counts.all >= limit {
            return None;
        }
        counts.all += 1;
        *counts.by_origin.entry(origin).or_default() += 1;
        let mut config = self.config.clone();
        config.time_source(Arc::new(Entry(self.counts.clone(), origin)));
        Some(Arc::new(config))
    }
}

/// quinn does not say when it forgets a connection, but it keeps the connection's clock until then.
impl TimeSource for Entry {
    fn now(&self) -> SystemTime {
        SystemTime::now()
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut counts = self.0.lock().unwrap();
        counts.all -= 1;
        if let Some(count @ 2..) = counts.by_origin.remove(&self.1) {
            counts.by_origin.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use assay_commitment::SecretKey;
    use assay_https::tls::Identity;

    use super::*;

    #[test]
    fn only_more_origins_than_the_reserve_keep_a_new_one_out() {
        let config = crate::quic::server_config(
            &Identity::new(&SecretKey::from_bytes([1; 32])),
            &crate::Config::loopback(),
        );
        let census = Census::new(config, 16, 8);
        let flood = |host: u8| {
            let origin = IpAddr::from([192, 0, 2, host]).into();
            std::iter::from_fn(|| census.admit(origin)).collect()
        };
        let held: Vec<Vec<_>> = (0..14).map(flood).collect();
        assert!(held.iter().map(Vec::len).eq([8, 4, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0]));
        drop(held);
        assert!(census.counts.lock().unwrap().by_origin.is_empty());
    }
}
