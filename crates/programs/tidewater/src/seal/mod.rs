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
//! **A joint seal** reads no table. It tallies a reducer's shards and their [`witness`]es, which hold the weak k-mers, against the
//! reads. `journal/joint-seal.md` has the argument. A [`packed`] witness holds the solid k-mers too, and the seal makes the shard from it.
//!
//! **The form.** Only one encoding of each multiset is accepted: the bytes that an honest task would write. [`form`]
//! checks the blocks. Everything that follows from them (spectra, degrees, hashes) is computed again, and compared.

mod batches;
mod distinct;
mod form;
mod limits;
mod links;
mod packed;
mod path_sorter;
mod repeats;
mod witness;

use std::{
    io::{self, BufRead},
    ops::Range,
};

use assay_commitment::{Piece, PieceTable};
use assay_dataflow::{PartContents, TaskId};
use assay_program::{Fault, Seal, Tallied, Tallier, Tally, TallyKey, Workspace};

use self::{
    batches::SuperKmerTallier, distinct::DistinctChecker, form::FormChecker, path_sorter::PathSorter,
    repeats::PartTallier, witness::WitnessChecker,
};
use crate::{
    Params, cpu,
    format::{
        block::{BlockReader, DecodedBlock, KmerClass},
        digest::Digest,
        frame::at_end,
        malformed,
        part::ReadChunk,
        require,
        sequence_sum::PartSum,
        shard::ShardHeader,
        spectrum::Spectrum,
        super_kmers,
    },
    job::{KmerJob, Witnesses},
    kmer::Geometry,
    plan::{GRAPH, SHUFFLE},
    stage::{
        count,
        graph::{DIGEST_PIECE, Digester, SHARD_PIECE, WITNESS_PIECE},
        linker::LinkRule,
    },
};

/// Each item of a tally has a kind, which for a k-mer is its bucket. Lines of the spectrum get a kind that no bucket
/// has.
const SPECTRUM_KIND: u64 = u64::MAX;

impl Seal for KmerJob {
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault> {
        Ok(self.examine_part(key, part)?.0)
    }

    fn contents_of(&self, part: &Piece) -> Result<Option<PartContents>, Fault> {
        let (mut reader, mut chunk, mut seen) = (part.reader(), ReadChunk::default(), PartSum::default());
        while chunk.read_whole(&mut reader, self.packing)? {
            seen.add(&chunk)?;
        }
        Ok(Some(seen.finish(part)))
    }

    fn examine_part(
        &self,
        key: &TallyKey,
        part: &Piece,
    ) -> Result<(Vec<Tally>, Option<PartContents>), Fault> {
        let mut seen = PartSum::default();
        let mut tallier = PartTallier::new(key, self, part);
        count::scan(
            self,
            part,
            |chunk| seen.add(chunk),
            #[inline(always)]
            |super_kmer, weight| {
                tallier.add(super_kmer, weight);
                Ok(())
            },
        )?;
        Ok((tallier.finish(), Some(seen.finish(part))))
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
            SHUFFLE if self.witnesses() == Witnesses::OfGraphTasks => {
                limits::joint_bytes_max(self, task.index, expected.bits())
            }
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
        match (task.stage, self.witnesses()) {
            (SHUFFLE, Witnesses::OfReducers) => self.tally_table(key, task.index, output),
            (GRAPH, Witnesses::OfReducers) => self.tally_shard(key, task.index, output, workspace),
            _ => Err(malformed("this stage has no seal of its own")),
        }
    }

    fn tally_jointly(
        &self,
        key: &TallyKey,
        task: TaskId,
        outputs: &mut [Piece],
        workspace: &Workspace,
    ) -> Result<Tally, Fault> {
        let is_joint = task.stage == SHUFFLE && self.witnesses() == Witnesses::OfGraphTasks;
        require(is_joint, "this stage has no joint seal")?;
        let (members, pieces) =
            (self.pipeline.consumers(task), self.pipeline.pieces(TaskId::new(GRAPH, 0)) as usize);
        require(outputs.len() == members.len() * pieces, "it has the wrong number of pieces")?;
        let (mut tallier, mut distinct) = (Tallier::new(key, 1), DistinctChecker::new());
        let (mut weak_left, mut sorter) = (self.kmers_max(), None);
        for (member, output) in members.zip(outputs.chunks_mut(pieces)) {
            if self
                .pipeline
                .restored_piece(member, &PieceTable(output.iter().map(Piece::name).collect()))
                .is_some()
            {
                let sorter = sorter.get_or_insert_with(|| PathSorter::new(self.params, workspace));
                packed::tally_and_restore(self, member.index, output, &mut tallier, sorter, workspace)?;
                continue;
            }
            let (buckets, mut spectrum) = (self.graph_buckets(member.index), Spectrum::default());
            let weak = output[WITNESS_PIECE as usize].reader();
            let weak = BlockReader::new(weak, buckets, self.params, KmerClass::Weak)?;
            let mut witness = WitnessChecker::new(self.geometry, weak, &mut distinct, &mut weak_left);
            let mut count = |block: &DecodedBlock| {
                tally_block(&mut tallier, 0, block);
                add_to_spectrum(&mut spectrum, block)
            };
            let each = |solid: &DecodedBlock| {
                count(solid)?;
                witness.check_beside(solid, &mut count)
            };
            let derived = self.check_own_shard(member.index, output, workspace, each)?;
            witness.finish(count)?;
            check_digest(output, &Digest { spectrum, ..derived }.encode())?;
        }
        Ok(tallier.finish()[0])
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
                add_to_spectrum(&mut spectrum, block)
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
        let mut tallier = Tallier::new(key, 1);
        let mut derived = self.check_own_shard(index, output, workspace, |block| {
            tally_block(&mut tallier, 0, block);
            Ok(())
        })?;
        derived.spectrum.absorb(&mut output[DIGEST_PIECE as usize].reader())?;
        tally_spectrum(&mut tallier, 0, &derived.spectrum);
        check_digest(output, &derived.encode())?;
        Ok(Tallied { tally: tallier.finish()[0], implied: Vec::new() })
    }

    /// Checks the header and the form of a graph task's shard.
    fn check_own_shard(
        &self,
        index: u32,
        output: &[Piece],
        workspace: &Workspace,
        each: impl FnMut(&DecodedBlock) -> Result<(), Fault>,
    ) -> Result<Digest, Fault> {
        let mut shard = output[SHARD_PIECE as usize].reader();
        let ShardHeader { params, buckets } = ShardHeader::read(&mut shard)?;
        require(
            params == self.params.in_result() && buckets == self.graph_buckets(index),
            "it is another task's shard",
        )?;
        check_shard(shard, params, buckets, self.kmers_max(), workspace, each)
    }
}

fn check_digest(output: &[Piece], derived: &[u8]) -> Result<(), Fault> {
    let is_right = holds_exactly(output[DIGEST_PIECE as usize].reader(), derived)?;
    require(is_right, "its digest is not that of its shard")
}

/// Checks the form of what follows a shard's header, and returns its digest, less the spectrum.
pub fn check_shard(
    blocks: impl BufRead,
    params: Params,
    buckets: Range<u32>,
    kmers_max: u64,
    workspace: &Workspace,
    mut each: impl FnMut(&DecodedBlock) -> Result<(), Fault>,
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
            each(block)?;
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

fn add_to_spectrum(spectrum: &mut Spectrum, block: &DecodedBlock) -> Result<(), Fault> {
    cpu::fastest(
        #[inline(always)]
        || spectrum.add_all(&block.kmers, &block.paths.counts),
    )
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
