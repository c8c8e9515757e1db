//! The same reads through KMC, Jellyfish and BCALM, which must be installed: `apt-get install kmc jellyfish bcalm`.

use std::process::Command;

use super::{
    naive::{as_unitigs, mirror},
    *,
};
use crate::reference;

/// A folder with `reads.fq`, and our result for it in `ours`.
fn counted(k: u32) -> TempDir {
    let (folder, text) = (tempfile::tempdir().unwrap(), reads(Shape::Metagenome, 1_500_000));
    fs::write(folder.path().join("reads.fq"), &text).unwrap();
    reference(
        &[file(&text)],
        Params::new(k, 2).unwrap(),
        &folder.path().join("ours"),
        crate::Resources::with_threads(2),
    )
    .unwrap();
    folder
}

pub fn run(folder: &TempDir, command: &str) -> Vec<u8> {
    let (tool, arguments) = command.split_once(' ').unwrap();
    let output = Command::new(tool).args(arguments.split(' ')).current_dir(folder).output();
    let output =
        output.unwrap_or_else(|cause| panic!("{tool}: {cause}; try apt-get install kmc jellyfish bcalm"));
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[test]
fn the_kmers_are_kmcs() {
    let folder = counted(31);
    run(&folder, "kmc -k31 -ci2 -cs65535 -t2 -m2 reads.fq theirs .");
    run(&folder, "kmc_dump theirs theirs.tsv");
    let theirs = sorted_lines(&fs::read(folder.path().join("theirs.tsv")).unwrap());
    assert!(exported(Export::Kmers, &folder.path().join("ours")) == theirs);
}

#[test]
fn the_spectrum_is_jellyfishs() {
    let folder = counted(21);
    run(&folder, "jellyfish count -C -m 21 -s 1M -o theirs.jf reads.fq");
    assert_eq!(
        fs::read(folder.path().join("ours/spectrum.histo")).unwrap(),
        run(&folder, "jellyfish histo theirs.jf")
    );
}

#[test]
fn the_unitigs_and_their_links_are_bcalms() {
    const K: usize = 31;
    let folder = counted(K as u32);
    run(&folder, "bcalm -in reads.fq -kmer-size 31 -abundance-min 2 -nb-cores 1 -max-memory 500 -out theirs");
    let theirs = fs::read_to_string(folder.path().join("theirs.unitigs.fa")).unwrap();
    let theirs: Vec<Vec<&str>> =
        theirs.split('>').skip(1).map(|record| record.split_whitespace().collect()).collect();
    let ours = exported(Export::Gfa, &folder.path().join("ours"));
    let ours: Vec<Vec<&str>> = ours.iter().map(|line| line.split('\t').collect()).collect();
    let our_unitigs: BTreeMap<_, _> =
        ours.iter().filter(|line| line[0] == "S").map(|line| (line[1], (line[2], line[4]))).collect();
    let their_unitigs: BTreeMap<_, _> =
        theirs.iter().map(|record| (record[0], (record[record.len() - 1], record[2]))).collect();

    type Unitigs<'a> = BTreeMap<&'a str, (&'a str, &'a str)>;
    let with_counts = |unitigs: &Unitigs| -> BTreeMap<_, _> {
        unitigs
            .values()
            .map(|&(bases, counts)| (as_unitigs([bases].into_iter(), K as u32), counts.to_string()))
            .collect()
    };
    assert!(
        our_unitigs.len() == their_unitigs.len() && with_counts(&our_unitigs) == with_counts(&their_unitigs)
    );

    // A link is known by the k + 1 bases that it spells. BCALM lists each from both of its ends.
    let spell = |unitigs: &Unitigs, [from, from_strand, into, into_strand]: [&str; 4]| {
        let on =
            |id: &str, strand| if strand == "+" { unitigs[id].0.to_string() } else { mirror(unitigs[id].0) };
        let (from, into) = (on(from, from_strand), on(into, into_strand));
        assert_eq!(from[from.len() - K + 1..], into[..K - 1]);
        naive::canonical(&format!("{}{}", &from[from.len() - K..], &into[K - 1..K]))
    };
    let links = ours.iter().filter(|line| line[0] == "L");
    let mut our_links: Vec<_> =
        links.map(|line| spell(&our_unitigs, [line[1], line[2], line[3], line[4]])).collect();
    let mut their_links = Vec::new();
    for record in &theirs {
        for link in record
            .iter()
            .filter(|word| word.starts_with("L:"))
            .map(|word| word.split(':').collect::<Vec<_>>())
        {
            their_links.push(spell(&their_unitigs, [record[0], link[1], link[2], link[3]]));
        }
    }
    our_links.sort();
    their_links.sort();
    their_links.dedup();
    assert!(!our_links.is_empty() && our_links == their_links);
}
