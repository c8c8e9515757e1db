//! Proves tables and shards, without the inputs that they were made from.
//!
//! **What is conserved.** An item is a bucket and one copy of a k-mer in it: its place, its bases, and which of its
//! junctions the bucket holds. Its weight is the count. The reads imply these items for each reducer, so a k-mer in
//! the wrong bucket, or with one copy missing, breaks a seal like any other miscount. A table implies its solid
//! items for each graph task, and an item for each line of the spectrum that passes through.
//!
//! **The form.** An output is decoded, and what it holds is written out again as an honest task would write it.
//! The bytes must be the same. So a multiset has exactly one encoding that passes, and everything derived from it
//! (spectra, degrees, hashes) is checked too, with no list of rules to get wrong.

use std::io::BufRead;

use assay_commit::{Piece, PieceReader};
use assay_dataflow::TaskId;
use assay_kernel::{Fault, Room, Seal, Sink, Tallied, Tallier, Tally, TallyKey};

use crate::{
    cpu,
    format::{
        block::{BlockReader, Class, Decoded},
        frame::at_end,
        malformed, require, segments,
        shard::Header,
        spectrum::Spectrum,
    },
    job::Job,
    kmer::Segment,
    plan::{GRAPH, SHUFFLE},
    stage::{
        count,
        graph::{DIGEST_PIECE, SHARD_PIECE, Shard},
        shuffle::{self, Content, Table},
    },
};

pub const NOT_CANONICAL: &str = "it is not in canonical form";

/// The kind of a k-mer's item is its bucket. This is no bucket.
const SPECTRUM_KIND: u64 = u64::MAX;

impl Seal for Job {
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault> {
        let mut tallier = Tallier::new(key, self.reducers() as usize);
        count::scan(
            part,
            self.geometry,
            #[inline(always)]
            |segment, weight| {
                self.tally_segment(&mut tallier, self.reducer_of(segment.bucket), segment, weight);
                Ok(())
            },
        )?;
        Ok(tallier.finish())
    }

    fn tally_input(&self, key: &TallyKey, task: TaskId, piece: &Piece) -> Result<Tally, Fault> {
        let mut tallier = Tallier::new(key, 1);
        segments::read(piece, self.reducer_buckets(task.index), self.geometry, |segment, weight| {
            self.tally_segment(&mut tallier, 0, segment, weight);
            Ok(())
        })?;
        Ok(tallier.finish()[0])
    }

    fn tally_output(
        &self,
        key: &TallyKey,
        task: TaskId,
        output: &[Piece],
        room: &Room,
    ) -> Result<Tallied, Fault> {
        require(output.len() == self.pipeline.pieces(task) as usize, "it has the wrong number of pieces")?;
        let mut again = Comparison(output.iter().map(Piece::reader).collect());
        let tallied = match task.stage {
            SHUFFLE => self.tally_table(key, task.index, output, &mut again, room)?,
            GRAPH => self.tally_shard(key, task.index, output, &mut again, room)?,
            _ => return Err(malformed("this stage has no seal")),
        };
        again.finish()?;
        Ok(tallied)
    }
}

impl Job {
    fn tally_table(
        &self,
        key: &TallyKey,
        reducer: u32,
        output: &[Piece],
        again: &mut dyn Sink,
        room: &Room,
    ) -> Result<Tallied, Fault> {
        // An account for the k-mers of each piece, and then one for the spectrum of each but the witness.
        let mut tallier = Tallier::new(key, 2 * output.len() - 1);
        let mut table = Table::start(self, reducer, again, room);
        shuffle::read(self, reducer, output, |piece, content| match content {
            Content::Block(block) => {
                tally_block(&mut tallier, piece, block);
                table.add_block(block.bucket, &block.kmers)
            }
            Content::Spectrum(spectrum) => {
                tally_spectrum(&mut tallier, output.len() as u32 + piece, spectrum);
                Ok(())
            }
        })?;
        table.finish()?.finish()?;
        let accounts = tallier.finish();
        let (kmers, spectra) = accounts.split_at(output.len());
        let implied = kmers.iter().zip(spectra).map(|(&kmers, &spectrum)| kmers + spectrum).collect();
        Ok(Tallied { tally: kmers.iter().copied().sum(), implied })
    }

    fn tally_shard(
        &self,
        key: &TallyKey,
        index: u32,
        output: &[Piece],
        again: &mut dyn Sink,
        room: &Room,
    ) -> Result<Tallied, Fault> {
        let mut tallier = Tallier::new(key, 1);
        let mut shard = Shard::start(self.params, self.graph_buckets(index), self.kmers_max(), again, room)?;
        let mut source = output[SHARD_PIECE as usize].reader();
        Header::read(&mut source)?;
        let mut blocks = BlockReader::new(source, self.graph_buckets(index), self.params, Class::Solid)?;
        while let Some(block) = blocks.next(None)? {
            tally_block(&mut tallier, 0, block);
            shard.add_block(block.bucket, &block.kmers)?;
        }
        let mut spectrum = Spectrum::default();
        spectrum.absorb(&mut output[DIGEST_PIECE as usize].reader())?;
        tally_spectrum(&mut tallier, 0, &spectrum);
        shard.finish()?.finish(spectrum)?;
        Ok(Tallied { tally: tallier.finish()[0], implied: Vec::new() })
    }

    #[inline(always)]
    fn tally_segment(&self, tallier: &mut Tallier, account: u32, segment: Segment, weight: u64) {
        let kmers = segment.spread(self.geometry);
        tallier.add_first(account, segment.bucket.into(), kmers, segment.len() as usize, weight);
    }
}

fn tally_block(tallier: &mut Tallier, account: u32, Decoded { bucket, kmers, .. }: &Decoded) {
    cpu::fastest(
        #[inline(always)]
        || tallier.add_each(account, (*bucket).into(), &kmers.kmers, &kmers.counts),
    );
}

fn tally_spectrum(tallier: &mut Tallier, account: u32, spectrum: &Spectrum) {
    spectrum.lines().for_each(|(count, halves)| tallier.add(account, SPECTRUM_KIND, count, halves));
}

/// A sink that accepts only the bytes of some existing pieces.
struct Comparison(Vec<PieceReader>);

impl Comparison {
    fn finish(mut self) -> Result<(), Fault> {
        self.0.iter_mut().try_for_each(|piece| require(at_end(piece)?, NOT_CANONICAL))
    }
}

impl Sink for Comparison {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        expect(&mut self.0[piece as usize], bytes)
    }
}

/// Reads past `bytes`, which must be what comes next.
pub fn expect(source: &mut impl BufRead, mut bytes: &[u8]) -> Result<(), Fault> {
    while !bytes.is_empty() {
        let available = source.fill_buf()?;
        let length = available.len().min(bytes.len());
        require(length > 0 && available[..length] == bytes[..length], NOT_CANONICAL)?;
        source.consume(length);
        bytes = &bytes[length..];
    }
    Ok(())
}
