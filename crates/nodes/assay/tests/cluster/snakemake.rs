//! The Snakemake workflow in `examples/`, on a real grid.

use std::{env, process::Command};

use super::*;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/snakemake");

#[test]
fn the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice() {
    let (cluster, dir) = (cluster("--coordinators 1 --workers 2"), tempfile::tempdir().unwrap());
    let path = format!("{}:{}", assay().path().parent().unwrap().display(), env::var("PATH").unwrap());
    let shell = |line: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-c", line]).current_dir(&dir).env("PATH", &path).env("EXAMPLE", EXAMPLE);
        shell.envs(cluster.environment());
        shell.env("XDG_CACHE_HOME", dir.path()).succeed().unwrap()
    };
    shell(r#"cp "$EXAMPLE"/{Snakefile,config.yaml} . && "$EXAMPLE"/make-sample-data"#);
    shell("snakemake --cores 2 all results/k31-min2/harbour/graph.gfa");

    let table = shell("cat results/k31-min2/markers.tsv");
    for (sample, column) in [("estuary", 2), ("harbour", 3)] {
        shell(&format!("assay reference --out {sample} reads/{sample}*"));
        shell(&format!("cmp {sample}/spectrum.histo results/k31-min2/{sample}/spectrum/spectrum.histo"));
        let counts = shell(&format!("tail -n +2 results/k31-min2/markers.tsv | cut -f 1,{column}"));
        assert_eq!(counts, shell(&format!("assay result query {sample} - < markers.txt")));
        assert!(counts.lines().any(|line| !line.ends_with("\t0")), "{table}");
    }
    shell("assay result export gfa harbour | cmp - results/k31-min2/harbour/graph.gfa");

    assert_eq!(shell("rm -r results && snakemake --cores 2 >&2 && cat results/k31-min2/markers.tsv"), table);
    assert_eq!(shell("assay job list | tail -n +2 | wc -l").trim(), "2");

    shell("sed -i 's/^attempts:.*/attempts: {harbour: 2}/' config.yaml && snakemake --cores 2");
    assert_eq!(shell("assay job list | grep -c estuary; assay job list | grep -c harbour"), "1\n2\n");
    shell("sed 's/^  estuary:/  harbour:/' config.yaml > twice.yaml");
    shell("! snakemake --cores 2 --configfile twice.yaml >log 2>&1 && grep 'harbour twice' log");
    shell(
        r#"printf '{\n\t"k": 31\n}' > tabs.json && printf '<<: {k: 31}\n<<: {min_count: 2}' > merged.yaml"#,
    );
    shell(r#"printf '{"k"\n: 31}' > colon.json && printf 'note: |\n  \tone\n  two\n' > block.yaml"#);
    shell("printf '<<: {k: 21}\\nk: 31' > overridden.yaml");
    shell("snakemake --dry-run --configfiles {tabs,colon}.json {merged,block,overridden}.yaml");
    for (twice, config) in [
        ("bay", "samples: {<<: [{bay: [config.yaml]}, {bay: [Snakefile]}]}"),
        ("bay", "<<: {samples: {<<: {bay: [config.yaml]}, bay: [Snakefile]}}"),
        ("bay", r#"{"samples": {"bay": ["config.yaml"], "bay": ["Snakefile"]}}"#),
        ("samples", "<<: [{samples: {bay: [config.yaml]}}, {samples: {cove: [Snakefile]}}]"),
    ] {
        fs::write(dir.path().join("twice.yaml"), config).unwrap();
        shell(&format!(
            "! snakemake --dry-run --configfile twice.yaml >log 2>&1 && grep '{twice} twice' log"
        ));
    }
    shell(
        "sed -i 's/^  estuary:/  1.10:/' config.yaml && ! snakemake --cores 2 >log 2>&1 && grep quotes log",
    );
    shell(r#"sed -i 's/^  1.10:/  "1001":/' config.yaml && snakemake --cores 2 results/k31-min2/1001/job"#);
}
