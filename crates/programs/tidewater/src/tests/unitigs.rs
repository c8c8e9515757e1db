//! Unitigs are the definition's, and their text depends on neither the plan nor the machine.

use std::collections::BTreeSet;

use proptest::{collection::vec, prelude::*};

use super::{
    naive::{Naive, as_unitigs, canonical, mirror},
    other_tools::run,
    plans::{awkward_reads, reads_of_one_bucket},
    *,
};
use crate::{Error, Resources, kmer::dna, lab::reads::Random};

/// Batches of 16 KB on one thread; bins that come late; and everything in a few batches.
const MACHINES: [Resources; 3] = [
    Resources { threads: 1, memory_bytes: 0 },
    Resources { threads: 7, memory_bytes: 150_000_000 },
    Resources { threads: 2, memory_bytes: u64::MAX },
];

/// A unitig's number, and `+` or `-`.
type Strand = (usize, char);

/// A graph as it is printed, with every link from both of its ends.
#[derive(Default, PartialEq)]
struct Printed {
    /// The bases of each, and the sum of its counts.
    unitigs: Vec<(String, u128)>,
    links: BTreeSet<[Strand; 2]>,
}

impl Printed {
    fn from_fasta(text: &str, k: usize) -> Self {
        let mut graph = Self::default();
        for (number, record) in text.split('>').skip(1).enumerate() {
            let words = Vec::from_iter(record.split_whitespace());
            let [name, length, sum, mean, links @ .., bases] = &words[..] else { panic!("{record}") };
            let sum: u128 = sum.strip_prefix("KC:i:").unwrap().parse().unwrap();
            assert_eq!(format!("{name} {length}"), format!("{number} LN:i:{}", bases.len()));
            assert_eq!(*mean, format!("km:f:{:.1}", sum as f32 / (bases.len() + 1 - k) as f32));
            graph.unitigs.push((bases.to_string(), sum));
            for link in links {
                let ["L", from, into, strand] = Vec::from_iter(link.split(':'))[..] else { panic!("{link}") };
                assert!(graph.links.insert([on(name, from), on(into, strand)]), "{record}");
            }
        }
        graph
    }

    fn from_gfa(text: &str, k: usize) -> Self {
        let mut graph = Self::default();
        for line in text.strip_prefix("H\tVN:Z:1.0\n").unwrap().lines() {
            match Vec::from_iter(line.split('\t'))[..] {
                ["S", name, bases, length, sum] => {
                    assert_eq!(
                        format!("{name} {length}"),
                        format!("{} LN:i:{}", graph.unitigs.len(), bases.len())
                    );
                    graph.unitigs.push((bases.into(), sum.strip_prefix("KC:i:").unwrap().parse().unwrap()));
                }
                ["L", from, from_strand, into, into_strand, overlap] => {
                    let link = [on(from, from_strand), on(into, into_strand)];
                    let other = |(number, strand)| (number, if strand == '+' { '-' } else { '+' });
                    assert!(graph.links.insert(link) && overlap == format!("{}M", k - 1), "{line}");
                    graph.links.insert([other(link[1]), other(link[0])]);
                }
                _ => panic!("{line}"),
            }
        }
        graph
    }

    fn bases(&self, (number, strand): Strand) -> String {
        if strand == '+' { self.unitigs[number].0.clone() } else { mirror(&self.unitigs[number].0) }
    }

    /// The links that there should be: wherever one unitig ends with the k - 1 bases with which another starts.
    fn overlaps(&self, k: usize) -> BTreeSet<[Strand; 2]> {
        let strands = || (0..self.unitigs.len()).flat_map(|number| [(number, '+'), (number, '-')]);
        let mut by_start = BTreeMap::<String, Vec<Strand>>::new();
        strands().for_each(|into| by_start.entry(self.bases(into)[..k - 1].into()).or_default().push(into));
        let links_of = |from| {
            let bases = self.bases(from);
            by_start.get(&bases[bases.len() + 1 - k..]).into_iter().flatten().map(move |&into| [from, into])
        };
        strands().flat_map(links_of).collect()
    }
}

fn on(number: &str, strand: &str) -> Strand {
    (number.parse().unwrap(), strand.parse().unwrap())
}

fn text_of(what: Export, result: &TempDir, resources: Resources) -> Result<String, Error> {
    let mut text = Vec::new();
    export(what, result.path(), &Machine { resources, ..Machine::default() }, &mut text)?;
    Ok(String::from_utf8(text).unwrap())
}

/// The one graph that both formats give, from another plan on each machine.
fn printed_everywhere(reads: &[u8], params: Params) -> Printed {
    let results =
        [1, 3, 40].map(|shards| TestJob::plan(reads, params, [1, 2, shards], 50_000).finished().fetch());
    let [gfa, fasta] = [Export::Gfa, Export::Unitigs].map(|what| {
        let texts =
            results.iter().zip(MACHINES).map(|(result, machine)| text_of(what, result, machine).unwrap());
        let mut texts = BTreeSet::from_iter(texts);
        assert_eq!(texts.len(), 1, "the text depends on the plan or the machine");
        texts.pop_first().unwrap()
    });
    let k = params.k as usize;
    let graph = Printed::from_fasta(&fasta, k);
    assert!(graph == Printed::from_gfa(&gfa, k));
    assert!(graph.links == graph.overlaps(k));
    graph
}

fn assert_is_the_definition(sequences: &[String], k: u32, min_count: u64) {
    let graph = printed_everywhere(&fasta(sequences), Params::new(k, min_count).unwrap());
    let naive = Naive::count(sequences, k, min_count);
    assert!(as_unitigs(graph.unitigs.iter().map(|(bases, _)| &bases[..]), k) == naive.unitigs());
    let (kmers, counts) = naive.queries();
    let counts = BTreeMap::from_iter(kmers.iter().map(String::as_bytes).zip(counts));
    for (bases, sum) in &graph.unitigs {
        assert_eq!(
            *sum,
            bases.as_bytes().windows(k as usize).map(|kmer| u128::from(counts[kmer])).sum::<u128>()
        );
        assert_eq!(*bases, canonical(bases));
    }
}

fn random_bases(bases: usize, seed: u64) -> String {
    let mut random = Random(seed);
    (0..bases).map(|_| char::from(dna::letter(random.below(4)))).collect()
}

/// Once around a circular sequence, and on until every k-mer has been read.
fn around(circle: &str, k: usize) -> String {
    circle.chars().cycle().take(circle.len() + k - 1).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn cycles_hairpins_and_palindromes_give_the_unitigs_of_the_definition(
        mut sequences in awkward_reads(),
        circles in vec(prop_oneof!["[ACGT]{1,8}", "[ACGT]{9,200}"], 0..6),
        k in prop_oneof![Just(11), Just(31), (5..16u32).prop_map(|half| 2 * half + 1)],
        min_count in 1..3u64,
    ) {
        sequences.extend(circles.iter().chain(&circles).map(|circle| around(circle, k as usize)));
        assert_is_the_definition(&sequences, k, min_count);
    }
}

#[test]
fn a_bucket_that_is_larger_than_memory_gives_the_same_unitigs() {
    assert_is_the_definition(&reads_of_one_bucket(4500), 31, 1);
}

#[test]
fn unitigs_that_are_larger_than_memory_come_out_whole() {
    let line = random_bases(600_000, 1);
    // It starts at its least k-mer.
    let circle = format!("{}C{}G", "A".repeat(25), random_bases(400_000, 2));
    let elsewhere = format!("{}{}", &circle[123_456..], &circle[..123_456]);
    let reads = fasta(&[line.clone(), mirror(&around(&elsewhere, 31))]);
    let mut graph = printed_everywhere(&reads, Params::new(31, 1).unwrap());
    graph.unitigs.sort();
    assert!(graph.unitigs == [(around(&circle, 31), 400_027), (canonical(&line), 599_970)]);
}

#[test]
fn the_fasta_has_bcalms_unitigs_abundances_and_links_at_small_and_large_k() {
    let folder = tempfile::tempdir().unwrap();
    let text = reads(Shape::Natural, 300_000);
    fs::write(folder.path().join("reads.fq"), &text).unwrap();
    for k in [13, 27] {
        let options = "-minimizer-size 7 -abundance-min 1 -nb-cores 1 -max-memory 500";
        run(&folder, &format!("bcalm -in reads.fq -kmer-size {k} {options} -out k{k}"));
        let theirs = fs::read_to_string(folder.path().join(format!("k{k}.unitigs.fa"))).unwrap();
        let theirs = Printed::from_fasta(&theirs, k as usize);
        let ours = printed_everywhere(&text, Params::new(k, 1).unwrap());
        let by_kmers = |(bases, sum): &(String, u128)| (as_unitigs([&bases[..]].into_iter(), k), *sum);
        let [our_unitigs, their_unitigs] =
            [&ours, &theirs].map(|it| BTreeSet::from_iter(it.unitigs.iter().map(by_kmers)));
        assert!(our_unitigs == their_unitigs);
        assert!(theirs.links == theirs.overlaps(k as usize) && theirs.links.len() == ours.links.len());
    }
}

#[test]
fn a_mean_abundance_that_is_a_tie_is_rounded_as_bcalm_rounds_it() {
    let (folder, bases) = (tempfile::tempdir().unwrap(), random_bases(40, 1));
    let text = fasta(&[vec![bases.clone(); 27], vec![bases[..29].into()]].concat());
    fs::write(folder.path().join("reads.fa"), &text).unwrap();
    run(&folder, "bcalm -in reads.fa -kmer-size 21 -abundance-min 1 -nb-cores 1 -max-memory 500 -out theirs");
    let theirs = fs::read_to_string(folder.path().join("theirs.unitigs.fa")).unwrap();
    let result = TestJob::run(&text, Params::new(21, 1).unwrap(), [1, 1, 1]).fetch();
    assert!(theirs.starts_with(">0 LN:i:40 KC:i:549 "), "{theirs}");
    assert_eq!(exported(Export::Unitigs, result.path())[0], theirs.lines().next().unwrap().trim());
}

#[test]
fn shards_of_two_results_are_refused_before_anything_is_printed() {
    let params = Params::new(31, 1).unwrap();
    let [ours, other] =
        [1, 2].map(|seed| TestJob::run(&fasta(&[random_bases(2000, seed)]), params, [1, 1, 2]).fetch());
    let shard = "graph/0000001.shard";
    fs::copy(other.path().join(shard), ours.path().join(shard)).unwrap();
    let mut text = Vec::new();
    let error = export(Export::Gfa, ours.path(), &Machine::default(), &mut text).unwrap_err();
    assert!(
        error.to_string().ends_with("graph: a k-mer lacks its second copy") && text.is_empty(),
        "{error}"
    );
}

#[test]
fn a_missing_scratch_folder_is_not_blamed_on_a_shard() {
    let result = TestJob::run(&reads(Shape::Genome, 3000), Params::default(), [1, 1, 1]).fetch();
    let machine = Machine { scratch: result.path().join("missing"), ..Machine::default() };
    assert!(matches!(export(Export::Gfa, result.path(), &machine, &mut Vec::new()), Err(Error::Scratch(..))));
}
