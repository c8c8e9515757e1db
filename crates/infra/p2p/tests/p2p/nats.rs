//! Workers behind real NATs.

use std::time::Duration;

use assay_p2p::Endpoint;
use assay_protocol::{Handle, Peer, Reach, can_connect};
use futures::future::{join_all, join3};

use crate::{
    described, fetch, fetch_on,
    world::{Machine, Nat, World},
};

const ONE_HOST: &[&str] = &["192.0.2.1"];
const THREE_HOSTS: &[&str] = &["192.0.2.1", "192.0.2.2", "192.0.2.3"];
const PIECE_BYTES: u32 = 30_000;

/// A new worker, once it knows its reach.
async fn worker(world: &World, on: &Machine) -> Endpoint {
    let worker = world.worker(on);
    described(&worker, |peer| peer.reach != Reach::None).await;
    worker
}

/// Each pair has two new workers, so that none can use a hole that another made.
async fn exactly_the_pairs_that_are_foreseen_connect(hosts: &[&str]) {
    let Some(world) = World::new(hosts) else { return };
    let kinds = [
        (Nat::Forwarding, Reach::Open),
        (Nat::AddressRestricted, Reach::Open),
        (Nat::Strict, Reach::Punchable),
        (Nat::Leaky, Reach::Punchable),
        (Nat::Double, Reach::Punchable),
        (Nat::Symmetric, Reach::Hard),
        (Nat::NoUdp, Reach::None),
    ];
    let [readers, holders] = [(); 2].map(|()| kinds.map(|(nat, reach)| (nat, reach, world.home(nat))));
    let pairs = readers.iter().flat_map(|reader| holders.iter().map(move |holder| [reader, holder]));
    join_all(pairs.map(async |pair| {
        let [reader, holder] = pair.map(|(_, _, home)| world.worker(&home.pc));
        for (worker, &(nat, reach, _)) in [&reader, &holder].into_iter().zip(pair) {
            let peer = described(worker, |peer| peer.reach != Reach::None || reach == Reach::None).await;
            assert_eq!(peer.reach, reach, "{nat:?}");
        }
        let fetched = fetch(&reader, &holder.peer(), PIECE_BYTES).await;
        let is_foreseen = can_connect(reader.peer().reach, holder.peer().reach);
        assert_eq!(fetched.is_ok(), is_foreseen, "from {:?} to {:?}: {fetched:?}", pair[0].0, pair[1].0);
    }))
    .await;
}

#[tokio::test]
async fn workers_class_their_nats_and_connect_as_foreseen() {
    exactly_the_pairs_that_are_foreseen_connect(THREE_HOSTS).await;
}

#[tokio::test]
async fn so_they_do_in_a_grid_of_one_host() {
    exactly_the_pairs_that_are_foreseen_connect(ONE_HOST).await;
}

#[tokio::test]
async fn holes_are_punched_in_ipv6_firewalls() {
    let Some(world) = World::new(&["2001:db8::1"]) else { return };
    let homes = [true, true, false].map(|has_firewall| world.ipv6_home(has_firewall));
    let workers = join_all(homes.iter().map(|home| worker(&world, &home.pc))).await;
    let peers: Vec<_> = workers.iter().map(Endpoint::peer).collect();
    assert!(peers.iter().map(|peer| peer.reach).eq([Reach::Punchable, Reach::Punchable, Reach::Open]));
    for (reader, holder) in [(0, 1), (0, 2), (2, 1)] {
        fetch(&workers[reader], &peers[holder], PIECE_BYTES).await.unwrap();
    }
}

/// These routers cannot send a packet back inside that was meant for their own public address, as many cannot.
#[tokio::test]
async fn two_pcs_behind_one_router_meet_on_their_own_network() {
    let Some(world) = World::new(THREE_HOSTS) else { return };
    let (home, elsewhere) = (world.home(Nat::Strict), world.home(Nat::Strict));
    let second_pc = home.second_pc();
    let (first, second, far) =
        join3(worker(&world, &home.pc), worker(&world, &second_pc), worker(&world, &elsewhere.pc)).await;
    for (reader, holder) in [(&first, &second), (&second, &first), (&far, &first), (&far, &second)] {
        fetch(reader, &holder.peer(), PIECE_BYTES).await.unwrap();
    }
}

/// Pings keep a flow alive in a router that remembers it for 20 s. One that forgets it after 5 s is opened again by both ends' pings.
#[tokio::test]
async fn an_idle_connection_outlives_routers_that_soon_forget() {
    let Some(world) = World::new(THREE_HOSTS) else { return };
    let pairs = [20, 5].map(|seconds| (seconds, [(); 2].map(|()| world.home(Nat::Strict))));
    join_all(pairs.iter().map(async |(seconds, homes)| {
        let (reader, holder) = tokio::join!(worker(&world, &homes[0].pc), worker(&world, &homes[1].pc));
        let connection = reader.connect(&holder.peer()).await.unwrap();
        for home in homes {
            home.router
                .sh(&format!("echo {seconds} | tee /proc/sys/net/netfilter/nf_conntrack_udp_timeout*"));
        }
        fetch_on(&connection, PIECE_BYTES).await.unwrap();
        tokio::time::sleep(Duration::from_secs(40)).await;
        let fetched = fetch_on(&connection, PIECE_BYTES).await;
        assert!(fetched.is_ok(), "after {seconds} s: {fetched:?}");
    }))
    .await;
}

#[tokio::test]
async fn a_worker_notices_a_new_address_and_a_new_kind_of_nat() {
    let Some(world) = World::new(THREE_HOSTS) else { return };
    let homes = [Nat::Strict, Nat::Forwarding, Nat::Strict].map(|nat| world.home(nat));
    let workers = join_all(homes.iter().map(|home| worker(&world, &home.pc))).await;
    let (before, other): (Vec<_>, _) = (workers.iter().map(Endpoint::peer).collect(), &workers[2]);
    assert_eq!(before[1].reach, Reach::Open);
    // Not from the forwarded port: Linux would go on answering that flow from the address that it has lost.
    fetch(other, &before[0], PIECE_BYTES).await.unwrap();

    for (n, home) in (1..=2).zip(&homes) {
        home.router.sh(&format!(
            "nft flush chain inet home mapped
             ip address flush dev wan; ip address add 198.18.{n}.9/24 dev wan; ip route add default via 198.18.{n}.1"
        ));
    }
    for (n, mover) in (1..=2).zip(&workers) {
        let is_new = |handle: &Handle| handle.address.ip().to_string() == format!("198.18.{n}.9");
        let after = described(mover, |peer| peer.handles.iter().all(is_new)).await;
        assert_eq!((after.reach, after.addresses[0]), (Reach::Punchable, after.handles[0].address));
        fetch(other, &after, PIECE_BYTES).await.unwrap();
        fetch(mover, &other.peer(), PIECE_BYTES).await.unwrap();
    }
}

#[tokio::test]
async fn any_one_introducer_is_enough_and_a_restart_loses_nothing() {
    let Some(world) = World::new(THREE_HOSTS) else { return };
    let homes = [Nat::Strict, Nat::Strict, Nat::Forwarding].map(|nat| world.home(nat));
    let (reader, open) = tokio::join!(worker(&world, &homes[0].pc), worker(&world, &homes[2].pc));
    let holders = join_all((0..8).map(|_| worker(&world, &homes[1].pc))).await;
    let peers: Vec<_> = holders.iter().map(Endpoint::peer).collect();

    // Nobody has noticed yet, so some of these try both dead ones first.
    (0..2).for_each(|index| world.stop_introducer(index));
    for fetched in join_all(peers[..6].iter().map(|holder| fetch(&reader, holder, PIECE_BYTES))).await {
        fetched.unwrap();
    }
    let newcomer = worker(&world, &homes[0].pc).await;
    assert_eq!((newcomer.peer().reach, newcomer.peer().handles.len()), (Reach::Punchable, 1));

    world.stop_introducer(2);
    fetch(&reader, &open.peer(), PIECE_BYTES).await.unwrap();
    fetch(&reader, &peers[6], PIECE_BYTES).await.unwrap_err();
    world.start_introducer(2);
    fetch(&reader, &peers[7], PIECE_BYTES).await.unwrap();
}

#[tokio::test]
async fn a_hostile_holder_cannot_aim_its_readers_at_a_stranger_or_at_their_own_networks() {
    let Some(world) = World::new(ONE_HOST) else { return };
    let (home, hostiles_home) = (world.home(Nat::Strict), world.home(Nat::Strict));
    let printer = home.second_pc();
    world.core.sh("ip address add 203.0.113.1 dev lo");
    for (victim, address) in [(&world.core, "203.0.113.1"), (&printer, "192.168.1.3")] {
        victim.nft(&format!(
            "counter got {{}}
             chain count {{ type filter hook input priority filter; ip daddr {address} counter name got; }}"
        ));
    }
    let bytes_got = |victim: &Machine| {
        let listing = victim.sh("nft list counter inet home got");
        listing.split("bytes ").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u32>().unwrap()
    };
    let (reader, hostile) = tokio::join!(worker(&world, &home.pc), worker(&world, &hostiles_home.pc));
    let (honest, [stranger, inside]) =
        (hostile.peer(), ["203.0.113.1:53", "192.168.1.3:631"].map(|it| it.parse().unwrap()));
    let handle = honest.handles[0];
    let lies = [
        Peer {
            addresses: vec![inside],
            handles: vec![Handle { address: stranger, ..handle }],
            ..honest.clone()
        },
        Peer {
            addresses: vec![inside],
            handles: vec![Handle { introducer: stranger, ..handle }],
            ..honest.clone()
        },
    ];
    assert!(join_all(lies.iter().map(|lie| reader.connect(lie))).await.iter().all(Result::is_err));
    assert_eq!((bytes_got(&world.core), bytes_got(&printer)), (0, 0));

    // It can name a stranger as its own address. That draws a few knocks, and never a handshake.
    reader.connect(&Peer::open(honest.id, vec![stranger; 100])).await.unwrap_err();
    assert!((1..600).contains(&bytes_got(&world.core)));
}
