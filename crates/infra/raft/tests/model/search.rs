//! Where a story starts, and which steps may follow each state.

use super::*;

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
