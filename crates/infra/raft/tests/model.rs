//! Model-checks the real [`Gate`] around a sketch of Raft, with five members or three.
//!
//! A vote or an acknowledgement is one step, and stays with whoever received it even when the giver's disk forgets
//! it. An admission may arrive however late. The two passes of a roll are taken as the one instant that they
//! establish; its summonses may then arrive however late. At any time that Raft allows, a leader may take the vote from any
//! other member or give it back, and give all new members theirs. The only limit on faults is the promise's own: the
//! disks that have lost something are a minority, of all members and of the voters.

use std::{
    fmt,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher},
};

use assay_raft::gate::{Ballot, Gate, Position, Report, Roll, Seat, Seats, Ticket, Trust, Voters, majority};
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

    fn last(&self) -> Option<Position> {
        let index = self.len.checked_sub(1)?;
        Some(Position { term: self.last_entry().term.into(), index: index.into() })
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
    gate: Gate,
    role: Role,
    nonce: u8,
    /// Its disk has lost something, and it has not been open since.
    forgetful: bool,
    /// The leader's log up to the barrier that this member asked for.
    admission: Option<(Ticket, Log)>,
    /// The term of a summons on its way here. It may arrive after its election is over.
    summons: Option<(Ticket, u8)>,
    /// What each campaign's owner remembers of this member: 1 for a vote, and once it has won, the length
    /// acknowledged. Kept here so that members can be sorted, but no crash of this member erases it.
    promised: [u8; CAMPAIGNS_MAX],
}

/// How many more of each thing may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    writes: u8,
    crashes: u8,
    /// Crashes that leave a backup in place of the disk, and lead straight into a roll: once they begin nothing else is
    /// spent, before the roll or after it. That is the hardest order, and far cheaper to explore than every order.
    rollbacks: u8,
    admissions: u8,
    elections: u8,
    rolls: u8,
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
    Write(Seat),
    Replicate {
        leader: Seat,
        to: Seat,
    },
    Stand(Seat),
    Canvass {
        candidate: Seat,
        voter: Seat,
    },
    Crash(Seat, Loss),
    AskAdmission {
        leader: Seat,
        by: Seat,
    },
    HearAdmission(Seat),
    HearLateSummons(Seat),
    CallRoll {
        absent: u8,
    },
    /// Begins to change whether `of` votes, or with `None`, ends the change.
    ChangeVoters {
        leader: Seat,
        of: Option<Seat>,
    },
    BackUp(Seat),
}

/// Where a story starts. Seat 0 leads term 1, and every disk has just been backed up.
#[derive(Clone, Copy, Debug)]
enum Start {
    AllVote,
    /// The last seat has been demoted, and has not heard of it.
    OneDemoted,
    /// Only this many seats vote. The rest have just caught up as learners, and their backups are empty.
    Founders(usize),
}

fn open_gate() -> Gate {
    let (mut gate, start) = (Gate::boot(0, Trust::Unproven), Position { term: 0, index: 0 });
    gate.admit(gate.ticket().unwrap(), start);
    gate.on_applied(start);
    gate
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl<const MEMBERS: usize> State<MEMBERS> {
    fn write(&mut self, seat: Seat) -> Option<()> {
        self.write_with(seat, self.members[seat].disk.log.last_entry().left_out)
    }

    fn write_with(&mut self, seat: Seat, left_out: [u8; 2]) -> Option<()> {
        let leader = &mut self.members[seat];
        let Role::Leader(campaign) = leader.role else { return None };
        leader.disk.log.push(Entry { term: leader.disk.term, campaign, left_out });
        leader.promised[usize::from(campaign)] = leader.disk.log.len;
        if self.voters(seat).any() == Seats::only(seat) {
            let Disk { term, log, .. } = self.members[seat].disk;
            self.commit(log, term);
            self.members[seat].apply(log);
        }
        Some(())
    }

    fn replicate(&mut self, from: Seat, to: Seat) -> Option<()> {
        let Member { role: Role::Leader(campaign), disk: Disk { term, log, .. }, .. } = self.members[from]
        else {
            return None;
        };
        require([from, to].iter().all(|&seat| self.members[seat].gate.replicates(term.into())))?;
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
            [from, to].into_iter().for_each(|seat| self.members[seat].apply(held));
        }
        Some(())
    }

    fn voters(&self, seat: Seat) -> Voters {
        self.voters_in(self.members[seat].disk.log)
    }

    fn voters_in(&self, log: Log) -> Voters {
        let votes =
            |left_out: u8| move |&seat: &Seat| log.len > 0 && left_out >> self.members[seat].name & 1 == 0;
        let [old, new] =
            log.last_entry().left_out.map(|left_out| (0..MEMBERS).filter(votes(left_out)).collect());
        Voters { old, new }
    }

    /// The most that a quorum has promised to the campaign of `seat`, by the voters in its own log.
    fn promised_by_quorum(&self, seat: Seat, campaign: Campaign) -> u8 {
        let by_majority = |set: Seats| {
            let mut promised = [0; MEMBERS];
            set.iter().for_each(|seat| promised[seat] = self.members[seat].promised[usize::from(campaign)]);
            promised.sort_unstable();
            promised[MEMBERS - majority(set.len())]
        };
        let Voters { old, new } = self.voters(seat);
        by_majority(old).min(by_majority(new))
    }

    /// What a leader knows to be committed, once that includes an entry of its own.
    fn known_committed(&self, seat: Seat) -> Option<Log> {
        let Member { role: Role::Leader(campaign), disk, .. } = self.members[seat] else { return None };
        let held = disk.log.prefix(self.promised_by_quorum(seat, campaign));
        (held.last_entry().term == disk.term).then_some(held)
    }

    /// As in Raft, the last change must be committed first, and so must an entry of the leader's own term.
    fn change_voters(&mut self, leader: Seat, of: Option<Seat>) -> Option<()> {
        let voters_in = |log: Log| log.last_entry().left_out;
        let (held, log) = (self.known_committed(leader)?, self.members[leader].disk.log);
        require((held.len..=log.len).all(|len| voters_in(log.prefix(len)) == voters_in(log)))?;
        require(self.members[leader].gate.is_open())?;
        let [old, new] = voters_in(log);
        require((old == new) == of.is_some())?;
        let unused_name = self.members.iter().map(|member| member.name).max()?.max(NEW_MEMBERS) + 1;
        let changed = of.map_or(0, |seat| {
            let name = &mut self.members[seat].name;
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

    fn stand(&mut self, seat: Seat, term: u8) -> Option<()> {
        require(self.members[seat].gate.campaigns(term.into()) && self.voters(seat).any().contains(seat))?;
        self.step_down(seat);
        let candidate = &mut self.members[seat];
        (candidate.role, candidate.disk.term) = (Role::Candidate(self.campaigns), term);
        candidate.promised[usize::from(self.campaigns)] = 1;
        self.campaigns += 1;
        self.count_votes(seat, self.campaigns - 1)
    }

    fn canvass(&mut self, seat: Seat, voter: Seat) -> Option<()> {
        let Member { role: Role::Candidate(campaign), disk: Disk { term, log, .. }, ref gate, .. } =
            self.members[seat]
        else {
            return None;
        };
        require(gate.campaigns(term.into()))?;
        let summons = gate.summons_for(voter);
        require(self.members[voter].gate.on_ballot(term.into(), summons) != Ballot::Ignore)?;
        let theirs = self.members[voter].disk;
        if theirs.term >= term || theirs.log.last() > log.last() {
            return Some(());
        }
        self.step_down(voter);
        self.members[voter].disk.term = term;
        self.members[voter].promised[usize::from(campaign)] = 1;
        self.count_votes(seat, campaign)
    }

    fn count_votes(&mut self, seat: Seat, campaign: Campaign) -> Option<()> {
        if self.promised_by_quorum(seat, campaign) > 0 {
            self.step_down(seat);
            self.members[seat].role = Role::Leader(campaign);
            self.write(seat)?;
        }
        Some(())
    }

    /// What was promised to a campaign ends with it.
    fn step_down(&mut self, seat: Seat) {
        let role = std::mem::replace(&mut self.members[seat].role, Role::Follower);
        if let Role::Candidate(campaign) | Role::Leader(campaign) = role {
            self.members.iter_mut().for_each(|member| member.promised[usize::from(campaign)] = 0);
        }
    }

    fn crash(&mut self, seat: Seat, loss: Loss, gated: bool) -> Option<()> {
        self.step_down(seat);
        let member = &mut self.members[seat];
        match loss {
            Loss::Nothing => {}
            Loss::Everything => member.disk = Disk::default(),
            Loss::SinceBackup => member.disk = member.backup,
        }
        member.forgetful |= loss != Loss::Nothing;
        member.nonce += 1;
        (member.admission, member.summons) = (None, None);
        let trust = if member.disk.whole { Trust::Unproven } else { Trust::Wiped };
        member.gate = if gated { Gate::boot(member.nonce.into(), trust) } else { open_gate() };
        let forgetful: Seats = (0..MEMBERS).filter(|&seat| self.members[seat].forgetful).collect();
        let Voters { old, new } = self.voters_in(self.committed);
        let is_minority = |set: Seats| (set & forgetful).len() < majority(set.len());
        require([old, new, (0..MEMBERS).collect()].into_iter().all(is_minority))
    }

    fn ask_admission(&mut self, leader: Seat, by: Seat) -> Option<()> {
        let ticket = self.members[by].gate.ticket()?;
        require(self.members[leader].gate.is_open())?;
        self.write(leader)?;
        self.members[by].admission = Some((ticket, self.members[leader].disk.log));
        Some(())
    }

    fn hear_admission(&mut self, seat: Seat) -> Option<()> {
        let (ticket, log) = self.members[seat].admission.take()?;
        require(self.committed.extends(&log))?;
        let member = &mut self.members[seat];
        member.gate.admit(ticket, log.last()?);
        // As from an old snapshot: whatever it has applied already must not open the gate.
        member.apply(member.disk.log.prefix(member.disk.log.len.min(1)));
        Some(())
    }

    fn hear_late_summons(&mut self, seat: Seat) -> Option<()> {
        let (ticket, term) = self.members[seat].summons?;
        require(!self.members.iter().any(|member| {
            matches!(member.role, Role::Candidate(_))
                && member.disk.term == term
                && member.gate.summons_for(seat) == Some(ticket)
        }))?;
        let member = &mut self.members[seat];
        require(member.gate.on_ballot(term.into(), Some(ticket)) == Ballot::Summons)?;
        member.disk.term = member.disk.term.max(term);
        Some(())
    }

    fn call_roll(&mut self, absent: u8) -> Option<()> {
        let is_absent = |seat: &Seat| absent >> seat & 1 == 1;
        let present: Vec<_> = (0..MEMBERS).filter(|seat| !is_absent(seat)).collect();
        for &seat in &present {
            self.step_down(seat);
            self.members[seat].close();
        }
        let called = Roll::call(&self.reports(&present))?;
        present.iter().for_each(|&seat| self.members[seat].gate.pledge());
        let roll = called.confirm(&self.reports(&present))?;
        let (convener, term) = (roll.convener, roll.term as u8);
        for &(seat, ticket) in &roll.present {
            self.members[seat].summons = Some((ticket, term));
        }
        require(self.members[convener].gate.convene(roll))?;
        self.stand(convener, term)
    }

    fn reports(&self, seats: &[Seat]) -> Vec<Report> {
        let report = |&seat: &Seat| {
            let Member { gate, disk, .. } = &self.members[seat];
            gate.report(seat, (0..MEMBERS).collect(), disk.term.into(), disk.log.last(), self.voters(seat))
        };
        seats.iter().map(report).collect()
    }

    /// Merges states that differ only in spent summonses or in the order of seats, unless a roll names them.
    fn normalize(&mut self) {
        for member in &mut self.members {
            member.summons.take_if(|(ticket, _)| member.gate.ticket() != Some(*ticket));
        }
        if self.members.iter().all(|member| (0..MEMBERS).all(|seat| member.gate.summons_for(seat).is_none()))
        {
            self.members
                .sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one(member));
        }
    }

    fn has_recovered(&self) -> bool {
        self.left.crashes + self.left.rollbacks == 0
            && self.members.iter().all(|member| member.gate.is_open())
    }

    fn is_safe(&self) -> bool {
        let deposed = |member: &Member| member.disk.term < self.committed_in;
        let mut leaders = self.members.iter().filter(|member| matches!(member.role, Role::Leader(_)));
        !self.overwritten && leaders.all(|leader| deposed(leader) || leader.disk.log.extends(&self.committed))
    }
}

impl Member {
    fn apply(&mut self, log: Log) {
        if log.last().is_some_and(|last| self.gate.on_applied(last)) {
            (self.forgetful, self.disk.whole) = (false, true);
        }
    }

    fn close(&mut self) {
        if self.gate.ticket().is_none() {
            self.nonce += 1;
            self.gate.close(self.nonce.into());
        }
    }
}

struct Rejoin<const MEMBERS: usize> {
    gated: bool,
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
            gate: open_gate(),
            role: Role::Follower,
            nonce: 0,
            forgetful: false,
            admission: None,
            summons: None,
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
        for (seat, member) in state.members.iter().enumerate() {
            let others = (0..MEMBERS).filter(|&other| other != seat);
            match member.role {
                Role::Follower => {}
                Role::Candidate(_) => {
                    steps.extend(others.map(|voter| Step::Canvass { candidate: seat, voter }))
                }
                Role::Leader(_) => {
                    steps.push(Step::Write(seat));
                    steps.extend(others.clone().map(|to| Step::Replicate { leader: seat, to }));
                    let changes = others.clone().map(Some).chain([None]);
                    steps.extend(changes.map(|of| Step::ChangeVoters { leader: seat, of }));
                    steps.extend(others.map(|by| Step::AskAdmission { leader: seat, by }));
                }
            }
            steps.extend([
                Step::Stand(seat),
                Step::BackUp(seat),
                Step::HearAdmission(seat),
                Step::HearLateSummons(seat),
            ]);
            steps.extend(
                [Loss::Nothing, Loss::Everything, Loss::SinceBackup].map(|loss| Step::Crash(seat, loss)),
            );
        }
        // No fewer could elect a leader, even by the oldest log.
        let present_min = if let Start::Founders(founders) = self.start { majority(founders) } else { 2 };
        let absences =
            (0..1 << MEMBERS).filter(|absent: &u8| MEMBERS - absent.count_ones() as usize >= present_min);
        steps.extend(absences.map(|absent| Step::CallRoll { absent }));
    }

    fn next_state(&self, before: &Self::State, step: Step) -> Option<Self::State> {
        let mut left = before.left;
        match step {
            Step::Write(_) => spend(&mut left.writes)?,
            Step::Stand(_) => spend(&mut left.elections)?,
            Step::Crash(_, Loss::SinceBackup) if left.rollbacks > 0 => {
                left = Budget { rollbacks: left.rollbacks - 1, rolls: left.rolls, ..NOTHING };
            }
            Step::CallRoll { .. } if left.rollbacks > 0 => return None,
            Step::Crash(..) => spend(&mut left.crashes)?,
            Step::AskAdmission { .. } => spend(&mut left.admissions)?,
            Step::CallRoll { .. } => spend(&mut left.rolls)?,
            Step::ChangeVoters { .. } => spend(&mut left.voter_changes)?,
            Step::BackUp(_) => spend(&mut left.backups)?,
            Step::Replicate { .. }
            | Step::Canvass { .. }
            | Step::HearAdmission(_)
            | Step::HearLateSummons(_) => {}
        }
        let mut state = State { left, ..before.clone() };
        match step {
            Step::Write(seat) => require(state.members[seat].gate.is_open()).and_then(|()| state.write(seat)),
            Step::Replicate { leader, to } => state.replicate(leader, to),
            Step::Stand(seat) => state.stand(seat, state.members[seat].disk.term + 1),
            Step::Canvass { candidate, voter } => state.canvass(candidate, voter),
            Step::Crash(seat, loss) => state.crash(seat, loss, self.gated),
            Step::AskAdmission { leader, by } => state.ask_admission(leader, by),
            Step::HearAdmission(seat) => state.hear_admission(seat),
            Step::HearLateSummons(seat) => state.hear_late_summons(seat),
            Step::CallRoll { absent } => state.call_roll(absent),
            Step::ChangeVoters { leader, of } => state.change_voters(leader, of),
            Step::BackUp(seat) => {
                state.members[seat].backup = state.members[seat].disk;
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
            // A gate that never opened would be safe too.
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
    rolls: 0,
    voter_changes: 0,
    backups: 0,
};

/// Visits every state within the budget.
fn exhaust(budget: Budget) {
    exhaust_from::<5>(Start::AllVote, budget);
}

fn exhaust_from<const MEMBERS: usize>(start: Start, budget: Budget) {
    let checker = Rejoin::<MEMBERS> { gated: true, start, budget }.checker().threads(2).spawn_dfs().join();
    println!("{start:?}, {budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_the_gate_one_lost_disk_loses_a_write() {
    let budget = Budget { writes: 1, crashes: 1, elections: 1, ..NOTHING };
    Rejoin::<5> { gated: false, start: Start::AllVote, budget }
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
fn a_roll_survives_crashes_and_a_late_admission() {
    exhaust(Budget { writes: 1, crashes: 2, admissions: 1, rolls: 1, ..NOTHING });
}

/// A write on three disks, two of them rolled back, and a roll without the third.
#[test]
fn a_roll_survives_two_old_disks_whoever_is_absent() {
    exhaust(Budget { writes: 1, crashes: 2, rolls: 1, ..NOTHING });
}

#[test]
fn a_roll_survives_a_candidate_that_it_missed() {
    exhaust(Budget { writes: 1, crashes: 1, elections: 1, rolls: 1, ..NOTHING });
}

#[test]
fn a_roll_survives_an_earlier_roll() {
    exhaust(Budget { crashes: 1, rolls: 2, ..NOTHING });
}

#[test]
fn a_roll_is_not_misled_by_a_demotion_that_never_finished() {
    exhaust(Budget { rollbacks: 2, elections: 1, rolls: 1, voter_changes: 1, ..NOTHING });
}

#[test]
fn a_roll_without_a_demoted_member_misses_nothing() {
    exhaust(Budget { writes: 1, rollbacks: 2, rolls: 1, voter_changes: 2, ..NOTHING });
}

#[test]
fn a_roll_is_not_misled_by_backups_from_before_a_promotion() {
    exhaust_from::<5>(
        Start::OneDemoted,
        Budget { writes: 1, rollbacks: 2, rolls: 1, voter_changes: 2, ..NOTHING },
    );
}

#[test]
fn a_backup_from_when_there_was_one_member_misleads_no_roll() {
    let budget = Budget { writes: 1, crashes: 2, admissions: 1, rolls: 1, voter_changes: 2, ..NOTHING };
    exhaust_from::<3>(Start::Founders(1), budget);
}

#[test]
fn backups_from_when_there_were_three_members_mislead_no_roll() {
    let budget = Budget { writes: 1, rollbacks: 2, rolls: 1, voter_changes: 2, ..NOTHING };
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
            Step::Crash(..) | Step::CallRoll { .. } | Step::Stand(_) | Step::BackUp(_)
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
        rolls: 3,
        voter_changes: 4,
        backups: 3,
        ..NOTHING
    };
    for start in [Start::AllVote, Start::OneDemoted, Start::Founders(1), Start::Founders(3)] {
        let (model, mut rng) = (Rejoin { gated: true, start, budget }, StdRng::seed_from_u64(0));
        let (mut states, mut recoveries) = (0, 0);
        while states < 1_000_000 {
            let (end, path) = walk(&model, &mut rng);
            assert!(end.is_safe(), "a committed entry is lost: {start:?}, {path:?}, {end:?}");
            states += path.len();
            recoveries += usize::from(end.has_recovered());
        }
        assert!(recoveries > 0, "a gate that never opened would be safe too");
    }
}
