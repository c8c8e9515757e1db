//! A client groups a k-mer job's reads by default, which makes its input smaller and changes no root.

use std::{
    fs::File,
    io::Write,
    process::{Command, Stdio},
    time::Duration,
};

use assay_api::Acknowledged;
use assay_lab::{Metrics, waiting::until};

use super::*;

/// With no worker, the grid takes parts so slowly that hardly any is sent plain.
const GRID: &str = "--workers 0 --coordinators 1 --notaries 1";
const BASES: &str = "16M";
const PLAIN_BYTES: u64 = 4_000_000;

/// All that the notary has taken in, also if it had that already.
fn received_bytes(cluster: &Cluster) -> u64 {
    counter(cluster, "input")
}

fn counter(cluster: &Cluster, bytes: &str) -> u64 {
    let metrics = Metrics::scrape(&cluster.roster().notaries[0].url).unwrap();
    metrics.get(&format!("assay_notary_{bytes}_bytes_total")).unwrap() as u64
}

/// Runs a submission with these reads as its standard input.
fn piped(submit: &mut Command, reads: &Reads) -> Result<JobId, String> {
    let output = submit.stdin(File::open(&reads.file).unwrap()).output().unwrap();
    let reply = serde_json::from_slice::<Acknowledged>(&output.stdout);
    reply.map(|reply| reply.id).map_err(|_| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn files_pipes_and_sources_are_sent_in_fewer_bytes_and_give_the_references_root() {
    let (mut cluster, reads) = (cluster(GRID), Reads::new(BASES, 1));
    let run = |line: String| cluster.command(line.split(' ')).json::<Acknowledged>().unwrap().id;
    let from_pipe = || piped(&mut cluster.command(["job", "submit", "--json", "-"]), &reads).unwrap();
    let from_sources = || {
        let (id, empty) = (run("job open --sources 2 --json".into()), cluster.dir().join("empty.fq"));
        fs::write(&empty, "").unwrap();
        for (source, file) in [("0", &empty), ("1", &reads.file)] {
            cluster.command(["job", "add", &id.to_string(), "--source", source]).arg(file).succeed().unwrap();
        }
        run(format!("job close {id} --json"))
    };
    let ways: [(&dyn Fn() -> JobId, _); 4] = [
        (&|| reads.submit(&cluster, ""), true),
        (&from_pipe, true),
        (&from_sources, true),
        (&|| reads.submit(&cluster, "--no-grouping"), false),
    ];
    let jobs = ways.map(|(submit, is_grouped)| {
        let (before, job) = (received_bytes(&cluster), submit());
        let sent = received_bytes(&cluster) - before;
        assert!(if is_grouped { sent < PLAIN_BYTES * 3 / 4 } else { sent >= PLAIN_BYTES }, "{job}: {sent}");
        job
    });
    cluster.add_workers(&[None, None]).unwrap();
    jobs.into_iter().for_each(|job| _ = reads.expect_result(&cluster, job));
}

#[test]
fn a_grouped_dataset_serves_every_k_also_beside_a_plain_one() {
    let (mut cluster, [grouped, plain]) = (cluster(GRID), [2, 3].map(|seed| Reads::new("4M", seed)));
    let jobs = [(&grouped, "--keep-input"), (&plain, "--keep-input --no-grouping")];
    let jobs = jobs.map(|(reads, flags)| (reads, reads.submit(&cluster, flags)));
    cluster.add_workers(&[None, None]).unwrap();
    let datasets =
        jobs.map(|(reads, job)| format!("dataset:{}", reads.expect_result(&cluster, job).dataset.unwrap()));
    for k in ["11", "15", "21", "31"] {
        let job = cluster.submit(["-k", k, &datasets[0], &datasets[1]]).unwrap();
        let files = [grouped.file.as_os_str(), plain.file.as_os_str()];
        let root = assay().reference(["-k".as_ref(), k.as_ref()].into_iter().chain(files)).unwrap();
        assert_eq!(cluster.wait(job).unwrap().root, Some(root), "k = {k}");
    }
}

#[test]
fn a_resumed_upload_sends_no_part_twice_with_other_threads_and_scratch() {
    let (mut cluster, reads) = (cluster(GRID), Reads::new(BASES, 4));
    let submit = |flags: &str| cluster.command(format!("job submit --json --key once - {flags}").split(' '));
    let mut first = submit("--threads 4").stdin(Stdio::piped()).spawn().unwrap();
    let text = fs::read(&reads.file).unwrap();
    first.stdin.as_mut().unwrap().write_all(&text[..text.len() / 2]).unwrap();
    // The pipe stays open, so its window is sent because the grid is idle.
    let is_saved = || Ok((counter(&cluster, "unpacked") > PLAIN_BYTES / 3).then_some(()));
    let saved = until("the first half to be saved", Duration::from_secs(300), is_saved);
    first.kill().and_then(|()| first.wait()).unwrap();
    saved.unwrap();
    assert!(received_bytes(&cluster) < counter(&cluster, "unpacked"), "nothing was grouped");

    let scratch = tempfile::tempdir().unwrap();
    let job =
        piped(&mut submit(&format!("--threads 1 --scratch {}", scratch.path().display())), &reads).unwrap();
    assert_eq!(received_bytes(&cluster), cluster.status(job).unwrap().activity.stored_bytes);
    cluster.add_workers(&[None]).unwrap();
    reads.expect_result(&cluster, job);
    assert_eq!(files_in(scratch.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_grouped_upload_that_fills_its_quota_keeps_its_parts_and_is_resumed() {
    let (mut cluster, reads) = (cluster(GRID), Reads::new(BASES, 6));
    let ada = cluster.command(["token", "create", "ada"]).succeed().unwrap();
    let submit_within = |quota| {
        cluster.command(["quota", "set", "ada", "--bytes", quota]).succeed().unwrap();
        piped(
            cluster.command("job submit --json --key once -".split(' ')).env("ASSAY_TOKEN", ada.trim()),
            &reads,
        )
    };
    let refused = submit_within("500kB").unwrap_err();
    assert!(refused.contains("your quota is 500") && refused.contains("--key once"), "{refused}");
    assert!(!refused.contains("you use 0 B"), "it was refused before any part: {refused}");
    assert!(received_bytes(&cluster) <= 500_000);

    // Plain parts would not fit.
    let job = submit_within("3MB").unwrap();
    assert!(refused.contains(&format!("job delete {job}")), "it is another upload: {refused}");
    // Tiny parts are sent again, and a part that was saved just as its client left is not counted as received.
    let (received, charged) = (received_bytes(&cluster), cluster.status(job).unwrap().activity.stored_bytes);
    assert!(received < charged + 100_000, "{received} for {charged}");
    cluster.command(["quota", "set", "ada", "--bytes", "1GB"]).succeed().unwrap();
    cluster.add_workers(&[None]).unwrap();
    reads.expect_result(&cluster, job);
}

#[test]
fn a_scratch_folder_that_cannot_be_used_is_refused_before_the_upload() {
    let (cluster, reads) = (cluster(GRID), Reads::new("2M", 5));
    let refused = cluster.submit(reads.args("--scratch /no/such/folder")).unwrap_err().to_string();
    assert!(refused.contains("cannot keep scratch files in /no/such/folder"), "{refused}");
    assert_eq!(received_bytes(&cluster), 0);
}
