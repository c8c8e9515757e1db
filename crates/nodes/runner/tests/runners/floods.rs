//! Peers with good fetch capabilities, who try to fill a holder's memory.

use std::{
    env,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use assay_commitment::{Hash, PieceRef, SecretKey};
use assay_https::encode_frame;
use assay_p2p::{Config, Endpoint, RecvStream};
use assay_protocol::{AttemptKind, Invitation, Peer};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{
    commit_rules::query,
    grid::{HANG, bind, new_key, worker_setup},
    *,
};
use assay_runner::{
    Limits, Runner, RunnerSetup,
    transfer::{BATCH_MAX, PieceLocation, WantedPiece},
};

const BUFFER_BYTES: u64 = 16 << 20;
/// For 30 connections, and the allocator's waste.
const SLACK_BYTES: u64 = 48 << 20;
/// Tells a copy of the test program that it is the holder, and which.
const HOLDER: &str = "ASSAY_TEST_HOLDER";

fn limits() -> Limits {
    Limits { buffer_bytes: BUFFER_BYTES, ..Limits::worker() }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_who_never_read_neither_fill_a_holders_memory_nor_keep_others_from_it() {
    if let Ok(setup_file) = env::var(HOLDER) {
        return be_holder(&setup_file).await;
    }
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, part) = (grid.worker().await, noise(0, toy::OUTPUT_BYTES_MAX as usize));
    grid.map(&mut mapper, 0, &part).await;
    let mut holder = SeparateHolder::start(&grid, mapper);
    let (_, _session, inventory) = grid.admit().await;
    let before = holder.resident_bytes();

    let location = PieceLocation::Output { task: MAPPER, piece: REDUCER.index };
    let want = WantedPiece::new(location, PieceRef::of(&toy::hand(&part, REDUCER.index)));
    let _unread = join_all((0..6).map(|_| ask_and_never_read(&grid, &inventory.peer, want))).await;
    for _ in 0..20 {
        sleep(Duration::from_millis(200)).await;
        let grown = holder.resident_bytes().saturating_sub(before);
        assert!(grown < BUFFER_BYTES + SLACK_BYTES, "the holder has grown by {grown} bytes");
    }

    // The longest query does not fit in what each connection has to itself.
    let (me, absent) = (new_key(), WantedPiece::new(location, PieceRef::of(&[])));
    for absentees in [0, BATCH_MAX - 1] {
        let wants = [vec![want], vec![absent; absentees]].concat();
        let capability = grid.capability(&me, REDUCER, AttemptKind::Produce);
        let answer = timeout(HANG, query(&me, &inventory.peer, &capability, &wants)).await.unwrap();
        assert!(answer.unwrap().len() as u64 > want.name.bytes);
    }
}

/// All the requests that one key may have open, each for 100 MB.
async fn ask_and_never_read(grid: &Grid, holder: &Peer, want: WantedPiece) -> (Endpoint, Vec<RecvStream>) {
    let key = new_key();
    // Small windows keep the test's own memory down.
    let endpoint =
        Endpoint::bind(&Config { stream_window_bytes: 32 << 10, ..Config::loopback() }, &key).unwrap();
    let capability = grid.capability(&key, REDUCER, AttemptKind::Produce);
    let request = [encode_frame(&capability), encode_frame(&vec![want; 256])].concat();
    let mut unread = Vec::new();
    for _ in 0..5 {
        let connection = endpoint.connect(holder).await.unwrap();
        connection.widen_receive_window(u64::MAX);
        let ask = async {
            while let Ok((mut send, receive)) = connection.open().await {
                unread.push(receive);
                let _ = send.write_all(&request).await;
            }
        };
        // It goes on until the holder takes no more.
        let _ = timeout(Duration::from_millis(500), ask).await;
    }
    (endpoint, unread)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_can_make_its_reader_buffer_little_that_it_did_not_ask_for() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reader) = (grid.worker().await, grid.worker_with(limits()).await);
    let honest = map_all(&grid, &mut mapper).await;
    let (mut sources, attacker) = (honest.clone(), bind(&new_key()).await);
    sources[0].holders = vec![attacker.peer()];
    let mut listener = attacker.listen(1);
    grid.assign(&reader, REDUCER, AttemptKind::Produce, &sources);
    let connection = timeout(HANG, listener.accept()).await.unwrap().unwrap();
    let _request = connection.accept().await.unwrap();
    // The reader reads nothing while it waits for the first stream's capability.
    let (_silent, (mut loud, _)) = (connection.open().await.unwrap(), connection.open().await.unwrap());
    let mut sent_bytes = 0;
    while let Ok(Ok(bytes)) = timeout(Duration::from_secs(1), loud.write(&[0; 4096])).await {
        sent_bytes += bytes;
    }
    assert!(sent_bytes <= 320 << 10, "{sent_bytes}");

    reader.tell_sources(&honest);
    reader.expect_output(&collected([0, 1, 2])).await;
}

#[tokio::test]
async fn a_stranger_can_make_a_worker_buffer_no_more_than_one_query() {
    let (mut grid, _notary) = Grid::start().await;
    let (worker, stranger) = (grid.worker().await, bind(&new_key()).await);
    let connection = stranger.connect(&worker.peer()).await.unwrap();
    // The worker reads nothing while it waits for the first stream's capability.
    let (_silent, (mut loud, _)) = (connection.open().await.unwrap(), connection.open().await.unwrap());
    let mut sent_bytes = 0;
    while let Ok(Ok(bytes)) = timeout(Duration::from_secs(1), loud.write(&[0; 4096])).await {
        sent_bytes += bytes;
    }
    assert!(sent_bytes <= 64 << 10, "{sent_bytes}");
}

/// A worker that has restarted in a process of its own, so that its memory can be measured.
struct SeparateHolder {
    process: Child,
    _dir: tempfile::TempDir,
}

type HolderSetup = ([u8; 32], PathBuf, Invitation);

impl SeparateHolder {
    fn start(grid: &Grid, Node { runner, key, dir, .. }: Node) -> Self {
        drop(runner);
        let setup: HolderSetup = (key.to_bytes(), dir.path().into(), grid.roster.invitation(Hash([0; 32])));
        let file = dir.path().join("setup");
        std::fs::write(&file, postcard::to_stdvec(&setup).unwrap()).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["readers_who_never_read", "--nocapture"]).env(HOLDER, file);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        Self { process: command.spawn().unwrap(), _dir: dir }
    }

    fn resident_bytes(&mut self) -> u64 {
        writeln!(self.process.stdin.as_ref().unwrap()).unwrap();
        let line = BufReader::new(self.process.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
        line.parse().expect(&line)
    }
}

/// Answers each line of its input with its resident size, and ends when the input does.
async fn be_holder(setup_file: &str) {
    let (key, dir, invitation): HolderSetup =
        postcard::from_bytes(&std::fs::read(setup_file).unwrap()).unwrap();
    let setup = worker_setup(SecretKey::from_bytes(key), dir, invitation).await;
    let _runner = Runner::start(RunnerSetup { limits: limits(), ..setup }).await.unwrap();
    for _ in std::io::stdin().lines() {
        eprintln!("{}", memory_stats::memory_stats().unwrap().physical_mem);
    }
}
