//! Packed witnesses of awkward reads at every k. A liar chooses the order in which the seal meets the k-mers, and no check of form follows.

use SealOutcome::Proven;
use WitnessForm::{Packed, Plain};

use super::{
    joint::{Entry, SHARD, TABLE},
    *,
};
use crate::{
    cpu,
    format::{
        frame::FrameWriter,
        packed::{FamilyChooser, PackedWriter},
    },
    kmer::{Geometry, Paths, Side, SuperKmer, dna},
    lab::{loci::busiest_bucket, reads::Random},
    stage::graph::PACKED_PIECE,
};

/// Two for each k.
const SEEDS: u64 = 22;

struct Dice(Random);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.0.below(end as u64) as usize
    }

    fn pick<T: Copy>(&mut self, of: &[T]) -> T {
        of[self.below(of.len())]
    }

    fn bases(&mut self, bases: usize, letters: &str) -> String {
        (0..bases).map(|_| char::from(self.pick(letters.as_bytes()))).collect()
    }

    fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).rev().for_each(|at| items.swap(at, self.below(at + 1)));
    }
}

fn mirror(read: &str) -> String {
    read.chars().rev().map(|it| "TGCA".as_bytes()["ACGT".find(it).unwrap()] as char).collect()
}

/// Reads around the busiest minimizer, with hot neighbourhoods, one-sided loci, palindromes, poly-G and tandem repeats.
fn awkward_reads(k: u32, loci: usize, dice: &mut Dice) -> Vec<u8> {
    static MINIMIZERS: std::sync::Mutex<BTreeMap<u32, String>> = std::sync::Mutex::new(BTreeMap::new());
    let geometry = Geometry::new(k);
    let find = || {
        let mut text = Vec::new();
        dna::write(
            geometry.minimizer_bases(if k < 13 { 5 } else { busiest_bucket(geometry) }),
            geometry.m,
            &mut text,
        )
        .unwrap();
        String::from_utf8(text).unwrap()
    };
    let minimizer = MINIMIZERS.lock().unwrap().entry(geometry.m).or_insert_with(find).clone();
    let (flank, half) = (geometry.flank as usize, geometry.middle() as usize);
    let near = [0; 3].map(|_| dice.bases(half, "ACGT"));
    let kinds = Vec::from_iter((0..1 + dice.below(4)).map(|_| dice.below(9)));
    let (letters, depth) = (dice.pick(&["ACGT", "ACGT", "AC", "GGGGGGGACT"]), dice.pick(&[1, 2, 4]));
    let mut reads = Vec::new();
    for _ in 0..loci {
        let [left, right] = [0; 2].map(|_| dice.bases(flank + 1, letters));
        let [one, other] = [0; 2].map(|_| &near[dice.below(3)]);
        let locus = match dice.pick(&kinds) {
            0 | 1 => format!("{left}{minimizer}{right}"),
            2 => format!("{}{one}{minimizer}{other}{}", &left[half..], &right[half..]),
            3 => format!("{}{}{minimizer}{}", &left[half..], near[0], &right[..half]),
            4 => format!("{}{minimizer}{right}", &left[..half - 1]),
            5 => format!("{left}{minimizer}{}", &right[..half]),
            6 => {
                let arm = format!("{left}{minimizer}{}", &right[..dice.below(half + 1)]);
                format!("{arm}{}", mirror(&arm))
            }
            7 => format!("{minimizer}{}", &right[..dice.below(half + 1)]).repeat(5),
            _ => format!("{left}{}{right}", "G".repeat(dice.below(2 * k as usize))),
        };
        for _ in 0..=dice.below(depth) {
            let mut read = locus.clone();
            for _ in 0..dice.pick(&[0, 0, 1, 2]) {
                let at = dice.below(read.len());
                read.replace_range(at..=at, &dice.bases(1, "ACGT"));
            }
            if dice.below(4) == 0 {
                read.truncate(read.len() - dice.below(half + 1));
            }
            reads.push(read);
        }
    }
    let heavy = reads[0].clone();
    reads.extend(vec![heavy; dice.pick(&[0, 70, 5000])]);
    fasta(&reads)
}

/// The same k-mers in random paths, blocks and order, as only a liar would write them.
fn respelled(grid: &TestJob, kmers: &[Entry], dice: &mut Dice) -> Vec<Vec<u8>> {
    let geometry = grid.job.geometry;
    let (mut writer, mut frames, mut packed) = (PackedWriter::new(geometry), FrameWriter::new(0), Vec::new());
    let (mut families, stop) = (FamilyChooser::default(), dice.pick(&[1, 3, 100]));
    for bucket in kmers.chunk_by(|one, next| one.0 == next.0) {
        let mut bucket = bucket.to_vec();
        dice.shuffle(&mut bucket);
        bucket.sort_by_key(|it| it.1.place());
        let (mut chains, mut open) =
            (Vec::<Vec<Entry>>::new(), std::collections::HashMap::<u64, Vec<usize>>::new());
        for entry in bucket {
            let before = open.get_mut(&entry.1.junction(Side::Left, geometry)).and_then(Vec::pop);
            let at = before.filter(|_| dice.below(stop) > 0).unwrap_or_else(|| {
                chains.push(Vec::new());
                chains.len() - 1
            });
            chains[at].push(entry);
            open.entry(entry.1.junction(Side::Right, geometry)).or_default().push(at);
        }
        dice.shuffle(&mut chains);
        for chains in chains.chunks(dice.pick(&[1, 7, 1500])) {
            let path = |it: &Vec<Entry>| SuperKmer::between(it[0].0, it[0].1, it[it.len() - 1].1, geometry);
            let counts = chains.iter().flatten().map(|it| it.2).collect();
            let block = Paths { paths: chains.iter().map(path).collect(), counts, is_cut: false };
            packed.extend(
                frames.frame(chains[0][0].0, writer.encode(&block, families.choose(&block, geometry))),
            );
        }
    }
    let mut output = grid.output(SHARD);
    output[PACKED_PIECE as usize] = packed;
    output
}

fn drawn(seed: u64, sizes: &[usize]) -> (TestJob, Dice, String) {
    let mut dice = Dice(Random(seed << 20));
    let (k, min_count, loci) =
        (31 - 2 * (seed % 11) as u32, dice.pick(&[1, 1, 2, 2, 3, 1000]), dice.pick(sizes));
    let text = awkward_reads(k, loci, &mut dice);
    let plan = TestJob::plan(&text, Params::new(k, min_count).unwrap(), [1, 1, 1], 500_000);
    (plan, dice, format!("seed {seed}, k {k}, min {min_count}, {loci} loci"))
}

/// If a respelling gave another shard, a liar could sign that one, and it would be stored.
#[test]
fn every_spelling_of_the_true_kmers_restores_the_one_shard_and_no_split_count_passes() {
    for seed in 0..SEEDS {
        let (plan, mut dice, what) = drawn(seed, &[40, 900, 2500, 9000, 25_000]);
        let (plain, packed) = (plan.sealed_with(Plain).finished(), plan.sealed_with(Packed).finished());
        let packed = packed.with_memory(dice.pick(&[1 << 18, 1 << 30]));
        let key = TallyKey::new(SECRET);
        let expected = packed.expected(TABLE, &key);
        let seal = |output| {
            packed
                .job
                .tally_jointly(&key, TABLE, &mut pieces(output), &packed.workspace)
                .map(|it| it == expected)
                .map_err(|it| it.to_string())
        };
        assert_eq!((plain.joint_verdict(TABLE), seal(packed.output(SHARD))), (Proven, Ok(true)), "{what}");
        assert!(plain.output(SHARD)[..2] == packed.output(SHARD)[..2], "{what}");
        let mut kmers = packed.entries(SHARD);
        let sizes = Vec::from_iter(packed.output(SHARD).iter().map(|piece| piece.len() as u64));
        assert!(
            (sizes[0] + sizes[3]).max(sizes[1]) <= packed.job.output_bytes_max(TABLE, expected),
            "{what}"
        );
        for _ in 0..2 {
            assert_eq!(seal(respelled(&packed, &kmers, &mut dice)), Ok(true), "{what}");
        }
        let start = dice.below(kmers.len().max(1));
        if let Some(at) = (start..kmers.len()).find(|&at| kmers[at].2 > 1) {
            kmers[at].2 -= 1;
            kmers.insert(at, (kmers[at].0, kmers[at].1, 1));
            assert!(seal(respelled(&packed, &kmers, &mut dice)).unwrap_err().contains("twice"), "{what}");
        }
    }
}

/// An honest graph task that reads a liar's table must write what a notary would, or it is convicted.
#[test]
fn a_false_table_gives_one_output_whatever_the_memory_and_the_processor() {
    for seed in 0..SEEDS {
        let (plan, mut dice, what) = drawn(seed, &[40, 900, 9000]);
        let grid = plan.sealed_with(Packed).finished();
        let (mut kmers, min_count) = (grid.entries(TABLE), grid.job.params.min_count);
        let every = dice.pick(&[3, 50, 5000]);
        for at in 0..kmers.len() {
            if dice.below(every) == 0 {
                let (bucket, kmer, count) = kmers[at];
                let count = dice.pick(&[count, count, 1 << 40, 4095]);
                kmers[at].2 = count;
                // A block cannot hold one k-mer twice, but the two classes can.
                kmers.extend((min_count > 1).then_some((
                    bucket,
                    kmer,
                    if count < min_count { min_count } else { 1 },
                )));
            }
        }
        let Ok(table) = (DecodedOutput { kmers, ..DecodedOutput::default() }).encode(&grid.job, TABLE) else {
            continue;
        };
        let inputs = pieces(table);
        let run = |memory| match grid.clone().with_memory(memory).attempt(SHARD, &inputs) {
            Err(Fault::Local(cause)) => panic!("{what}: {cause}"),
            outcome => outcome.map_err(|it| it.to_string()),
        };
        let first = run(1 << 30);
        assert!(cpu::at_every_level(|| run(1 << 18)).iter().all(|it| *it == first), "{what}");
    }
}
