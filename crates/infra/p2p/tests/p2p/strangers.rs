//! Callers who show no right to call. Other systems than Linux have only one loopback address.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use assay_p2p::{Config, Endpoint};
use assay_protocol::Peer;
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};

use crate::{PATIENCE, new_key};

fn at(host: u8) -> Endpoint {
    Endpoint::bind(&Config::at(SocketAddr::from(([127, 0, 0, host], 0))), &new_key()).unwrap()
}

#[tokio::test]
async fn a_stranger_who_takes_every_connection_keeps_no_reader_out_and_evicts_none() {
    let (holder, stranger) = (at(1), at(2));
    let (mut listener, mut kept) = (holder.listen(6), Vec::new());
    for _ in 0..6 {
        kept.push((stranger.connect(&holder.peer()).await.unwrap(), listener.accept().await.unwrap()));
    }
    let (readers, mut working) = (at(3), Vec::new());
    for _ in 0..4 {
        let dialled = readers.connect(&holder.peer()).await.unwrap();
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted.unwrap(),
            () = dialled.closed() => panic!("the reader is turned away"),
        };
        accepted.vouch();
        working.push((dialled, accepted));
    }
    let newcomer = at(4);
    let _dialled = newcomer.connect(&holder.peer()).await.unwrap();
    timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
    assert!(working.iter().all(|(_, accepted)| !accepted.is_closed()));
    assert_eq!(kept.iter().filter(|(_, accepted)| accepted.is_closed()).count(), 5);
}

/// Where `caller` reaches `callee` from 127.0.0.2, with a round trip of `delay`.
async fn detour(caller: &Endpoint, callee: &Endpoint, delay: Duration) -> Peer {
    let socket = Arc::new(UdpSocket::bind("127.0.0.2:0").await.unwrap());
    let peer = Peer::open(callee.id(), vec![socket.local_addr().unwrap()]);
    let (caller, callee, mut packet) = (caller.peer().addresses[0], callee.peer().addresses[0], [0; 2048]);
    tokio::spawn(async move {
        while let Ok((bytes, from)) = socket.recv_from(&mut packet).await {
            let (socket, packet) = (socket.clone(), packet[..bytes].to_vec());
            tokio::spawn(async move {
                sleep(delay / 2).await;
                socket.send_to(&packet, if from == caller { callee } else { caller }).await
            });
        }
    });
    peer
}

/// QUIC keeps a closed connection for about nine round trips, and the caller decides how long those are.
#[tokio::test]
async fn connections_that_a_stranger_leaves_closing_are_bounded_and_keep_no_reader_out() {
    const LIMIT: usize = 8;
    let holder = Endpoint::bind(&Config { handshakes_max: LIMIT, ..Config::loopback() }, &new_key()).unwrap();
    tokio::spawn(holder.listen(LIMIT).serve(async |connection| connection.closed().await));
    let stranger = at(2);
    let far = detour(&stranger, &holder, Duration::from_secs(1)).await;
    for _ in 0..200 {
        let (stranger, far) = (stranger.clone(), far.clone());
        tokio::spawn(async move { stranger.connect(&far).await.map(drop) });
        sleep(Duration::from_millis(40)).await;
        assert!(holder.connections_kept() <= 3 * LIMIT, "closing connections have no bound");
    }
    at(3).connect(&holder.peer()).await.unwrap();
    // Its address is let in again, once they have closed.
    timeout(PATIENCE, async { while stranger.connect(&holder.peer()).await.is_err() {} }).await.unwrap();
}

#[tokio::test]
async fn what_a_caller_sends_is_junk_unless_it_is_vouched_for() {
    const BYTES: usize = 1 << 20;
    let holder = at(1);
    let mut listener = holder.listen(2);
    for is_reader in [true, false] {
        let caller = at(2);
        let (dialled, accepted) =
            (caller.connect(&holder.peer()).await.unwrap(), listener.accept().await.unwrap());
        if is_reader {
            accepted.vouch();
        }
        let send = async {
            let (mut send, mut receive) = dialled.open().await.unwrap();
            send.write_all(&[0; BYTES]).await.unwrap();
            receive.read_exact(&mut vec![0; BYTES]).await.unwrap();
        };
        let echo = async {
            let ((mut send, mut receive), mut bytes) = (accepted.accept().await.unwrap(), vec![0; BYTES]);
            receive.read_exact(&mut bytes).await.unwrap();
            send.write_all(&bytes).await.unwrap();
        };
        tokio::join!(send, echo);
        let junk_bytes = [holder.take_junk_bytes(), caller.take_junk_bytes()];
        assert_eq!(junk_bytes.map(|bytes| bytes > BYTES as i64 / 10), [!is_reader, false], "{junk_bytes:?}");
    }
}
