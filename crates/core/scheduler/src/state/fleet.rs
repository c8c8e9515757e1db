//! The runners that are here, kept in the order in which they should be considered for work, and their accounts' records.
//!
//! Keys and sessions cost nothing, so everything that a worker might want to shed is kept by account: its measured
//! speed, its probation and its place in the queue. Reconnecting, under the same key or a new one, changes none of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_ledger::{AccountId, Job, UnixTime};
use assay_protocol::{Build, Peer};

use super::{
    POOLS, RunnerState, SlotPool,
    attempt::AttemptState,
    probation::{Blame, Blames, Excuse},
    ranking::{HeadCount, Requirements, RunnerRanking, ranks_of},
};
use crate::params::WORKERS_OVER_MEDIAN;
use crate::throughput::{FleetUplinks, UplinkEstimate};

/// Every runner that has a session or is between coordinators, and every account that has had one in this term.
#[derive(Default)]
pub(crate) struct FleetState {
    runners: BTreeMap<NodeId, RunnerState>,
    /// One for each version of a program that a running job uses.
    rankings: Vec<RunnerRanking>,
    accounts: BTreeMap<AccountId, AccountState>,
    /// Each account with a willing worker, once and in order, however many identities it has.
    eligible_accounts: Vec<AccountId>,
    /// The accounts that have blames.
    blamed: BTreeSet<AccountId>,
    /// Counts assignments, to record when each runner last got one.
    turns: u64,
    arrivals: u64,
    /// How many workers have left in this term. Home PCs do so all the time, and rented servers never.
    pub departures: u64,
}

/// The disks of the workers that take work, by their own word.
#[derive(Clone, Copy, Default)]
pub(crate) struct FleetDisks {
    pub workers: u64,
    pub total_bytes: u64,
    pub largest_bytes: u64,
    pub median_bytes: u64,
}

/// The cores of the runners that take work, as far as they are believed.
#[derive(Clone, Copy, Default)]
pub(crate) struct FleetCores {
    pub workers: u64,
    pub notaries: u64,
}

/// What is remembered of an account, for as long as this leader lasts.
struct AccountState {
    workers: BTreeSet<NodeId>,
    /// The latest measurement of any of its workers.
    uplink: Option<(f64, Duration)>,
    blames: Blames,
    /// When it was last blamed, even if that has been excused.
    blamed_at: Option<Duration>,
    turn: [u64; POOLS.len()],
    has_been_sampled: bool,
}

/// A runner's place in the order in which runners are considered for work. The fields are compared in turn, and the
/// least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunnerRank {
    pub(super) is_on_probation: bool,
    /// The share of its slots that is taken, in 1,024ths.
    fullness: u32,
    /// In seconds, on a logarithmic scale, so that workers with about the same backlog take turns.
    backlog: u8,
    rank_in_account: usize,
    slowness: u8,
    turn: u64,
    id: NodeId,
    pub(super) is_connectable: bool,
}

impl FleetState {
    pub fn get(&self, id: NodeId) -> Option<&RunnerState> {
        self.runners.get(&id)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &RunnerState> {
        self.runners.values()
    }

    /// Those who have the job's program and take this kind of work, the least busy first and those on probation last.
    pub fn ranked(&self, job: JobId, pool: SlotPool) -> impl ExactSizeIterator<Item = &RunnerState> + Clone {
        self.ranking(job).pools[pool as usize].iter().map(|rank| &self.runners[&rank.id])
    }

    /// Those of them who are on probation.
    pub fn ranked_on_probation(
        &self,
        job: JobId,
        pool: SlotPool,
    ) -> impl Iterator<Item = &RunnerState> + Clone {
        let id = NodeId::from_bytes([0; 32]);
        let first = RunnerRank {
            is_on_probation: true,
            fullness: 0,
            backlog: 0,
            rank_in_account: 0,
            slowness: 0,
            turn: 0,
            id,
            is_connectable: false,
        };
        self.ranking(job).pools[pool as usize].range(first..).map(|rank| &self.runners[&rank.id])
    }

    /// It visits every runner.
    pub fn disks(&self) -> FleetDisks {
        let workers = self.iter().filter(|runner| runner.serves(SlotPool::Narrow));
        let mut disks: Vec<_> = workers.map(|worker| worker.disk_bytes).collect();
        let Some(&largest_bytes) = disks.iter().max() else { return FleetDisks::default() };
        let count = disks.len();
        FleetDisks {
            workers: count as u64,
            total_bytes: disks.iter().copied().fold(0, u64::saturating_add),
            largest_bytes,
            median_bytes: *disks.select_nth_unstable(count / 2).1,
        }
    }

    /// It visits every runner.
    pub fn cores(&self) -> FleetCores {
        let of =
            |pool| self.iter().filter(|it| it.serves(pool)).map(|it| u64::from(it.credible_cores())).sum();
        FleetCores { workers: of(SlotPool::Narrow), notaries: of(SlotPool::Notary) }
    }

    /// How many workers have the job's program and take work.
    pub fn head_count(&self, job: JobId) -> HeadCount {
        self.ranking(job).head_count
    }

    fn ranking(&self, job: JobId) -> &RunnerRanking {
        let ranking = self.rankings.iter().find(|ranking| ranking.jobs.contains(&job));
        ranking.expect("a job is ranked for as long as it is open")
    }

    pub fn of_account(&self, account: AccountId) -> impl Iterator<Item = &RunnerState> {
        self.accounts.get(&account).into_iter().flat_map(|it| &it.workers).map(|id| &self.runners[id])
    }

    /// Each account that has a worker here, and how many it has.
    pub fn account_sizes(&self) -> impl Iterator<Item = (AccountId, usize)> {
        self.accounts.iter().map(|(&id, account)| (id, account.workers.len())).filter(|&(_, size)| size > 0)
    }

    /// The accounts from which auditors are drawn: each that has a willing worker, once.
    pub fn eligible_accounts(&self) -> &[AccountId] {
        &self.eligible_accounts
    }

    /// Adds a runner that does not take work yet.
    ///
    /// A new account's place among equally idle workers is random. If ties went by name, an attacker could choose a
    /// name that comes first, and the same few workers would get both sides of a shuffle.
    pub fn insert(
        &mut self,
        peer: Peer,
        build: Arc<Build>,
        account: Option<AccountId>,
        tie_breaks: [u32; POOLS.len()],
        uplinks: FleetUplinks,
    ) {
        let mut runner = RunnerState::new(peer, build, account);
        runner.turn = tie_breaks.map(u64::from);
        let record = account.and_then(|account| self.accounts.get(&account)?.uplink);
        runner.uplink = UplinkEstimate::inherited(record, uplinks);
        self.arrivals += 1;
        runner.arrival = self.arrivals;
        if let Some(account) = account {
            let account = self.accounts.entry(account).or_insert_with(|| AccountState {
                workers: BTreeSet::new(),
                uplink: None,
                blames: Blames::default(),
                blamed_at: None,
                turn: runner.turn,
                has_been_sampled: false,
            });
            (runner.rank_in_account, runner.turn) = (account.workers.len(), account.turn);
            // The next tick says whether the account may have so many.
            runner.is_over_limit = runner.rank_in_account >= WORKERS_OVER_MEDIAN;
            runner.is_on_probation = account.blames.is_on_probation();
            account.workers.insert(runner.id());
        }
        self.runners.insert(runner.id(), runner);
    }

    pub fn remove(&mut self, id: NodeId) {
        self.update(id, |runner| runner.cores = 0);
        if let Some(account) = self.runners.remove(&id).and_then(|runner| runner.account) {
            self.account(account).workers.remove(&id);
            self.departures += 1;
        }
    }

    /// Changes a runner, if it is here, and keeps the orders true.
    pub fn update(&mut self, id: NodeId, change: impl FnOnce(&mut RunnerState)) {
        let Some(runner) = self.runners.get_mut(&id) else { return };
        let (before, offered, was_willing) = (ranks_of(runner), runner.offer, runner.is_willing());
        change(runner);
        let after = ranks_of(runner);
        for ranking in &mut self.rankings {
            let with = |offer, ranks| ranking.requirements.filter(&runner.build, offer, ranks);
            ranking.replace(with(offered, before), with(runner.offer, after));
        }
        if let Some(account) = runner.account.filter(|_| was_willing != runner.is_willing()) {
            let is_eligible = self.of_account(account).any(RunnerState::is_willing);
            match (self.eligible_accounts.binary_search(&account), is_eligible) {
                (Err(at), true) => self.eligible_accounts.insert(at, account),
                (Ok(at), false) => _ = self.eligible_accounts.remove(at),
                _ => {}
            }
        }
    }

    /// Records the build that a runner has come back with, which may have other programs than its last.
    pub fn set_build(&mut self, id: NodeId, build: Arc<Build>) {
        let Some(runner) = self.runners.get_mut(&id) else { return };
        let ranks = ranks_of(runner);
        for ranking in &mut self.rankings {
            let with = |build: &Build| ranking.requirements.filter(build, runner.offer, ranks);
            ranking.replace(with(&runner.build), with(&build));
        }
        runner.build = build;
    }

    /// Stores new figures for a worker's uplink, and its record with its account.
    pub fn set_uplink(&mut self, id: NodeId, uplink: UplinkEstimate) {
        let Some(runner) = self.get(id) else { return };
        if let Some(account) = runner.account.filter(|_| uplink.record() != runner.uplink.record()) {
            self.account(account).uplink = uplink.record();
        }
        self.update(id, |runner| runner.uplink = uplink);
    }

    pub fn note_timing(&mut self, id: NodeId, bytes_per_second: Option<u64>, at: UnixTime, now: Duration) {
        if let Some(runner) = self.get(id) {
            self.set_uplink(id, runner.uplink.with_timing(bytes_per_second, at, now));
        }
    }

    /// Puts a worker's account on probation, for a time in proportion to the delay that it has caused.
    pub fn penalize(&mut self, id: NodeId, now: Duration, delay: Duration) {
        self.blame(id, now, delay, Excuse::None);
    }

    /// The same for a delay that may have another cause.
    pub fn blame(&mut self, id: NodeId, now: Duration, delay: Duration, excuse: Excuse) {
        let Some(id) = self.get(id).and_then(|runner| runner.account) else { return };
        self.blamed.insert(id);
        // A submitter can cause this kind at will, and must not pass that off as an outage.
        if excuse != Excuse::SharedInput {
            self.account(id).blamed_at = Some(now);
        }
        self.change_blames(id, |blames| blames.add(excuse, now, delay));
    }

    /// Lifts the blames that have run out, or are excused, and the probations that rest on them.
    pub fn lift_blames(&mut self, now: Duration, is_excused: impl Fn(&Blame) -> bool) {
        for id in self.blamed.clone() {
            self.change_blames(id, |blames| blames.lift(now, &is_excused));
        }
        self.blamed.retain(|id| !self.accounts[id].blames.is_empty());
    }

    fn change_blames(&mut self, id: AccountId, change: impl FnOnce(&mut Blames)) {
        let account = self.account(id);
        let was_on_probation = account.blames.is_on_probation();
        change(&mut account.blames);
        if account.blames.is_on_probation() != was_on_probation {
            for worker in account.workers.clone() {
                self.update(worker, |runner| runner.is_on_probation = !was_on_probation);
            }
        }
    }

    /// Whether a worker's account is blamed for any delay, with probation or without.
    pub fn is_blamed(&self, worker: NodeId) -> bool {
        self.get(worker).and_then(|it| it.account).is_some_and(|account| self.blamed.contains(&account))
    }

    /// How many of the eligible accounts have been blamed since then.
    pub fn count_blamed_since(&self, since: Duration) -> usize {
        self.eligible_accounts.iter().filter(|id| self.accounts[id].blamed_at >= Some(since)).count()
    }

    /// Whether one of the account's commitments has had a newcomer's chance of an audit.
    pub fn has_been_sampled(&self, account: AccountId) -> bool {
        self.accounts.get(&account).is_some_and(|account| account.has_been_sampled)
    }

    pub fn note_sampled(&mut self, account: AccountId) {
        self.accounts.entry(account).and_modify(|account| account.has_been_sampled = true);
    }

    pub(super) fn load(&mut self, attempt: &AttemptState) {
        let AttemptState { runner: id, job, pool, cost, .. } = *attempt;
        self.turns += 1;
        let turn = u64::from(u32::MAX) + self.turns;
        self.update(id, |runner| {
            runner.attempts.insert(attempt.id);
            runner.charge(job, cost.disk);
            runner.load[pool as usize] += 1;
            runner.turn[pool as usize] = turn;
            runner.reserved.uplink += cost.uplink;
            runner.reserved.disk += cost.disk;
            runner.reserved.inflow += cost.inflow;
        });
        if let Some(account) = self.get(id).and_then(|runner| runner.account) {
            self.account(account).turn[pool as usize] = turn;
        }
    }

    pub(super) fn unload(&mut self, attempt: &AttemptState) {
        let AttemptState { runner: id, job, pool, cost, .. } = *attempt;
        self.update(id, |runner| {
            runner.attempts.remove(&attempt.id);
            runner.refund(job, cost.disk);
            runner.load[pool as usize] -= 1;
            runner.reserved.uplink -= cost.uplink;
            runner.reserved.disk -= cost.disk;
            runner.reserved.inflow -= cost.inflow;
        });
    }

    /// Ranks the runners that have the job's program, unless that is done already for another job.
    pub(super) fn open_job(&mut self, job: &Job) {
        let requirements = Requirements::of(&job.pipeline);
        match self.rankings.iter_mut().find(|ranking| ranking.requirements == requirements) {
            Some(ranking) => _ = ranking.jobs.insert(job.id),
            None => self.rankings.push(RunnerRanking::new(requirements, job.id, self.runners.values())),
        }
    }

    /// Drops all holdings of a job, and returns every runner.
    pub(super) fn forget_job(&mut self, job: JobId) -> Vec<NodeId> {
        self.rankings.iter_mut().for_each(|ranking| _ = ranking.jobs.remove(&job));
        self.rankings.retain(|ranking| !ranking.jobs.is_empty());
        self.runners.values_mut().for_each(|runner| runner.release_job(job));
        self.runners.keys().copied().collect()
    }

    /// Panics unless the orders are what they would be if they were made afresh.
    pub(super) fn check_invariants(&self) {
        for ranking in &self.rankings {
            let fresh = RunnerRanking::new(ranking.requirements.clone(), JobId(0), self.runners.values());
            assert!(
                (&ranking.pools, ranking.head_count) == (&fresh.pools, fresh.head_count),
                "a ranking is stale"
            );
        }
        let eligible: BTreeSet<_> =
            self.iter().filter(|it| it.is_willing()).filter_map(|it| it.account).collect();
        assert!(
            eligible.iter().eq(&self.eligible_accounts),
            "the auditors' pool is not the willing accounts"
        );
    }

    fn account(&mut self, id: AccountId) -> &mut AccountState {
        self.accounts.get_mut(&id).expect("an account is recorded with its first worker")
    }
}

impl RunnerRank {
    pub fn of(runner: &RunnerState, pool: SlotPool) -> Self {
        Self {
            is_on_probation: runner.is_on_probation,
            fullness: runner.load(pool) * 1024 / runner.slots(pool),
            backlog: (runner.uplink.backlog_s() as u64).saturating_add(1).ilog2() as u8,
            rank_in_account: runner.rank_in_account,
            slowness: runner.uplink.slowness(),
            turn: runner.turn[pool as usize],
            id: runner.id(),
            is_connectable: runner.is_connectable(),
        }
    }
}
