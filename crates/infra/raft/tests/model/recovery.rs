//! Crashes and the ways back from them, which run the real [`RecoveryState`].

use super::*;

impl<const MEMBERS: usize> State<MEMBERS> {
    pub(super) fn crash(&mut self, id: MemberId, loss: Loss, has_recovery: bool) -> Option<()> {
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

    pub(super) fn force(&mut self, absent: u8) -> Option<()> {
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

    pub(super) fn ask_admission(&mut self, leader: MemberId, by: MemberId) -> Option<()> {
        let token = self.members[by].recovery.token()?;
        require(self.members[leader].recovery.is_active() && self.may_talk(leader, by))?;
        self.write(leader)?;
        self.members[by].admission = Some((token, self.members[leader].disk.log));
        Some(())
    }

    pub(super) fn hear_admission(&mut self, id: MemberId) -> Option<()> {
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

    pub(super) fn hear_late_recovery_vote(&mut self, id: MemberId) -> Option<()> {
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

    pub(super) fn recover(&mut self, absent: u8) -> Option<()> {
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
    pub(super) fn normalize(&mut self, model: &Rejoin<MEMBERS>) {
        for member in &mut self.members {
            member.recovery_vote.take_if(|(token, _)| member.recovery.token() != Some(*token));
        }
        let names_nobody = |member: &Member| (0..MEMBERS).all(|id| member.recovery.token_for(id).is_none());
        if self.left.forces == model.budget.forces && self.members.iter().all(names_nobody) {
            self.members
                .sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one(member));
        }
    }

    pub(super) fn has_recovered(&self) -> bool {
        let is_out = |member: &Member| member.disk.forked || member.name == REPLACED;
        self.left.crashes + self.left.rollbacks + self.left.foreign_disks == 0
            && self.members.iter().all(|member| member.recovery.is_active() || is_out(member))
    }

    pub(super) fn is_safe(&self) -> bool {
        let deposed = |member: &Member| member.disk.term < self.committed_in;
        let mut leaders = self.members.iter().filter(|member| matches!(member.role, Role::Leader(_)));
        !self.overwritten && leaders.all(|leader| deposed(leader) || leader.disk.log.extends(&self.committed))
    }
}
