//! What an attempt knows of its inputs.

use std::time::Duration;

use assay_commit::Root;

use crate::data::Flaw;

/// Like the real runner, a reader turns to another holder, or complains, when a transfer has crawled this long.
pub(crate) const CRAWL_MAX: Duration = Duration::from_secs(120);
/// As in the real runner, which counts the tries for each piece.
const TRIES_FORGIVEN: usize = 2;

pub(crate) struct Fetch {
    /// The stage that is read, unless it is the job's input, and the first of its tasks that is.
    pub stage: Option<u8>,
    pub first: u32,
    pub inputs: Vec<Input>,
    /// Inputs to ask for, in no order, and those whose holders have all failed.
    pub wanted: Vec<u32>,
    pub stuck: Vec<u32>,
    pub missing: u32,
    pub transfers: u32,
    pub is_impatient: bool,
    pub is_computing: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Input {
    pub root: Option<Root>,
    pub holders: [Option<u32>; 4],
    /// A bit for each holder that has failed to serve it.
    pub failed: u8,
    /// The holder of each transfer that was dropped because a bulletin no longer listed it, and when.
    pub unlisted: Vec<(u32, Duration)>,
    pub flaw: Option<Flaw>,
    pub from: Option<u32>,
    pub request: u32,
    /// How many turns it has had.
    pub turns: u32,
}

impl Input {
    /// Takes in a bulletin. As in the real runner, a holder that is still listed keeps its failure, and one that
    /// keeps leaving the list in mid-transfer, for as long as a transfer may crawl, has failed too.
    pub fn relist(&mut self, root: Root, holders: [Option<u32>; 4], now: Duration) {
        if self.root.replace(root) != Some(root) {
            (self.holders, self.failed, self.unlisted) = (holders, 0, Vec::new());
            return;
        }
        self.unlisted
            .extend(self.from.filter(|&from| !holders.contains(&Some(from))).map(|from| (from, now)));
        let has_failed = |&holder: &u32| {
            self.holders.contains(&Some(holder)) && self.untried().all(|untried| untried != holder)
                || self.keeps_leaving(holder, now)
        };
        let failed = holders.map(|holder| holder.filter(has_failed));
        (self.holders, self.failed) = (holders, 0);
        failed.into_iter().flatten().for_each(|holder| self.note_failure(holder));
    }

    fn keeps_leaving(&self, holder: u32, now: Duration) -> bool {
        let mut times = self.unlisted.iter().filter(|&&(who, _)| who == holder).map(|&(_, time)| time);
        times.next().is_some_and(|first| now >= first + CRAWL_MAX) && times.count() >= TRIES_FORGIVEN
    }

    pub fn note_failure(&mut self, holder: u32) {
        self.failed |=
            self.holders.iter().position(|&listed| listed == Some(holder)).map_or(0, |nth| 1 << nth);
    }

    /// The holders that have not failed to serve it.
    pub fn untried(&self) -> impl Iterator<Item = u32> {
        (0..)
            .zip(self.holders)
            .filter(|(nth, _)| self.failed >> nth & 1 == 0)
            .filter_map(|(_, holder)| holder)
    }
}

impl Fetch {
    pub fn into_cache(self) -> Vec<Option<Flaw>> {
        self.inputs.iter().map(|input| input.flaw).collect()
    }

    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.inputs.iter().filter_map(|input| input.root)
    }

    /// Each producer, and what is wrong with its piece.
    pub fn flaws(&self) -> impl Iterator<Item = (u32, Flaw)> {
        (self.first..).zip(self.inputs.iter().filter_map(|input| input.flaw))
    }
}
