//! Loopback ports that stay ours for a cluster's whole life, also while a node is down.
//!
//! Asking the kernel for a free port and passing it on races with every other lab, and with every outgoing
//! connection. So labs share out blocks below the ephemeral range instead. Whoever listens on a block's first
//! port owns the block, and the claim ends with its process.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};

/// Linux hands out ephemeral ports from 32768.
const PORTS: Range<u16> = 12_032..32_768;
const BLOCK: u16 = 64;

pub struct Ports {
    _claim: TcpListener,
    unused: Range<u16>,
}

impl Ports {
    pub fn claim() -> Result<Self> {
        let firsts = PORTS.step_by(BLOCK.into());
        // Starting at random keeps a new cluster away from the last one's clients, which may still be retrying.
        let skip = rand::random_range(0..firsts.len());
        let mut firsts = firsts.clone().cycle().skip(skip).take(firsts.len());
        firsts.find_map(Self::claim_from).context("no block of loopback ports is free; stop some labs")
    }

    fn claim_from(first: u16) -> Option<Self> {
        let claim = TcpListener::bind(loopback(first)).ok()?;
        let unused = first + 1..first + BLOCK;
        unused.clone().all(is_free).then_some(Self { _claim: claim, unused })
    }

    /// The first of so many in a row.
    pub fn take(&mut self, count: u16) -> Result<SocketAddr> {
        let first = self.unused.start;
        self.unused
            .nth(usize::from(count) - 1)
            .context("a lab has too few ports for so many trusted nodes")?;
        Ok(loopback(first))
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn is_free(port: u16) -> bool {
    TcpListener::bind(loopback(port)).is_ok() && UdpSocket::bind(loopback(port)).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_block_whose_ports_are_idle_is_not_handed_out_again() {
        // Sixty random draws from 324 blocks would repeat one 996 times in 1,000.
        let mut claims: Vec<_> = (0..60).map(|_| Ports::claim().unwrap()).collect();
        let firsts: BTreeSet<_> = claims.iter_mut().map(|ports| ports.take(1).unwrap()).collect();
        assert_eq!(firsts.len(), claims.len());
    }
}
