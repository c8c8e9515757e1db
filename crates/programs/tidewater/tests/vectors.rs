//! The result's files, against the vectors that define them.

use std::{
    fs::{self, File},
    path::Path,
};

use assay_program::InputFile;
use assay_tidewater::{Export, Machine, Params, Resources, export, reference, root_of};

fn check(name: &str) {
    let vector = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/vectors").join(name);
    let expected = |file: &str| fs::read_to_string(vector.join(file)).unwrap();
    let flags: Vec<u64> =
        expected("params").split_whitespace().filter_map(|word| word.parse().ok()).collect();
    let paths = fs::read_dir(&vector).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = paths
        .filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("reads"))
        .map(|path| InputFile::new(path.display().to_string(), move || Ok(Box::new(File::open(&path)?))))
        .collect();
    let out = tempfile::tempdir().unwrap();

    let root = reference(
        &files,
        Params::new(flags[0] as u32, flags[1]).unwrap(),
        out.path(),
        Resources::with_threads(2),
    )
    .unwrap();

    for file in ["spectrum.histo", "summary.json"] {
        assert_eq!(fs::read_to_string(out.path().join(file)).unwrap(), expected(file));
    }
    for (what, file) in [(Export::Graph, "graph.tsv"), (Export::Kmers, "kmers.tsv")] {
        let mut text = Vec::new();
        export(what, out.path(), &Machine::default(), &mut text).unwrap();
        let mut lines: Vec<_> = str::from_utf8(&text).unwrap().split_inclusive('\n').collect();
        lines.sort();
        assert_eq!(lines.concat(), expected(file));
    }
    assert_eq!(root_of(out.path()).unwrap(), root);
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 3, "no scratch files are left");
}

#[test]
fn edge_cases() {
    check("edge-cases");
}

#[test]
fn small_genome() {
    check("small-genome");
}

#[test]
fn no_kmers() {
    check("no-kmers");
}
