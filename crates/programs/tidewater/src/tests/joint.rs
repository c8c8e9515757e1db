//! One seal for a table and its shards, and each attack on it.

use std::sync::LazyLock;

use SealOutcome::{Broken, Malformed, Proven};
use WitnessForm::{Packed, Plain};
use proptest::{prelude::*, sample::Index};

use super::{
    hostile::{damage, damaged},
    plans::reads_of_one_bucket,
    *,
};
use crate::{
    format::{
        block::{BlockReader, BlockWriter, KmerClass, SLICE_KMERS},
        digest::Digest,
        frame::{FrameReader, FrameWriter},
        shard::ShardHeader,
        spectrum::Spectrum,
    },
    kmer::{CountedKmers, Kmer, Paths, SuperKmer},
    lab::{Lie, forge, forge::alone},
    plan::{COUNT, GRAPH},
    stage::{
        graph::{DIGEST_PIECE, Digester, SHARD_PIECE, WITNESS_PIECE},
        linker::{LinkRule, Linker},
        slicer::{BucketSlice, slice_order},
    },
};

pub const TABLE: TaskId = TaskId::new(SHUFFLE, 0);
pub const SHARD: TaskId = TaskId::new(GRAPH, 0);
const DIGEST: usize = DIGEST_PIECE as usize;
const WITNESS: usize = WITNESS_PIECE as usize;

/// A bucket, a k-mer and its count.
pub type Entry = (u32, Kmer, u64);

pub fn grid(form: WitnessForm, min_count: u64, widths: [u32; 3]) -> TestJob {
    let params = Params::new(31, min_count).unwrap();
    TestJob::plan(&reads(Shape::Genome, 30_000), params, widths, 1000).sealed_with(form).finished()
}

/// One bucket has several slices of its shard, and more of its table.
pub fn grid_with_a_cut_bucket(form: WitnessForm) -> TestJob {
    let mut sequences = reads_of_one_bucket(16_000);
    sequences.extend_from_within(..10_000);
    TestJob::plan(&fasta(&sequences), Params::default(), [1, 1, 1], 50_000).sealed_with(form).finished()
}

/// Every test against the naive counter comes here too.
pub fn assert_is_the_same_with_joint_seals(separate: &TestJob) {
    let [reducers, graph_tasks] = [SHUFFLE, GRAPH].map(|stage| separate.job.pipeline.stage(stage).tasks);
    if !plan::is_sealed_jointly(reducers, graph_tasks) {
        return;
    }
    for form in [Plain, Packed] {
        let joint = separate.sealed_with(form).finished();
        assert_eq!(joint.broken_seals(), []);
        for &task in joint.outputs.keys().filter(|task| task.stage >= GRAPH) {
            assert!(joint.output(task).starts_with(&separate.output(task)));
        }
    }
}

impl TestJob {
    pub fn joint_verdict(&self, table: TaskId) -> SealOutcome {
        let key = TallyKey::new(SECRET);
        let mut outputs: Vec<_> =
            self.job.pipeline.consumers(table).flat_map(|it| self.outputs[&it].clone()).collect();
        match self.job.tally_jointly(&key, table, &mut outputs, &self.workspace) {
            Ok(tally) if tally == self.expected(table, &key) => Proven,
            Ok(_) => Broken,
            Err(Fault::Rejected(_)) => Malformed,
            Err(Fault::Local(cause)) => panic!("{cause}"),
        }
    }

    fn broken_seals(&self) -> Vec<TaskId> {
        let tables = self.job.pipeline.tasks().filter(|task| task.stage == SHUFFLE);
        tables.filter(|&table| self.joint_verdict(table) != Proven).collect()
    }

    pub fn entries(&self, task: TaskId) -> Vec<Entry> {
        DecodedOutput::of(&self.job, task, &self.outputs[&task]).unwrap().kmers
    }

    /// The same grid, had a liar edited the k-mers of an output, and written it faultlessly.
    pub fn edited(&self, task: TaskId, edit: impl FnOnce(&mut Vec<Entry>)) -> Self {
        let mut kmers = self.entries(task);
        edit(&mut kmers);
        let output = DecodedOutput { kmers, ..DecodedOutput::default() }.encode(&self.job, task).unwrap();
        self.with_output(task, output).finished()
    }

    /// The verdict if the first graph task had written this output.
    pub fn verdict_on(&self, output: Vec<Vec<u8>>) -> SealOutcome {
        self.with_output(SHARD, output).joint_verdict(TABLE)
    }

    /// The first graph task's output with another witness, and a spectrum to match. It has these blocks, which have no models.
    fn with_weak_blocks(&self, blocks: &[(u32, bool, Vec<Entry>)]) -> Vec<Vec<u8>> {
        let (mut output, mut spectrum) = (self.output(SHARD), Spectrum::default());
        let (mut writer, mut frames) =
            (BlockWriter::new(self.job.params, KmerClass::Weak), FrameWriter::new(0));
        output[WITNESS].clear();
        for (bucket, is_cut, entries) in blocks {
            let mut entries = entries.clone();
            entries.sort_by_key(|entry| entry.1.by_window());
            let paths = entries.iter().map(|&(bucket, kmer, _)| alone(bucket, kmer)).collect();
            let paths =
                Paths { paths, counts: entries.iter().map(|entry| entry.2).collect(), is_cut: *is_cut };
            output[WITNESS].extend(frames.frame(*bucket, writer.encode_without_variants(&paths)));
        }
        let solid = self.entries(SHARD).into_iter().filter(|entry| entry.2 >= self.job.params.min_count);
        for (_, kmer, count) in solid.chain(blocks.iter().flat_map(|block| block.2.clone())) {
            spectrum.add(count, kmer.halves()).unwrap();
        }
        let mut digest = Digest::new(self.job.graph_buckets(0));
        digest.absorb(&output[DIGEST][..]).unwrap();
        output[DIGEST] = Digest { spectrum, ..digest }.encode();
        output
    }

    /// The first graph task's weak k-mers, block by block. An empty block ends the group of a slice.
    fn weak_blocks(&self) -> Vec<(u32, bool, Vec<Entry>)> {
        let output = self.output(SHARD);
        let (mut shard, buckets, params) =
            (&output[SHARD_PIECE as usize][..], self.job.graph_buckets(0), self.job.params);
        ShardHeader::read(&mut shard).unwrap();
        let mut solid = BlockReader::new(shard, buckets.clone(), params, KmerClass::Solid).unwrap();
        let mut weak = BlockReader::new(&output[WITNESS][..], buckets, params, KmerClass::Weak).unwrap();
        let (mut blocks, mut models) = (Vec::new(), None::<(u32, Vec<SuperKmer>)>);
        while let Some(bucket) = weak.peek() {
            models.take_if(|(of, _)| *of != bucket);
            while models.is_none() && solid.peek().is_some_and(|next| next <= bucket) {
                let block = solid.next(&[]).unwrap().unwrap();
                models = (block.bucket == bucket).then(|| (bucket, block.paths.paths.clone()));
            }
            let block = weak.next(models.as_ref().map_or(&[], |it| &it.1)).unwrap().unwrap();
            models.take_if(|_| block.kmers.is_empty());
            blocks.push((
                bucket,
                block.paths.is_cut,
                block.iter().map(|(kmer, count)| (bucket, kmer, count)).collect(),
            ));
        }
        blocks
    }
}

pub fn position(kmers: &[Entry], suits: impl Fn(u64) -> bool) -> usize {
    kmers.iter().position(|&(_, kmer, count)| kmer.halves() == 2 && suits(count)).unwrap()
}

#[test]
fn every_lie_of_a_mapper_a_reducer_or_a_graph_task_breaks_exactly_one_seal() {
    for form in [Plain, Packed] {
        let honest = grid(form, 2, [2, 2, 5]);
        assert_eq!(honest.broken_seals(), []);
        for task in honest.job.pipeline.tasks().filter(|task| task.stage <= GRAPH) {
            for (seed, lie) in (0..6).zip([Lie::ChangeOne, Lie::MoveOne, Lie::SplitCount].repeat(2)) {
                let forged = forge(&honest.job.pipeline, task, &honest.outputs[&task], seed, lie).unwrap();
                let spoiled = honest.with_output(task, forged).finished();
                assert_ne!(spoiled.root(), honest.root());
                let (broken, own) =
                    (spoiled.broken_seals(), honest.job.pipeline.joint_sealer(task).unwrap_or(task));
                assert!(
                    broken.len() == 1 && (task.stage == COUNT || broken == [own]),
                    "{task:?} {lie:?} {broken:?}"
                );
            }
        }
    }
}

/// Each of these has the right tally, and a digest that fits.
#[test]
fn a_count_cannot_be_split() {
    for form in [Plain, Packed] {
        // Each read has a weak branch, whose path one part of a split count can join.
        let branch = |read: &str| format!("{}{}", if &read[4..5] == "A" { 'C' } else { 'A' }, &read[5..35]);
        let sequences = reads_of_one_bucket(4).into_iter().zip([2, 3, 4, 6]);
        let sequences: Vec<_> =
            sequences.flat_map(|(read, times)| [vec![branch(&read)], vec![read; times]].concat()).collect();
        let params = Params::new(31, 3).unwrap();
        let honest = TestJob::plan(&fasta(&sequences), params, [1, 1, 1], 1000).sealed_with(form).finished();
        // The reducer's lie is passed on by honest graph tasks.
        for liar in [TABLE, SHARD] {
            // Two paths of one block that start alike are refused by any reader, so it takes a k-mer where they do not.
            let verdict = |whole: u64, parts: [u64; 2]| {
                let kmers = honest.entries(liar);
                let candidates =
                    (0..kmers.len()).filter(|&at| kmers[at].2 == whole && kmers[at].1.halves() == 2);
                let mut verdicts = candidates.filter_map(|at| {
                    let mut split = kmers.clone();
                    let (bucket, kmer, _) = split.remove(at);
                    split.extend(parts.map(|count| (bucket, kmer, count)));
                    let output =
                        DecodedOutput { kmers: split, ..DecodedOutput::default() }.encode(&honest.job, liar);
                    let mut grid = honest.with_output(liar, output.ok()?);
                    for task in grid.job.pipeline.consumers(TABLE).filter(|_| liar == TABLE) {
                        grid.outputs.insert(task, pieces(grid.attempt(task, &grid.inputs(task)).ok()?));
                    }
                    Some(grid.joint_verdict(TABLE))
                });
                verdicts.next().unwrap_or_else(|| panic!("no count of {whole} can be split"))
            };
            assert_eq!(honest.edited(liar, |_| ()).joint_verdict(TABLE), Proven);
            assert_eq!(verdict(4, [3, 1]), Malformed, "into a solid one and a weak one");
            assert_eq!(verdict(3, [2, 1]), Malformed, "into two weak ones, which takes it out of the graph");
            assert_eq!(verdict(2, [1, 1]), Malformed, "a weak one, which changes only the spectrum");
            assert_eq!(verdict(6, [3, 3]), Malformed, "into two solid ones");
        }
    }
}

#[test]
fn a_kmer_cannot_be_in_both_lists_or_in_neither() {
    for form in [Plain, Packed] {
        let honest = grid(form, 2, [1, 1, 1]);
        let verdict = |edit: &dyn Fn(&mut Vec<Entry>)| honest.edited(SHARD, edit).joint_verdict(TABLE);
        let solid = |kmers: &[Entry]| kmers[position(kmers, |count| count > 1)];
        assert_eq!(verdict(&|kmers| kmers.push((solid(kmers).0, solid(kmers).1, 1))), Malformed);
        assert_eq!(verdict(&|kmers| _ = kmers.remove(position(kmers, |count| count > 1))), Broken);
        assert_eq!(verdict(&|kmers| _ = kmers.remove(position(kmers, |count| count == 1))), Broken);
    }
}

#[test]
fn a_solid_kmer_cannot_hide_in_the_witness() {
    let honest = grid(Plain, 3, [1, 1, 1]);
    let kmers = honest.entries(SHARD);
    let hidden = kmers[position(&kmers, |count| count == 3)];
    let without = honest.edited(SHARD, |kmers| kmers.retain(|&entry| entry != hidden));
    let (blocks, bucket) = (without.weak_blocks(), hidden.0);
    assert_eq!(without.verdict_on(without.with_weak_blocks(&blocks)), Broken);
    let at = blocks.partition_point(|block| block.0 < bucket);
    // In one block at its full count, or in blocks of its own that each look right.
    for (is_cut, counts) in [(false, &[3][..]), (false, &[2, 1]), (true, &[2, 1]), (true, &[1, 1, 1])] {
        let mut blocks = blocks.clone();
        blocks.splice(at..at, counts.iter().map(|&count| (bucket, is_cut, vec![(bucket, hidden.1, count)])));
        assert_eq!(without.verdict_on(without.with_weak_blocks(&blocks)), Malformed);
    }
}

#[test]
fn a_count_cannot_be_split_across_the_blocks_of_a_cut_bucket() {
    let honest = grid_with_a_cut_bucket(Plain);
    let (kmers, geometry) = (honest.entries(SHARD), honest.job.geometry);
    let bucket = honest.weak_blocks().iter().find(|block| block.2.is_empty()).unwrap().0;
    let mut solid: Vec<_> = kmers.into_iter().filter(|it| it.0 == bucket && it.2 >= 2).collect();
    solid.sort_by_key(|entry| slice_order(entry.1, geometry));
    assert!(solid.len() > SLICE_KMERS);
    assert_eq!(honest.verdict_on(honest.with_weak_blocks(&honest.weak_blocks())), Proven);
    for at in [0, SLICE_KMERS / 2, SLICE_KMERS - 1, SLICE_KMERS, solid.len() - 1] {
        // With one more in its count, the true input would have the tally of this output.
        let twin = (bucket, solid[at].1, 1);
        let blocks = honest.weak_blocks();
        for place in (0..=blocks.len())
            .filter(|&it| blocks[it.saturating_sub(1)..].iter().take(2).any(|it| it.0 == bucket))
        {
            let mut alone = blocks.clone();
            alone.insert(place, (bucket, true, vec![twin]));
            assert_eq!(honest.verdict_on(honest.with_weak_blocks(&alone)), Malformed, "{at} before {place}");
            let mut among = blocks.clone();
            if let Some(block) = among.get_mut(place).filter(|it| it.0 == bucket && !it.2.is_empty()) {
                block.2.push(twin);
                assert_eq!(honest.verdict_on(honest.with_weak_blocks(&among)), Malformed, "{at} in {place}");
            }
        }
    }
}

#[test]
fn graph_tasks_cannot_trade_kmers_or_outputs() {
    let (honest, next) = (grid(Plain, 2, [1, 1, 2]), TaskId::new(GRAPH, 1));
    let swapped = honest.with_output(SHARD, honest.output(next)).with_output(next, honest.output(SHARD));
    assert_eq!(swapped.joint_verdict(TABLE), Malformed);

    // The first task takes a weak k-mer from the second, so their sum is right.
    let kmers = honest.entries(next);
    let taken = kmers[position(&kmers, |count| count == 1)];
    let robbed = honest.edited(next, |kmers| kmers.retain(|&entry| entry != taken));
    let blocks = [robbed.weak_blocks(), vec![(taken.0, false, vec![taken])]].concat();
    assert_eq!(robbed.verdict_on(robbed.with_weak_blocks(&blocks)), Malformed);
}

#[test]
fn a_shard_must_have_the_links_of_the_graph() {
    for form in [Plain, Packed] {
        let honest = grid(form, 2, [1, 1, 1]);
        let (job, buckets) = (&honest.job, honest.job.graph_buckets(0));
        let solid: Vec<_> = honest.entries(SHARD).into_iter().filter(|entry| entry.2 >= 2).collect();
        let verdict = |link: &dyn Fn(&mut Linker, &BucketSlice) -> Paths| {
            let mut output = if form == Plain {
                honest.with_weak_blocks(&honest.weak_blocks())
            } else {
                honest.output(SHARD)
            };
            let mut shard = ShardHeader { params: job.params, buckets: buckets.clone() }.encode();
            let (mut writer, mut frames) =
                (BlockWriter::new(job.params, KmerClass::Solid), FrameWriter::new(0));
            let mut digester = Digester::new(job.geometry, buckets.clone(), &honest.workspace);
            for entries in solid.chunk_by(|one, next| one.0 == next.0) {
                let (bucket, mut classes) = (entries[0].0, <[CountedKmers; 2]>::default());
                entries.iter().for_each(|&(_, kmer, count)| classes[0].push(kmer, count));
                let paths = link(
                    &mut Linker::new(job.geometry),
                    &BucketSlice { bucket, classes: &classes, is_cut: false },
                );
                let payload = writer.encode(&paths, &[]);
                digester.add_block(bucket, &paths, payload).unwrap();
                shard.extend(frames.frame(bucket, payload));
            }
            let mut spectrum = Spectrum::default();
            spectrum.absorb(&mut &output[DIGEST][..]).unwrap();
            output[DIGEST] = Digest { spectrum, ..digester.finish().unwrap() }.encode();
            output[SHARD_PIECE as usize] = shard;
            honest.verdict_on(output)
        };
        let by = |rule| {
            move |linker: &mut Linker, slice: &BucketSlice| {
                let paths = linker.link(slice, KmerClass::Solid, rule);
                Paths { paths: paths.paths.clone(), counts: paths.counts.clone(), is_cut: false }
            }
        };
        let not_at_all = |_: &mut Linker, slice: &BucketSlice| {
            let mut kmers: Vec<_> = slice.classes[0].kmers.iter().zip(&slice.classes[0].counts).collect();
            kmers.sort_by_key(|(kmer, _)| kmer.by_window());
            let (paths, counts) =
                kmers.into_iter().map(|(&kmer, &count)| (alone(slice.bucket, kmer), count)).unzip();
            Paths { paths, counts, is_cut: false }
        };
        assert_eq!(verdict(&by(LinkRule::Unbranched)), Proven);
        assert_eq!(verdict(&by(LinkRule::Heaviest)), Malformed, "paths that go through branches");
        assert_eq!(verdict(&not_at_all), Malformed);
    }
}

#[test]
fn the_spectrum_cannot_be_changed_by_the_reducer_or_by_a_graph_task() {
    for form in [Plain, Packed] {
        let honest = grid(form, 2, [1, 1, 1]);
        let mut digest = Digest::new(honest.job.graph_buckets(0));
        digest.absorb(honest.outputs[&SHARD][DIGEST].reader()).unwrap();
        digest.spectrum.add(1, 2).unwrap();
        let mut output = honest.output(SHARD);
        output[DIGEST] = digest.encode();
        assert_eq!(honest.verdict_on(output), Malformed);

        // The table ends with its spectrum's last line, and a zero.
        let mut table = honest.output(TABLE);
        *table[0].iter_mut().nth_back(1).unwrap() += 2;
        assert_eq!(honest.with_output(TABLE, table).finished().joint_verdict(TABLE), Malformed);
    }
}

/// The seal reads no table, so whatever passes is judged by the shards alone.
#[test]
fn a_reducer_and_a_graph_task_together_can_pass_only_the_true_shard() {
    for form in [Plain, Packed] {
        let honest = grid(form, 2, [1, 1, 1]);
        let false_table = honest.edited(TABLE, |kmers| kmers[0].2 += 5);
        assert_eq!(false_table.joint_verdict(TABLE), Broken, "the shard that follows from it");
        let covered = false_table.with_output(SHARD, honest.output(SHARD)).finished();
        assert_eq!((covered.joint_verdict(TABLE), covered.root()), (Proven, honest.root()));
        assert_eq!(honest.verdict_on(false_table.output(SHARD)), Broken, "a false shard of a true table");
    }
}

#[test]
fn a_witness_may_be_spelled_in_any_way_and_changes_no_root() {
    for form in [Plain, Packed] {
        for honest in [grid(form, 2, [1, 1, 1]), grid_with_a_cut_bucket(form)] {
            let forged =
                forge(&honest.job.pipeline, SHARD, &honest.outputs[&SHARD], 0, Lie::Respell).unwrap();
            let respelled = honest.with_output(SHARD, forged).finished();
            assert!(respelled.output(SHARD) != honest.output(SHARD));
            assert_eq!((respelled.joint_verdict(TABLE), respelled.root()), (Proven, honest.root()));
        }
    }
}

#[test]
fn honest_outputs_are_within_the_limit_and_padded_ones_are_not() {
    for form in [Plain, Packed] {
        for honest in [grid(form, 1, [1, 1, 3]), grid(form, 2, [1, 1, 300]), grid_with_a_cut_bucket(form)] {
            let limit = honest.job.output_bytes_max(TABLE, honest.expected(TABLE, &TallyKey::new(SECRET)));
            let bytes = |output: Vec<Vec<u8>>| output.concat().len() as u64;
            assert!(
                honest.job.pipeline.consumers(TABLE).map(|it| bytes(honest.output(it))).sum::<u64>() <= limit
            );
            assert!(
                bytes(
                    forge(
                        &honest.job.pipeline,
                        SHARD,
                        &honest.outputs[&SHARD],
                        0,
                        Lie::Pad(Lie::PADDING_KMERS)
                    )
                    .unwrap()
                ) > limit
            );
        }
    }
}

/// Otherwise a reducer could have an honest graph task convicted.
#[test]
fn a_cut_table_with_its_slices_repeated_or_out_of_order_gives_the_same_output_in_every_run() {
    for form in [Plain, Packed] {
        let honest = grid_with_a_cut_bucket(form);
        let table = honest.output(TABLE).remove(0);
        let (mut reader, mut frames) =
            (FrameReader::new(&table[..], honest.job.graph_buckets(0)), Vec::new());
        while let Some(bucket) = reader.advance().unwrap() {
            frames.push((bucket, reader.payload().to_vec()));
        }
        let trailer = [&[0], reader.rest().unwrap()].concat();
        let at = frames.windows(3).position(|it| it[0].0 == it[2].0).unwrap();
        for order in [[2, 3, 0, 1], [0, 1, 0, 1], [0, 3, 2, 1]] {
            let (mut shuffled, mut writer) = (frames.clone(), FrameWriter::new(0));
            shuffled.splice(at..at + 4, order.map(|from| frames[at + from].clone()));
            let piece: Vec<u8> =
                shuffled.iter().flat_map(|(bucket, it)| writer.frame(*bucket, it).to_vec()).collect();
            let inputs = [Piece::from_bytes([piece, trailer.clone()].concat())];
            let output = honest.attempt(SHARD, &inputs).ok();
            assert!(output == honest.attempt(SHARD, &inputs).ok());
            if let Some(output) = output.filter(|it| honest.verdict_on(it.clone()) == Proven) {
                assert!(output[..WITNESS] == honest.output(SHARD)[..WITNESS]);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_240))]

    #[test]
    fn whatever_is_damaged_only_the_true_shard_and_digest_pass(which in 0..4usize, piece in 0..5usize, task: Index, damage in damage()) {
        static GRIDS: LazyLock<[TestJob; 4]> = LazyLock::new(|| {
            [(31, 2, Plain), (11, 4, Plain), (31, 2, Packed), (11, 4, Packed)].map(|(k, min_count, form)| {
                let params = Params::new(k, min_count).unwrap();
                let mut grid = TestJob::plan(&reads(Shape::Hot, 3000), params, [1, 1, 2], 1000).sealed_with(form).finished();
                // A folder in a static would never be removed.
                fs::remove_dir(grid.scratch.path()).unwrap();
                grid.workspace.scratch = Scratch::unlimited(std::env::temp_dir());
                grid
            })
        });
        let (grid, task) = (&GRIDS[which], TaskId::new(GRAPH, task.index(2) as u32));
        let mut output = grid.output(task);
        if let Some(bytes) = output.get_mut(piece) {
            *bytes = damaged(&grid.outputs[&task][piece], &damage).to_bytes().unwrap().to_vec();
        } else {
            let inputs = [damaged(&grid.inputs(task)[0], &damage)];
            let outcome = grid.attempt(task, &inputs);
            prop_assert!(!matches!(outcome, Err(Fault::Local(_))));
            prop_assert!(outcome.as_ref().ok() == grid.attempt(task, &inputs).as_ref().ok(), "two runs differ");
            output = outcome.unwrap_or(output);
        }
        let passes = grid.with_output(task, output.clone()).joint_verdict(TABLE) == Proven;
        prop_assert!(!passes || output[..WITNESS] == grid.output(task)[..WITNESS]);
    }
}

/// Each weak block costs a pass over its slice of the shard. So a few bytes for each k-mer could hold a notary for hours.
#[test]
fn a_witness_in_many_small_blocks_is_refused_and_so_is_such_a_table() {
    let honest = grid_with_a_cut_bucket(Plain);
    let geometry = honest.job.geometry;
    let singly = |(bucket, is_cut, mut entries): (u32, bool, Vec<Entry>)| {
        entries.sort_by_key(|entry| slice_order(entry.1, geometry));
        match is_cut && !entries.is_empty() {
            true => entries.into_iter().map(|entry| (bucket, true, vec![entry])).collect(),
            false => vec![(bucket, is_cut, entries)],
        }
    };
    let blocks: Vec<_> = honest.weak_blocks().into_iter().flat_map(singly).collect();
    assert_eq!(honest.verdict_on(honest.with_weak_blocks(&blocks)), Malformed);

    // A graph task, which may be a notary's, would make the same passes. The table's solid blocks stay as they are.
    let table = honest.output(TABLE).remove(0);
    let (mut reader, mut frames) =
        (FrameReader::new(&table[..], honest.job.graph_buckets(0)), FrameWriter::new(0));
    let (mut weak, mut piece) = (BlockWriter::new(honest.job.params, KmerClass::Weak), Vec::new());
    let mut crumbs = blocks.iter().filter(|block| block.1).flat_map(|block| &block.2).take(100).peekable();
    while let Some(bucket) = reader.advance().unwrap() {
        while let Some(&(_, kmer, count)) = crumbs.next_if(|entry| entry.0 == bucket) {
            let paths = Paths { paths: vec![alone(bucket, kmer)], counts: vec![count], is_cut: true };
            piece.extend(frames.frame(bucket, &[]));
            piece.extend(frames.frame(bucket, weak.encode_without_variants(&paths)));
        }
        piece.extend(frames.frame(bucket, reader.payload()));
    }
    let inputs = [Piece::from_bytes([&piece, &[0][..], reader.rest().unwrap()].concat())];
    assert!(
        matches!(honest.attempt(SHARD, &inputs), Err(Fault::Rejected(why)) if why.contains("too many blocks"))
    );
}
