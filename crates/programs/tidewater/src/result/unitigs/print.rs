//! Numbers the unitigs, finds their links, and prints both.
//!
//! A unitig is printed on the strand that comes first in the alphabet, and unitigs are numbered in the order of a hash of
//! their first k-mers. An end's number is twice its unitig's, plus one on the right. The ends that have links are then
//! sorted by junction. FASTA lists a unitig's links in its header, so for that they are sorted once more, by unitig.

use std::{io, io::Write};

use assay_program::Fault;

use super::{
    Assembly,
    bins::{Bins, LENGTH_BITS, Outbox, Queue},
    chain::{Beyond, Chain, HASHES, ends, hash},
    rope::RopeBuf,
    sort::BatchSorter,
};
use crate::{
    Error,
    format::require,
    kmer::dna::{canonical, reverse_complement},
    result::text::Text,
};

/// Four k-mers on each side.
const ENDS_AT_JUNCTION_MAX: usize = 8;
/// For FASTA, a unitig has keys for the links on its left, those on its right, and itself.
const KEYS_PER_UNITIG: u64 = 4;
const OWN_KEY: u64 = 2;

/// The key by which whole unitigs are ordered.
#[inline(always)]
pub fn unitig_key(record: &[u64]) -> u64 {
    let [left, right] = ends(record);
    hash(left.kmer().max(right.kmer()))
}

/// A whole unitig, with its ends in the order in which it is printed.
struct Unitig<'a> {
    number: u64,
    chain: Chain<'a>,
    /// Whether its middle bases are on the other strand.
    is_flipped: bool,
}

impl<'a> Unitig<'a> {
    #[inline(always)]
    fn read(number: u64, record: &'a [u64], k: u32, spare: &'a mut [u64; 1]) -> Self {
        let mut chain = Chain::read(record, k, spare);
        let is_flipped = chain.ends[1].kmer() > chain.ends[0].kmer();
        chain.ends = [chain.ends[usize::from(is_flipped)], chain.ends[usize::from(!is_flipped)]];
        Self { number, chain, is_flipped }
    }
}

/// The first word of a record of so many words, with a number in it.
fn head(number: u64, words: usize) -> u64 {
    number << LENGTH_BITS | words as u64
}

/// The strand on which a link leaves through this end, or enters through the other.
fn strand(end: u64) -> &'static str {
    if end % 2 == 1 { "+" } else { "-" }
}

/// BCALM divides in single precision, which decides how a tie such as 27.45 is rounded. A large sum would lose digits that way.
fn mean_count(sum: u128, kmers: u64) -> f64 {
    if sum < 1 << 20 { f64::from(sum as f32 / kmers as f32) } else { sum as f64 / kmers as f64 }
}

impl Assembly<'_> {
    pub fn print_gfa(&self, unitigs: &Bins, to: &mut dyn Write) -> Result<(), Error> {
        let linked_ends = self.bins(4 * unitigs.records(), HASHES);
        writeln!(to, "H\tVN:Z:1.0").map_err(Error::Output)?;
        self.pool.print("printing", with_first_numbers(unitigs), to, || {
            let mut linked_ends = linked_ends.outbox();
            let mut sorter = BatchSorter::default();
            let mut speller = RopeBuf::default();
            move |(mut number, queue), text: &mut Text| {
                sorter.in_order(queue, unitig_key, |record| {
                    let mut spare = [0];
                    let unitig = Unitig::read(number, record, self.geometry.k, &mut spare);
                    number += 1;
                    text.push("S\t").number(unitig.number).push("\t");
                    self.print_bases(&unitig, &mut speller, text)?;
                    text.push("\tLN:i:").number(self.length(&unitig));
                    text.push("\tKC:i:").number(unitig.chain.counts).push("\n");
                    self.send_ends(&unitig, &mut linked_ends)
                })?;
                Ok(linked_ends.flush().map_err(Fault::from)?)
            }
        })?;
        self.pool.print("linking", linked_ends.take_each().map(Ok), to, || {
            let mut sorter = BatchSorter::default();
            move |queue, text: &mut Text| {
                Ok(self.each_link(queue, &mut sorter, |from, into| {
                    // A link is found from both of its ends.
                    if from <= into {
                        text.push("L\t").number(from / 2).push("\t").push(strand(from));
                        text.push("\t").number(into / 2).push("\t").push(strand(into ^ 1));
                        text.push("\t").number(self.geometry.k - 1).push("M\n");
                    }
                    Ok(())
                })?)
            }
        })
    }

    pub fn print_fasta(&self, unitigs: &Bins, to: &mut dyn Write) -> Result<(), Error> {
        let by_number = self.with_links(unitigs)?;
        self.pool.print("printing", by_number.take_each().map(Ok), to, || {
            let mut sorter = BatchSorter::default();
            let mut speller = RopeBuf::default();
            let mut links = Vec::new();
            move |queue, text: &mut Text| {
                let key_of = |record: &[u64]| record[0] >> LENGTH_BITS;
                Ok(sorter.in_order(queue, key_of, |record| {
                    if key_of(record) % KEYS_PER_UNITIG != OWN_KEY {
                        links.push([key_of(record) % 2, record[1]]);
                        return Ok(());
                    }
                    let mut spare = [0];
                    let number = key_of(record) / KEYS_PER_UNITIG;
                    let unitig = Unitig::read(number, &record[1..], self.geometry.k, &mut spare);
                    links.sort_unstable();
                    self.print_header(&unitig, &links, text);
                    links.clear();
                    self.print_bases(&unitig, &mut speller, text)?;
                    text.push("\n");
                    Ok(())
                })?)
            }
        })
    }

    /// The unitigs and their links, by the unitigs' numbers. All keys of a unitig are in one bin.
    fn with_links(&self, unitigs: &Bins) -> Result<Bins<'_>, Error> {
        let count = unitigs.records();
        let bins = self.bin_count(unitigs.words() + 5 * count).min(count.max(1) as usize);
        let by_number = Bins::new(&self.store, bins, KEYS_PER_UNITIG * count);
        let linked_ends = self.bins(4 * count, HASHES);
        self.pool.run("numbering", with_first_numbers(unitigs), || {
            let mut linked_ends = linked_ends.outbox();
            let mut by_number = by_number.outbox();
            let mut sorter = BatchSorter::default();
            let mut numbered = Vec::new();
            move |(mut number, queue)| {
                sorter.in_order(queue, unitig_key, |record| {
                    self.send_ends(
                        &Unitig::read(number, record, self.geometry.k, &mut [0]),
                        &mut linked_ends,
                    )?;
                    let key = KEYS_PER_UNITIG * number + OWN_KEY;
                    number += 1;
                    numbered.clear();
                    numbered.push(head(key, 1 + record.len()));
                    numbered.extend(record);
                    by_number.push(key, &numbered)
                })?;
                Ok(linked_ends.flush().and_then(|()| by_number.flush()).map_err(Fault::from)?)
            }
        })?;
        self.pool.run("linking", linked_ends.take_each().map(Ok), || {
            let mut by_number = by_number.outbox();
            let mut sorter = BatchSorter::default();
            move |queue| {
                self.each_link(queue, &mut sorter, |from, into| {
                    let key = KEYS_PER_UNITIG * (from / 2) + from % 2;
                    by_number.push(key, &[head(key, 2), into])
                })?;
                Ok(by_number.flush().map_err(Fault::from)?)
            }
        })?;
        Ok(by_number)
    }

    #[inline(always)]
    fn send_ends(&self, unitig: &Unitig, to: &mut Outbox) -> io::Result<()> {
        for (number, end) in (2 * unitig.number..).zip(unitig.chain.ends) {
            if end.faces(Beyond::Links) {
                to.push(self.junction_key(end.junction()), &[head(number, 2), end.junction()])?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn junction_key(&self, junction: u64) -> u64 {
        hash(canonical(junction, self.geometry.k - 1))
    }

    /// Two ends are linked where what leaves one is, on the other strand, what leaves the other.
    fn each_link(
        &self,
        mut linked_ends: Queue,
        sorter: &mut BatchSorter,
        mut each: impl FnMut(u64, u64) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let mut meeting = Vec::new();
        while sorter.load(&mut linked_ends, |record| self.junction_key(record[1]))? {
            for arrivals in sorter.order.chunk_by(|a, b| a.0 == b.0) {
                require(arrivals.len() <= ENDS_AT_JUNCTION_MAX, "a k-mer is stored many times")?;
                let read = |&(_, at): &(u64, usize)| (sorter.batch[at] >> LENGTH_BITS, sorter.batch[at + 1]);
                meeting.clear();
                meeting.extend(arrivals.iter().map(read));
                meeting.sort_unstable_by_key(|&(end, _)| end);
                for &(from, junction) in &meeting {
                    let mirror = reverse_complement(junction, self.geometry.k - 1);
                    let mut linked = meeting.iter().filter(|&&(_, other)| other == mirror);
                    linked.try_for_each(|&(into, _)| each(from, into))?;
                }
            }
        }
        Ok(())
    }

    fn length(&self, unitig: &Unitig) -> u64 {
        unitig.chain.middles.length() + u64::from(self.geometry.k - 1)
    }

    fn print_header(&self, unitig: &Unitig, links: &[[u64; 2]], text: &mut Text) {
        let Chain { counts, middles, .. } = unitig.chain;
        text.push(">").number(unitig.number).push(" LN:i:").number(self.length(unitig));
        text.push(" KC:i:").number(counts);
        text.push(" km:f:").tenths(mean_count(counts, middles.length()));
        for &[from, into] in links {
            text.push(" L:").push(strand(from)).push(":").number(into / 2).push(":").push(strand(into ^ 1));
        }
        text.push("\n");
    }

    fn print_bases(&self, unitig: &Unitig, speller: &mut RopeBuf, text: &mut Text) -> io::Result<()> {
        let Chain { ends: [left, right], middles, .. } = unitig.chain;
        let k = self.geometry.k;
        text.bases(reverse_complement(left.kmer(), k), k / 2);
        speller.spell(middles, unitig.is_flipped, &self.store.disk, |word, count| {
            text.bases(word, count);
            Ok(())
        })?;
        text.bases(right.kmer() >> (k + 1), k / 2);
        Ok(())
    }
}

/// Each bin, with the number of its first unitig.
fn with_first_numbers<'a>(
    unitigs: &Bins<'a>,
) -> impl ExactSizeIterator<Item = Result<(u64, Queue<'a>), Error>> {
    let mut numbered = 0;
    unitigs.take_each().map(move |queue| {
        let first = numbered;
        numbered += queue.records();
        Ok((first, queue))
    })
}
