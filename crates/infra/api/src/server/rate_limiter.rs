//! A limit on how often strangers may make a server work: for each address, and in all.
//!
//! Refusing costs about as much as answering from a cache, so quick refusals would only let a flood go faster.
//! Whoever is over the limit is therefore held for a second. A server has a bounded number of connections, and each
//! does one thing at a time, so that bounds the rate of everything over the limit too.

use std::{collections::HashMap, net::IpAddr, sync::Mutex, time::Duration};

use assay_protocol::network_of;
use tokio::time::{Instant, sleep};

const WINDOW: Duration = Duration::from_secs(1);
/// The public page takes 7 requests to load, and the dashboard about twice that.
const PER_ADDRESS_MAX: u32 = 100;
/// Enough for 25,000 open pages, which each ask every 30 s. It also bounds the table of addresses.
const TOTAL_MAX: u32 = 2000;

/// A fixed-window rate limiter: 100 a second for each address, and 2,000 in all.
#[derive(Default)]
pub struct RateLimiter(Mutex<Window>);

impl RateLimiter {
    /// Returns true at once if `address` is within the limits. Otherwise it returns false, after a second.
    pub async fn admit_or_delay(&self, address: IpAddr) -> bool {
        let is_admitted = self.0.lock().unwrap().admit(address);
        if !is_admitted {
            sleep(WINDOW).await;
        }
        is_admitted
    }
}

/// Counts those that were admitted in one fixed window of time.
struct Window {
    began: Instant,
    by_address: HashMap<IpAddr, u32>,
    total: u32,
}

impl Default for Window {
    fn default() -> Self {
        Self { began: Instant::now(), by_address: HashMap::new(), total: 0 }
    }
}

impl Window {
    fn admit(&mut self, address: IpAddr) -> bool {
        if self.began.elapsed() >= WINDOW {
            *self = Self::default();
        }
        if self.total >= TOTAL_MAX {
            return false;
        }
        let count = self.by_address.entry(network_of(address)).or_default();
        if *count >= PER_ADDRESS_MAX {
            return false;
        }
        *count += 1;
        self.total += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_address_uses_up_only_its_own_rate_and_many_cannot_pass_the_total() {
        let mut window = Window::default();
        let mut flood = |addresses: std::ops::Range<u32>| {
            let requests = addresses.flat_map(|address| [Ipv4Addr::from_bits(address); 3000]);
            requests.filter(|&address| window.admit(address.into())).count() as u32
        };
        assert_eq!([flood(0..1), flood(0..1), flood(1..2)], [PER_ADDRESS_MAX, 0, PER_ADDRESS_MAX]);
        assert_eq!(flood(2..100), TOTAL_MAX - 2 * PER_ADDRESS_MAX);
        tokio::time::advance(WINDOW).await;
        assert_eq!(flood(0..1), PER_ADDRESS_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn only_those_over_the_limit_are_delayed() {
        let (limiter, address, began) = (RateLimiter::default(), Ipv4Addr::LOCALHOST.into(), Instant::now());
        for _ in 0..PER_ADDRESS_MAX {
            assert!(limiter.admit_or_delay(address).await);
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!((limiter.admit_or_delay(address).await, began.elapsed()), (false, WINDOW));
    }
}
