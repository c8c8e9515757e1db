//! An attempt's inputs on their way. Each link serves its requests in turn, a few megabytes at a time, and a transfer
//! is over when both of its ends have served it. A reader takes whichever holder would be done first, which stands in for the real
//! runner's asking a second holder when the first is slow.

use std::time::Duration;

use assay_dataflow::{JobId, TaskId};
use assay_protocol::{
    Assignment, AttemptId, COMPLAINT_HOLDERS_MAX, Duty, Report, Source, Welcome, spot_check_pieces,
};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    Conduct, NodeIndex, Sim,
    conduct::{DRIP_MBIT, INFLATION},
    data::mix,
    due::Due,
    inputs::{CRAWL_MAX, Fetch, Input},
    node::{Attempt, index_of},
};

const TRANSFERS_MAX: u32 = 16;
/// A longer output goes to the back of the queues again and again, so that a link is shared. The job's input does
/// not: a notary really serves its mappers one after another.
const TURN_BYTES: u64 = 4 << 20;
const CRAWL_BYTES_PER_S: f64 = 20_000.0;

impl Sim {
    pub(crate) fn begin(&mut self, who: NodeIndex, assignment: Assignment) {
        let Assignment { job, task, attempt, duty, .. } = assignment;
        let (stage, read) = match duty {
            Duty::Publish => (None, 0..0),
            _ if duty.runs_kernel() => (task.stage.checked_sub(1), assignment.pipeline.reads(task).producers),
            _ => (Some(task.stage), task.index..task.index + 1),
        };
        let cached = duty.runs_kernel().then(|| self.nodes[who].cache.remove(&(job, task))).flatten();
        let inputs = cached
            .unwrap_or(vec![None; read.len()])
            .into_iter()
            .map(|flaw| Input { flaw, ..Input::default() });
        let fetch = Fetch {
            stage,
            first: read.start,
            inputs: inputs.collect(),
            wanted: Vec::new(),
            stuck: Vec::new(),
            missing: read.len() as u32,
            transfers: 0,
            is_impatient: false,
            is_computing: false,
        };
        let sources = assignment.sources.clone();
        self.nodes[who]
            .attempts
            .insert(attempt, Attempt { assignment, issued: self.now, fetch, report: None });
        self.learn(who, attempt, &sources);
    }

    pub(crate) fn on_sources(&mut self, who: NodeIndex, job: JobId, stage: u8, sources: &[Source]) {
        let reads_it =
            |attempt: &&Attempt| attempt.assignment.job == job && attempt.fetch.stage == Some(stage);
        let readers: Vec<_> =
            self.nodes[who].attempts.values().filter(reads_it).map(|at| at.assignment.attempt).collect();
        readers.into_iter().for_each(|attempt| self.learn(who, attempt, sources));
    }

    fn learn(&mut self, who: NodeIndex, id: AttemptId, sources: &[Source]) {
        let Attempt { assignment, fetch, .. } = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        if fetch.is_computing {
            return;
        }
        let (data, piece) = (&self.jobs[&assignment.job], assignment.pipeline.reads(assignment.task).piece);
        for source in sources {
            let at = source.index.wrapping_sub(fetch.first);
            let Some(input) = fetch.inputs.get_mut(at as usize) else { continue };
            let (was_done, is_new) = (input.root.and(input.flaw).is_some(), input.root != Some(source.root));
            if is_new && (!assignment.duty.runs_kernel() || input.flaw != Some(data.flaw(source.root, piece)))
            {
                (input.flaw, input.turns) = (None, 0);
            }
            let holder = |nth: usize| source.holders.get(nth).map(|peer| index_of(peer.id) as u32);
            input.relist(source.root, std::array::from_fn(holder), self.now);
            if input.from.is_some()
                && (is_new || !input.holders.contains(&input.from))
                && fetch.stage.is_some()
            {
                input.from = None;
                fetch.transfers -= 1;
            }
            fetch.missing = fetch.missing + u32::from(was_done) - u32::from(input.flaw.is_some());
            fetch.wanted.extend((input.flaw.is_none() && input.from.is_none()).then_some(at));
        }
        self.pump(who, id);
    }

    /// Starts as many transfers as it may, or the work itself once all is here.
    fn pump(&mut self, who: NodeIndex, id: AttemptId) {
        loop {
            let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
            if fetch.missing == 0 {
                fetch.is_computing = true;
                return self.compute(who, id);
            }
            if fetch.wanted.is_empty() || fetch.transfers >= TRANSFERS_MAX {
                return;
            }
            let at = fetch.wanted.swap_remove(self.dice.random_range(0..fetch.wanted.len()));
            if fetch.inputs[at as usize].flaw.is_none() && fetch.inputs[at as usize].from.is_none() {
                self.request(who, id, at);
            }
        }
    }

    fn request(&mut self, who: NodeIndex, id: AttemptId, at: u32) {
        let (bytes, _) = self.next_turn(who, id, at);
        let seconds = |mbit: f64| bytes as f64 * 8e-6 / mbit;
        let chosen = self.choose_holder(who, id, at, seconds);
        let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
        let Some(from) = chosen else {
            fetch.stuck.push(at);
            if !std::mem::replace(&mut fetch.is_impatient, true) {
                let patience = self.timing.beat * (Welcome::BEATS_MISSED_MAX + 2);
                self.at(self.now + patience, Due::Impatient { who, attempt: id });
            }
            return;
        };
        let input = &mut fetch.inputs[at as usize];
        (input.from, input.request) = (Some(from as u32), input.request + 1);
        fetch.transfers += 1;
        let request = input.request;
        let due = Due::Fetched { who, attempt: id, input: at, request };
        if from == who || self.nodes[from].is_notary && self.nodes[who].is_notary {
            return self.at(self.now, due);
        }
        if !self.serves(from) {
            return self.at(self.now + self.timing.beat * Welcome::BEATS_MISSED_MAX, due);
        }
        // Only a whole table can be passed off as larger. A kernel's pieces have met their spot check.
        let is_table = !self.nodes[who].attempts[&id].assignment.duty.runs_kernel();
        let takes = match self.nodes[from].conduct {
            Conduct::Drips if self.nodes[who].is_notary => {
                let takes = Duration::from_secs_f64(seconds(DRIP_MBIT / INFLATION as f64));
                if is_table {
                    return self.at(self.now + takes, due);
                }
                takes
            }
            Conduct::Trickles(rate) => Duration::from_secs_f64(bytes as f64 / rate),
            _ => self.queue_on_links(from, who, id, bytes),
        };
        self.at(self.now + takes, due);
        if takes > CRAWL_MAX
            && !self.nodes[from].is_notary
            && (bytes as f64) < takes.as_secs_f64() * CRAWL_BYTES_PER_S
        {
            self.at(self.now + CRAWL_MAX, Due::Crawling { who, attempt: id, input: at, request });
        }
    }

    /// Returns how long the transfer takes.
    fn queue_on_links(&mut self, from: NodeIndex, who: NodeIndex, id: AttemptId, bytes: u64) -> Duration {
        let seconds = |mbit: f64| bytes as f64 * 8e-6 / mbit;
        let (up_s, down_s) =
            (seconds(self.nodes[from].machine.up_mbit), seconds(self.nodes[who].machine.down_mbit));
        let up_s = up_s + self.pay_for_wire(from, who, bytes);
        let can_wait =
            self.nodes[from].is_notary && self.nodes[who].attempts[&id].assignment.duty == Duty::Audit;
        let last_in_line = self.nodes[from].up_for_audits.reserve(self.now, up_s);
        let sent = if can_wait { last_in_line } else { self.nodes[from].up.reserve(self.now, up_s) };
        let done = sent.max(self.nodes[who].down.reserve(self.now, down_s));
        let hops = self.count_transfer(from, who, bytes);
        done + self.timing.round_trip * hops - self.now
    }

    /// Takes the reader's part of a dial from its uplink, and returns the seconds that the holder spends besides.
    fn pay_for_wire(&mut self, from: NodeIndex, to: NodeIndex, bytes: u64) -> f64 {
        let Some(wire) = self.timing.wire.filter(|_| !self.nodes[from].is_notary) else { return 0.0 };
        // Beside a large piece, it is not worth remembering four million pairs to halve the cost of a dial.
        let is_new = bytes > 100 * wire.dial_bytes || self.met.insert((from.min(to), from.max(to)));
        let dial = if is_new { wire.dial_bytes as f64 } else { 0.0 };
        let reader = &mut self.nodes[to];
        reader.up.reserve(self.now, dial * 8e-6 / reader.machine.up_mbit);
        (dial + bytes as f64 * wire.overhead) * 8e-6 / self.nodes[from].machine.up_mbit
    }

    pub(crate) fn on_crawling(&mut self, who: NodeIndex, id: AttemptId, at: u32, request: u32) {
        let Some(Attempt { fetch, .. }) = self.nodes[who].attempts.get(&id) else { return };
        let input = &fetch.inputs[at as usize];
        let Some(slow) = input.from.filter(|_| input.request == request) else { return };
        let is_prompt = |other: u32| {
            other != slow && self.nodes[other as NodeIndex].up.quote(self.now, 0.0) < self.now + CRAWL_MAX
        };
        if input.untried().any(is_prompt) {
            let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
            fetch.inputs[at as usize].from = None;
            fetch.inputs[at as usize].note_failure(slow);
            fetch.transfers -= 1;
            return self.request(who, id, at);
        }
        let holders =
            input.holders.iter().flatten().map(|&holder| self.nodes[holder as NodeIndex].id).collect();
        self.report(who, Report::Complaint { attempt: id, holders });
        self.at(self.now + CRAWL_MAX, Due::Crawling { who, attempt: id, input: at, request });
    }

    fn choose_holder(
        &mut self,
        who: NodeIndex,
        id: AttemptId,
        at: u32,
        seconds: impl Fn(f64) -> f64,
    ) -> Option<NodeIndex> {
        let fetch = &self.nodes[who].attempts[&id].fetch;
        if fetch.stage.is_none() {
            let up: Vec<_> =
                self.notaries.iter().copied().filter(|&notary| self.nodes[notary].is_up).collect();
            return up.choose(&mut self.dice).copied();
        }
        let input = &fetch.inputs[at as usize];
        input.untried().map(|holder| holder as NodeIndex).min_by_key(|&holder| match &self.nodes[holder] {
            _ if holder == who => Duration::ZERO,
            node => node.up.quote(self.now, seconds(node.machine.up_mbit)),
        })
    }

    /// Its bytes, and whether it is the last.
    fn next_turn(&self, who: NodeIndex, id: AttemptId, at: u32) -> (u64, bool) {
        let fetch = &self.nodes[who].attempts[&id].fetch;
        let left = self.input_bytes(who, id, at) - u64::from(fetch.inputs[at as usize].turns) * TURN_BYTES;
        if fetch.stage.is_some() && left > TURN_BYTES { (TURN_BYTES, false) } else { (left, true) }
    }

    fn input_bytes(&self, who: NodeIndex, id: AttemptId, at: u32) -> u64 {
        let Attempt { assignment, fetch, .. } = &self.nodes[who].attempts[&id];
        let (model, pipeline) = (&self.jobs[&assignment.job].model, &assignment.pipeline);
        match fetch.stage {
            None => model.input_bytes / u64::from(model.parts),
            Some(_) if assignment.duty == Duty::SpotCheck => {
                model.piece_bytes(pipeline, assignment.task, 0)
                    * u64::from(spot_check_pieces(pipeline.pieces(assignment.task)))
            }
            Some(_) if assignment.duty == Duty::Keep => model.extra_bytes(assignment.task),
            Some(_) if !assignment.duty.runs_kernel() => model.output_bytes(assignment.task),
            Some(stage) => model.piece_bytes(pipeline, TaskId::new(stage, fetch.first + at), 0),
        }
    }

    /// Returns how many round trips the transfer takes.
    fn count_transfer(&mut self, from: NodeIndex, to: NodeIndex, bytes: u64) -> u32 {
        let is_relayed = |share: f64| {
            share > 0.0 && (mix(&(from.min(to), from.max(to))) >> 1) % 1000 < (share * 1e3) as u64
        };
        self.totals.pieces_fetched += 1;
        match (self.nodes[from].is_notary, self.nodes[to].is_notary) {
            (true, _) => self.totals.bytes_from_notaries += bytes,
            (_, true) => self.totals.bytes_to_notaries += bytes,
            _ => {
                self.totals.bytes_between_workers += bytes;
                if is_relayed(self.timing.relayed_share) {
                    self.totals.bytes_relayed += bytes;
                    return 2;
                }
            }
        }
        1
    }

    fn serves(&self, holder: NodeIndex) -> bool {
        self.nodes[holder].is_up && self.nodes[holder].conduct != Conduct::Withholds
    }

    pub(crate) fn on_fetched(&mut self, who: NodeIndex, id: AttemptId, at: u32, request: u32) {
        let Some(Attempt { assignment, fetch, .. }) = self.nodes[who].attempts.get(&id) else { return };
        let input = &fetch.inputs[at as usize];
        let (Some(from), Some(root)) = (input.from.filter(|_| input.request == request), input.root) else {
            return;
        };
        let holder = &self.nodes[from as NodeIndex];
        let producer = fetch.stage.map(|stage| (assignment.job, TaskId::new(stage, fetch.first + at)));
        let arrived = (from as NodeIndex == who || self.serves(from as NodeIndex))
            && producer.is_none_or(|producer| holder.shelf.get(&producer) == Some(&root));
        let flaw = self.jobs[&assignment.job].flaw(root, assignment.pipeline.reads(assignment.task).piece);
        if self.nodes[who].conduct == Conduct::Complains {
            self.report(who, Report::Complaint { attempt: id, holders: vec![holder.id] });
        }

        let (_, is_last) = self.next_turn(who, id, at);
        let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
        let input = &mut fetch.inputs[at as usize];
        input.from = None;
        fetch.transfers -= 1;
        if arrived && !is_last {
            input.turns += 1;
            fetch.wanted.push(at);
        } else if arrived {
            input.flaw = Some(flaw);
            fetch.missing -= 1;
        } else {
            input.note_failure(from);
            fetch.wanted.push(at);
        }
        self.pump(who, id);
    }

    /// Complains of the holders that it is stuck on, and tries them again.
    pub(crate) fn on_impatient(&mut self, who: NodeIndex, id: AttemptId) {
        let Some(Attempt { fetch, .. }) = self.nodes[who].attempts.get_mut(&id) else { return };
        fetch.is_impatient = false;
        let mut holders = Vec::new();
        for at in std::mem::take(&mut fetch.stuck) {
            let input = &mut fetch.inputs[at as usize];
            if input.flaw.is_none() && (std::mem::take(&mut input.failed) != 0 || fetch.stage.is_none()) {
                holders.extend(input.holders.into_iter().flatten());
                fetch.wanted.push(at);
            }
        }
        if !fetch.is_computing {
            self.pump(who, id);
        }
        holders.sort_unstable();
        holders.dedup();
        let holders: Vec<_> =
            holders.iter().take(COMPLAINT_HOLDERS_MAX).map(|&at| self.nodes[at as NodeIndex].id).collect();
        if !holders.is_empty() {
            self.report(who, Report::Complaint { attempt: id, holders });
        }
    }
}
