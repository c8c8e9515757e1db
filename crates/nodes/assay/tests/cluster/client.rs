//! What scientists and operators see, and what their commands do when coordinators fail.

use std::{fs, process::Command, thread};

use assay_api::{JobStatus, SignedReceipt};
use assay_commitment::SecretKey;
use assay_lab::{
    Cluster, Role, RunToEnd,
    waiting::{block_on, until},
};

use crate::{Reads, assay, cluster, fetch};

fn assay_at(cluster: &Cluster, line: &str) -> Command {
    cluster.command(line.split_whitespace())
}

fn says(cluster: &Cluster, line: &str) -> String {
    assay_at(cluster, line).succeed().unwrap()
}

/// What a command says as it exits with 1.
#[track_caller]
fn refusal(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    stderr
}

fn jobs(cluster: &Cluster) -> Vec<JobStatus> {
    assay_at(cluster, "job list --json").json().unwrap()
}

#[test]
fn a_profile_blames_slow_uplinks_and_has_every_tasks_times_after_the_leader_is_lost() {
    let (mut cluster, reads) = (cluster("--workers 4 --link 8/0.8"), Reads::new("20M", 1));
    let job = reads.submit(&cluster, "--mappers 8 --reducers 8");
    let tasks = reads.expect_result(&cluster, job).progress.tasks;
    let profile = |cluster: &Cluster| -> assay_api::JobProfile {
        serde_json::from_str(&says(cluster, &format!("job profile {job} --tasks --json"))).unwrap()
    };
    let is_whole = || Ok((profile(&cluster).tasks.len() as u64 == tasks).then_some(()));
    until("the last task's times", std::time::Duration::from_secs(300), is_whole).unwrap();
    cluster.kill(&cluster.leader().unwrap());

    let profile = profile(&cluster);
    assert_eq!(profile.tasks.len() as u64, tasks);
    assert_eq!(profile.roofline.unwrap().resource, assay_api::Limit::WorkerUplinks);
    let [reducers, graph] = [1, 2].map(|stage| profile.stages[stage].mean);
    assert!(reducers.fetching_s > reducers.computing_s && reducers.sealing_s > 0.0 && graph.sealing_s > 0.0);
}

#[test]
fn a_status_and_a_profile_count_the_runs_that_gave_no_answer() {
    let (cluster, reads) =
        (cluster("--coordinators 1 --notaries 1 --workers 1 --liars sink=1"), Reads::new("100K", 1));
    let job = reads.submit(&cluster, "");
    let activity = || cluster.status(job).map(|status| status.activity);
    let timeout = std::time::Duration::from_secs(300);
    until("a run to begin", timeout, || Ok((activity()?.running > 0).then_some(()))).unwrap();
    says(&cluster, &format!("job cancel {job}"));
    until("its end to be counted", timeout, || Ok((activity()?.dropped.runs > 0).then_some(()))).unwrap();
    for report in ["status", "profile"] {
        assert!(says(&cluster, &format!("job {report} {job}")).contains("began and gave no answer"));
    }
}

#[test]
fn a_lie_is_explained_and_its_evidence_is_in_a_receipt_that_never_changes() {
    let (cluster, reads) = (cluster("--workers 4 --liars always=1"), Reads::new("2M", 1));
    let job = reads.submit(&cluster, "--mappers 8 --reducers 8");
    assert_eq!(
        says(&cluster, &format!("job wait {job}")),
        format!("Job {job} is finalized.\nroot {}\n", reads.root)
    );
    let liar = cluster.lies().unwrap()[0].worker;
    assert_eq!(reads.expect_result(&cluster, job).convicted, [liar]);
    let explanation = says(&cluster, &format!("job explain {job}"));
    assert!(explanation.contains(&format!("Worker {liar:.12}")) && explanation.contains("It tainted"));

    let (out, grid_key) = (fetch(&cluster, job), cluster.roster().grid_key);
    let receipt = fs::read(out.join("receipt.json")).unwrap();
    let convictions = SignedReceipt::decode(&receipt, Some(grid_key)).unwrap().receipt.convictions;
    assert!(!convictions.is_empty());
    for conviction in &convictions {
        assert!(conviction.worker == liar && conviction.is_evident());
        assert!(cluster.roster().is_notary(conviction.truth.signer));
    }

    let account = assay_lab::waiting::block_on(cluster.client().convictions()).unwrap().remove(0).account;
    assert!(!String::from_utf8_lossy(&receipt).contains(&account), "the receipt names {account}");
    assert!(says(&cluster, "account list").contains("suspended"));
    says(&cluster, &format!("account pardon {account}"));
    assert!(!says(&cluster, "account list").contains("suspended"));
    assert!(says(&cluster, "conviction list").contains(&format!("{liar:.12}")));
    for (index, url) in cluster.manifest().api.iter().enumerate() {
        let again = cluster.dir().join(format!("from-{index}"));
        assay_at(&cluster, &format!("job fetch {job} --api {url} --out")).arg(&again).succeed().unwrap();
        assert_eq!(fs::read(again.join("receipt.json")).unwrap(), receipt);
    }

    let verify = |pin: String| {
        let mut command = assay().command(["result", "verify", "--grid-key", &pin]);
        command.arg(&out);
        command
    };
    assert_eq!(verify(grid_key.to_string()).output().unwrap().stderr, b"");
    assert!(refusal(&mut verify(liar.to_string())).contains("not by the pinned key"));
    let kmer = "A".repeat(31);
    let (folder, of_job) = (out.to_str().unwrap(), format!("job:{job}"));
    for words in [&["verify", folder][..], &["query", folder, &kmer], &["query", &of_job, &kmer]] {
        let mut command = cluster.command(["result"]);
        command.args(words).env_remove("ASSAY_GRID_KEY");
        assert!(refusal(&mut command).contains("give --any-key"), "{words:?}");
        command.env("ASSAY_ANY_KEY", "1").succeed().unwrap();
        assert!(refusal(command.env("ASSAY_GRID_KEY", liar.to_string())).contains("not by the pinned key"));
    }
    let unpinned = assay().command(["result", "verify", "--any-key"]).arg(&out).output().unwrap();
    assert!(unpinned.stderr.starts_with(b"warning: no grid key is pinned"));
    // A forger's words must not be able to wipe that warning off the screen.
    let mut genuine = SignedReceipt::decode(&receipt, None).unwrap();
    genuine.receipt.stages[0].name = "\x1b[2J".into();
    let forged = SignedReceipt::sign(genuine.receipt, &SecretKey::from_bytes([9; 32]));
    fs::write(out.join("receipt.json"), SignedReceipt { files: genuine.files, ..forged }.encode()).unwrap();
    let unpinned = assay().command(["result", "verify", "--any-key"]).arg(&out).output().unwrap();
    assert!(unpinned.status.success() && !unpinned.stdout.contains(&0x1b), "{unpinned:?}");
    fs::write(out.join("receipt.json"), &receipt).unwrap();
    fs::write(out.join("spectrum.histo"), "1 1\n").unwrap();
    assert!(refusal(&mut verify(grid_key.to_string())).ends_with("spectrum.histo was changed\n"));
    assert!(refusal(&mut assay_at(&cluster, &format!("job cancel {job}"))).contains("already finalized"));
}

#[test]
fn submissions_that_race_under_one_key_make_one_job() {
    let (cluster, reads) = (cluster("--workers 2"), Reads::new("4M", 2));
    let submit = || reads.submit(&cluster, "--key twins --mappers 40");
    let ids = thread::scope(|scope| [(); 6].map(|()| scope.spawn(submit)).map(|twin| twin.join().unwrap()));
    assert_eq!(ids, [ids[0]; 6]);
    reads.expect_result(&cluster, ids[0]);
    assert_eq!(submit(), ids[0]);

    let other_k = reads.args("--key twins --mappers 40 --k 21");
    assert!(refusal(assay_at(&cluster, "job submit").args(other_k)).contains("choose another key"));
    let same_size = fs::read_to_string(&reads.file).unwrap().replacen("ACGT", "ACGA", 1);
    fs::write(&reads.file, same_size).unwrap();
    let other_reads = reads.args("--key twins --mappers 40");
    assert!(refusal(assay_at(&cluster, "job submit").args(other_reads)).contains("choose another key"));
    assert_eq!(jobs(&cluster).len(), 1);
}

#[test]
fn one_submitter_cannot_take_anothers_key() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 6));
    let [eve, ada] = ["eve", "ada"].map(|name| says(&cluster, &format!("token create {name}")));
    let submit =
        |token: &str, flags| reads.submit(&cluster, &format!("--token {token} --key nightly {flags}"));
    let (first, adas) = (submit(&eve, "--k 21"), submit(&ada, ""));
    assert_ne!(first, adas);
    assert_eq!([submit(&eve, "--k 21"), submit(&ada, "")], [first, adas]);
    reads.expect_result(&cluster, adas);
}

#[test]
fn a_client_gets_past_a_frozen_leader_and_is_refused_by_a_minority() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("1M", 3));
    let (names, leader) = (cluster.names(Role::Coordinator), cluster.leader().unwrap());
    let mut api = cluster.manifest().api.clone();
    api.swap(0, names.iter().position(|name| *name == leader).unwrap());
    cluster.pause(&leader).unwrap();
    let first = reads.submit(&cluster, &format!("--api {}", api.join(",")));
    reads.expect_result(&cluster, first);

    let second_down = names.iter().find(|name| **name != leader).unwrap();
    cluster.pause(second_down).unwrap();
    let said = refusal(assay_at(&cluster, "job submit").args(reads.args("--key later")));
    assert!(said.contains("a majority of its coordinators") && said.contains("--key later"), "{said}");
    assert!(refusal(&mut assay_at(&cluster, "cluster status")).contains("coordinators are ready"));

    names.iter().for_each(|name| cluster.resume(name).unwrap());
    cluster.await_trusted().unwrap();
    assert_eq!(jobs(&cluster).len(), 1);
    reads.expect_result(&cluster, reads.submit(&cluster, "--key later"));
}

#[test]
fn a_token_is_held_to_its_scope_and_revoked_at_every_coordinator() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("100K", 4));
    let config = cluster.dir().join("reader.toml");
    let token = says(&cluster, "token create journalist --scope read");
    fs::write(&config, format!("api = {:?}\ntoken = {:?}\n", cluster.manifest().api, token.trim())).unwrap();
    let reader = |line: &str| {
        let mut command = assay().command(line.split_whitespace());
        command.env("ASSAY_CONFIG", &config).env_remove("ASSAY_API").env_remove("ASSAY_TOKEN");
        command
    };
    reader("job list").succeed().unwrap();
    assert!(
        refusal(reader("job submit").arg(&reads.file))
            .contains("has scope \"read\", but this needs \"submit\"")
    );
    assert!(refusal(&mut reader("job list --token guess")).contains("does not know the token"));
    assert!(refusal(&mut reader("job wait 0123456789abcdef")).contains("there is no job 0123456789abcdef"));

    let id = block_on(cluster.client().tokens()).unwrap()[0].id;
    says(&cluster, &format!("token revoke {id:.8}"));
    for url in &cluster.manifest().api {
        assert!(refusal(&mut reader(&format!("job list --api {url}"))).contains("the token was revoked"));
    }
}

#[cfg(unix)]
#[test]
fn ctrl_c_ends_the_wait_and_not_the_job() {
    use std::{
        io::{BufRead, BufReader, Read},
        process::Stdio,
    };

    let (mut cluster, reads) = (cluster("--coordinators 1 --workers 0"), Reads::new("100K", 5));
    let job = reads.submit(&cluster, "");
    let mut wait = assay_at(&cluster, &format!("job wait {job}")).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stderr, mut said) = (BufReader::new(wait.stderr.take().unwrap()), String::new());
    stderr.read_line(&mut said).unwrap();
    assert!(said.contains("No worker is online"), "{said}");
    Command::new("kill").args(["-INT", &wait.id().to_string()]).succeed().unwrap();
    stderr.read_to_string(&mut said).unwrap();
    assert!(said.contains("The job is still running") && wait.wait().unwrap().code() == Some(1), "{said}");

    cluster.add_workers(&[None]).unwrap();
    reads.expect_result(&cluster, job);
}
