//! Random faults under load, and then every answer that a client got is checked against the final list.
//!
//! A seed fixes the faults. Election timers and the disks' threads still vary from run to run.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tempfile::TempDir;
use tokio::time::sleep;

use super::harness::{Cluster, values};
use crate::{
    MemberHealth, ProposeError,
    params::DEMOTE_AFTER,
    recovery::{MemberId, majority},
};

const ROUNDS: usize = 30;

#[derive(Default)]
struct History {
    next: u64,
    /// Each acknowledged value, and the place that it was given.
    acknowledged: BTreeMap<u64, usize>,
    refused: BTreeSet<u64>,
    /// The length and last value that each read saw.
    reads: Vec<(usize, Option<u64>)>,
    /// No later call may see a shorter list.
    known_length: usize,
    leaders: BTreeMap<u64, MemberId>,
}

impl History {
    fn check(&self, list: &[u64]) {
        let distinct: BTreeSet<_> = list.iter().copied().collect();
        assert_eq!(distinct.len(), list.len(), "a command was applied twice");
        assert!(distinct.is_disjoint(&self.refused), "a refused command was applied");
        for (value, &place) in &self.acknowledged {
            assert_eq!(list.get(place), Some(value), "an acknowledged command was lost");
        }
        for &(length, last) in &self.reads {
            assert_eq!(list[..length].last().copied(), last, "a read saw what was later undone");
        }
    }
}

async fn client(cluster: &Cluster, id: MemberId, history: &RefCell<History>, done: &Cell<bool>) {
    while !done.get() {
        sleep(Duration::from_millis(40)).await;
        let Some(replica) = cluster.try_at(id) else { continue };
        if let MemberHealth::Ready(leader) = replica.health() {
            let earlier = history.borrow_mut().leaders.insert(leader.term, leader.member_id);
            assert!(earlier.is_none_or(|id| id == leader.member_id), "a term had two leaders");
        }

        history.borrow_mut().next += 1;
        let (value, known) = (history.borrow().next, history.borrow().known_length);
        let result = replica.propose(value).await;
        match (result, &mut *history.borrow_mut()) {
            (Ok(place), history) => {
                assert!(place >= known, "a command was put before an earlier one");
                history.acknowledged.insert(value, place);
                history.known_length = history.known_length.max(place + 1);
            }
            (Err(ProposeError::Unknown), _) => {}
            (Err(_), history) => drop(history.refused.insert(value)),
        }

        let known = history.borrow().known_length;
        if let Ok(seen) = replica.read(|list| (list.0.len(), list.0.last().copied())).await {
            assert!(seen.0 >= known, "a read was stale");
            let mut history = history.borrow_mut();
            history.reads.push(seen);
            history.known_length = history.known_length.max(seen.0);
        }
    }
}

/// How far the faults go. Either way anybody may restart, and only a minority of disks have lost something.
#[derive(Clone, Copy, PartialEq)]
enum Severity {
    /// Those disks and the unreachable members are together a minority.
    Minority,
    /// Any number are unreachable besides, and for long enough to be demoted.
    AnyOutage,
}

struct Nemesis<'a> {
    cluster: &'a Cluster,
    severity: Severity,
    rng: StdRng,
    unreachable: BTreeSet<MemberId>,
    forgetful: BTreeSet<MemberId>,
    backups: Vec<Vec<TempDir>>,
}

impl Nemesis<'_> {
    async fn round(&mut self) {
        let cluster = self.cluster;
        self.forgetful.retain(|&id| !cluster.try_at(id).is_some_and(|replica| replica.health().is_ready()));
        let id = self.victim();
        let fault = self.rng.random_range(0..12);
        match fault {
            0..=2 => self.heal().await,
            3 => self.restart_many().await,
            _ if !self.may_fail(id, fault <= 7) => self.heal().await,
            4..=7 => self.roll_back(id).await,
            _ => {
                self.unreachable.insert(id);
                match fault {
                    8 => cluster.stop([id]).await,
                    9 => cluster.deafen(id),
                    10 => cluster.mute(id),
                    _ => drop(cluster.world.lock().unwrap().frozen.insert(id)),
                }
            }
        }
        let longest =
            if self.severity == Severity::Minority { 6000 } else { 3 * DEMOTE_AFTER.as_millis() as u64 };
        let pause_ms_max = *[50, 1000, longest].choose(&mut self.rng).unwrap();
        sleep(Duration::from_millis(self.rng.random_range(0..pause_ms_max))).await;
    }

    /// The leader, half of the time.
    fn victim(&mut self) -> MemberId {
        let id = self.rng.random_range(0..self.cluster.members);
        let leader = self.cluster.try_at(id).and_then(|replica| *replica.leader().borrow());
        let aim = self.rng.random_bool(0.5);
        leader.filter(|_| aim).map_or(id, |leader| leader.member_id)
    }

    fn may_fail(&self, id: MemberId, loses_disk: bool) -> bool {
        if self.severity == Severity::AnyOutage {
            return !loses_disk || (&self.forgetful | &[id].into()).len() < majority(self.cluster.members);
        }
        let failed: BTreeSet<_> = self.unreachable.iter().chain(&self.forgetful).chain([&id]).collect();
        failed.len() < majority(self.cluster.members)
    }

    async fn roll_back(&mut self, id: MemberId) {
        self.forgetful.insert(id);
        self.cluster.stop([id]).await;
        let now = self.cluster.back_up(id);
        let wipe = self.rng.random_bool(0.3);
        match self.backups[id].choose(&mut self.rng).filter(|_| !wipe) {
            Some(backup) => self.cluster.restore(id, backup),
            None => self.cluster.wipe(id),
        }
        self.backups[id].push(now);
        self.cluster.start([id]).await;
    }

    async fn restart_many(&mut self) {
        let count = self.rng.random_range(1..=self.cluster.members);
        let members = (0..self.cluster.members).sample(&mut self.rng, count);
        self.cluster.stop(members.clone()).await;
        members.iter().for_each(|&id| self.backups[id].push(self.cluster.back_up(id)));
        self.cluster.start(members).await;
    }

    async fn heal(&mut self) {
        self.cluster.heal();
        self.unreachable.clear();
        self.cluster.start((0..self.cluster.members).filter(|&id| self.cluster.try_at(id).is_none())).await;
    }
}

/// Returns how many commands were acknowledged, and how many snapshots sent.
async fn torment(members: usize, severity: Severity, seed: u64) -> (usize, usize) {
    let cluster: Cluster = Cluster::formatted(members, seed);
    let mut rng = StdRng::seed_from_u64(seed);
    cluster.world.lock().unwrap().loss = *[0.0, 0.01].choose(&mut rng).unwrap();
    cluster.world.lock().unwrap().delay_max = Duration::from_millis(*[2, 40].choose(&mut rng).unwrap());
    cluster.start(0..members).await;

    let (history, done) = (RefCell::default(), Cell::new(false));
    let backups = (0..members).map(|_| Vec::new()).collect();
    let mut nemesis =
        Nemesis { cluster: &cluster, severity, rng, unreachable: [].into(), forgetful: [].into(), backups };
    let faults = async {
        for _ in 0..ROUNDS {
            nemesis.round().await;
            for replica in (0..members).filter_map(|id| cluster.try_at(id)) {
                assert!(!matches!(replica.health(), MemberHealth::Stopped(_)), "{}", replica.health());
            }
        }
        nemesis.heal().await;
        cluster.world.lock().unwrap().loss = 0.0;
        cluster.settle(0..members).await;
        done.set(true);
    };
    tokio::join!(faults, join_all((0..members).map(|id| client(&cluster, id, &history, &done))));

    let history = history.into_inner();
    for id in 0..members {
        history.check(&cluster.at(id).read(values).await.unwrap());
    }
    cluster.stop(0..members).await;
    (history.acknowledged.len(), cluster.world.lock().unwrap().snapshots_sent)
}

/// Set `REPLICA_SEEDS` to `FIRST..END` for other seeds than the usual few.
fn run(members: usize, severity: Severity) {
    let seeds = std::env::var("REPLICA_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut acknowledged, mut snapshots) = (0, 0);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("{members} members, seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let counts = runtime.unwrap().block_on(torment(members, severity, seed));
        (acknowledged, snapshots) = (acknowledged + counts.0, snapshots + counts.1);
    }
    println!("{members} members: {acknowledged} commands acknowledged, {snapshots} snapshots sent");
    assert!(acknowledged > 0 && snapshots > 0, "the faults left nothing to check");
}

#[test]
fn three_members_keep_every_promise() {
    run(3, Severity::Minority);
}

#[test]
fn five_members_keep_every_promise() {
    run(5, Severity::Minority);
}

#[test]
fn five_members_keep_every_promise_whoever_is_unreachable() {
    run(5, Severity::AnyOutage);
}
