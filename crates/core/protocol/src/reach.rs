//! Which workers can connect to which.
//!
//! Nearly every volunteer's PC is behind a NAT. Whether two of them can connect depends on the kinds of their NATs, and
//! not on luck. So each worker learns its kind when it joins, and the scheduler places tasks around those that cannot
//! reach each other. The kinds do not tell all: two homes behind one carrier's NAT may be unable to connect. A reader that cannot
//! dial a holder asks it through a notary.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// A worker says hello to this many introducers: those of the roster's first notaries, so that any two workers share them.
pub const INTRODUCERS_MAX: usize = 3;

/// How well other workers can reach a worker, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// Anybody can dial it: it has a public address, or its router forwards its port.
    #[default]
    Open,
    /// Its NAT or firewall drops what it did not ask for, but shows the same port to everybody. So a hole can be punched.
    Punchable,
    /// Its NAT is symmetric: it shows another port to each destination, which nobody can foresee.
    Hard,
    /// It cannot use UDP at all.
    None,
}

impl Reach {
    /// Every kind, from best to worst.
    pub const ALL: [Self; 4] = [Self::Open, Self::Punchable, Self::Hard, Self::None];

    /// Whether it can connect to others of its own kind, and so to every other worker of which that is true.
    pub fn is_connectable(self) -> bool {
        can_connect(self, self)
    }
}

/// Whether two workers can open a connection. It does not matter which of them wants to.
pub fn can_connect(a: Reach, b: Reach) -> bool {
    match (a.min(b), a.max(b)) {
        (_, Reach::None) => false,
        (Reach::Open, _) => true,
        (_, worse) => worse == Reach::Punchable,
    }
}

/// An introducer's word that a worker has lately said hello from an address. Whoever has it can ask that introducer to
/// call the worker, so that it opens its NAT for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Handle {
    /// The only one that can check it.
    pub introducer: SocketAddr,
    /// The worker's address, as that introducer sees it.
    pub address: SocketAddr,
    /// In minutes since 1970, by the introducer's clock.
    pub expires: u32,
    /// The introducer's keyed hash of the address and the expiry.
    pub tag: [u8; 8],
}

#[cfg(test)]
mod tests {
    use super::{Reach::*, *};

    #[test]
    fn a_hard_nat_needs_an_open_partner() {
        let kinds = [Open, Punchable, Hard, None];
        let table = kinds.map(|a| kinds.map(|b| u8::from(can_connect(a, b))));
        assert_eq!(table, [[1, 1, 1, 0], [1, 1, 0, 0], [1, 0, 0, 0], [0, 0, 0, 0]]);
    }
}
