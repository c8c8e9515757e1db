//! Measures three members in one process, over loopback and real disks: throughput, latency, failover and
//! rejoin. `cargo run --release -p assay-raft --example measure [MEGABYTES_OF_BALLAST]`

use std::time::{Duration, Instant};

use assay_commitment::SecretKey;
use assay_https::{NodeRoutes, Server};
use assay_protocol::Peer;
use assay_raft::{Config, Replica, StateMachine, format};
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::Runtime;

const COMMAND_BYTES: usize = 100;
const KEYS: u32 = 100_000;
const SPELL: Duration = Duration::from_secs(4);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Table(imbl::OrdMap<u32, Bytes>);

impl StateMachine for Table {
    type Command = (u32, Bytes);
    type Outcome = ();
    type Change = ();

    fn apply(&mut self, (key, value): (u32, Bytes), _: &mut Vec<()>) {
        self.0.insert(key, value);
    }
}

/// A member with a runtime of its own, so that dropping it is like killing a process.
struct Process {
    runtime: Runtime,
    replica: Replica<Table>,
}

impl Process {
    fn start(key: &SecretKey, id: usize, config: Config) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let replica = runtime.block_on(async {
            let server = Server::bind(config.members[id].peer.addresses[0], None).await.unwrap();
            let (replica, router) = Replica::start(config, key).await.unwrap();
            tokio::spawn(server.with_nodes(NodeRoutes::new(key.clone(), router)).serve(axum::Router::new()));
            replica
        });
        Self { runtime, replica }
    }

    /// How long until a command goes through.
    fn recover(&self) -> Duration {
        let began = Instant::now();
        self.runtime.block_on(async { while self.replica.propose(command()).await.is_err() {} });
        began.elapsed()
    }

    fn load(&self, callers: usize, commands_a_call: usize) {
        let began = Instant::now();
        let caller = |replica: Replica<Table>| async move {
            let mut calls = 0;
            while began.elapsed() < SPELL {
                replica.propose_many((0..commands_a_call).map(|_| command()).collect()).await.unwrap();
                calls += 1;
            }
            calls
        };
        let tasks = (0..callers).map(|_| self.runtime.spawn(caller(self.replica.clone())));
        let calls: usize = self.runtime.block_on(join_all(tasks)).into_iter().map(Result::unwrap).sum();
        let rate = (calls * commands_a_call) as f64 / began.elapsed().as_secs_f64();
        println!("  {callers} callers x {commands_a_call}: {rate:.0} commands/s");
    }
}

fn command() -> (u32, Bytes) {
    (rand::random_range(0..KEYS), Bytes::from_static(&[7; COMMAND_BYTES]))
}

fn main() {
    let ballast: u32 = std::env::args().nth(1).map_or(0, |megabytes| megabytes.parse().unwrap());
    let keys = [0; 3].map(|_| SecretKey::from_bytes(rand::random()));
    let free_port = || std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let members: Vec<_> = keys.iter().map(|key| Peer::open(key.id(), vec![free_port()])).collect();
    let root = TempDir::new().unwrap();
    let dir = |id: usize| root.path().join(id.to_string());
    let start = |id: usize| {
        Process::start(
            &keys[id],
            id,
            Config { dir: dir(id), revision: 0, members: assay_raft::RaftMember::founders(members.clone()) },
        )
    };

    (0..3).for_each(|id| format(&dir(id), 3).unwrap());
    let mut processes: Vec<_> = (0..3).map(start).collect();
    println!("cold start: {:.2?}", processes[0].recover());
    let leader = |process: &Process| process.replica.leader().borrow().unwrap();
    for key in KEYS..KEYS + ballast {
        let Process { runtime, replica } = &processes[0];
        runtime.block_on(replica.propose((key, vec![1; 1 << 20].into()))).unwrap();
    }
    for (name, rank) in [("leader", 0), ("follower", 1)] {
        println!("at a {name}, in term {}:", leader(&processes[0]).term);
        let process = &processes[(leader(&processes[0]).member_id + rank) % 3];
        [(1, 1), (1000, 1), (8, 500)]
            .into_iter()
            .for_each(|(callers, commands)| process.load(callers, commands));
    }
    for round in 0..6 {
        let killed = leader(&processes[0]);
        drop(processes.remove(killed.member_id));
        let failover = processes[0].recover();
        let wiped = round % 2 == 1 && std::fs::remove_dir_all(dir(killed.member_id)).is_ok();
        processes.insert(killed.member_id, start(killed.member_id));
        let rejoin = processes[killed.member_id].recover();
        println!("term {}: failover {failover:.2?}, rejoin {rejoin:.2?}, wiped: {wiped}", killed.term);
    }
}
