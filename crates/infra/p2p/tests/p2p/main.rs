//! Real endpoints: on the loopback interface, and behind real NATs.

mod loopback;
#[cfg(target_os = "linux")]
mod nats;
#[cfg(target_os = "linux")]
mod packets;
#[cfg(target_os = "linux")]
#[path = "../../../../nodes/assay/tests/support/skip.rs"]
mod skip;
#[cfg(target_os = "linux")]
mod strangers;
#[cfg(target_os = "linux")]
mod world;

use std::{io, sync::RwLock, time::Duration};

use assay_commitment::SecretKey;
use assay_p2p::{Connection, Endpoint, Listener};
use assay_protocol::Peer;

/// Far longer than anything here should take, on the busiest machine.
const PATIENCE: Duration = Duration::from_secs(120);

/// A child process begins with a copy of every test's sockets. So this is held for reading while one runs, and a test that
/// needs the port of a closed socket waits until it can write.
static CHILDREN: RwLock<()> = RwLock::new(());

fn new_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

/// Answers each stream with as many bytes as it asks for.
async fn serve(mut listener: Listener) {
    let answer = async |connection: Connection| -> io::Result<()> {
        loop {
            let (mut send, mut receive) = connection.accept().await?;
            let bytes = tokio::io::AsyncReadExt::read_u32(&mut receive).await?;
            send.write_all(&vec![7; bytes as usize]).await?;
        }
    };
    while let Some(connection) = listener.accept().await {
        tokio::spawn(answer(connection));
    }
}

async fn fetch_on(connection: &Connection, bytes: u32) -> io::Result<()> {
    connection.widen_receive_window(bytes.into());
    let (mut send, mut receive) = connection.open().await?;
    send.write_all(&bytes.to_be_bytes()).await?;
    send.finish()?;
    assert_eq!(receive.read_to_end(usize::MAX).await.map_err(io::Error::other)?, vec![7; bytes as usize]);
    Ok(())
}

/// Dials, fetches and closes.
async fn fetch(reader: &Endpoint, holder: &Peer, bytes: u32) -> io::Result<()> {
    fetch_on(&reader.connect(holder).await?, bytes).await
}

/// Waits until the endpoint describes itself in a way that `is_wanted`.
async fn described(endpoint: &Endpoint, is_wanted: impl FnMut(&Peer) -> bool) -> Peer {
    let mut peer = endpoint.watch_peer();
    let waited = tokio::time::timeout(PATIENCE, peer.wait_for(is_wanted)).await;
    waited.unwrap_or_else(|_| panic!("it is still {:?}", endpoint.peer())).unwrap().clone()
}
