//! Who holds each output, who wants it, and how readers hear of a change.
//!
//! One loss is one event: it marks the lost outputs, and those that are wanted get one restoration each. Readers
//! are told of new holders in bulletins, and never ask.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use assay_commit::{NodeId, Root};
use assay_dataflow::{Cover, Edge, JobId, TaskId};
use assay_ledger::{Job, Ledger, SealState};
use assay_protocol::{Duty, Source, ToRunner};

use crate::{Scheduler, fleet::Runner, needs::need_to_read};

/// A full audit leaves a holder for each auditor. Readers need no more than a few to choose from.
const HOLDERS_LISTED_MAX: usize = 4;
/// Bulletins are spaced by this much for each reader: 2,000 readers get five a second, however much happens.
const BULLETIN_GAP_PER_READER: Duration = Duration::from_micros(100);

impl Scheduler {
    pub(crate) fn add_holder(&mut self, job: JobId, task: TaskId, runner: NodeId, root: Root) {
        self.remove_holder(job, task, runner);
        self.fleet.update(runner, |runner| _ = runner.holdings.insert((job, task)));
        self.board(job).slot_mut(task).holders.push((runner, root));
    }

    pub(crate) fn remove_holder(&mut self, job: JobId, task: TaskId, runner: NodeId) {
        self.fleet.update(runner, |runner| _ = runner.holdings.remove(&(job, task)));
        self.board(job).slot_mut(task).holders.retain(|&(holder, _)| holder != runner);
        self.touch_holders(job, task);
    }

    /// Notes that something about a task's holders has changed.
    pub(crate) fn touch_holders(&mut self, job: JobId, task: TaskId) {
        self.board(job).slot_mut(task).holders_changed = true;
        self.dirty.insert((job, task));
    }

    pub(crate) fn touch_holdings(&mut self, runner: NodeId) {
        for (job, task) in self.fleet.get(runner).map(|runner| runner.holdings.clone()).unwrap_or_default() {
            self.touch_holders(job, task);
        }
    }

    /// The runners that hold the task's standing output.
    pub(crate) fn holders(&self, job: &Job, task: TaskId) -> impl Iterator<Item = &Runner> + use<'_> {
        let root = job.task(task).root();
        let holders = self.boards[&job.id].slot(task).holders.iter();
        holders.filter(move |&&(_, held)| Some(held) == root).filter_map(|&(id, _)| self.fleet.get(id))
    }

    /// Works out whether the task's output can be had, and lets its readers know of any change.
    pub(crate) fn refresh_source(&mut self, job: &Job, id: TaskId) {
        let task = job.task(id);
        let root = task.root().filter(|_| task.is_readable());
        let is_sound = root.is_some() && task.seal != SealState::Broken;
        let is_held = is_sound && self.holders(job, id).any(|holder| holder.shunned_until.is_none());
        let (available, root) = (is_held && job.is_cleared(id), root.filter(|_| job.is_cleared(id)));
        let stage = self.board(job.id).stage_mut(id.stage);
        let slot = &mut stage.slots[id.index as usize];
        slot.is_held = is_held;
        let is_news = std::mem::take(&mut slot.holders_changed)
            | (std::mem::replace(&mut slot.announced, root) != root);
        if is_news {
            stage.news.insert(id.index);
            stage.sources = None;
        }
        if std::mem::replace(&mut slot.available, available) != available {
            stage.available = if available { stage.available + 1 } else { stage.available - 1 };
            self.wake_readers(job, id);
        }
    }

    /// Readers across a shuffle are left asleep: they watch their producers' stage as a whole.
    pub(crate) fn wake_readers(&mut self, job: &Job, id: TaskId) {
        if !job.feeds_a_shuffle(id.stage) {
            self.dirty.extend(job.pipeline.consumers(id).map(|reader| (job.id, reader)));
        }
    }

    /// Whether some task that reads this one is still to be run.
    pub(crate) fn is_wanted(&self, job: &Job, id: TaskId) -> bool {
        let board = &self.boards[&job.id];
        if job.feeds_a_shuffle(id.stage) {
            return board.stage(id.stage + 1).wanting > 0;
        }
        job.pipeline.consumers(id).any(|reader| board.slot(reader).wants_inputs)
    }

    pub(crate) fn set_wants_inputs(&mut self, job: &Job, id: TaskId, wants: bool) {
        let board = self.boards.get_mut(&job.id).expect("the task is being reconsidered");
        if std::mem::replace(&mut board.slot_mut(id).wants_inputs, wants) == wants {
            return;
        }
        let stage = board.stage_mut(id.stage);
        stage.wanting = if wants { stage.wanting + 1 } else { stage.wanting - 1 };
        if job.pipeline.stage(id.stage).edge != Edge::AllToAll || stage.wanting == u32::from(wants) {
            let lost = job.pipeline.producers(id).filter(|&producer| !board.slot(producer).is_held);
            self.dirty.extend(lost.map(|producer| (job.id, producer)));
        }
    }

    /// Whether the output may still be read, and all its holders are about to leave.
    pub(crate) fn needs_handing_over(&self, job: &Job, id: TaskId) -> bool {
        let awaits_seal = job.pipeline.stage(id.stage).cover == Cover::Seal && !job.is_sealed(id);
        self.boards[&job.id].slot(id).is_held
            && self.holders(job, id).all(|holder| holder.leaving)
            && (awaits_seal || need_to_read(job, id).is_some() || self.is_wanted(job, id))
    }

    pub(crate) fn sources_for(&mut self, job: &Job, id: TaskId, duty: Duty) -> Arc<Vec<Source>> {
        if duty == Duty::Publish {
            return Arc::default();
        }
        if !duty.runs_kernel() {
            return Arc::new(self.source(job, id).into_iter().collect());
        }
        if id.stage == 0 {
            let source = |index| {
                let table = job.part(index);
                Source { index, root: table.root(), table: Some(table), holders: Vec::new() }
            };
            return Arc::new(job.pipeline.reads(id).producers.map(source).collect());
        }
        if let Some(shared) = &self.boards[&job.id].stage(id.stage - 1).sources {
            return shared.clone();
        }
        let sources: Arc<Vec<_>> = Arc::new(
            job.pipeline
                .producers(id)
                .filter(|&p| job.is_cleared(p))
                .filter_map(|p| self.source(job, p))
                .collect(),
        );
        if job.feeds_a_shuffle(id.stage - 1) {
            self.board(job.id).stage_mut(id.stage - 1).sources = Some(sources.clone());
        }
        sources
    }

    /// An output that is being redone is listed without holders, so that its readers wait for the new one.
    fn source(&self, job: &Job, id: TaskId) -> Option<Source> {
        let output = job.task(id).output.as_ref().filter(|output| output.root != Root::REJECTED)?;
        let mut holders: Vec<_> = self.holders(job, id).collect();
        self.keep_to_crew(job, id.stage, &mut holders);
        holders
            .sort_by_key(|holder| (holder.shunned_until.is_some(), holder.leaving, holder.account.is_some()));
        let holders =
            holders.into_iter().take(HOLDERS_LISTED_MAX).map(|holder| holder.peer.clone()).collect();
        Some(Source { index: id.index, root: output.root, table: output.table.clone(), holders })
    }

    pub(crate) fn spread_news(&mut self, ledger: &Ledger) {
        for job in ledger.running_jobs() {
            let stages = self.boards.get(&job.id).map_or(0, |board| board.stages.len());
            (0..stages as u8).for_each(|stage| self.spread_stage_news(job, stage));
        }
    }

    fn spread_stage_news(&mut self, job: &Job, stage: u8) {
        let (now, is_shuffle) = (self.now, job.feeds_a_shuffle(stage));
        let readers = if is_shuffle { job.pipeline.stage(stage + 1).tasks } else { 0 };
        let soft = self.board(job.id).stage_mut(stage);
        if soft.news.is_empty() || now < soft.last_bulletin + BULLETIN_GAP_PER_READER * readers {
            return;
        }
        soft.last_bulletin = now;
        let news: Vec<_> =
            std::mem::take(&mut soft.news).into_iter().map(|i| TaskId::new(stage, i)).collect();
        if is_shuffle {
            let cleared: Vec<_> = news.iter().copied().filter(|&id| job.is_cleared(id)).collect();
            self.bulletin(job, &cleared, self.runners_of_readers(job, news[0]));
        }
        for id in news {
            let mut to = if is_shuffle { BTreeSet::new() } else { self.runners_of_readers(job, id) };
            to.extend(self.attempts_at(job.id, id).filter(|at| !at.duty.runs_kernel()).map(|at| at.runner));
            self.bulletin(job, &[id], to);
        }
    }

    fn runners_of_readers(&self, job: &Job, id: TaskId) -> BTreeSet<NodeId> {
        let attempts = job.pipeline.consumers(id).flat_map(|reader| self.attempts_at(job.id, reader));
        attempts.filter(|at| at.duty.runs_kernel() && !at.is_reported).map(|at| at.runner).collect()
    }

    fn bulletin(&mut self, job: &Job, about: &[TaskId], to: BTreeSet<NodeId>) {
        if !to.is_empty() && !about.is_empty() {
            let sources = Arc::new(about.iter().filter_map(|&id| self.source(job, id)).collect());
            self.send(
                to.into_iter().collect(),
                ToRunner::Sources { job: job.id, stage: about[0].stage, sources },
            );
        }
    }
}
