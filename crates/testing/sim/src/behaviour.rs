//! How workers behave. All liars collude: one that audits a friend repeats the friend's lie.

use assay_dataflow::{JobId, TaskId};
use assay_protocol::{Assignment, AttemptKind, Missing, Report};
use rand::{RngExt, seq::index};

use crate::{
    NodeIndex, Sim,
    data::{Flaws, MALFORMED, PADDED, RESPELLED},
    network::SimTransfer,
    node::SimAttempt,
};

/// How many times its true size an inflated table claims to be.
pub(crate) const INFLATION: u64 = 1000;
/// In bytes a second. An earlier design took 20 kB/s to be the least honest rate, and attackers stayed just above it.
const SLOW_SENDER_RATE: f64 = 21_250.0;

/// The attacks on a job's time that the `profile` example and the tests know by name.
pub const ATTACKS: [(&str, Behaviour); 20] = [
    ("withhold", Behaviour::Withholds),
    ("feign-open", Behaviour::FeignsOpenNat),
    ("starve", Behaviour::Starves(16)),
    ("trickle", Behaviour::SendsSlowly(140.0)),
    ("trickle-21k", Behaviour::SendsSlowly(SLOW_SENDER_RATE)),
    ("trickle-input", Behaviour::SendsInputSlowly(200_000.0)),
    ("pulse", Behaviour::SendsInBursts),
    ("fade", Behaviour::SlowsAsTransferEnds),
    ("tire", Behaviour::SlowsAsStageEnds),
    ("drip", Behaviour::InflatesSlowly),
    ("inflate", Behaviour::Inflates),
    ("pad", Behaviour::Pads),
    ("respell", Behaviour::Respells),
    ("confess", Behaviour::RevealsLieLate),
    ("stall", Behaviour::Stalls),
    ("stall-reducers", Behaviour::StallsIn(1)),
    ("read-slowly", Behaviour::ReadsSlowly(2000.0)),
    ("claim-missing", Behaviour::ClaimsMissing),
    ("claim-received", Behaviour::ClaimsReceived),
    ("blame", Behaviour::Blames(8)),
];

/// How a worker behaves. In all that a variant does not mention, it is honest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behaviour {
    /// Does all that the protocol asks.
    Honest,
    /// Lies in each run with this chance, audits included, so it also accuses the honest.
    Lies(f64, Spread),
    /// Lies in the first task of this stage that it produces.
    LiesOnce(u8, Spread),
    /// Makes up no lie of its own, but repeats a friend's lie when it audits or restores that output.
    Colludes,
    /// Pads each table, or jointly sealed shard, that it produces as far as a notary will still read it, and serves it at 21 kB/s.
    Pads,
    /// Spells a few pieces of each of its mappers in another way, and serves them at 21 kB/s.
    Respells,
    /// Like `Respells`, but serves at full speed. It has its false roots found out once half of the reducers are
    /// done, when that costs the most.
    RevealsLieLate,
    /// Writes a false table, and then the shards that the true one would have given. A joint seal passes those.
    HidesFalseTable,
    /// Writes true shards, with their witnesses spelled in another way. A joint seal passes those too.
    RespellsWitnesses,

    /// Acknowledges every request, and sends nothing.
    Withholds,
    /// Keeps its session, and can connect to no other worker and no notary, as behind a firewall that lets only that through.
    MovesNoPieces,
    /// Says that anybody can reach it, and lets no worker connect. A notary may do so too.
    FeignsOpenNat,
    /// Sends a notary a reducer's table in this many seconds, but hangs up before its last bytes, every time.
    HangsUpBeforeEnd(f64),
    /// Sends each reducer all but the last 2% of what it asks for.
    StopsShort,
    /// Withholds the outputs of this job only.
    WithholdsIn(JobId),
    /// Serves all but the workers that are sent to take over its mappers' outputs.
    StarvesCopies,
    /// Withholds from one reader in so many, but never from a notary.
    Starves(u32),
    /// Withholds from this node only.
    StarvesOnly(crate::NodeIndex),
    /// Serves every transfer at this many bytes a second.
    SendsSlowly(f64),
    /// Serves parts of the input at this many bytes a second.
    SendsInputSlowly(f64),
    /// Serves at full speed for three seconds in every minute, and sends a byte a second in between.
    SendsInBursts,
    /// Slows each transfer as its remainder shrinks, so that it always seems to be nearly done.
    SlowsAsTransferEnds,
    /// Serves ever more slowly as the readers' stage nears its end.
    SlowsAsStageEnds,
    /// Claims that its long tables are a thousand times their size, and feeds notaries that much at 21 kB/s.
    InflatesSlowly,
    /// Claims the same, and feeds notaries that much as fast as its line allows.
    Inflates,

    /// Fetches its inputs, and never answers.
    Stalls,
    /// Stalls in this stage only.
    StallsIn(u8),
    /// Takes each transfer at this many bytes a second, and truly reports its progress.
    ReadsSlowly(f64),
    /// Reports that it lacks everything, until it answers.
    ClaimsMissing,
    /// Reports that it has everything from the start, which covers for friends who withhold, and never answers.
    ClaimsReceived,
    /// Reports that it has everything but one source in so many, and never answers.
    Blames(u32),
    /// Says that its disk is full, once it has done the work.
    GivesUp,

    /// Follows the rules of a [`Strategy`](crate::strategy::Strategy).
    Scripted,
}

/// How much of an output a lie spoils.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spread {
    /// This many pieces are wrong, and well-formed.
    Pieces(u32),
    /// Every piece is wrong, and well-formed.
    EveryPiece,
    /// One piece is so wrong that its reader rejects it.
    Malformed,
    /// It claims that the kernel rejected its input.
    Rejection,
}

impl Behaviour {
    /// Whether it ever signs a false root.
    pub fn may_lie(self) -> bool {
        matches!(
            self,
            Self::Lies(..)
                | Self::LiesOnce(..)
                | Self::Colludes
                | Self::Scripted
                | Self::Pads
                | Self::Respells
                | Self::RevealsLieLate
                | Self::HidesFalseTable
                | Self::RespellsWitnesses
        )
    }

    pub(crate) fn stalls_at(self, task: TaskId) -> bool {
        matches!(self, Self::Stalls | Self::ClaimsReceived | Self::Blames(_))
            || self == Self::StallsIn(task.stage)
    }

    /// What goes into an attempt's progress report.
    pub(crate) fn claims_to_lack(self, attempt: &SimAttempt) -> Missing {
        let sources = attempt.fetch.sources();
        let all_but = |is_here: &dyn Fn(&u32) -> bool| {
            let mut missing = Missing::all(sources);
            (0..sources).filter(is_here).for_each(|source| missing.set(source, 0));
            missing
        };
        match self {
            Self::ClaimsMissing => all_but(&|_| false),
            Self::ClaimsReceived => all_but(&|_| true),
            Self::Blames(one_in) => all_but(&|source| !source.is_multiple_of(one_in)),
            _ => attempt.missing(),
        }
    }
}

impl Sim {
    /// The most bytes a second that a transfer's two ends are willing to move.
    pub(crate) fn pace(&self, transfer: &SimTransfer) -> f64 {
        let (holder, reader) = (&self.nodes[transfer.holder], &self.nodes[transfer.reader]);
        let sends = match holder.behaviour {
            Behaviour::Withholds | Behaviour::MovesNoPieces => 0.0,
            Behaviour::StopsShort if !reader.is_notary && transfer.task.stage == 1 => {
                transfer.left.saturating_sub(transfer.last_piece_bytes() / 50) as f64
            }
            Behaviour::HangsUpBeforeEnd(seconds) if reader.is_notary && transfer.task.stage == 1 => {
                (transfer.left + transfer.received) as f64 / seconds
            }
            Behaviour::WithholdsIn(job) if transfer.job == job => 0.0,
            Behaviour::StarvesCopies if !reader.is_notary && transfer.task.stage == 0 => 0.0,
            Behaviour::Starves(one_in) if !reader.is_notary && transfer.task.index.is_multiple_of(one_in) => {
                0.0
            }
            Behaviour::StarvesOnly(victim) if transfer.reader == victim => 0.0,
            Behaviour::SendsSlowly(rate) => rate,
            Behaviour::SendsInputSlowly(rate) if transfer.is_input => rate,
            Behaviour::SendsInBursts if self.now.as_secs() % 60 < 57 => 1.0,
            Behaviour::SlowsAsTransferEnds => {
                (transfer.left as f64 / (2.0 + (self.now - transfer.opened).as_secs_f64())).max(1.0)
            }
            Behaviour::SlowsAsStageEnds => {
                let (job, stage) = (self.job(transfer.job), transfer.task.stage);
                let done = f64::from(job.counts(stage).current) / f64::from(job.pipeline.stage(stage).tasks);
                (holder.machine.up_bytes_per_s() * (1.0 - done).powi(4)).max(100.0)
            }
            // The padding itself is left out: each second brings the same share of the true bytes.
            Behaviour::InflatesSlowly if reader.is_notary => SLOW_SENDER_RATE / INFLATION as f64,
            Behaviour::Inflates if reader.is_notary => holder.machine.up_bytes_per_s() / INFLATION as f64,
            Behaviour::Pads if reader.is_notary && transfer.task.stage == 1 => SLOW_SENDER_RATE,
            Behaviour::Respells if transfer.task.stage <= 1 => SLOW_SENDER_RATE,
            _ => f64::INFINITY,
        };
        match reader.behaviour {
            Behaviour::ReadsSlowly(rate) => sends.min(rate),
            Behaviour::MovesNoPieces => 0.0,
            _ => sends.min(self.adversary.pace(transfer, reader.is_notary)),
        }
    }

    /// Once half of the reducers are done, a [`Behaviour::RevealsLieLate`] worker drops its mappers' outputs. Whoever
    /// restores them signs the true roots.
    pub(crate) fn reveal_lie_when_costly(&mut self, who: NodeIndex, id: JobId) {
        let job = self.job(id);
        if self.nodes[who].behaviour == Behaviour::RevealsLieLate
            && 2 * job.counts(1).current >= job.pipeline.stage(1).tasks
        {
            self.nodes[who].behaviour = Behaviour::Honest;
            for held in
                self.nodes[who].disk.holdings().into_iter().filter(|it| (it.job, it.task.stage) == (id, 0))
            {
                self.nodes[who].disk.discard((id, held.task));
                self.report(who, Report::Dropped { job: id, task: held.task });
            }
        }
    }

    /// What a worker signs, given what it computed.
    pub(crate) fn output_to_sign(
        &mut self,
        who: NodeIndex,
        of: &Assignment,
        truth: Option<Flaws>,
    ) -> Option<Flaws> {
        let (behaviour, key) = (self.nodes[who].behaviour, (of.job, of.task));
        if !behaviour.may_lie() {
            return truth;
        }
        if let Some((_, lie)) =
            self.shared_lies.get(&key).filter(|(about, _)| *about == truth && of.kind != AttemptKind::Produce)
        {
            self.nodes[who].has_lied = true;
            return lie.clone();
        }
        let (flaws, pieces) = (truth.clone().unwrap_or_default(), of.pipeline.pieces(of.task));
        let produces = |stage| (stage, AttemptKind::Produce) == (of.task.stage, of.kind);
        let lie = match behaviour {
            Behaviour::Lies(chance, spread) if self.rng.random_bool(chance) => {
                self.forge(pieces, flaws, spread)
            }
            Behaviour::LiesOnce(stage, spread) if produces(stage) => {
                self.nodes[who].behaviour = Behaviour::Colludes;
                self.forge(pieces, flaws, spread)
            }
            Behaviour::Pads if produces(1 + u8::from(of.pipeline.has_joint_seals(1))) => {
                Some((0..pieces).map(|piece| (piece, PADDED)).collect())
            }
            Behaviour::Respells | Behaviour::RevealsLieLate if produces(0) => {
                // As many as are likely to get past the spot check, which reads one piece in 64.
                let count = (pieces / 4).clamp(1, 63) as usize;
                let respelled = index::sample(&mut self.rng, pieces as usize, count);
                Some(respelled.into_iter().map(|piece| (piece as u32, RESPELLED)).collect())
            }
            Behaviour::HidesFalseTable if produces(1) => self.forge(pieces, flaws, Spread::EveryPiece),
            Behaviour::HidesFalseTable if of.task.stage == 2 && !flaws.is_empty() => Some(Flaws::new()),
            Behaviour::RespellsWitnesses if produces(2) && flaws.is_empty() => {
                Some([(pieces - 1, RESPELLED)].into())
            }
            Behaviour::Scripted => match self.scripted_lie(who, of.task, pieces) {
                Some(lie) => lie,
                None => return truth,
            },
            _ => return truth,
        };
        self.nodes[who].has_lied = true;
        self.totals.lies += 1;
        self.shared_lies.insert(key, (truth, lie.clone()));
        lie
    }

    fn forge(&mut self, pieces: u32, mut flaws: Flaws, spread: Spread) -> Option<Flaws> {
        let count = match spread {
            Spread::Pieces(count) => count.min(pieces),
            Spread::EveryPiece => pieces,
            Spread::Malformed => 1,
            Spread::Rejection => return None,
        };
        for piece in index::sample(&mut self.rng, pieces as usize, count as usize) {
            let flaw =
                if spread == Spread::Malformed { MALFORMED } else { self.rng.random_range(1..RESPELLED) };
            flaws.insert(piece as u32, flaw);
        }
        Some(flaws)
    }
}
