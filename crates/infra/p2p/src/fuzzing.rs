//! The entry point for fuzzing.

use std::{
    net::SocketAddr,
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use assay_commitment::SecretKey;
use assay_protocol::Handle;

use crate::{
    introducer::Desk,
    signal::{Body, Signal},
};

/// The only two addresses that have said hello to the introducer of [`introduce`].
static WORKERS: LazyLock<[SocketAddr; 2]> =
    LazyLock::new(|| ["198.51.100.1:7000", "[2001:db8::1]:7000"].map(|address| address.parse().unwrap()));

fn answer(from: SocketAddr, datagram: &[u8]) -> Option<(SocketAddr, Signal)> {
    let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 31);
    Desk::new(&SecretKey::from_bytes([1; 32])).answer(from, datagram, now, Duration::ZERO)
}

/// Gives an introducer one datagram, and panics if its answer could hurt a stranger. Returns whether it is a signal.
pub fn introduce(datagram: &[u8]) -> bool {
    if let Some((to, reply)) = answer(WORKERS[0], datagram) {
        assert!(WORKERS.contains(&to), "the introducer sent to {to}");
        assert!(reply.encode().len() < datagram.len(), "the introducer amplifies");
    }
    let signal = Signal::decode(datagram);
    assert_eq!(signal.and_then(|signal| Signal::decode(&signal.encode())), signal);
    signal.is_some()
}

/// An honest signal of each kind, for [`introduce`].
pub fn signals() -> Vec<Vec<u8>> {
    let encode = |body| Signal::new([7; 8], body).encode();
    let seen = WORKERS.map(|worker| answer(worker, &encode(Body::Hello(None))).unwrap().1.body);
    let [Body::Seen { pass, .. }, Body::Seen { address, pass: theirs, .. }] = seen else { unreachable!() };
    let callee = Handle { introducer: address, address, expires: theirs.expires, tag: theirs.tag };
    let bodies = [
        Body::Hello(Some(pass)),
        seen[1],
        Body::Check(pass),
        Body::Checked,
        Body::Knock(SecretKey::from_bytes([2; 32]).id()),
        Body::Call { pass, callee },
        Body::Called { password: theirs.password, caller: address },
        Body::Here(pass.tag),
    ];
    bodies.map(encode).into()
}
