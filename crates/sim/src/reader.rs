//! An attempt's inputs. The real planner decides what to ask of whom, and the modelled network carries it.

use std::{collections::BTreeMap, time::Duration};

use crate::planner::{Order, Plan, Rank, Want};
use assay_commit::{NodeId, Root};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{Assignment, AttemptId, Duty, Peer, Report, Source, Welcome, spot_check_pieces};

use crate::{
    Conduct, NodeIndex, Sim,
    conduct::INFLATION,
    data::{Flaw, JobData},
    due::Due,
    network::TransferId,
    node::{Attempt, index_of},
};

// These are the runner's.
const TICK: Duration = Duration::from_millis(200);
const COMPLAINT_BEATS: u32 = Welcome::BEATS_MISSED_MAX + 3;
const HANDICAP: Duration = Duration::from_secs(10);
const WORKER_TRANSFERS: usize = 64;
const NOTARY_TRANSFERS: usize = 512;

pub(crate) struct Fetch {
    /// The stage that is read, unless it is the job's input, and the first of its tasks that is.
    pub stage: Option<u8>,
    first: u32,
    inputs: Vec<Input>,
    missing: usize,
    pub turn: Duration,
    plan: Plan<Box<dyn Fn(NodeId) -> Rank>>,
    /// By holder, and whether each has one of the runner's permits.
    transfers: BTreeMap<NodeIndex, (TransferId, bool)>,
    is_computing: bool,
}

#[derive(Clone, Copy, Default)]
struct Input {
    root: Option<Root>,
    /// The name of the piece that is here.
    here: Option<Name>,
}

/// Stands for a piece's hash: its flaw if a kernel reads it, and otherwise the start of its output's root.
pub(crate) type Name = u64;

/// What is asked for of one source.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    input: u32,
    name: Name,
    pub bytes: u64,
}

impl Fetch {
    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.inputs.iter().filter_map(|input| input.root)
    }

    /// For a duty that runs the kernel: each producer, and what is wrong with its piece.
    pub fn flaws(&self) -> impl Iterator<Item = (u32, Flaw)> {
        (self.first..).zip(self.inputs.iter().filter_map(|input| input.here))
    }
}

fn name_in(root: Root, of: &Assignment, data: &JobData) -> Name {
    if of.duty.runs_kernel() {
        return data.flaw(root, of.pipeline.reads(of.task).piece);
    }
    u64::from_le_bytes(*root.0.0.first_chunk().expect("a hash is longer"))
}

/// How much the attempt reads of each source.
fn input_bytes(of: &Assignment, fetch: &Fetch, data: &JobData) -> u64 {
    let (model, pipeline) = (&data.model, &of.pipeline);
    match (fetch.stage, of.duty) {
        (None, _) => model.input_bytes / u64::from(model.parts),
        (_, Duty::SpotCheck) => {
            model.piece_bytes(pipeline, of.task, 0) * u64::from(spot_check_pieces(pipeline.pieces(of.task)))
        }
        (_, Duty::Keep) => model.extra_bytes(of.task),
        (_, duty) if !duty.runs_kernel() => model.output_bytes(of.task),
        (Some(stage), _) => model.piece_bytes(pipeline, TaskId::new(stage, fetch.first), 0),
    }
}

impl Sim {
    pub(crate) fn begin(&mut self, who: NodeIndex, assignment: Assignment) {
        let Assignment { job, task, attempt, duty, .. } = assignment;
        let (stage, read) = match duty {
            Duty::Publish => (None, 0..0),
            _ if duty.runs_kernel() => (task.stage.checked_sub(1), assignment.pipeline.reads(task).producers),
            _ => (Some(task.stage), task.index..task.index + 1),
        };
        let cached = duty.runs_kernel().then(|| self.nodes[who].cache.remove(&(job, task))).flatten();
        let inputs =
            cached.unwrap_or(vec![None; read.len()]).into_iter().map(|here| Input { root: None, here });
        let notaries = self.notaries.clone();
        let rank = move |holder| match index_of(holder) {
            holder if holder == who => Rank::Own,
            holder if notaries.contains(&holder) => Rank::Notary,
            _ => Rank::Worker,
        };
        let fetch = Fetch {
            stage,
            first: read.start,
            inputs: inputs.collect(),
            missing: read.len(),
            turn: self.now + HANDICAP * u32::from(matches!(duty, Duty::Audit | Duty::Copy)),
            plan: Plan::new(read.len(), Box::new(rank)),
            transfers: BTreeMap::new(),
            is_computing: false,
        };
        let sources = assignment.sources.clone();
        self.nodes[who]
            .attempts
            .insert(attempt, Attempt { assignment, issued: self.now, fetch, report: None });
        self.at(self.now + TICK, Due::Wake { who, attempt });
        self.learn(who, attempt, &sources);
    }

    /// Stops an attempt, and keeps what it has fetched for a kernel.
    pub(crate) fn end(&mut self, who: NodeIndex, id: AttemptId) {
        let node = &mut self.nodes[who];
        let Some(Attempt { assignment, fetch, .. }) = node.attempts.remove(&id) else { return };
        if assignment.duty.runs_kernel() {
            let pieces = fetch.inputs.iter().map(|input| input.here).collect();
            node.cache.insert((assignment.job, assignment.task), pieces);
        }
        for (transfer, has_permit) in fetch.transfers.into_values() {
            node.permits_out[usize::from(fetch.stage.is_none())] -= usize::from(has_permit);
            self.network.close(transfer);
        }
        self.start_transfers(who);
    }

    pub(crate) fn on_sources(&mut self, who: NodeIndex, job: JobId, stage: u8, sources: &[Source]) {
        let reads_it =
            |attempt: &&Attempt| attempt.assignment.job == job && attempt.fetch.stage == Some(stage);
        let readers: Vec<_> =
            self.nodes[who].attempts.values().filter(reads_it).map(|at| at.assignment.attempt).collect();
        readers.into_iter().for_each(|attempt| self.learn(who, attempt, sources));
    }

    fn learn(&mut self, who: NodeIndex, id: AttemptId, sources: &[Source]) {
        let notaries = self.notaries.iter().filter(|&&notary| !self.nodes[who].is_notary || notary == who);
        let notaries: Vec<_> =
            notaries.map(|&at| Peer { id: self.nodes[at].id, addresses: Vec::new() }).collect();
        let listed =
            sources.iter().take(1).flat_map(|source| &source.holders).map(|holder| index_of(holder.id));
        let drippers: Vec<_> = listed.filter(|&at| self.nodes[at].conduct == Conduct::Drips).collect();
        let Attempt { assignment, fetch, .. } = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        if fetch.is_computing {
            return;
        }
        let data = &self.jobs[&assignment.job];
        let bytes = input_bytes(assignment, fetch, data);
        for source in sources {
            let at = source.index.wrapping_sub(fetch.first) as usize;
            let Some(input) = fetch.inputs.get_mut(at) else { continue };
            let (was_here, name) =
                (input.root.and(input.here).is_some(), name_in(source.root, assignment, data));
            *input = Input { root: Some(source.root), here: input.here.filter(|&here| here == name) };
            fetch.missing = fetch.missing + usize::from(was_here) - usize::from(input.here.is_some());
            let is_padded = !assignment.duty.runs_kernel()
                && source.holders.first().is_some_and(|it| drippers.contains(&index_of(it.id)));
            let bytes = if is_padded { bytes * INFLATION } else { bytes };
            let holders = if fetch.stage.is_some() { &source.holders } else { &notaries };
            match input.here {
                Some(_) => fetch.plan.release(at),
                None => fetch.plan.need(at, Want { name, bytes }, holders.clone()),
            }
        }
        self.advance(who, id);
    }

    /// Whether `holder` has the piece that an attempt of `reader` asks for.
    pub(crate) fn holds(&self, holder: NodeIndex, reader: NodeIndex, id: AttemptId, piece: &Piece) -> bool {
        let Attempt { assignment, fetch, .. } = &self.nodes[reader].attempts[&id];
        let Some(stage) = fetch.stage else { return self.nodes[holder].is_notary };
        let held =
            self.nodes[holder].shelf.get(&(assignment.job, TaskId::new(stage, fetch.first + piece.input)));
        held.is_some_and(|&root| name_in(root, assignment, &self.jobs[&assignment.job]) == piece.name)
    }

    /// Some bytes have come from a holder, and with them the ends of these pieces.
    pub(crate) fn on_received(
        &mut self,
        who: NodeIndex,
        id: AttemptId,
        holder: NodeIndex,
        bytes: u64,
        whole: &[Piece],
        is_last: bool,
    ) {
        let from = self.nodes[holder].id;
        let Attempt { assignment, fetch, .. } = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        fetch.plan.hear(from, bytes, self.now);
        for piece in whole {
            let input = &mut fetch.inputs[piece.input as usize];
            let wanted = input.root.map(|root| name_in(root, assignment, &self.jobs[&assignment.job]));
            if input.here.is_none() && wanted == Some(piece.name) {
                (input.here, fetch.missing) = (wanted, fetch.missing - 1);
                fetch.plan.release(piece.input as usize);
            }
        }
        if is_last {
            self.conclude(who, id, holder);
            if self.nodes[who].conduct == Conduct::Complains {
                self.report(who, Report::Complaint { attempt: id, holders: vec![from] });
            }
        }
        if is_last || !whole.is_empty() {
            self.advance(who, id);
        }
    }

    fn conclude(&mut self, who: NodeIndex, id: AttemptId, holder: NodeIndex) {
        let from = self.nodes[holder].id;
        let node = &mut self.nodes[who];
        let fetch = &mut node.attempts.get_mut(&id).expect("it is running").fetch;
        let (transfer, has_permit) = fetch.transfers.remove(&holder).expect("it was asked");
        node.permits_out[usize::from(fetch.stage.is_none())] -= usize::from(has_permit);
        self.network.close(transfer);
        fetch.plan.end(from, self.now, &mut self.dice);
    }

    /// Starts as many transfers as it may, or the work itself once all is here.
    fn advance(&mut self, who: NodeIndex, id: AttemptId) {
        for holder in self.nodes[who].attempts[&id].fetch.plan.needless() {
            self.conclude(who, id, index_of(holder));
        }
        let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
        if fetch.missing == 0 && !std::mem::replace(&mut fetch.is_computing, true) {
            self.compute(who, id);
        }
        self.start_transfers(who);
    }

    /// A runner's attempts share its permits, and the most urgent takes all that it can use.
    fn start_transfers(&mut self, who: NodeIndex) {
        let node = &self.nodes[who];
        let permits =
            [if node.is_notary { NOTARY_TRANSFERS } else { WORKER_TRANSFERS }, node.machine.cores as usize];
        let fetching = node.attempts.iter().filter(|(_, attempt)| !attempt.fetch.is_computing);
        let mut turns: Vec<_> = fetching.map(|(&id, attempt)| (attempt.fetch.turn, id)).collect();
        turns.sort_unstable();
        for (_, id) in turns {
            loop {
                let node = &mut self.nodes[who];
                let fetch = &mut node.attempts.get_mut(&id).expect("it is running").fetch;
                let gate = usize::from(fetch.stage.is_none());
                let has_permit = node.permits_out[gate] < permits[gate];
                let Some(order) = has_permit.then(|| fetch.plan.order(self.now, &mut self.dice)).flatten()
                else {
                    break;
                };
                node.permits_out[gate] += 1;
                self.start(who, id, order, true);
            }
        }
    }

    fn start(&mut self, who: NodeIndex, id: AttemptId, order: Order, has_permit: bool) {
        let piece = |(at, Want { name, bytes })| Piece { input: at as u32, name, bytes };
        let holder = index_of(order.holder.id);
        let transfer = self.open_transfer(who, id, holder, order.wants.into_iter().map(piece).collect());
        let fetch = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch;
        fetch.transfers.insert(holder, (transfer, has_permit));
    }

    /// Considers retries, hedges and complaints.
    pub(crate) fn on_wake(&mut self, who: NodeIndex, id: AttemptId) {
        let Some(Attempt { fetch, .. }) = self.nodes[who].attempts.get(&id) else { return };
        if fetch.is_computing {
            return;
        }
        // A notary sends a trickle to those who wait for input.
        let trickling =
            fetch.transfers.keys().filter(|&&from| fetch.stage.is_none() && self.nodes[from].is_up);
        let trickling: Vec<_> = trickling.map(|&from| self.nodes[from].id).collect();
        let plan = &mut self.nodes[who].attempts.get_mut(&id).expect("it is running").fetch.plan;
        trickling.into_iter().for_each(|notary| plan.hear(notary, 1, self.now));
        let hedges: Vec<_> = std::iter::from_fn(|| plan.hedge(self.now)).collect();
        if let Some(holders) = plan.complaint(self.now, self.timing.beat * COMPLAINT_BEATS) {
            self.report(who, Report::Complaint { attempt: id, holders });
        }
        hedges.into_iter().for_each(|order| self.start(who, id, order, false));
        self.start_transfers(who);
        self.at(self.now + TICK.max(self.timing.tick), Due::Wake { who, attempt: id });
    }
}
