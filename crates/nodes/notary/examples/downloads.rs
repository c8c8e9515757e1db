//! What a crowd of downloads from one notary does to a session on the same link. `downloads.sh` shapes the link and runs this.
//!
//! Arguments: the limit that the notary is told in Mbit/s, the number of readers, each one's line in Mbit/s, and the number of
//! further readers that ask and never read.
#![allow(dead_code, reason = "it uses only some of the tests' grid")]

#[path = "../tests/notary/coordinator.rs"]
mod coordinator;
#[path = "../tests/notary/grid.rs"]
mod grid;
#[path = "../tests/notary/reader.rs"]
mod reader;
#[path = "../tests/notary/toy.rs"]
mod toy;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use assay_https::Error;
use assay_runner::transfer::FIRST_CREDIT_BYTES;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{MissedTickBehavior, interval, sleep},
};

use crate::{
    grid::{Grid, parts},
    reader::Reader,
};

const PART_BYTES: usize = 4 << 20;
const SESSIONS: usize = 50;
const WARM_UP: Duration = Duration::from_secs(20);
const MEASURED: Duration = Duration::from_secs(30);

static ATTEMPTS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);
static PARTS: AtomicU64 = AtomicU64::new(0);
static FAILURES: AtomicU64 = AtomicU64::new(0);
static ROUND_TRIPS: Mutex<Vec<Duration>> = Mutex::new(Vec::new());

#[tokio::main]
async fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<f64>().unwrap()));
    let [told_mbit, readers, line_mbit, idlers] = numbers[..] else { panic!("it takes four numbers") };
    let mut grid = Grid::plan(1).await;
    (grid.configs[0].link_mbit, grid.configs[0].cores) = (Some(told_mbit), Some(4));
    grid.start_notary(0).await.unwrap();
    grid.submit(&parts(8, PART_BYTES)).await;
    let grid = Arc::new(grid);
    open_sessions().await;
    // The idlers have the oldest attempts, which are served first.
    for at in 0..(idlers + readers) as usize {
        let line_mbit = (at >= idlers as usize).then_some(line_mbit);
        tokio::spawn(keep_downloading(grid.clone(), line_mbit));
        sleep(Duration::from_millis(4)).await;
    }
    sleep(WARM_UP).await;
    let (bytes, parts) = (BYTES.load(Relaxed), PARTS.load(Relaxed));
    ROUND_TRIPS.lock().unwrap().clear();
    sleep(MEASURED).await;
    let mut times = ROUND_TRIPS.lock().unwrap().clone();
    times.sort();
    let [median, p99, most] = [500, 990, 1000].map(|at| times[(times.len() - 1) * at / 1000].as_millis());
    let mbit = (BYTES.load(Relaxed) - bytes) as f64 * 8e-6 / MEASURED.as_secs_f64();
    let (parts, failures) = (PARTS.load(Relaxed) - parts, FAILURES.load(Relaxed));
    println!("{mbit:.0} Mbit/s, {parts} parts, {failures} failures; round trips: {median}, {p99}, {most} ms");
    std::process::exit(0);
}

/// Each sends a heartbeat five times a second, which a port behind the link echoes.
async fn open_sessions() {
    let address = assay_ports::free_address();
    let listener = TcpListener::bind(address).await.unwrap();
    for _ in 0..SESSIONS {
        let mut session = TcpStream::connect(address).await.unwrap();
        let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        tokio::spawn(async move {
            loop {
                let (began, mut heartbeat) = (Instant::now(), [0; 200]);
                session.write_all(&heartbeat).await.unwrap();
                session.read_exact(&mut heartbeat).await.unwrap();
                ROUND_TRIPS.lock().unwrap().push(began.elapsed());
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
}

async fn keep_downloading(grid: Arc<Grid>, line_mbit: Option<f64>) {
    let reader = Reader::new();
    loop {
        let attempt = ATTEMPTS.fetch_add(1, Relaxed);
        while let Err(error) = download(&grid, &reader, attempt, line_mbit).await {
            FAILURES.fetch_add(u64::from(!matches!(error, Error::Later(_))), Relaxed);
            sleep(Duration::from_secs(2)).await;
        }
        PARTS.fetch_add(1, Relaxed);
    }
}

/// Gives credit at the line's rate, and at most a second ahead, as a worker does.
async fn download(grid: &Grid, reader: &Reader, attempt: u64, line_mbit: Option<f64>) -> Result<(), Error> {
    let (mut reply, credit) =
        reader.ask(grid, attempt, grid.parts[attempt as usize % grid.parts.len()]).await?;
    let Some(rate) = line_mbit.map(|mbit| mbit * 1e6 / 8.0) else { return std::future::pending().await };
    let units = (rate / 50.0 / 1024.0).clamp(1.0, 255.0) as u64;
    let mut steps = interval(Duration::from_secs_f64(units as f64 * 1024.0 / rate));
    steps.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut received, mut allowed, mut buffer) = (0, FIRST_CREDIT_BYTES, vec![0; 64 << 10]);
    loop {
        tokio::select! {
            read = reply.read(&mut buffer) => match read? as u64 {
                0 if received < PART_BYTES as u64 => return Err(Error::Ended),
                0 => return Ok(()),
                bytes => {
                    received += bytes;
                    BYTES.fetch_add(bytes, Relaxed);
                }
            },
            _ = steps.tick(), if received > 1 && allowed < received + rate as u64 && !credit.is_closed() => {
                allowed += units * 1024;
                if allowed < PART_BYTES as u64 {
                    credit.unbounded_send(units as u8).ok();
                } else {
                    credit.close_channel();
                }
            }
        }
    }
}
