//! The runners that are here, kept in the order in which they should be considered for work, and their accounts' records.
//!
//! Keys and sessions cost nothing, so everything that a worker might want to shed is kept by account: its measured
//! speed, its probation and its place in the queue. Reconnecting, under the same key or a new one, changes none of them.
//!
//! Most of a large fleet is idle, and must cost nothing. So its figures are kept as runners change (`census`), a tick reviews only
//! those that are busy and a few others in turn, and a job's end concerns only those that had something of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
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
    census::{Census, CensusEntry},
    probation::{Blame, Blames, Excuse},
    quantiles::Quantiles,
    ranking::{HeadCount, Requirements, RunnerRanking, ranks_of},
};
use crate::params::{CLAIMED_OVER_KNOWN_MAX, IDLE_REVIEWED_PER_TICK, SPARE_RANKINGS_MAX};
use crate::throughput::{FleetUplinks, UplinkEstimate};

/// Each tick looks up every busy runner several times, and in a tree that was most of its work. The order differs from run to run,
/// so nothing may go through one.
#[expect(clippy::disallowed_types, reason = "only for looking up")]
type Index<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;

/// Every runner that has a session or is between coordinators, and every account that has had one in this term.
#[derive(Default)]
pub(crate) struct FleetState {
    runners: Index<NodeId, Box<RunnerState>>,
    /// Their ids, in order.
    ids: BTreeSet<NodeId>,
    notaries: BTreeSet<NodeId>,
    census: Census,
    /// The runners that have changed since they were last reviewed, or were busy then.
    stirred: BTreeSet<NodeId>,
    /// The last runner that was reviewed because it was its turn.
    last_in_turn: Option<NodeId>,
    /// The runners that may have something of each job: an output, an input, its program, or a connection.
    involved: BTreeMap<JobId, BTreeSet<NodeId>>,
    /// One for each version of a program that a running job uses, and a few spare ones, in the order of their last use.
    rankings: Vec<RunnerRanking>,
    accounts: Index<AccountId, AccountState>,
    /// Each account with a willing worker, once and in order, however many identities it has.
    eligible_accounts: Vec<AccountId>,
    /// Those of them that have a willing worker to which others can connect.
    connectable_accounts: Vec<AccountId>,
    /// How many workers each account has that has any, and the most cores that a worker of each eligible one has.
    account_sizes: Quantiles,
    account_cores: Quantiles,
    /// The accounts that have blames.
    blamed: BTreeSet<AccountId>,
    /// When some accounts were last blamed, even if that has been excused.
    blamed_at: BTreeMap<AccountId, Duration>,
    /// Counts assignments, to record when each runner last got one.
    turns: u64,
    arrivals: u64,
    /// How many workers have left in this term. Home PCs do so all the time, and rented servers never.
    pub departures: u64,
    /// How many of those fell silent first, and so were waited for.
    pub silent_departures: u64,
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
    /// How many of them are over its limit.
    over_limit: u32,
    /// The latest measurement of any of its workers.
    uplink: Option<(f64, Duration)>,
    blames: Blames,
    /// The most cores that one of its workers has, if one is willing.
    cores: Option<u32>,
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
        self.runners.get(&id).map(Box::as_ref)
    }

    /// Every runner. There may be 100,000, so nothing that happens often may go through them all.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &RunnerState> {
        self.ids.iter().map(|id| &*self.runners[id])
    }

    pub fn notaries(&self) -> impl Iterator<Item = &RunnerState> {
        self.notaries.iter().map(|id| &*self.runners[id])
    }

    /// Those of these runners that are still here.
    pub fn those<'a>(&'a self, ids: &'a BTreeSet<NodeId>) -> impl Iterator<Item = &'a RunnerState> {
        ids.iter().filter_map(|&id| self.get(id))
    }

    pub fn census(&self) -> &Census {
        &self.census
    }

    /// The runners that a tick is to look at: all that are busy or have changed, and the next few of the others.
    pub fn take_for_review(&mut self) -> BTreeSet<NodeId> {
        let after = self.last_in_turn.map_or(Bound::Unbounded, Bound::Excluded);
        let in_turn = self.ids.range((after, Bound::Unbounded)).chain(&self.ids).copied();
        let in_turn: Vec<_> = in_turn.take(IDLE_REVIEWED_PER_TICK.min(self.runners.len())).collect();
        self.last_in_turn = in_turn.last().copied();
        let reviewed = self.stirred.iter().copied().chain(in_turn).collect();
        self.stirred.retain(|id| {
            self.runners.get_mut(id).is_some_and(|runner| {
                runner.is_stirred = runner.is_busy();
                runner.is_stirred
            })
        });
        reviewed
    }

    /// Notes that a runner has something of a job, and so is to hear of its end.
    pub fn involve(&mut self, job: JobId, runner: NodeId) {
        self.involved.entry(job).or_default().insert(runner);
    }

    /// Those who have the job's program and take this kind of work, the least busy first and those on probation last.
    pub fn ranked(&self, job: JobId, pool: SlotPool) -> impl ExactSizeIterator<Item = &RunnerState> + Clone {
        self.ranking(job).pools[pool as usize].iter().map(|rank| &*self.runners[&rank.id])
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
        self.ranking(job).pools[pool as usize].range(first..).map(|rank| &*self.runners[&rank.id])
    }

    pub fn cores(&self) -> FleetCores {
        let notaries = self.notaries().filter(|it| it.serves(SlotPool::Notary));
        let notaries = notaries.map(|it| u64::from(it.credible_cores())).sum();
        FleetCores { workers: self.census.serving_cores, notaries }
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
        self.accounts.get(&account).into_iter().flat_map(|it| &it.workers).map(|id| &*self.runners[id])
    }

    /// How many workers the median account has, of those that have any.
    pub fn median_account_size(&self) -> Option<usize> {
        self.account_sizes.median().map(|size| size as usize)
    }

    /// The cores of the median eligible account's largest worker.
    pub fn median_account_cores(&self) -> Option<u32> {
        self.account_cores.median().map(|cores| cores as u32)
    }

    pub fn account_size(&self, account: AccountId) -> usize {
        self.accounts.get(&account).map_or(0, |account| account.workers.len())
    }

    /// Whether an account has more workers than `usual`, or one that is over its limit.
    pub fn is_crowded(&self, account: AccountId, usual: usize) -> bool {
        self.accounts.get(&account).is_some_and(|it| it.workers.len() > usual || it.over_limit > 0)
    }

    /// The accounts from which auditors are drawn: each that has a willing worker, once.
    pub fn eligible_accounts(&self) -> &[AccountId] {
        &self.eligible_accounts
    }

    pub fn connectable_accounts(&self) -> &[AccountId] {
        &self.connectable_accounts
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
                over_limit: 0,
                uplink: None,
                blames: Blames::default(),
                cores: None,
                turn: runner.turn,
                has_been_sampled: false,
            });
            (runner.rank_in_account, runner.turn) = (account.workers.len(), account.turn);
            // The next tick says whether the account may have so many.
            runner.is_over_limit = runner.rank_in_account >= CLAIMED_OVER_KNOWN_MAX as usize;
            account.over_limit += u32::from(runner.is_over_limit);
            runner.is_on_probation = account.blames.is_on_probation();
            account.workers.insert(runner.id());
            let size = account.workers.len() as u32;
            self.account_sizes.replace(Some(size - 1).filter(|&size| size > 0), Some(size));
        } else {
            self.notaries.insert(runner.id());
        }
        self.census.replace(None, CensusEntry::of(&runner));
        self.ids.insert(runner.id());
        self.runners.insert(runner.id(), Box::new(runner));
    }

    pub fn remove(&mut self, id: NodeId) {
        self.update(id, |runner| runner.cores = 0);
        let Some(runner) = self.runners.remove(&id) else { return };
        self.census.replace(CensusEntry::of(&runner), None);
        self.ids.remove(&id);
        self.notaries.remove(&id);
        self.involved.values_mut().for_each(|runners| _ = runners.remove(&id));
        let Some(account) = runner.account else { return };
        let AccountState { workers, over_limit, .. } = self.account(account);
        *over_limit -= u32::from(runner.is_over_limit);
        workers.remove(&id);
        let (size, sibling) = (workers.len() as u32, workers.first().copied());
        self.account_sizes.replace(Some(size + 1), Some(size).filter(|&size| size > 0));
        self.departures += 1;
        self.silent_departures += u64::from(runner.suspect_since.is_some());
        // Another of the account's workers may have its place.
        sibling.into_iter().for_each(|sibling| self.update(sibling, |_| {}));
    }

    /// Changes a runner, if it is here, and keeps the orders and the figures true.
    pub fn update(&mut self, id: NodeId, change: impl FnOnce(&mut RunnerState)) {
        self.update_unreviewed(id, change);
        if self.runners.get_mut(&id).is_some_and(|runner| !std::mem::replace(&mut runner.is_stirred, true)) {
            self.stirred.insert(id);
        }
    }

    /// The same for a change that gives the next tick no reason to look at the runner.
    fn update_unreviewed(&mut self, id: NodeId, change: impl FnOnce(&mut RunnerState)) {
        let Some(runner) = self.runners.get_mut(&id) else { return };
        let (before, counted) = (ranks_of(runner), CensusEntry::of(runner));
        let (was_willing, cores, was_over_limit) = (runner.is_willing(), runner.cores, runner.is_over_limit);
        let (offered, was_connectable) = (runner.offer, runner.is_connectable());
        change(runner);
        let after = ranks_of(runner);
        if (offered, before) != (runner.offer, after) {
            for ranking in &mut self.rankings {
                let with = |offer, ranks| ranking.requirements.filter(&runner.build, offer, ranks);
                ranking.replace(with(offered, before), with(runner.offer, after));
            }
        }
        if let Some(account) = runner.account.filter(|_| runner.is_over_limit != was_over_limit) {
            let count = &mut self.accounts.get_mut(&account).expect("it has a worker").over_limit;
            *count = if was_over_limit { *count - 1 } else { *count + 1 };
        }
        self.census.replace(counted, CensusEntry::of(runner));
        let has_changed = (was_willing, cores, was_connectable)
            != (runner.is_willing(), runner.cores, runner.is_connectable());
        if let Some(account) = runner.account.filter(|_| has_changed) {
            let cores_now = runner.cores;
            self.recount_account(account, cores_now);
        }
    }

    /// One of an account's workers has changed, and now has so many `cores`.
    fn recount_account(&mut self, id: AccountId, cores: u32) {
        let is_eligible = self.of_account(id).any(RunnerState::is_willing);
        let is_connectable = self.of_account(id).any(|it| it.is_willing() && it.is_connectable());
        for (accounts, is_among) in
            [(&mut self.eligible_accounts, is_eligible), (&mut self.connectable_accounts, is_connectable)]
        {
            match (accounts.binary_search(&id), is_among) {
                (Err(at), true) => accounts.insert(at, id),
                (Ok(at), false) => _ = accounts.remove(at),
                _ => {}
            }
        }
        let (before, all) = (self.accounts[&id].cores, || self.of_account(id).map(|worker| worker.cores));
        let after = match before {
            _ if !is_eligible => None,
            // An account may have thousands of workers, mostly alike.
            Some(most) if cores >= most || all().any(|other| other == most) => Some(most.max(cores)),
            _ => all().max(),
        };
        self.account(id).cores = after;
        self.account_cores.replace(before, after);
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
        // An idle worker's figures follow the fleet's medians, which move all the time. If that had it reviewed again, it always would be.
        if uplink.is_at_rest() && uplink.record() == runner.uplink.record() {
            return self.update_unreviewed(id, |runner| runner.uplink = uplink);
        }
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
            self.blamed_at.insert(id, now);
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

    /// How many of the eligible accounts have been blamed since then. No later call may ask about an earlier time.
    pub fn count_blamed_since(&mut self, since: Duration) -> usize {
        self.blamed_at.retain(|_, at| *at >= since);
        self.blamed_at.keys().filter(|id| self.accounts[id].cores.is_some()).count()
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
        self.involve(job, id);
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
            None => {
                let ranking = RunnerRanking::new(requirements, job.id, self.iter());
                self.rankings.push(ranking);
            }
        }
    }

    /// Drops all holdings of a job, and returns the runners that may have something of it. Any notary may have its input.
    pub(super) fn forget_job(&mut self, job: JobId) -> Vec<NodeId> {
        if let Some(at) = self.rankings.iter().position(|ranking| ranking.jobs.contains(&job)) {
            self.rankings[at].jobs.remove(&job);
            self.rankings[at..].rotate_left(1);
        }
        let spare: Vec<_> =
            (0..self.rankings.len()).filter(|&at| self.rankings[at].jobs.is_empty()).collect();
        spare.into_iter().rev().skip(SPARE_RANKINGS_MAX).for_each(|at| _ = self.rankings.remove(at));
        let mut involved = self.involved.remove(&job).unwrap_or_default();
        involved.extend(&self.notaries);
        involved.retain(|id| self.runners.get_mut(id).map(|runner| runner.release_job(job)).is_some());
        involved.into_iter().collect()
    }

    /// Panics unless the orders are what they would be if they were made afresh.
    pub(super) fn check_invariants(&self) {
        for ranking in &self.rankings {
            let fresh = RunnerRanking::new(ranking.requirements.clone(), JobId(0), self.iter());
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
        let connectable =
            self.iter().filter(|it| it.is_willing() && it.is_connectable()).filter_map(|it| it.account);
        assert!(
            BTreeSet::from_iter(connectable).iter().eq(&self.connectable_accounts),
            "the narrowed pool is stale"
        );
        let (mut census, mut sizes, mut cores) = <(Census, Quantiles, Quantiles)>::default();
        for runner in self.iter() {
            census.replace(None, CensusEntry::of(runner));
            assert!(
                !runner.is_busy() || self.stirred.contains(&runner.id()),
                "a busy runner is not reviewed"
            );
            let is_involved = |job| self.involved.get(&job).is_some_and(|it| it.contains(&runner.id()));
            assert!(
                runner.bytes_by_job().all(|(job, _)| is_involved(job)),
                "a runner would miss a job's end"
            );
        }
        assert_eq!(self.ids.len(), self.runners.len(), "a runner is not listed");
        for id in self.iter().filter_map(|it| it.account).collect::<BTreeSet<_>>() {
            let (account, over_limit) =
                (&self.accounts[&id], self.of_account(id).filter(|it| it.is_over_limit));
            assert_eq!(account.over_limit as usize, over_limit.count(), "an account's count is stale");
            sizes.replace(None, Some(account.workers.len() as u32));
            cores.replace(
                None,
                self.of_account(id).map(|it| it.cores).max().filter(|_| eligible.contains(&id)),
            );
        }
        assert!(
            (&census, &sizes, &cores) == (&self.census, &self.account_sizes, &self.account_cores),
            "the census is stale"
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
