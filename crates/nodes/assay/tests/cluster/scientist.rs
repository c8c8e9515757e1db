//! A scientist's daily commands: naming jobs, finding them again, and fetching and querying part of a result.

use std::{
    process::{Command, Output},
    time::Duration,
};

use assay_lab::waiting::until;

use super::*;

/// Runs `line` in the cluster's folder, so that results can have relative names.
fn run(cluster: &Cluster, line: &str) -> Command {
    let mut command = cluster.command(line.split_whitespace());
    command.current_dir(cluster.dir());
    command
}

fn says(cluster: &Cluster, line: &str) -> String {
    run(cluster, line).succeed().unwrap()
}

/// What the command printed to stderr, if it ended with this exit code.
#[track_caller]
fn complains(cluster: &Cluster, line: &str, code: i32) -> String {
    let Output { status, stderr, .. } = run(cluster, line).output().unwrap();
    let stderr = String::from_utf8(stderr).unwrap();
    assert_eq!(status.code(), Some(code), "{stderr}");
    stderr
}

#[test]
fn a_job_is_found_by_its_name_or_a_prefix_and_listed_with_its_owner_and_parameters() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --workers 0"), Reads::new("100K", 1));
    let token = says(&cluster, "token create marine-lab --scope submit");
    let twins = ["--name twin -k 21", "--name twin"].map(|flags| reads.submit(&cluster, flags));
    assert!(complains(&cluster, "job cancel twin", 1).contains("fits 2 jobs"));
    let prefix = &twins[0].to_string()[..12];
    assert_eq!(says(&cluster, &format!("job cancel {prefix}")), format!("Job {} was cancelled.\n", twins[0]));
    assert!(complains(&cluster, &format!("job wait {prefix}"), 1).contains("was cancelled"));
    assert!(complains(&cluster, "job status twi", 1).contains("there is no job twi"));

    cluster.add_workers(&[None]).unwrap();
    let mut submit = run(&cluster, &format!("job submit --wait --json --token {token} --name"));
    let status: JobStatus = submit.arg("estuary 7/b?").arg(&reads.file).json().unwrap();
    assert_eq!((status.root, &*status.owner), (Some(reads.root), "marine-lab"));
    let by_name: JobStatus = run(&cluster, "job status --json").arg("estuary 7/b?").json().unwrap();
    assert_eq!(by_name.id, status.id);

    let list = says(&cluster, "job list");
    let row = |job: JobId| list.lines().find(|line| line.starts_with(&job.to_string())).unwrap();
    assert!(
        ["twin", "root", "k=21", "reads.fq", "cancelled"].iter().all(|cell| row(twins[0]).contains(cell)),
        "{list}"
    );
    assert!(
        ["estuary 7/b?", "marine-lab", "k=31"].iter().all(|cell| row(status.id).contains(cell)),
        "{list}"
    );
    assert_eq!(says(&cluster, "job list --owner marine-lab").lines().count(), 2);
    assert_eq!(says(&cluster, "job list --name twi").lines().count(), 3);

    let file = reads.file.display();
    let said = complains(&cluster, &format!("job submit --wait {file} {file}"), 1);
    assert!(said.contains("is given more than once"), "{said}");
    let said = complains(&cluster, &format!("job submit --wait --allow-repeats {file} {file}"), 0);
    assert!(said.contains("is finalized"), "{said}");
}

#[test]
fn part_of_a_result_is_fetched_verified_and_queried_and_never_passes_for_the_whole() {
    let (cluster, reads) = (cluster("--coordinators 1 --workers 2"), Reads::new("200K", 2));
    reads.submit(&cluster, "--name survey --wait --reducers 2 --graph-tasks 4");

    says(&cluster, "job fetch survey --out small --only spectrum.histo");
    assert_eq!(files_in(&cluster.dir().join("small")).len(), 2, "the spectrum and the receipt");
    assert!(says(&cluster, "result verify small --only spectrum.histo").contains("1 of 6 files"));
    assert!(complains(&cluster, "result verify small", 1).contains("the same --only"));
    fs::write(cluster.dir().join("small/spectrum.histo"), "1 1\n").unwrap();
    assert!(complains(&cluster, "result verify small --only spectrum.histo", 1).contains("was changed"));
    assert!(complains(&cluster, "job fetch survey --out none --only spectrum", 1).contains("spectrum.histo"));

    says(&cluster, "job fetch survey --out whole");
    let exported = says(&cluster, "result export kmers whole");
    let sample: Vec<_> = exported.lines().step_by(97).collect();
    let kmers: Vec<_> = sample.iter().map(|line| &line[..31]).collect();
    let (kmers, absent) = (kmers.join(" "), "ACGT".repeat(8).split_off(1));
    let answers = says(&cluster, &format!("result query whole {kmers} {absent}"));
    assert_eq!(answers, format!("{}\n{absent}\t0\n", sample.join("\n")));
    assert!(complains(&cluster, "result query whole ACGT", 1).contains("give 31 letters"));
    says(&cluster, "job fetch survey --out half --only summary.json --only graph/*[13].*");
    assert_eq!(files_in(&cluster.dir().join("half/graph")).len(), 2);
    assert!(complains(&cluster, &format!("result query half {kmers}"), 1).contains("lacks a shard"));

    fs::write(cluster.dir().join("whole/kmers.tsv"), exported).unwrap();
    assert!(
        complains(&cluster, "result verify whole", 0).contains("\"kmers.tsv\" is not part of the result")
    );
    let verdict = says(&cluster, "result verify whole");
    assert!(verdict.contains("k=31") && verdict.contains("reads.fq"), "{verdict}");
    fs::write(cluster.dir().join("whole/graph/0000004.shard"), "").unwrap();
    assert!(
        complains(&cluster, "result verify whole", 1).contains("0000004.shard is not part of the result")
    );
}

/// The uplinks are so slow that the job would take many minutes. It is cancelled once it has shown its estimates.
#[test]
fn a_running_job_has_an_eta_and_has_one_again_after_the_leader_is_killed() {
    let (mut cluster, reads) = (cluster("--workers 4 --link 10/0.1"), Reads::new("30M", 3));
    let job = reads.submit(&cluster, "--mappers 32 --reducers 4");
    let percent_once_estimated = |cluster: &Cluster, at_least: u8| {
        until("an ETA", Duration::from_secs(300), || {
            let activity = cluster.status(job).map(|status| status.activity).unwrap_or_default();
            Ok(activity.eta_s.and(activity.work_done_percent).filter(|&percent| percent >= at_least))
        })
        .unwrap()
    };
    let before = percent_once_estimated(&cluster, 1);
    cluster.kill(&cluster.leader().unwrap());
    assert!(percent_once_estimated(&cluster, before + 1) < 100);
    says(&cluster, &format!("job cancel {job}"));
    let activity = cluster.status(job).unwrap().activity;
    assert_eq!((activity.eta_s, activity.work_done_percent), (None, None));
}
