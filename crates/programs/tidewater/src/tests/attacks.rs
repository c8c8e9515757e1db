//! Each condition of a sound seal, and the attack that it stops. The PRF's own are with the tally.

use SealOutcome::{Broken, Malformed, Proven};

use super::*;
use crate::{
    format::{
        block::{BlockWriter, KmerClass},
        digest::Digest,
        frame::{END, FrameWriter},
        spectrum::Spectrum,
    },
    kmer::{BUCKETS, Kmer, Paths, Side, SuperKmer},
    lab::{Lie, forge, forge::alone},
    plan::{COUNT, GRAPH},
};

const TABLE: TaskId = TaskId::new(SHUFFLE, 0);
const SHARD: TaskId = TaskId::new(GRAPH, 0);

fn grid(widths: [u32; 3]) -> TestJob {
    TestJob::run(&reads(Shape::Genome, 30_000), Params::default(), widths)
}

impl TestJob {
    fn contents(&self, task: TaskId) -> DecodedOutput {
        DecodedOutput::of(&self.job, task, &self.outputs[&task]).unwrap()
    }

    /// The verdict on a liar who edits what an output holds, and then writes it faultlessly.
    fn verdict_after(&self, task: TaskId, edit: impl FnOnce(&mut DecodedOutput)) -> SealOutcome {
        let mut contents = self.contents(task);
        edit(&mut contents);
        self.with_output(task, contents.encode(&self.job, task).unwrap()).verdict(task)
    }

    fn lying(&self, task: TaskId, seed: u64, lie: Lie) -> Self {
        self.with_output(task, forge(&self.job.pipeline, task, &self.outputs[&task], seed, lie).unwrap())
            .finished()
    }
}

fn total(grid: &TestJob) -> String {
    grid.summary().split(',').find(|field| field.contains("kmers_total")).unwrap().into()
}

#[test]
fn every_lie_spoils_the_root_and_breaks_exactly_one_seal() {
    let honest = grid([2, 2, 3]);
    for task in honest.job.pipeline.tasks() {
        for (seed, lie) in (0..6).zip([Lie::ChangeOne, Lie::MoveOne].repeat(3)) {
            let spoiled = honest.lying(task, seed, lie);
            assert_ne!(spoiled.root(), honest.root());
            assert!(lie != Lie::MoveOne || total(&spoiled) == total(&honest));
            match (task.stage, &spoiled.unproven()[..]) {
                (COUNT, &[table]) => assert_eq!((table.stage, spoiled.verdict(table)), (SHUFFLE, Broken)),
                (SHUFFLE | GRAPH, &[liar]) => assert_eq!((liar, spoiled.verdict(liar)), (task, Broken)),
                (stage, unproven) => assert!(stage > GRAPH && unproven.is_empty()),
            }
        }
    }
}

#[test]
fn a_task_with_nothing_to_count_can_lie_and_is_caught() {
    let honest = TestJob::run(b"", Params::default(), [1, 2, 2]);
    for task in honest.job.pipeline.tasks() {
        let spoiled = honest.lying(task, 0, Lie::MoveOne);
        assert_ne!(spoiled.root(), honest.root());
        assert_eq!(spoiled.unproven().len(), usize::from(task.stage <= GRAPH));
    }
}

#[test]
fn a_lie_half_way_up_the_summary_spoils_the_root() {
    let honest = grid([1, 1, 1100]);
    assert_ne!(honest.lying(TaskId::new(GRAPH + 1, 1), 0, Lie::MoveOne).root(), honest.root());
}

#[test]
fn a_lying_mapper_is_found_from_the_pieces_that_it_spoiled() {
    let (honest, liar, key) = (grid([3, 7, 7]), TaskId::new(COUNT, 1), TallyKey::new(SECRET));
    assert_eq!(honest.lying(liar, 0, Lie::InEveryPiece).unproven().len(), 7);
    let spoiled = honest.lying(liar, 0, Lie::InPieces(3));
    assert_eq!(spoiled.unproven().len(), 3);
    for table in spoiled.unproven() {
        let differs = |mapper: &TaskId| {
            let of_part = |part: &Piece| spoiled.job.tally_part(&key, part).unwrap()[table.index as usize];
            let piece = &spoiled.outputs[mapper][table.index as usize];
            spoiled.job.tally_input(&key, table, piece).unwrap()
                != spoiled.inputs(*mapper).iter().map(of_part).sum()
        };
        assert_eq!(spoiled.job.pipeline.producers(table).filter(differs).collect::<Vec<_>>(), [liar]);
    }
}

#[test]
fn the_item_leaves_no_freedom() {
    let honest = grid([1, 1, 1]);
    for task in [TABLE, SHARD] {
        let kmers = honest.contents(task).kmers;
        let copy =
            kmers.iter().position(|(_, kmer, _)| kmer.is_foreign(Side::Left) && kmer.place() > 0).unwrap();
        let inner = kmers.iter().position(|(_, kmer, _)| kmer.halves() == 2).unwrap();
        let with_sides = |at: usize, foreign| Kmer::new(kmers[at].1.place(), kmers[at].1.window(), foreign);

        assert_eq!(honest.verdict_after(task, |_| ()), Proven);
        // A k-mer in the next bucket, within the same task's range.
        assert_eq!(honest.verdict_after(task, |all| all.kmers[inner].0 += 1), Broken);
        // One copy of two, dropped.
        assert_eq!(honest.verdict_after(task, |all| _ = all.kmers.remove(copy)), Broken);
        // A copy that claims both halves in the spectrum, or the junction on its other side.
        assert_eq!(
            honest.verdict_after(task, |all| all.kmers[copy].1 = with_sides(copy, [false, false])),
            Broken
        );
        assert_eq!(
            honest.verdict_after(task, |all| all.kmers[copy].1 = with_sides(copy, [false, true])),
            Broken
        );
        // A k-mer torn in two, which unlinks its junctions.
        let tear = |all: &mut DecodedOutput| {
            all.kmers[inner].1 = with_sides(inner, [true, false]);
            all.kmers.push((kmers[inner].0, with_sides(inner, [false, true]), kmers[inner].2));
        };
        assert_eq!(honest.verdict_after(task, tear), Broken);
    }
}

#[test]
fn a_palindromes_kmer_cannot_change_sides() {
    let hairpin = vec!["CGATCATGATCG".to_string(); 2];
    let honest = TestJob::run(&fasta(&hairpin), Params::new(11, 2).unwrap(), [1, 1, 1]);
    for at in 0..2 {
        let flip = |all: &mut DecodedOutput| {
            let kmer = all.kmers[at].1;
            let foreign = [Side::Right, Side::Left].map(|side| kmer.is_foreign(side));
            all.kmers[at].1 = Kmer::new(1, kmer.window(), foreign);
        };
        assert_eq!(honest.verdict_after(SHARD, flip), Broken);
    }
}

#[test]
fn sums_do_not_wrap() {
    let honest = grid([1, 1, 1]);
    for task in [TABLE, SHARD] {
        for at in 0..8 {
            assert_eq!(honest.verdict_after(task, |all| all.kmers[at].2 += 1 << 63), Broken);
        }
        // Modulo 2^64, two such errors would cancel half of the time.
        for at in 0..8 {
            let twice =
                |all: &mut DecodedOutput| all.kmers[at..at + 2].iter_mut().for_each(|kmer| kmer.2 += 1 << 63);
            assert_eq!(honest.verdict_after(task, twice), Broken);
        }
    }
}

#[test]
fn a_graph_task_cannot_touch_its_digest() {
    let honest = grid([1, 1, 1]);
    let verdict_after = |edit: &dyn Fn(&mut Digest)| {
        let (mut output, mut digest) = (honest.output(SHARD), Digest::new(0..BUCKETS));
        digest.absorb(&output[0][..]).unwrap();
        edit(&mut digest);
        output[0] = digest.encode();
        honest.with_output(SHARD, output).verdict(SHARD)
    };
    assert_eq!(verdict_after(&|_| ()), Proven);
    // The weak k-mers are not in the shard, so only the tally speaks for this line.
    assert_eq!(verdict_after(&|digest| digest.spectrum.add(1, 2).unwrap()), Broken);
    assert_eq!(verdict_after(&|digest| digest.degrees[1][2] += 1), Malformed);
    assert_eq!(verdict_after(&|digest| digest.overlaps += 1), Malformed);
    assert_eq!(verdict_after(&|digest| digest.forest = Digest::new(0..BUCKETS).forest), Malformed);
}

/// One read of three k-mers in one bucket, seen four times, and ways of writing its table by hand.
struct Handmade {
    grid: TestJob,
    path: SuperKmer,
}

impl Handmade {
    fn new() -> Self {
        let read = vec!["ATTACAGGCCATGACGTTCATTGACCGTAAGCT".to_string(); 4];
        let grid = TestJob::run(&fasta(&read), Params::default(), [1, 1, 1]);
        let [(bucket, first, 4), _, (_, last, 4)] = grid.contents(TABLE).kmers[..] else {
            panic!("not one path")
        };
        Self { path: SuperKmer::between(bucket, first, last, grid.job.geometry), grid }
    }

    /// Each list is of blocks, and each block of paths with one count. The spectrum is of counts and halves.
    fn verdict(
        &self,
        solid: &[&[(SuperKmer, u64)]],
        weak: &[&[(SuperKmer, u64)]],
        spectrum: &[(u64, u64)],
    ) -> SealOutcome {
        let list = |blocks: &[&[(SuperKmer, u64)]], class| {
            let (mut writer, mut frames) = (BlockWriter::new(Params::default(), class), FrameWriter::new(0));
            let block = |paths: &&[(SuperKmer, u64)]| {
                let mut paths = paths.to_vec();
                paths.sort_by_key(|(path, _)| path.kmer(0, self.grid.job.geometry).window());
                let counts =
                    paths.iter().flat_map(|&(path, count)| vec![count; path.len() as usize]).collect();
                let paths =
                    Paths { paths: paths.iter().map(|&(path, _)| path).collect(), counts, is_cut: false };
                frames.frame(self.path.bucket, writer.encode(&paths, &[])).to_vec()
            };
            blocks.iter().flat_map(block).collect::<Vec<u8>>()
        };
        let (mut piece, mut lines) = (list(solid, KmerClass::Solid), Spectrum::default());
        spectrum.iter().for_each(|&(count, halves)| lines.add(count, halves).unwrap());
        piece.push(END);
        lines.encode(&mut piece);
        self.grid.with_output(TABLE, vec![piece, list(weak, KmerClass::Weak)]).verdict(TABLE)
    }
}

#[test]
fn of_all_tables_with_the_right_tally_only_one_is_accepted() {
    let table = Handmade::new();
    let path = table.path;
    let singles: Vec<_> =
        path.kmers(table.grid.job.geometry).map(|kmer| (alone(path.bucket, kmer), 4)).collect();
    assert_eq!(table.verdict(&[&[(path, 4)]], &[], &[(4, 6)]), Proven);

    // A count split in two: within a block, over two blocks, and between solid and weak.
    for spectrum in [&[(4, 6)][..], &[(2, 12)], &[(1, 6), (3, 6)]] {
        assert_eq!(table.verdict(&[&[(path, 2), (path, 2)]], &[], spectrum), Malformed);
        assert_eq!(table.verdict(&[&[(path, 2)], &[(path, 2)]], &[], spectrum), Malformed);
        assert_eq!(table.verdict(&[&[(path, 3)]], &[&[(path, 1)]], spectrum), Malformed);
    }
    // Solid k-mers hidden from the graph, as four weak ones each.
    assert_eq!(table.verdict(&[], &[&[(path, 1); 4]], &[(1, 24)]), Malformed);
    // Counts that add up to the truth modulo 2^64.
    assert_eq!(table.verdict(&[&[(path, 1 << 63), (path, (1 << 63) + 4)]], &[], &[(4, 6)]), Malformed);
    // The right k-mers in shorter paths, or in more blocks.
    assert_eq!(table.verdict(&[&singles], &[], &[(4, 6)]), Malformed);
    assert_eq!(table.verdict(&[&singles[..1], &singles[1..]], &[], &[(4, 6)]), Malformed);
    // A false spectrum with the true total.
    assert_eq!(table.verdict(&[&[(path, 4)]], &[], &[(3, 2), (4, 2), (5, 2)]), Malformed);
}

#[test]
fn no_bit_is_slack() {
    let honest = TestJob::run(&reads(Shape::Genome, 600), Params::default(), [1, 1, 2]);
    for task in [TABLE, SHARD] {
        let output = honest.output(task);
        for (piece, bytes) in output.iter().enumerate() {
            let flipped = (0..8 * bytes.len()).map(|bit| {
                let mut bytes = bytes.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                bytes
            });
            let shortened = (0..bytes.len()).map(|length| bytes[..length].to_vec());
            for changed in flipped.chain(shortened).chain([[bytes, &[0][..]].concat()]) {
                let mut output = output.clone();
                output[piece] = changed;
                assert_ne!(honest.with_output(task, output).verdict(task), Proven);
            }
        }
        assert_eq!(honest.with_output(task, output[1..].to_vec()).verdict(task), Malformed);
    }
}

#[test]
fn a_tally_is_no_use_under_another_jobs_key() {
    let honest = grid([1, 1, 1]);
    let tallied =
        honest.job.tally_output(&TallyKey::new([1; 16]), TABLE, &honest.outputs[&TABLE], &honest.workspace);
    assert!(tallied.unwrap().tally != honest.expected(TABLE, &TallyKey::new(SECRET)));
}
