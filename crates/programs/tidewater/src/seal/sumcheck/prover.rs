//! The worker's side of a try, in bounded memory.
//!
//! Items are sorted, so those that differ only in their lowest bits are neighbours. One pass over them serves several rounds, which
//! are called a *stage*: it adds up `w(x) v(y)` over the pairs that agree above the stage's bits, by their values of those bits.
//! Each pass works out the bits of earlier stages again from the file of items, until the rows that are left fit in memory.

use std::io::{BufWriter, Read, Seek, Write};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{Fault, ScratchFile, Workspace};

use super::{
    checker::{Opening, Rounds},
    field::{Avx2, Basis, Field, Moduli, RUNS, Residues, Vector},
    key::{BUCKET_SHIFT, SIDES_SHIFT, item},
};
use crate::{cpu, format::block::KmerClass, job::KmerJob, lab::forge::read_with_witness, plan::SHUFFLE};

const STAGE_BITS_MAX: usize = 8;
/// A stage takes so many bits that this many rows become one, on average.
const MERGED_MAX: f64 = 4.0;
const BUFFER_BYTES: usize = 1 << 20;
/// Stands for a gap that takes a long word.
const FAR: u32 = u32::MAX;

/// The values of `w` and of `w + u` at the challenges so far, and at these further bits.
#[derive(Clone, Copy)]
pub struct Row {
    pub bits: u64,
    pub w: Residues,
    pub v: Residues,
}

/// All of a cell's items in order, as gaps, each with a lowest bit that says whether it is weak.
pub struct Items {
    file: ScratchFile,
    /// How many items are left if so many of their lowest bits are dropped.
    rows: [u64; 65],
    pub bytes: u64,
}

impl Items {
    /// It needs no secret, and so can be done while the shards travel.
    pub fn sort(
        job: &KmerJob,
        reducer: u32,
        outputs: &[Vec<Piece>],
        workspace: &Workspace,
    ) -> Result<Self, Fault> {
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, workspace.scratch.file()?);
        let (mut rows, mut last, mut written) = ([0; 65], None, Ok(()));
        let mut flush = |bucket: &mut Vec<u64>| {
            bucket.sort_unstable();
            bucket.drain(..).try_for_each(|word| {
                let before = last.replace(word);
                rows[before.map_or(64, |before: u64| ((word ^ before) >> 1).ilog2() as usize)] += 1;
                let gap = word - before.unwrap_or(0);
                file.write_all(&(gap.min(FAR.into()) as u32).to_le_bytes())?;
                if gap >= FAR.into() { file.write_all(&gap.rotate_left(32).to_le_bytes()) } else { Ok(()) }
            })
        };
        let (first_bucket, mut bucket) = (job.reducer_buckets(reducer).start, Vec::<u64>::new());
        for (member, output) in job.pipeline.consumers(TaskId::new(SHUFFLE, reducer)).zip(outputs) {
            read_with_witness(job, member.index, output, |class, block| {
                let index = block.bucket - first_bucket;
                if written.is_ok()
                    && bucket.first().is_some_and(|it| it >> (BUCKET_SHIFT + 1) != u64::from(index))
                {
                    written = flush(&mut bucket);
                }
                let is_weak = u64::from(class == KmerClass::Weak);
                bucket.extend(block.kmers.iter().map(|&kmer| item(index, kmer, job.geometry) << 1 | is_weak));
            })?;
        }
        written.and_then(|()| flush(&mut bucket))?;
        (0..64).rev().for_each(|bit| rows[bit] += rows[bit + 1]);
        let mut file = file.into_inner().map_err(|error| error.into_error())?;
        Ok(Self { bytes: file.stream_position()?, file, rows })
    }

    pub fn len(&self) -> u64 {
        self.rows[0]
    }

    /// Hands over the rows that these challenges leave.
    #[inline(always)]
    fn read(
        &mut self,
        field: &Field,
        challenges: &[Residues],
        mut each: impl FnMut(Row),
    ) -> Result<(), Fault> {
        self.file.rewind()?;
        let (basis, moduli) = (Basis::<11>::new(field, challenges), Avx2::moduli(field));
        let (mut word, mut merger, mut buffer) = (0, Merger::new(moduli), vec![0u32; BUFFER_BYTES / 4]);
        // A far gap is its mark, its high half and its low half.
        let (mut left, mut halves_due) = (self.bytes as usize / 4, 0);
        while left > 0 {
            let gaps = &mut buffer[..left.min(BUFFER_BYTES / 4)];
            self.file.read_exact(bytemuck::cast_slice_mut(gaps))?;
            left -= gaps.len();
            for &gap in &*gaps {
                if halves_due == 0 && gap == FAR {
                    halves_due = 2;
                    continue;
                } else if halves_due == 2 {
                    (word, halves_due) = (word + (u64::from(gap) << 32), 1);
                    continue;
                }
                (word, halves_due) = (word + u64::from(gap), 0);
                let v = basis.at(word >> 1, moduli).reduced(moduli);
                let w = std::hint::select_unpredictable(word & 1 == 1, v, Avx2::zero());
                if let Some(row) = merger.add(word >> (challenges.len() + 1), w, v) {
                    each(row);
                }
            }
        }
        if let Some(row) = merger.finish() {
            each(row);
        }
        Ok(())
    }
}

/// Adds up neighbours that have the same further bits.
struct Merger {
    moduli: Moduli<Avx2>,
    open: Option<(u64, Avx2, Avx2)>,
}

impl Merger {
    #[inline(always)]
    fn new(moduli: Moduli<Avx2>) -> Self {
        Self { moduli, open: None }
    }

    /// Returns the row that this one ends.
    #[inline(always)]
    fn add(&mut self, bits: u64, w: Avx2, v: Avx2) -> Option<Row> {
        if let Some(open) = &mut self.open
            && open.0 == bits
        {
            *open = (bits, open.1.plus(w).reduced(self.moduli), open.2.plus(v).reduced(self.moduli));
            return None;
        }
        let ended = self.finish();
        self.open = Some((bits, w, v));
        ended
    }

    #[inline(always)]
    fn finish(&mut self) -> Option<Row> {
        let (bits, w, v) = self.open.take()?;
        Some(Row { bits, w: w.residues(), v: v.residues() })
    }
}

/// The sums of one pass.
struct Stage<'a> {
    bits: usize,
    moduli: Moduli<Avx2>,
    /// The function `c`, and how far below the sides the rows' bits begin.
    terms: (&'a [Residues], usize),
    /// The rows so far that agree with the last above the stage's bits.
    group: Vec<Row>,
    pairs: Vec<Avx2>,
    /// Each row with itself, and with `c`.
    singles: Vec<[Avx2; 2]>,
}

impl Stage<'_> {
    #[inline(always)]
    fn add(&mut self, row: Row) {
        let (low, moduli) = (row.bits as usize & ((1 << self.bits) - 1), self.moduli);
        if self.group.last().is_some_and(|last| (last.bits ^ row.bits) >> self.bits != 0) {
            self.group.clear();
        }
        let (w, v) = (Avx2::splat(row.w), Avx2::splat(row.v));
        for other in &self.group {
            let sum = &mut self.pairs[low << self.bits | other.bits as usize & ((1 << self.bits) - 1)];
            *sum =
                sum.plus(w.times(Avx2::splat(other.v), moduli)).plus(v.times(Avx2::splat(other.w), moduli));
        }
        let (c, [square, linear]) =
            (Avx2::splat(self.terms.0[(row.bits >> self.terms.1) as usize]), &mut self.singles[low]);
        (*square, *linear) = (square.plus(w.times(v, moduli)), linear.plus(w.times(c, moduli)));
        self.group.push(row);
    }

    /// Plays the stage's rounds.
    fn play(self, field: &Field, ask: &mut Ask) -> Result<Vec<Residues>, Fault> {
        let (reduce, width) = (|sum: Avx2| field.of_sums(sum.sums()), 1 << self.bits);
        let mut pairs = Vec::from_iter(self.pairs.into_iter().map(reduce));
        (0..width).for_each(|at| pairs[at * width + at] = reduce(self.singles[at][0]));
        let mut linear = Vec::from_iter(self.singles.iter().map(|it| reduce(it[1])));
        let mut challenges = Vec::new();
        for width in (1..=self.bits).rev().map(|bits| 1usize << bits) {
            let bind = |pairs: &[Residues], row: usize, column: usize, at: Residues| {
                let along = |row: usize| {
                    field.between(pairs[row * width + column], pairs[row * width + column + 1], at)
                };
                field.between(along(row), along(row + 1), at)
            };
            let message = [0, 2].map(|at| field.number(at)).map(|at| {
                let term = |low| {
                    field.add(bind(&pairs, low, low, at), field.between(linear[low], linear[low + 1], at))
                };
                (0..width).step_by(2).fold(Residues::default(), |sum, low| field.add(sum, term(low)))
            });
            let (at, half) = (ask(message)?, width / 2);
            pairs = (0..half * half).map(|it| bind(&pairs, it / half * 2, it % half * 2, at)).collect();
            linear = halved(field, &linear, at);
            challenges.push(at);
        }
        Ok(challenges)
    }
}

fn halved(field: &Field, values: &[Residues], at: Residues) -> Vec<Residues> {
    values.as_chunks().0.iter().map(|&[zero, one]| field.between(zero, one, at)).collect()
}

/// Sends a round's message, and returns its challenge.
pub type Ask<'a> = dyn FnMut([Residues; 2]) -> Result<Residues, Fault> + 'a;

/// What a proof is made from.
pub enum Source {
    File(Box<Items>),
    /// Sorted rows, with their bits below this one bound.
    Memory(Vec<Row>, usize),
}

/// Plays all rounds, and returns how often it read the file.
pub fn prove(
    mut source: Source,
    opening: &Opening,
    memory_bytes: usize,
    ask: &mut Ask,
) -> Result<u32, Fault> {
    let (field, terms) = (&opening.field, opening.spectrum_terms());
    let counts = match &source {
        Source::File(items) => items.rows,
        Source::Memory(..) => [1; _],
    };
    let (mut challenges, mut readings) = (Vec::new(), 0);
    loop {
        let bound = challenges.len();
        let is_sparse = |bits: &usize| counts[bound] as f64 <= MERGED_MAX * counts[bound + bits] as f64;
        let bits = (2..=STAGE_BITS_MAX).rfind(is_sparse).unwrap_or(1).min(SIDES_SHIFT - bound);
        let stage = cpu::fastest(
            #[inline(always)]
            || {
                let mut stage = Stage {
                    bits,
                    moduli: Avx2::moduli(field),
                    terms: (&terms, SIDES_SHIFT - bound),
                    group: Vec::new(),
                    pairs: vec![Avx2::zero(); 1 << (2 * bits)],
                    singles: vec![[Avx2::zero(); 2]; 1 << bits],
                };
                match &mut source {
                    Source::File(items) => {
                        let fits = bits == 0 || counts[bound] as usize * size_of::<Row>() <= memory_bytes / 2;
                        let mut rows = Vec::with_capacity(if fits { counts[bound] as usize } else { 0 });
                        items.read(
                            field,
                            &challenges,
                            #[inline(always)]
                            |row| {
                                stage.add(row);
                                if fits {
                                    rows.push(row);
                                }
                            },
                        )?;
                        readings += 1;
                        if fits {
                            source = Source::Memory(rows, bound);
                        }
                    }
                    Source::Memory(rows, earlier) => {
                        bind_rows(rows, field, &challenges[std::mem::replace(earlier, bound)..]);
                        for &row in &*rows {
                            stage.add(row);
                        }
                    }
                }
                Ok::<_, Fault>(stage)
            },
        )?;
        if let (0, Source::Memory(rows, _)) = (bits, &source) {
            return prove_densely(rows, field, terms, ask).map(|()| readings);
        }
        challenges.extend(stage.play(field, ask)?);
    }
}

#[inline(always)]
fn bind_rows(rows: &mut Vec<Row>, field: &Field, challenges: &[Residues]) {
    let (basis, moduli) = (field.basis(challenges), Avx2::moduli(field));
    let (mut merger, mut kept) = (Merger::new(moduli), 0);
    let cells = std::cell::Cell::from_mut(&mut rows[..]).as_slice_of_cells();
    let mut keep = |row| {
        cells[kept].set(row);
        kept += 1;
    };
    for cell in cells {
        let Row { bits, w, v } = cell.get();
        let factor = Avx2::splat(basis[bits as usize & (basis.len() - 1)]);
        let (w, v) = (Avx2::splat(w).times(factor, moduli), Avx2::splat(v).times(factor, moduli));
        merger.add(bits >> challenges.len(), w.reduced(moduli), v.reduced(moduli)).map(&mut keep);
    }
    merger.finish().map(keep);
    rows.truncate(kept);
}

/// The rounds of the sides and the bucket, on which `c` depends. `v` begins as `c`.
fn prove_densely(rows: &[Row], field: &Field, mut v: Vec<Residues>, ask: &mut Ask) -> Result<(), Fault> {
    let mut w = vec![Residues::default(); v.len()];
    for row in rows {
        let at = row.bits as usize;
        (w[at], v[at]) = (row.w, field.add(v[at], row.v));
    }
    while w.len() > 1 {
        let message = [0, 2].map(|at| field.number(at)).map(|at| {
            let terms = halved(field, &w, at).into_iter().zip(halved(field, &v, at));
            terms.fold(Residues::default(), |sum, (w, v)| field.add(sum, field.mul(w, v)))
        });
        let at = ask(message)?;
        (w, v) = (halved(field, &w, at), halved(field, &v, at));
    }
    Ok(())
}

/// A whole try, in one process.
pub fn play(
    source: Source,
    (mut rounds, opening): (Rounds, Opening),
    memory_bytes: usize,
) -> Result<([bool; RUNS], u32), Fault> {
    let readings = prove(source, &opening, memory_bytes, &mut |message| rounds.take(message))?;
    Ok((rounds.finish(), readings))
}
