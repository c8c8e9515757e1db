//! How much of each output its readers still wait for, and how much has just reached them.
//!
//! This is how a holder's speed is measured without asking the holder. Readers may lie too, so the sums keep apart
//! what can be believed. A notary's report is believed by itself, and so is that of a late attempt's rival. Ordinary
//! workers are believed only when more of them agree than could all be colluding (a quorum).

use std::collections::BTreeSet;

use assay_protocol::Missing;

use crate::params::{HOSTILE_ONE_IN, few_of};

/// A reader's weight when it reads the whole of an output.
const FULL_WEIGHT: u64 = 1 << 20;
/// A whole output, in the units of the sums below: a weight times a [`Missing`] share.
const WHOLE_OUTPUT: u64 = FULL_WEIGHT * Missing::WHOLE as u64;

/// The demand for the outputs of one stage.
#[derive(Default)]
pub(crate) struct Demand {
    outputs: Vec<OutputDemand>,
    /// The outputs that are awaited, or were until the last tick.
    active: BTreeSet<u32>,
    /// How many attempts read the stage in order to run a kernel.
    pub readers: u32,
    /// How many pieces those lack in all.
    pub pieces_lacking: u64,
    /// The same two figures for those of them that are believed without a quorum.
    credible_readers: u32,
    credible_lacking: u64,
}

/// The demand for one output.
#[derive(Clone, Copy, Default)]
pub(crate) struct OutputDemand {
    /// How many attempts lack some of it.
    pub readers: u32,
    /// The sum of the weights of those that have a vote, however little each lacks.
    waiting: u64,
    /// The sum, over those readers, of weight times the share that each lacks.
    awaited: u64,
    /// The part of `awaited` that is believed without a quorum.
    credible: u64,
    /// What has arrived since the last tick, in the same unit.
    delivered: u64,
    was_believed: bool,
    awaiting_store: AwaitingStore,
}

/// The part of an output's `readers`, `waiting` and `credible` that comes from attempts which wait for the notaries' store.
#[derive(Clone, Copy, Default, PartialEq)]
struct AwaitingStore {
    readers: u32,
    waiting: u64,
    credible: u64,
}

impl OutputDemand {
    /// The share of the output that readers say they wait for.
    pub fn claimed(self) -> f64 {
        self.awaited as f64 / WHOLE_OUTPUT as f64
    }

    /// The share of the output that readers can be believed to wait for. Workers' reports count only if the output
    /// `is_announced`: until then they lack it through no fault of its holder.
    pub fn believed(self, is_announced: bool) -> f64 {
        // The quorum counts readers and not bytes. Otherwise a holder could keep back the last bytes of every piece,
        // and stay below it.
        let beyond_quorum = self.waiting.saturating_sub(FULL_WEIGHT / u64::from(HOSTILE_ONE_IN));
        let by_quorum = if is_announced && self.readers > 1 && beyond_quorum > 0 {
            (self.awaited / self.waiting).max(1) * beyond_quorum
        } else {
            0
        };
        by_quorum.max(self.credible) as f64 / WHOLE_OUTPUT as f64
    }

    /// Whether the demand is believed only thanks to readers that wait for the store, and have not asked any holder. A reader
    /// that says so falsely takes only its own vote away.
    pub fn is_yet_to_be_asked_for(self, is_announced: bool) -> bool {
        let AwaitingStore { readers, waiting, credible } = self.awaiting_store;
        let asking = Self {
            readers: self.readers - readers,
            waiting: self.waiting - waiting,
            credible: self.credible - credible,
            ..self
        };
        self.believed(is_announced) > 0.0 && asking.believed(is_announced) == 0.0
    }

    /// The share of the output that notaries, and readers that are believed by themselves, wait for.
    pub fn credible(self) -> f64 {
        self.credible as f64 / WHOLE_OUTPUT as f64
    }

    /// Whether some of the demand could be believed before the latest deliveries.
    pub fn was_believed(self) -> bool {
        self.was_believed
    }

    /// The share that has arrived since the last tick.
    pub fn delivered(self) -> f64 {
        self.delivered as f64 / WHOLE_OUTPUT as f64
    }
}

impl Demand {
    pub fn new(outputs: u32) -> Self {
        Self { outputs: vec![OutputDemand::default(); outputs as usize], ..Self::default() }
    }

    /// The stage has this many outputs now.
    pub(super) fn grow_to(&mut self, outputs: u32) {
        self.outputs.resize(outputs as usize, OutputDemand::default());
    }

    pub fn of(&self, index: u32) -> OutputDemand {
        self.outputs[index as usize]
    }

    /// How many pieces a reader that is believed by itself lacks, on average.
    pub fn lacked_by_credible_reader(&self) -> u64 {
        self.credible_lacking / u64::from(self.credible_readers.max(1))
    }

    pub fn active(&self) -> impl ExactSizeIterator<Item = u32> {
        self.active.iter().copied()
    }

    /// Whether the two have the same readers, who lack the same. What has been delivered may differ.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        let lacking =
            |it: &OutputDemand| (it.readers, it.waiting, it.awaited, it.credible, it.awaiting_store);
        (self.readers, self.pieces_lacking) == (other.readers, other.pieces_lacking)
            && (self.credible_readers, self.credible_lacking)
                == (other.credible_readers, other.credible_lacking)
            && self.outputs.iter().map(lacking).eq(other.outputs.iter().map(lacking))
            && other.active.is_subset(&self.active)
    }

    /// Forgets what was delivered, once a tick has credited it to the holders.
    pub fn settle(&mut self) {
        self.active.retain(|&index| {
            let output = &mut self.outputs[index as usize];
            (output.delivered, output.was_believed) = (0, output.believed(true) > 0.0);
            output.readers > 0
        });
    }
}

/// How far one attempt has come with what it reads, and so its part of a stage's [`Demand`].
pub(crate) struct ReadProgress {
    /// The stage that it reads, and the first task there.
    pub stage: u8,
    first: u32,
    sources: u32,
    /// The part of each source that it reads, out of [`FULL_WEIGHT`].
    weight: u64,
    runs_kernel: bool,
    credibility: Credibility,
    is_credible: bool,
    missing: Missing,
    /// The least that it has ever lacked, once a transfer has broken off and that is less than `missing`.
    least_missing: Option<Missing>,
    /// It was under way before this leader knew of it, so its first report tells of no recent delivery.
    pub is_inherited: bool,
    /// How many times its weight counts towards a quorum.
    pub votes: u32,
}

/// When a reader is believed without a quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Credibility {
    /// It is an ordinary worker's first try.
    Never,
    /// It is the rival of a late attempt, which a holder may have starved. It is believed only about a few sources,
    /// so a hostile rival can get few honest holders blamed.
    IfItLacksFew,
    /// Several attempts at the task have run late before it.
    Always,
    /// It is a notary's, so it is even believed when it lacks again what it had.
    Trusted,
}

impl ReadProgress {
    /// An attempt that lacks everything of these tasks of a stage, and reads this share of each.
    pub fn new(
        stage: u8,
        tasks: std::ops::Range<u32>,
        share: f64,
        runs_kernel: bool,
        credibility: Credibility,
    ) -> Self {
        let (first, sources) = (tasks.start, tasks.len() as u32);
        let weight = ((share * FULL_WEIGHT as f64) as u64).clamp(1, FULL_WEIGHT);
        let (missing, is_inherited) = (Missing::all(sources), false);
        let mut reading = Self {
            stage,
            first,
            sources,
            weight,
            runs_kernel,
            credibility,
            is_credible: false,
            missing,
            least_missing: None,
            is_inherited,
            votes: 1,
        };
        reading.is_credible = reading.is_credible_now();
        reading
    }

    /// Whether none of its first source has arrived, or some that had has been lost again.
    pub fn is_making_no_progress(&self) -> bool {
        self.missing.share(0) == Missing::WHOLE || self.least_missing.is_some()
    }

    /// Whether it lacks something that only a holder can send.
    pub fn awaits_holders(&self) -> bool {
        !self.missing.awaits_store && self.lacking().next().is_some()
    }

    /// Whether none of this task's output has arrived.
    pub fn has_nothing_of(&self, index: u32) -> bool {
        self.missing.share(index - self.first) == Missing::WHOLE
    }

    /// The tasks whose outputs have not wholly arrived.
    pub fn lacking(&self) -> impl Iterator<Item = u32> {
        self.missing.sources().map(|source| self.first + source)
    }

    /// The share of a task's output that it has yet to get.
    pub fn missing_share(&self, index: u32) -> f64 {
        f64::from(self.missing.share(index - self.first)) * self.weight as f64 / WHOLE_OUTPUT as f64
    }

    pub fn add_to(&self, demand: &mut Demand) {
        demand.readers += u32::from(self.runs_kernel);
        demand.credible_readers += u32::from(self.runs_kernel && self.is_credible);
        self.missing.sources().for_each(|source| self.change(demand, source, 0, self.missing.share(source)));
    }

    pub fn take_from(&self, demand: &mut Demand) {
        demand.readers -= u32::from(self.runs_kernel);
        demand.credible_readers -= u32::from(self.runs_kernel && self.is_credible);
        self.missing.sources().for_each(|source| self.change(demand, source, self.missing.share(source), 0));
    }

    /// A reducer reads this many mappers now, and lacks the new ones.
    pub(super) fn grow_to(&mut self, demand: &mut Demand, sources: u32) {
        let added = self.sources..sources;
        self.sources = sources;
        self.missing.grow(added.clone());
        self.least_missing.iter_mut().for_each(|least| least.grow(added.clone()));
        added.for_each(|source| self.change(demand, source, 0, Missing::WHOLE));
    }

    /// Takes in a report. No byte is credited twice, or a holder could seem fast by sending the same bytes again and again.
    pub fn advance(&mut self, demand: &mut Demand, report: &Missing) {
        let is_recent = !std::mem::take(&mut self.is_inherited);
        for source in self.missing.differences(report).into_iter().filter(|&source| source < self.sources) {
            let (before, reported) = (self.missing.share(source), report.share(source));
            if reported > before && self.credibility == Credibility::Trusted {
                self.least_missing.get_or_insert_with(|| self.missing.clone());
            } else if reported >= before {
                continue;
            }
            self.missing.set(source, reported);
            let after = self.missing.share(source);
            self.change(demand, source, before, after);
            let least = self.least_missing.as_ref().map_or(before, |least| least.share(source));
            if after < least {
                self.least_missing.iter_mut().for_each(|least| least.set(source, after));
                let arrived = if is_recent { u64::from(least - after) * self.weight } else { 0 };
                demand.outputs[(self.first + source) as usize].delivered += arrived;
            }
        }
        let standing = (self.is_credible_now(), report.awaits_store);
        if (self.is_credible, self.missing.awaits_store) != standing {
            self.take_from(demand);
            (self.is_credible, self.missing.awaits_store) = standing;
            self.add_to(demand);
        }
    }

    fn is_credible_now(&self) -> bool {
        match self.credibility {
            Credibility::Never => false,
            Credibility::IfItLacksFew => self.missing.count() <= few_of(self.sources),
            Credibility::Always | Credibility::Trusted => true,
        }
    }

    fn change(&self, demand: &mut Demand, source: u32, before: u16, after: u16) {
        let index = self.first + source;
        let output = &mut demand.outputs[index as usize];
        if output.readers == 0 {
            demand.active.insert(index);
        }
        let amount = (i64::from(after) - i64::from(before)) * self.weight as i64;
        let lacking = i32::from(after > 0) - i32::from(before > 0);
        output.readers = output.readers.strict_add_signed(lacking);
        let votes = i64::from(lacking) * i64::from(self.votes) * self.weight as i64;
        let credible = amount * i64::from(self.is_credible);
        output.waiting = output.waiting.strict_add_signed(votes);
        output.awaited = output.awaited.strict_add_signed(amount);
        output.credible = output.credible.strict_add_signed(credible);
        if self.missing.awaits_store {
            let part = &mut output.awaiting_store;
            part.readers = part.readers.strict_add_signed(lacking);
            part.waiting = part.waiting.strict_add_signed(votes);
            part.credible = part.credible.strict_add_signed(credible);
        }
        let credibly = i64::from(lacking) * i64::from(self.runs_kernel && self.is_credible);
        demand.credible_lacking = demand.credible_lacking.strict_add_signed(credibly);
        demand.pieces_lacking =
            demand.pieces_lacking.strict_add_signed(i64::from(lacking) * i64::from(self.runs_kernel));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPPERS: u32 = 160;
    const REDUCERS: u32 = 100;

    fn reducer(demand: &mut Demand, credibility: Credibility) -> ReadProgress {
        let reading = ReadProgress::new(0, 0..MAPPERS, 1.0 / f64::from(REDUCERS), true, credibility);
        reading.add_to(demand);
        reading
    }

    fn lacking(sources: u32) -> Missing {
        let mut missing = Missing::all(MAPPERS);
        (sources..MAPPERS).for_each(|source| missing.set(source, 0));
        missing
    }

    #[test]
    fn workers_are_believed_only_when_more_agree_than_could_collude() {
        let demand = &mut Demand::new(MAPPERS);
        let believed = [(); 8].map(|()| {
            reducer(demand, Credibility::Never);
            demand.of(0).believed(true) > 0.0
        });
        assert_eq!(believed, [false, false, false, false, false, false, true, true]);
        assert_eq!(demand.of(0).believed(false), 0.0);
    }

    #[test]
    fn readers_that_say_they_wait_for_the_store_shield_no_holder_from_the_others() {
        let demand = &mut Demand::new(MAPPERS);
        let mut awaiting_store = lacking(1);
        awaiting_store.awaits_store = true;
        (0..50).for_each(|_| reducer(demand, Credibility::Always).advance(demand, &awaiting_store));
        assert!(demand.of(0).is_yet_to_be_asked_for(true));
        (0..7).for_each(|_| _ = reducer(demand, Credibility::Never));
        assert!(!demand.of(0).is_yet_to_be_asked_for(true));
    }

    #[test]
    fn a_rival_is_believed_once_it_lacks_few() {
        let demand = &mut Demand::new(MAPPERS);
        let mut reading = reducer(demand, Credibility::IfItLacksFew);
        let believed = [11, 10].map(|sources| {
            reading.advance(demand, &lacking(sources));
            demand.of(0).believed(true) > 0.0
        });
        assert_eq!(believed, [false, true]);
        reading.take_from(demand);
        demand.settle();
        assert_eq!((demand.active().len(), demand.readers, demand.pieces_lacking), (0, 0, 0));
    }

    #[test]
    fn a_reducer_lacks_the_new_mappers_that_it_has_not_heard_of() {
        let demand = &mut Demand::new(MAPPERS);
        let mut reading = reducer(demand, Credibility::Never);
        demand.grow_to(MAPPERS + 3);
        reading.grow_to(demand, MAPPERS + 3);
        let mut report = Missing::default();
        report.grow(0..MAPPERS + 1);
        (0..=MAPPERS).for_each(|source| report.set(source, 0));
        reading.advance(demand, &report);
        assert_eq!(Vec::from_iter(reading.lacking()), [MAPPERS + 1, MAPPERS + 2]);
        assert_eq!(demand.pieces_lacking, 2);
    }

    #[test]
    fn a_worker_cannot_credit_a_holder_twice_with_one_piece() {
        let demand = &mut Demand::new(MAPPERS);
        let mut reading = reducer(demand, Credibility::Never);
        [0, 1, 0, 1, 0].into_iter().for_each(|sources| reading.advance(demand, &lacking(sources)));
        assert!((0.009..0.011).contains(&demand.of(0).delivered()));
    }
}
