//! Look-ups by proof, from a server that may lie.

use std::sync::{LazyLock, OnceLock};

use super::{naive::*, *};
use crate::{
    Coverage, Error, GraphIndex, LocalGraph, Lookup, Search, ShardIndex,
    format::frame::{FrameReader, FrameWriter},
    kmer::BUCKETS,
    lab::reads::Random,
    query,
    result::{
        query::proof::{HIDDEN, SHOWN},
        root,
        tree::{Leaf, MerkleForest},
    },
};

/// What precedes the frames, in a proof for fewer than 128 buckets.
const HEAD_BYTES: usize = 65;

/// A result, and its honest server.
struct Served {
    job: TestJob,
    index: GraphIndex,
    shards: Vec<Piece>,
}

/// The frames of a proof, each with its bucket.
type Parts = Vec<(u32, Vec<u8>)>;

static GENOME: LazyLock<String> = LazyLock::new(|| random_bases(3000, 1));

pub(super) fn random_bases(length: usize, seed: u64) -> String {
    let mut random = Random(seed);
    (0..length).map(|_| ['A', 'C', 'G', 'T'][random.below(4) as usize]).collect()
}

impl Served {
    fn new(sequences: &[String], k: u32, shards: u32) -> Self {
        let job = TestJob::run(&fasta(sequences), Params::new(k, 1).unwrap(), [1, 1, shards]);
        let shard = |index| {
            job.outputs[&TaskId::new(plan::GRAPH, index)][crate::stage::graph::SHARD_PIECE as usize].clone()
        };
        let shards: Vec<_> = (0..shards).map(shard).collect();
        let indexes = shards.iter().map(|shard| ShardIndex::read(shard.reader()).unwrap()).collect();
        let hashes = [job.spectrum(), job.summary()].map(|text| Hash::of(text.as_bytes()));
        Self { index: GraphIndex::new(hashes, indexes).unwrap(), job, shards }
    }

    fn prove(&self, buckets: &[u32]) -> Vec<u8> {
        let plan = self.index.plan(buckets, 1000).unwrap();
        let mut spans = plan.spans().into_iter().map(|crate::SpanPlace { shard, offset, name }| {
            let range = offset as usize..(offset + name.bytes) as usize;
            Piece::verify(name, self.shards[shard].to_bytes().unwrap().slice(range)).unwrap()
        });
        let mut proof = Vec::new();
        plan.write(|| Ok(spans.next().unwrap()), &mut proof).unwrap();
        proof
    }

    /// What a client makes of the proofs that `server` sends for the buckets that it asks for.
    fn counts(&self, sequence: &str, server: impl Fn(&[u32]) -> Vec<u8> + Sync) -> Result<Vec<u64>, Error> {
        let answer = |lookup: &mut Lookup| {
            while !lookup.unanswered().is_empty() {
                lookup.check_proof(&server(lookup.unanswered())[..], self.job.root())?;
            }
            Ok(())
        };
        Search::new(self.job.job.params, 2, answer).counts(&[sequence]).map(|counts| counts.concat())
    }

    /// Whether the parts hash to the root, which is all that a careless client would check.
    fn has_root(&self, parts: &Parts) -> bool {
        let mut forest = MerkleForest::new(0..BUCKETS);
        for part in parts {
            forest.push(part.0, Hash(hidden(part).1[1..].try_into().unwrap()));
        }
        let [spectrum, summary] =
            [self.job.spectrum(), self.job.summary()].map(|text| Hash::of(text.as_bytes()));
        root(spectrum, summary, forest) == self.job.root()
    }
}

fn edited(proof: &[u8], edit: impl FnOnce(&mut Parts)) -> Vec<u8> {
    let mut frames = FrameReader::new(&proof[HEAD_BYTES..], 0..BUCKETS);
    let mut parts = Vec::new();
    while let Some(bucket) = frames.advance().unwrap() {
        parts.push((bucket, frames.payload().to_vec()));
    }
    edit(&mut parts);
    let mut frames = FrameWriter::new(0);
    let rest = parts.iter().flat_map(|(bucket, payload)| frames.frame(*bucket, payload).to_vec());
    proof[..HEAD_BYTES].iter().copied().chain(rest).collect()
}

/// The same part, as a hash. A shown bucket must have only one block.
fn hidden((bucket, payload): &(u32, Vec<u8>)) -> (u32, Vec<u8>) {
    let [SHOWN, block @ ..] = &payload[..] else { return (*bucket, payload.clone()) };
    let mut leaf = Leaf::new(*bucket);
    leaf.add_block(block);
    (*bucket, [&[HIDDEN], &leaf.hash.0[..]].concat())
}

#[test]
fn proofs_give_every_count_and_every_absence_whatever_the_shards() {
    let asked = format!("{}{}", &GENOME[..700], random_bases(700, 2));
    let inputs = [vec![], vec![GENOME[..31].to_string()], vec![GENOME.clone(), mirror(&GENOME[..500])]];
    for sequences in inputs {
        for (k, shards) in [(31, 1), (31, 40), (21, 7), (11, 3)] {
            let (kmers, counts) = Naive::count(&sequences, k, 1).queries();
            let truth: BTreeMap<_, _> = kmers.into_iter().zip(counts).collect();
            let count = |end: usize| truth.get(&asked[end - k as usize..end]).copied().unwrap_or(0);
            let served = Served::new(&sequences, k, shards);
            let honest = |buckets: &[u32]| served.prove(buckets);
            assert_eq!(
                served.counts(&asked, honest).unwrap(),
                Vec::from_iter((k as usize..=asked.len()).map(count))
            );
            for end in (31..asked.len()).step_by(23) {
                assert_eq!(served.counts(&asked[end - k as usize..end], honest).unwrap(), [count(end)]);
            }
        }
    }
}

#[test]
fn a_bucket_that_is_hidden_under_another_number_does_not_pass_for_empty() {
    let served = Served::new(std::slice::from_ref(&GENOME), 31, 3);
    for start in (0..2900).step_by(29) {
        // Alone, or with the true buckets on both of its sides shown, as a proof of an empty bucket has them.
        for reach in [0, 1] {
            let forger = |buckets: &[u32]| {
                let wanted = buckets[0];
                edited(&served.prove(&Vec::from_iter(wanted - reach..=wanted + reach)), |parts| {
                    let part = parts.iter_mut().find(|part| part.0 == wanted).unwrap();
                    *part = (wanted ^ 1, hidden(part).1);
                    assert!(served.has_root(parts));
                })
            };
            let for_one_bucket = |buckets: &[u32]| [&[1], &forger(buckets)[1..]].concat();
            let refusal = served.counts(&GENOME[start..start + 31], for_one_bucket).unwrap_err();
            assert_eq!(refusal.to_string(), "it does not show that a bucket is empty");
        }
    }
}

#[test]
fn no_other_proof_gives_a_false_count() {
    let served = Served::new(std::slice::from_ref(&GENOME), 31, 3);
    let other = Served::new(&[random_bases(3000, 3)], 31, 3);
    let kmer = &GENOME[..31];
    assert!(served.counts(kmer, |buckets| other.prove(buckets)).is_err());
    assert!(served.counts(kmer, |buckets| served.prove(&[buckets[0] ^ (BUCKETS / 2)])).is_err());

    let honest = OnceLock::new();
    assert_eq!(
        served.counts(kmer, |buckets| honest.get_or_init(|| served.prove(buckets)).clone()).unwrap(),
        [1]
    );
    let honest = honest.get().unwrap();
    assert!(
        served.counts(kmer, |_| edited(honest, |parts| parts.retain(|part| part.1[0] != SHOWN))).is_err()
    );
    for length in 0..honest.len() {
        assert!(served.counts(kmer, |_| honest[..length].into()).is_err());
    }
    for bit in 0..8 * honest.len() {
        let mut flipped = honest.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(served.counts(kmer, |_| flipped.clone()).ok().is_none_or(|counts| counts == [1]));
    }
}

#[test]
fn an_n_spoils_only_the_kmers_that_hold_it() {
    let result = Served::new(std::slice::from_ref(&GENOME), 31, 3).job.fetch();
    let gene = format!("{}n{}", &GENOME[..32], &GENOME[33..64].to_lowercase());
    assert_eq!(query(result.path(), &[&gene[2..33], &gene[..31]]).unwrap(), [0, 1]);
    assert_eq!(query(result.path(), &[&gene]).unwrap(), [&[1, 1][..], &[0; 31], &[1]].concat());
    assert!(matches!(query(result.path(), &[gene.replace('n', "U")]), Err(Error::NotAKmer { .. })));
}

#[test]
fn each_sequence_of_a_file_gets_its_own_figures_across_batches() {
    let result = Served::new(&[GENOME.clone(), GENOME[..2000].into()], 31, 3).job.fetch();
    let wrapped: String =
        GENOME.as_bytes().chunks(60).flat_map(|line| [str::from_utf8(line).unwrap(), "\r\n"]).collect();
    let text = format!(
        ">whole genome\r\n{wrapped}>empty\n>gap\n{}N{}\n>foreign\n{}{}\n>tail\n{}\n",
        &GENOME[..40],
        &GENOME[41..80],
        &GENOME[..50],
        "N".to_string() + &random_bases(130, 4),
        mirror(&GENOME[2500..]),
    );
    let graph = LocalGraph::open(result.path()).unwrap();
    let found = Search::new(graph.params(), 3, |lookup| graph.answer(lookup, |_| Ok(())))
        .coverage(&file(text.as_bytes()));
    let expected = [
        ("whole", 2970, 2970, 2),
        ("empty", 0, 0, 0),
        ("gap", 19, 19, 2),
        ("foreign", 120, 20, 0),
        ("tail", 470, 470, 1),
    ];
    let row = |(name, kmers, solid, median_count): (&str, _, _, _)| Coverage {
        name: name.into(),
        kmers,
        solid,
        median_count,
    };
    assert_eq!(Vec::from_iter(found.unwrap().of(0)), expected.map(row));
}

#[test]
fn a_search_of_many_results_finds_what_a_search_of_each_does() {
    let reads = |number: usize| vec![GENOME[300 * number..][..1000].to_owned(); number + 1];
    let results = Vec::from_iter((0..7).map(|number| Served::new(&reads(number), 31, 2).job.fetch()));
    let graphs = Vec::from_iter(results.iter().map(|result| LocalGraph::open(result.path()).unwrap()));
    let text = format!(">a\n{}\n>none\n>b\n{}\n", &GENOME[..1700], mirror(&GENOME[1500..]));
    let answer = |first: usize, lookups: &mut [Lookup]| {
        lookups
            .iter_mut()
            .zip(&graphs[first..])
            .try_for_each(|(lookup, graph)| graph.answer(lookup, |_| Ok(())))
    };
    for (group, threads) in [(1, 3), (3, 1), (4, 5)] {
        let all = Search::across(graphs[0].params(), 7, group, threads, answer);
        let (table, counts) =
            (all.coverage(&file(text.as_bytes())).unwrap(), all.counts(&[&*GENOME]).unwrap());
        for (number, graph) in graphs.iter().enumerate() {
            let one = Search::new(graph.params(), 1, |lookup| graph.answer(lookup, |_| Ok(())));
            assert!(table.of(number).eq(one.coverage(&file(text.as_bytes())).unwrap().of(0)));
            assert_eq!(counts[number][300 * number..][..970], [number as u64 + 1; 970]);
            assert_eq!(counts[number].iter().filter(|&&count| count > 0).count(), 970);
        }
    }
}
