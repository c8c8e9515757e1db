//! Model-checks the real [`RecoveryState`] around a sketch of Raft, with five members or three.
//!
//! A vote or an acknowledgement is one step, and stays with whoever received it even when the giver's disk forgets it.
//! An admission may arrive however late. The two rounds of a recovery quorum are taken as the one instant that they
//! establish; its recovery votes may then arrive however late. At any time that Raft allows, a leader may take the vote
//! from any other member or give it back, and give all new members theirs. The only limit on faults is the promise's
//! own: the disks that have lost something are a minority, of all members and of the voters.
//!
//! Some stories also have an operator, who may put in a disk of another history, replace a member that still runs, and
//! force a recovery whenever no disk that answers was restored. Such a force is never withdrawn. Two leaders that both
//! acknowledge would show as a committed entry that is overwritten.

use std::{
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher},
};

use assay_raft::recovery::{
    DiskTrust, Force, History, LogPosition, MemberId, MemberReport, MemberSet, RecoveryQuorum, RecoveryState,
    RecoveryToken, VoteHandling, Voters, is_outvoted, majority,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use stateright::{Checker, Model, Property};

const CAMPAIGNS_MAX: usize = 6;
const LOG_MAX: usize = 20;
const SAFE: &str = "no committed entry is lost";

/// Tells campaigns apart even if a forgetful member uses a term twice.
type Campaign = u8;

/// Logs speak of a member by name, so that members can be sorted. It is given one when it first loses its vote.
/// New members share one, and so get their votes together.
type Name = u8;

const NEW_MEMBERS: Name = 1;
/// The member that a new one replaces, in the stories that have one.
const REPLACED: Name = 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Entry {
    term: u8,
    /// The campaign whose winner wrote it.
    campaign: Campaign,
    /// The [`Voters`] from this entry on, old and new: a bit for each name that is left out.
    left_out: [u8; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Log {
    len: u8,
    entries: [Entry; LOG_MAX],
}

/// Hashing is most of what the checker does, so it gets one word for each entry that is in use.
impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u8(self.len);
        for entry in &self.entries[..usize::from(self.len)] {
            hasher.write(&[entry.term, entry.campaign, entry.left_out[0], entry.left_out[1]]);
        }
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.entries[..usize::from(self.len)].fmt(f)
    }
}

impl Log {
    fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.len)] = entry;
        self.len += 1;
    }

    fn last_entry(&self) -> Entry {
        self.entries[usize::from(self.len.saturating_sub(1))]
    }

    fn prefix(&self, len: u8) -> Self {
        let mut prefix = Self { len, ..*self };
        prefix.entries[usize::from(len)..].fill(Entry::default());
        prefix
    }

    fn extends(&self, other: &Self) -> bool {
        self.len >= other.len && self.prefix(other.len) == *other
    }

    fn last(&self) -> Option<LogPosition> {
        let index = self.len.checked_sub(1)?;
        Some(LogPosition { term: self.last_entry().term.into(), index: index.into() })
    }

    fn history(&self) -> History {
        let entries = (0..).zip(&self.entries[..usize::from(self.len)]);
        entries.map(|(index, entry)| LogPosition { term: entry.term.into(), index }).collect()
    }
}

/// A member is only ever in a term by having voted in it, or by following its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Log,
    whole: bool,
    /// How much of the log has been applied.
    applied: u8,
    /// Whether the member has marked it as forked.
    forked: bool,
}

impl Disk {
    fn applied(&self) -> Log {
        self.log.prefix(self.applied)
    }

    fn is_foreign(&self) -> bool {
        self.log.entries[0].campaign == Campaign::MAX
    }

    /// From another grid, or from a history that a restore has given up. Its one entry looks newest, or oldest.
    fn foreign(term: u8) -> Self {
        let mut log = Log::default();
        log.push(Entry { term, campaign: Campaign::MAX, left_out: [0; 2] });
        Self { term, log, whole: true, applied: 1, forked: false }
    }
}

/// The members that a configuration lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Settings {
    All,
    BeforeReplacement,
    AfterReplacement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate(Campaign),
    Leader(Campaign),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    name: Name,
    settings: Settings,
    disk: Disk,
    backup: Disk,
    recovery: RecoveryState,
    role: Role,
    nonce: u8,
    /// Its disk has lost something, and it has not been active since.
    forgetful: bool,
    /// The leader's log up to the barrier that this member asked for.
    admission: Option<(RecoveryToken, Log)>,
    /// The term of a recovery vote on its way here. It may arrive after its election is over.
    recovery_vote: Option<(RecoveryToken, u8)>,
    /// What each campaign's owner remembers of this member: 1 for a vote, and once it has won, the length
    /// acknowledged. Kept here so that members can be sorted, but no crash of this member erases it.
    promised: [u8; CAMPAIGNS_MAX],
}

/// How many more of each thing may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    writes: u8,
    crashes: u8,
    /// Crashes that leave a backup in place of the disk, and lead straight into a recovery: once they begin nothing
    /// else is spent, before the recovery or after it. That is the hardest order, and far cheaper to explore than every
    /// order.
    rollbacks: u8,
    admissions: u8,
    elections: u8,
    recoveries: u8,
    voter_changes: u8,
    /// Beyond the one that every member has from the start.
    backups: u8,
    forces: u8,
    foreign_disks: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State<const MEMBERS: usize> {
    members: [Member; MEMBERS],
    committed: Log,
    committed_in: u8,
    overwritten: bool,
    campaigns: Campaign,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Nothing,
    Everything,
    SinceBackup,
    /// Everything, and a foreign disk of this term takes its place.
    ToForeign(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write(MemberId),
    Replicate {
        leader: MemberId,
        to: MemberId,
    },
    Stand(MemberId),
    RequestVote {
        candidate: MemberId,
        voter: MemberId,
    },
    Crash(MemberId, Loss),
    AskAdmission {
        leader: MemberId,
        by: MemberId,
    },
    HearAdmission(MemberId),
    HearLateRecoveryVote(MemberId),
    Recover {
        absent: u8,
    },
    /// Begins to change whether `of` votes, or with `None`, ends the change.
    ChangeVoters {
        leader: MemberId,
        of: Option<MemberId>,
    },
    BackUp(MemberId),
    Force {
        absent: u8,
    },
    /// Restarts a member with the settings that list the new member in place of the replaced one.
    Install(MemberId),
}

/// Where a story starts. Member 0 leads term 1, and every disk has just been backed up.
#[derive(Clone, Copy, Debug)]
enum Start {
    AllVote,
    /// The last member has been demoted, and has not heard of it.
    OneDemoted,
    /// Only this many members vote. The rest have just caught up as learners, and their backups are empty.
    Founders(usize),
    /// The last member is new and empty, and only its own settings list it. It is to replace the one before it.
    Replacing,
}

fn active_state() -> RecoveryState {
    let (mut recovery, start) =
        (RecoveryState::boot(0, DiskTrust::Unproven), LogPosition { term: 0, index: 0 });
    recovery.admit(recovery.token().unwrap(), start);
    recovery.on_applied(start);
    recovery
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl<const MEMBERS: usize> State<MEMBERS> {
    fn write(&mut self, id: MemberId) -> Option<()> {
        self.write_with(id, self.members[id].disk.log.last_entry().left_out)
    }

    fn write_with(&mut self, id: MemberId, left_out: [u8; 2]) -> Option<()> {
        let leader = &mut self.members[id];
        let Role::Leader(campaign) = leader.role else { return None };
        leader.disk.log.push(Entry { term: leader.disk.term, campaign, left_out });
        leader.promised[usize::from(campaign)] = leader.disk.log.len;
        if self.voters(id).any() == MemberSet::only(id) {
            let Disk { term, log, .. } = self.members[id].disk;
            self.commit(log, term);
            self.members[id].apply(log);
        }
        Some(())
    }

    fn replicate(&mut self, from: MemberId, to: MemberId) -> Option<()> {
        let Member { role: Role::Leader(campaign), disk: Disk { term, log, .. }, .. } = self.members[from]
        else {
            return None;
        };
        require([from, to].iter().all(|&id| self.members[id].recovery.may_replicate(term.into())))?;
        require(self.members[to].disk.term <= term && self.may_talk(from, to))?;
        self.step_down(to);
        let follower = &mut self.members[to];
        if follower.disk.applied > 0 && follower.disk.applied().history().contradicts(&log.history()) {
            follower.fence();
            return Some(());
        }
        follower.disk.term = term;
        if !follower.disk.log.extends(&log) {
            self.overwritten |= !log.extends(&follower.disk.applied());
            follower.disk.log = log;
        }
        follower.promised[usize::from(campaign)] = log.len;

        if let Some(held) = self.known_committed(from) {
            self.commit(held, term);
            [from, to].into_iter().for_each(|id| self.members[id].apply(held));
        }
        Some(())
    }

    fn listed(&self, by: MemberId) -> MemberSet {
        let lists = |id: &MemberId| match self.members[by].settings {
            Settings::All => true,
            Settings::BeforeReplacement => self.members[*id].name != NEW_MEMBERS,
            Settings::AfterReplacement => self.members[*id].name != REPLACED,
        };
        (0..MEMBERS).filter(lists).collect()
    }

    fn may_talk(&self, a: MemberId, b: MemberId) -> bool {
        self.listed(a).contains(b) && self.listed(b).contains(a)
    }

    fn voters(&self, id: MemberId) -> Voters {
        self.voters_in(self.members[id].disk.log)
    }

    fn voters_in(&self, log: Log) -> Voters {
        let votes =
            |left_out: u8| move |&id: &MemberId| log.len > 0 && left_out >> self.members[id].name & 1 == 0;
        let [old, new] =
            log.last_entry().left_out.map(|left_out| (0..MEMBERS).filter(votes(left_out)).collect());
        Voters { old, new }
    }

    /// The most that a quorum has promised to the campaign of `id`, by the voters in its own log.
    fn promised_by_quorum(&self, id: MemberId, campaign: Campaign) -> u8 {
        let by_majority = |set: MemberSet| {
            let mut promised = [0; MEMBERS];
            set.iter().for_each(|id| promised[id] = self.members[id].promised[usize::from(campaign)]);
            promised.sort_unstable();
            promised[MEMBERS - majority(set.len())]
        };
        let Voters { old, new } = self.voters(id);
        by_majority(old).min(by_majority(new))
    }

    /// What a leader knows to be committed, once that includes an entry of its own.
    fn known_committed(&self, id: MemberId) -> Option<Log> {
        let Member { role: Role::Leader(campaign), disk, .. } = self.members[id] else { return None };
        let held = disk.log.prefix(self.promised_by_quorum(id, campaign));
        (held.last_entry().term == disk.term).then_some(held)
    }

    /// As in Raft, the last change must be committed first, and so must an entry of the leader's own term.
    fn change_voters(&mut self, leader: MemberId, of: Option<MemberId>) -> Option<()> {
        let voters_in = |log: Log| log.last_entry().left_out;
        let (held, log) = (self.known_committed(leader)?, self.members[leader].disk.log);
        require((held.len..=log.len).all(|len| voters_in(log.prefix(len)) == voters_in(log)))?;
        require(self.members[leader].recovery.is_active())?;
        let [old, new] = voters_in(log);
        require((old == new) == of.is_some())?;
        let names = self.members.iter().map(|member| member.name);
        let unused_name = names.filter(|&name| name != REPLACED).max()?.max(NEW_MEMBERS) + 1;
        let mut changed = of.map_or(0, |id| {
            let name = &mut self.members[id].name;
            *name = if *name == 0 { unused_name } else { *name };
            1 << *name
        });
        if self.members[leader].settings != Settings::All && changed & (1 << NEW_MEMBERS | 1 << REPLACED) != 0
        {
            // The vote passes in one change, once the leader's settings and a majority's list the new member.
            let is_installed = |id: &MemberId| self.members[*id].settings == Settings::AfterReplacement;
            let voters = self.voters(leader).new;
            require(
                is_installed(&leader) && voters.iter().filter(is_installed).count() >= majority(voters.len()),
            )?;
            require(new >> REPLACED == 0)?;
            changed = 1 << NEW_MEMBERS | 1 << REPLACED;
        }
        self.write_with(leader, [new, new ^ changed])?;
        require(self.voters(leader).new.len() >= 3)
    }

    fn commit(&mut self, log: Log, term: u8) {
        if !self.committed.extends(&log) {
            self.overwritten |= !log.extends(&self.committed);
            (self.committed, self.committed_in) = (log, term);
        }
    }

    fn stand(&mut self, id: MemberId, term: u8) -> Option<()> {
        require(self.members[id].recovery.may_campaign(term.into()) && self.voters(id).any().contains(id))?;
        self.step_down(id);
        let candidate = &mut self.members[id];
        (candidate.role, candidate.disk.term) = (Role::Candidate(self.campaigns), term);
        candidate.promised[usize::from(self.campaigns)] = 1;
        self.campaigns += 1;
        self.count_votes(id, self.campaigns - 1)
    }

    fn request_vote(&mut self, id: MemberId, voter: MemberId) -> Option<()> {
        let Member { role: Role::Candidate(campaign), disk: Disk { term, log, .. }, ref recovery, .. } =
            self.members[id]
        else {
            return None;
        };
        require(recovery.may_campaign(term.into()))?;
        let recovery_vote = recovery.token_for(voter);
        let [ours, theirs] = [id, voter].map(|id| self.members[id].disk.applied().history());
        require(self.may_talk(id, voter) && !ours.contradicts(&theirs))?;
        require(
            self.members[voter].recovery.on_vote_request(term.into(), recovery_vote) != VoteHandling::Ignore,
        )?;
        let theirs = self.members[voter].disk;
        if theirs.term >= term || theirs.log.last() > log.last() {
            return Some(());
        }
        self.step_down(voter);
        self.members[voter].disk.term = term;
        self.members[voter].promised[usize::from(campaign)] = 1;
        self.count_votes(id, campaign)
    }

    fn count_votes(&mut self, id: MemberId, campaign: Campaign) -> Option<()> {
        if self.promised_by_quorum(id, campaign) > 0 {
            self.step_down(id);
            self.members[id].role = Role::Leader(campaign);
            self.write(id)?;
        }
        Some(())
    }

    /// What was promised to a campaign ends with it.
    fn step_down(&mut self, id: MemberId) {
        let role = std::mem::replace(&mut self.members[id].role, Role::Follower);
        if let Role::Candidate(campaign) | Role::Leader(campaign) = role {
            self.members.iter_mut().for_each(|member| member.promised[usize::from(campaign)] = 0);
        }
    }

    fn crash(&mut self, id: MemberId, loss: Loss, has_recovery: bool) -> Option<()> {
        self.step_down(id);
        let member = &mut self.members[id];
        match loss {
            Loss::Nothing => {}
            Loss::Everything => member.disk = Disk::default(),
            Loss::SinceBackup => member.disk = member.backup,
            Loss::ToForeign(term) => member.disk = Disk::foreign(term),
        }
        member.forgetful |= loss != Loss::Nothing;
        member.nonce += 1;
        (member.admission, member.recovery_vote) = (None, None);
        let trust = match member.disk {
            Disk { forked: true, .. } => DiskTrust::Forked,
            Disk { whole: true, .. } => DiskTrust::Unproven,
            Disk { whole: false, .. } => DiskTrust::Wiped,
        };
        member.recovery =
            if has_recovery { RecoveryState::boot(member.nonce.into(), trust) } else { active_state() };
        // To replace a member is to give up its disk.
        let is_lost = |member: &Member| member.forgetful || member.name == REPLACED;
        let forgetful: MemberSet = (0..MEMBERS).filter(|&id| is_lost(&self.members[id])).collect();
        let Voters { old, new } = self.voters_in(self.committed);
        let is_minority = |set: MemberSet| (set & forgetful).len() < majority(set.len());
        require([old, new, (0..MEMBERS).collect()].into_iter().all(is_minority))
    }

    /// Only a foreign disk has cause to.
    fn stay_out(&mut self, id: MemberId) -> Option<()> {
        self.overwritten |= !self.members[id].disk.is_foreign();
        self.members[id].disk.forked = true;
        self.crash(id, Loss::Nothing, true)
    }

    fn force(&mut self, absent: u8) -> Option<()> {
        let present = Self::present(absent);
        let was_restored =
            |member: &Member| member.forgetful && member.disk.whole && !member.disk.is_foreign();
        require(!present.iter().any(|&id| was_restored(&self.members[id])))?;
        let force = Force::of(&self.reports(&present), MemberSet::default()).ok()?;
        self.members[present[0]].recovery.force(Some(force));
        Some(())
    }

    fn present(absent: u8) -> Vec<MemberId> {
        (0..MEMBERS).filter(|id| absent >> id & 1 == 0).collect()
    }

    fn ask_admission(&mut self, leader: MemberId, by: MemberId) -> Option<()> {
        let token = self.members[by].recovery.token()?;
        require(self.members[leader].recovery.is_active() && self.may_talk(leader, by))?;
        self.write(leader)?;
        self.members[by].admission = Some((token, self.members[leader].disk.log));
        Some(())
    }

    fn hear_admission(&mut self, id: MemberId) -> Option<()> {
        let (token, log) = self.members[id].admission.take()?;
        require(self.committed.extends(&log))?;
        let member = &mut self.members[id];
        if member.recovery.token() == Some(token) && !log.history().contains(&member.disk.applied().history())
        {
            return self.stay_out(id);
        }
        member.recovery.admit(token, log.last()?);
        // As from an old snapshot: whatever it has applied already must not make it active.
        member.apply(member.disk.log.prefix(member.disk.log.len.min(1)));
        Some(())
    }

    fn hear_late_recovery_vote(&mut self, id: MemberId) -> Option<()> {
        let (token, term) = self.members[id].recovery_vote?;
        require(!self.members.iter().any(|member| {
            matches!(member.role, Role::Candidate(_))
                && member.disk.term == term
                && member.recovery.token_for(id) == Some(token)
        }))?;
        let member = &mut self.members[id];
        require(member.recovery.on_vote_request(term.into(), Some(token)) == VoteHandling::Recovery)?;
        member.disk.term = member.disk.term.max(term);
        Some(())
    }

    fn recover(&mut self, absent: u8) -> Option<()> {
        let present = Self::present(absent);
        for &id in &present {
            self.step_down(id);
            self.members[id].fence();
        }
        let reports = self.reports(&present);
        if let Some(&id) = present.iter().find(|&&id| is_outvoted(&reports, id)) {
            return self.stay_out(id);
        }
        let called = RecoveryQuorum::find(&reports)?;
        require(present.iter().all(|&id| self.may_talk(called.candidate, id)))?;
        present.iter().for_each(|&id| self.members[id].recovery.promise());
        let quorum = called.confirm(&self.reports(&present))?;
        let (candidate, term) = (quorum.candidate, quorum.term as u8);
        for &(id, token) in &quorum.present {
            self.members[id].recovery_vote = Some((token, term));
        }
        if let Some(voters) = quorum.new_voters {
            let unlisted = (0..MEMBERS).filter(|&id| !voters.contains(id));
            let left_out = [unlisted.fold(0, |bits, id| bits | 1 << self.members[id].name); 2];
            self.members[candidate].disk.log.push(Entry {
                term: term - 1,
                campaign: self.campaigns,
                left_out,
            });
        }
        require(self.members[candidate].recovery.campaign(quorum))?;
        self.stand(candidate, term)
    }

    fn reports(&self, members: &[MemberId]) -> Vec<MemberReport> {
        let report = |&id: &MemberId| {
            let Member { recovery, disk, settings, .. } = &self.members[id];
            let plan = (u64::from(*settings == Settings::AfterReplacement), self.listed(id));
            recovery.report(
                id,
                plan,
                disk.term.into(),
                (disk.log.history(), disk.applied().last()),
                self.voters(id),
            )
        };
        members.iter().map(report).collect()
    }

    /// Merges states that differ only in spent recovery votes or in the order of members, unless a recovery quorum
    /// or a force names them.
    fn normalize(&mut self, model: &Rejoin<MEMBERS>) {
        for member in &mut self.members {
            member.recovery_vote.take_if(|(token, _)| member.recovery.token() != Some(*token));
        }
        let names_nobody = |member: &Member| (0..MEMBERS).all(|id| member.recovery.token_for(id).is_none());
        if self.left.forces == model.budget.forces && self.members.iter().all(names_nobody) {
            self.members
                .sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one(member));
        }
    }

    fn has_recovered(&self) -> bool {
        let is_out = |member: &Member| member.disk.forked || member.name == REPLACED;
        self.left.crashes + self.left.rollbacks + self.left.foreign_disks == 0
            && self.members.iter().all(|member| member.recovery.is_active() || is_out(member))
    }

    fn is_safe(&self) -> bool {
        let deposed = |member: &Member| member.disk.term < self.committed_in;
        let mut leaders = self.members.iter().filter(|member| matches!(member.role, Role::Leader(_)));
        !self.overwritten && leaders.all(|leader| deposed(leader) || leader.disk.log.extends(&self.committed))
    }
}

impl Member {
    fn apply(&mut self, log: Log) {
        self.disk.applied = self.disk.applied.max(log.len);
        if log.last().is_some_and(|last| self.recovery.on_applied(last)) {
            (self.forgetful, self.disk.whole) = (false, true);
        }
    }

    fn fence(&mut self) {
        if self.recovery.token().is_none() {
            self.nonce += 1;
            self.recovery.fence(self.nonce.into());
        }
    }
}

struct Rejoin<const MEMBERS: usize> {
    has_recovery: bool,
    start: Start,
    budget: Budget,
}

impl<const MEMBERS: usize> Rejoin<MEMBERS> {
    fn has_operator(&self) -> bool {
        self.budget.forces + self.budget.foreign_disks > 0 || matches!(self.start, Start::Replacing)
    }
}

impl<const MEMBERS: usize> Model for Rejoin<MEMBERS> {
    type State = State<MEMBERS>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let mut log = Log::default();
        let left_out =
            if let Start::Founders(_) | Start::Replacing = self.start { 1 << NEW_MEMBERS } else { 0 };
        log.push(Entry { term: 1, campaign: 0, left_out: [left_out; 2] });
        let disk = Disk { term: 1, log, whole: true, applied: 1, forked: false };
        let mut members = std::array::from_fn(|_| Member {
            name: 0,
            settings: Settings::All,
            disk,
            backup: disk,
            recovery: active_state(),
            role: Role::Follower,
            nonce: 0,
            forgetful: false,
            admission: None,
            recovery_vote: None,
            promised: std::array::from_fn(|campaign| u8::from(campaign == 0)),
        });
        members[0].role = Role::Leader(0);
        let mut state = State {
            members,
            committed: log,
            committed_in: 1,
            overwritten: false,
            campaigns: 1,
            left: self.budget,
        };
        if let Start::OneDemoted = self.start {
            for of in [Some(MEMBERS - 1), None] {
                state.change_voters(0, of).unwrap();
                (1..MEMBERS - 1).for_each(|to| state.replicate(0, to).unwrap());
            }
            state.members.iter_mut().for_each(|member| member.backup = member.disk);
        }
        if let Start::Founders(founders) = self.start {
            for member in &mut state.members[founders..] {
                (member.name, member.backup) = (NEW_MEMBERS, Disk::default());
            }
        }
        if let Start::Replacing = self.start {
            state.members.iter_mut().for_each(|member| member.settings = Settings::BeforeReplacement);
            state.members[MEMBERS - 2].name = REPLACED;
            let new = &mut state.members[MEMBERS - 1];
            (new.name, new.settings, new.promised) =
                (NEW_MEMBERS, Settings::AfterReplacement, [0; CAMPAIGNS_MAX]);
            (new.disk, new.backup) = Default::default();
            new.recovery = RecoveryState::boot(0, DiskTrust::Wiped);
        }
        vec![state]
    }

    fn actions(&self, state: &Self::State, steps: &mut Vec<Step>) {
        for (id, member) in state.members.iter().enumerate() {
            let others = (0..MEMBERS).filter(|&other| other != id);
            match member.role {
                Role::Follower => {}
                Role::Candidate(_) => {
                    steps.extend(others.map(|voter| Step::RequestVote { candidate: id, voter }))
                }
                Role::Leader(_) => {
                    steps.push(Step::Write(id));
                    steps.extend(others.clone().map(|to| Step::Replicate { leader: id, to }));
                    let changes = others.clone().map(Some).chain([None]);
                    steps.extend(changes.map(|of| Step::ChangeVoters { leader: id, of }));
                    steps.extend(others.map(|by| Step::AskAdmission { leader: id, by }));
                }
            }
            steps.extend([
                Step::Stand(id),
                Step::BackUp(id),
                Step::HearAdmission(id),
                Step::HearLateRecoveryVote(id),
            ]);
            steps.extend(
                [Loss::Nothing, Loss::Everything, Loss::SinceBackup].map(|loss| Step::Crash(id, loss)),
            );
            if state.left.foreign_disks > 0 {
                steps.extend([0, 50].map(|term| Step::Crash(id, Loss::ToForeign(term))));
            }
            if member.settings == Settings::BeforeReplacement && member.name != REPLACED {
                steps.push(Step::Install(id));
            }
        }
        // No fewer could elect a leader, even by the oldest log.
        let present_min = if let Start::Founders(founders) = self.start { majority(founders) } else { 2 };
        let absences =
            (0..1 << MEMBERS).filter(|absent: &u8| MEMBERS - absent.count_ones() as usize >= present_min);
        steps.extend(absences.clone().map(|absent| Step::Recover { absent }));
        if state.left.forces > 0 {
            steps.extend(absences.map(|absent| Step::Force { absent }));
        }
    }

    fn next_state(&self, before: &Self::State, step: Step) -> Option<Self::State> {
        let mut left = before.left;
        match step {
            Step::Write(_) => spend(&mut left.writes)?,
            Step::Stand(_) => spend(&mut left.elections)?,
            Step::Crash(_, Loss::SinceBackup) if left.rollbacks > 0 => {
                left = Budget { rollbacks: left.rollbacks - 1, recoveries: left.recoveries, ..NOTHING };
            }
            Step::Recover { .. } if left.rollbacks > 0 => return None,
            Step::Crash(_, Loss::ToForeign(_)) => spend(&mut left.foreign_disks)?,
            Step::Force { .. } => spend(&mut left.forces)?,
            Step::Crash(..) => spend(&mut left.crashes)?,
            Step::AskAdmission { .. } => spend(&mut left.admissions)?,
            Step::Recover { .. } => spend(&mut left.recoveries)?,
            Step::ChangeVoters { .. } => spend(&mut left.voter_changes)?,
            Step::BackUp(_) => spend(&mut left.backups)?,
            Step::Replicate { .. }
            | Step::Install(_)
            | Step::RequestVote { .. }
            | Step::HearAdmission(_)
            | Step::HearLateRecoveryVote(_) => {}
        }
        let mut state = State { left, ..before.clone() };
        match step {
            Step::Write(id) => require(state.members[id].recovery.is_active()).and_then(|()| state.write(id)),
            Step::Replicate { leader, to } => state.replicate(leader, to),
            Step::Stand(id) => state.stand(id, state.members[id].disk.term + 1),
            Step::RequestVote { candidate, voter } => state.request_vote(candidate, voter),
            Step::Crash(id, loss) => state.crash(id, loss, self.has_recovery),
            Step::AskAdmission { leader, by } => state.ask_admission(leader, by),
            Step::HearAdmission(id) => state.hear_admission(id),
            Step::HearLateRecoveryVote(id) => state.hear_late_recovery_vote(id),
            Step::Recover { absent } => state.recover(absent),
            Step::ChangeVoters { leader, of } => state.change_voters(leader, of),
            Step::Force { absent } => state.force(absent),
            Step::Install(id) => {
                state.members[id].settings = Settings::AfterReplacement;
                state.crash(id, Loss::Nothing, true)
            }
            Step::BackUp(id) => {
                state.members[id].backup = state.members[id].disk;
                Some(())
            }
        }?;
        // Without an operator, what was applied decides nothing that the logs do not, and only multiplies the states.
        if !self.has_operator() {
            state.members.iter_mut().for_each(|member| (member.disk.applied, member.backup.applied) = (0, 0));
        }
        require(state != *before)?;
        state.normalize(self);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &Self::State| state.is_safe()),
            // A member that never recovered would be safe too.
            Property::sometimes("every crash is recovered from", |_, state: &Self::State| {
                state.has_recovered()
            }),
        ]
    }
}

const NOTHING: Budget = Budget {
    writes: 0,
    crashes: 0,
    rollbacks: 0,
    admissions: 0,
    elections: 0,
    recoveries: 0,
    voter_changes: 0,
    backups: 0,
    forces: 0,
    foreign_disks: 0,
};

/// Visits every state within the budget.
fn exhaust(budget: Budget) {
    exhaust_from::<5>(Start::AllVote, budget);
}

fn exhaust_from<const MEMBERS: usize>(start: Start, budget: Budget) {
    let checker =
        Rejoin::<MEMBERS> { has_recovery: true, start, budget }.checker().threads(2).spawn_dfs().join();
    println!("{start:?}, {budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_recovery_one_lost_disk_loses_a_write() {
    let budget = Budget { writes: 1, crashes: 1, elections: 1, ..NOTHING };
    Rejoin::<5> { has_recovery: false, start: Start::AllVote, budget }
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery(SAFE);
}

#[test]
fn admissions_survive_crashes_during_a_rejoin() {
    exhaust(Budget { writes: 1, crashes: 2, admissions: 2, elections: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_crashes_and_a_late_admission() {
    exhaust(Budget { writes: 1, crashes: 2, admissions: 1, recoveries: 1, ..NOTHING });
}

/// A write on three disks, two of them rolled back, and a recovery quorum without the third.
#[test]
fn a_recovery_quorum_survives_two_old_disks_whoever_is_absent() {
    exhaust(Budget { writes: 1, crashes: 2, recoveries: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_a_candidate_that_it_missed() {
    exhaust(Budget { writes: 1, crashes: 1, elections: 1, recoveries: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_survives_an_earlier_quorum() {
    exhaust(Budget { crashes: 1, recoveries: 2, ..NOTHING });
}

#[test]
fn a_recovery_quorum_is_not_misled_by_a_demotion_that_never_finished() {
    exhaust(Budget { rollbacks: 2, elections: 1, recoveries: 1, voter_changes: 1, ..NOTHING });
}

#[test]
fn a_recovery_quorum_without_a_demoted_member_misses_nothing() {
    exhaust(Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING });
}

#[test]
fn a_recovery_quorum_is_not_misled_by_backups_from_before_a_promotion() {
    exhaust_from::<5>(
        Start::OneDemoted,
        Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING },
    );
}

#[test]
fn a_backup_from_when_there_was_one_member_misleads_no_quorum() {
    let budget = Budget { writes: 1, crashes: 2, admissions: 1, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<3>(Start::Founders(1), budget);
}

#[test]
fn backups_from_when_there_were_three_members_mislead_no_quorum() {
    let budget = Budget { writes: 1, rollbacks: 2, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<5>(Start::Founders(3), budget);
}

#[test]
fn a_force_loses_nothing_whatever_happens_to_the_disks_after_it() {
    exhaust_from::<3>(Start::AllVote, Budget { writes: 1, crashes: 2, forces: 1, recoveries: 1, ..NOTHING });
}

#[test]
fn a_disk_of_another_history_never_wins() {
    let budget = Budget { writes: 1, crashes: 1, foreign_disks: 1, admissions: 1, recoveries: 2, ..NOTHING };
    exhaust_from::<3>(Start::AllVote, budget);
}

#[test]
fn a_replaced_member_that_still_runs_splits_nothing() {
    let budget = Budget { writes: 1, elections: 1, recoveries: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<4>(Start::Replacing, budget);
}

/// Takes random steps until none is possible, and returns the last state and the way there. Stops early at an unsafe
/// state. stateright's own simulation records the steps that were refused too, and then cannot replay its paths.
fn walk<const MEMBERS: usize>(model: &Rejoin<MEMBERS>, rng: &mut StdRng) -> (State<MEMBERS>, Vec<Step>) {
    let (mut state, mut path, mut steps) = (model.init_states().remove(0), Vec::new(), Vec::new());
    model.actions(&state, &mut steps);
    while state.is_safe() && !steps.is_empty() {
        let choice = rng.random_range(0..steps.len());
        // Mostly steps that make progress, or a walk would spend its budget at once.
        let is_rare = matches!(
            steps[choice],
            Step::Crash(..)
                | Step::Recover { .. }
                | Step::Stand(_)
                | Step::BackUp(_)
                | Step::Force { .. }
                | Step::Install(_)
        );
        if is_rare && !rng.random_bool(0.05) {
            continue;
        }
        let step = steps.swap_remove(choice);
        if let Some(next) = model.next_state(&state, step) {
            state = next;
            path.push(step);
            steps.clear();
            model.actions(&state, &mut steps);
        }
    }
    (state, path)
}

const LONG: Budget = Budget {
    writes: 3,
    crashes: 4,
    admissions: 4,
    elections: 2,
    recoveries: 3,
    voter_changes: 4,
    backups: 3,
    ..NOTHING
};

/// `MODEL_WALKS=100` walks a hundred times as far.
fn wander<const MEMBERS: usize>(start: Start, budget: Budget, states_min: usize) {
    let factor = std::env::var("MODEL_WALKS").map_or(1, |factor| factor.parse().unwrap());
    let (model, mut rng) =
        (Rejoin::<MEMBERS> { has_recovery: true, start, budget }, StdRng::seed_from_u64(0));
    let (mut states, mut recoveries) = (0, 0);
    while states < states_min * factor {
        let (end, path) = walk(&model, &mut rng);
        assert!(end.is_safe(), "a committed entry is lost: {start:?}, {path:?}, {end:?}");
        states += path.len();
        recoveries += usize::from(end.has_recovered());
    }
    assert!(recoveries > 0, "a member that never recovered would be safe too: {start:?}");
}

#[test]
fn longer_stories_are_safe_as_far_as_random_walks_can_tell() {
    for start in [Start::AllVote, Start::OneDemoted, Start::Founders(1), Start::Founders(3)] {
        wander::<5>(start, LONG, 1_000_000);
    }
}

#[test]
fn so_are_stories_with_forces_foreign_disks_and_replacements() {
    let budget = Budget { crashes: 3, forces: 2, foreign_disks: 1, ..LONG };
    wander::<3>(Start::AllVote, budget, 100_000);
    wander::<5>(Start::AllVote, budget, 100_000);
    wander::<5>(Start::OneDemoted, budget, 100_000);
    wander::<4>(Start::Replacing, Budget { forces: 2, ..LONG }, 100_000);
    wander::<6>(Start::Replacing, budget, 100_000);
}
