//! A result after it has left the grid: its folder, its readers, and the verdicts that scripts act on.

use std::{process::Command, time::Duration};

use assay_lab::waiting::until;

use super::*;
use crate::pipelines::Words;

fn read(command: &str, result: &Path, kmers: &[&str]) -> anyhow::Result<String> {
    assay().command(command.split(' ')).arg("--any-key").arg(result).args(kmers).succeed()
}

#[test]
fn no_count_is_read_from_a_damaged_shard() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let result = fetch(&cluster, reads.submit(&cluster, "--wait --reducers 1 --graph-tasks 1"));
    let exported = read("result export kmers", &result, &[]).unwrap();
    let kmers: Vec<_> = exported.lines().step_by(50).map(|line| &line[..31]).collect();
    read("result query", &result, &kmers).unwrap();

    let shard = files_in(&result.join("graph")).remove(0);
    let whole = fs::read(&shard).unwrap();
    for at in (1..=20).map(|step| step * whole.len() / 21) {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &whole[..at]] {
            fs::write(&shard, damaged).unwrap();
            assert!(read("result export kmers", &result, &[]).is_err(), "byte {at}");
            assert!(read("result query", &result, &kmers).is_err(), "byte {at}");
        }
    }
}

#[test]
fn a_pipelines_result_does_not_pass_for_the_kmer_jobs() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("20K", 1));
    let pipelines = fetch(&cluster, cluster.submit(Words::new().args("--wait")).unwrap());
    let forged = cluster.dir().join("forged");
    assay().command(["reference", "--out"]).args([&forged, &reads.file]).succeed().unwrap();
    fs::copy(pipelines.join("receipt.json"), forged.join("receipt.json")).unwrap();

    let kmer = "A".repeat(31);
    for refusal in [read("result query", &forged, &[&kmer]), read("result export kmers", &forged, &[])] {
        assert!(refusal.unwrap_err().to_string().contains("a user's pipeline"));
    }
}

#[test]
fn a_merge_names_its_parents_job_and_cannot_borrow_that_receipt() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("20K", 1));
    let job = reads.submit(&cluster, "--wait --min-count 1 --min-quality 3");
    let signed = fetch(&cluster, job);
    let merged = cluster.dir().join("merged");
    assay()
        .command(["result", "merge", "--min-count", "2", "--out"])
        .args([&merged, &signed])
        .succeed()
        .unwrap();
    let verdict = read("result verify", &merged, &["--unsigned"]).unwrap();
    assert!(verdict.starts_with("Undamaged, but unsigned") && verdict.contains(&format!("from job {job}")));
    assert!(
        read("result verify", &merged, &["--unsigned", "--json"]).unwrap().contains(r#""min_qualities":[3]"#)
    );
    fs::copy(signed.join("receipt.json"), merged.join("receipt.json")).unwrap();
    assert!(read("result verify", &merged, &["--unsigned"]).is_err());
}

#[test]
fn a_file_that_two_jobs_have_read_is_not_summed_twice() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let [first, second] = [1, 2].map(|seed| Reads::new("20K", seed));
    let one_lane = cluster.wait(first.submit(&cluster, "--min-count 1 --keep-input")).unwrap();
    let one_lane_folder = fetch(&cluster, one_lane.id);
    for earlier in [first.file.display().to_string(), format!("dataset:{}", one_lane.dataset.unwrap())] {
        let both_lanes = second.submit(&cluster, &format!("--wait --min-count 1 {earlier}"));
        let mut merge = assay().command(["result", "merge", "--out"]);
        merge.args([&cluster.dir().join("sum"), &one_lane_folder, &fetch(&cluster, both_lanes)]);
        assert!(merge.succeed().unwrap_err().to_string().contains("would count those twice"), "{earlier}");
    }
}

/// A notary's cache remembers where a part lay for a minute, which is longer than the part may last.
#[test]
fn a_results_file_can_be_read_once_an_equal_part_is_deleted() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("100K", 1));
    let dir = reads.file.parent().unwrap();
    let source = "#include <stdio.h>\nint main(void) { for (int c; (c = getchar()) != EOF;) putchar(c); }";
    let stages = "input = { split = 'fastq' }\nstage = [{ name = 'cat', command = ['cat.wasm'], tasks = 1, files = ['out'] }]";
    fs::write(dir.join("cat.c"), source).unwrap();
    fs::write(dir.join("cat.toml"), stages).unwrap();
    let mut compile = Command::new(Path::new(crate::pipelines::BUILD).with_file_name("../wasi/cc"));
    compile.args(["cat.c", "-o", "cat.wasm"]).current_dir(dir).succeed().unwrap();
    let pipeline = dir.join("cat.toml").display().to_string();
    let run = |args: &[&str]| cluster.wait(cluster.submit(args).unwrap()).unwrap();

    let first = run(&["--pipeline", &pipeline, "--keep-input", reads.file.to_str().unwrap()]);
    let dataset = first.dataset.unwrap().to_string();
    run(&["--pipeline", &pipeline, &format!("dataset:{dataset}")]);
    let name = format!("input/{}", Hash::of(&fs::read(&reads.file).unwrap()));
    let part = files_in(cluster.dir()).into_iter().find(|path| path.ends_with(&name)).unwrap();
    cluster.command(["dataset", "delete", &dataset]).succeed().unwrap();
    until("the part to go", Duration::from_secs(180), || Ok((!part.exists()).then_some(()))).unwrap();
    assert_eq!(run(&[&format!("job:{}/out", first.id)]).root, Some(reads.root));
}

/// A power cut keeps what was synced, and may keep any renaming.
#[test]
fn every_file_of_a_result_is_synced_before_it_is_moved_into_place() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("20K", 1));
    let job = reads.submit(&cluster, "--wait").to_string();
    for args in [&["job", "fetch", &job][..], &["reference", reads.file.to_str().unwrap()]] {
        let (out, trace) = (cluster.dir().join(args[0]), cluster.dir().join("trace"));
        let mut strace = Command::new("strace");
        strace.args(["-fy", "-e", "trace=fsync,/^rename", "-o"]).arg(&trace).arg(assay().path());
        strace.args(args).arg("--out").arg(&out);
        strace
            .env("ASSAY_API", cluster.manifest().api.join(","))
            .env("ASSAY_TOKEN", &cluster.manifest().token);
        strace.succeed().unwrap();

        let trace = fs::read_to_string(trace).unwrap();
        let (before, after) = trace.split_once(&format!("\"{}/graph\"", out.display())).unwrap();
        for file in files_in(&out) {
            let synced = format!("/{}>", file.strip_prefix(&out).unwrap().display());
            assert!(before.contains(&synced), "{synced} is not in {trace}");
        }
        assert!(after.rsplit("rename").next().unwrap().contains(&format!("<{}>", out.display())), "{trace}");
    }
}

#[test]
fn a_failed_job_is_a_failure_though_nobody_reads_the_output() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("20K", 1));
    let job = reads.submit(&cluster, "--key once").to_string();
    cluster.command(["job", "cancel", &job]).succeed().unwrap();
    let file = reads.file.to_str().unwrap();
    for args in [&["job", "wait", "--json", &job][..], &["job", "submit", "--wait", "--key", "once", file]] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status = cluster.command(args).stdout(writer.try_clone().unwrap()).stderr(writer).status();
        assert_eq!(status.unwrap().code(), Some(1), "{args:?}");
    }
}
