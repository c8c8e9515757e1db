//! The notary's side of a try.

use std::{array::from_fn, ops::Range};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{Fault, Workspace};

use super::{
    field::{Avx2, Basis, Field, RUNS, Residues, Vector},
    key::{BUCKET_SHIFT, Key, SIDES_SHIFT, item},
    tally::CellTally,
};
use crate::{
    cpu,
    format::{digest::Digest, require, spectrum::Spectrum},
    job::KmerJob,
    kmer::{CountedKmers, Kmer},
    plan::SHUFFLE,
    seal::{add_to_spectrum, check_digest, packed::tally_and_restore, path_sorter::PathSorter},
    stage::graph::DIGEST_PIECE,
};

const KMERS_MAX: u64 = 1 << 62;
/// A count below this is below every prime.
const SMALL_COUNT: u64 = 1 << 30;

/// What the prover is told once the statement is fixed.
#[derive(Clone)]
pub struct Opening {
    pub field: Field,
    /// Each graph task's buckets, counted from the cell's first, and its weight.
    pub weights: Vec<(Range<u32>, Residues)>,
    pub bits: usize,
}

impl Opening {
    /// The function `c`, for each value of an item's sides and bucket.
    pub fn spectrum_terms(&self) -> Vec<Residues> {
        let field = &self.field;
        let mut terms = vec![field.sub(Residues::default(), field.one); 1 << (self.bits - SIDES_SHIFT)];
        for (buckets, weight) in &self.weights {
            let once = field.sub(*weight, field.one);
            let of_buckets = &mut terms.as_chunks_mut().0[buckets.start as usize..buckets.end as usize];
            of_buckets.fill([field.add(once, *weight), once, once, once]);
        }
        terms
    }
}

/// A try that is under way.
pub struct Rounds {
    key: Key,
    round: usize,
    claim: Residues,
    /// What the last claim must be.
    goal: Residues,
}

impl Rounds {
    /// Checks the shards and digests of a reducer's graph tasks, and so fixes the statement. It reads no witness.
    pub fn open(
        job: &KmerJob,
        reducer: u32,
        key: Key,
        input: CellTally,
        outputs: &[Vec<Piece>],
        workspace: &Workspace,
    ) -> Result<(Self, Opening), Fault> {
        let members = job.pipeline.consumers(TaskId::new(SHUFFLE, reducer));
        require(job.params.min_count == 2 && input.kmers < KMERS_MAX, "it needs a witness")?;
        require(outputs.len() == members.len(), "it has the wrong number of outputs")?;
        let (field, first_bucket) = (key.field, job.reducer_buckets(reducer).start);
        let (mut shards, mut sorter) = (ShardSums::new(&key), PathSorter::new(job.params, workspace));
        let (mut weights, mut claim, mut halves) = (Vec::new(), Residues::default(), 0);
        for (member, output) in members.zip(outputs) {
            let (mut claimed, mut spectrum) = (Spectrum::default(), Spectrum::default());
            claimed.absorb(&mut output[DIGEST_PIECE as usize].reader())?;
            let weak_halves = claimed.lines().find(|line| line.0 == 1).map_or(0, |line| line.1);
            spectrum.add(1, weak_halves)?;
            if output.get(3).is_some_and(|packed| packed.name().bytes > 0) {
                let add = |bucket, class: &CountedKmers| {
                    shards.add(bucket - first_bucket, &class.kmers, &class.counts, job)
                };
                let output = &mut output.clone();
                tally_and_restore(job, member.index, output, add, &mut spectrum, &mut sorter, workspace)?;
            } else {
                let derived = job.check_own_shard(member.index, output, workspace, |block| {
                    shards.add(block.bucket - first_bucket, &block.kmers, &block.paths.counts, job);
                    add_to_spectrum(&mut spectrum, block)
                })?;
                check_digest(output, &Digest { spectrum: spectrum.clone(), ..derived }.encode())?;
            }
            let line = |(count, halves): (u64, u64)| u128::from(count) * u128::from(halves);
            halves = spectrum.lines().map(line).fold(halves, u128::saturating_add);
            let (buckets, weight) = (job.graph_buckets(member.index), key.weight(member.index));
            claim = field.add(claim, field.mul(weight, field.number(weak_halves)));
            weights.push((buckets.start - first_bucket..buckets.end - first_bucket, weight));
        }
        require(shards.kmers <= input.kmers, "its shards have more k-mers than the reads")?;
        require(halves == u128::from(input.halves), "its spectrum does not add up to the reads")?;
        let opening = Opening { field, weights, bits: key.point.len() };
        let terms = field.basis(&key.point[SIDES_SHIFT..]).into_iter().zip(opening.spectrum_terms());
        let c =
            terms.fold(Residues::default(), |sum, (factor, term)| field.add(sum, field.mul(factor, term)));
        let w = field.sub(input.value, shards.counts);
        let goal = field.mul(w, field.add(w, field.add(shards.present, c)));
        Ok((Self { key, round: 0, claim, goal }, opening))
    }

    /// Takes a round's polynomial at 0 and 2, and gives that round's coordinate away.
    pub fn take(&mut self, [zero, two]: [Residues; 2]) -> Result<Residues, Fault> {
        let field = &self.key.field;
        require(field.holds(zero) && field.holds(two), "a number is not below its prime")?;
        require(self.round < self.key.point.len(), "the proof has too many rounds")?;
        let at = self.key.point[self.round];
        self.claim = parabola(field, [zero, field.sub(self.claim, zero), two], at);
        self.round += 1;
        Ok(at)
    }

    /// Which runs accept. The seal holds if all do.
    pub fn finish(self) -> [bool; RUNS] {
        from_fn(|run| self.round == self.key.point.len() && self.claim.0[run] == self.goal.0[run])
    }
}

/// The polynomial of degree 2 with these values at 0, 1 and 2.
pub fn parabola(field: &Field, [zero, one, two]: [Residues; 3], at: Residues) -> Residues {
    let curve =
        field.mul(field.sub(field.add(two, zero), field.add(one, one)), field.inverse(field.number(2)));
    field.add(field.between(zero, one, at), field.mul(curve, field.mul(at, field.sub(at, field.one))))
}

/// The extensions of the shards' counts, and of their k-mers' presence, at the key's point.
struct ShardSums {
    field: Field,
    within_bucket: Basis<10>,
    buckets: Vec<Residues>,
    counts: Residues,
    present: Residues,
    kmers: u64,
}

impl ShardSums {
    fn new(Key { field, point, .. }: &Key) -> Self {
        let (within_bucket, buckets) =
            (Basis::new(field, &point[..BUCKET_SHIFT]), field.basis(&point[BUCKET_SHIFT..]));
        let zero = Residues::default();
        Self { field: *field, within_bucket, buckets, counts: zero, present: zero, kmers: 0 }
    }

    fn add(&mut self, bucket: u32, kmers: &[Kmer], of_each: &[u64], job: &KmerJob) {
        if kmers.is_empty() {
            return;
        }
        let field = &self.field;
        let (counts, present) = cpu::fastest(
            #[inline(always)]
            || {
                let (moduli, mut counts, mut present) = (Avx2::moduli(field), Avx2::zero(), Avx2::zero());
                for (&kmer, &count) in kmers.iter().zip(of_each) {
                    let value = self.within_bucket.at(item(0, kmer, job.geometry), moduli);
                    let plain = if count < SMALL_COUNT {
                        Residues([count as u32; _])
                    } else {
                        field.of_sums([count; _])
                    };
                    counts = counts.plus(value.times(Avx2::splat(plain), moduli));
                    present = present.plus(value);
                    self.kmers = self.kmers.saturating_add(count);
                }
                (counts.sums(), present.sums())
            },
        );
        let bucket = self.buckets[bucket as usize];
        self.counts = field.add(self.counts, field.mul(bucket, field.lift(field.of_sums(counts))));
        self.present = field.add(self.present, field.mul(bucket, field.of_sums(present)));
    }
}
