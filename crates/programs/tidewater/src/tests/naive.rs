//! The result by its definition, on strings. It shares no code with the kernels.

use std::collections::{BTreeMap, BTreeSet};

pub struct Naive {
    k: usize,
    min_count: u64,
    counts: BTreeMap<String, u64>,
}

pub fn mirror(sequence: &str) -> String {
    sequence.chars().rev().map(|base| "TGCA".as_bytes()["ACGT".find(base).unwrap()] as char).collect()
}

pub fn canonical(sequence: &str) -> String {
    mirror(sequence).min(sequence.into())
}

impl Naive {
    pub fn count(sequences: &[String], k: u32, min_count: u64) -> Self {
        let (k, mut counts) = (k as usize, BTreeMap::new());
        for sequence in sequences {
            for stretch in sequence.to_uppercase().split(|letter| !"ACGT".contains(letter)) {
                for end in k..=stretch.len() {
                    *counts.entry(canonical(&stretch[end - k..end])).or_default() += 1;
                }
            }
        }
        Self { k, min_count, counts }
    }

    pub fn spectrum(&self) -> String {
        let mut lines = BTreeMap::<u64, u64>::new();
        self.counts.values().for_each(|&count| *lines.entry(count).or_default() += 1);
        lines.iter().map(|(count, kmers)| format!("{count} {kmers}\n")).collect()
    }

    pub fn kmers(&self) -> Vec<String> {
        self.solid().map(|kmer| format!("{kmer}\t{}", self.counts[kmer])).collect()
    }

    /// Every k-mer that was seen, on each strand, and what a query should answer for it.
    pub fn queries(&self) -> (Vec<String>, Vec<u64>) {
        let answer = |count: u64| if count >= self.min_count { count } else { 0 };
        let strands = self
            .counts
            .iter()
            .flat_map(|(kmer, &count)| [kmer.clone(), mirror(kmer)].map(|it| (it, answer(count))));
        strands.unzip()
    }

    pub fn graph(&self) -> Vec<String> {
        let list = |side: [u64; 4]| side.map(|count| count.to_string()).join(",");
        self.junctions()
            .map(|(bases, [left, right])| format!("{bases}\t{}\t{}", list(left), list(right)))
            .collect()
    }

    pub fn summary(&self) -> String {
        let (mut degrees, mut overlaps) = ([[0; 5]; 5], 0);
        for (bases, sides) in self.junctions() {
            let [left, right] = sides.map(|side| side.iter().filter(|&&count| count > 0).count());
            degrees[left][right] += 1;
            overlaps += if bases == mirror(&bases) { left * (left + 1) / 2 } else { left * right };
        }
        let fields = [
            format!("\"k\":{},\"min_count\":{}", self.k, self.min_count),
            format!("\"kmers_total\":{}", self.counts.values().sum::<u64>()),
            format!("\"kmers_distinct\":{},\"kmers_solid\":{}", self.counts.len(), self.solid().count()),
            format!("\"max_count\":{}", self.counts.values().max().unwrap_or(&0)),
            format!("\"junctions\":{},\"overlaps\":{overlaps}", self.junctions().count()),
            format!("\"degrees\":{degrees:?}").replace(' ', ""),
        ];
        format!("{{{}}}\n", fields.join(","))
    }

    /// The canonical k-mers of each unitig, which tell it apart whatever its strand or its starting point.
    pub fn unitigs(&self) -> BTreeSet<BTreeSet<String>> {
        let successors = |kmer: &str| -> Vec<String> {
            "ACGT"
                .chars()
                .map(|base| format!("{}{base}", &kmer[1..]))
                .filter(|next| self.solid_count(next) > 0)
                .collect()
        };
        let (mut unitigs, mut seen) = (BTreeSet::new(), BTreeSet::new());
        for start in self.solid() {
            if !seen.insert(start.clone()) {
                continue;
            }
            let mut unitig = BTreeSet::from([start.clone()]);
            for mut kmer in [start.clone(), mirror(start)] {
                while let [next] = &successors(&kmer)[..]
                    && successors(&mirror(next)).len() == 1
                    && seen.insert(canonical(next))
                {
                    unitig.insert(canonical(next));
                    kmer = next.clone();
                }
            }
            unitigs.insert(unitig);
        }
        unitigs
    }

    fn solid(&self) -> impl Iterator<Item = &String> {
        self.counts.iter().filter(|&(_, &count)| count >= self.min_count).map(|(kmer, _)| kmer)
    }

    fn solid_count(&self, kmer: &str) -> u64 {
        self.counts.get(&canonical(kmer)).copied().filter(|&count| count >= self.min_count).unwrap_or(0)
    }

    fn junctions(&self) -> impl Iterator<Item = (String, [[u64; 4]; 2])> {
        let all: BTreeSet<_> =
            self.solid().flat_map(|kmer| [&kmer[1..], &kmer[..self.k - 1]]).map(canonical).collect();
        all.into_iter().map(|bases| {
            let left = ["A", "C", "G", "T"].map(|base| self.solid_count(&format!("{base}{bases}")));
            let right = ["A", "C", "G", "T"].map(|base| self.solid_count(&format!("{bases}{base}")));
            (bases, [left, right])
        })
    }
}

/// Sequences in the form that [`Naive::unitigs`] gives. No k-mer may occur twice.
pub fn as_unitigs<'a>(sequences: impl Iterator<Item = &'a str>, k: u32) -> BTreeSet<BTreeSet<String>> {
    let (k, mut seen) = (k as usize, BTreeSet::new());
    let kmers = |sequence: &'a str| (k..=sequence.len()).map(move |end| canonical(&sequence[end - k..end]));
    sequences
        .map(|sequence| kmers(sequence).inspect(|kmer| assert!(seen.insert(kmer.clone()))).collect())
        .collect()
}
