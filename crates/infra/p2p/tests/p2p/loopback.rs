//! What needs no NAT: keys, limits, restarts and the cost of a pair.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use assay_p2p::{Config, Endpoint};
use assay_protocol::{Peer, Reach};
use futures::{FutureExt, future::join_all};
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};

use crate::{CHILDREN, PATIENCE, fetch, fetch_on, new_key, serve};

fn bind(config: &Config) -> Endpoint {
    Endpoint::bind(config, &new_key()).unwrap()
}

fn holder(config: &Config) -> Endpoint {
    let holder = bind(config);
    tokio::spawn(serve(holder.listen(100)));
    holder
}

#[tokio::test]
async fn each_end_knows_the_other_and_either_opens_streams() {
    let (caller, callee) = (bind(&Config::loopback()), bind(&Config::loopback()));
    let mut listener = callee.listen(1);
    let dialled = caller.connect(&callee.peer()).await.unwrap();
    let accepted = listener.accept().await.unwrap();
    assert_eq!((dialled.remote(), accepted.remote()), (callee.id(), caller.id()));
    accepted.open().await.unwrap().0.write_all(&[7]).await.unwrap();
    assert_eq!(dialled.accept().await.unwrap().1.read_to_end(1).await.unwrap(), [7]);

    let one_too_many = fetch(&caller, &callee.peer(), 1).await.unwrap_err();
    assert!(format!("{one_too_many:?}").contains("too many connections"));
    drop(accepted);
    dialled.closed().await;
    let _dialled = caller.connect(&callee.peer()).await.unwrap();
    listener.accept().await.unwrap();
}

/// The impostor answers knocks for any key.
#[tokio::test]
async fn a_worker_cannot_pass_for_another() {
    let (caller, impostor, wanted) = (bind(&Config::loopback()), holder(&Config::loopback()), new_key().id());
    let front = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let forward = async {
        let (caller, impostors, mut packet) =
            (caller.peer().addresses[0], impostor.peer().addresses[0], [0; 2048]);
        while let Ok((bytes, from)) = front.recv_from(&mut packet).await {
            if let Some(key) = packet[..bytes].last_chunk_mut().filter(|key| *key == wanted.as_bytes()) {
                *key = *impostor.id().as_bytes();
            }
            front.send_to(&packet[..bytes], if from == caller { impostors } else { caller }).await.unwrap();
        }
    };
    let wanted = Peer::open(wanted, vec![front.local_addr().unwrap()]);
    tokio::select! {
        () = forward => unreachable!(),
        dialled = caller.connect(&wanted) => assert!(dialled.unwrap_err().to_string().contains("UnknownIssuer")),
    }
}

#[tokio::test]
async fn a_pair_costs_under_8_kb_beyond_a_piece_of_30() {
    let (config, mut overheads) = (Config::loopback(), Vec::new());
    let (reader, holder) = (bind(&config), holder(&config));
    for _ in 0..5 {
        let before = config.wire.sent();
        fetch(&reader, &holder.peer(), 30_000).await.unwrap();
        sleep(Duration::from_millis(200)).await;
        overheads.push(config.wire.sent() - before - 30_000);
    }
    // A busy machine can only add to it, by packets that are sent twice.
    assert!((4000..8000).contains(overheads.iter().min().unwrap()), "{overheads:?}");
}

/// A ping whose answer is a moment late is sent again, which doubles one connection's bytes. So a few of several may exceed the bound.
#[tokio::test]
async fn a_connection_that_waits_stays_open_for_a_few_bytes_a_second() {
    let idle_bytes = async || {
        let config = Config::loopback();
        let (reader, holder) = (bind(&config), holder(&config));
        let connection = reader.connect(&holder.peer()).await.unwrap();
        fetch_on(&connection, 1).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let before = config.wire.sent();
        sleep(Duration::from_secs(28)).await;
        let bytes = config.wire.sent() - before;
        fetch_on(&connection, 1).await.unwrap();
        bytes
    };
    let each = join_all((0..16).map(|_| idle_bytes())).await;
    let bytes_max = 28 * 20;
    assert!(each.iter().sum::<u64>() < 16 * bytes_max, "{each:?}");
    assert!(each.iter().all(|&bytes| bytes < 2 * bytes_max), "{each:?}");
    assert!(2 * each.iter().filter(|&&bytes| bytes < bytes_max).count() > each.len(), "{each:?}");
}

/// How much QUIC takes, in writes of this length, for a reader that offers a large window and acknowledges nothing.
fn bytes_kept_for_a_frozen_reader(write_bytes: usize, widened_by: usize) -> usize {
    let holders = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let readers = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let holder = holders.block_on(async { bind(&Config::loopback()) });
    let listening = holder.clone();
    let accepting = holders.spawn(async move {
        let connection = listening.listen(1).accept().await.unwrap();
        (connection.accept().await.unwrap().0, connection)
    });
    // The reader's runtime stands still after this.
    let (_reader, (mut reply, connection)) = readers.block_on(async {
        let reader = bind(&Config::loopback());
        let connection = reader.connect(&holder.peer()).await.unwrap();
        connection.widen_receive_window(u64::MAX);
        let mut request = connection.open().await.unwrap();
        request.0.write_all(&[0]).await.unwrap();
        ((reader, request), accepting.await.unwrap())
    });
    drop(connection.widen_send_window(1 << 20));
    let _wider = connection.widen_send_window(widened_by);
    let slice = vec![0; write_bytes];
    std::iter::from_fn(|| reply.write(&slice).now_or_never()).map(Result::unwrap).sum()
}

#[test]
fn a_reader_that_acknowledges_nothing_is_sent_no_more_than_there_is_room_for() {
    for (write_bytes, widened_by) in [(1000, 0), (16 << 10, 0), (1000, 100_000), (1 << 20, 100_000)] {
        assert_eq!(bytes_kept_for_a_frozen_reader(write_bytes, widened_by), (48 << 10) + widened_by);
    }
}

#[tokio::test]
async fn a_worker_that_restarts_resets_its_old_connections() {
    let (reader, key) = (bind(&Config::loopback()), new_key());
    let first_life =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (holder, peer) = {
        let _context = first_life.enter();
        let holder = Endpoint::bind(&Config::loopback(), &key).unwrap();
        tokio::spawn(serve(holder.listen(1)));
        (holder.clone(), holder.peer())
    };
    let connection = reader.connect(&peer).await.unwrap();
    fetch_on(&connection, 1).await.unwrap();
    // Its tasks end before they can send anything, as in a crash.
    let crash = move || {
        drop((first_life, holder));
        drop(CHILDREN.write());
    };
    tokio::task::spawn_blocking(crash).await.unwrap();

    let _holder = Endpoint::bind(&Config::at(peer.addresses[0]), &key).unwrap();
    let why = fetch_on(&connection, 1).await.unwrap_err();
    assert!(format!("{why:?}").contains("Reset"), "{why:?}");
}

#[tokio::test]
async fn one_address_cannot_keep_others_out_with_half_open_handshakes() {
    let (reader, victim) =
        (bind(&Config::loopback()), bind(&Config { handshakes_max: 8, ..Config::loopback() }));
    let (mut listener, peer) = (victim.listen(100), victim.peer());
    let dial_through_it = async {
        while listener.dials_ignored() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        for _ in 0..20 {
            let _connection = reader.connect(&peer).await.unwrap();
            assert_eq!(listener.accept().await.unwrap().remote(), reader.id());
        }
    };
    tokio::select! {
        () = half_open_flood(victim.peer(), 50) => unreachable!(),
        done = timeout(PATIENCE, dial_through_it) => done.unwrap(),
    }
}

/// The attacker's source address. It is on loopback, but is not the one that the test's other nodes share.
const ATTACKER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Keeps `dials` handshakes with `victim` half open, until the future is dropped.
async fn half_open_flood(victim: Peer, dials: usize) {
    let endpoint = bind(&Config::loopback());
    let filter = UdpSocket::bind((ATTACKER, 0)).await.unwrap();
    let filtered = Peer::open(victim.id, vec![filter.local_addr().unwrap()]);
    let dial = async |_| while endpoint.connect(&filtered).await.is_err() {};
    let forwarding = forward_only_signals(&filter, endpoint.peer().addresses[0], victim.addresses[0]);
    tokio::join!(join_all((0..dials).map(dial)), forwarding);
}

/// A UDP proxy that passes all of the caller's packets, but only the victim's signals. So the caller gets its token, and
/// can get no further.
async fn forward_only_signals(filter: &UdpSocket, caller: SocketAddr, victim: SocketAddr) {
    let mut packet = [0; 2048];
    while let Ok((bytes, from)) = filter.recv_from(&mut packet).await {
        if from == caller || packet[0] == 0 {
            let _ = filter.send_to(&packet[..bytes], if from == caller { victim } else { caller }).await;
        }
    }
}

#[tokio::test]
async fn a_worker_without_udp_says_so_and_neither_dials_nor_is_dialled() {
    let (hidden, other) = (holder(&Config::at(None)), holder(&Config::loopback()));
    assert_eq!((hidden.peer().reach, hidden.peer().addresses), (Reach::None, vec![]));
    assert!(hidden.connect(&other.peer()).await.is_err() && other.connect(&hidden.peer()).await.is_err());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_worker_that_waits_for_its_cpu_does_not_take_that_for_a_queue() {
    const STALL: Duration = Duration::from_secs(2);
    let introducer = assay_p2p::Introducer::start((Ipv4Addr::LOCALHOST, 0).into(), &new_key()).unwrap();
    let worker = bind(&Config::loopback());
    // The kernel stamps packets only once it has been asked for a stamp.
    worker.read_clock(introducer.address(), [None; 2]).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    let stall = async { std::thread::sleep(STALL) };
    let (reading, ()) = futures::join!(worker.read_clock(introducer.address(), [None; 2]), stall);
    assert!(reading.unwrap().round_trip < STALL);
}
