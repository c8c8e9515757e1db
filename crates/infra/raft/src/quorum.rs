//! What the members' reports add up to: whether they may recover together, who is to lead them, and what a forced
//! recovery would risk. It is the half of the [recovery](crate::recovery) protocol that looks at all members at once.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{
    ForceError,
    recovery::{DiskTrust, History, MemberId, MemberReport, MemberSet, RecoveryToken, Voters},
};

/// The size of the smallest majority of this many members.
pub fn majority(members: usize) -> usize {
    members / 2 + 1
}

/// The members whose reports satisfy `counts`.
fn members(reports: &[MemberReport], counts: impl Fn(&MemberReport) -> bool) -> MemberSet {
    reports.iter().filter(|report| counts(report)).map(|report| report.member_id).collect()
}

/// The members in the newest configuration.
fn listed(reports: &[MemberReport]) -> MemberSet {
    let newest = reports.iter().map(|report| report.revision).max();
    let current = reports.iter().filter(|report| Some(report.revision) == newest);
    current.fold(MemberSet::default(), |all, report| all | report.listed)
}

/// Every member that may be a voter by now, however old the logs in these reports are.
fn everybody(reports: &[MemberReport]) -> MemberSet {
    Voters::newest(reports).any() | listed(reports)
}

/// The members of whose disks nothing shows that they have forgotten anything.
fn intact(reports: &[MemberReport]) -> MemberSet {
    members(reports, |report| {
        matches!(report.trust, DiskTrust::Unproven | DiskTrust::Unmarked | DiskTrust::Proven)
    })
}

/// The listed members that do not answer.
fn missing(reports: &[MemberReport]) -> MemberSet {
    listed(reports) - members(reports, |_| true)
}

/// The voters whose disks are known to be of no use: empty, damaged, of another history, or taken off the list.
pub fn lost_disks(reports: &[MemberReport]) -> MemberSet {
    Voters::newest(reports).any() - members(reports, |report| report.trust.is_whole()) - missing(reports)
}

/// Whether most voters' disks are plainly empty: the cluster is new, or has lost more than it can survive.
pub fn is_mostly_wiped(reports: &[MemberReport]) -> bool {
    let (voters, wiped) = (Voters::newest(reports), members(reports, |report| !report.trust.is_whole()));
    let voters = if voters.any().is_empty() { Voters::steady(everybody(reports)) } else { voters };
    voters.sets().any(|set| (set & wiped).len() >= majority(set.len()))
}

/// Whether none of these members has an entry beyond the one that formatting writes.
pub fn are_blank(reports: &[MemberReport]) -> bool {
    let is_blank = |report: &MemberReport| report.last().is_none_or(|last| last.index == 0);
    reports.iter().all(|report| report.trust != DiskTrust::Forked && is_blank(report))
}

/// Whether every member answers, and is blank. Only that shows that a formatted disk has forgotten nothing: it could as
/// well be a new machine in an old cluster.
pub fn is_new(reports: &[MemberReport]) -> bool {
    missing(reports).is_empty() && are_blank(reports)
}

/// Whether a whole quorum could consist of voters that are absent, or whose disks are lost or restored. What it committed
/// is then in none of these logs.
pub fn may_have_forgotten(reports: &[MemberReport]) -> bool {
    let intact = intact(reports);
    Voters::newest(reports).sets().any(|set| (set - intact).len() >= majority(set.len()))
}

/// Whether a whole quorum could consist of voters that have not stayed up since they last took part. Their disks may then be
/// snapshots from before something that they committed alone, and nothing shows it: a member that stayed up may have been cut off.
pub fn is_cold_start(reports: &[MemberReport]) -> bool {
    let stayed_up = members(reports, |report| report.trust == DiskTrust::Proven);
    stayed_up.is_empty()
        || Voters::newest(reports).sets().any(|set| (set - stayed_up).len() >= majority(set.len()))
}

/// The members that recovery is waiting for: the absent voters, or if there are none, all who might have become voters.
pub fn absent(reports: &[MemberReport]) -> Vec<MemberId> {
    let voters = Voters::newest(reports).any() & missing(reports);
    if voters.is_empty() { missing(reports) } else { voters }.iter().collect()
}

/// Whether these members between them remember everything that was ever committed.
///
/// They do if no listed member is absent, and only a minority of disks are lost. Otherwise they do unless a whole
/// quorum could consist of voters that are absent and voters that have forgotten. Any minority of *everybody's* disks
/// may have been rolled back, and only a [proven](DiskTrust::Proven) one is known not to be among them. The same count
/// shows that the list of voters is current: a change to it would have been committed by such a quorum.
///
/// More disks than that may be *known* to be copies or empty, as in a whole restore. An absent voter is then waited for too.
/// If all are, so is every listed member: the copies may be of an earlier day than its own, and not know that it votes.
fn remember_everything(reports: &[MemberReport]) -> bool {
    let (everybody, present) = (everybody(reports), members(reports, |_| true));
    let (voters, lost) = (Voters::newest(reports), lost_disks(reports));
    let unproven = members(reports, |report| report.trust != DiskTrust::Proven);
    let intact = intact(reports);
    // Two members have no minority to spare, but neither may go on alone from a backup of when it was the only one.
    let forgetful_max = if everybody.len() == 2 { 1 } else { everybody.len().saturating_sub(1) / 2 };
    let remembers = |set: MemberSet| {
        let (absent, majority) = ((set - present).len(), majority(set.len()));
        absent + (set & unproven).len().min(forgetful_max) < majority
            && (absent == 0 || (set - intact).len() < majority)
    };
    (missing(reports).is_empty() || !intact.is_empty() && voters.sets().all(remembers))
        && voters.sets().all(|set| (set & lost).len() < majority(set.len()))
}

/// If most disks are restored: the members that have become voters since that backup, and still have their newer logs.
///
/// They have no backup to be restored from, so they are easily overlooked. Their log would undo the restore, and name files
/// that the restored hosts lack. But it may also be all that is left after a disaster, so the operator must choose. A
/// minority of restored disks is no such case: it must catch up by itself.
pub fn newer_than_restore(reports: &[MemberReport]) -> MemberSet {
    // In a plain upgrade every disk is unmarked, and so none is newer than all of those.
    let restored = members(reports, |it| matches!(it.trust, DiskTrust::Restored | DiskTrust::Unmarked));
    let listed = listed(reports);
    if (listed & restored).len() < majority(listed.len()) {
        return MemberSet::default();
    }
    let backups = || reports.iter().filter(|report| restored.contains(report.member_id));
    let known = backups().fold(MemberSet::default(), |all, report| all | report.voters.any());
    let last = backups().filter_map(MemberReport::last).max();
    (intact(reports) & members(reports, |report| report.last() > last)) - known
}

/// Whether these members may recover together, and can.
pub fn is_enough(reports: &[MemberReport]) -> bool {
    Election::allowed(reports).is_some()
}

/// Whether nothing is left for the operator to decide, if these members can elect a leader.
pub(crate) fn needs_no_force(reports: &[MemberReport]) -> bool {
    remember_everything(reports) && newer_than_restore(reports).is_empty()
}

/// Whether these members could elect a leader, if their disks were taken on trust.
pub fn can_elect(reports: &[MemberReport]) -> bool {
    Election::ordinary(reports).is_some()
}

/// Whether a quorum of the voters is here with disks that look whole. Unless one of those is an old backup, they have
/// every commit.
pub fn has_whole_quorum(reports: &[MemberReport]) -> bool {
    has_quorum(reports, |report| report.trust.is_whole())
}

/// Whether the members that are not fenced should fence themselves: they cannot elect a leader, but a recovery quorum
/// could.
pub fn needs_joint_recovery(reports: &[MemberReport]) -> bool {
    !has_quorum(reports, |report| report.active) && is_enough(reports)
}

fn has_quorum(reports: &[MemberReport], counts: impl Fn(&MemberReport) -> bool) -> bool {
    let counted = members(reports, counts);
    Voters::newest(reports).sets().all(|set| (set & counted).len() >= majority(set.len()))
}

fn newest<'a>(reports: impl IntoIterator<Item = &'a MemberReport>) -> Option<&'a MemberReport> {
    let written = reports.into_iter().filter(|report| report.last().is_some());
    written.max_by_key(|report| (report.last(), Reverse(report.member_id)))
}

/// The members that have applied something which `log` lacks.
fn left_out_of(log: &History, reports: &[MemberReport]) -> MemberSet {
    members(reports, |report| {
        let applied = report.applied_history();
        !log.contains(&applied) || log.hides(&applied)
    })
}

/// If the newest log lacks something that has been applied: whose log that is, and who has applied it.
pub fn disagreement(reports: &[MemberReport]) -> Option<(MemberId, MemberSet)> {
    let newest = newest(reports)?;
    Some((newest.member_id, left_out_of(&newest.log, reports))).filter(|(_, others)| !others.is_empty())
}

/// Whether a majority of the members has applied another history than `member_id` has. It must then stay out.
pub fn is_outvoted(reports: &[MemberReport], member_id: MemberId) -> bool {
    let Some(own) = reports.iter().find(|report| report.member_id == member_id) else { return false };
    let (ours, listed) = (own.applied_history(), listed(reports));
    (listed & members(reports, |report| report.applied_history().contradicts(&ours))).len()
        >= majority(listed.len())
}

/// The operator's word that certain members have every write that matters. It holds for just those members, and only
/// until one of them restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Force {
    members: MemberSet,
    /// The sum of their boots' random numbers.
    boots: u64,
}

impl Force {
    /// A force for the members of these reports. Unless the whole disks among them are a quorum, writes may be lost
    /// even though nothing was restored, and `written_off` must name every [lost disk](lost_disks).
    pub fn of(reports: &[MemberReport], written_off: MemberSet) -> Result<Self, ForceError> {
        if newest(reports).is_none() {
            return Err(ForceError::NoLog);
        }
        if let Some((newest, others)) = disagreement(reports) {
            return Err(ForceError::Disagreement { newest, others: others.iter().collect() });
        }
        if Election::forced(reports).is_none() {
            return Err(ForceError::TooFew { absent: missing(reports).iter().collect() });
        }
        let lost = lost_disks(reports);
        if !has_whole_quorum(reports) && !(lost - written_off).is_empty() {
            return Err(ForceError::LostDisks { lost: lost.iter().collect() });
        }
        Ok(Self::naming(reports))
    }

    fn naming(reports: &[MemberReport]) -> Self {
        let boots = reports.iter().fold(0, |sum: u64, report| sum.wrapping_add(report.boot));
        Self { members: members(reports, |_| true), boots }
    }
}

/// Who is to campaign, and among which voters. Its log has all that any of the members has applied.
struct Election {
    candidate: MemberId,
    new_voters: Option<MemberSet>,
}

impl Election {
    fn allowed(reports: &[MemberReport]) -> Option<Self> {
        if reports.iter().any(|report| report.force.is_some_and(|force| force == Force::naming(reports))) {
            return Self::forced(reports);
        }
        // After a whole restore, the newest log may be on the replacement of a voter. No disk has anything that new voters could lose.
        let elect = if intact(reports).is_empty() { Self::forced } else { Self::ordinary };
        needs_no_force(reports).then(|| elect(reports))?
    }

    /// The voter with the newest log, among the voters of the newest log.
    ///
    /// If no disk is intact, the voters' logs may be of an earlier day than another member's, and that member need not know what it
    /// has applied. So none of them may then campaign against a newer log.
    fn ordinary(reports: &[MemberReport]) -> Option<Self> {
        if !has_quorum(reports, |report| report.trust != DiskTrust::Forked) {
            return None;
        }
        let voters = Voters::newest(reports).any();
        let candidate = newest(reports.iter().filter(|report| voters.contains(report.member_id)))?;
        let newer = listed(reports) & members(reports, |report| report.last() > candidate.last());
        if intact(reports).is_empty() && !newer.is_empty() {
            return None;
        }
        Self::of(candidate, None, reports)
    }

    /// If the voters cannot go on, as when the logs are from before most of them retired, the listed members become
    /// the voters. All of those must be here, so that none of them is following another leader.
    fn forced(reports: &[MemberReport]) -> Option<Self> {
        Self::ordinary(reports).or_else(|| {
            let (listed, able) =
                (listed(reports), members(reports, |report| report.trust != DiskTrust::Forked));
            if !missing(reports).is_empty() || (listed & able).len() < majority(listed.len()) {
                return None;
            }
            Self::of(
                newest(reports.iter().filter(|report| listed.contains(report.member_id)))?,
                Some(listed),
                reports,
            )
        })
    }

    fn of(candidate: &MemberReport, new_voters: Option<MemberSet>, reports: &[MemberReport]) -> Option<Self> {
        left_out_of(&candidate.log, reports)
            .is_empty()
            .then_some(Self { candidate: candidate.member_id, new_voters })
    }
}

/// Fenced members that between them remember every commit, and the election that they are to hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryQuorum {
    /// The member with the newest log, which is to campaign.
    pub candidate: MemberId,
    /// The voters that it must first write into its log. Only a forced recovery or a whole restore sets any.
    pub new_voters: Option<MemberSet>,
    /// The term of the election. It is above every term that these members have seen.
    pub term: u64,
    /// Each member, with the token that it reported.
    pub present: Vec<(MemberId, RecoveryToken)>,
}

impl RecoveryQuorum {
    /// The first round: the quorum that these reports show, if enough of their members are fenced.
    pub fn find(reports: &[MemberReport]) -> Option<Self> {
        Self::among(reports.iter().filter(|report| report.fenced.is_some()).cloned().collect())
    }

    /// The second round: the quorum that `promises` give, counting only members that have stayed fenced since the
    /// first.
    pub fn confirm(&self, promises: &[MemberReport]) -> Option<Self> {
        let unmoved = |report: &&MemberReport| {
            let now = report.fenced.map(|token| (report.member_id, token.nonce()));
            self.present.iter().any(|&(member_id, then)| now == Some((member_id, then.nonce())))
        };
        Self::among(promises.iter().filter(unmoved).cloned().collect())
            .filter(|quorum| quorum.candidate == self.candidate)
    }

    fn among(fenced: Vec<MemberReport>) -> Option<Self> {
        let Election { candidate, new_voters } = Election::allowed(&fenced)?;
        Some(Self {
            candidate,
            new_voters,
            // The convener needs the term in between to get there: see `RaftNode::abstain`.
            term: fenced.iter().map(|report| report.term).max()?.saturating_add(2),
            present: fenced.iter().filter_map(|report| Some((report.member_id, report.fenced?))).collect(),
        })
    }
}

#[test]
fn disks_of_release_0_3_count_as_a_restore_only_beside_newer_members() {
    use crate::recovery::{LogPosition, RecoveryState};
    let newer_with = |latecomers_trust| {
        let report = |id| {
            let (trust, voters) = if id < 3 { (DiskTrust::Unmarked, 3) } else { (latecomers_trust, 5) };
            let mut log = History::default();
            log.push(LogPosition { term: 1, index: voters as u64 });
            let voters = Voters::steady((0..voters).collect());
            RecoveryState::boot(0, trust).report(id, (1, (0..5).collect()), 1, (log, None), voters)
        };
        Vec::from_iter(newer_than_restore(&[0, 1, 2, 3, 4].map(report)).iter())
    };
    assert_eq!([DiskTrust::Unproven, DiskTrust::Unmarked].map(newer_with), [vec![3, 4], vec![]]);
}

#[cfg(test)]
mod after_a_whole_restore {
    use super::*;
    use crate::recovery::{LogPosition, RecoveryState};

    /// Each member has a log of so many entries, with the voters 0, 1 and 2. As in release 0.3, none records what it has applied.
    fn elected(listed: &[MemberId], disks: &[(MemberId, DiskTrust, u64)]) -> Option<(MemberId, bool)> {
        let report = |&(id, trust, entries): &(MemberId, DiskTrust, u64)| {
            let log = (0..entries).map(|index| LogPosition { term: 1, index }).collect();
            let (listed, voters) = (listed.iter().copied().collect(), Voters::steady((0..3).collect()));
            RecoveryState::boot(0, trust).report(id, (1, listed), 1, (log, None), voters)
        };
        let quorum = RecoveryQuorum::find(&Vec::from_iter(disks.iter().map(report)))?;
        Some((quorum.candidate, quorum.new_voters.is_some()))
    }

    #[test]
    fn the_newest_log_wins_although_a_replacement_has_it() {
        let beside = |trust, entries| {
            elected(&[1, 2, 3], &[(1, trust, 5), (2, trust, 5), (3, DiskTrust::Restored, entries)])
        };
        assert_eq!(beside(DiskTrust::Restored, 9), Some((3, true)));
        for entries in [0, 4, 5] {
            assert_eq!(beside(DiskTrust::Restored, entries), Some((1, false)), "{entries} entries");
        }
        // The voters' own disks have every commit, so the rest of the replacement's log is none.
        assert_eq!(beside(DiskTrust::Unproven, 9), Some((1, false)));
    }

    #[test]
    fn a_member_that_was_added_since_the_others_files_is_waited_for() {
        let without_it = |trust| elected(&[0, 1, 2, 3], &[0, 1, 2].map(|id| (id, trust, 5)));
        assert_eq!([DiskTrust::Restored, DiskTrust::Unproven].map(without_it), [None, Some((0, false))]);
    }
}
