//! What a modelled runner does once it has its inputs.

use std::time::Duration;

use assay_commitment::{Hash, PieceRef, Root};
use assay_dataflow::TaskId;
use assay_ledger::{Command, Outcome};
use assay_protocol::{
    Answer, Assignment, AttemptId, AttemptKind, Commitment, FailureKind, Finding, INLINE_PIECES_MAX,
    LargePiece, Report, TableAck, TableLocation, TimeSpent, manifest, spot_check_pieces,
};
use rand::seq::index;

use crate::{
    Behaviour, JobModel, NodeIndex, Sim,
    behaviour::INFLATION,
    data::{self, is_harmful},
    event::SimEvent,
    node::SimAttempt,
    store::ObjectKind,
};

impl Sim {
    pub(crate) fn compute(&mut self, who: NodeIndex, id: AttemptId) {
        let node = &mut self.nodes[who];
        let Assignment { job, task, kind, .. } = node.attempts[&id].assignment;
        let (stage, began) = (self.jobs[&job].model.stage(task), node.attempts[&id].issued);
        let seconds = match kind {
            AttemptKind::Seal => stage.seal_cpu_s,
            _ if kind.runs_kernel() => {
                stage.run_cpu_s * stage.lengths.get(task.index as usize).unwrap_or(&1.0)
            }
            _ => 0.0,
        } / f64::from(stage.tasks)
            * self.jobs[&job].scale(task)
            / node.machine.core_speed;
        if kind.runs_kernel() {
            let JobModel { input_bytes, stages, .. } = &self.jobs[&job].model;
            let of_stage =
                task.stage.checked_sub(1).map_or(*input_bytes, |at| stages[usize::from(at)].forward_bytes);
            let bytes = of_stage as f64 / f64::from(stage.tasks) * self.jobs[&job].scale(task);
            self.totals.run_input_bytes += bytes;
            self.totals.notary_run_input_bytes += if node.is_notary { bytes } else { 0.0 };
        }
        self.totals.cpu_s += seconds;
        self.totals.making_cpu_s +=
            if matches!(kind, AttemptKind::Produce | AttemptKind::Restore) { seconds } else { 0.0 };
        // Tasks share the cores. A built-in mapper or reducer borrows those that are idle, and any other task has one.
        let cores = f64::from(node.machine.cores);
        let is_borrower =
            kind.runs_kernel() && node.attempts[&id].assignment.pipeline.stage(task.stage).budget.is_none();
        let serial_share = if is_borrower { stage.serial_share } else { 1.0 };
        let alone = Duration::from_secs_f64(seconds * (serial_share + (1.0 - serial_share) / cores));
        let end = node.cpu.reserve(self.now, seconds / cores).max(self.now + alone);
        let computing = (end - self.now).min(Duration::from_secs_f64(seconds));
        let time = TimeSpent { computing, ..TimeSpent::default() };
        // A real mapper reports because its download takes long.
        if time.is_worth_reporting() || task.stage == 0 && kind.runs_kernel() && seconds > 0.0 {
            self.report(who, Report::Spent { attempt: id, time });
        }
        // So may others copy its input.
        if task.stage == 0 && kind.runs_kernel() && self.now >= began + Duration::from_secs(2) {
            self.report(who, Report::Prefetched(id));
        }
        self.at(end, SimEvent::Computed { who, attempt: id });
    }

    pub(crate) fn on_computed(&mut self, who: NodeIndex, id: AttemptId) {
        let node = &self.nodes[who];
        let Some(SimAttempt { assignment, .. }) = node.attempts.get(&id) else { return };
        if node.behaviour.stalls_at(assignment.task) {
            return;
        }
        let assignment = assignment.clone();
        if self.reads_swollen_bytes(who, id) {
            return self.give_up(who, id, FailureKind::DiskFull);
        }
        let node = &mut self.nodes[who];
        let must_hold = assignment.kind.runs_kernel() || assignment.kind == AttemptKind::Copy;
        let bytes =
            if must_hold { self.jobs[&assignment.job].kept_bytes(&assignment, assignment.task) } else { 0 };
        if !node.claim_disk(bytes) {
            return self.give_up(who, id, FailureKind::DiskFull);
        }
        let is_saved = self.save_output(&assignment);
        self.nodes[who].disk.release(bytes);
        if !is_saved {
            return self.give_up(who, id, FailureKind::Unavailable);
        }
        if matches!(assignment.kind, AttemptKind::Seal | AttemptKind::Persist)
            && outputs_read(&assignment).all(|task| assignment.pipeline.must_store(task.stage))
        {
            self.copy_files(who, &assignment);
        }
        let mut attempt = self.nodes[who].attempts.remove(&id).expect("it was just there");
        let finding = |finding| Report::Finding { attempt: id, finding };
        let report = match attempt.assignment.kind {
            _ if self.nodes[who].behaviour == Behaviour::GivesUp => {
                Report::GaveUp { attempt: id, error: FailureKind::DiskFull.because("disk full") }
            }
            _ if self.store_fault.is_some() && writes_to_store(&attempt.assignment) => {
                if self.is_store_full && self.nodes[who].is_notary {
                    self.report(who, Report::NoRoom { attempt: id, upload_bytes: self.open_upload_bytes });
                }
                let kind = self.store_fault.filter(|_| self.nodes[who].is_notary);
                let error = kind.unwrap_or(FailureKind::Unavailable).because("nothing can be saved");
                Report::GaveUp { attempt: id, error }
            }
            AttemptKind::Produce | AttemptKind::Audit | AttemptKind::Restore => {
                self.report_large_pieces(who, &attempt.assignment);
                Report::Answer(self.run(who, &attempt).into())
            }
            AttemptKind::Copy => Report::Copied { attempt: id, root: self.hold_fetched(who, &attempt) },
            AttemptKind::Prefetch => Report::Prefetched(id),
            AttemptKind::Adjudicate => finding(self.adjudicate(who, &attempt)),
            AttemptKind::SpotCheck | AttemptKind::Seal if self.crashes_on(&attempt) => {
                Report::GaveUp { attempt: id, error: FailureKind::Program.because("it panicked") }
            }
            AttemptKind::SpotCheck => finding(self.spot_check(&attempt)),
            AttemptKind::Seal => finding(self.seal(who, &attempt)),
            AttemptKind::Persist => {
                let root = self.hold_fetched(who, &attempt);
                self.stored.insert(root);
                finding(Finding::Persisted { root })
            }
            AttemptKind::Publish => finding(self.publish(&attempt.assignment)),
        };
        attempt.report = Some(report.clone());
        self.nodes[who].attempts.insert(id, attempt);
        self.report(who, report);
    }

    /// If a notary's run of a reducer does, it names the mappers whose pieces do not tally.
    fn reads_swollen_bytes(&mut self, who: NodeIndex, id: AttemptId) -> bool {
        let SimAttempt { assignment, fetch, .. } = &self.nodes[who].attempts[&id];
        let Assignment { job, task, kind, ref pipeline, .. } = *assignment;
        if kind == AttemptKind::Seal {
            return fetch
                .roots()
                .any(|root| self.jobs[&job].flaws(root).any(|(_, flaw)| flaw == data::SWOLLEN));
        }
        let is_swollen = kind.runs_kernel() && fetch.flaws().any(|(_, flaw)| flaw == data::SWOLLEN);
        if is_swollen && kind == AttemptKind::Adjudicate && pipeline.is_sealed_against_input(task.stage) {
            let producers = fetch.flaws().filter(|&(_, flaw)| is_harmful(flaw)).map(|(at, _)| at).collect();
            self.report(who, Report::Suspects { attempt: id, producers });
        }
        is_swollen
    }

    fn report_large_pieces(&mut self, who: NodeIndex, &Assignment { job, task, attempt, .. }: &Assignment) {
        let data = &self.jobs[&job];
        if task.stage == 0 && data.model.hot_share > 0.0 {
            let pieces =
                LargePiece::among((0..data.pipeline.pieces(task)).map(|it| data.piece_bytes(task, it)));
            self.report(who, Report::LargePieces { attempt, pieces });
        }
    }

    /// Stores what an attempt has to before it reports, and says whether there was room.
    fn save_output(&mut self, assignment: &Assignment) -> bool {
        let Assignment { job, task, kind, ref pipeline, granted_bytes, .. } = *assignment;
        if self.store.is_none() || !writes_to_store(assignment) || kind == AttemptKind::Publish {
            return true;
        }
        let name = |task, bytes| PieceRef { hash: Hash::of_value("stored", &(job, task)), bytes };
        if kind.runs_kernel() {
            let bytes = u64::from(pipeline.pieces(task)) * size_of::<PieceRef>() as u64;
            return self.save(job, ObjectKind::Table, name(task, bytes));
        }
        outputs_read(assignment).filter(|task| pipeline.must_store(task.stage)).all(|task| {
            let bytes = self.jobs[&job].model.extra_bytes(task);
            let grow = Command::Grow { job, task, bytes, at: self.now.as_secs() };
            let is_granted = bytes <= granted_bytes || self.leader.append(grow) == Outcome::Done;
            is_granted && self.save(job, ObjectKind::Result, name(task, bytes))
        })
    }

    /// Ends an attempt that has not finished, for want of room on its own disk or in the store.
    pub(crate) fn give_up(&mut self, who: NodeIndex, id: AttemptId, kind: FailureKind) {
        self.close_transfers(who, id);
        self.totals.full_disks += u64::from(kind == FailureKind::DiskFull);
        if self.nodes[who].is_notary {
            self.report(who, Report::NoRoom { attempt: id, upload_bytes: self.open_upload_bytes });
        }
        let report = Report::GaveUp { attempt: id, error: kind.because("it was simulated") };
        let attempt = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        (attempt.fetch.is_over, attempt.report) = (true, Some(report.clone()));
        self.report(who, report);
    }

    /// Keeps an output, for which there is room.
    fn hold(&mut self, who: NodeIndex, of: &Assignment, task: TaskId, root: Root, bytes: u64) {
        let Assignment { job, kept, .. } = *of;
        let node = &mut self.nodes[who];
        node.disk.put((job, task), root, kept, bytes, node.machine.disk_bytes);
        let used = if node.is_notary { 0 } else { node.disk.claimed_bytes() };
        self.totals.disk_bytes_max = self.totals.disk_bytes_max.max(used);
    }

    fn run(&mut self, who: NodeIndex, SimAttempt { assignment, fetch, .. }: &SimAttempt) -> Answer {
        let Assignment { job, task, attempt, kind, replaces, .. } = *assignment;
        let truth = self.jobs[&job].run(task, fetch.flaws().map(|(_, flaw)| flaw));
        let output = self.output_to_sign(who, assignment, truth);
        let (root, inline) = self.jobs.get_mut(&job).expect("it was submitted").commit(task, output);
        self.hold(who, assignment, task, root, self.jobs[&job].kept_bytes(assignment, task));
        let (data, node) = (&self.jobs[&job], &self.nodes[who]);
        *self.totals.produced.entry(task.stage).or_default() += u64::from(kind == AttemptKind::Produce);
        if task.stage == 0 && kind != AttemptKind::Audit {
            self.waste.mapper_runs.push((job, who, node.disks_lost));
        }
        let table = match inline {
            Some(table) => TableLocation::Inline(table),
            None if root == Root::REJECTED
                || !matches!(kind, AttemptKind::Produce | AttemptKind::Adjudicate) =>
            {
                TableLocation::Omitted
            }
            // A notary refuses to store it.
            None if data.flaws(root).any(|(_, flaw)| flaw == data::unknown(0)) => TableLocation::Omitted,
            None => {
                let earlier = replaces.filter(|&earlier| earlier != Root::REJECTED);
                let changed = earlier.map(|earlier| (earlier, data.changed(task, earlier, root)));
                let (pieces, bytes) = (data.pipeline.pieces(task), data.output_bytes(task));
                let bytes = if matches!(node.behaviour, Behaviour::InflatesSlowly | Behaviour::Inflates) {
                    bytes * INFLATION
                } else {
                    data.claimed_output_bytes(task, root)
                };
                TableLocation::Stored(
                    node.sign(TableAck { job, root, pieces, bytes, witness_bytes: 0, changed }).into(),
                )
            }
        };
        let commitment =
            Commitment { job, task, attempt, program: data.program, manifest: manifest(fetch.roots()), root };
        Answer { commitment: node.sign(commitment), table }
    }

    fn adjudicate(&mut self, who: NodeIndex, attempt: &SimAttempt) -> Finding {
        let Assignment { task, diagnose, pipeline, .. } = &attempt.assignment;
        let can_blame = *diagnose && pipeline.is_sealed_against_input(task.stage);
        let blame = can_blame
            .then(|| attempt.fetch.flaws().filter(|&(_, flaw)| is_harmful(flaw)).map(|(at, _)| at).collect());
        Finding::Ran { answer: self.run(who, attempt).into(), blame, rejection: None }
    }

    fn crashes_on(&self, SimAttempt { assignment, fetch, .. }: &SimAttempt) -> bool {
        self.seals_crash_on_lies && fetch.roots().any(|root| !self.jobs[&assignment.job].is_right(root))
    }

    fn spot_check(&mut self, SimAttempt { assignment, fetch, .. }: &SimAttempt) -> Finding {
        let (root, pieces) = (
            fetch.roots().next().expect("it fetched the output"),
            assignment.kept.among(assignment.pipeline.pieces(assignment.task)),
        );
        let drawn =
            index::sample(&mut self.rng, pieces.len(), spot_check_pieces(pieces.len() as u32) as usize);
        let data = &self.jobs[&assignment.job];
        let is_seen = |flaw| if data.model.has_user_seals { is_harmful(flaw) } else { flaw != 0 };
        let passed = !drawn.iter().any(|piece| is_seen(data.flaw(root, pieces.start + piece as u32)));
        Finding::SpotChecked { root, passed }
    }

    fn seal(&mut self, who: NodeIndex, attempt: &SimAttempt) -> Finding {
        let Assignment { job, task, tally_round, ref pipeline, .. } = attempt.assignment;
        let (data, is_joint) = (&self.jobs[&job], pipeline.has_joint_seals(task.stage));
        // A joint seal admits any spelling of a witness.
        let passes = |root| data.is_right(root) && (is_joint || data.flaws(root).next().is_none());
        let holds = attempt.fetch.roots().all(passes)
            && !(tally_round == 0 && self.faulty_tallies.contains(&(job, task)));
        if holds {
            self.hold_fetched(who, attempt);
            self.stored.extend(attempt.fetch.roots());
        }
        let first = attempt.fetch.roots().next().expect("it fetched an output");
        let root = if is_joint { Root(manifest(attempt.fetch.roots())) } else { first };
        Finding::Sealed { root, tally_round, holds }
    }

    /// Holds each output that the attempt has fetched, and returns the first one's root.
    fn hold_fetched(&mut self, who: NodeIndex, SimAttempt { assignment, fetch, .. }: &SimAttempt) -> Root {
        let Assignment { job, attempt, kind, ref pipeline, .. } = *assignment;
        for (task, root) in outputs_read(assignment).zip(fetch.roots()) {
            let data = &self.jobs[&job];
            let is_stored =
                matches!(kind, AttemptKind::Seal | AttemptKind::Persist) && pipeline.must_store(task.stage);
            let dropped = data.model.extra_bytes(task) + data.model.joint_witness_bytes(task);
            let bytes = data.kept_bytes(assignment, task).saturating_sub(if is_stored { dropped } else { 0 });
            if self.nodes[who].has_room_for(bytes) {
                self.hold(who, assignment, task, root, bytes);
            } else if self.nodes[who].disk.output((job, task)) != Some(root) {
                self.report(who, Report::NoRoom { attempt, upload_bytes: self.open_upload_bytes });
            }
        }
        fetch.roots().next().expect("it fetched an output")
    }

    /// The notary lists whatever the ledger has. The checker notes what that listing is worth.
    fn publish(&mut self, assignment: &Assignment) -> Finding {
        let job = self.leader.ledger.job(assignment.job).expect("it was submitted");
        let roots: Vec<_> = job.persisted_outputs(0).map(|output| output.root).collect();
        let root = Hash::of_value("listing", &roots);
        let is_right = roots.iter().all(|&root| self.jobs[&job.id].is_right(root));
        self.checker.note_listing(root, is_right, roots.iter().all(|root| self.stored.contains(root)));
        Finding::Published {
            revision: job.revision,
            root,
            listing: PieceRef { hash: root, bytes: 0 },
            bytes: self.jobs[&job.id].model.result_bytes(),
        }
    }
}

fn outputs_read(assignment: &Assignment) -> impl Iterator<Item = TaskId> + use<> {
    let (stage, tasks) = assignment.kind.outputs_read(&assignment.pipeline, assignment.task);
    tasks.map(move |index| TaskId::new(stage, index))
}

/// Notaries save what they seal, keep and publish, and whoever makes an output stores its table if that is long.
fn writes_to_store(Assignment { task, kind, pipeline, .. }: &Assignment) -> bool {
    match kind {
        AttemptKind::Seal | AttemptKind::Persist | AttemptKind::Publish => true,
        AttemptKind::Produce | AttemptKind::Adjudicate => pipeline.pieces(*task) > INLINE_PIECES_MAX,
        _ => false,
    }
}
