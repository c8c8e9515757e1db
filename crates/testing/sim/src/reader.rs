//! An attempt's inputs. The real [`FetchPlan`] decides what to ask of whom, and the modelled network carries it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use assay_commitment::Root;
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_fetch::{
    DownlinkLoad, FetchAction, FetchPlan, HolderKind, ListedHolder, rank_input_holders, rank_output_holders,
};
use assay_protocol::{
    Assignment, AttemptId, AttemptKind, FailureKind, Peer, PieceRange, Source, placement::INPUT_COPIES_MIN,
    spot_check_pieces,
};

use crate::{
    NodeIndex, Sim,
    data::{JobData, PieceFlaw, is_unknown, mix},
    event::SimEvent,
    network::TransferId,
    node::{SimAttempt, index_of},
    progress::Reporter,
};

/// Stands for a piece's hash: its flaw if a kernel reads it, and otherwise the start of its output's root.
pub(crate) type PieceName = u64;

/// What is asked for of one source. Several pieces of one output are modelled as one.
#[derive(Clone, Copy)]
pub(crate) struct SimPiece {
    pub input: u32,
    name: PieceName,
    pub bytes: u64,
}

/// What a reader hears from a holder.
pub(crate) enum HolderReply<'a> {
    Queued,
    /// These pieces are now `whole`, and so many bytes `of_next` are here.
    Bytes {
        whole: &'a [SimPiece],
        next: u32,
        of_next: u64,
    },
    /// These pieces are now whole, and no more will come.
    Ended(&'a [SimPiece]),
}

/// One attempt's inputs, and its requests for them.
pub(crate) struct Fetch {
    /// The stage that is read, unless it is the job's input, and the first of its tasks that is.
    pub stage: Option<u8>,
    pub first: u32,
    inputs: Vec<FetchedInput>,
    /// The pieces that an earlier attempt has left, of sources that this one has yet to hear of.
    kept: std::vec::IntoIter<Option<PieceName>>,
    pub plan: FetchPlan<u32>,
    transfers: BTreeMap<u32, TransferId>,
    wake_at: Option<Duration>,
    /// What its pieces take of the disk.
    claimed_bytes: u64,
    /// It has all its inputs, or has given up.
    pub is_over: bool,
}

#[derive(Clone, Copy)]
struct FetchedInput {
    root: Option<Root>,
    /// The piece that is here. One that was kept from an earlier attempt may turn out not to be wanted.
    here: Option<PieceName>,
}

impl Fetch {
    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.inputs.iter().filter_map(|input| input.root)
    }

    /// For an attempt that runs the kernel: each producer, and what is wrong with its piece.
    pub fn flaws(&self) -> impl Iterator<Item = (u32, PieceFlaw)> {
        (self.first..).zip(self.inputs.iter().filter_map(|input| input.here))
    }

    pub fn sources(&self) -> u32 {
        self.inputs.len() as u32
    }

    /// What the attempt reads of one source, if that has this root.
    fn piece(&self, input: u32, root: Root, of: &Assignment, data: &JobData) -> SimPiece {
        let (model, pipeline) = (&data.model, &of.pipeline);
        let bytes = match (self.stage, of.kind) {
            (None, _) => model.input_bytes / u64::from(model.parts),
            (_, AttemptKind::SpotCheck) => {
                let pieces = spot_check_pieces(of.kept.among(pipeline.pieces(of.task)).len() as u32);
                data.piece_bytes(of.task, pipeline.pieces(of.task) - 1) * u64::from(pieces)
            }
            (_, AttemptKind::Persist) => model.extra_bytes(of.task),
            (Some(stage), kind) if !kind.runs_kernel() => {
                data.kept_bytes(of, TaskId::new(stage, self.first + input))
            }
            (Some(stage), _) => {
                data.piece_bytes(TaskId::new(stage, self.first + input), pipeline.reads(of.task).piece)
            }
        };
        let bytes = bytes.max(unknown_piece(root, of, data).is_some().into());
        SimPiece { input, name: name_in(root, of, data), bytes: bytes * data.padding(root) }
    }
}

impl SimAttempt {
    /// It reads at least this many sources.
    fn grow_to(&mut self, sources: u32) {
        let Self { fetch, reporter, .. } = self;
        let added = fetch.sources()..sources.max(fetch.sources());
        let unknown = |_| FetchedInput { root: None, here: fetch.kept.next().flatten() };
        fetch.inputs.extend(added.clone().map(unknown));
        fetch.plan.grow(added.len() as u32);
        reporter.grow(added);
    }
}

/// The flaw of a piece that the attempt needs of this output, and that exists only in the output's table.
fn unknown_piece(root: Root, of: &Assignment, data: &JobData) -> Option<PieceFlaw> {
    let is_read = |piece: u32| match of.kind {
        AttemptKind::SpotCheck => piece < spot_check_pieces(of.pipeline.pieces(of.task)),
        kind => !kind.runs_kernel() || piece == of.pipeline.reads(of.task).piece,
    };
    data.flaws(root).find(|&(piece, flaw)| is_unknown(flaw) && is_read(piece)).map(|(_, flaw)| flaw)
}

fn pieces_read(of: &Assignment) -> PieceRange {
    if !of.kind.reads_inputs() {
        return of.kept;
    }
    let piece = of.pipeline.reads(of.task).piece;
    PieceRange { start: piece, end: piece + 1 }
}

fn name_in(root: Root, of: &Assignment, data: &JobData) -> PieceName {
    if of.kind.reads_inputs() {
        return data.flaw(root, of.pipeline.reads(of.task).piece);
    }
    u64::from_le_bytes(*root.0.0.first_chunk().expect("a hash is longer"))
}

/// Starting and ending attempts.
impl Sim {
    pub(crate) fn begin(&mut self, who: NodeIndex, assignment: Assignment) {
        let Assignment { job, task, attempt, kind, ref pipeline, .. } = assignment;
        let (stage, read) = match kind {
            AttemptKind::Publish => (None, 0..0),
            _ if kind.reads_inputs() && task.stage == pipeline.input_stage() => {
                let first = assignment.sources.first().map_or(0, |part| part.index);
                (None, first..first + assignment.sources.len() as u32)
            }
            _ if kind.runs_kernel() => (pipeline.producer_stage(task.stage), pipeline.reads(task).producers),
            _ => {
                let (stage, read) = kind.outputs_read(pipeline, task);
                (Some(stage), read)
            }
        };
        let node = &mut self.nodes[who];
        let kept = kind.reads_inputs().then(|| node.disk.take_inputs((job, task))).flatten();
        let kept = kept.filter(|&(_, bytes)| node.claim_disk(bytes));
        let (pieces, claimed_bytes) = kept.unwrap_or_default();
        let fetch = Fetch {
            stage,
            first: read.start,
            inputs: Vec::new(),
            kept: pieces.into_iter(),
            plan: FetchPlan::new(0, node.seed),
            transfers: BTreeMap::new(),
            wake_at: None,
            claimed_bytes,
            is_over: false,
        };
        let (sources, reporter) = (assignment.sources.clone(), Reporter::new(self.now));
        let mut begun = SimAttempt { assignment, issued: self.now, fetch, reporter, report: None };
        if stage.is_none() && begun.assignment.spares_notaries() {
            begun.fetch.plan.spare_notaries();
        }
        begun.grow_to(if begun.assignment.awaits_close { 0 } else { read.len() as u32 });
        node.attempts.insert(attempt, begun);
        self.learn(who, attempt, &sources);
    }

    /// Stops an attempt. A task with many inputs is often run again with one of them changed, and others may ask for
    /// parts of the job's input, so those are kept.
    pub(crate) fn end(&mut self, who: NodeIndex, id: AttemptId) {
        self.close_transfers(who, id);
        let node = &mut self.nodes[who];
        let Some(SimAttempt { assignment, fetch, .. }) = node.attempts.remove(&id) else { return };
        node.disk.release(fetch.claimed_bytes);
        node.disk.close(id);
        if assignment.kind.reads_inputs() && (fetch.sources() > 1 || fetch.stage.is_none()) {
            let pieces = fetch.inputs.iter().map(|input| input.here).chain(fetch.kept).collect();
            node.disk.keep_inputs((assignment.job, assignment.task), pieces, fetch.claimed_bytes);
        }
    }

    /// Breaks all of an attempt's requests.
    pub(crate) fn close_transfers(&mut self, who: NodeIndex, id: AttemptId) {
        let Some(SimAttempt { fetch, .. }) = self.nodes[who].attempts.get_mut(&id) else { return };
        let transfers = std::mem::take(&mut fetch.transfers);
        transfers.keys().for_each(|&holder| fetch.plan.failed(self.now, holder));
        transfers.into_values().for_each(|transfer| _ = self.close_transfer(transfer));
    }
}

/// Learning what to fetch, and from whom.
impl Sim {
    pub(crate) fn on_sources(&mut self, who: NodeIndex, job: JobId, stage: Option<u8>, sources: &[Source]) {
        let reads_it = |attempt: &&SimAttempt| (attempt.assignment.job, attempt.fetch.stage) == (job, stage);
        let readers: Vec<_> =
            self.nodes[who].attempts.values().filter(reads_it).map(|at| at.assignment.attempt).collect();
        readers.into_iter().for_each(|attempt| self.learn(who, attempt, sources));
    }

    /// Reducers that began during the upload learn how many mappers there are.
    pub(crate) fn on_input_closed(&mut self, who: NodeIndex, job: JobId, pipeline: &Arc<Pipeline>) {
        let mappers = pipeline.stage(0).tasks;
        let awaits_it = |it: &&mut SimAttempt| it.assignment.job == job && it.assignment.awaits_close;
        for id in self.attempt_ids(who) {
            let Some(attempt) = self.nodes[who].attempts.get_mut(&id).filter(awaits_it) else { continue };
            attempt.grow_to(mappers);
            // A job that was begun afresh at its close may have fewer than it had.
            (mappers..attempt.fetch.sources()).for_each(|gone| attempt.fetch.plan.have(self.now, gone));
            attempt.fetch.inputs.truncate(mappers as usize);
            attempt.assignment.pipeline = pipeline.clone();
            attempt.assignment.awaits_close = false;
            self.advance(who, id);
        }
    }

    /// Lets this time pass, in which the store tells no reader the names of the pieces that it is to ask for.
    pub fn run_with_slow_store(&mut self, span: Duration) {
        self.unnamed = Some(Vec::new());
        self.run_for(span);
        for (who, id, sources) in self.unnamed.take().into_iter().flatten() {
            if let Some(attempt) = self.nodes[who].attempts.get_mut(&id) {
                attempt.reporter.note_awaits_store(false);
                self.learn(who, id, &sources);
            }
        }
    }

    fn learn(&mut self, who: NodeIndex, id: AttemptId, sources: &[Source]) {
        let SimAttempt { fetch, reporter, .. } =
            self.nodes[who].attempts.get_mut(&id).expect("it is running");
        if let Some(unnamed) = self.unnamed.as_mut().filter(|_| fetch.stage.is_some()) {
            unnamed.push((who, id, sources.to_vec()));
            reporter.note_awaits_store(true);
            return self.plan_report(who, id);
        }
        let attempt = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        if attempt.assignment.awaits_close {
            attempt.grow_to(sources.iter().map(|it| it.index + 1).max().unwrap_or(0));
        }
        let fetch = &attempt.fetch;
        if !fetch.is_over {
            let read = fetch.first..fetch.first + fetch.sources();
            sources.iter().filter(|it| read.contains(&it.index)).for_each(|it| self.learn_of(who, id, it));
            self.advance(who, id);
        }
    }

    fn learn_of(&mut self, who: NodeIndex, id: AttemptId, source: &Source) {
        let SimAttempt { assignment, fetch, .. } = &self.nodes[who].attempts[&id];
        let (at, data) = (source.index - fetch.first, &self.jobs[&assignment.job]);
        let (input, piece) = (fetch.inputs[at as usize], fetch.piece(at, source.root, assignment, data));
        let is_replaced = input.root.is_some_and(|root| name_in(root, assignment, data) != piece.name);
        let is_own = self.has_output(who, who, id, &piece);
        let is_at_hand = input.here == Some(piece.name) || piece.bytes == 0 || is_own;
        let holders =
            if is_at_hand { Vec::new() } else { self.ranked(who, assignment.kind, fetch.stage, source) };
        if let Some(stage) = fetch.stage.filter(|_| is_own && assignment.kind.runs_kernel()) {
            let output = (assignment.job, TaskId::new(stage, source.index));
            self.nodes[who].disk.open(output, id);
        }

        let SimAttempt { fetch, reporter, .. } =
            self.nodes[who].attempts.get_mut(&id).expect("it is running");
        fetch.inputs[at as usize] =
            FetchedInput { root: Some(source.root), here: is_at_hand.then_some(piece.name) };
        reporter.note(at, is_at_hand);
        if is_at_hand {
            return fetch.plan.have(self.now, at);
        }
        if is_replaced {
            fetch.plan.forget(self.now, at);
        }
        for gone in fetch.plan.list(self.now, at, piece.bytes, holders) {
            self.forget_failed_dial(who, gone as NodeIndex);
        }
    }

    /// A source's holders, in the reader's order of preference.
    fn ranked(
        &self,
        who: NodeIndex,
        kind: AttemptKind,
        stage: Option<u8>,
        source: &Source,
    ) -> Vec<ListedHolder<u32>> {
        let with_kind = |peer: &Peer| match index_of(peer.id) {
            at if at == who => None,
            at if self.nodes[at].is_notary => Some((at as u32, HolderKind::Notary)),
            at if self.is_undialled(who, at) => Some((at as u32, HolderKind::Undialled)),
            at => Some((at as u32, HolderKind::Worker)),
        };
        let mut holders: Vec<_> = source.holders.iter().filter_map(with_kind).collect();
        if stage.is_some() {
            return rank_output_holders(holders);
        }
        let (front, back) = self.notaries.split_at((mix(&source.root) >> 1) as usize % self.notaries.len());
        if kind != AttemptKind::Prefetch {
            holders.extend(back.iter().chain(front).map(|&at| (at as u32, HolderKind::Notary)));
        }
        rank_input_holders(holders, INPUT_COPIES_MIN)
    }

    /// Whether `holder` can serve the piece that an attempt of `reader` asks for.
    pub(crate) fn holds(
        &self,
        holder: NodeIndex,
        reader: NodeIndex,
        id: AttemptId,
        piece: &SimPiece,
    ) -> bool {
        let SimAttempt { assignment: Assignment { job, task, .. }, fetch, .. } =
            &self.nodes[reader].attempts[&id];
        if fetch.stage.is_some() {
            return self.has_output(holder, reader, id, piece);
        }
        let (node, at) = (&self.nodes[holder], piece.input as usize);
        let is_using_it = |of: &SimAttempt| {
            (of.assignment.job, of.assignment.task, of.fetch.stage) == (*job, *task, None)
                && of.assignment.kind.reads_inputs()
                && of.fetch.inputs[at].here.is_some()
        };
        self.has_output(holder, reader, id, piece)
            || node.disk.kept_inputs((*job, *task)).is_some_and(|pieces| pieces[at].is_some())
            || node.attempts.values().any(is_using_it)
    }

    /// Whether the piece is in one of the holder's outputs or, for a notary, is in the store.
    fn has_output(&self, holder: NodeIndex, reader: NodeIndex, id: AttemptId, piece: &SimPiece) -> bool {
        let SimAttempt { assignment, fetch, .. } = &self.nodes[reader].attempts[&id];
        let Some(stage) = fetch.stage else { return self.nodes[holder].is_notary };
        let output = (assignment.job, TaskId::new(stage, fetch.first + piece.input));
        let held = self.nodes[holder].disk.output_with(output, pieces_read(assignment));
        let data = &self.jobs[&assignment.job];
        held.is_some_and(|root| {
            name_in(root, assignment, data) == piece.name && unknown_piece(root, assignment, data).is_none()
        })
    }
}

/// Carrying out the plan.
impl Sim {
    pub(crate) fn on_reply(&mut self, who: NodeIndex, id: AttemptId, holder: NodeIndex, reply: HolderReply) {
        let (node, holder, now) = (&mut self.nodes[who], holder as u32, self.now);
        let SimAttempt { fetch, reporter, .. } = node.attempts.get_mut(&id).expect("it is running");
        if let HolderReply::Bytes { whole, .. } | HolderReply::Ended(whole) = reply {
            reporter.note_bytes();
            for piece in whole.iter().filter(|piece| fetch.plan.arrived(now, holder, piece.input)) {
                if !node.disk.claim(piece.bytes, node.machine.disk_bytes) {
                    return self.give_up(who, id, FailureKind::DiskFull);
                }
                fetch.claimed_bytes += piece.bytes;
                fetch.inputs[piece.input as usize].here = Some(piece.name);
                reporter.note(piece.input, true);
            }
        }
        match reply {
            HolderReply::Queued => fetch.plan.queued(now, holder),
            HolderReply::Bytes { next, of_next, .. } => fetch.plan.receiving(now, holder, next, of_next),
            // The plan has closed the request by now, unless something is missing from it.
            HolderReply::Ended(_) => fetch.plan.failed(now, holder),
        }
        self.advance(who, id);
    }

    pub(crate) fn on_wake(&mut self, who: NodeIndex, id: AttemptId) {
        let Some(SimAttempt { fetch, .. }) = self.nodes[who].attempts.get_mut(&id) else { return };
        if fetch.wake_at.take_if(|due| *due <= self.now).is_some() {
            self.advance(who, id);
        }
    }

    /// Does all that the plan wants done, and starts the work itself once every input is here.
    pub(crate) fn advance(&mut self, who: NodeIndex, id: AttemptId) {
        let node = &self.nodes[who];
        if node.attempts.get(&id).is_none_or(|attempt| attempt.fetch.is_over) {
            return;
        }
        let limit = node.machine.down_bytes_per_s() as u64;
        let downlink = DownlinkLoad { bytes_per_second: Some(limit), transfers: node.downlink.delivering };
        let now = self.now;
        while let Some(action) = self.fetch_of(who, id).plan.poll(now, downlink) {
            if let FetchAction::TimedOut(holder) = action {
                self.note_timeout(who, holder as NodeIndex);
            }
            match action {
                FetchAction::Request { holder, pieces } => self.request(who, id, holder, pieces),
                FetchAction::Close(holder) | FetchAction::TimedOut(holder) => {
                    let transfer = self.fetch_of(who, id).transfers.remove(&holder);
                    transfer.and_then(|transfer| self.close_transfer(transfer));
                }
            }
        }
        self.plan_report(who, id);
        let awaits_close = self.nodes[who].attempts[&id].assignment.awaits_close;
        let fetch = self.fetch_of(who, id);
        if fetch.plan.is_complete() && !awaits_close {
            fetch.is_over = true;
            self.compute(who, id);
        } else if let Some(due) =
            fetch.plan.next_wake().filter(|&due| fetch.wake_at.is_none_or(|at| due < at))
        {
            fetch.wake_at = Some(due);
            self.at(due, SimEvent::Wake { who, attempt: id });
        }
    }

    fn request(&mut self, who: NodeIndex, id: AttemptId, holder: u32, inputs: Vec<u32>) {
        let SimAttempt { assignment, fetch, .. } = &self.nodes[who].attempts[&id];
        let piece = |at: u32| {
            let root = fetch.inputs[at as usize].root.expect("it was listed");
            fetch.piece(at, root, assignment, &self.jobs[&assignment.job])
        };
        let pieces = inputs.into_iter().map(piece).collect();
        let transfer = self.open_transfer(who, id, holder as NodeIndex, pieces);
        self.fetch_of(who, id).transfers.insert(holder, transfer);
    }

    fn fetch_of(&mut self, who: NodeIndex, id: AttemptId) -> &mut Fetch {
        &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch
    }
}
