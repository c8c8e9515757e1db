//! The seal's check of form against its definition: an output is well formed if writing what it holds gives the
//! same bytes. [`Grid::is_well_formed`] asks both, and fails if they differ. Here are the outputs to ask about.

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::{
    format::{
        bits::BitWriter,
        block::{BLOCK_KMERS_MAX, BlockWriter, Class},
        digest::Digest,
        frame::{END, FrameWriter},
        shard::Header,
        spectrum::Spectrum,
    },
    kmer::{BUCKETS, Counted, Geometry, Kmer, Paths, Segment, dna::mask},
    lab::reads::Random,
    plan::GRAPH,
    stage::{
        counter::{Block, block_order},
        graph::Digester,
        linker::{Linker, Rule},
    },
};

const TABLE: TaskId = TaskId::new(SHUFFLE, 0);
const SHARD: TaskId = TaskId::new(GRAPH, 0);
const BUCKET: u32 = 5;

/// Writes any paths as the blocks of one bucket, with the spectrum or the digest that they have.
struct Draft {
    solid: Vec<Paths>,
    weak: Vec<Paths>,
    /// Whether weak paths may be variants of the last solid block's.
    has_solid_models: bool,
    /// A path of each block that is written as an original, whatever its model.
    original: Option<usize>,
}

impl Draft {
    fn is_well_formed(&self, grid: &Grid, task: TaskId) -> bool {
        let (params, geometry) = (grid.job.params, grid.job.geometry);
        let (mut spectrum, mut digester) =
            (Spectrum::default(), Digester::new(geometry, 0..BUCKETS, &grid.room));
        let mut list = |blocks: &[Paths], class, models: &[Segment]| {
            let (mut writer, mut frames, mut bytes) =
                (BlockWriter::new(params, class), FrameWriter::new(0), vec![]);
            for block in blocks.iter().filter(|block| !block.paths.is_empty()) {
                let kmers: Vec<_> = block.paths.iter().flat_map(|path| path.kmers(geometry)).collect();
                spectrum.add_all(&kmers, &block.counts).unwrap();
                let payload = writer.encode_with_an_original(block, models, self.original);
                if task == SHARD && class == Class::Solid {
                    digester.add_block(BUCKET, block, payload).unwrap();
                }
                bytes.extend(frames.frame(BUCKET, payload));
            }
            (bytes, writer.written().to_vec())
        };
        let (mut solid, models) = list(&self.solid, Class::Solid, &[]);
        let (weak, _) = list(&self.weak, Class::Weak, if self.has_solid_models { &models } else { &[] });
        let output = if task == TABLE {
            solid.push(END);
            spectrum.encode(&mut solid);
            vec![solid, weak]
        } else {
            let digest = Digest { spectrum, ..digester.finish().unwrap() };
            vec![digest.encode(), [Header { params, buckets: 0..BUCKETS }.encode(), solid].concat()]
        };
        grid.is_well_formed(task, &pieces(output))
    }
}

/// A path that differs from a run of `A` in a few bases, and its counts. Such paths often meet, or overlap.
fn nearly_blank_path(geometry: Geometry) -> impl Strategy<Value = (Segment, Vec<u64>)> {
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
            let path = Segment { bucket: BUCKET, head, more: last - first, tail };
            (path, counts[..path.len() as usize].to_vec())
        },
    )
}

fn block(geometry: Geometry, least_count: u64) -> impl Strategy<Value = Paths> {
    vec(nearly_blank_path(geometry), 0..5).prop_map(move |mut paths| {
        // Paths that start with the same bases may stay in the wrong order.
        paths.sort_by_key(|(path, _)| path.head.window());
        let counts = paths.iter().flat_map(|(_, counts)| counts).map(|count| count + least_count).collect();
        Paths { paths: paths.into_iter().map(|(path, _)| path).collect(), counts }
    })
}

#[test]
fn paths_that_meet_are_accepted_only_as_the_writer_joins_them() {
    let drafts = select(&[11, 15, 31][..]).prop_flat_map(|k| {
        let (solid, weak) = (block(Geometry::new(k), 3), block(Geometry::new(k), 1));
        (Just(k), solid, weak, prop::bool::weighted(0.9), prop::option::weighted(0.2, 0..4usize))
    });
    let grids =
        BTreeMap::from([11, 15, 31].map(|k| (k, Grid::run(b"", Params::new(k, 3).unwrap(), [1, 1, 1]))));
    let accepted = std::cell::Cell::new(0);
    proptest!(ProptestConfig::with_cases(20_000), |((k, solid, weak, has_solid_models, original) in drafts)| {
        let draft = Draft { solid: vec![solid], weak: vec![weak], has_solid_models, original };
        accepted.update(|so_far| so_far + u32::from(draft.is_well_formed(&grids[&k], TABLE)));
        draft.is_well_formed(&grids[&k], SHARD);
    });
    assert!((2_000..18_000).contains(&accepted.get()), "both answers are tried, but {accepted:?} passed");
}

/// One bucket with two and a half blocks of each class, in the order in which it is cut.
struct Crowd {
    grid: Grid,
    classes: [Vec<(Kmer, u64)>; 2],
}

impl Crowd {
    fn new() -> Self {
        let grid = Grid::plan(&reads(Shape::Genome, 100_000), Params::default(), [1, 1, 1], 1000);
        let (geometry, mut random) = (grid.job.geometry, Random(1));
        let classes = [2, 1].map(|count| {
            let mut path = |_| {
                let head = Kmer::new(0, random.below(1 << 40), [true; 2]);
                Segment { bucket: BUCKET, head, more: 20, tail: random.below(1 << 40) }.kmers(geometry)
            };
            let mut kmers: Vec<_> = (0..BLOCK_KMERS_MAX * 5 / 2 / 21).flat_map(&mut path).collect();
            kmers.sort_by_key(|&kmer| block_order(kmer, geometry));
            kmers.into_iter().map(|kmer| (kmer, count)).collect()
        });
        Self { grid, classes }
    }

    fn link(&self, kmers: &[(Kmer, u64)], rule: Rule, is_whole: bool) -> Paths {
        let (kmers, counts) = kmers.iter().copied().unzip();
        let counted = Counted { kmers, counts };
        let block = Block::of(&counted, BUCKET, Class::Solid, is_whole);
        Linker::new(self.grid.job.geometry).link(&block, rule).clone()
    }

    /// Whether the table passes, if each class's k-mers are edited and then cut in the order that they are in.
    fn passes_after(&self, has_solid_models: bool, edit: impl FnOnce(&mut [Vec<(Kmer, u64)>; 2])) -> bool {
        let mut classes = self.classes.clone();
        edit(&mut classes);
        let [solid, weak] = classes.map(|kmers| {
            kmers.chunks(BLOCK_KMERS_MAX).map(|block| self.link(block, Rule::Heaviest, false)).collect()
        });
        Draft { solid, weak, has_solid_models, original: None }.is_well_formed(&self.grid, TABLE)
    }
}

#[test]
fn a_large_bucket_is_cut_in_one_way() {
    let (crowd, cut) = (Crowd::new(), BLOCK_KMERS_MAX);
    assert!(crowd.passes_after(false, |_| ()));
    for class in 0..2 {
        assert!(!crowd.passes_after(false, |all| all[class].swap(cut - 1, cut)));
        // The last k-mer of one block, and the first of the next.
        assert!(!crowd.passes_after(false, |all| all[class][cut] = all[class][cut - 1]));
        // Solid paths are models only if each class is one block.
        assert!(crowd.passes_after(false, |all| all[class].truncate(cut)));
        assert!(!crowd.passes_after(true, |all| all[class].truncate(cut)));
    }
    let halves = crowd.classes[0][..100].chunks(50).map(|block| crowd.link(block, Rule::Heaviest, false));
    let draft = Draft { solid: halves.collect(), weak: Vec::new(), has_solid_models: false, original: None };
    assert!(!draft.is_well_formed(&crowd.grid, TABLE));
}

#[test]
fn a_kmer_is_not_both_solid_and_weak_in_any_blocks() {
    let crowd = Crowd::new();
    let (geometry, cut) = (crowd.grid.job.geometry, BLOCK_KMERS_MAX);
    for (from, to) in [(0, 1), (1, 0)] {
        let last = crowd.classes[from].len() - 1;
        for at in [0, cut - 1, cut, 2 * cut - 1, 2 * cut, last] {
            let copy = |all: &mut [Vec<(Kmer, u64)>; 2]| {
                all[to].push((all[from][at].0, all[to][0].1));
                all[to].sort_by_key(|&(kmer, _)| block_order(kmer, geometry));
            };
            assert!(!crowd.passes_after(false, copy));
        }
    }
}

#[test]
fn a_shards_paths_stop_where_a_junction_may_straddle_blocks() {
    let crowd = Crowd::new();
    for as_if_whole in [false, true] {
        let link = |block| crowd.link(block, Rule::Unbranched, as_if_whole);
        let solid = crowd.classes[0].chunks(BLOCK_KMERS_MAX).map(link).collect();
        let draft = Draft { solid, weak: Vec::new(), has_solid_models: false, original: None };
        assert_eq!(draft.is_well_formed(&crowd.grid, SHARD), !as_if_whole);
    }
}

/// No flip of one bit makes these, as each is longer than the true spelling or changes two fields.
#[test]
fn longer_spellings_are_refused() {
    let grid = Grid::run(b"", Params::default(), [1, 1, 1]);
    // A block of two k-mers that are seen twice, with some fields as given.
    let passes = |left: (u64, u32), counts: &dyn Fn(&mut BitWriter), length: &dyn Fn(u8) -> Vec<u8>| {
        let mut bits = BitWriter::default();
        bits.put(0, 1);
        [1, 0].into_iter().for_each(|paths| bits.put_number(paths, 2));
        bits.put_gap(0, 39);
        [left, (19 << 2, 7), (0, 2)].into_iter().for_each(|(field, width)| bits.put(field, width));
        counts(&mut bits);
        let payload = bits.take();
        let solid = [&[1], &length(payload.len() as u8)[..], payload, &[END, 2, 3, END]].concat();
        grid.is_well_formed(TABLE, &pieces(vec![solid, Vec::new()]))
    };
    let (short, even, plain) = ((1, 1), |bits: &mut BitWriter| bits.put(0b01, 2), |length| vec![length]);
    assert!(passes(short, &even, &plain));
    assert!(!passes((0b10, 7), &even, &plain));
    assert!(!passes(short, &even, &|length| vec![length | 0x80, 0]));
    assert!(!passes(short, &even, &|length| [&[length | 0x80], &[0x80; 8][..], &[2]].concat()));
    // Counts that are said to vary, by a step of zero; a spare byte; and 2^64 for 0.
    assert!(!passes(short, &|bits| bits.put(0b111, 3), &plain));
    assert!(!passes(short, &|bits| bits.put(0b01, 10), &plain));
    let wrapped = |bits: &mut BitWriter| {
        bits.put_unary(64);
        [(1, 32), (0, 33)].into_iter().for_each(|(field, width)| bits.put(field, width));
    };
    assert!(!passes(short, &wrapped, &plain));
}

#[test]
fn a_variant_lists_its_substitutions_in_one_way() {
    let grid = Grid::run(b"", Params::default(), [1, 1, 1]);
    // A weak path of all `A`, and a variant that is two k-mers shorter.
    let passes = |code: u32, places: &[u64]| {
        let mut bits = BitWriter::default();
        bits.put(0, 1);
        [1, 1].into_iter().for_each(|paths| bits.put_number(paths, 2));
        bits.put_gap(0, 39);
        [(0b11, 42), (0b11, 2), (2 << 2, 7)].into_iter().for_each(|(field, width)| bits.put(field, width));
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
    let grid = Grid::run(b"", Params::default(), [1, 1, 1]);
    let mut output = grid.output(TABLE);
    // No solid models, no originals and no variants.
    output[1] = FrameWriter::new(0).frame(BUCKET, &[0b001_0010]).into();
    assert!(!grid.is_well_formed(TABLE, &pieces(output)));
}

#[test]
fn an_end_mark_stands_only_where_something_follows() {
    let grid = Grid::run(b"", Params::default(), [1, 1, 1]);
    for task in [TABLE, SHARD] {
        let mut output = grid.output(task);
        output[1].push(END);
        assert!(!grid.is_well_formed(task, &pieces(output)));
    }
}
