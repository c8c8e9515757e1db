//! The sketch of Raft: writes, elections and changes of voters.

use super::*;

impl<const MEMBERS: usize> State<MEMBERS> {
    pub(super) fn write(&mut self, id: MemberId) -> Option<()> {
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

    pub(super) fn replicate(&mut self, from: MemberId, to: MemberId) -> Option<()> {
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

    pub(super) fn listed(&self, by: MemberId) -> MemberSet {
        let lists = |id: &MemberId| match self.members[by].settings {
            Settings::All => true,
            Settings::BeforeReplacement => self.members[*id].name != NEW_MEMBERS,
            Settings::AfterReplacement => self.members[*id].name != REPLACED,
        };
        (0..MEMBERS).filter(lists).collect()
    }

    pub(super) fn may_talk(&self, a: MemberId, b: MemberId) -> bool {
        self.listed(a).contains(b) && self.listed(b).contains(a)
    }

    pub(super) fn voters(&self, id: MemberId) -> Voters {
        self.voters_in(self.members[id].disk.log)
    }

    pub(super) fn voters_in(&self, log: Log) -> Voters {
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
    pub(super) fn change_voters(&mut self, leader: MemberId, of: Option<MemberId>) -> Option<()> {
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

    pub(super) fn stand(&mut self, id: MemberId, term: u8) -> Option<()> {
        require(self.members[id].recovery.may_campaign(term.into()) && self.voters(id).any().contains(id))?;
        self.step_down(id);
        let candidate = &mut self.members[id];
        (candidate.role, candidate.disk.term) = (Role::Candidate(self.campaigns), term);
        candidate.promised[usize::from(self.campaigns)] = 1;
        self.campaigns += 1;
        self.count_votes(id, self.campaigns - 1)
    }

    pub(super) fn request_vote(&mut self, id: MemberId, voter: MemberId) -> Option<()> {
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
    pub(super) fn step_down(&mut self, id: MemberId) {
        let role = std::mem::replace(&mut self.members[id].role, Role::Follower);
        if let Role::Candidate(campaign) | Role::Leader(campaign) = role {
            self.members.iter_mut().for_each(|member| member.promised[usize::from(campaign)] = 0);
        }
    }
}
