//! A study of several samples.

use serde_json::Value;

use super::*;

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
