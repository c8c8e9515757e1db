//! The scientist's view: reads go in, and the right result comes out.

use std::{fs, path::Path};

use assay_api::Phase;
use assay_lab::{Role, RunToEnd};

use crate::{Reads, assay, cluster, fetch, files_in};

#[test]
fn the_vectors_come_out_byte_for_byte() {
    let cluster = cluster("--workers 3");
    for name in ["edge-cases", "no-kmers", "small-genome"] {
        let vector = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/vectors").join(name);
        let expected = |file: &str| fs::read_to_string(vector.join(file)).unwrap();
        let mut args: Vec<_> = expected("params").split_whitespace().map(Into::into).collect();
        let is_input = |path: &Path| path.file_name().unwrap().to_string_lossy().starts_with("reads");
        args.push("--as-is".into());
        args.extend(files_in(&vector).into_iter().filter(|path| is_input(path)));

        let job = cluster.submit(&args).unwrap();
        assert_eq!(cluster.wait(job).unwrap().root, Some(assay().reference(&args).unwrap()), "{name}");
        let result = fetch(&cluster, job);
        for file in ["spectrum.histo", "summary.json"] {
            assert_eq!(fs::read_to_string(result.join(file)).unwrap(), expected(file), "{name}: {file}");
        }
        for what in ["graph", "kmers"] {
            let export = assay().command(["result", "export", what]).arg(&result).succeed().unwrap();
            let mut lines: Vec<_> = export.split_inclusive('\n').collect();
            lines.sort();
            assert_eq!(lines.concat(), expected(&format!("{what}.tsv")), "{name}: {what}");
        }
    }
}

#[test]
fn every_plan_gives_the_same_root() {
    let (cluster, reads) = (cluster("--workers 4"), Reads::new("1M", 1));
    let plans = [(1, 1, 1), (1, 7, 7), (13, 1, 5), (5, 4, 3), (40, 23, 101), (3, 2, 1100)];
    let flags = |(mappers, reducers, graph)| {
        format!("--mappers {mappers} --reducers {reducers} --graph-tasks {graph}")
    };
    for (plan, job) in plans.map(|plan| (plan, reads.submit(&cluster, &flags(plan)))) {
        let stages = reads.expect_result(&cluster, job).stages;
        assert_eq!((stages[0].tasks, stages[1].tasks, stages[2].tasks), plan);
    }
}

#[test]
fn a_job_needs_neither_its_client_nor_afterwards_its_workers() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("2M", 2));
    let job = reads.submit(&cluster, "--mappers 4 --reducers 6");
    fs::remove_file(&reads.file).unwrap();
    assert_eq!(cluster.status(job).unwrap().phase, Phase::Accepted);

    cluster.add_workers(&[None, None, None]).unwrap();
    cluster.command(["job", "wait", &job.to_string()]).succeed().unwrap();
    reads.expect_result(&cluster, job);

    cluster.remove_workers(&cluster.names(Role::Worker)).unwrap();
    let receipt = fs::read_to_string(fetch(&cluster, job).join("receipt.json")).unwrap();
    assert!(receipt.contains(&reads.root.to_string()));
}

#[test]
fn a_small_job_does_not_wait_for_a_large_one_that_came_first() {
    let mut cluster = cluster("--workers 0 --link 8/8");
    let (large, small) = (Reads::new("12M", 3), Reads::new("100K", 4));
    let first = large.submit(&cluster, "--mappers 400 --reducers 8");
    let second = small.submit(&cluster, "--mappers 2 --reducers 2");
    cluster.add_workers(&[None, None]).unwrap();

    // First come, first served would run all 400 mappers before the small job's two.
    cluster.wait_until(second, |status| status.stages[0].committed == 2).unwrap();
    assert!(cluster.status(first).unwrap().stages[0].committed < 400);
    small.expect_result(&cluster, second);
    assert!(!cluster.status(first).unwrap().phase.is_final());
    large.expect_result(&cluster, first);
}

#[test]
fn a_cancelled_job_fails_for_good_and_frees_the_fleet() {
    let cluster = cluster("--workers 2 --link 8/0.5");
    let (slow, quick) = (Reads::new("20M", 5), Reads::new("20K", 6));
    let job = slow.submit(&cluster, "");
    cluster.wait_until(job, |status| status.phase == Phase::Running).unwrap();

    cluster.command(["job", "cancel", &job.to_string()]).succeed().unwrap();
    let waited = cluster.command(["job", "wait", &job.to_string()]).output().unwrap();
    assert_eq!(waited.status.code(), Some(1));
    let cancelled = cluster.status(job).unwrap();
    assert_eq!((cancelled.phase, cancelled.root), (Phase::Failed, None));

    let next = quick.submit(&cluster, "");
    quick.expect_result(&cluster, next);
    assert_eq!(cluster.status(job).unwrap().progress, cancelled.progress);
    cluster.command(["job", "cancel", &next.to_string()]).output().unwrap();
    quick.expect_result(&cluster, next);
}

#[test]
fn bad_input_is_named_and_leaves_no_job() {
    let (cluster, reads) = (cluster("--workers 1"), Reads::new("3M", 7));
    let cut = cluster.dir().join("cut.fq");
    fs::write(&cut, &fs::read(&reads.file).unwrap()[..5_000_003]).unwrap();
    let refusal = |command: &mut std::process::Command, code, words: &str| {
        let output = command.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains(words), "{}: {said}", output.status);
    };
    let submit = || cluster.command(["job", "submit", "--mappers", "8"]);

    refusal(submit().arg(&reads.file).arg(&cut), 1, "cut.fq");
    refusal(submit().arg("absent.fq"), 1, "absent.fq");
    refusal(submit().args(reads.args("--k 20")), 2, "odd");
    refusal(submit().arg(&reads.file).env("ASSAY_TOKEN", "guess"), 1, "token");
    refusal(&mut cluster.command(["job", "status", "0123456789abcdef"]), 1, "0123456789abcdef");
    assert_eq!(cluster.command(["job", "list", "--json"]).succeed().unwrap().trim(), "[]");
}

#[test]
fn a_job_finalizes_when_no_worker_can_use_udp() {
    let (cluster, reads) = (cluster("--workers 3 --relay-only"), Reads::new("1M", 8));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 6 --reducers 6"));
    // The outputs that other workers read are 281 kB. The leader's figures are a moment old, and this job takes less.
    let fleet =
        assay_lab::waiting::until("the pieces to be counted", std::time::Duration::from_secs(60), || {
            let fleet = assay_lab::waiting::block_on(cluster.client().fleet())?;
            Ok((fleet.forwarded_bytes > 100_000).then_some(fleet))
        });
    assert_eq!(fleet.unwrap().reach.no_udp, 3);
}
