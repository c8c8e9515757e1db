//! What `examples/sumcheck.rs` measures. Times are the thread's CPU.

use std::{error::Error, path::Path};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{CutOptions, Fault, InputFile, Program, Scratch, Workspace, collect_parts};

pub use super::lies::mount as lies;
use super::{
    field::Vector,
    key::checksum_key,
    tally::{CellTallier, CellTally, Packed, Tables},
};
use crate::{
    Params,
    format::super_kmers,
    job::KmerJob,
    plan::{self, SHUFFLE},
    stage::count,
};

pub(super) type Outcome<T = ()> = Result<T, Box<dyn Error>>;

pub(super) const SECRET: [u8; 32] = [7; 32];

pub(super) fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        // The file is brought up to date when the thread gives way.
        std::thread::sleep(std::time::Duration::from_micros(1));
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
        text.split(' ').next().and_then(|ns| ns.parse::<f64>().ok()).expect("it starts with a number")
    };
    let start = now();
    (work(), now() - start)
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

pub(super) fn large_job(bases: u64, reducers: u32, graph_tasks: u32) -> Result<KmerJob, Fault> {
    let (mappers, graph_tasks) = (2000, Some(reducers * graph_tasks));
    let widths = plan::Overrides { mappers: Some(mappers), reducers: Some(reducers), graph_tasks };
    let draft = plan::draft(Params::default(), bases, plan::FleetSize::default(), widths);
    KmerJob::new(&plan::finish(
        &draft.pipeline,
        widths,
        &vec![bases / 4 / u64::from(mappers); mappers as usize],
    ))
}
