//! What `examples/sumcheck.rs` measures. Times are the thread's CPU.

use std::{error::Error, hint::black_box, path::Path};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{
    CutOptions, Fault, InputFile, Program, Scratch, Seal, TallyKey, Workspace, collect_parts,
};

pub use super::lies::mount as lies;
use super::{
    checker::Rounds,
    field::{Avx2, Avx512, Portable, Vector},
    key::{Key, checksum_key},
    prover::{Items, Source, play},
    tally::{CellTallier, CellTally, Packed, Tables},
};
use crate::{
    Params, cpu,
    format::super_kmers,
    job::KmerJob,
    lab::{self, Shape},
    plan::{self, SHUFFLE},
    stage::count,
};

pub(super) type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const SECRET: [u8; 32] = [7; 32];
const KMERS_PER_BASE: f64 = 0.8;

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        // The file is brought up to date when the thread gives way.
        std::thread::sleep(std::time::Duration::from_micros(1));
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
        text.split(' ').next().and_then(|ns| ns.parse::<f64>().ok()).expect("it starts with a number")
    };
    let start = now();
    (work(), now() - start)
}

fn peak_megabytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let line = text.lines().find(|line| line.starts_with("VmHWM")).expect("it has that line");
    line.split_whitespace().nth(1).and_then(|kb| kb.parse::<u64>().ok()).expect("it has a number") / 1000
}

pub(super) fn workspace(memory_bytes: usize) -> Workspace {
    Workspace { memory_bytes, scratch: Scratch::unlimited(std::env::temp_dir()) }
}

/// A job on a file of reads, and its parts.
pub(super) fn cut(
    path: &Path,
    params: Params,
    widths: [u32; 3],
    part_bytes: usize,
) -> Outcome<(KmerJob, Vec<Piece>)> {
    let [mappers, reducers, graph_tasks] = widths.map(Some);
    let widths = plan::Overrides { mappers, reducers, graph_tasks };
    let draft = plan::draft(params, path.metadata()?.len(), plan::FleetSize::default(), widths);
    let (files, job) = ([InputFile::at(path)?], KmerJob::new(&draft.pipeline)?);
    let parts = collect_parts(|emit| job.cut(&files, &CutOptions::new(part_bytes), emit))?;
    let sizes = Vec::from_iter(parts.iter().map(|part| part.len() as u64));
    let job = KmerJob::new(&plan::finish(&draft.pipeline, widths, &sizes))?;
    Ok((job, parts.into_iter().map(Piece::from_bytes).collect()))
}

pub(super) fn all_tables(job: &KmerJob, secret: &[u8; 32]) -> Vec<Tables> {
    (0..job.reducers()).map(|reducer| Tables::new(secret, &job.reducer_buckets(reducer))).collect()
}

pub(super) fn tally_part<V: Vector>(
    job: &KmerJob,
    tallier: &mut CellTallier<V>,
    part: &Piece,
) -> Result<Vec<CellTally>, Fault> {
    count::scan(
        job,
        part,
        |_| Ok(()),
        #[inline(always)]
        |super_kmer, weight| {
            tallier.add(super_kmer, weight);
            Ok(())
        },
    )?;
    Ok(tallier.take())
}

/// What a reducer adds up over a mapper's piece.
pub(super) fn checksum(job: &KmerJob, reducer: u32, secret: &[u8; 32], piece: &Piece) -> Result<u128, Fault> {
    let buckets = job.reducer_buckets(reducer);
    let (key, mut sum) = (checksum_key(secret, &buckets), 0u128);
    super_kmers::read(piece, buckets, job.geometry, |super_kmer, weight| {
        sum = sum.wrapping_add(Packed::of(super_kmer).checksum(key) * u128::from(weight));
        Ok(())
    })?;
    Ok(sum)
}

pub(super) fn run(
    job: &KmerJob,
    task: TaskId,
    inputs: &[Piece],
    room: &Workspace,
) -> Result<Vec<Piece>, Fault> {
    let mut output = vec![Vec::new(); job.pipeline.pieces(task) as usize];
    job.run(task, inputs, &mut output, room)?;
    Ok(output.into_iter().map(Piece::from_bytes).collect())
}

/// The outputs of a reducer's graph tasks.
pub(super) fn reduce(
    job: &KmerJob,
    reducer: u32,
    pieces: Vec<Piece>,
    room: &Workspace,
) -> Result<Vec<Vec<Piece>>, Fault> {
    let task = TaskId::new(SHUFFLE, reducer);
    let table = run(job, task, &{ pieces }, room)?;
    job.pipeline.consumers(task).zip(table).map(|(member, piece)| run(job, member, &[piece], room)).collect()
}

/// Times the intake of a file's parts, with each kind of tally in turn.
pub fn intake(path: &Path, bases: f64, cells: u32, part_bytes: usize) -> Outcome {
    let (job, parts) = cut(path, Params::default(), [1, cells, cells], part_bytes)?;
    let (tables, ns) = timed(|| all_tables(&job, &SECRET));
    let megabytes = tables.iter().map(Tables::bytes).sum::<usize>() / 1_000_000;
    println!("{} parts; {cells} keys take {:.2} s and {megabytes} MB", parts.len(), ns / 1e9);
    fn all<V: Vector>(
        job: &KmerJob,
        tables: &[Tables],
        parts: &[Piece],
        with_aes: bool,
    ) -> Vec<Vec<CellTally>> {
        let mut tallier = CellTallier::<V>::new(tables, job.geometry);
        let both = |part| {
            let mut aes =
                crate::seal::SuperKmerTallier::new(&TallyKey::new([7; 16]), job.reducers(), job.geometry);
            count::scan(
                job,
                part,
                |_| Ok(()),
                #[inline(always)]
                |super_kmer, weight| {
                    tallier.add(super_kmer, weight);
                    if with_aes {
                        aes.add(super_kmer, weight);
                    }
                    Ok(())
                },
            )
            .expect("the part is our own");
            black_box(aes.finish());
            tallier.take()
        };
        parts.iter().map(both).collect()
    }
    let truth = all::<Portable>(&job, &tables, &parts, false);
    let kmers: u64 = truth.iter().flatten().map(|it| it.kmers).sum();
    println!("{:.3} copies of k-mers a base", kmers as f64 / bases);
    let scan = || {
        let each = |super_kmer, _| {
            black_box(super_kmer);
            Ok(())
        };
        parts.iter().all(|part| count::scan(&job, part, |_| Ok(()), each).is_ok())
    };
    let aes = || parts.iter().all(|part| job.tally_part(&TallyKey::new([7; 16]), part).is_ok());
    let has_avx512 = std::env::var_os("WITHOUT_AVX512").is_none();
    let widest = |with_aes| match has_avx512 {
        true => all::<Avx512>(&job, &tables, &parts, with_aes) == truth,
        false => all::<Avx2>(&job, &tables, &parts, with_aes) == truth,
    };
    let ways: [(&str, &dyn Fn() -> bool); 6] = [
        ("the scan alone", &scan),
        ("with AES", &aes),
        ("with the new tally", &|| widest(false)),
        ("with both", &|| widest(true)),
        ("new, in 256 bits", &|| all::<Avx2>(&job, &tables, &parts, false) == truth),
        ("new, in plain Rust", &|| all::<Portable>(&job, &tables, &parts, false) == truth),
    ];
    let mut times = ways.map(|_| Vec::new());
    for _ in 0..3 {
        for ((_, way), times) in ways.iter().zip(&mut times) {
            let (agrees, ns) = timed(way);
            assert!(agrees);
            times.push(ns / bases);
        }
    }
    ways.iter().zip(times).for_each(|((name, _), times)| println!("{name:<20}{times:.2?} ns a base"));
    Ok(())
}

fn large_job(bases: u64, reducers: u32, graph_tasks: u32) -> Result<KmerJob, Fault> {
    let (mappers, graph_tasks) = (2000, Some(reducers * graph_tasks));
    let widths = plan::Overrides { mappers: Some(mappers), reducers: Some(reducers), graph_tasks };
    let draft = plan::draft(Params::default(), bases, plan::FleetSize::default(), widths);
    KmerJob::new(&plan::finish(
        &draft.pipeline,
        widths,
        &vec![bases / 4 / u64::from(mappers); mappers as usize],
    ))
}

/// Makes the first reducer of a large job, and saves its graph tasks' outputs and its tally in `folder`.
pub fn make(folder: &Path, shape: Shape, bases: u64, reducers: u32, members: u32) -> Outcome {
    let (job, room) = (large_job(bases, reducers, members)?, workspace(512 << 20));
    let pieces = lab::first_reducers_pieces(&job.pipeline, shape, bases, 4)?;
    let (buckets, tables) = (job.reducer_buckets(0), [Tables::new(&SECRET, &job.reducer_buckets(0))]);
    let mut tallier = CellTallier::<Avx2>::new(&tables, job.geometry);
    for piece in &pieces {
        super_kmers::read(piece, buckets.clone(), job.geometry, |super_kmer, weight| {
            tallier.add_to(0, super_kmer, weight);
            Ok(())
        })?;
    }
    let tally = tallier.take()[0];
    let slice_bases = tally.kmers as f64 / KMERS_PER_BASE / 1.09;
    let decode = |piece| {
        let each = |super_kmer, _| {
            black_box(super_kmer);
            Ok(())
        };
        super_kmers::read(piece, buckets.clone(), job.geometry, each)
    };
    let (_, decoding) = timed(|| pieces.iter().try_for_each(decode));
    let (sum, checking) =
        timed(|| pieces.iter().map(|it| checksum(&job, 0, &SECRET, it)).sum::<Result<u128, _>>());
    assert!(sum? == tally.checksum);
    let (outputs, reducing) = timed(|| reduce(&job, 0, pieces, &room));
    let [decoding, checking, reducing] = [decoding, checking, reducing].map(|ns| ns / 1e9);
    println!(
        "about {slice_bases:.3e} bases; s: decoding {decoding:.1}, with checksums {checking:.1}, the kernels {reducing:.1}"
    );
    for (at, piece) in outputs?.concat().iter().enumerate() {
        std::fs::write(folder.join(at.to_string()), piece.to_bytes()?)?;
    }
    let words = tally.value.0.map(u64::from).into_iter().chain([tally.kmers, tally.halves]);
    Ok(std::fs::write(folder.join("tally"), bytemuck::cast_slice(&Vec::from_iter(words)))?)
}

/// Seals what `make` saved, with the witness and with a proof.
pub fn seal(folder: &Path, bases: u64, reducers: u32, members: u32, memory_bytes: usize) -> Outcome {
    let (job, room) = (large_job(bases, reducers, members)?, workspace(memory_bytes));
    let load = |at: u32| std::fs::read(folder.join(at.to_string())).map(Piece::from_bytes);
    let pieces = (0..3 * members).map(load).collect::<Result<Vec<_>, _>>()?;
    let outputs = Vec::from_iter(pieces.chunks(3).map(<[_]>::to_vec));
    let words = Vec::from_iter(
        std::fs::read(folder.join("tally"))?.as_chunks().0.iter().copied().map(u64::from_le_bytes),
    );
    let value = super::field::Residues(std::array::from_fn(|run| words[run] as u32));
    let tally = CellTally { value, kmers: words[4], halves: words[5], checksum: 0 };
    let bytes = |piece: usize| outputs.iter().map(|it| it[piece].name().bytes).sum::<u64>() / 1_000_000;
    println!("{} copies in the reads; shards {} MB, witnesses {} MB", tally.kmers, bytes(1), bytes(2));
    let held = peak_megabytes();

    let task = TaskId::new(SHUFFLE, 0);
    let (joint, jointly) = timed(|| job.tally_jointly(&TallyKey::new([7; 16]), task, &pieces, &room));
    joint?;
    let key = Key::derive(&SECRET, &job.reducer_buckets(0));
    let shards = Vec::from_iter(outputs.iter().map(|it| it[..2].to_vec()));
    let (opened, opening) = timed(|| Rounds::open(&job, 0, key, tally, &shards, &room));
    println!("the notary: {:.1} s with the witness, {:.1} s with a proof", jointly / 1e9, opening / 1e9);
    let (items, sorting) = timed(|| cpu::fastest(|| Items::sort(&job, 0, &outputs, &room)));
    let (items, opened) = (items?, opened?);
    let (count, scratch, rounds) = (items.len(), items.bytes / 1_000_000, opened.1.bits);
    let (played, proving) = timed(|| play(Source::File(Box::new(items)), opened, memory_bytes));
    let (runs, readings) = played?;
    println!(
        "the prover: {count} items, {:.1} s to sort, {:.1} s for {rounds} rounds, {:.0} ns an item; {readings} readings of {scratch} MB; \
         {} MB of memory beside its inputs; accepted {runs:?}",
        sorting / 1e9,
        proving / 1e9,
        (sorting + proving) / count as f64,
        peak_megabytes() - held
    );
    Ok(())
}

/// Runs a whole small job, and times both seals of every reducer.
pub fn seals(path: &Path, bases: f64, reducers: u32) -> Outcome {
    let (job, parts) = cut(path, Params::default(), [1, reducers, reducers], 64 << 20)?;
    let (room, tables) = (workspace(900 << 20), all_tables(&job, &SECRET));
    let mut tallier = CellTallier::<Avx2>::new(&tables, job.geometry);
    let tallies =
        parts.iter().map(|part| tally_part(&job, &mut tallier, part)).collect::<Result<Vec<_>, _>>()?;
    let (mut with_witness, mut with_proof, mut proving, mut bytes) = (0.0, 0.0, 0.0, [0; 3]);
    for (reducer, piece) in (0..).zip(run(&job, TaskId::new(plan::COUNT, 0), &parts, &room)?) {
        let (outputs, task) = (reduce(&job, reducer, vec![piece], &room)?, TaskId::new(SHUFFLE, reducer));
        let (joint, ns) = timed(|| job.tally_jointly(&TallyKey::new([7; 16]), task, &outputs[0], &room));
        with_witness += joint.map(|_| ns)?;
        let cell = reducer as usize;
        let tally = tallies.iter().fold(CellTally::default(), |sum, it| tables[cell].add(sum, it[cell]));
        let key = Key::derive(&SECRET, &job.reducer_buckets(reducer));
        let (opened, ns) = timed(|| Rounds::open(&job, reducer, key, tally, &outputs, &room));
        with_proof += ns;
        let prove =
            || play(Source::File(Box::new(Items::sort(&job, reducer, &outputs, &room)?)), opened?, 900 << 20);
        let (played, ns) = timed(prove);
        assert!(played?.0 == [true; 4]);
        proving += ns;
        (0..3).for_each(|at| bytes[at] += outputs[0][at].name().bytes);
    }
    let [with_witness, with_proof, proving, shards, witnesses] =
        [with_witness, with_proof, proving, bytes[1] as f64, bytes[2] as f64].map(|it| it / bases);
    println!(
        "ns a base: with the witness {with_witness:.2}, with a proof {with_proof:.2}, the prover {proving:.0}"
    );
    println!("bytes a base: shards {shards:.3}, witnesses {witnesses:.3}");
    Ok(())
}
