//! Loopback ports that stay a node's own until its test's process ends, also before it starts and while it is down.

use std::{
    io,
    net::{SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    process::{Child, Command},
    sync::Mutex,
};

/// Below the lab's, and below those that the system hands out.
const PORTS: Range<u16> = 2000..12_000;

/// Whoever listens on the port before a node's owns it, in this process or any other.
static CLAIMS: Mutex<Vec<TcpListener>> = Mutex::new(Vec::new());

/// An address that no other test is given, in this process or any other. The UDP port after it is the node's too.
pub fn free_address() -> SocketAddr {
    let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let is_free = |port| UdpSocket::bind(at(port)).is_ok() && TcpListener::bind(at(port)).is_ok();
    let claim = |port| {
        let claim = TcpListener::bind(at(port)).ok()?;
        (is_free(port + 1) && is_free(port + 2)).then_some((claim, at(port + 1)))
    };
    let mut claims = CLAIMS.lock().unwrap();
    let (claim, address) = PORTS.step_by(3).find_map(claim).expect("no port is free");
    claims.push(claim);
    address
}

/// Until a new process runs its program, it holds all our sockets and locks. So none starts while a port is probed.
pub fn spawn(command: &mut Command) -> io::Result<Child> {
    let _claims = CLAIMS.lock().unwrap();
    command.spawn()
}

/// Returns once no new process holds what was closed before this call.
pub fn await_spawns() {
    drop(CLAIMS.lock().unwrap());
}

#[test]
fn an_address_that_is_not_yet_bound_is_not_handed_out_again() {
    // Three hundred random draws from 28,000 ports would come within one of each other 99 times in 100.
    let ports = (0..300).map(|_| free_address().port()).flat_map(|port| [port, port + 1]);
    assert_eq!(ports.collect::<std::collections::BTreeSet<_>>().len(), 600);
}
