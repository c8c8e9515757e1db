//! Well-formed lies: outputs that pass every check of form, and spoil the result unless a seal or an audit stops them.

use assay_commitment::{Hash, Piece};
use assay_dataflow::{Pipeline, TaskId};
use assay_program::{Fault, Workspace};

use super::reads::Random;
use crate::{
    format::{
        add,
        block::{BlockReader, BlockWriter, DecodedBlock, KmerClass},
        digest::Digest,
        frame::FrameWriter,
        malformed,
        packed::{BLOCK_KMERS, FamilyChooser, PackedReader, PackedWriter},
        require,
        shard::ShardHeader,
        spectrum::Spectrum,
        super_kmers::{self, SuperKmerWriter},
    },
    job::{KmerJob, Witnesses},
    kmer::{Kmer, Paths, SuperKmer},
    plan::{COUNT, GRAPH, SHUFFLE},
    result::local_workspace,
    stage::{
        counter::KmerCounter,
        graph::{DIGEST_PIECE, PACKED_PIECE, SHARD_PIECE, ShardWriter, WITNESS_PIECE},
        packed_witness,
        slicer::{Slicer, slice_order},
        summarize::{ROOT_PIECE, SPECTRUM_PIECE},
        table::{SliceEncoder, TableWriter},
        witness::WitnessWriter,
    },
};

/// A way to falsify an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// One count is too high by one. An output with no k-mers gains one.
    ChangeOne,
    /// One count is moved from a k-mer to another, so that totals hold. With too few k-mers, it is `ChangeOne`.
    MoveOne,
    /// `ChangeOne` in exactly this many of a mapper's pieces. In later stages, in one.
    InPieces(u32),
    /// `ChangeOne` in every piece of a mapper's. In later stages, in one.
    InEveryPiece,
    /// A mapper's true k-mers, with one super-k-mer of every piece split in two. A graph task's true shard, with each k-mer
    /// of its witness as a path of its own. Elsewhere, `ChangeOne`.
    Respell,
    /// A mapper's true k-mers, each as a super-k-mer of its own. In later stages, the truth and this many invented
    /// k-mers.
    Pad(usize),
    /// Where one seal checks a table's shards: a solid k-mer is also given as a weak one, so that the tally holds. Elsewhere,
    /// `ChangeOne`.
    SplitCount,
}

impl Lie {
    /// About 7 MB of a table.
    pub const PADDING_KMERS: usize = 1 << 20;
}

/// A false output for `task`. The same seed gives the same lie, so that colluders can agree. `None` if `honest`
/// is not an output of that task, or has fewer pieces than the lie needs.
///
/// With an odd seed a graph task packs its witness, if the job allows that, even where an honest one would not.
pub fn forge(
    pipeline: &Pipeline,
    task: TaskId,
    honest: &[Piece],
    seed: u64,
    lie: Lie,
) -> Option<Vec<Vec<u8>>> {
    let mut job = KmerJob::new(pipeline).ok().filter(|_| honest.len() == pipeline.pieces(task) as usize)?;
    // A lie may have more k-mers than the input.
    job.pipeline.stages[usize::from(SHUFFLE)].output_bytes_max = u64::MAX;
    let mut forger = Forger { job: &job, random: Random(seed), lie };
    let packs = task.stage == GRAPH && job.may_pack() && (seed % 2 == 1 || is_packed(honest));
    match task.stage {
        GRAPH if lie == Lie::Respell && packs => DecodedOutput::of(&job, task, honest).and_then(|contents| {
            let output = with_packed_kmers(&job, task.index, honest, contents.kmers.chunks(BLOCK_KMERS))?;
            require(output != copies(honest)?, "it has nothing to respell").map(|()| output)
        }),
        COUNT => forger.pieces(honest),
        GRAPH if lie == Lie::Respell && job.witnesses() == Witnesses::OfGraphTasks => {
            respell_witness(&job, task.index, honest)
        }
        SHUFFLE | GRAPH => DecodedOutput::of(&job, task, honest).and_then(|mut contents| {
            forger.miscount(&mut contents.kmers, task);
            DecodedOutput { is_packed: packs, ..contents }.encode(&job, task)
        }),
        _ if job.is_last(task) => forger.summary(honest),
        _ => forger.digest(task, &honest[0]),
    }
    .ok()
}

/// Decodes a table or a shard, and writes its k-mers again as an honest task would. An output is canonical exactly if
/// this gives the same bytes, so this is the reference against which the seal's faster check is tested.
pub fn rewrite(pipeline: &Pipeline, task: TaskId, output: &[Piece]) -> Option<Vec<Vec<u8>>> {
    let job = KmerJob::new(pipeline).ok().filter(|_| output.len() == pipeline.pieces(task) as usize)?;
    DecodedOutput::of(&job, task, output).and_then(|contents| contents.encode(&job, task)).ok()
}

/// A graph task's output with its witness packed, as it would be if its buckets were large.
pub fn repack(pipeline: &Pipeline, task: TaskId, output: &[Piece]) -> Option<Vec<Vec<u8>>> {
    let job = KmerJob::new(pipeline).ok().filter(|job| job.may_pack() && task.stage == GRAPH)?;
    DecodedOutput { is_packed: true, ..DecodedOutput::of(&job, task, output).ok()? }.encode(&job, task).ok()
}

fn is_packed(output: &[Piece]) -> bool {
    output.get(PACKED_PIECE as usize).is_some_and(|piece| piece.name().bytes > 0)
}

/// The same digest and shard, with a packed witness that has each of these k-mers as a path. Each list is a block for each of its buckets.
pub(crate) fn with_packed_kmers<'a>(
    job: &KmerJob,
    index: u32,
    output: &[Piece],
    lists: impl Iterator<Item = &'a [(u32, Kmer, u64)]>,
) -> Result<Vec<Vec<u8>>, Fault> {
    let (mut writer, mut frames) =
        (PackedWriter::new(job.geometry), FrameWriter::new(job.graph_buckets(index).start));
    let (mut families, mut packed) = (FamilyChooser::default(), Vec::new());
    for kmers in lists.flat_map(|list| list.chunk_by(|one, next| one.0 == next.0)) {
        let (paths, counts) = kmers.iter().map(|&(bucket, kmer, count)| (alone(bucket, kmer), count)).unzip();
        let block = Paths { paths, counts, is_cut: false };
        packed.extend(frames.frame(kmers[0].0, writer.encode(&block, families.choose(&block, job.geometry))));
    }
    Ok([copies(&output[..WITNESS_PIECE as usize])?, vec![Vec::new(), packed]].concat())
}

/// Makes one lie about one job.
struct Forger<'a> {
    job: &'a KmerJob,
    random: Random,
    lie: Lie,
}

impl Forger<'_> {
    fn pieces(&mut self, honest: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
        let lies = match self.lie {
            Lie::ChangeOne | Lie::MoveOne | Lie::SplitCount => 1,
            Lie::InPieces(pieces) => pieces as usize,
            Lie::InEveryPiece | Lie::Respell | Lie::Pad(_) => honest.len(),
        };
        let mut reducers: Vec<usize> = (0..honest.len()).collect();
        reducers
            .sort_by_cached_key(|&reducer| (honest[reducer].name().bytes == 0, self.random.below(u64::MAX)));
        let mut output = copies(honest)?;
        for &reducer in reducers.get(..lies).ok_or_else(|| malformed("too few pieces"))? {
            output[reducer] = self.piece(reducer as u32, &honest[reducer])?;
        }
        Ok(output)
    }

    fn piece(&mut self, reducer: u32, honest: &Piece) -> Result<Vec<u8>, Fault> {
        let (geometry, buckets) = (self.job.geometry, self.job.reducer_buckets(reducer));
        let mut all = Vec::new();
        super_kmers::read(honest, buckets.clone(), geometry, |super_kmer, weight| {
            all.push((super_kmer, weight));
            Ok(())
        })?;
        if let Lie::Pad(_) = self.lie {
            let singly = |(super_kmer, weight): (SuperKmer, u64)| {
                super_kmer.kmers(geometry).map(move |kmer| (alone(super_kmer.bucket, kmer), weight))
            };
            all = all.into_iter().flat_map(singly).collect();
        } else if self.lie == Lie::Respell {
            if let Some(at) = self.pick(&all, |(super_kmer, _)| super_kmer.more > 0) {
                let (whole @ SuperKmer { bucket, more, .. }, weight) = all[at];
                let [second, last] = [1, more].map(|index| whole.kmer(index, geometry));
                all[at].0 = SuperKmer::between(bucket, second, last, geometry);
                all.push((alone(bucket, whole.first()), weight));
            }
        } else if let Some(at) = self.pick(&all, |(super_kmer, _)| super_kmer.len() >= 4) {
            // One sighting of the super-k-mer is taken apart. Its inner k-mers have no other copy to disagree with.
            let super_kmer = all[at].0;
            all[at].1 -= 1;
            let moved = u64::from(self.lie == Lie::MoveOne);
            let weights = [1, 2, 1 - moved].into_iter().chain(std::iter::repeat(1));
            all.extend(super_kmer.kmers(geometry).map(|kmer| alone(super_kmer.bucket, kmer)).zip(weights));
        } else {
            all.push((alone(buckets.start, invented()), 1));
        }
        all.retain(|&(_, weight)| weight > 0);
        all.sort_by_key(|(super_kmer, _)| super_kmer.sort_key(geometry));
        let (mut writer, mut output) = (SuperKmerWriter::new(geometry, 0, buckets.start), vec![Vec::new()]);
        all.into_iter().try_for_each(|(super_kmer, weight)| writer.push(super_kmer, weight, &mut output))?;
        writer.flush(&mut output)?;
        Ok(output.remove(0))
    }

    /// Alters only solid k-mers, whose counts are in the graph: two weak ones could trade places in the spectrum
    /// unseen.
    fn miscount(&mut self, kmers: &mut Vec<(u32, Kmer, u64)>, task: TaskId) {
        let min_count = self.job.params.min_count;
        let is_whole_and_solid =
            |&(_, kmer, count): &(u32, Kmer, u64)| kmer.halves() == 2 && count >= min_count;
        let buckets = match task.stage {
            SHUFFLE => self.job.reducer_buckets(task.index),
            _ => self.job.graph_buckets(task.index),
        };
        if let Lie::Pad(padding) = self.lie {
            let windows = 1 << (2 * self.job.geometry.flank);
            return kmers.extend((0..padding).map(|_| {
                let bucket = buckets.start + self.random.below(buckets.len() as u64) as u32;
                (bucket, Kmer::new(1, self.random.below(windows), [false; 2]), min_count)
            }));
        }
        let Some(gainer) = self.pick(kmers, is_whole_and_solid) else {
            return kmers.insert(0, (buckets.start, invented(), min_count));
        };
        let can_split = |it: &(u32, Kmer, u64)| is_whole_and_solid(it) && it.2 > min_count && min_count > 1;
        if self.lie == Lie::SplitCount
            && self.job.witnesses() == Witnesses::OfGraphTasks
            && let Some(at) = self.pick(kmers, can_split)
        {
            kmers[at].2 -= 1;
            return kmers.push((kmers[at].0, kmers[at].1, 1));
        }
        let gained = kmers[gainer];
        let can_spare =
            |other: &(u32, Kmer, u64)| *other != gained && is_whole_and_solid(other) && other.2 > min_count;
        if let Some(loser) = self.pick(kmers, can_spare).filter(|_| self.lie == Lie::MoveOne) {
            kmers[loser].2 -= 1;
        }
        kmers[gainer].2 += 1;
    }

    fn digest(&mut self, task: TaskId, honest: &Piece) -> Result<Vec<Vec<u8>>, Fault> {
        let mut digest = Digest::new(self.job.digest_buckets(task));
        digest.absorb(honest.reader())?;
        let moved = u64::from(self.lie == Lie::MoveOne).min(digest.degrees[1][1]);
        digest.degrees[1][1] -= moved;
        digest.degrees[self.random.below(5) as usize][2] += 1;
        Ok(vec![digest.encode()])
    }

    /// The output does not hold the graph's hash, so the root is merely made to differ.
    fn summary(&mut self, honest: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
        let mut output = copies(honest)?;
        let text = String::from_utf8_lossy(&output[SPECTRUM_PIECE as usize]);
        let mut numbers: Vec<u64> = text.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        match &mut numbers[..] {
            [_, loser @ (2..), _, gainer, ..] if self.lie == Lie::MoveOne => {
                (*loser, *gainer) = (*loser - 1, *gainer + 1)
            }
            [_, gainer, ..] => *gainer += 1,
            _ => numbers = vec![1, 1],
        }
        let lines = numbers.as_chunks().0.iter().map(|[count, kmers]| format!("{count} {kmers}\n"));
        output[SPECTRUM_PIECE as usize] = lines.collect::<String>().into();
        output[ROOT_PIECE as usize] = Hash::of(&output.concat()).0.into();
        Ok(output)
    }

    fn pick<T>(&mut self, among: &[T], suits: impl Fn(&T) -> bool) -> Option<usize> {
        let start = self.random.below(among.len() as u64) as usize;
        (start..among.len()).chain(0..start).find(|&at| suits(&among[at]))
    }
}

/// What a table or a shard holds, laid open for editing.
#[derive(Clone, Default)]
pub(crate) struct DecodedOutput {
    /// Bucket, k-mer and count.
    pub kmers: Vec<(u32, Kmer, u64)>,
    /// The spectrum that a graph task passes on. It follows from the k-mers if the weak ones are among them.
    pub spectrum: Spectrum,
    /// Whether a graph task's witness is packed, even if an honest one's would not be.
    pub is_packed: bool,
}

impl DecodedOutput {
    pub fn of(job: &KmerJob, task: TaskId, output: &[Piece]) -> Result<Self, Fault> {
        let mut contents = Self { is_packed: task.stage == GRAPH && is_packed(output), ..Self::default() };
        if contents.is_packed {
            let (packed, geometry) = (output[PACKED_PIECE as usize].reader(), job.geometry);
            let mut blocks = PackedReader::new(packed, job.graph_buckets(task.index), geometry);
            while let Some(block) = blocks.next()? {
                let kmers =
                    block.paths.iter().flat_map(|path| path.kmers(geometry).map(|kmer| (path.bucket, kmer)));
                contents
                    .kmers
                    .extend(kmers.zip(&block.counts).map(|((bucket, kmer), &count)| (bucket, kmer, count)));
            }
            return Ok(contents);
        }
        let mut keep = |block: &DecodedBlock| {
            contents.kmers.extend(block.iter().map(|(kmer, count)| (block.bucket, kmer, count)));
        };
        if job.witnesses() == Witnesses::OfGraphTasks {
            match task.stage {
                SHUFFLE => read_pairs(job, task.index, output, keep)?,
                _ => read_with_witness(job, task.index, output, |_, block| keep(block))?,
            }
        } else if task.stage == SHUFFLE {
            read_table(job, task.index, output, keep)?;
        } else {
            let mut shard = output[SHARD_PIECE as usize].reader();
            ShardHeader::read(&mut shard)?;
            let buckets = job.graph_buckets(task.index);
            let mut blocks = BlockReader::new(shard, buckets, job.params, KmerClass::Solid)?;
            while let Some(block) = blocks.next(&[])? {
                keep(block);
            }
            contents.spectrum.absorb(&mut output[DIGEST_PIECE as usize].reader())?;
        }
        Ok(contents)
    }

    /// Writes it in canonical form, with spectra, degrees and hashes to match.
    pub fn encode(mut self, job: &KmerJob, task: TaskId) -> Result<Vec<Vec<u8>>, Fault> {
        // In place: a table of a terabyte's job, laid open, is already most of a worker's memory.
        self.kmers.sort_unstable_by_key(|&(bucket, kmer, _)| (bucket, slice_order(kmer, job.geometry)));
        let (mut output, room) =
            (vec![Vec::new(); job.pipeline.pieces(task) as usize], local_workspace(&std::env::temp_dir()));
        if job.witnesses() == Witnesses::OfGraphTasks {
            self.encode_unmerged(job, task, &mut output, &room)?;
        } else if task.stage == SHUFFLE {
            let (mut table, kmers_left) =
                (TableWriter::new(job, task.index, &mut output), job.kmers_max().into());
            let encoder = SliceEncoder::new(job, task.index, |blocks| table.write(blocks));
            let mut counter = KmerCounter::new(job.params, &kmers_left, &room, encoder);
            for (bucket, kmer, count) in self.kmers {
                counter.add_super_kmer(alone(bucket, kmer), count)?;
            }
            counter.flush()?.flush()?;
            table.finish()?;
        } else {
            let mut shard =
                ShardWriter::start(job.params, job.graph_buckets(task.index), &mut output, &room)?;
            for same in self.kmers.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1)) {
                let ((bucket, kmer, _), count) =
                    (same[0], same.iter().try_fold(0, |sum, it| add(sum, it.2))?);
                shard.add(bucket, |[solid, _]| solid.push(kmer, count))?;
            }
            shard.finish()?.finish(self.spectrum)?;
        }
        Ok(output)
    }

    /// For a joint seal. A k-mer that is listed twice is written twice.
    fn encode_unmerged(
        &self,
        job: &KmerJob,
        task: TaskId,
        output: &mut Vec<Vec<u8>>,
        room: &Workspace,
    ) -> Result<(), Fault> {
        let is_weak = |count: u64| count < job.params.min_count;
        let reducer = job.pipeline.producers(task).next().filter(|_| task.stage == GRAPH).unwrap_or(task);
        let mut table = vec![Vec::new(); job.pipeline.pieces(reducer) as usize];
        let mut writer = TableWriter::new(job, reducer.index, &mut table);
        let mut slicer =
            Slicer::new(job.geometry, SliceEncoder::new(job, reducer.index, |blocks| writer.write(blocks)));
        for &(bucket, kmer, count) in &self.kmers {
            slicer.add(bucket, |classes| classes[usize::from(is_weak(count))].push(kmer, count))?;
        }
        slicer.finish()?.flush()?;
        writer.finish()?;
        if task == reducer {
            *output = table;
            return Ok(());
        }
        let piece = Piece::from_bytes(table.swap_remove(job.pipeline.reads(task).piece as usize));
        let (mut witness, mut spectrum) = (None, Spectrum::default());
        if self.is_packed || packed_witness::is_worthwhile(job, task.index, &piece)? {
            packed_witness::write(job, task.index, &piece, output, room)?;
        } else {
            witness = Some(WitnessWriter::new(job, task.index, &piece)?);
        }
        let mut shard =
            ShardWriter::with_witness(job.params, job.graph_buckets(task.index), witness, output, room)?;
        for &(bucket, kmer, count) in &self.kmers {
            spectrum.add(count, kmer.halves())?;
            if !is_weak(count) {
                shard.add(bucket, |[solid, _]| solid.push(kmer, count))?;
            }
        }
        shard.finish()?.finish(spectrum)
    }
}

/// Reads a table whose pieces hold both classes.
fn read_pairs(
    job: &KmerJob,
    reducer: u32,
    table: &[Piece],
    mut each: impl FnMut(&DecodedBlock),
) -> Result<(), Fault> {
    for (piece, buckets) in table.iter().zip(job.table_pieces(reducer)) {
        for class in [KmerClass::Solid, KmerClass::Weak] {
            let mut blocks = BlockReader::of_pairs(piece.reader(), buckets.clone(), job.params, class)?;
            while let Some(block) = blocks.next(&[])? {
                each(block);
            }
        }
    }
    Ok(())
}

fn respell_witness(job: &KmerJob, index: u32, honest: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
    let mut writer = BlockWriter::new(job.params, KmerClass::Weak);
    let (mut frames, mut witness) = (FrameWriter::new(job.graph_buckets(index).start), Vec::new());
    read_with_witness(job, index, honest, |class, block| {
        if class == KmerClass::Weak {
            let mut kmers: Vec<_> = block.iter().collect();
            kmers.sort_by_key(|(kmer, _)| kmer.by_window());
            let (paths, counts) =
                kmers.iter().map(|&(kmer, count)| (alone(block.bucket, kmer), count)).unzip();
            let paths = Paths { paths, counts, is_cut: block.paths.is_cut };
            witness.extend(frames.frame(block.bucket, writer.encode_without_variants(&paths)));
        }
    })?;
    let mut output = copies(honest)?;
    require(witness != output[WITNESS_PIECE as usize], "it has nothing to respell")?;
    output[WITNESS_PIECE as usize] = witness;
    Ok(output)
}

/// Reads a shard and its witness, with the empty blocks that end a slice's weak ones.
fn read_with_witness(
    job: &KmerJob,
    index: u32,
    output: &[Piece],
    mut each: impl FnMut(KmerClass, &DecodedBlock),
) -> Result<(), Fault> {
    let (mut shard, witness) =
        (output[SHARD_PIECE as usize].reader(), output[WITNESS_PIECE as usize].reader());
    ShardHeader::read(&mut shard)?;
    let mut solid = BlockReader::new(shard, job.graph_buckets(index), job.params, KmerClass::Solid)?;
    let mut weak = BlockReader::new(witness, job.graph_buckets(index), job.params, KmerClass::Weak)?;
    while let Some(bucket) = solid.peek().into_iter().chain(weak.peek()).min() {
        let block = if solid.peek() == Some(bucket) { solid.next(&[])? } else { None };
        block.into_iter().for_each(|block| each(KmerClass::Solid, block));
        let models = block.map_or(&[][..], |block| &block.paths.paths);
        while weak.peek() == Some(bucket)
            && let Some(block) = weak.next(models)?
        {
            each(KmerClass::Weak, block);
            if block.kmers.is_empty() {
                break;
            }
        }
    }
    Ok(())
}

fn read_table(
    job: &KmerJob,
    reducer: u32,
    table: &[Piece],
    mut each: impl FnMut(&DecodedBlock),
) -> Result<(), Fault> {
    // A job that nothing checks has no witness.
    let (pieces, witness) = table.split_at(job.table_pieces(reducer).len());
    let witness = witness.first().cloned().unwrap_or_else(|| Piece::from_bytes(Vec::new()));
    let mut weak =
        BlockReader::new(witness.reader(), job.reducer_buckets(reducer), job.params, KmerClass::Weak)?;
    for (piece, buckets) in pieces.iter().zip(job.table_pieces(reducer)) {
        let mut solid = BlockReader::new(piece.reader(), buckets.clone(), job.params, KmerClass::Solid)?;
        while let Some(bucket) =
            solid.peek().into_iter().chain(weak.peek()).min().filter(|&at| at < buckets.end)
        {
            let block = if solid.peek() == Some(bucket) { solid.next(&[])? } else { None };
            block.into_iter().for_each(&mut each);
            if weak.peek() == Some(bucket) {
                weak.next(block.map_or(&[], |block| &block.paths.paths))?.into_iter().for_each(&mut each);
            }
        }
    }
    Ok(())
}

/// A super-k-mer of one k-mer.
pub(crate) fn alone(bucket: u32, kmer: Kmer) -> SuperKmer {
    SuperKmer { bucket, head: kmer, more: 0, tail: 0 }
}

fn invented() -> Kmer {
    Kmer::new(1, 0b1001, [false, false])
}

fn copies(pieces: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
    pieces.iter().map(|piece| Ok(piece.to_bytes()?.to_vec())).collect()
}
