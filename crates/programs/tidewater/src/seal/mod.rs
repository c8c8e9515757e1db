//! The notaries' checks that prove a table or a shard right, without the inputs that it was made from.
//!
//! An output is right if it has the right tally and the canonical form. `journal/kmer-seals.md` has the argument.
//!
//! **The tally** is a keyed multiset hash. Its items are the copies of k-mers, each with its bucket, its place, its
//! bases and its foreign sides, and weighted by its count. A notary tallies the reads for each reducer as they are
//! uploaded, so a k-mer that is miscounted, in the wrong bucket or missing a copy changes a table's tally. In the same
//! way, a proven table gives the tally that each of its graph tasks must have: its solid k-mers, and the lines of its
//! spectrum.
//!
//! **The form.** Only one encoding of each multiset is accepted: the bytes that an honest task would write. [`form`]
//! checks the blocks. Everything that follows from them (spectra, degrees, hashes) is computed again, and compared.

mod batches;
mod form;
mod limits;
mod links;

use std::{
    io::{self, BufRead},
    ops::Range,
};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{Fault, Seal, Tallied, Tallier, Tally, TallyKey, Workspace};

use self::{batches::SuperKmerTallier, form::FormChecker};
use crate::{
    Params, cpu,
    format::{
        block::{BlockReader, DecodedBlock, KmerClass},
        digest::Digest,
        frame::at_end,
        malformed, require,
        shard::ShardHeader,
        spectrum::Spectrum,
        super_kmers,
    },
    job::KmerJob,
    kmer::Geometry,
    plan::{GRAPH, SHUFFLE},
    stage::{
        count,
        graph::{DIGEST_PIECE, Digester, SHARD_PIECE},
        linker::LinkRule,
    },
};

/// Each item of a tally has a kind, which for a k-mer is its bucket. Lines of the spectrum get a kind that no bucket
/// has.
const SPECTRUM_KIND: u64 = u64::MAX;

impl Seal for KmerJob {
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault> {
        let (reducers, geometry) = (self.reducers(), self.geometry);
        let mut tallier = SuperKmerTallier::new(key, reducers, geometry);
        count::scan(
            self,
            part,
            #[inline(always)]
            |super_kmer, weight| {
                tallier.add(super_kmer, weight);
                Ok(())
            },
        )?;
        Ok(tallier.finish())
    }

    /// A reducer has a range of buckets, and the ranges of `n` reducers are unions of those of `n * m`.
    fn tallies_nest(&self) -> bool {
        true
    }

    fn tally_input(&self, key: &TallyKey, task: TaskId, piece: &Piece) -> Result<Tally, Fault> {
        let mut tallier = SuperKmerTallier::new(key, 1, self.geometry);
        let each = |super_kmer, weight| tallier.add(super_kmer, weight);
        super_kmers::read_canonical(piece, self.reducer_buckets(task.index), self.geometry, each)?;
        Ok(tallier.finish()[0])
    }

    fn input_bytes_max(&self, task: TaskId, implied: Tally) -> u64 {
        limits::piece_bytes_max(self, task.index, implied.bits())
    }

    fn output_bytes_max(&self, task: TaskId, expected: Tally) -> u64 {
        match task.stage {
            SHUFFLE => limits::table_bytes_max(self, task.index, expected.bits()),
            _ => limits::shard_bytes_max(expected.bits()),
        }
    }

    fn tally_output(
        &self,
        key: &TallyKey,
        task: TaskId,
        output: &[Piece],
        workspace: &Workspace,
    ) -> Result<Tallied, Fault> {
        require(output.len() == self.pipeline.pieces(task) as usize, "it has the wrong number of pieces")?;
        match task.stage {
            SHUFFLE => self.tally_table(key, task.index, output),
            GRAPH => self.tally_shard(key, task.index, output, workspace),
            _ => Err(malformed("this stage has no seal")),
        }
    }
}

impl KmerJob {
    fn tally_table(&self, key: &TallyKey, reducer: u32, output: &[Piece]) -> Result<Tallied, Fault> {
        let (witness, pieces) = output.split_last().expect("a table has a witness");
        // An account for the k-mers of each piece, and then one for the spectrum of each but the witness.
        let mut tallier = Tallier::new(key, output.len() + pieces.len());
        let mut form = FormChecker::new(self.geometry, LinkRule::Heaviest, self.kmers_max());
        let mut weak =
            BlockReader::new(witness.reader(), self.reducer_buckets(reducer), self.params, KmerClass::Weak)?;
        for ((index, piece), buckets) in (0..).zip(pieces).zip(self.table_pieces(reducer)) {
            let mut solid = BlockReader::new(piece.reader(), buckets.clone(), self.params, KmerClass::Solid)?;
            let mut spectrum = Spectrum::default();
            form.check(&mut solid, &mut weak, buckets.end, |class, block, _| {
                tally_block(
                    &mut tallier,
                    if class == KmerClass::Solid { index } else { pieces.len() as u32 },
                    block,
                );
                cpu::fastest(
                    #[inline(always)]
                    || spectrum.add_all(&block.kmers, &block.paths.counts),
                )
            })?;
            let mut trailer = Vec::new();
            spectrum.encode(&mut trailer);
            require(holds_exactly(solid.rest()?, &trailer)?, "its spectrum is not that of its k-mers")?;
            tally_spectrum(&mut tallier, output.len() as u32 + index, &spectrum);
        }
        weak.finish()?;
        let accounts = tallier.finish();
        let (kmers, spectra) = accounts.split_at(output.len());
        let implied = (kmers.iter().zip(spectra).zip(pieces))
            .map(|((&kmers, &spectrum), piece)| (kmers + spectrum).with_bits(8 * piece.name().bytes))
            .collect();
        Ok(Tallied { tally: kmers.iter().copied().sum(), implied })
    }

    fn tally_shard(
        &self,
        key: &TallyKey,
        index: u32,
        output: &[Piece],
        workspace: &Workspace,
    ) -> Result<Tallied, Fault> {
        let (mut shard, digest) = (output[SHARD_PIECE as usize].reader(), &output[DIGEST_PIECE as usize]);
        let ShardHeader { params, buckets } = ShardHeader::read(&mut shard)?;
        require(
            params == self.params.in_result() && buckets == self.graph_buckets(index),
            "it is another task's shard",
        )?;
        let mut tallier = Tallier::new(key, 1);
        let each = |block: &DecodedBlock| tally_block(&mut tallier, 0, block);
        let mut derived = check_shard(shard, params, buckets, self.kmers_max(), workspace, each)?;
        derived.spectrum.absorb(&mut digest.reader())?;
        tally_spectrum(&mut tallier, 0, &derived.spectrum);
        require(holds_exactly(digest.reader(), &derived.encode())?, "its digest is not that of its shard")?;
        Ok(Tallied { tally: tallier.finish()[0], implied: Vec::new() })
    }
}

/// Checks the form of what follows a shard's header, and returns its digest, less the spectrum.
pub fn check_shard(
    blocks: impl BufRead,
    params: Params,
    buckets: Range<u32>,
    kmers_max: u64,
    workspace: &Workspace,
    mut each: impl FnMut(&DecodedBlock),
) -> Result<Digest, Fault> {
    let geometry = Geometry::new(params.k);
    let mut solid = BlockReader::new(blocks, buckets.clone(), params, KmerClass::Solid)?;
    let mut no_weak = BlockReader::new(io::empty(), buckets.clone(), params, KmerClass::Weak)?;
    let mut digester = Digester::new(geometry, buckets.clone(), workspace);
    FormChecker::new(geometry, LinkRule::Unbranched, kmers_max).check(
        &mut solid,
        &mut no_weak,
        buckets.end,
        |_, block, payload| {
            each(block);
            digester.add_block(block.bucket, &block.paths, payload)
        },
    )?;
    solid.finish()?;
    digester.finish()
}

fn tally_block(tallier: &mut Tallier, account: u32, block: &DecodedBlock) {
    cpu::fastest(
        #[inline(always)]
        || tallier.add_each(account, block.bucket.into(), &block.kmers, &block.paths.counts),
    );
}

fn tally_spectrum(tallier: &mut Tallier, account: u32, spectrum: &Spectrum) {
    let (counts, halves): (Vec<_>, Vec<_>) = spectrum.lines().unzip();
    tallier.add_each(account, SPECTRUM_KIND, &counts, &halves);
}

/// Whether `source` holds these bytes, and no more.
fn holds_exactly(mut source: impl BufRead, mut bytes: &[u8]) -> Result<bool, Fault> {
    while !bytes.is_empty() {
        let available = source.fill_buf()?;
        let length = available.len().min(bytes.len());
        if length == 0 || available[..length] != bytes[..length] {
            return Ok(false);
        }
        source.consume(length);
        bytes = &bytes[length..];
    }
    at_end(&mut source)
}
