//! The seal's check of form against its definition: an output is well formed if writing what it holds gives the
//! same bytes. [`TestJob::is_well_formed`] asks both, and fails if they differ. Here are the outputs to ask about.

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::{
    format::{
        bits::BitWriter,
        block::{BlockWriter, KmerClass, SLICE_KMERS},
        digest::Digest,
        frame::{END, FrameWriter},
        shape::ShapeCode,
        shard::ShardHeader,
        spectrum::Spectrum,
    },
    kmer::{BUCKETS, CountedKmers, Geometry, Kmer, Paths, SuperKmer, dna::mask},
    lab::reads::Random,
    plan::GRAPH,
    stage::{
        graph::Digester,
        linker::{LinkRule, Linker},
        slicer::{BucketSlice, slice_order},
    },
};

const TABLE: TaskId = TaskId::new(SHUFFLE, 0);
const SHARD: TaskId = TaskId::new(GRAPH, 0);
const BUCKET: u32 = 5;

/// Writes any paths as the blocks of one bucket, with the spectrum or the digest that they have.
struct RawBlocks {
    solid: Vec<Paths>,
    weak: Vec<Paths>,
    /// Whether weak paths may be variants of their slice's solid ones, as they should.
    has_solid_models: bool,
    /// A path of each block that is written as an original, whatever its model.
    original: Option<usize>,
}

impl RawBlocks {
    fn is_well_formed(&self, grid: &TestJob, task: TaskId) -> bool {
        let (params, geometry) = (grid.job.params, grid.job.geometry);
        let (mut spectrum, mut digester) =
            (Spectrum::default(), Digester::new(geometry, 0..BUCKETS, &grid.workspace));
        let (mut lists, mut models) = ([Vec::new(), Vec::new()], Vec::new());
        for (class, blocks) in [(KmerClass::Solid, &self.solid), (KmerClass::Weak, &self.weak)] {
            let (mut writer, mut frames) = (BlockWriter::new(params, class), FrameWriter::new(0));
            for (at, block) in blocks.iter().enumerate().filter(|(_, it)| it.is_cut || !it.paths.is_empty()) {
                let kmers: Vec<_> = block.paths.iter().flat_map(|path| path.kmers(geometry)).collect();
                spectrum.add_all(&kmers, &block.counts).unwrap();
                let solid = models.get(at).filter(|_| class == KmerClass::Weak && self.has_solid_models);
                let payload =
                    writer.encode_with_an_original(block, solid.map_or(&[], Vec::as_slice), self.original);
                if task == SHARD && class == KmerClass::Solid {
                    digester.add_block(BUCKET, block, payload).unwrap();
                }
                lists[class as usize].extend(frames.frame(BUCKET, payload));
                models.extend((class == KmerClass::Solid).then(|| writer.written().to_vec()));
            }
        }
        let [mut solid, weak] = lists;
        let output = if task == TABLE {
            solid.push(END);
            spectrum.encode(&mut solid);
            vec![solid, weak]
        } else {
            let digest = Digest { spectrum, ..digester.finish().unwrap() };
            vec![digest.encode(), [ShardHeader { params, buckets: 0..BUCKETS }.encode(), solid].concat()]
        };
        grid.is_well_formed(task, &pieces(output))
    }
}

/// A path that differs from a run of `A` in a few bases, and its counts. Such paths often meet, or overlap.
fn nearly_blank_path(geometry: Geometry) -> impl Strategy<Value = (SuperKmer, Vec<u64>)> {
    let flank = geometry.flank;
    let place = move || prop_oneof![0..=flank, flank / 2 - 1..=flank / 2 + 1, Just(0), Just(flank)];
    let changes = vec((prop_oneof![0..2 * flank, flank / 2 - 1..flank / 2 + 1], 1..4u128), 0..3);
    let counts = prop_oneof![Just(vec![0; 21]), vec(0..2u64, 21)];
    (place(), place(), changes, any::<[bool; 2]>(), counts).prop_map(
        move |(a, b, changes, foreign, counts)| {
            let (first, last) = (a.min(b), a.max(b));
            let bases = changes.iter().fold(0, |bases, (at, base)| bases ^ base << (2 * at)) >> (2 * first);
            let foreign = [foreign[0] || first == 0, foreign[1] || last == flank];
            let head = Kmer::new(first, bases as u64 & mask(flank), foreign);
            let tail = (bases >> (2 * flank)) as u64 & mask(last - first);
            let path = SuperKmer { bucket: BUCKET, head, more: last - first, tail };
            (path, counts[..path.len() as usize].to_vec())
        },
    )
}

fn block(geometry: Geometry, least_count: u64) -> impl Strategy<Value = Paths> {
    vec(nearly_blank_path(geometry), 0..5).prop_map(move |mut paths| {
        // Paths that start with the same bases may stay in the wrong order.
        paths.sort_by_key(|(path, _)| path.head.window());
        let counts = paths.iter().flat_map(|(_, counts)| counts).map(|count| count + least_count).collect();
        Paths { paths: paths.into_iter().map(|(path, _)| path).collect(), counts, is_cut: false }
    })
}

#[test]
fn paths_that_meet_are_accepted_only_as_the_writer_joins_them() {
    let cases = select(&[11, 15, 31][..]).prop_flat_map(|k| {
        let (solid, weak) = (block(Geometry::new(k), 3), block(Geometry::new(k), 1));
        (Just(k), solid, weak, prop::bool::weighted(0.9), prop::option::weighted(0.2, 0..4usize))
    });
    let grids =
        BTreeMap::from([11, 15, 31].map(|k| (k, TestJob::run(b"", Params::new(k, 3).unwrap(), [1, 1, 1]))));
    let accepted = std::cell::Cell::new(0);
    proptest!(ProptestConfig::with_cases(20_000), |((k, solid, weak, has_solid_models, original) in cases)| {
        let raw_blocks = RawBlocks { solid: vec![solid], weak: vec![weak], has_solid_models, original };
        accepted.update(|so_far| so_far + u32::from(raw_blocks.is_well_formed(&grids[&k], TABLE)));
        raw_blocks.is_well_formed(&grids[&k], SHARD);
    });
    assert!((2_000..18_000).contains(&accepted.get()), "both answers are tried, but {accepted:?} passed");
}

#[test]
fn no_count_along_a_path_leaves_its_class() {
    let grid = TestJob::run(b"", Params::new(31, 3).unwrap(), [1, 1, 1]);
    let passes = |class, counts: [u64; 3]| {
        let path = SuperKmer { bucket: BUCKET, head: Kmer::new(1, 0, [false; 2]), more: 2, tail: 0 };
        let block = vec![Paths { paths: vec![path], counts: counts.into(), is_cut: false }];
        let (solid, weak) = if class == KmerClass::Solid { (block, Vec::new()) } else { (Vec::new(), block) };
        RawBlocks { solid, weak, has_solid_models: true, original: None }.is_well_formed(&grid, TABLE)
    };
    assert!(passes(KmerClass::Solid, [3, 4, 3]) && passes(KmerClass::Weak, [1, 2, 1]));
    assert!(
        !passes(KmerClass::Solid, [3, 2, 3])
            && !passes(KmerClass::Weak, [1, 3, 1])
            && !passes(KmerClass::Weak, [1, 0, 1])
    );
}

/// One bucket of two and a half slices, in the order in which it is cut. Half of its k-mers are errors of the others.
struct LargeBucket {
    grid: TestJob,
    kmers: Vec<(Kmer, u64)>,
}

impl LargeBucket {
    fn new() -> Self {
        let grid = TestJob::plan(&reads(Shape::Genome, 100_000), Params::default(), [1, 1, 1], 1000);
        let (geometry, mut random) = (grid.job.geometry, Random(1));
        let mut locus = |_| {
            let head = Kmer::new(0, random.below(1 << 40), [true; 2]);
            let path = SuperKmer { bucket: BUCKET, head, more: 20, tail: random.below(1 << 40) };
            let error = SuperKmer { head: Kmer(head.0 ^ 1 << 38), tail: path.tail ^ 1, ..path };
            path.kmers(geometry).map(|kmer| (kmer, 2)).chain(error.kmers(geometry).map(|kmer| (kmer, 1)))
        };
        let mut kmers: Vec<_> = (0..SLICE_KMERS * 5 / 2 / 42).flat_map(&mut locus).collect();
        kmers.sort_by_key(|&(kmer, _)| slice_order(kmer, geometry));
        Self { grid, kmers }
    }

    /// The blocks of these slices, each said to be of a cut bucket or not.
    fn raw_blocks<'a>(
        &self,
        slices: impl IntoIterator<Item = &'a [(Kmer, u64)]>,
        rule: LinkRule,
        is_cut: bool,
    ) -> RawBlocks {
        let link = |kmers: &[(Kmer, u64)]| {
            let classes = [true, false].map(|is_solid| {
                let (kmers, counts) = kmers.iter().copied().filter(|it| (it.1 > 1) == is_solid).unzip();
                CountedKmers { kmers, counts, ..CountedKmers::default() }
            });
            let (slice, mut linker) = (
                BucketSlice { bucket: BUCKET, classes: &classes, is_cut },
                Linker::new(self.grid.job.geometry),
            );
            [KmerClass::Solid, KmerClass::Weak].map(|class| linker.link(&slice, class, rule).clone()).into()
        };
        let (solid, weak) = slices.into_iter().map(link).unzip();
        RawBlocks { solid, weak, has_solid_models: true, original: None }
    }

    /// The table, if the k-mers are edited and then cut in the order that they are in.
    fn table_after(&self, edit: impl FnOnce(&mut Vec<(Kmer, u64)>)) -> RawBlocks {
        let mut kmers = self.kmers.clone();
        edit(&mut kmers);
        self.raw_blocks(kmers.chunks(SLICE_KMERS), LinkRule::Heaviest, kmers.len() > SLICE_KMERS)
    }

    fn passes(&self, table: &RawBlocks) -> bool {
        table.is_well_formed(&self.grid, TABLE)
    }
}

#[test]
fn a_large_bucket_is_cut_in_one_way() {
    let (bucket, cut) = (LargeBucket::new(), SLICE_KMERS);
    for kmers in [cut, cut + 1, 2 * cut, usize::MAX] {
        assert!(bucket.passes(&bucket.table_after(|all| all.truncate(kmers))));
    }
    assert!(!bucket.passes(&bucket.table_after(|all| all.swap(cut - 1, cut))));
    assert!(!bucket.passes(&bucket.table_after(|all| all.swap(0, 2 * cut))));
    assert!(!bucket.passes(&RawBlocks { has_solid_models: false, ..bucket.table_after(|_| ()) }));
    let passes = |slices: &[std::ops::Range<usize>], is_cut| {
        bucket.passes(&bucket.raw_blocks(
            slices.iter().map(|at| &bucket.kmers[at.clone()]),
            LinkRule::Heaviest,
            is_cut,
        ))
    };
    assert!(passes(&[0..cut, cut..cut + 9], true));
    // A short slice, a long one, a long last one, an empty one, and the wrong word on whether the bucket is cut.
    assert!(!passes(&[0..cut - 1, cut - 1..cut + 9], true) && !passes(&[0..cut + 1, cut + 1..cut + 9], true));
    assert!(
        !passes(&[0..cut, cut..2 * cut + 1], true) && !passes(std::slice::from_ref(&(0..cut + 1)), false)
    );
    assert!(!passes(&[0..cut, cut..cut], true));
    assert!(!passes(&[0..cut, cut..cut + 9], false) && !passes(std::slice::from_ref(&(0..9)), true));
}

#[test]
fn a_slice_with_one_class_keeps_an_empty_block_of_the_other() {
    let bucket = LargeBucket::new();
    for count in [1, 2] {
        let mut table =
            bucket.table_after(|all| all[2 * SLICE_KMERS..].iter_mut().for_each(|it| it.1 = count));
        assert!(bucket.passes(&table));
        if count == 1 { &mut table.solid } else { &mut table.weak }.pop();
        assert!(!bucket.passes(&table));
    }
}

#[test]
fn no_kmer_stands_twice_in_a_large_bucket_in_any_class_or_slice() {
    let (bucket, cut) = (LargeBucket::new(), SLICE_KMERS);
    for at in [0, cut - 2, cut - 1, cut, 2 * cut - 1, 2 * cut, bucket.kmers.len() - 1] {
        for count in [1, 2] {
            assert!(!bucket.passes(&bucket.table_after(|all| all.insert(at + 1, (all[at].0, count)))));
        }
    }
    assert!(!bucket.passes(&bucket.table_after(|all| all.push(all[0]))));
}

#[test]
fn a_shards_paths_stop_where_a_junction_may_straddle_slices() {
    let bucket = LargeBucket::new();
    let kmers: Vec<_> = bucket.kmers.iter().map(|&(kmer, _)| (kmer, 2)).collect();
    let [honest, as_if_whole] = [true, false]
        .map(|is_cut| bucket.raw_blocks(kmers.chunks(SLICE_KMERS), LinkRule::Unbranched, is_cut));
    assert!(honest.is_well_formed(&bucket.grid, SHARD));
    for (at, block) in as_if_whole.solid.into_iter().enumerate() {
        let mut solid = honest.solid.clone();
        solid[at] = Paths { is_cut: true, ..block };
        assert!(!RawBlocks { solid, weak: Vec::new(), ..honest }.is_well_formed(&bucket.grid, SHARD));
    }
}

/// Writes the shape of a path that starts at the first place.
fn put_shape(bits: &mut BitWriter, kmers: u32) {
    let head = Kmer::new(0, 0, [true, kmers == 21]);
    ShapeCode::whole().put(
        bits,
        SuperKmer { bucket: BUCKET, head, more: kmers - 1, tail: 0 },
        Geometry::new(31),
    );
}

/// No flip of one bit makes these, as each is longer than the true encoding or changes two fields.
#[test]
fn longer_encodings_are_refused() {
    let grid = TestJob::run(b"", Params::default(), [1, 1, 1]);
    // A block of two k-mers that are seen twice, with some fields as given.
    let passes = |counts: &dyn Fn(&mut BitWriter), length: &dyn Fn(u8) -> Vec<u8>| {
        let mut bits = BitWriter::default();
        bits.put(0, 1);
        [1, 0].into_iter().for_each(|paths| bits.put_number(paths, 2));
        bits.put_gap(0, 39);
        put_shape(&mut bits, 2);
        bits.put(0, 2);
        counts(&mut bits);
        let payload = bits.take();
        let solid = [&[1], &length(payload.len() as u8)[..], payload, &[END, 2, 3, END]].concat();
        grid.is_well_formed(TABLE, &pieces(vec![solid, Vec::new()]))
    };
    let (even, plain) = (|bits: &mut BitWriter| bits.put(0b01, 2), |length| vec![length]);
    assert!(passes(&even, &plain));
    assert!(!passes(&even, &|length| vec![length | 0x80, 0]));
    assert!(!passes(&even, &|length| [&[length | 0x80], &[0x80; 8][..], &[2]].concat()));
    // Counts that are said to vary, by a step of zero; a spare byte; and 2^64 for 0.
    assert!(!passes(&|bits| bits.put(0b111, 3), &plain));
    assert!(!passes(&|bits| bits.put(0b01, 10), &plain));
    let wrapped = |bits: &mut BitWriter| {
        bits.put_unary(64);
        [(1, 32), (0, 33)].into_iter().for_each(|(field, width)| bits.put(field, width));
    };
    assert!(!passes(&wrapped, &plain));
}

#[test]
fn a_variant_lists_its_substitutions_in_one_way() {
    let grid = TestJob::run(b"", Params::default(), [1, 1, 1]);
    // A weak path of all `A`, and a variant that is two k-mers shorter.
    let passes = |code: u32, places: &[u64]| {
        let mut bits = BitWriter::default();
        bits.put(0, 1);
        [1, 1].into_iter().for_each(|paths| bits.put_number(paths, 2));
        bits.put_gap(0, 39);
        put_shape(&mut bits, 21);
        bits.put(0, 40);
        bits.put_gap(0, 0);
        put_shape(&mut bits, 19);
        bits.put_unary(code);
        places.iter().for_each(|place| bits.put(3 * place, 7));
        let weak = FrameWriter::new(0).frame(BUCKET, bits.take()).into();
        grid.is_well_formed(TABLE, &pieces(vec![vec![END, 1, 77, END], weak]))
    };
    assert!(passes(1, &[36, 38]));
    // Out of order; one made and undone; and one beyond the path's end.
    assert!(!passes(1, &[38, 36]));
    assert!(!passes(4, &[2, 2, 36, 38]));
    assert!(!passes(3, &[36, 38, 39]));
}

#[test]
fn an_empty_block_is_refused() {
    let grid = TestJob::run(b"", Params::default(), [1, 1, 1]);
    let mut output = grid.output(TABLE);
    // A whole bucket with no originals and no variants; and a block of no bytes.
    for payload in [&[0b001_0010][..], &[]] {
        output[1] = FrameWriter::new(0).frame(BUCKET, payload).into();
        assert!(!grid.is_well_formed(TABLE, &pieces(output.clone())));
    }
}

#[test]
fn an_end_mark_stands_only_where_something_follows() {
    let grid = TestJob::run(b"", Params::default(), [1, 1, 1]);
    for task in [TABLE, SHARD] {
        let mut output = grid.output(task);
        output[1].push(END);
        assert!(!grid.is_well_formed(task, &pieces(output)));
    }
}
