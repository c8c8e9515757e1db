//! Joins the chains of one batch, in memory.
//!
//! Two ends are joined if they are the only ones that meet, and leave on opposite strands. That one rule serves for the
//! copies of a k-mer and for junctions. It stops at branches, and at palindromes, where every k-mer also meets itself.

use std::{hint::select_unpredictable as select, io, ops::Range};

use super::{
    bins::records,
    chain::{Beyond, Chain, End, Seam, ends},
    cycle,
    disk::Disk,
    rope::RopeBuf,
};
use crate::stage::index::KeyIndex;

/// An end of a chain of the batch: twice the chain's number, plus one on the right.
type EndNumber = u32;
const NO_END: EndNumber = EndNumber::MAX;
const SEVERAL_ENDS: EndNumber = NO_END - 1;

/// An end that meets others in this batch.
#[derive(Clone, Copy, Default)]
struct Arrival {
    key: u64,
    number: EndNumber,
    /// Twice the number of its meeting, once that is known, plus the strand on which it leaves.
    seat: u32,
}

/// Marks the seat of an end whose junction is the same on both strands.
const PALINDROME: u32 = 2;

/// The buffers for joining chains.
pub struct Gluer<'a> {
    seam: Seam,
    disk: &'a Disk,
    index: KeyIndex<u32>,
    /// Where each chain's record starts.
    starts: Vec<u32>,
    arrivals: Vec<Arrival>,
    /// For each key, the end that leaves on each strand.
    meetings: Vec<[EndNumber; 2]>,
    partners: Vec<EndNumber>,
    is_used: Vec<bool>,
    middles: RopeBuf,
    record: Vec<u64>,
}

impl<'a> Gluer<'a> {
    pub fn new(seam: Seam, disk: &'a Disk) -> Self {
        Self {
            seam,
            disk,
            index: KeyIndex::new(),
            starts: Vec::new(),
            arrivals: Vec::new(),
            meetings: Vec::new(),
            partners: Vec::new(),
            is_used: Vec::new(),
            middles: RopeBuf::default(),
            record: Vec::new(),
        }
    }

    /// Joins the ends that have these keys, and hands over the record of each chain that results. At junctions, the batch
    /// must have every end that has such a key.
    pub fn glue(
        &mut self,
        batch: &mut [u64],
        keys: Range<u64>,
        mut each: impl FnMut(&[u64]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.find_arrivals(batch, keys);
        self.find_partners(batch);
        self.is_used.clear();
        self.is_used.resize(self.starts.len(), false);
        for (chain, record) in records(batch).enumerate() {
            let left = 2 * chain as EndNumber;
            match [self.partners[2 * chain], self.partners[2 * chain + 1]] {
                [NO_END, NO_END] => each(record)?,
                _ if self.is_used[chain] => (),
                [NO_END, _] => each(self.follow(batch, left)?)?,
                [_, NO_END] => each(self.follow(batch, left + 1)?)?,
                _ => (),
            }
        }
        // Whatever has no loose end is in a cycle.
        for chain in 0..self.starts.len() {
            if !self.is_used[chain] && self.partners[2 * chain] != NO_END {
                each(self.follow(batch, 2 * chain as EndNumber)?)?;
            }
        }
        Ok(())
    }

    fn find_arrivals(&mut self, batch: &[u64], keys: Range<u64>) {
        self.starts.clear();
        self.arrivals.resize(2 * records(batch).count(), Arrival::default());
        let mut start = 0;
        let mut found = 0;
        for record in records(batch) {
            for (number, end) in (2 * self.starts.len() as EndNumber..).zip(ends(record)) {
                let key = self.seam.key(end);
                let [leaving, mirror] = self.seam.strands(end);
                let seat = u32::from(leaving > mirror) + PALINDROME * u32::from(leaving == mirror);
                // Half of the ends are wanted, at random, so a branch would cost more than this.
                self.arrivals[found] = Arrival { key, number, seat };
                found += usize::from(key.wrapping_sub(keys.start) < keys.end - keys.start);
            }
            self.starts.push(start);
            start += record.len() as u32;
        }
        self.arrivals.truncate(found);
    }

    /// Also marks, in the batch, the ends at junctions where a unitig ends.
    fn find_partners(&mut self, batch: &mut [u64]) {
        let mut numbering = self.index.start(self.arrivals.len());
        self.meetings.clear();
        self.meetings.resize(self.arrivals.len() + 1, [NO_END; 2]);
        for Arrival { key, number, seat } in &mut self.arrivals {
            let meeting = numbering.number(*key);
            let taken = &mut self.meetings[meeting][*seat as usize % 2];
            *taken = select(*taken == NO_END, *number, SEVERAL_ENDS);
            if *seat == PALINDROME {
                self.meetings[meeting] = [SEVERAL_ENDS; 2];
            }
            *seat = 2 * meeting as u32 + *seat % 2;
        }
        self.partners.clear();
        self.partners.resize(2 * self.starts.len(), NO_END);
        for &Arrival { number, seat, .. } in &self.arrivals {
            let [own, opposite] = [seat, seat ^ 1].map(|seat| self.meetings.as_flattened()[seat as usize]);
            self.partners[number as usize] = select(own.max(opposite) < SEVERAL_ENDS, opposite, NO_END);
            if self.seam.beyond == Beyond::Junction {
                let end = &mut batch[(self.starts[number as usize / 2] + 1 + number % 2) as usize];
                *end =
                    End::new(End(*end).kmer(), select(opposite == NO_END, Beyond::Nothing, Beyond::Links)).0;
            }
        }
    }

    /// Joins the chain that is entered at `first` with all that follow it, and returns the record of the whole.
    fn follow(&mut self, batch: &[u64], first: EndNumber) -> io::Result<&[u64]> {
        let record_at = |end: EndNumber| &batch[self.starts[end as usize / 2] as usize..];
        let mut ends = [ends(record_at(first))[first as usize % 2]; 2];
        let mut counts = 0;
        let mut entry = first;
        self.middles.clear();
        self.record.clear();
        loop {
            let mut spare = [0];
            let chain = Chain::read(record_at(entry), self.seam.k, &mut spare);
            self.is_used[entry as usize / 2] = true;
            self.middles.append(chain.middles, entry % 2 == 1, self.disk)?;
            counts += chain.counts;
            ends[1] = chain.ends[1 - entry as usize % 2];
            entry = self.partners[entry as usize ^ 1];
            if entry == first {
                ends = cycle::cut_open(&mut self.middles, self.seam.k, self.disk)?;
            }
            if entry == first || entry == NO_END {
                Chain { ends, counts, middles: self.middles.as_rope() }.write(self.seam.k, &mut self.record);
                return Ok(&self.record);
            }
        }
    }
}
