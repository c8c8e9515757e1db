//! The reducer: from super-k-mers to a [table](super::table) of exact counts.

use std::{
    mem,
    ops::{Range, RangeInclusive},
    sync::{Mutex, MutexGuard, atomic::AtomicU64},
};

use assay_commitment::{CHUNK_BYTES, Piece};
use assay_dataflow::share;
use assay_program::{Fault, Sharing, Sink, Units, Workspace};

use super::{
    bytes,
    counter::KmerCounter,
    table::{Blocks, SliceEncoder, TableWriter},
};
use crate::{
    cpu,
    format::{shape::ShapeCode, super_kmers::SuperKmerReader},
    job::KmerJob,
    kmer::SuperKmer,
    sorter::Sorter,
};

/// A little under the usual, for k = 31.
const PIECE_BYTES_PER_SUPER_KMER: u64 = 8;
/// The bytes of input that are sorted at a time. Their super-k-mers stay in the processor's second cache.
const PASS_BYTES: u64 = 512 << 10;
/// An open piece holds a window of its file in memory, and a frame. An honest frame is no longer than this.
const FRAME_BYTES: u64 = 16 << 10;
/// A longer window saves seeks. With the shortest, 8,000 pieces can be open in the default memory.
const WINDOW_BYTES: RangeInclusive<u64> = CHUNK_BYTES as u64..=64 << 10;
/// Each *group* of pieces has a lock, so up to this many threads read at once.
const GROUPS: usize = 32;

type Group = Vec<Option<SuperKmerReader>>;

/// Every piece is in bucket order, so the reducer reads them side by side, and sorts a few buckets at a time. However
/// large its input, it then needs scratch space only for a bucket that outgrows the room. Each such *pass* can go
/// to another core.
pub fn run(
    job: &KmerJob,
    reducer: u32,
    pieces: &[Piece],
    output: &mut dyn Sink,
    workspace: &Workspace,
) -> Result<(), Fault> {
    let (buckets, shapes, memory) =
        (job.reducer_buckets(reducer), &ShapeCode::whole(), workspace.memory_bytes as u64);
    let window_bytes = (memory / 2 / pieces.len().max(1) as u64).saturating_sub(FRAME_BYTES);
    let window_bytes = window_bytes.clamp(*WINDOW_BYTES.start(), *WINDOW_BYTES.end());
    let reader_bytes = |piece: &Piece| (2 * piece.name().bytes).min(window_bytes + FRAME_BYTES);
    let readers_bytes: u64 = pieces.iter().map(reader_bytes).sum();
    // With no room to keep all pieces open, each is read whole in its turn.
    let (passes, readers_bytes) = match readers_bytes <= memory / 8 * 5 {
        true => ((bytes(pieces) / PASS_BYTES).clamp(1, buckets.len() as u64) as u32, readers_bytes),
        false => (1, 0),
    };
    let open = |piece: &Piece| piece.reader().holding_at_most(window_bytes as usize);
    let reader = |piece| Some(SuperKmerReader::new(open(piece), buckets.clone()));
    let groups: Vec<Mutex<Group>> = pieces
        .chunks(pieces.len().div_ceil(GROUPS).max(1))
        .map(|group| Mutex::new(group.iter().map(reader).collect()))
        .collect();
    let (idle_cores, backlog_bytes) = (output.idle_cores(), workspace.memory_bytes / 16);
    let sorter_bytes =
        ((memory / 4 * 3).saturating_sub(readers_bytes) as usize).saturating_sub(backlog_bytes);
    let (next_pass, kmers_left) = (Mutex::new(Group::new()), AtomicU64::new(job.kmers_max()));

    // A pass locks each group before it lets go of the one before, so no later pass can overtake it.
    let read = |units: &Units<Blocks>, first: MutexGuard<Group>, end: u32, sorter: &mut Sorter| {
        let mut held = first;
        for group in &groups {
            drop(mem::replace(&mut held, group.lock().unwrap()));
            units.check()?;
            for slot in held.iter_mut() {
                let reader = slot.as_mut().expect("it is closed in the last pass");
                let push = |super_kmer: SuperKmer, weight| Ok(sorter.push(super_kmer.key(), weight)?);
                cpu::fastest(
                    #[inline(always)]
                    || reader.read_below(end, (job.geometry, shapes), push),
                )
                .map_err(|fault| units.fail(fault))?;
                slot.take_if(|_| end == buckets.end);
            }
        }
        Ok::<_, Fault>(())
    };
    let count = |units: &Units<Blocks>| {
        let mut sorter = Sorter::new(sorter_bytes, &workspace.scratch);
        let encoder = SliceEncoder::new(job, reducer, |blocks| {
            let bytes = blocks.bytes();
            units.put(blocks, bytes)
        });
        let mut counter = KmerCounter::new(job.params, &kmers_left, workspace, encoder);
        loop {
            let first = next_pass.lock().unwrap();
            let Some(pass) = units.take() else { return Ok(()) };
            let Range { start, end } = share(pass, passes, buckets.len() as u32);
            let (start, end) = (buckets.start + start, buckets.start + end);
            sorter.expect(
                bytes(pieces) / PIECE_BYTES_PER_SUPER_KMER / u64::from(passes),
                SuperKmer::keys(start..end),
            );
            read(units, first, end, &mut sorter)?;
            cpu::fastest(
                #[inline(always)]
                || {
                    sorter.drain(
                        #[inline(always)]
                        |key, weight| counter.add_super_kmer(SuperKmer::from_key(key), weight),
                    )
                },
            )?;
            counter.flush()?.flush()?;
            units.end()?;
        }
    };
    let mut table = TableWriter::new(job, reducer, output);
    let sharing = Sharing { idle_cores: idle_cores.as_deref(), backlog_bytes };
    sharing.run(passes, |blocks| table.write(blocks), count)?;
    table.finish()
}
