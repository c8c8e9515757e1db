//! Input from many files, pipes and buckets gives the root that one file gives, and no part is saved twice.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use assay_api::Acknowledged;
use assay_lab::{BucketServer, Cluster, Metrics, RunToEnd, waiting::until};

use crate::{Reads, cluster};

const TIMEOUT: Duration = Duration::from_secs(300);

/// A counter of each notary.
pub fn counters(cluster: &Cluster, name: &str) -> Vec<u64> {
    let notaries = cluster.roster().notaries.iter();
    notaries.map(|notary| Metrics::scrape(&notary.url).unwrap().get(name).unwrap() as u64).collect()
}

pub fn parts_tallied(cluster: &Cluster) -> u64 {
    counters(cluster, "assay_notary_parts_tallied_total").iter().sum()
}

/// Deals the records out to `count` texts.
fn deal(reads: &Reads, count: usize) -> Vec<String> {
    let text = fs::read_to_string(&reads.file).unwrap();
    let lines: Vec<_> = text.split_inclusive('\n').collect();
    (0..count).map(|at| lines.chunks(4).skip(at).step_by(count).flatten().copied().collect()).collect()
}

/// One plain file that is large enough to be split, and three in gzip.
fn write_files(reads: &Reads, dir: &Path) {
    let texts = deal(reads, 12);
    fs::write(dir.join("large.fq"), texts[3..].concat()).unwrap();
    for (at, text) in texts[..3].iter().enumerate() {
        let path = dir.join(format!("small-{at}.fq"));
        fs::write(&path, text).unwrap();
        Command::new("gzip").arg("-1").arg(path).succeed().unwrap();
    }
}

#[test]
fn pipes_are_planned_for_their_true_size_and_tallied_once() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("9M", 1));
    let (texts, fifo) = (deal(&reads, 2), cluster.dir().join("fifo"));
    Command::new("mkfifo").arg(&fifo).succeed().unwrap();
    let mut submit = cluster.command(["job", "submit", "--json", "-"]);
    let mut submit = submit.arg(&fifo).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // The second pipe is written first, and the job must not start before the parts are counted.
    let workers = cluster.names(assay_lab::Role::Worker);
    File::create(&fifo).unwrap().write_all(texts[1].as_bytes()).unwrap();
    workers.iter().for_each(|name| cluster.pause(name).unwrap());
    submit.stdin.take().unwrap().write_all(texts[0].as_bytes()).unwrap();
    let job = serde_json::from_slice::<Acknowledged>(&submit.wait_with_output().unwrap().stdout).unwrap().id;
    let tallied = parts_tallied(&cluster);
    workers.iter().for_each(|name| cluster.resume(name).unwrap());

    let status = reads.expect_result(&cluster, job);
    assert_eq!(
        [status.stages[0].tasks, status.stages[1].tasks],
        [9, 10],
        "about one of each for a million bases"
    );
    assert_eq!(parts_tallied(&cluster), tallied);
}

#[test]
fn a_killed_upload_resumes_on_other_cores_and_sends_no_saved_part_again() {
    let (mut cluster, reads) = (cluster("--workers 0 --notaries 1"), Reads::new("40M", 2));
    let dir = tempfile::tempdir().unwrap();
    write_files(&reads, dir.path());
    fs::write(dir.path().join("list"), "large.fq\nsmall-0.fq.gz\nsmall-1.fq.gz\nsmall-2.fq.gz\n").unwrap();
    let submit = |flags: &str| {
        let mut command = cluster.command("job submit --json --mappers 30 --reducers 2 @list".split(' '));
        command.args(flags.split(' ')).current_dir(&dir).stdout(Stdio::piped());
        command
    };
    let mut first = submit("--key once --threads 1").spawn().unwrap();
    let saved_bytes = || counters(&cluster, "assay_notary_unpacked_bytes_total")[0];
    until("some parts", TIMEOUT, || Ok((saved_bytes() > 1 << 20).then_some(()))).unwrap();
    first.kill().unwrap();
    first.wait().unwrap();
    // Parts that the notary had received may be saved yet.
    until("the notary to rest", TIMEOUT, || {
        let before = saved_bytes();
        std::thread::sleep(Duration::from_secs(1));
        Ok((saved_bytes() == before).then_some(()))
    })
    .unwrap();
    let job = submit("--key once --threads 5").json::<Acknowledged>().unwrap().id;
    let in_two_runs = saved_bytes();
    let other = submit("--key afresh --threads 3").json::<Acknowledged>().unwrap().id;
    // The last part may be too small to be worth asking about.
    assert!(in_two_runs < saved_bytes() - in_two_runs + (256 << 10), "more was saved than in one run");

    cluster.command(["job", "cancel", &other.to_string()]).succeed().unwrap();
    cluster.add_workers(&[None, None]).unwrap();
    reads.expect_result(&cluster, job);
}

#[test]
fn an_import_is_shared_among_the_notaries_and_a_dead_ones_share_is_taken_over() {
    let (reads, dir) = (Reads::new("12M", 3), tempfile::tempdir().unwrap());
    write_files(&reads, dir.path());
    fs::write(dir.path().join("notes.txt"), "not reads").unwrap();
    let bucket = BucketServer::serve(dir.path()).unwrap();
    let mut cluster = cluster(&format!("--workers 2 --bucket {}", bucket.endpoint()));

    let job = cluster.submit(["s3://lab/*.fq*"]).unwrap();
    let bytes = counters(&cluster, "assay_notary_input_bytes_total");
    assert!(bytes.iter().all(|&each| each > bytes.iter().sum::<u64>() / 6), "{bytes:?}");
    reads.expect_result(&cluster, job);

    let refusal = cluster.submit(["s3://lab/*"]).unwrap_err().to_string();
    assert!(refusal.contains("s3://lab/notes.txt: line 1: neither FASTA nor FASTQ"), "{refusal}");

    cluster.kill("notary-1");
    reads.expect_result(&cluster, cluster.submit(["s3://lab/large.fq", "s3://lab/small-?.fq.gz"]).unwrap());
}
