//! Which other notaries this one watches when it has no business with them.
//!
//! The notaries form a ring, in the order of their keys. Each watches its nearest sound neighbours, so all are watched by several,
//! and one more in turn, so a fault between any two is found in the end. Whoever finds a fault that way *sweeps*: it pings every
//! notary once. That tells the others who is silent, and shows whether the grid is split. `journal/many-notaries.md` has the costs.

use std::collections::BTreeSet;

use futures::future::join_all;
use tokio::time::sleep;

use crate::{Store, Withdrawal, health::ShareState, params::PING_EVERY, presence::ONE_WAY_AFTER_PINGS};

/// In a grid of up to seven, each watches all.
const NEIGHBOURS_EACH_WAY: usize = 3;
/// Time enough to find that it cannot connect to us.
const PINGS_PER_TURN: u32 = ONE_WAY_AFTER_PINGS + 2;
/// Each may need a handshake, at both ends and both ways. That is a tenth of a core, and 400 notaries take 5 s.
const SWEPT_AT_ONCE: usize = 64;

/// What a sweep would tell the others, or find out about.
#[derive(Default)]
struct Findings {
    /// The watched notaries that are silent, or cannot connect to us.
    faulty: BTreeSet<usize>,
    /// What the others read in our answers to their pings: whether we are full, and whether we have given way.
    own_state: [bool; 2],
}

impl Store {
    /// It never returns.
    pub(crate) async fn keep_watching(&self) {
        let pinging = join_all(self.peers.iter().map(|peer| self.ping_as_needed(peer)));
        tokio::join!(pinging, self.keep_choosing_whom_to_watch());
    }

    async fn keep_choosing_whom_to_watch(&self) {
        let mut ring: Vec<_> = self.peers.iter().map(|peer| (peer.id(), &peer.presence)).collect();
        ring.sort_by_key(|&(id, _)| (id < self.me, id));
        let is_faulty = |&at: &usize| ring[at].1.is_silent() || ring[at].1.is_one_way();
        let neighbours = |order: &mut dyn Iterator<Item = usize>| {
            let mut sound = 0;
            let is_near = |at: &usize| {
                let is_near = sound < NEIGHBOURS_EACH_WAY;
                sound += usize::from(!is_faulty(at));
                is_near
            };
            Vec::from_iter(order.take_while(is_near))
        };
        let mut turns = (0..ring.len()).cycle().skip(ring.len() / 2);
        let (mut in_turn, mut known) = (None, Findings::default());
        let (mut sweep, mut unswept) = ((0..ring.len()).cycle(), 0);
        for tick in (0..PINGS_PER_TURN).cycle() {
            let mut watched = neighbours(&mut (0..ring.len()));
            watched.extend(neighbours(&mut (0..ring.len()).rev()));
            if tick == 0 {
                in_turn = turns.by_ref().take(ring.len()).find(|at| !watched.contains(at) && !is_faulty(at));
            }
            watched.extend(in_turn);
            let is_undialled = self.withdrawal() == Some(Withdrawal::Undialled);
            let found = Findings {
                faulty: watched.iter().copied().filter(is_faulty).collect(),
                own_state: [self.share_state() == ShareState::Full, is_undialled],
            };
            if !found.faulty.is_subset(&known.faulty) || found.own_state != known.own_state {
                unswept = ring.len();
            }
            known = found;
            let swept = unswept.min(SWEPT_AT_ONCE);
            unswept -= swept;
            watched.into_iter().chain(sweep.by_ref().take(swept)).for_each(|at| ring[at].1.doubt());
            sleep(PING_EVERY).await;
        }
    }
}
