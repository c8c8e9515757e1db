//! The screening example, held against the count that its `sample.py` makes in Python.

use std::{collections::BTreeSet, process::Command, time::Duration};

use assay_lab::waiting::until;

use super::*;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/screen");

#[test]
fn the_screening_example_gives_pythons_counts_with_liars_in_each_stage_and_no_audits() {
    let dir = tempfile::tempdir().unwrap();
    let (example, here) = (Path::new(EXAMPLE), |name: &str| dir.path().join(name));
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--release", "--target-dir"]).arg(here("target"));
    cargo.env_remove("RUSTFLAGS").current_dir(example).succeed().unwrap();
    fs::copy(example.join("pipeline.toml"), here("pipeline.toml")).unwrap();
    Command::new(example.join("sample.py")).args(["100000", "500"]).current_dir(&dir).succeed().unwrap();
    Command::new(example.join("index.py")).arg("reference.fa.gz").current_dir(&dir).succeed().unwrap();
    let args = ["--pipeline".into(), here("pipeline.toml"), here("reads.fq.gz")];
    assay().command(["pipeline", "check"]).args(&args[1..]).succeed().unwrap();

    // No worker is honest until both stages have had a lie, so no placement can pass the liars by.
    let mut cluster = cluster("--workers 4 --audit-rate 0 --liars always@screen=2,always@total=2");
    let job = cluster.submit(&args).unwrap();
    until("a lie in each stage", Duration::from_secs(300), || {
        let stages: BTreeSet<_> = cluster.lies()?.into_iter().map(|lie| lie.stage).collect();
        Ok((stages.len() == 2).then_some(()))
    })
    .unwrap();
    cluster.add_workers(&[None]).unwrap();
    cluster.wait(job).unwrap();
    let table = fs::read_to_string(fetch(&cluster, job).join("reads.tsv")).unwrap();
    assert_eq!(table, fs::read_to_string(here("expected.tsv")).unwrap());
    assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());

    // A short part's seal has little fuel, however many sequences the reference has.
    let names = String::from_iter((0..400_000).map(|number| format!("ENST{number:011}.1\n")));
    fs::write(here("reference.names"), names).unwrap();
    fs::write(here("one.fq"), "@read\nACGT\n+\nIIII\n").unwrap();
    cluster.submit([&args[0], &args[1], &here("one.fq")]).unwrap();
}

#[test]
fn the_examples_index_reads_a_reference_as_editors_save_it_or_refuses_it() {
    let dir = tempfile::tempdir().unwrap();
    let index = |text: &str| {
        fs::write(dir.path().join("r.fa"), text).unwrap();
        Command::new(Path::new(EXAMPLE).join("index.py")).arg("r.fa").current_dir(&dir).succeed().ok()?;
        Some(["reference.names", "reference.seeds"].map(|name| fs::read(dir.path().join(name)).unwrap()))
    };
    let clean = format!(">a first\n{}\n>b\n{}\n", "GATTACA".repeat(9), "CCATG".repeat(9));
    assert_eq!(index(&format!("\u{feff}{}", clean.replace('\n', " \r\n"))).unwrap(), index(&clean).unwrap());
    assert_eq!(index(&clean.replace(' ', "\r")), None);
    assert_eq!(index(&format!(" {clean}")), None);
    let comment = format!("; from {}\n>", "CCATG".repeat(9));
    for before_header in ["\u{feff}>", &comment, &comment.replace(';', "#")] {
        assert_eq!(index(&clean.replace('>', before_header)), index(&clean), "{before_header}");
    }
    assert_eq!(index(&clean.replace("\n>", ">")), None);
    for joined in
        ["@r\nACGT\n+\nIIII\n", "+\nIIII\n", "; the end>c\nACGT\n", "ACGT ; a tag\n", "\0\0", ">c\0\0"]
    {
        assert_eq!(index(&format!("{clean}{joined}")), None, "{joined}");
    }
}
