//! Model-checks the real [`Gate`] around a sketch of Raft, with five members.
//!
//! A vote or an acknowledgement is one step, and stays with whoever received it even when the giver's disk forgets
//! it. An admission may arrive however late. The two passes of a roll are taken as the one instant that they
//! establish; its summonses may then arrive however late.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use assay_replica::gate::{Ballot, Gate, Position, Report, Roll, Seat, Ticket, Trust};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use stateright::{Checker, Chooser, Model, Property};

const MEMBERS: usize = 5;
const MAJORITY: usize = 3;
const CAMPAIGNS_MAX: usize = 6;
const LOG_MAX: usize = 16;
const SAFE: &str = "no committed entry is lost";

/// Tells campaigns apart even if a forgetful member uses a term twice.
type Campaign = u8;

/// For each entry, its term and the campaign whose winner wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    len: u8,
    entries: [(u8, Campaign); LOG_MAX],
}

impl Log {
    fn push(&mut self, term: u8, campaign: Campaign) {
        self.entries[usize::from(self.len)] = (term, campaign);
        self.len += 1;
    }

    fn prefix(&self, len: u8) -> Self {
        let mut prefix = Self { len, ..*self };
        prefix.entries[usize::from(len)..].fill((0, 0));
        prefix
    }

    fn extends(&self, other: &Self) -> bool {
        self.len >= other.len && self.prefix(other.len) == *other
    }

    fn last(&self) -> Option<Position> {
        let index = self.len.checked_sub(1)?;
        Some(Position { term: self.entries[usize::from(index)].0.into(), index: index.into() })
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
    disk: Disk,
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
    admissions: u8,
    elections: u8,
    rolls: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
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
    Replicate { leader: Seat, to: Seat },
    Stand(Seat),
    Canvass { candidate: Seat, voter: Seat },
    Crash(Seat, Loss),
    AskAdmission { leader: Seat, by: Seat },
    HearAdmission(Seat),
    HearLateSummons(Seat),
    CallRoll { absent: u8 },
}

/// Every disk, when the story starts: seat 0 leads term 1 and has committed its first entry.
fn backup() -> Disk {
    let mut log = Log::default();
    log.push(1, 0);
    Disk { term: 1, log, whole: true }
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

impl State {
    fn write(&mut self, seat: Seat) -> Option<()> {
        let leader = &mut self.members[seat];
        let Role::Leader(campaign) = leader.role else { return None };
        leader.disk.log.push(leader.disk.term, campaign);
        leader.promised[usize::from(campaign)] = leader.disk.log.len;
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

        let mut acknowledged = self.members.each_ref().map(|member| member.promised[usize::from(campaign)]);
        acknowledged.sort_unstable();
        let held = log.prefix(acknowledged[MEMBERS - MAJORITY]);
        if held.last().is_some_and(|last| last.term == u64::from(term)) {
            self.commit(held, term);
            [from, to].into_iter().for_each(|seat| self.members[seat].apply(held));
        }
        Some(())
    }

    fn commit(&mut self, log: Log, term: u8) {
        if !self.committed.extends(&log) {
            self.overwritten |= !log.extends(&self.committed);
            (self.committed, self.committed_in) = (log, term);
        }
    }

    fn stand(&mut self, seat: Seat, term: u8) -> Option<()> {
        require(self.members[seat].gate.campaigns(term.into()))?;
        self.step_down(seat);
        let candidate = &mut self.members[seat];
        (candidate.role, candidate.disk.term) = (Role::Candidate(self.campaigns), term);
        candidate.promised[usize::from(self.campaigns)] = 1;
        self.campaigns += 1;
        Some(())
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
        if self.members.iter().filter(|member| member.promised[usize::from(campaign)] > 0).count() >= MAJORITY
        {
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
            Loss::SinceBackup => member.disk = backup(),
        }
        member.forgetful |= loss != Loss::Nothing;
        member.nonce += 1;
        (member.admission, member.summons) = (None, None);
        let trust = if member.disk.whole { Trust::Unproven } else { Trust::Wiped };
        member.gate = if gated { Gate::boot(member.nonce.into(), trust) } else { open_gate() };
        require(self.members.iter().filter(|member| member.forgetful).count() < MAJORITY)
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
        let called = Roll::call(MEMBERS, &self.reports(&present))?;
        present.iter().for_each(|&seat| self.members[seat].gate.pledge());
        let roll = called.confirm(MEMBERS, &self.reports(&present))?;
        let (convener, term) = (roll.convener, roll.term as u8);
        for &(seat, ticket) in &roll.present {
            self.members[seat].summons = Some((ticket, term));
        }
        require(self.members[convener].gate.convene(roll))?;
        self.stand(convener, term)
    }

    fn reports(&self, seats: &[Seat]) -> Vec<Report> {
        let report =
            |seat, member: &Member| member.gate.report(seat, member.disk.term.into(), member.disk.log.last());
        seats.iter().map(|&seat| report(seat, &self.members[seat])).collect()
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

struct Rejoin {
    gated: bool,
    budget: Budget,
}

impl Model for Rejoin {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut members = std::array::from_fn(|_| Member {
            disk: backup(),
            gate: open_gate(),
            role: Role::Follower,
            nonce: 0,
            forgetful: false,
            admission: None,
            summons: None,
            promised: std::array::from_fn(|campaign| u8::from(campaign == 0)),
        });
        members[0].role = Role::Leader(0);
        let (committed, left) = (backup().log, self.budget);
        vec![State { members, committed, committed_in: 1, overwritten: false, campaigns: 1, left }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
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
                    steps.extend(others.map(|by| Step::AskAdmission { leader: seat, by }));
                }
            }
            steps.extend([Step::Stand(seat), Step::HearAdmission(seat), Step::HearLateSummons(seat)]);
            steps.extend(
                [Loss::Nothing, Loss::Everything, Loss::SinceBackup].map(|loss| Step::Crash(seat, loss)),
            );
        }
        let minorities = (0..1 << MEMBERS).filter(|absent: &u8| (absent.count_ones() as usize) < MAJORITY);
        steps.extend(minorities.map(|absent| Step::CallRoll { absent }));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut left = before.left;
        match step {
            Step::Write(_) => spend(&mut left.writes)?,
            Step::Stand(_) => spend(&mut left.elections)?,
            Step::Crash(..) => spend(&mut left.crashes)?,
            Step::AskAdmission { .. } => spend(&mut left.admissions)?,
            Step::CallRoll { .. } => spend(&mut left.rolls)?,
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
        }?;
        require(state != *before)?;
        state.normalize();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.is_safe()),
            // A gate that never opened would be safe too.
            Property::sometimes("every crash is recovered from", |_, state: &State| {
                state.left.crashes == 0 && state.members.iter().all(|member| member.gate.is_open())
            }),
        ]
    }
}

const NOTHING: Budget = Budget { writes: 0, crashes: 0, admissions: 0, elections: 0, rolls: 0 };

/// Visits every state within the budget.
fn exhaust(budget: Budget) {
    let checker = Rejoin { gated: true, budget }.checker().threads(2).spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_the_gate_one_lost_disk_loses_a_write() {
    let budget = Budget { writes: 1, crashes: 1, elections: 1, ..NOTHING };
    Rejoin { gated: false, budget }.checker().spawn_bfs().join().assert_any_discovery(SAFE);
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

/// Picks steps at random, but mostly those that make progress, or a walk would spend its budget at once.
#[derive(Clone)]
struct Unhurried;

impl Chooser<Rejoin> for Unhurried {
    type State = StdRng;

    fn new_state(&self, seed: u64) -> StdRng {
        StdRng::seed_from_u64(seed)
    }

    fn choose_initial_state(&self, _: &mut StdRng, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, rng: &mut StdRng, _: &State, steps: &[Step]) -> usize {
        loop {
            let choice = rng.random_range(0..steps.len());
            let odds = match steps[choice] {
                Step::Crash(..) | Step::CallRoll { .. } | Step::Stand(_) => 0.05,
                _ => 1.0,
            };
            if rng.random_bool(odds) {
                return choice;
            }
        }
    }
}

#[test]
fn longer_stories_are_safe_as_far_as_random_walks_can_tell() {
    let budget = Budget { writes: 3, crashes: 4, admissions: 4, elections: 2, rolls: 3 };
    let checker = Rejoin { gated: true, budget }.checker().target_state_count(1_000_000);
    checker.spawn_simulation(0, Unhurried).join().assert_properties();
}
