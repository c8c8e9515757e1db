//! Cuts between real sockets. Each pretended node is a process that only holds its sockets, so that `/proc` shows them.

#[path = "../../../../nodes/assay/tests/support/skip.rs"]
mod skip;

use std::{
    io::{Read, Write},
    iter,
    net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket},
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    sched::{CloneFlags, unshare},
    unistd::{Gid, setfsgid},
};
use tokio::process::Child;

use super::*;

/// How long a packet that should be dropped is waited for. On loopback one arrives at once.
const MOMENT: Duration = Duration::from_millis(100);
const AGES: Duration = Duration::from_secs(60);

struct Pretended {
    tag: Tag,
    listener: TcpListener,
    udp: UdpSocket,
    /// Its end of each connection, and whom that is with.
    streams: Vec<(Tag, TcpStream)>,
}

/// Sockets that are opened meanwhile count as those of this group.
fn as_group<T>(tag: Tag, open: impl FnOnce() -> T) -> T {
    let before = setfsgid(Gid::from_raw(tag));
    let opened = open();
    setfsgid(before);
    opened
}

struct Scene {
    network: Network,
    /// The last is a client.
    nodes: Vec<Pretended>,
    _holders: Vec<Child>,
}

impl Scene {
    /// Three nodes and a client, with two open connections between any two nodes, and one from the client to each.
    async fn new() -> Option<Self> {
        if unshare(CloneFlags::CLONE_NEWNET).is_err()
            || output(Command::new("sh").args(["-c", SET_UP])).await.is_err()
        {
            skip::skip("root, network namespaces and nftables");
            return None;
        }
        let network = Network::here();
        let members =
            [network.enrol().await, network.enrol().await, network.enrol().await].map(Result::unwrap);
        let pretend = |tag| {
            let (listener, udp) =
                as_group(tag, || (TcpListener::bind("127.0.0.1:0"), UdpSocket::bind("127.0.0.1:0")));
            Pretended { tag, listener: listener.unwrap(), udp: udp.unwrap(), streams: Vec::new() }
        };
        let mut nodes: Vec<_> = members.iter().map(|member| member.tag).chain([0]).map(pretend).collect();
        for (from, to) in (0..4).flat_map(|from| (0..3).map(move |to| (from, to))).filter(|(a, b)| a != b) {
            let (near, far) = nodes[from].dial(&nodes[to], AGES).unwrap();
            let tags = (nodes[from].tag, nodes[to].tag);
            nodes[from].streams.push((tags.1, near));
            nodes[to].streams.push((tags.0, far));
        }
        let hold = |(node, member): (&Pretended, &Member)| {
            let streams = node.streams.iter().map(|(_, stream)| OwnedFd::from(stream.try_clone().unwrap()));
            let listening = [node.listener.try_clone().unwrap().into(), node.udp.try_clone().unwrap().into()];
            let inherited: Vec<OwnedFd> =
                streams.chain(listening).map(|it| nix::unistd::dup(it).unwrap()).collect();
            let holder = Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
            drop(inherited);
            member.pid.set(holder.id());
            holder
        };
        let _holders = nodes.iter().zip(&members).map(hold).collect();
        Some(Self { network, nodes, _holders })
    }

    fn rule(&self, from: &[usize], to: &[usize]) -> DropRule {
        let tags = |nodes: &[usize]| nodes.iter().map(|&node| self.nodes[node].tag).collect();
        DropRule { from: tags(from), to: tags(to), percent: 100 }
    }

    /// Asserts what becomes of a datagram, and of a byte in each connection that is open.
    fn assert_arrives(&self, from: usize, to: usize, arrives: bool) {
        let (sender, receiver) = (&self.nodes[from], &self.nodes[to]);
        let patience = Some(if arrives { AGES } else { MOMENT });
        if sender.tag != 0 && receiver.tag != 0 {
            sender.udp.send_to(b"!", receiver.udp.local_addr().unwrap()).unwrap();
            receiver.udp.set_read_timeout(patience).unwrap();
            assert_eq!(receiver.udp.recv(&mut [0]).is_ok(), arrives, "a datagram from {from} to {to}");
        }
        for (mut near, mut far) in sender.streams_with(receiver).zip(receiver.streams_with(sender)) {
            near.write_all(b"!").unwrap();
            far.set_read_timeout(patience).unwrap();
            assert_eq!(far.read(&mut [0]).is_ok(), arrives, "a byte from {from} to {to}");
        }
    }
}

impl Pretended {
    fn dial(&self, other: &Self, patience: Duration) -> Option<(TcpStream, TcpStream)> {
        let address = other.listener.local_addr().unwrap();
        let near = as_group(self.tag, || TcpStream::connect_timeout(&address, patience)).ok()?;
        Some((near, as_group(other.tag, || other.listener.accept()).unwrap().0))
    }

    fn streams_with(&self, other: &Self) -> impl Iterator<Item = &TcpStream> {
        self.streams.iter().filter(|(tag, _)| *tag == other.tag).map(|(_, stream)| stream)
    }
}

/// One test, because a process that another test started would inherit these sockets too.
#[tokio::test]
async fn a_cut_stops_tcp_and_udp_between_its_nodes_and_nothing_else_and_one_that_leaks_is_noticed() {
    const CLIENT: usize = 3;
    let isolated: &[(&[usize], &[usize])] = &[(&[0], &[]), (&[], &[0])];
    let cuts_and_what_they_stop = [
        (isolated, vec![(0, 1), (0, 2), (1, 0), (2, 0)]),
        (&[(&[0], &[])], vec![(0, 1), (0, 2)]),
        (&[(&[], &[0])], vec![(1, 0), (2, 0)]),
        (&[(&[0], &[1])], vec![(0, 1)]),
        (&[(&[0, 1], &[]), (&[], &[0, 1])], vec![(0, 2), (1, 2), (2, 0), (2, 1)]),
    ];
    for (sides, stopped) in cuts_and_what_they_stop {
        let Some(scene) = Scene::new().await else { return };
        let rules: Vec<_> = sides.iter().map(|(from, to)| scene.rule(from, to)).collect();
        let cut = scene.network.cut(&rules).await.unwrap();
        for (from, to) in
            (0..=CLIENT).flat_map(|from| (0..=CLIENT).map(move |to| (from, to))).filter(|(a, b)| a != b)
        {
            scene.assert_arrives(from, to, !stopped.contains(&(from, to)));
            let can_dial = !stopped.contains(&(from, to)) && !stopped.contains(&(to, from));
            if to != CLIENT {
                let dialled = scene.nodes[from].dial(&scene.nodes[to], if can_dial { AGES } else { MOMENT });
                assert_eq!(dialled.is_some(), can_dial, "a new connection from {from} to {to}");
            }
        }
        cut.heal().await.unwrap();
    }

    for protocol in ["tcp", "udp"] {
        let Some(scene) = Scene::new().await else { return };
        let cut = scene.network.cut(&[scene.rule(&[0], &[1])]).await.unwrap();
        nft(&format!("insert rule {} dropping meta l4proto {protocol} return", cut.table)).await.unwrap();
        let [sender, receiver, ..] = &scene.nodes[..] else { unreachable!() };
        sender.udp.send_to(b"!", receiver.udp.local_addr().unwrap()).unwrap();
        sender.streams_with(receiver).for_each(|mut stream| stream.write_all(b"!").unwrap());
        assert!(cut.heal().await.is_err(), "a cut that lets {protocol} through went unnoticed");
    }
}

#[tokio::test]
async fn a_packet_that_is_on_its_way_as_a_cut_begins_is_not_taken_for_a_leak() {
    let Some(scene) = Scene::new().await else { return };
    let (to, is_over) = (scene.nodes[1].udp.local_addr().unwrap(), Arc::new(AtomicBool::new(false)));
    for _ in 0..4 {
        let (from, is_over) = (scene.nodes[0].udp.try_clone().unwrap(), is_over.clone());
        thread::spawn(move || {
            while !is_over.load(Relaxed) {
                from.send_to(b"!", to).unwrap();
            }
        });
    }
    let mut leaks = Vec::new();
    for _ in 0..60 {
        leaks.extend(scene.network.cut(&[scene.rule(&[0], &[1])]).await.unwrap().heal().await.err());
    }
    is_over.store(true, Relaxed);
    assert!(leaks.is_empty(), "{leaks:?}");
}

/// The two halves of a connection's mark are written on different cores, and only once. So many connections are tried.
#[tokio::test]
async fn a_cut_holds_while_several_threads_send_a_connections_first_packets() {
    const CONNECTIONS: u32 = 50_000;
    const PACKETS_EACH: u32 = 8;
    let Some(scene) = Scene::new().await else { return };
    let cut = scene.network.cut(&[scene.rule(&[0], &[1])]).await.unwrap();
    let (from, port) = (&scene.nodes[0].udp, scene.nodes[1].udp.local_addr().unwrap().port());
    let sent = AtomicU32::new(0);
    let send = || {
        let connections = iter::repeat_with(|| sent.fetch_add(1, Relaxed) / PACKETS_EACH);
        for connection in connections.take_while(|&connection| connection < CONNECTIONS) {
            let on_loopback = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + connection);
            from.send_to(b"!", (on_loopback, port)).unwrap();
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(send)));
    cut.heal().await.unwrap();
}

#[tokio::test]
async fn a_slow_line_holds_back_what_its_node_sends_and_receives_and_nothing_else() {
    const KBIT: u32 = 2000;
    const BYTES: usize = 250_000;
    let Some(scene) = Scene::new().await else { return };
    for (from, to, is_slow) in [(0, 1, true), (1, 0, true), (3, 0, true), (0, 3, true), (1, 2, false)] {
        let Some(throttle) = scene.network.throttle(scene.nodes[0].tag, KBIT).await.unwrap() else {
            return skip::skip("`tc`, and a kernel with HTB");
        };
        let (sender, receiver) = (&scene.nodes[from], &scene.nodes[to]);
        let (mut near, mut far) =
            sender.streams_with(receiver).zip(receiver.streams_with(sender)).next().unwrap();
        // A node is known by what it has sent.
        far.write_all(b"!").and_then(|()| near.read_exact(&mut [0])).unwrap();
        let began = Instant::now();
        thread::scope(|scope| {
            scope.spawn(move || near.write_all(&vec![0; BYTES]).unwrap());
            far.read_exact(&mut vec![0; BYTES]).unwrap();
        });
        let (took, carried) = (began.elapsed(), throttle.heal().await.unwrap());
        // A second's worth, less the last packet, which is paid for after it has left.
        assert!(!is_slow || took > Duration::from_millis(700), "from {from} to {to} in {took:?}");
        assert_eq!(carried >= BYTES as u64, is_slow, "{carried} bytes from {from} to {to}");
    }
}

impl Scene {
    /// Cuts node 0 off, and resets its connections. Returns the port of one that it had dialled to node 1, and that node's end.
    async fn isolate_and_reset(&mut self) -> (PacketFilter, u16, TcpStream) {
        // A socket that is closed with a byte unread is gone at once.
        let mut streams = self.nodes.iter().flat_map(|node| &node.streams).map(|(_, stream)| stream);
        streams.try_for_each(|mut stream| stream.write_all(b"!")).unwrap();
        let cut = self.network.cut(&[self.rule(&[0], &[]), self.rule(&[], &[0])]).await.unwrap();
        for holder in &mut self._holders {
            holder.kill().await.unwrap();
        }
        self.nodes[0].streams.clear();
        let (_, far) = self.nodes[1].streams.remove(0);
        (cut, far.peer_addr().unwrap().port(), far)
    }
}

#[tokio::test]
async fn a_client_cannot_take_the_ports_of_a_connection_that_ends_during_a_cut() {
    let Some(mut scene) = Scene::new().await else { return };
    let (cut, port, far) = scene.isolate_and_reset().await;
    drop(far);
    fs::write("/proc/sys/net/ipv4/ip_local_port_range", format!("{port} {port}")).unwrap();
    if let Some((mut near, mut far)) = scene.nodes[3].dial(&scene.nodes[1], AGES) {
        near.write_all(b"?").and_then(|()| far.write_all(b"!")).unwrap();
    }
    cut.heal().await.unwrap();
}

#[tokio::test]
async fn a_cut_still_knows_a_connection_long_after_one_end_has_reset_it() {
    /// By default, the kernel forgets it after ten seconds.
    const LONG: Duration = Duration::from_secs(12);
    let Some(mut scene) = Scene::new().await else { return };
    let (cut, _, mut far) = scene.isolate_and_reset().await;
    tokio::time::sleep(LONG).await;
    far.write_all(b"!").unwrap();
    cut.heal().await.unwrap();
}
