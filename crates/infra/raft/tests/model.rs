//! Model-checks the real [`RecoveryState`] around a sketch of Raft, with five members or three.
//!
//! A vote or an acknowledgement is one step, and stays with whoever received it even when the giver's disk forgets it.
//! An admission may arrive however late. The two rounds of a recovery quorum are taken as the one instant that they
//! establish; its recovery votes may then arrive however late. At any time that Raft allows, a leader may take the vote
//! from any other member or give it back, and give all new members theirs. The only limit on faults is the promise's
//! own: the disks that have lost something are a minority, of all members and of the voters.

use std::{
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher},
};

use assay_raft::recovery::{
    DiskTrust, LogPosition, MemberId, MemberReport, MemberSet, RecoveryQuorum, RecoveryState, RecoveryToken,
    VoteHandling, Voters, majority,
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
}

/// A member is only ever in a term by having voted in it, or by following its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Log,
    whole: bool,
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
}

/// Where a story starts. Member 0 leads term 1, and every disk has just been backed up.
#[derive(Clone, Copy, Debug)]
enum Start {
    AllVote,
    /// The last member has been demoted, and has not heard of it.
    OneDemoted,
    /// Only this many members vote. The rest have just caught up as learners, and their backups are empty.
    Founders(usize),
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
        require(self.members[to].disk.term <= term)?;
        self.step_down(to);
        let follower = &mut self.members[to];
        follower.disk.term = term;
        if !follower.disk.log.extends(&log) {
            follower.disk.log = log;
        }
        follower.promised[usize::from(campaign)] = log.len;

        if let Some(held) = self.known_committed(from) {
            self.commit(held, term);
            [from, to].into_iter().for_each(|id| self.members[id].apply(held));
        }
        Some(())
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
        let unused_name = self.members.iter().map(|member| member.name).max()?.max(NEW_MEMBERS) + 1;
        let changed = of.map_or(0, |id| {
            let name = &mut self.members[id].name;
            *name = if *name == 0 { unused_name } else { *name };
            1 << *name
        });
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
        }
        member.forgetful |= loss != Loss::Nothing;
        member.nonce += 1;
        (member.admission, member.recovery_vote) = (None, None);
        let trust = if member.disk.whole { DiskTrust::Unproven } else { DiskTrust::Wiped };
        member.recovery =
            if has_recovery { RecoveryState::boot(member.nonce.into(), trust) } else { active_state() };
        let forgetful: MemberSet = (0..MEMBERS).filter(|&id| self.members[id].forgetful).collect();
        let Voters { old, new } = self.voters_in(self.committed);
        let is_minority = |set: MemberSet| (set & forgetful).len() < majority(set.len());
        require([old, new, (0..MEMBERS).collect()].into_iter().all(is_minority))
    }

    fn ask_admission(&mut self, leader: MemberId, by: MemberId) -> Option<()> {
        let token = self.members[by].recovery.token()?;
        require(self.members[leader].recovery.is_active())?;
        self.write(leader)?;
        self.members[by].admission = Some((token, self.members[leader].disk.log));
        Some(())
    }

    fn hear_admission(&mut self, id: MemberId) -> Option<()> {
        let (token, log) = self.members[id].admission.take()?;
        require(self.committed.extends(&log))?;
        let member = &mut self.members[id];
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
        let is_absent = |id: &MemberId| absent >> id & 1 == 1;
        let present: Vec<_> = (0..MEMBERS).filter(|id| !is_absent(id)).collect();
        for &id in &present {
            self.step_down(id);
            self.members[id].fence();
        }
        let called = RecoveryQuorum::find(&self.reports(&present))?;
        present.iter().for_each(|&id| self.members[id].recovery.promise());
        let quorum = called.confirm(&self.reports(&present))?;
        let (candidate, term) = (quorum.candidate, quorum.term as u8);
        for &(id, token) in &quorum.present {
            self.members[id].recovery_vote = Some((token, term));
        }
        require(self.members[candidate].recovery.campaign(quorum))?;
        self.stand(candidate, term)
    }

    fn reports(&self, members: &[MemberId]) -> Vec<MemberReport> {
        let report = |&id: &MemberId| {
            let Member { recovery, disk, .. } = &self.members[id];
            recovery.report(
                id,
                (0, (0..MEMBERS).collect()),
                disk.term.into(),
                disk.log.last(),
                self.voters(id),
            )
        };
        members.iter().map(report).collect()
    }

    /// Merges states that differ only in spent recovery votes or in the order of members, unless a recovery quorum
    /// names them.
    fn normalize(&mut self) {
        for member in &mut self.members {
            member.recovery_vote.take_if(|(token, _)| member.recovery.token() != Some(*token));
        }
        if self.members.iter().all(|member| (0..MEMBERS).all(|id| member.recovery.token_for(id).is_none())) {
            self.members
                .sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one(member));
        }
    }

    fn has_recovered(&self) -> bool {
        self.left.crashes + self.left.rollbacks == 0
            && self.members.iter().all(|member| member.recovery.is_active())
    }

    fn is_safe(&self) -> bool {
        let deposed = |member: &Member| member.disk.term < self.committed_in;
        let mut leaders = self.members.iter().filter(|member| matches!(member.role, Role::Leader(_)));
        !self.overwritten && leaders.all(|leader| deposed(leader) || leader.disk.log.extends(&self.committed))
    }
}

impl Member {
    fn apply(&mut self, log: Log) {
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

impl<const MEMBERS: usize> Model for Rejoin<MEMBERS> {
    type State = State<MEMBERS>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let mut log = Log::default();
        let left_out = if let Start::Founders(_) = self.start { 1 << NEW_MEMBERS } else { 0 };
        log.push(Entry { term: 1, campaign: 0, left_out: [left_out; 2] });
        let disk = Disk { term: 1, log, whole: true };
        let mut members = std::array::from_fn(|_| Member {
            name: 0,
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
        }
        // No fewer could elect a leader, even by the oldest log.
        let present_min = if let Start::Founders(founders) = self.start { majority(founders) } else { 2 };
        let absences =
            (0..1 << MEMBERS).filter(|absent: &u8| MEMBERS - absent.count_ones() as usize >= present_min);
        steps.extend(absences.map(|absent| Step::Recover { absent }));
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
            Step::Crash(..) => spend(&mut left.crashes)?,
            Step::AskAdmission { .. } => spend(&mut left.admissions)?,
            Step::Recover { .. } => spend(&mut left.recoveries)?,
            Step::ChangeVoters { .. } => spend(&mut left.voter_changes)?,
            Step::BackUp(_) => spend(&mut left.backups)?,
            Step::Replicate { .. }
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
            Step::BackUp(id) => {
                state.members[id].backup = state.members[id].disk;
                Some(())
            }
        }?;
        require(state != *before)?;
        state.normalize();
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

/// Takes random steps until none is possible, and returns the last state and the way there. Stops early at an unsafe
/// state. stateright's own simulation records the steps that were refused too, and then cannot replay its paths.
fn walk(model: &Rejoin<5>, rng: &mut StdRng) -> (State<5>, Vec<Step>) {
    let (mut state, mut path, mut steps) = (model.init_states().remove(0), Vec::new(), Vec::new());
    model.actions(&state, &mut steps);
    while state.is_safe() && !steps.is_empty() {
        let choice = rng.random_range(0..steps.len());
        // Mostly steps that make progress, or a walk would spend its budget at once.
        let is_rare = matches!(
            steps[choice],
            Step::Crash(..) | Step::Recover { .. } | Step::Stand(_) | Step::BackUp(_)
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

#[test]
fn longer_stories_are_safe_as_far_as_random_walks_can_tell() {
    let budget = Budget {
        writes: 3,
        crashes: 4,
        admissions: 4,
        elections: 2,
        recoveries: 3,
        voter_changes: 4,
        backups: 3,
        ..NOTHING
    };
    for start in [Start::AllVote, Start::OneDemoted, Start::Founders(1), Start::Founders(3)] {
        let (model, mut rng) = (Rejoin { has_recovery: true, start, budget }, StdRng::seed_from_u64(0));
        let (mut states, mut recoveries) = (0, 0);
        while states < 1_000_000 {
            let (end, path) = walk(&model, &mut rng);
            assert!(end.is_safe(), "a committed entry is lost: {start:?}, {path:?}, {end:?}");
            states += path.len();
            recoveries += usize::from(end.has_recovered());
        }
        assert!(recoveries > 0, "a member that never recovered would be safe too");
    }
}
