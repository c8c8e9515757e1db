//! How workers behave. All liars collude: one that audits a friend repeats the friend's lie.

use assay_dataflow::TaskId;
use assay_protocol::{Assignment, Duty};
use rand::{RngExt, seq::index};

use crate::{
    NodeIndex, Sim,
    data::{Flaws, MALFORMED},
    network::Transfer,
};

pub(crate) const INFLATION: u64 = 1000;
/// Just too fast to be complained of.
pub(crate) const DRIP_MBIT: f64 = 0.17;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Lies in each run with this chance, audits included, so it also accuses the honest.
    Lies(f64, Spread),
    /// Lies in the first task of this stage that it produces.
    LiesOnce(u8, Spread),
    /// Tells no lie of its own.
    Vouches,
    Withholds,
    Stalls,
    /// Claims that its long tables are [`INFLATION`] times their size, and serves notaries at [`DRIP_MBIT`].
    Drips,
    /// Serves every transfer at this many bytes a second.
    Trickles(f64),
    /// Complains of every holder that it fetches from.
    Complains,
    GivesUp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spread {
    /// This many pieces are wrong, and well-formed.
    Pieces(u32),
    EveryPiece,
    Malformed,
    /// It claims that the kernel rejected its input.
    Rejection,
}

impl Conduct {
    pub fn may_lie(self) -> bool {
        matches!(self, Self::Lies(..) | Self::LiesOnce(..) | Self::Vouches)
    }
}

/// How fast a holder is willing to send.
pub(crate) enum Pace {
    Full,
    BytesPerSecond(f64),
}

impl Sim {
    pub(crate) fn pace(&self, transfer: &Transfer) -> Pace {
        match self.nodes[transfer.holder].conduct {
            Conduct::Trickles(rate) => Pace::BytesPerSecond(rate),
            Conduct::Drips if self.nodes[transfer.reader].is_notary => {
                // A kernel's pieces have met their spot check, so only a whole output can be passed off as larger.
                let padding = if transfer.duty.runs_kernel() { INFLATION } else { 1 };
                Pace::BytesPerSecond(DRIP_MBIT * 1e6 / 8.0 / padding as f64)
            }
            _ => Pace::Full,
        }
    }

    /// What a worker signs, given what it computed.
    pub(crate) fn testify(&mut self, who: NodeIndex, of: &Assignment, truth: Option<Flaws>) -> Option<Flaws> {
        let (conduct, key) = (self.nodes[who].conduct, (of.job, of.task));
        if !conduct.may_lie() {
            return truth;
        }
        if let Some((_, lie)) =
            self.told.get(&key).filter(|(about, _)| *about == truth && of.duty != Duty::Produce)
        {
            self.nodes[who].has_lied = true;
            return lie.clone();
        }
        let spread = match conduct {
            Conduct::Lies(chance, spread) if self.dice.random_bool(chance) => spread,
            Conduct::LiesOnce(stage, spread) if (stage, Duty::Produce) == (of.task.stage, of.duty) => {
                self.nodes[who].conduct = Conduct::Vouches;
                spread
            }
            _ => return truth,
        };
        let lie = self.forge(of, of.task, truth.clone().unwrap_or_default(), spread);
        self.nodes[who].has_lied = true;
        self.totals.lies += 1;
        self.told.insert(key, (truth, lie.clone()));
        lie
    }

    fn forge(&mut self, of: &Assignment, task: TaskId, mut flaws: Flaws, spread: Spread) -> Option<Flaws> {
        let pieces = of.pipeline.pieces(task);
        let count = match spread {
            Spread::Pieces(count) => count.min(pieces),
            Spread::EveryPiece => pieces,
            Spread::Malformed => 1,
            Spread::Rejection => return None,
        };
        for piece in index::sample(&mut self.dice, pieces as usize, count as usize) {
            let flaw =
                if spread == Spread::Malformed { MALFORMED } else { self.dice.random_range(1..MALFORMED) };
            flaws.insert(piece as u32, flaw);
        }
        Some(flaws)
    }
}
