//! The small datagrams by which workers find each other. They share a socket with QUIC.
//!
//! ```text
//! to stay reachable   worker -> introducer   Hello    keeps the worker's NAT open for the introducer
//!                     introducer -> worker   Seen     its public address, as a handle, and a password
//!
//! to learn its reach  worker -> introducer   Check
//!                     introducer -> worker   Checked  from a port that the worker has never sent to
//!
//! to connect          caller -> callee       Knock    opens the caller's NAT. Only an open callee receives it
//!                     caller -> introducer   Call     with the callee's handle
//!                     introducer -> callee   Called   with the caller's address
//!                     callee -> caller       Here     opens the callee's NAT. The caller dials where it came from
//! ```
//!
//! A source address can be forged, so no signal draws more than one in reply, and that is always shorter.

use std::{net::SocketAddr, time::Duration};

use assay_commitment::NodeId;
use assay_governor::SeenWaits;
use assay_protocol::Handle;
use serde::{Deserialize, Serialize};

use crate::mac::Tag;

/// Every signal begins with this. A QUIC packet cannot, since it has the second bit set.
const MARK: u8 = 0;
/// A [`Body::Hello`] is padded to this length, which is more than that of any [`Body::Seen`].
const HELLO_BYTES: usize = 72;
/// A wait is sent as one more than its length in these units, and zero says nothing. The longest is a second.
const WAIT_UNIT: Duration = Duration::from_millis(4);

/// A random number that ties an answer to its request, so that only those who saw the request can answer it.
pub(crate) type Nonce = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signal {
    pub nonce: Nonce,
    pub body: Body,
    /// In a `Hello`, the waits that the worker sees. In a `Seen`, those that are the site's. They follow the body as a byte each, which
    /// release 0.8.0 takes for padding.
    #[serde(skip)]
    pub waits: SeenWaits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// With a pass, it is answered even while somebody floods the introducer in the sender's name.
    Hello(Option<Pass>),
    /// `micros` is the introducer's clock when the hello arrived, and `held_micros` how much later it answered. From those a
    /// worker tells how long the queues on its line are.
    Seen {
        address: SocketAddr,
        pass: Pass,
        micros: u64,
        held_micros: u32,
    },
    Check(Pass),
    Checked,
    /// Only the worker with this key answers, since many homes use the same private addresses.
    Knock(NodeId),
    Call {
        pass: Pass,
        callee: Handle,
    },
    /// The callee's password shows that this comes from the introducer.
    Called {
        password: Tag,
        caller: SocketAddr,
    },
    /// Carries the token without which a dial is ignored: see `accept`.
    Here(Tag),
}

/// Shows an introducer that the sender of a signal has lately received one at the same address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    /// As in the sender's [`Handle`], which its peers know too.
    pub expires: u32,
    pub tag: Tag,
    /// Only the sender and the introducer know this.
    pub password: Tag,
}

impl Signal {
    pub fn new(nonce: Nonce, body: Body) -> Self {
        Self { nonce, body, waits: [None; 2] }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![MARK]).expect("a signal always serializes");
        if self.waits != [None; 2] {
            bytes.extend(
                self.waits.map(|it| it.map_or(0, |wait| (wait.div_duration_f64(WAIT_UNIT) + 1.5) as u8)),
            );
        }
        if matches!(self.body, Body::Hello(_)) {
            bytes.resize(HELLO_BYTES, 0);
        }
        bytes
    }

    /// Returns `None` for a QUIC packet, and for rubbish.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (mut signal, rest) = postcard::take_from_bytes::<Self>(datagram.strip_prefix(&[MARK])?).ok()?;
        signal.waits = [0, 1].map(|at| Some(WAIT_UNIT * u32::from(rest.get(at)?.checked_sub(1)?)));
        (!matches!(signal.body, Body::Hello(_)) || datagram.len() >= HELLO_BYTES).then_some(signal)
    }
}
