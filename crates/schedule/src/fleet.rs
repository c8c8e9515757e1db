//! The runners that are here, kept in the order in which they should be given work.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commit::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::AccountId;
use assay_protocol::{AttemptId, Peer};

/// Attempts for each core, so that a worker fetches and reports while it computes.
const ATTEMPTS_PER_CORE: u32 = 4;
/// A notary's attempts mostly wait on home uplinks. It takes 500 of 20 Mbit/s to fill 10 Gbit/s.
const NOTARY_ATTEMPTS_PER_CORE: u32 = 32;
const NOTARY_ATTEMPTS_MIN: u32 = 128;
/// A worker's core count is its own claim, and must not buy it the whole job.
const CORES_MAX: u32 = 64;

/// Kinds of work that do not compete for a place. If they did, tasks waiting for the far side of a shuffle could
/// fill the fleet and leave no room for their own producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pool {
    Narrow,
    Gather,
    Notary,
}

pub(crate) const POOLS: [Pool; 3] = [Pool::Narrow, Pool::Gather, Pool::Notary];

/// Who answers for a runner. A failure counts against the account, or its next identity would get the retry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Party {
    Account(AccountId),
    Notary(NodeId),
}

pub(crate) struct Runner {
    pub peer: Peer,
    /// `None` for a notary.
    pub account: Option<AccountId>,
    pub cores: u32,
    pub leaving: bool,
    /// It has no session, and counts as gone at this time.
    pub away_until: Option<Duration>,
    /// It gave up or ran late, and comes last for new work until it has finished some.
    pub is_doubtful: bool,
    /// It does not serve what it holds, so until this time its copies do not count.
    pub shunned_until: Option<Duration>,
    pub offences: u32,
    /// The last account to complain of it, and when.
    pub accuser: Option<(AccountId, Duration)>,
    pub attempts: BTreeSet<AttemptId>,
    pub holdings: BTreeSet<(JobId, TaskId)>,
    /// How many of its account's workers were here when it came. Identities are free, so among equally idle
    /// workers every account's first goes before any account's second.
    elders: usize,
    load: [u32; POOLS.len()],
    /// When it last got work from each pool, counted in assignments. Equals take turns.
    turn: [u64; POOLS.len()],
}

impl Runner {
    /// Its first turns are drawn by lot. Were they in order of name, one could choose a name that comes first, and
    /// the same few workers would get both sides of a shuffle.
    pub fn new(peer: Peer, account: Option<AccountId>, lots: [u32; POOLS.len()]) -> Self {
        Self {
            peer,
            account,
            cores: 0,
            leaving: false,
            away_until: None,
            is_doubtful: false,
            shunned_until: None,
            offences: 0,
            accuser: None,
            attempts: BTreeSet::new(),
            holdings: BTreeSet::new(),
            elders: 0,
            load: Default::default(),
            turn: lots.map(u64::from),
        }
    }

    pub fn party(&self) -> Party {
        self.account.map_or(Party::Notary(self.peer.id), Party::Account)
    }

    /// Whether its account can be drawn for it. When a coordinator dies, colluders hurry back and the honest are
    /// paced, so being between coordinators must not matter.
    fn is_willing(&self) -> bool {
        self.cores > 0 && !self.leaving
    }

    pub fn takes_work(&self) -> bool {
        self.is_willing() && self.away_until.is_none()
    }

    pub fn comes_last(&self) -> bool {
        self.is_doubtful || self.shunned_until.is_some()
    }

    pub fn serves(&self, pool: Pool) -> bool {
        self.takes_work() && (pool == Pool::Notary) == self.account.is_none()
    }

    pub fn load(&self, pool: Pool) -> u32 {
        self.load[pool as usize]
    }

    /// Whether it has fewer than `stretch` times its usual number of attempts.
    pub fn has_room(&self, pool: Pool, stretch: u32) -> bool {
        self.load[pool as usize] < self.capacity() * stretch
    }

    fn capacity(&self) -> u32 {
        let cores = self.cores.min(CORES_MAX);
        match self.account {
            Some(_) => cores * ATTEMPTS_PER_CORE,
            None => (cores * NOTARY_ATTEMPTS_PER_CORE).max(NOTARY_ATTEMPTS_MIN),
        }
    }

    pub fn rank(&self, pool: Pool) -> Rank {
        let (load, turn) = (self.load[pool as usize], self.turn[pool as usize]);
        let fullness = load * 1024 / self.capacity().max(1);
        Rank { is_last: self.comes_last(), fullness, elders: self.elders, turn, id: self.peer.id }
    }
}

/// The least gets the next attempt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    is_last: bool,
    fullness: u32,
    elders: usize,
    turn: u64,
    id: NodeId,
}

#[derive(Default)]
pub(crate) struct Fleet {
    runners: BTreeMap<NodeId, Runner>,
    ranking: [BTreeSet<Rank>; POOLS.len()],
    by_account: BTreeMap<AccountId, BTreeSet<NodeId>>,
    /// Each account with a willing worker, once and in order, however many identities it has.
    answering: Vec<AccountId>,
    turns: u64,
}

impl Fleet {
    pub fn get(&self, id: NodeId) -> Option<&Runner> {
        self.runners.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Runner> {
        self.runners.values()
    }

    /// Those who take this kind of work, the most fitting first.
    pub fn ranked(&self, pool: Pool) -> impl Iterator<Item = &Runner> {
        self.ranking[pool as usize].iter().map(|rank| &self.runners[&rank.id])
    }

    /// Those of them who come last.
    pub fn ranked_last(&self, pool: Pool) -> impl Iterator<Item = &Runner> {
        let first = Rank { is_last: true, fullness: 0, elders: 0, turn: 0, id: NodeId::from_bytes([0; 32]) };
        self.ranking[pool as usize].range(first..).map(|rank| &self.runners[&rank.id])
    }

    pub fn of_account(&self, account: AccountId) -> impl Iterator<Item = &Runner> {
        self.by_account.get(&account).into_iter().flatten().map(|id| &self.runners[id])
    }

    pub fn answering(&self) -> &[AccountId] {
        &self.answering
    }

    /// Adds a runner that does not take work yet.
    pub fn insert(&mut self, mut runner: Runner) {
        assert!(!runner.is_willing());
        if let Some(account) = runner.account {
            let siblings = self.by_account.entry(account).or_default();
            runner.elders = siblings.len();
            siblings.insert(runner.peer.id);
        }
        self.runners.insert(runner.peer.id, runner);
    }

    pub fn remove(&mut self, id: NodeId) {
        self.update(id, |runner| runner.cores = 0);
        let Some(account) = self.runners.remove(&id).and_then(|runner| runner.account) else { return };
        if self.by_account.get_mut(&account).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.by_account.remove(&account);
        }
    }

    /// Changes a runner, if it is here, and keeps the orders true.
    pub fn update(&mut self, id: NodeId, change: impl FnOnce(&mut Runner)) {
        let Some(runner) = self.runners.get_mut(&id) else { return };
        let ranks = |runner: &Runner| POOLS.map(|pool| runner.serves(pool).then(|| runner.rank(pool)));
        let (before, was_willing) = (ranks(runner), runner.is_willing());
        change(runner);
        for ((ranking, before), after) in self.ranking.iter_mut().zip(before).zip(ranks(runner)) {
            if before != after {
                before.map(|rank| ranking.remove(&rank));
                ranking.extend(after);
            }
        }
        if let Some(account) = runner.account.filter(|_| was_willing != runner.is_willing()) {
            let is_answering = self.of_account(account).any(Runner::is_willing);
            match (self.answering.binary_search(&account), is_answering) {
                (Err(at), true) => self.answering.insert(at, account),
                (Ok(at), false) => _ = self.answering.remove(at),
                _ => {}
            }
        }
    }

    pub fn load(&mut self, id: NodeId, pool: Pool, attempt: AttemptId) {
        self.turns += 1;
        let turn = u64::from(u32::MAX) + self.turns;
        self.update(id, |runner| {
            runner.attempts.insert(attempt);
            runner.load[pool as usize] += 1;
            runner.turn[pool as usize] = turn;
        });
    }

    pub fn unload(&mut self, id: NodeId, pool: Pool, attempt: AttemptId) {
        self.update(id, |runner| {
            runner.attempts.remove(&attempt);
            runner.load[pool as usize] -= 1;
        });
    }

    /// Drops all holdings of a job, and returns every runner: any of them may have pieces of it.
    pub fn forget_job(&mut self, job: JobId) -> Vec<NodeId> {
        self.runners.values_mut().for_each(|runner| runner.holdings.retain(|&(of, _)| of != job));
        self.runners.keys().copied().collect()
    }
}
