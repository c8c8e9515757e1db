//! Mounts lies against the seal, on a small job that begins with real parts.

use std::{collections::BTreeMap, path::Path};

use assay_commitment::Piece;
use assay_dataflow::TaskId;
use assay_program::{Fault, Workspace};

use super::{
    checker::{Opening, Rounds, parabola},
    field::{Avx2, Field, RUNS, Residues},
    key::{Key, item},
    prover::{Items, Row, Source, play, prove},
    tally::{CellTallier, CellTally},
    trials::{Outcome, all_tables, checksum, cut, reduce, run, tally_part, workspace},
};
use crate::{
    Params,
    format::digest::Digest,
    job::KmerJob,
    kmer::Kmer,
    lab::{self, Lie, forge::DecodedOutput, reads::Random},
    plan::{COUNT, SHUFFLE},
};

const MEMBERS: u32 = 3;
const MAPPERS: u32 = 2;
const MEMORY_BYTES: usize = 64 << 20;

/// Each graph task's k-mers, weak ones included: bucket, k-mer and count.
type Contents = Vec<Vec<(u32, Kmer, u64)>>;
type Edit = fn(&mut Contents, &mut Random, &Field) -> Option<()>;

/// A random k-mer that suits.
fn pick<'a>(
    of: &'a mut [(u32, Kmer, u64)],
    random: &mut Random,
    suits: impl Fn(Kmer, u64) -> bool,
) -> Option<&'a mut (u32, Kmer, u64)> {
    let (before, after) = of.split_at_mut(random.below(of.len().max(1) as u64) as usize);
    after.iter_mut().chain(before).find(|it| suits(it.1, it.2))
}

/// Sets the count of a k-mer without a second copy, and returns the k-mer as it was.
fn recount(
    all: &mut Contents,
    random: &mut Random,
    from: std::ops::Range<u64>,
    to: impl Fn(u64) -> u64,
) -> Option<(u32, Kmer, u64)> {
    let entry = pick(&mut all[0], random, |kmer, count| kmer.halves() == 2 && from.contains(&count))?;
    let before = *entry;
    entry.2 = to(entry.2);
    Some(before)
}

/// Weak k-mers that no read has, to make the spectrum's total fit.
fn invent(all: &mut Contents, random: &mut Random, count: u64) -> Option<()> {
    let (bucket, kmer, _) = *pick(&mut all[0], random, |kmer, _| kmer.halves() == 2)?;
    let is_new = |it: &Kmer| !all[0].iter().any(|old| (old.0, old.1) == (bucket, *it));
    let new = (1..16).map(|change| Kmer(kmer.0 ^ change)).find(is_new)?;
    all[0].push((bucket, new, count));
    Some(())
}

const ANY: u64 = u64::MAX;

const LIES: [(&str, Edit); 18] = [
    ("the truth", |_, _, _| Some(())),
    ("a count raised", |all, random, _| recount(all, random, 2..ANY, |it| it + 1).map(drop)),
    ("a count raised, and a weak k-mer dropped", |all, random, _| {
        recount(all, random, 2..ANY, |it| it + 1)?;
        recount(all, random, 1..2, |_| 0).map(drop)
    }),
    ("a count split into a solid and a weak one", |all, random, _| {
        recount(all, random, 3..ANY, |it| it - 1)?;
        invent(all, random, 1)
    }),
    ("a count of 2 given as two weak ones", |all, random, _| {
        recount(all, random, 2..3, |_| 1)?;
        invent(all, random, 1)
    }),
    ("a count moved", |all, random, _| {
        let loser = recount(all, random, 3..ANY, |it| it - 1)?;
        pick(&mut all[0], random, |kmer, count| count > 1 && kmer != loser.1 && kmer.halves() == 2)?.2 += 1;
        Some(())
    }),
    ("two weak k-mers made one solid", |all, random, _| {
        recount(all, random, 1..2, |_| 2)?;
        recount(all, random, 1..2, |_| 0).map(drop)
    }),
    ("a solid k-mer replaced", |all, random, _| {
        let (.., count) = recount(all, random, 2..ANY, |_| 0)?;
        invent(all, random, count)
    }),
    ("one copy of a border's k-mer dropped", |all, random, _| {
        pick(&mut all[0], random, |kmer, count| count > 1 && kmer.halves() == 1)?.2 = 0;
        Some(())
    }),
    ("a foreign side made its own", |all, random, _| {
        let is_inset = |kmer: Kmer| kmer.0 >> 45 == 1 && kmer.place() > 0;
        pick(&mut all[0], random, |kmer, count| count > 1 && is_inset(kmer))?.1.0 ^= 1 << 45;
        Some(())
    }),
    ("a k-mer moved to another bucket", |all, random, _| {
        let ends = [all[0].first()?.0, all[0].last()?.0];
        let entry = pick(&mut all[0], random, |_, count| count > 1)?;
        entry.0 = ends.into_iter().find(|&it| it != entry.0)?;
        Some(())
    }),
    ("a count of 4 listed as 2 and 2", |all, random, _| {
        let (bucket, kmer, _) = recount(all, random, 4..5, |_| 2)?;
        all[0].push((bucket, kmer, 2));
        Some(())
    }),
    ("a count of 3 listed as 2 and 2", |all, random, _| {
        let (bucket, kmer, _) = recount(all, random, 3..4, |_| 2)?;
        all[0].push((bucket, kmer, 2));
        recount(all, random, 1..2, |_| 0).map(drop)
    }),
    ("no solid k-mer at all", |all, _, _| {
        all.iter_mut().flatten().for_each(|it| it.2 = 1);
        Some(())
    }),
    ("one more weak k-mer in the spectrum", |all, random, _| invent(all, random, 1)),
    ("a weak k-mer in another task's spectrum", |all, random, _| {
        invent(all, random, 1)?;
        pick(&mut all[1], random, |kmer, count| count == 1 && kmer.halves() == 2)?.2 = 0;
        Some(())
    }),
    ("a count raised by 2^63", |all, random, _| recount(all, random, 2..ANY, |it| it + (1 << 63)).map(drop)),
    // The liar is told the first run's prime beforehand, and raises counts by numbers whose squares add up to it.
    ("counts that wrap a prime that has leaked", |all, random, field| {
        let (mut left, mut solid) = (u64::from(field.primes.0[0]), 0);
        while left > 0 {
            solid += all[0][solid..].iter().position(|it| it.1.halves() == 2 && it.2 > 1)? + 1;
            all[0][solid - 1].2 += left.isqrt();
            (0..left.isqrt()).try_for_each(|_| recount(all, random, 1..2, |_| 0).map(drop))?;
            left -= left.isqrt().pow(2);
        }
        Some(())
    }),
];

/// A small job, up to one reducer's honest outputs.
struct Trial {
    job: KmerJob,
    parts: Vec<Piece>,
    mapped: Vec<Vec<Piece>>,
    room: Workspace,
}

impl Trial {
    fn tallies(&self, secret: &[u8; 32], parts: &[Piece]) -> Result<Vec<CellTally>, Fault> {
        let tables = all_tables(&self.job, secret);
        let mut tallier = CellTallier::<Avx2>::new(&tables, self.job.geometry);
        parts.iter().try_fold(vec![CellTally::default(); tables.len()], |sums, part| {
            let more = tally_part(&self.job, &mut tallier, part)?;
            Ok((0..tables.len()).map(|cell| tables[cell].add(sums[cell], more[cell])).collect())
        })
    }

    fn pieces(&self, reducer: u32) -> Vec<Piece> {
        self.mapped.iter().map(|output| output[reducer as usize].clone()).collect()
    }

    /// The rows of `w = reads - shards`, for what a prover takes the reads to be.
    fn rows(&self, reducer: u32, reads: &Contents, shards: &Contents, field: &Field) -> Source {
        let (first, mut all) = (self.job.reducer_buckets(reducer).start, BTreeMap::<u64, [u64; 2]>::new());
        for (side, contents) in [reads, shards].into_iter().enumerate() {
            for &(bucket, kmer, count) in contents.iter().flatten().filter(|it| it.2 > side as u64) {
                all.entry(item(bucket - first, kmer, self.job.geometry)).or_default()[side] += count;
            }
        }
        let row = |(bits, [f, s]): (u64, [u64; 2])| {
            let w = field.sub(field.number(f), field.number(s));
            Row { bits, w, v: if s > 0 { field.add(w, field.one) } else { w } }
        };
        Source::Memory(all.into_iter().map(row).collect(), 0)
    }
}

/// Plays for a prover that knows the point beforehand, as after an earlier try. It has the true rows, and mends the first message.
fn replay(
    source: Source,
    (mut rounds, opening): (Rounds, Opening),
    key: &Key,
    claim: Residues,
    sum: Residues,
) -> Result<[bool; RUNS], Fault> {
    let (field, at, mut is_first) = (&opening.field, key.point[0], true);
    let mut ask = |[zero, mut two]: [Residues; 2]| {
        if std::mem::take(&mut is_first) {
            let [true_value, seen] =
                [sum, claim].map(|it| parabola(field, [zero, field.sub(it, zero), two], at));
            let effect = parabola(field, [Residues::default(), Residues::default(), field.one], at);
            two = field.add(two, field.mul(field.sub(true_value, seen), field.inverse(effect)));
        }
        rounds.take([zero, two])
    };
    prove(source, &opening, MEMORY_BYTES, &mut ask)?;
    Ok(rounds.finish())
}

/// Tries each lie on so many reducers, each with a key of its own.
pub fn mount(path: &Path, k: u32, reducers: u32, tried: u32) -> Outcome {
    let (job, parts) = cut(path, Params::new(k, 2)?, [MAPPERS, reducers, MEMBERS * reducers], 1 << 18)?;
    let room = workspace(MEMORY_BYTES);
    let split = |mapper| job.pipeline.reads(TaskId::new(COUNT, mapper)).producers;
    let splits = Vec::from_iter(
        (0..MAPPERS).map(|it| parts[split(it).start as usize..split(it).end as usize].to_vec()),
    );
    let mapped =
        (0..).zip(&splits).map(|(mapper, parts)| run(&job, TaskId::new(COUNT, mapper), parts, &room));
    let trial = Trial { mapped: mapped.collect::<Result<_, _>>()?, job, parts, room };
    let (job, room, secret) = (&trial.job, &trial.room, *blake3::hash(&k.to_le_bytes()).as_bytes());
    let (tallies, random) = (trial.tallies(&secret, &trial.parts)?, &mut Random(k.into()));
    let mut outcomes = BTreeMap::<_, BTreeMap<String, u32>>::new();
    let mut note = |what: &'static str, runs: Result<[bool; RUNS], Fault>| {
        let outcome = runs.map_or_else(
            |why| why.to_string(),
            |it| format!("{} runs accept", it.iter().filter(|&&it| it).count()),
        );
        *outcomes.entry(what).or_default().entry(outcome).or_default() += 1;
    };
    for reducer in 0..tried {
        let members = Vec::from_iter(job.pipeline.consumers(TaskId::new(SHUFFLE, reducer)));
        let honest = reduce(job, reducer, trial.pieces(reducer), room)?;
        let decode =
            |(&member, output): (_, &Vec<Piece>)| DecodedOutput::of(job, member, output).map(|it| it.kmers);
        let truth: Contents = members.iter().zip(&honest).map(decode).collect::<Result<_, _>>()?;
        let key = || Key::derive(&secret, &job.reducer_buckets(reducer));
        let open = |outputs: &[Vec<Piece>]| {
            Rounds::open(job, reducer, key(), tallies[reducer as usize], outputs, room)
        };
        let from_file = |outputs: &[Vec<Piece>], memory_bytes| {
            let items = Source::File(Box::new(Items::sort(job, reducer, outputs, room)?));
            Ok(play(items, open(outputs)?, memory_bytes)?.0)
        };
        note("the truth, from its file", from_file(&honest, 0));
        for (what, edit) in LIES {
            let (mut told, field) = (truth.clone(), key().field);
            if edit(&mut told, random, &field).is_none() {
                continue;
            }
            told.iter_mut().for_each(|kmers| kmers.retain(|it| it.2 > 0));
            let encode = |(&member, kmers): (_, &Vec<_>)| {
                let output =
                    DecodedOutput { kmers: kmers.clone(), ..DecodedOutput::default() }.encode(job, member)?;
                Ok::<_, Fault>(output.into_iter().map(Piece::from_bytes).collect())
            };
            let outputs: Vec<Vec<_>> = members.iter().zip(&told).map(encode).collect::<Result<_, _>>()?;
            // A liar may prove from the true reads, or from those that would make its shards right.
            for reads in [&truth, &told] {
                let rows = trial.rows(reducer, reads, &told, &field);
                note(what, open(&outputs).and_then(|opened| Ok(play(rows, opened, MEMORY_BYTES)?.0)));
            }
            if what == "a count raised, and a weak k-mer dropped" {
                // The lie leaves the spectrum's terms as they claim to be, and makes `A` 1.
                let opened = open(&outputs)?;
                let halves = |kmers: &Vec<(u32, Kmer, u64)>| {
                    kmers.iter().filter(|it| it.2 == 1).map(|it| it.1.halves()).sum()
                };
                let terms = opened
                    .1
                    .weights
                    .iter()
                    .zip(&told)
                    .map(|(it, kmers)| field.mul(it.1, field.number(halves(kmers))));
                let claim = terms.fold(Residues::default(), |sum, it| field.add(sum, it));
                let rows = trial.rows(reducer, &truth, &told, &field);
                note(
                    "that lie, under a key that is used again",
                    replay(rows, opened, &key(), claim, field.add(claim, field.one)),
                );
            }
        }
        let field = key().field;
        let [first, second, ..] = field.primes.0.map(u64::from);
        for (what, more) in [
            ("2^32 more halves in the spectrum", 1 << 32),
            ("halves that wrap two leaked primes", 2 * first * second),
        ] {
            let (mut outputs, mut digest) = (honest.clone(), Digest::new(job.digest_buckets(members[0])));
            digest.absorb(honest[0][0].reader())?;
            digest.spectrum.add(1, more)?;
            outputs[0][0] = Piece::from_bytes(digest.encode());
            note(what, from_file(&outputs, MEMORY_BYTES));
        }
        let (mut rounds, opening) = open(&honest)?;
        note("a number beyond its prime", rounds.take([opening.field.primes; 2]).map(|_| [true; _]));
        note("a proof that is broken off", Ok(rounds.finish()));
    }
    outcomes.iter().for_each(|(what, outcomes)| println!("{what}: {outcomes:?}"));
    catch_mappers(&trial, &secret, &splits[0])
}

/// Holds each piece of the first mapper against its checksum, with and without lies.
fn catch_mappers(trial: &Trial, secret: &[u8; 32], split: &[Piece]) -> Outcome {
    let (job, honest, expected) = (&trial.job, &trial.mapped[0], trial.tallies(secret, split)?);
    let (mut false_pieces, mut caught, mut true_pieces, mut accused) = (0, 0, 0, 0);
    let lies = [Lie::ChangeOne, Lie::MoveOne, Lie::InPieces(3), Lie::InEveryPiece, Lie::Respell];
    for (seed, lie) in (0..).zip(lies.repeat(4)) {
        let forged = lab::forge(&job.pipeline, TaskId::new(COUNT, 0), honest, seed, lie).ok_or("no lie")?;
        for (reducer, piece) in (0..).zip(forged.into_iter().map(Piece::from_bytes)) {
            let differs =
                u32::from(checksum(job, reducer, secret, &piece)? != expected[reducer as usize].checksum);
            if piece.name() == honest[reducer as usize].name() {
                (true_pieces, accused) = (true_pieces + 1, accused + differs);
            } else {
                (false_pieces, caught) = (false_pieces + 1, caught + differs);
            }
        }
    }
    println!(
        "checksums differ for {caught} of {false_pieces} false pieces, and {accused} of {true_pieces} true ones"
    );
    Ok(())
}
