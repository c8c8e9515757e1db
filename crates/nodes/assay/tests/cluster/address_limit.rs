//! Commands under `ulimit -v`, by which some clusters' schedulers limit memory.

use std::process::Command;

use super::*;

#[test]
fn a_limit_on_addresses_changes_no_result() {
    let dir = tempfile::tempdir().unwrap();
    assay().command("pipeline new --template distances d".split(' ')).current_dir(&dir).succeed().unwrap();
    for seed in 0..8 {
        assay().reads("20K", "genome", seed, &dir.path().join(format!("{seed}.fq"))).unwrap();
    }
    for job in ["--pipeline d/pipeline.toml", "--k 21"] {
        // Eight tasks at once reserve 800 MB. The last limit leaves no room beside them for an arena for every two of 32 cores.
        let [free, limited, tight] = ["unlimited", "2000000", "1400000"].map(|kib| {
            let script = format!(
                "rm -rf out; ulimit -v {kib}; exec \"$0\" reference --json --threads 8 --out out {job} *.fq"
            );
            let said = Command::new("sh")
                .args(["-c", &script])
                .arg(assay().path())
                .current_dir(&dir)
                .succeed()
                .unwrap();
            serde_json::from_str::<serde_json::Value>(&said).unwrap()["root"].as_str().unwrap().to_owned()
        });
        assert_eq!([&free, &free], [&limited, &tight]);
    }
}
