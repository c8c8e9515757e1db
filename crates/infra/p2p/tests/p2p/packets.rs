//! Large packets, between machines whose networks have jumbo frames.

use std::time::Instant;

use assay_p2p::{Connection, PacketSize};
use assay_protocol::Reach;
use tokio::time::timeout;

use crate::{
    PATIENCE, described, fetch_on,
    world::{Home, Nat, World},
};

const JUMBO: u32 = 9000;
const PIECE_BYTES: u32 = 2_000_000;
/// It leaves out the handshake's packets, which have 1,228 bytes with their headers.
const IS_LARGE: &str = "meta l4proto udp meta length > 1228";

/// Two homes with frames of these sizes, and a core that counts the large packets between them.
fn homes(mtus: [u32; 2]) -> Option<(World, [Home; 2])> {
    let world = World::new(&["192.0.2.1"])?;
    let homes = [(); 2].map(|()| world.home(Nat::Strict));
    world.core.set_mtu(JUMBO);
    homes.iter().zip(mtus).for_each(|(home, mtu)| home.set_mtu(mtu));
    world.core.nft(&format!(
        "counter large {{}}
         chain count {{ type filter hook prerouting priority filter; {IS_LARGE} counter name large; }}"
    ));
    Some((world, homes))
}

async fn connect(world: &World, reader: &Home, holder: &Home) -> (Connection, impl Sized + use<>) {
    let workers = [reader, holder].map(|home| world.worker(&home.pc));
    described(&workers[0], |peer| peer.reach != Reach::None).await;
    let holder = described(&workers[1], |peer| peer.reach != Reach::None).await;
    (workers[0].connect(&holder).await.unwrap(), workers)
}

fn large_bytes(world: &World) -> u32 {
    let listing = world.core.sh("nft list counter inet home large");
    listing.split("bytes ").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

fn drop_large_packets(world: &World) {
    world.core.nft(&format!("chain narrow {{ type filter hook forward priority filter; {IS_LARGE} drop; }}"));
}

#[tokio::test]
async fn a_piece_goes_in_large_packets_where_both_ends_have_jumbo_frames() {
    let Some((world, [reader, holder])) = homes([JUMBO; 2]) else { return };
    let (connection, _workers) = connect(&world, &reader, &holder).await;
    fetch_on(&connection, PIECE_BYTES).await.unwrap();
    assert!(large_bytes(&world) > PIECE_BYTES / 10 * 9, "{}", large_bytes(&world));
}

#[tokio::test]
async fn a_home_neither_sends_nor_is_sent_a_large_packet() {
    let Some((world, [home, laboratory])) = homes([1500, JUMBO]) else { return };
    for (reader, holder) in [(&home, &laboratory), (&laboratory, &home)] {
        let (connection, _workers) = connect(&world, reader, holder).await;
        fetch_on(&connection, PIECE_BYTES).await.unwrap();
    }
    assert_eq!(large_bytes(&world), 0);
}

#[tokio::test]
async fn a_path_that_drops_large_packets_from_the_start_or_later_still_carries_the_piece() {
    for is_narrow_at_first in [true, false] {
        let Some((world, [reader, holder])) = homes([JUMBO; 2]) else { return };
        if is_narrow_at_first {
            drop_large_packets(&world);
        }
        let (connection, _workers) = connect(&world, &reader, &holder).await;
        for _ in 0..2 {
            let began = Instant::now();
            timeout(PATIENCE, fetch_on(&connection, PIECE_BYTES)).await.unwrap().unwrap();
            println!("narrow at first: {is_narrow_at_first}, {:?}", began.elapsed());
            drop_large_packets(&world);
        }
    }
}

#[test]
fn a_low_upload_limit_keeps_packets_small() {
    let size = |limit| PacketSize::towards(([127, 0, 0, 1], 1).into(), limit).bytes();
    assert_eq!([None, Some(2_500_000), Some(250_000)].map(size), [16_000, 12_500, 1200]);
}
