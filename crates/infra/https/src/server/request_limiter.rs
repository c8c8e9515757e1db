//! A limit on how often strangers may make a server work: for each address, and in all.
//!
//! Refusing costs about as much as answering from a cache, so quick refusals would only let a flood go faster.
//! Whoever is over the limit is therefore held for a second. A server has a bounded number of connections, and each
//! does one thing at a time, so that bounds the rate of everything over the limit too.

use std::{collections::HashMap, net::IpAddr, sync::Mutex};

use assay_limits::TokenBucket;
use assay_protocol::network_of;
use tokio::time::{Instant, sleep};

use crate::params::OVER_LIMIT_DELAY;

/// The public page takes 7 requests to load, and the dashboard about twice that.
const PER_ADDRESS_MAX: u32 = 100;
/// Enough for 25,000 open pages, which each ask every 30 s. It also bounds the table of addresses.
const TOTAL_MAX: u32 = 2000;

/// What one address may take of the reserve: the connections of an upload at once, and then a few a second. So it
/// takes 500 addresses to keep the reserve empty.
const RESERVE_SHARE: Share = Share { per_second: 4, at_once: 32 };

/// Admits 100 requests a second from each address, and 2,000 in all.
#[derive(Default)]
pub struct RequestLimiter {
    buckets: Mutex<TokenBuckets>,
    reserve: Option<Mutex<TokenBuckets>>,
}

#[derive(Clone, Copy)]
struct Share {
    per_second: u32,
    at_once: u32,
}

impl RequestLimiter {
    /// For handshakes, which come before any token. Twenty addresses can use up the total, so this has as much again,
    /// of which each address gets only a little.
    pub fn with_reserve() -> Self {
        Self {
            reserve: Some(TokenBuckets { share: RESERVE_SHARE, ..Default::default() }.into()),
            ..Self::default()
        }
    }

    /// Returns true at once if `address` is within the limits. Otherwise it returns false, after a second.
    pub async fn admit_or_delay(&self, address: IpAddr) -> bool {
        let is_admitted = self.admit(address);
        if !is_admitted {
            sleep(OVER_LIMIT_DELAY).await;
        }
        is_admitted
    }

    fn admit(&self, address: IpAddr) -> bool {
        let mut buckets = self.buckets.lock().unwrap();
        match &self.reserve {
            Some(reserve) if buckets.total.balance() < 1.0 => reserve.lock().unwrap().admit(address),
            _ => buckets.admit(address),
        }
    }
}

struct TokenBuckets {
    total: TokenBucket,
    share: Share,
    /// Only addresses that were admitted in the last few seconds, since full buckets are forgotten.
    by_address: HashMap<IpAddr, TokenBucket>,
    swept: Instant,
}

impl Default for TokenBuckets {
    fn default() -> Self {
        let share = Share { per_second: PER_ADDRESS_MAX, at_once: PER_ADDRESS_MAX };
        Self { total: per_second(TOTAL_MAX), share, by_address: HashMap::new(), swept: Instant::now() }
    }
}

impl TokenBuckets {
    fn admit(&mut self, address: IpAddr) -> bool {
        if self.swept.elapsed() >= OVER_LIMIT_DELAY {
            self.by_address.retain(|_, bucket| !bucket.is_full());
            self.swept = Instant::now();
        }
        if self.total.balance() < 1.0 {
            return false;
        }
        let full = || TokenBucket::new(self.share.per_second.into(), self.share.at_once.into());
        let own = self.by_address.entry(network_of(address)).or_insert_with(full);
        if own.balance() < 1.0 {
            return false;
        }
        own.spend(1.0);
        self.total.spend(1.0);
        true
    }
}

fn per_second(requests: u32) -> TokenBucket {
    TokenBucket::new(requests.into(), requests.into())
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Duration};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_address_uses_up_only_its_own_rate_and_many_cannot_pass_the_total() {
        let mut buckets = TokenBuckets::default();
        let mut flood = |addresses: std::ops::Range<u32>| {
            let requests = addresses.flat_map(|address| [Ipv4Addr::from_bits(address); 3000]);
            requests.filter(|&address| buckets.admit(address.into())).count() as u32
        };
        assert_eq!([flood(0..1), flood(0..1), flood(1..2)], [PER_ADDRESS_MAX, 0, PER_ADDRESS_MAX]);
        assert_eq!(flood(2..100), TOTAL_MAX - 2 * PER_ADDRESS_MAX);
        tokio::time::advance(OVER_LIMIT_DELAY).await;
        assert_eq!(flood(0..1), PER_ADDRESS_MAX);
        assert_eq!(buckets.by_address.len(), 1, "idle addresses are forgotten");
    }

    #[tokio::test(start_paused = true)]
    async fn hundreds_of_addresses_delay_no_handshake_of_another() {
        let limiter = RequestLimiter::with_reserve();
        let mut admitted = 0;
        for _ in 0..10 {
            tokio::time::advance(OVER_LIMIT_DELAY).await;
            let flood = (0..200).flat_map(|address| [Ipv4Addr::from_bits(address); 200]);
            admitted = flood.filter(|&address| limiter.admit(address.into())).count() as u32;
        }
        assert!(admitted <= 2 * TOTAL_MAX);
        assert!((0..16).all(|_| limiter.admit(Ipv4Addr::LOCALHOST.into())));
    }

    #[tokio::test(start_paused = true)]
    async fn only_those_over_the_limit_are_delayed() {
        let (limiter, address, began) =
            (RequestLimiter::default(), Ipv4Addr::LOCALHOST.into(), Instant::now());
        for _ in 0..PER_ADDRESS_MAX {
            assert!(limiter.admit_or_delay(address).await);
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!((limiter.admit_or_delay(address).await, began.elapsed()), (false, OVER_LIMIT_DELAY));
    }
}
