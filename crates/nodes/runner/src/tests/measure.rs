//! Measurements of a holder's buffers, for journal/buffers.md. They assert nothing, and run only when asked for:
//!
//!     cargo test -p assay-runner --lib measure:: -- --ignored --nocapture --test-threads 1
//!
//! Put `tests/long-line 50` before the command to give every packet a round trip of 50 ms.

use std::time::{Duration, Instant};

use assay_commitment::PieceRef;
use assay_net::{Config, Connection, Endpoint, RecvStream, encode_frame};
use assay_protocol::{AttemptKind, Peer};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{
    floods::SeparateHolder,
    grid::{Session, new_key},
    *,
};
use crate::{
    Limits,
    peer::{ALPN, PeerQuery, PieceLocation, WantedPiece},
};

/// A worker with the default limits, in a process of its own, that holds a piece of 375 kB.
struct Bench {
    grid: Grid,
    holder: SeparateHolder,
    peer: Peer,
    want: WantedPiece,
    idle_bytes: u64,
    _others: (Node, Session),
}

/// One key's connection to the holder.
struct Reader {
    connection: Connection,
    capability: Vec<u8>,
    _endpoint: Endpoint,
}

impl Bench {
    async fn start() -> Self {
        let (mut grid, notary) = Grid::start().await;
        let (mut mapper, part) = (grid.worker().await, noise(0, toy::OUTPUT_BYTES_MAX as usize));
        grid.map(&mut mapper, 0, &part).await;
        let mut holder = SeparateHolder::start(&grid, mapper, Limits::worker().buffer_bytes);
        let (_, session, inventory) = grid.admit().await;
        let location = PieceLocation::Output { task: MAPPER, piece: REDUCER.index };
        let want = WantedPiece { location, name: PieceRef::of(&toy::hand(&part, REDUCER.index)) };
        let idle_bytes = holder.resident_bytes();
        Self { grid, holder, peer: inventory.peer, want, idle_bytes, _others: (notary, session) }
    }

    async fn reader(&self) -> Reader {
        let key = new_key();
        let endpoint = Endpoint::bind(&Config::loopback(), &key).await.unwrap();
        let connection = endpoint.connect(&self.peer, ALPN).await.unwrap();
        let capability = encode_frame(&self.grid.capability(&key, REDUCER, AttemptKind::Produce)).to_vec();
        Reader { connection, capability, _endpoint: endpoint }
    }

    /// Asks for the piece this many times over.
    async fn ask(&self, reader: &Reader, copies: usize) -> Option<RecvStream> {
        let (mut send, receive) = reader.connection.open().await.ok()?;
        let query = encode_frame(&PeerQuery::Pieces(vec![self.want; copies]));
        send.write_all(&[&reader.capability[..], &query].concat()).await.ok()?;
        Some(receive)
    }

    /// Reads for this long, pausing after each read of at most `chunk_bytes`. Returns the bytes that came.
    async fn read(&self, reader: &Reader, period: Duration, chunk_bytes: usize, pause: Duration) -> usize {
        let (mut bytes, mut buffer) = (0, vec![0; chunk_bytes]);
        let read = async {
            let _expected = reader.connection.expect_reply(u64::MAX);
            let mut stream = self.ask(reader, 1000).await?;
            loop {
                let filled = stream.read_exact(&mut buffer).await;
                bytes += filled.map(|()| chunk_bytes).ok()?;
                if !pause.is_zero() {
                    sleep(pause).await;
                }
            }
        };
        let _: Result<Option<()>, _> = timeout(period, read).await;
        bytes
    }

    /// What a new reader gets in ten seconds, in Mbit/s. It asks for 375 MB, so this is at most 301.
    async fn honest_mbit_s(&self) -> f64 {
        let bytes = self.read(&self.reader().await, Duration::from_secs(10), 16 << 10, Duration::ZERO).await;
        bytes as f64 * 8e-7
    }

    fn report(&mut self, case: &str, mbit_s: f64) {
        let grown = self.holder.resident_bytes().saturating_sub(self.idle_bytes) / 1_000_000;
        println!("\nMEASURED {case}: {mbit_s:.1} Mbit/s, and the holder grew by {grown} MB");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_reader() {
    let mut bench = Bench::start().await;
    let mbit_s = bench.honest_mbit_s().await;
    bench.report("one reader", mbit_s);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_reader_beside_200_that_never_read() {
    let mut bench = Bench::start().await;
    let (hostile, mut unread) = (join_all((0..200).map(|_| bench.reader())).await, Vec::new());
    for reader in hostile.iter().cycle().take(4 * hostile.len()) {
        unread.push(bench.ask(reader, 64).await);
    }
    sleep(Duration::from_secs(3)).await;
    let mbit_s = bench.honest_mbit_s().await;
    bench.report("one reader beside 200 that never read", mbit_s);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_reader_beside_200_slow_ones() {
    let mut bench = Bench::start().await;
    let (slow, began) = (join_all((0..200).map(|_| bench.reader())).await, Instant::now());
    let read_slowly =
        |reader| bench.read(reader, Duration::from_secs(18), 32_000, Duration::from_millis(250));
    let fast = async {
        sleep(Duration::from_secs(8)).await;
        bench.honest_mbit_s().await
    };
    let (bytes, mbit_s) = tokio::join!(join_all(slow.iter().map(read_slowly)), fast);
    let slow_mbit_s = bytes.iter().sum::<usize>() as f64 * 8e-6 / began.elapsed().as_secs_f64();
    let unserved = bytes.iter().filter(|&&bytes| bytes == 0).count();
    bench.report(&format!("200 readers of 1 Mbit/s ({unserved} got nothing)"), slow_mbit_s);
    bench.report("one reader beside them", mbit_s);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_reader_beside_strangers_that_send_what_nobody_asked_for() {
    let mut bench = Bench::start().await;
    let strangers = std::env::var("STRANGERS").map_or(400, |count| count.parse().unwrap());
    let (mut hostile, junk) = (Vec::new(), vec![0; 512 << 10]);
    for _ in 0..strangers / 100 {
        hostile.extend(join_all((0..100).map(|_| bench.reader())).await);
    }
    let flood = async |reader: &Reader| {
        // The holder waits for the first stream's fetch capability, while QUIC buffers the second.
        let (silent, mut loud) = (reader.connection.open().await.ok()?, reader.connection.open().await.ok()?);
        let _ = timeout(Duration::from_secs(3), loud.0.write_all(&junk)).await;
        Some((silent, loud))
    };
    let _streams = join_all(hostile.iter().map(flood)).await;
    let mbit_s = bench.honest_mbit_s().await;
    bench.report(&format!("one reader beside {strangers} that send junk"), mbit_s);
}
