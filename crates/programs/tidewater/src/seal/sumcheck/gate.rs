//! The trusted side's CPU for each base of a 20 TB job, step by step, and the reference's. Times are the thread's CPU.

use std::{hint::black_box, io, path::Path, sync::Mutex};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{CutOptions, Emit, Fault, InputFile, PartPlace, Program, Seal, TallyKey};

use super::{
    checker::Rounds,
    field::{Avx2, Avx512, Vector},
    key::Key,
    prover::{Items, Source, play},
    tally::{CellTallier, CellTally, Tables},
    trials::{Outcome, SECRET, all_tables, cut, large_job, reduce, run, timed, workspace},
};
use crate::{
    Params,
    format::{sequence_sum::PartSum, super_kmers},
    group::{Grouper, Options, Outgoing, Outlet, Rates, Room, Shortage},
    job::{KmerJob, Witnesses},
    lab::{self, Shape},
    plan::{self, COUNT, GRAPH, SHUFFLE},
    seal::repeats::PartTallier,
    stage::count,
};

const JOB_BASES: u64 = 9_500_000_000_000;
const KMERS_PER_BASE: f64 = 0.8;

fn changed(job: &KmerJob, change: impl FnOnce(&mut KmerJob)) -> Outcome<KmerJob> {
    let mut other = KmerJob::new(&job.pipeline)?;
    change(&mut other);
    Ok(other)
}

/// The first reducer and its graph tasks: what the reference takes for them, and each kind of seal.
pub fn buckets(shape: Shape, reducers: u32, members: u32) -> Outcome {
    let (job, room, task) =
        (large_job(JOB_BASES, reducers, members)?, workspace(512 << 20), TaskId::new(SHUFFLE, 0));
    let pieces = lab::first_reducers_pieces(&job.pipeline, shape, JOB_BASES, 8)?;
    let (buckets, tables) = (job.reducer_buckets(0), [Tables::new(&SECRET, &job.reducer_buckets(0))]);
    let mut tallier = CellTallier::<Avx2>::new(&tables, job.geometry);
    for piece in &pieces {
        super_kmers::read(piece, buckets.clone(), job.geometry, |super_kmer, weight| {
            tallier.add_to(0, super_kmer, weight);
            Ok(())
        })?;
    }
    let tally = tallier.take()[0];
    let bases = tally.halves as f64 / 2.0 / KMERS_PER_BASE;
    let graphs = |job: &KmerJob, table: &[Piece], threads| {
        let each = |at: u32| run(job, TaskId::new(GRAPH, at), &table[at as usize..][..1], &room);
        match threads {
            1 => (0..members).map(each).collect(),
            _ => assay_program::in_parallel(members, threads, each),
        }
    };

    let reference = changed(&job, |job| plan::set_witnesses(&mut job.pipeline, Witnesses::None))?;
    let (table, reducing) = timed(|| run(&reference, task, &pieces, &room));
    let (shards, graphing) = timed(|| graphs(&reference, &table.expect("it is honest"), 1));
    let shards: Vec<Vec<Piece>> = shards?;

    let table = run(&job, task, &pieces, &room)?;
    drop(pieces);
    let plain_job = changed(&job, |job| _ = job.pipeline.stages[2].extras.pop())?;
    let solid_job = changed(&job, |job| job.packs_only_solid = true)?;
    let [plain, packed, solid] =
        [&plain_job, &job, &solid_job].map(|job| graphs(job, &table, 4).expect("it is honest"));
    assert!(shards.iter().zip(&packed).all(|(one, other)| one[1].name() == other[1].name()));

    let key = TallyKey::new([7; 16]);
    let (one, with_plain) = timed(|| plain_job.tally_jointly(&key, task, &mut plain.concat(), &room));
    let (other, with_packed) = timed(|| job.tally_jointly(&key, task, &mut packed.concat(), &room));
    assert!(one? == other?);
    let open =
        |outputs: &[Vec<Piece>]| Rounds::open(&job, 0, Key::derive(&SECRET, &buckets), tally, outputs, &room);
    let stored = Vec::from_iter(plain.iter().map(|it| it[..2].to_vec()));
    let (of_stored, with_stored) = timed(|| open(&stored));
    let (opened, with_solid) = timed(|| open(&solid));
    let (_, opened) = (of_stored?, opened?);
    if std::env::var_os("WITHOUT_PROVER").is_none() {
        let items = Items::sort(&plain_job, 0, &plain, &room)?;
        assert!(play(Source::File(Box::new(items)), opened, 512 << 20)?.0 == [true; 4]);
    }

    let [reducing, graphing, with_plain, with_packed, with_stored, with_solid] =
        [reducing, graphing, with_plain, with_packed, with_stored, with_solid].map(|ns| ns / bases);
    let bytes =
        |outputs: &[Vec<Piece>]| outputs.iter().map(|it| it[3].name().bytes).sum::<u64>() as f64 / bases;
    println!(
        "{:.0}M; reference: reduce {reducing:.2}, graph {graphing:.2}; witness: plain {with_plain:.2}, packed {with_packed:.2}; \
         proof: stored {with_stored:.2}, packed {with_solid:.2}; bytes {:.3}, {:.3}",
        bases / 1e6,
        bytes(&packed),
        bytes(&solid)
    );
    Ok(())
}

/// What the reference takes to read a file and to map it, as one mapper of 2,000 reducers.
pub fn mapping(path: &Path, bases: f64) -> Outcome {
    let (job, parts) = cut(path, Params::default(), [1, 2000, 2000], 32 << 20)?;
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let cutting =
        1e7 * stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>();
    let (pieces, mapping) = timed(|| run(&job, TaskId::new(COUNT, 0), &parts, &workspace(512 << 20)));
    black_box(pieces?);
    println!("reference: cut {:.2}, map {:.2}", cutting / bases, mapping / bases);
    Ok(())
}

#[derive(Default)]
struct Collector(Mutex<Vec<Piece>>);

impl Outlet for Collector {
    fn rates(&self) -> Rates {
        Rates::default()
    }

    fn is_backed_up(&self) -> io::Result<bool> {
        Ok(true)
    }

    fn record(&self, _: u32, _: &[PartPlace]) -> io::Result<()> {
        Ok(())
    }

    fn send(&self, part: Outgoing) -> io::Result<()> {
        self.0.lock().unwrap().push(Piece::from_bytes(part.bytes));
        Ok(())
    }

    fn note_shortage(&self, _: Shortage, _: Option<&io::Error>) {}
}

/// A notary's work on grouped parts, with 4,000 cells: as it is today, and with the proofs' tally as well.
pub fn intake(path: &Path, bases: f64) -> Outcome {
    let (job, _) = cut(path, Params::default(), [1, 4000, 4000], 64 << 20)?;
    let room = Room { memory_bytes: 4 << 30, dir: std::env::temp_dir(), spare_bytes: Box::new(|| u64::MAX) };
    let options = Options {
        packing: job.packing,
        recorded: Default::default(),
        is_rereadable: false,
        threads: 4,
        room,
    };
    let (collector, files) = (Collector::default(), [InputFile::at(path)?]);
    Grouper::new(options, &collector)
        .run(|emit: &Emit, _| job.cut(&files, &CutOptions::new(64 << 20), emit))?;
    let (parts, key, tables) = (collector.0.into_inner()?, TallyKey::new([7; 16]), all_tables(&job, &SECRET));
    let (done, today) = timed(|| parts.iter().try_for_each(|part| job.examine_part(&key, part).map(drop)));
    done?;
    let weighted = Vec::from_iter(all_tables(&job, &SECRET).into_iter().map(Tables::with_weights));
    let has_avx512 = is_x86_feature_detected!("avx512f") && std::env::var_os("WITHOUT_AVX512").is_none();
    let both = if has_avx512 { tally_both::<Avx512> } else { tally_both::<Avx2> };
    let (one, with_both) = timed(|| both(&job, &tables, &parts, false));
    let (other, merged) = timed(|| both(&job, &weighted, &parts, true));
    assert!(one? == other?);
    let bytes = parts.iter().map(|it| it.name().bytes).sum::<u64>() as f64;
    let [today, with_both, merged, bytes] = [today, with_both, merged, bytes].map(|it| it / bases);
    println!(
        "intake: today {today:.2}, both tallies {with_both:.2}, repeats merged {merged:.2}; bytes {bytes:.3}"
    );
    Ok(())
}

fn tally_both<V: Vector>(
    job: &KmerJob,
    tables: &[Tables],
    parts: &[Piece],
    merges: bool,
) -> Result<Vec<Vec<CellTally>>, Fault> {
    let (mut cells, key) = (CellTallier::<V>::new(tables, job.geometry), TallyKey::new([7; 16]));
    let both = |part| {
        let (mut seen, aes) = (PartSum::default(), PartTallier::new(&key, job, part));
        let mut aes = if merges { aes.counting_repeats() } else { aes };
        count::scan(
            job,
            part,
            |chunk| seen.add(chunk),
            #[inline(always)]
            |super_kmer, weight| {
                if merges {
                    aes.add_and(super_kmer, weight, |super_kmer, weight| cells.add(super_kmer, weight));
                } else {
                    cells.add(super_kmer, weight);
                    aes.add(super_kmer, weight);
                }
                Ok(())
            },
        )?;
        if merges {
            aes.pass_on(|super_kmer, weight| cells.add(super_kmer, weight));
        }
        black_box((aes.finish(), seen.finish(part)));
        Ok(cells.take())
    };
    parts.iter().map(both).collect()
}

/// The seals of a small job, which a real grid of that size pays for in place of those of full buckets.
pub fn small_seals(path: &Path, bases: f64, reducers: u32) -> Outcome {
    let ((job, parts), room) =
        (cut(path, Params::default(), [1, reducers, reducers], 64 << 20)?, workspace(512 << 20));
    let pieces = run(&job, TaskId::new(COUNT, 0), &parts, &room)?;
    let seal = |reducer: u32| {
        let mut outputs = reduce(&job, reducer, vec![pieces[reducer as usize].clone()], &room)?.concat();
        let task = TaskId::new(SHUFFLE, reducer);
        let (done, ns) = timed(|| job.tally_jointly(&TallyKey::new([7; 16]), task, &mut outputs, &room));
        done.map(|_| ns)
    };
    let ns: f64 = assay_program::in_parallel(reducers, 2, seal)?.into_iter().sum();
    println!("small seals {:.2}", ns / bases);
    Ok(())
}
