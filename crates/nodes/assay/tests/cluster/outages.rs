//! An outage of the grid's own machines is a wait, for jobs, uploads and `job wait` alike.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::{Child, Stdio},
    time::Duration,
};

use assay_api::Acknowledged;
use assay_lab::{Cluster, Metrics, Role, RunToEnd, waiting::until};

use crate::{Reads, cluster};

const TIMEOUT: Duration = Duration::from_secs(300);

/// Reads a command's stderr until it has said `words`.
#[track_caller]
fn await_words(command: &mut Child, words: &str) {
    let lines = BufReader::new(command.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let mut said = String::new();
    let is_said = lines.inspect(|line| said += line).any(|line| line.contains(words));
    assert!(is_said, "it ended with: {said}");
}

/// It takes 15 minutes for a task to fail 26 times. So here the first failure that is counted fails the job.
#[test]
fn a_job_waits_out_the_loss_of_two_notaries_and_says_so() {
    let (mut cluster, reads) = (cluster("--workers 0 --failures-max 1"), Reads::new("100K", 1));
    let job = reads.submit(&cluster, "--mappers 1 --reducers 1 --graph-tasks 1");
    let stored = |name| assay_store::inventory(&cluster.node(name).unwrap().dir.join("store"));
    let names = cluster.names(Role::Notary);
    let survivor = names.iter().max_by_key(|name| stored(name).len()).unwrap();
    let victims: Vec<_> = names.iter().filter(|name| *name != survivor).collect();
    victims.iter().for_each(|name| cluster.kill(name));
    cluster.add_workers(&[None, None]).unwrap();

    until("a seal to fail twice", TIMEOUT, || {
        assert_eq!(cluster.status(job)?.failure, None);
        let log = fs::read_to_string(cluster.log(survivor))?;
        let failures = log.lines().filter(|line| line.contains("gave up") && line.contains("task=1/0"));
        Ok((failures.count() >= 2).then_some(()))
    })
    .unwrap();
    let explanation = cluster.command(["job", "explain", &job.to_string()]).succeed().unwrap();
    assert!(explanation.contains("waiting for an outage to end"), "{explanation}");

    victims.iter().for_each(|name| cluster.restart(name).unwrap());
    assert_eq!(reads.expect_result(&cluster, job).progress.notary_runs, 1, "only summarize is theirs to run");
}

/// Waits until `job status`, `job explain` and `job wait` have each said `words`.
#[track_caller]
pub fn await_warning(cluster: &Cluster, job: &str, words: &str) {
    for verb in ["status", "explain"] {
        let says = || Ok(cluster.command(["job", verb, job]).succeed()?.contains(words).then_some(()));
        until(&format!("`job {verb}` to say \"{words}\""), TIMEOUT, says).unwrap();
    }
    let mut wait = cluster.command(["job", "wait", job, "--timeout", "5m"]);
    let mut wait = wait.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    await_words(&mut wait, words);
    wait.kill().unwrap();
    wait.wait().unwrap();
}

/// There are no workers, so no failed attempt can be what tells of the outage.
#[test]
fn absent_notaries_are_named_before_any_attempt_fails() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --workers 0"), Reads::new("100K", 4));
    let job = reads.submit(&cluster, "");
    let victims = ["notary-0", "notary-2"];
    victims.iter().for_each(|name| cluster.kill(name));
    // The survivor may be named as well, since it can save nothing alone.
    await_warning(&cluster, &job.to_string(), "offline or not ready: notary-0, ");

    victims.iter().for_each(|name| cluster.restart(name).unwrap());
    let is_over = || Ok(cluster.status(job)?.activity.warnings().is_empty().then_some(()));
    until("the warning to end", TIMEOUT, is_over).unwrap();
}

#[test]
fn a_running_job_says_that_its_input_is_lost() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --workers 0"), Reads::new("100K", 5));
    let job = reads.submit(&cluster, "").to_string();
    let notaries = cluster.names(Role::Notary);
    notaries.iter().for_each(|name| cluster.destroy(name).unwrap());
    notaries.iter().for_each(|name| cluster.restart(name).unwrap());
    await_warning(&cluster, &job, "DATA IS LOST");
}

/// The input is a pipe, which could not be read a second time.
#[test]
fn an_upload_outlasts_the_loss_of_every_notary() {
    let (mut cluster, reads) = (cluster("--workers 2 --notaries 1"), Reads::new("12M", 2));
    let mut submit = cluster.command(["job", "submit", "--json", "--mappers", "200", "/dev/stdin"]);
    let mut submit =
        submit.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (text, mut pipe) = (fs::read(&reads.file).unwrap(), submit.stdin.take().unwrap());
    let (most, rest) = text.split_at(text.len() - 1000);
    pipe.write_all(most).unwrap();
    let url = cluster.roster().notaries[0].url.clone();
    until("a saved part", TIMEOUT, || {
        Ok((Metrics::scrape(&url)?.get("assay_notary_input_bytes_total")? > 0.0).then_some(()))
    })
    .unwrap();
    // The metric rises just before the storage acknowledgement is sent.
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill("notary-0");
    pipe.write_all(rest).unwrap();
    drop(pipe);
    await_words(&mut submit, "Waiting to go on");

    cluster.restart("notary-0").unwrap();
    let job = serde_json::from_slice::<Acknowledged>(&submit.wait_with_output().unwrap().stdout).unwrap().id;
    reads.expect_result(&cluster, job);
}

#[test]
fn a_cancelled_job_is_called_so_by_a_repeated_submission_and_by_a_wait_with_no_time() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 3));
    let job = reads.submit(&cluster, "--key k").to_string();
    let poll = || cluster.command(["job", "wait", &job, "--timeout", "0"]).output().unwrap().status.code();
    assert_eq!(poll(), Some(3));
    cluster.command(["job", "cancel", &job]).succeed().unwrap();
    assert_eq!([(); 50].map(|()| poll()), [Some(1); 50]);

    let again = cluster.command(["job", "submit", "--key", "k"]).arg(&reads.file).output().unwrap();
    let said = String::from_utf8_lossy(&again.stderr);
    assert!(said.contains("was cancelled") && !said.contains("The grid has"), "{said}");
    assert_eq!((again.status.code(), String::from_utf8_lossy(&again.stdout).trim()), (Some(0), &*job));
}

#[test]
fn a_wait_that_begins_in_an_outage_goes_on_until_the_job_ends_or_its_timeout() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 3));
    let job = reads.submit(&cluster, "").to_string();
    cluster.kill("coordinator-0");
    let mut wait =
        cluster.command(["job", "wait", &job]).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let impatient = cluster.command(["job", "wait", &job, "--timeout", "1s"]).output().unwrap();
    assert_eq!(impatient.status.code(), Some(3));
    await_words(&mut wait, "Still waiting");

    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
    cluster.add_workers(&[None]).unwrap();
    assert!(wait.wait_with_output().unwrap().status.success());
}

#[test]
fn five_hosts_finish_a_job_with_two_of_them_down() {
    let (mut cluster, reads) = (cluster("--coordinators 5 --notaries 5 --workers 0"), Reads::new("1M", 6));
    // With two copies, these two notaries would hold both of one part in ten.
    let job = reads.submit(&cluster, "--mappers 96 --reducers 4");
    ["coordinator-1", "notary-1", "coordinator-3", "notary-3"].iter().for_each(|name| cluster.kill(name));
    cluster.add_workers(&[None, None]).unwrap();
    reads.expect_result(&cluster, job);
    crate::fetch(&cluster, job);
}

/// An ignored signal is what a container's first process has, unless it sets a handler.
#[cfg(unix)]
#[test]
fn hosts_stop_at_the_signal_that_their_container_sends() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let names = ["notary-0", "coordinator-0"];
    names.iter().for_each(|name| crate::restart_after(&mut cluster, name, "trap '' INT"));
    for name in names {
        let pid = cluster.node(name).unwrap().pid.to_string();
        std::process::Command::new("kill").args(["-INT", &pid]).succeed().unwrap();
        until("it to stop", TIMEOUT, || Ok((!cluster.is_running(name)).then_some(()))).unwrap();
    }
}

/// Their sessions outlast them by half a minute, and they are the half that would win a split.
#[cfg(unix)]
#[test]
fn two_of_four_notaries_go_on_when_the_others_fall_silent() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 4 --workers 1"), Reads::new("100K", 1));
    let mut notaries = cluster.roster().notaries.clone();
    notaries.sort_by_key(|notary| notary.peer.id);
    let (silent, survivors) = notaries.split_at(2);
    let log = |cluster: &Cluster, name: &str| fs::read_to_string(cluster.log(name)).unwrap();
    silent.iter().for_each(|notary| cluster.pause(&notary.name).unwrap());
    // Time for the survivors to miss them, and to ask the coordinators several times.
    std::thread::sleep(Duration::from_secs(8));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 1 --reducers 1 --graph-tasks 1"));
    for notary in survivors {
        assert!(!log(&cluster, &notary.name).contains("withdrawn"), "{}", log(&cluster, &notary.name));
    }
    silent.iter().for_each(|notary| cluster.kill(&notary.name));
}

#[test]
fn the_copies_that_stood_in_for_a_notary_go_once_it_is_back() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("1M", 1));
    cluster.kill("notary-2");
    reads.submit(&cluster, "--mappers 32");
    let parts = |cluster: &Cluster| {
        let keys =
            cluster.nodes(Role::Notary).flat_map(|node| assay_store::inventory(&node.dir.join("store")));
        Vec::from_iter(keys.filter(|key| key.kind == assay_store::Kind::Input))
    };
    let saved = parts(&cluster);
    cluster.restart("notary-2").and_then(|()| cluster.await_trusted()).unwrap();
    let has_two_of_each = || {
        let returned = assay_store::inventory(&cluster.node("notary-2").unwrap().dir.join("store"));
        if !saved.iter().any(|part| returned.contains(part)) {
            return Ok(None);
        }
        let now = parts(&cluster);
        Ok(saved.iter().all(|part| now.iter().filter(|&it| it == part).count() == 2).then_some(()))
    };
    until("the surplus copies to go", TIMEOUT, has_two_of_each).unwrap();
}
