//! The rejoin gate: when a member that has just booted may take part in Raft. Pure, so that the model checker
//! runs this very code.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. A wiped or restored one does not, and
//! looks valid from inside. So every boot starts **closed**, and says nothing to Raft. It ends with a *barrier*:
//! a place in the log that is committed after the boot, and that no forgotten promise can undo. The member
//! then **follows** leaders of the barrier's term or later, and **opens**, to vote and answer, once it has applied
//! the barrier. There are two ways to get one.
//!
//! - **Admission**, in a live cluster. The leader commits an empty entry while the member is closed, and so
//!   without it. That majority overlaps every quorum in which the member promised anything, even one that is
//!   still being gathered.
//! - **A roll**, when too few are open for that. The open ones close too. A member that hears from
//!   [enough](is_enough) closed members twice, with unchanged nonces, knows that they were all closed at one
//!   instant. Nothing could be committed then, and at least one of them remembers each earlier commit and
//!   election. The newest log *convenes*: it stands for election above every reported term, and its term is the
//!   barrier. Its *summons* to vote names the [`Ticket`] that each member pledged, so a roll cannot be used again
//!   after a later loss.
//!
//! An absent member may hold the only copy of a write, so a roll usually has to wait for it. The exception is a member
//! that the log had already struck from the [`Voters`].
//!
//! The voters change as a cluster grows, and an old disk names old voters: a backup from when there was one member says
//! that this one is a majority. So a roll also goes by the members that the *configurations* list. Those are not on the
//! disks that are backed up, and they list a member before the log does.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

pub use crate::seats::{Seat, Seats};

/// Names one spell of being closed. Random, since a counter on disk would roll back with the disk.
pub type Nonce = u64;

/// A place in the log. The greater is the newer, as in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// How far a member's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trust {
    /// Was found empty, and has not caught up since.
    Wiped,
    /// Looks whole, and so would a backup.
    Unproven,
    /// Has been open since this process started.
    Proven,
}

/// Whose votes and acknowledgements count, according to the last membership entry of a log. A quorum is a
/// [`majority`] of each of the two sets. They differ only in Raft's joint configuration.
///
/// A joint entry does not tell a roll that `old` is out of date, since it may never have been committed. The steady entry
/// after it does, even uncommitted: it is written only once the joint one is committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    /// The voters before the change that is under way.
    pub old: Seats,
    /// The voters after it.
    pub new: Seats,
}

impl Voters {
    /// These voters, with no change under way.
    pub fn steady(voters: Seats) -> Self {
        Self { old: voters, new: voters }
    }

    /// Whether a change is under way.
    pub fn is_joint(self) -> bool {
        self.old != self.new
    }

    /// The members of either set. The rest are learners, and hold nothing that these lack.
    pub fn any(self) -> Seats {
        self.old | self.new
    }

    /// The voters in the newest of these members' logs.
    pub fn newest(reports: &[Report]) -> Self {
        reports.iter().max_by_key(|report| report.last).map_or(Self::default(), |report| report.voters)
    }

    fn sets(self) -> impl Iterator<Item = Seats> {
        [self.old, self.new].into_iter()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Closed(Ticket),
    Convening(Roll),
    Following { barrier: Position },
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate {
    phase: Phase,
    trust: Trust,
    forced: bool,
}

/// Lets a closed member in once, by an admission or by a summons. Each pledge replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    nonce: Nonce,
    pledges: u64,
}

/// What to do with a request for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ballot {
    Ignore,
    /// Leave it to Raft.
    Consider,
    /// Likewise, but no leader is alive, so do not wait for one's lease to end.
    Summons,
}

impl Gate {
    pub fn boot(nonce: Nonce, trust: Trust) -> Self {
        Self { phase: Phase::Closed(Ticket { nonce, pledges: 0 }), trust, forced: false }
    }

    pub fn is_open(&self) -> bool {
        self.phase == Phase::Open
    }

    /// What must be applied before the gate opens, once that is known.
    pub fn barrier(&self) -> Option<Position> {
        match &self.phase {
            Phase::Convening(roll) => Some(Position { term: roll.term, index: 0 }),
            Phase::Following { barrier } => Some(*barrier),
            Phase::Closed(_) | Phase::Open => None,
        }
    }

    /// Whether a leader of this term may replicate to us, or we as that leader to others.
    pub fn replicates(&self, term: u64) -> bool {
        self.is_open() || self.barrier().is_some_and(|barrier| term >= barrier.term)
    }

    /// Whether we may ask for votes in this term.
    pub fn campaigns(&self, term: u64) -> bool {
        self.is_open() || matches!(&self.phase, Phase::Convening(roll) if roll.term == term)
    }

    /// The ticket to send to `voter` with our request for its vote, if it is on our roll.
    pub fn summons_for(&self, voter: Seat) -> Option<Ticket> {
        let Phase::Convening(roll) = &self.phase else { return None };
        roll.present.iter().find(|(seat, _)| *seat == voter).map(|&(_, ticket)| ticket)
    }

    pub fn on_ballot(&mut self, term: u64, summons: Option<Ticket>) -> Ballot {
        if self.is_open() {
            return Ballot::Consider;
        }
        if summons.is_none() || summons != self.ticket() {
            return Ballot::Ignore;
        }
        self.phase = Phase::Following { barrier: Position { term, index: 0 } };
        Ballot::Summons
    }

    /// Take this before asking a leader for admission. `None` unless the gate is closed.
    pub fn ticket(&self) -> Option<Ticket> {
        let Phase::Closed(ticket) = self.phase else { return None };
        Some(ticket)
    }

    /// A leader has committed `barrier` at our request.
    pub fn admit(&mut self, ticket: Ticket, barrier: Position) {
        if self.ticket() == Some(ticket) {
            self.phase = Phase::Following { barrier };
        }
    }

    /// We are being counted on a roll. An admission or an earlier summons may still be on its way, from a member
    /// that this roll has missed and that holds a forgotten promise. It could then win or commit behind the
    /// convener's back, so void it.
    pub fn pledge(&mut self) {
        if let Phase::Closed(ticket) = &mut self.phase {
            ticket.pledges += 1;
        }
    }

    /// Becomes the convener of a confirmed roll, unless we have moved on since it was taken.
    pub fn convene(&mut self, roll: Roll) -> bool {
        let current = self.ticket().is_some_and(|ticket| roll.present.contains(&(roll.convener, ticket)));
        if current {
            self.phase = Phase::Convening(roll);
        }
        current
    }

    /// Returns whether this opened the gate.
    pub fn on_applied(&mut self, applied: Position) -> bool {
        let reached = self.barrier().is_some_and(|barrier| applied >= barrier);
        if reached {
            *self = Self { phase: Phase::Open, trust: Trust::Proven, forced: false };
        }
        reached
    }

    /// Always safe: it is a reboot that forgets nothing.
    pub fn close(&mut self, nonce: Nonce) {
        self.phase = Phase::Closed(Ticket { nonce, pledges: 0 });
    }

    /// The operator vouches that the members which are up have every acknowledged write. Holds until we open.
    pub fn force(&mut self) {
        self.forced = !self.is_open();
    }

    pub fn report(
        &self,
        seat: Seat,
        listed: Seats,
        term: u64,
        last: Option<Position>,
        voters: Voters,
    ) -> Report {
        let (closed, open) = (self.ticket(), self.is_open());
        Report { seat, listed, closed, open, trust: self.trust, forced: self.forced, term, last, voters }
    }
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub seat: Seat,
    /// The members in its configuration.
    pub listed: Seats,
    pub closed: Option<Ticket>,
    pub open: bool,
    pub trust: Trust,
    pub forced: bool,
    pub term: u64,
    pub last: Option<Position>,
    pub voters: Voters,
}

pub fn majority(members: usize) -> usize {
    members / 2 + 1
}

/// The members whose reports satisfy `counts`.
fn seats(reports: &[Report], counts: impl Fn(&Report) -> bool) -> Seats {
    reports.iter().filter(|report| counts(report)).map(|report| report.seat).collect()
}

/// Every member that may be a voter by now, however old the logs in these reports are.
fn everybody(reports: &[Report]) -> Seats {
    reports.iter().fold(Voters::newest(reports).any(), |all, report| all | report.listed)
}

/// Whether most voters' disks are plainly empty: the cluster is new, or has lost more than it can survive.
pub fn is_mostly_wiped(reports: &[Report]) -> bool {
    let (voters, wiped) = (Voters::newest(reports), seats(reports, |report| report.trust == Trust::Wiped));
    let voters = if voters.any().is_empty() { Voters::steady(everybody(reports)) } else { voters };
    voters.sets().any(|set| (set & wiped).len() >= majority(set.len()))
}

/// The members that a roll is waiting for: the absent voters, or if there are none, all who might have become voters.
pub fn absent(reports: &[Report]) -> Vec<Seat> {
    let present = seats(reports, |_| true);
    let voters = Voters::newest(reports).any() - present;
    if voters.is_empty() { everybody(reports) - present } else { voters }.iter().collect()
}

/// Whether these members between them remember everything that was ever committed.
///
/// They do if nobody is absent. Otherwise they do unless a whole quorum could consist of voters that are absent and
/// voters that have forgotten. Any minority of *everybody's* disks may have been rolled back, and only a
/// [proven](Trust::Proven) one is known not to be among them. The same count shows that the list of voters is current:
/// a change to it would have been committed by such a quorum.
pub fn is_enough(reports: &[Report]) -> bool {
    let (everybody, present) = (everybody(reports), seats(reports, |_| true));
    let unproven = seats(reports, |report| report.trust != Trust::Proven);
    // Two members have no minority to spare, but neither may go on alone from a backup of when it was the only one.
    let forgetful_max = if everybody.len() == 2 { 1 } else { everybody.len().saturating_sub(1) / 2 };
    let remembers =
        |set: Seats| (set - present).len() + (set & unproven).len().min(forgetful_max) < majority(set.len());
    let is_safe =
        (everybody == present || Voters::newest(reports).sets().all(remembers)) && !is_mostly_wiped(reports);
    (is_safe || reports.iter().any(|report| report.forced)) && can_elect(reports)
}

/// Whether these members could elect a leader, if their disks were taken on trust.
pub fn can_elect(reports: &[Report]) -> bool {
    has_quorum(reports, |_| true) && reports.iter().any(|report| report.last.is_some())
}

/// Whether the members that are not closed should close: they cannot elect a leader, but a roll could.
pub fn needs_roll(reports: &[Report]) -> bool {
    !has_quorum(reports, |report| report.open) && is_enough(reports)
}

fn has_quorum(reports: &[Report], counts: impl Fn(&Report) -> bool) -> bool {
    let counted = seats(reports, counts);
    Voters::newest(reports).sets().all(|set| (set & counted).len() >= majority(set.len()))
}

/// Enough members that were closed, and the election that they are to hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Roll {
    pub convener: Seat,
    pub term: u64,
    pub present: Vec<(Seat, Ticket)>,
}

impl Roll {
    pub fn call(reports: &[Report]) -> Option<Self> {
        let closed: Vec<_> = reports.iter().copied().filter(|report| report.closed.is_some()).collect();
        if !is_enough(&closed) {
            return None;
        }
        let voters = Voters::newest(&closed);
        let eligible = closed.iter().filter(|report| voters.any().contains(report.seat));
        Some(Self {
            convener: eligible.max_by_key(|report| (report.last, Reverse(report.seat)))?.seat,
            // The convener needs the term in between to get there: see `Node::abstain`.
            term: closed.iter().map(|report| report.term).max()?.saturating_add(2),
            present: closed.iter().filter_map(|report| Some((report.seat, report.closed?))).collect(),
        })
    }

    /// The roll as the pledges give it, counting only members that have stayed closed since it was called.
    pub fn confirm(&self, pledges: &[Report]) -> Option<Self> {
        let unmoved = |report: &Report| {
            let now = report.closed.map(|ticket| (report.seat, ticket.nonce));
            self.present.iter().any(|&(seat, then)| now == Some((seat, then.nonce)))
        };
        let pledges: Vec<_> = pledges.iter().copied().filter(unmoved).collect();
        Self::call(&pledges).filter(|roll| roll.convener == self.convener)
    }
}
