//! A study of several samples.

use std::process::Command;

use serde_json::Value;

use super::*;

const GUIDE: &str = include_str!("../../../../../docs/scientists.md");

fn submit_sheet(cluster: &Cluster, rows: &[(&str, &Path)], flags: &str) -> anyhow::Result<String> {
    let sheet = cluster.dir().join("sheet.csv");
    let rows: String = rows.iter().map(|(sample, file)| format!("{sample},{}\n", file.display())).collect();
    fs::write(&sheet, format!("sample,file\n{rows}"))?;
    cluster.command(["job", "submit", "--samples"]).arg(sheet).args(flags.split_whitespace()).succeed()
}

#[test]
fn each_sample_of_a_sheet_gets_one_job_however_often_it_is_submitted() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let reads = [1, 2, 3].map(|seed| Reads::new("100K", seed));
    let rows = [("harbour", &*reads[0].file), ("marsh", &reads[1].file), ("marsh", &reads[2].file)];
    let names = || {
        let listed = cluster.command(["job", "list", "--json"]).succeed().unwrap();
        let jobs: Vec<JobStatus> = serde_json::from_str(&listed).unwrap();
        Vec::from_iter(jobs.into_iter().flat_map(|job| job.name))
    };
    for (file, cause) in [(Path::new("absent.fq"), "cannot read"), (rows[0].1, "more than once")] {
        let refusal = submit_sheet(&cluster, &[rows[0], ("marsh", file)], "").unwrap_err();
        assert!(refusal.to_string().contains(cause) && names().is_empty(), "{refusal}");
    }

    let first = submit_sheet(&cluster, &rows[..1], "").unwrap();
    let ended: Value =
        serde_json::from_str(&submit_sheet(&cluster, &rows, "--wait --json").unwrap()).unwrap();
    assert_eq!(first.trim(), format!("harbour\t{}", ended[0]["id"].as_str().unwrap()));
    assert_eq!(ended[0]["root"], reads[0].root.to_string());
    assert_eq!(ended[1]["sample"], "marsh");
    assert_eq!(ended[1]["root"], assay().reference([rows[1].1, rows[2].1]).unwrap().to_string());

    submit_sheet(&cluster, &rows[..1], "--k 21").unwrap();
    submit_sheet(&cluster, &rows[..1], "--name april").unwrap();
    assert_eq!(names(), ["harbour", "marsh", "harbour", "april-harbour"]);
}

#[test]
fn the_commands_of_the_scientists_guide_run_a_whole_study() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let folder = tempfile::tempdir().unwrap();
    let shell = |line: &str| {
        let mut bash = Command::new("bash");
        bash.args(["-ec", &format!("assay() {{ {:?} \"$@\"; }}; {line}", assay().path())])
            .current_dir(&folder);
        bash.envs(cluster.environment());
        bash.succeed().unwrap_or_else(|error| panic!("{line}: {error}"))
    };
    let study = GUIDE.split_once("## A worked example").unwrap().1;
    let sheet = study.split("```").nth(1).unwrap().strip_prefix("csv\n").unwrap();
    fs::write(folder.path().join("april.csv"), sheet).unwrap();
    shell(
        "mkdir march april; assay lab reads --bases 900K --out march/{1,2}.fq.gz april/{harbour,marsh}_{1,2}.fq.gz",
    );
    shell("(echo '>amoA'; gzip -dc march/1.fq.gz | sed -n 2p) > genes.fa");

    let mut dataset = String::new();
    for line in study.lines().filter_map(|line| line.strip_prefix("    ")) {
        let printed = shell(&line.replace("DATASET", &dataset));
        if line == "assay dataset list" {
            dataset = printed.lines().nth(1).unwrap().split(' ').next().unwrap().into();
        }
    }

    let json = |line: &str| serde_json::from_str::<Value>(&shell(line)).unwrap();
    let recount = json("assay reference --json --trim-adapters --trim-tails --out recount march/* april/*");
    assert_eq!(json("assay result verify --unsigned --json results/spring")["root"], recount["root"]);
    shell(
        "assay reference --k 21 --trim-adapters --trim-tails --out k21 march/*; cmp {.,results}/k21/spectrum.histo",
    );
    let in_unitigs: usize = shell("grep -v '>' unitigs.fa").lines().map(|unitig| unitig.len() - 30).sum();
    assert!(in_unitigs > 0 && in_unitigs == json("cat recount/summary.json")["kmers_solid"]);
    assert_eq!(shell("grep -c ^S graph.gfa"), shell("grep -c '>' unitigs.fa"));
    assert!(shell("grep '\t0$' by-site.tsv | cut -f 1,2 | sort") == shell("sort only-harbour.tsv"));
    assert!(shell("cat genes.tsv").starts_with("amoA\t120\t"));
}
