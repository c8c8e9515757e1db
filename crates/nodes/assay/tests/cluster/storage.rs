//! Deleting jobs, retention and quotas.

use std::{process::Command, time::Duration};

use assay_api::{Acknowledged, QuotaUsage, notary::file_path};
use assay_lab::{
    Role,
    waiting::{block_on, until},
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(180);

fn command(cluster: &Cluster, words: &str) -> Command {
    cluster.command(words.split_whitespace())
}

pub fn token(cluster: &Cluster, name: &str) -> String {
    command(cluster, &format!("token create {name}")).succeed().unwrap().trim().into()
}

#[track_caller]
fn assert_refused(command: &mut Command, words: &str) {
    let refusal = command.succeed().unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
}

fn store(cluster: &Cluster, notary: &str) -> PathBuf {
    cluster.node(notary).unwrap().dir.join("store")
}

/// Waits until these notaries have no trace of the job.
fn await_freed(cluster: &Cluster, notaries: &[&str], job: JobId) {
    let is_freed = |notary: &&str| !store(cluster, notary).join(job.to_string()).exists();
    until("the job's files to go", TIMEOUT, || Ok(notaries.iter().all(is_freed).then_some(()))).unwrap();
}

fn await_healthy_store(cluster: &Cluster) {
    let is_healthy = || {
        let store = block_on(cluster.client().cluster())?.store;
        Ok(store.filter(|store| store.all_copies && store.lost_jobs == 0).map(drop))
    };
    until("every copy, and no loss", TIMEOUT, is_healthy).unwrap();
}

#[test]
fn deleting_frees_every_copy_even_on_an_old_disk_and_is_no_loss_and_spares_a_twin() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("300K", 1));
    let [owner, stranger] = ["ada", "bob"].map(|name| token(&cluster, name));
    let submit = |cluster: &Cluster| {
        let mut submit = command(cluster, "job submit --json --name mine --key same");
        submit.arg(&reads.file).env("ASSAY_TOKEN", &owner).json::<Acknowledged>().unwrap().id
    };
    // The twin's files have the same hashes.
    let (job, twin) = (submit(&cluster), reads.submit(&cluster, ""));
    let before = reads.expect_result(&cluster, job);
    reads.expect_result(&cluster, twin);
    fetch(&cluster, job);
    await_healthy_store(&cluster);
    let capability = block_on(cluster.client().download_capability(job)).unwrap();
    let listing = block_on(cluster.client().receipt(job)).unwrap().receipt.listing;

    let backup = cluster.dir().join("backup");
    ["notary-1", "notary-2"].iter().for_each(|notary| cluster.kill(notary));
    Command::new("cp").arg("-a").arg(store(&cluster, "notary-1")).arg(&backup).succeed().unwrap();
    assert!(backup.join(job.to_string()).exists());
    cluster.restart("notary-1").unwrap();

    assert_refused(command(&cluster, "job delete mine").env("ASSAY_TOKEN", stranger), "another submitter's");
    let after: JobStatus =
        command(&cluster, "job delete mine --json").env("ASSAY_TOKEN", &owner).json().unwrap();
    assert_eq!(after, JobStatus { deleted: true, activity: after.activity.clone(), ..before });
    assert_refused(command(&cluster, "job fetch mine --out").arg(cluster.dir().join("out")), "was deleted");
    await_freed(&cluster, &["notary-0", "notary-1"], job);

    // One notary was down all the while, and another gets its old disk back.
    cluster.kill("notary-1");
    fs::remove_dir_all(store(&cluster, "notary-1")).unwrap();
    fs::rename(backup, store(&cluster, "notary-1")).unwrap();
    ["notary-1", "notary-2"].iter().for_each(|notary| cluster.restart(notary).unwrap());
    await_healthy_store(&cluster);
    await_freed(&cluster, &["notary-0", "notary-1", "notary-2"], job);
    let on_workers =
        || cluster.nodes(Role::Worker).flat_map(|worker| files_in(&worker.dir.join("shelf"))).count();
    until("the workers' copies to go", TIMEOUT, || Ok((on_workers() == 0).then_some(()))).unwrap();

    // A download that began before the deletion.
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let request = http
        .get(format!("{}{}", capability.notaries[0], file_path(job, listing)))
        .bearer_auth(capability.capability);
    let told = block_on(async { request.send().await?.text().await }).unwrap();
    assert!(told.contains("was deleted"), "{told}");

    fetch(&cluster, twin);
    let again = submit(&cluster);
    assert!(again != job && !reads.expect_result(&cluster, again).deleted);
    assert_eq!(block_on(cluster.client().resolve("mine")).unwrap(), again);
    assert_eq!(
        cluster.status(job).map(|status| (status.deleted, status.activity.data_lost)).unwrap(),
        (true, false)
    );
}

#[test]
fn a_deleted_jobs_name_does_not_pass_to_another_submitters_job_or_to_a_prefix() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 1));
    let [ada, bob] = ["ada", "bob"].map(|name| token(&cluster, name));
    let submit = |token: &str, name: &str| {
        let mut submit = command(&cluster, &format!("job submit --json --name {name}"));
        submit.arg(&reads.file).env("ASSAY_TOKEN", token).json::<Acknowledged>().unwrap().id
    };
    let bobs = submit(&bob, "cohort");
    for name in ["cohort", &bobs.to_string()[..4]] {
        let adas = submit(&ada, name);
        for verb in ["cancel", "delete"] {
            command(&cluster, &format!("job {verb} {adas}")).succeed().unwrap();
        }
        assert_refused(&mut command(&cluster, &format!("job status {name}")), "fits 2 jobs");
    }
}

#[test]
fn deleting_a_lost_result_ends_the_alarm() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 2));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    cluster.destroy("notary-0").unwrap();
    cluster.restart("notary-0").unwrap();
    until("the alarm", TIMEOUT, || Ok(cluster.status(job)?.activity.data_lost.then_some(()))).unwrap();
    command(&cluster, &format!("job delete {job}")).succeed().unwrap();
    assert!(!cluster.status(job).unwrap().activity.data_lost);
    await_healthy_store(&cluster);
}

#[test]
fn a_retention_period_deletes_results_and_outlives_the_leader_that_set_it() {
    let (mut cluster, reads) = (cluster("--notaries 1 --workers 1"), Reads::new("100K", 3));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    assert_eq!(cluster.status(job).unwrap().activity.expires_at, None);
    let ada = token(&cluster, "ada");
    assert_refused(command(&cluster, "retention set 1s --delete-older").env("ASSAY_TOKEN", ada), "admin");
    command(&cluster, "retention set 90d").succeed().unwrap();
    assert!(command(&cluster, &format!("job status {job}")).succeed().unwrap().contains("is kept until"));
    std::thread::sleep(Duration::from_secs(2));
    assert_refused(&mut command(&cluster, "retention set 1s"), "--delete-older");
    assert!(!cluster.status(job).unwrap().deleted);

    command(&cluster, "retention set 1s --delete-older").succeed().unwrap();
    cluster.kill(&cluster.leader().unwrap());
    let later = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    for job in [job, later] {
        await_freed(&cluster, &["notary-0"], job);
        assert!(cluster.status(job).unwrap().deleted);
    }
}

#[test]
fn a_quota_refuses_a_file_before_its_upload_and_a_pipe_as_soon_as_it_is_over() {
    let (mut cluster, small, large) = (cluster("--workers 0"), Reads::new("100K", 4), Reads::new("20M", 5));
    let ada = token(&cluster, "ada");
    let as_ada = |cluster: &Cluster, words: &str| {
        let mut command = command(cluster, words);
        command.env("ASSAY_TOKEN", &ada);
        command
    };
    let usage = |cluster: &Cluster| {
        let all: Vec<QuotaUsage> = as_ada(cluster, "quota list --json").json().unwrap();
        all.into_iter().find(|usage| usage.quota.owner == "ada").unwrap()
    };
    let uploaded_bytes = |cluster: &Cluster| -> f64 {
        let metrics =
            cluster.roster().notaries.iter().map(|notary| assay_lab::Metrics::scrape(&notary.url).unwrap());
        metrics.map(|metrics| metrics.get("assay_notary_input_bytes_total").unwrap()).sum()
    };
    assert_refused(&mut as_ada(&cluster, "quota set ada --bytes 1TB"), "admin");
    command(&cluster, "quota set ada --bytes 1MB").succeed().unwrap();
    command(&cluster, "quota set ada --jobs 1").succeed().unwrap();

    assert_refused(as_ada(&cluster, "job submit").arg(&large.file), "your quota is 1.0 MB");
    assert_eq!(uploaded_bytes(&cluster), 0.0);

    // Nobody knows the size of a pipe, so only the notaries can stop it.
    let mut submit = as_ada(&cluster, "job submit -");
    let mut cat = Command::new("cat").arg(&large.file).stdout(std::process::Stdio::piped()).spawn().unwrap();
    let refusal =
        String::from_utf8(submit.stdin(cat.stdout.take().unwrap()).output().unwrap().stderr).unwrap();
    drop(submit);
    cat.wait().unwrap();
    assert!(refusal.contains("your quota is 1.0 MB"), "{refusal}");
    assert!(uploaded_bytes(&cluster) <= 1e6);
    as_ada(&cluster, &format!("job delete {}", usage(&cluster).uploads[0])).succeed().unwrap();
    assert_eq!((usage(&cluster).bytes, usage(&cluster).jobs), (0, 0));

    let job = as_ada(&cluster, "job submit --json").arg(&small.file).json::<Acknowledged>().unwrap().id;
    assert_refused(as_ada(&cluster, "job submit").arg(&small.file), "allows 1 running job");
    assert_refused(&mut as_ada(&cluster, &format!("job delete {job}")), "still running");
    cluster.add_workers(&[None]).unwrap();
    small.expect_result(&cluster, job);
    let files = files_in(&fetch(&cluster, job)).into_iter().filter(|file| !file.ends_with("receipt.json"));
    let fetched: u64 = files.map(|file| file.metadata().unwrap().len()).sum();
    assert!((fetched..fetched + 10_000).contains(&usage(&cluster).bytes), "{fetched} {:?}", usage(&cluster));
    as_ada(&cluster, &format!("job delete {job}")).succeed().unwrap();
    assert_eq!(usage(&cluster).bytes, 0);

    // A client that is killed leaves an upload, which holds its place until it is given up.
    let mut killed = as_ada(&cluster, "job submit -").stdin(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Write::write_all(killed.stdin.as_mut().unwrap(), &fs::read(&small.file).unwrap()).unwrap();
    let upload = until("the upload", TIMEOUT, || Ok(usage(&cluster).uploads.pop())).unwrap();
    killed.kill().and_then(|()| killed.wait()).unwrap();
    assert_refused(as_ada(&cluster, "job submit").arg(&small.file), "allows 1 running job");
    as_ada(&cluster, &format!("job delete {upload}")).succeed().unwrap();
    as_ada(&cluster, "job submit").arg(&small.file).succeed().unwrap();
}

#[test]
fn a_bam_file_whose_tags_outweigh_its_reads_is_not_refused_for_a_quota_that_it_fits() {
    let (cluster, dir) = (cluster("--workers 0"), tempfile::tempdir().unwrap());
    let (sam, bam) = (dir.path().join("a.sam"), dir.path().join("a.bam"));
    let tag: String =
        (0..100_000u32).map(|at| assay_commitment::Hash::of(&at.to_le_bytes()).to_string()).collect();
    fs::write(&sam, format!("r\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t*\tXX:Z:{tag}\n", "ACGT".repeat(100))).unwrap();
    Command::new("samtools").args(["view", "-b", "-o"]).args([&bam, &sam]).succeed().unwrap();
    let ada = token(&cluster, "ada");
    command(&cluster, "quota set ada --bytes 100kB").succeed().unwrap();
    command(&cluster, "job submit").arg(&bam).env("ASSAY_TOKEN", ada).succeed().unwrap();
}

#[test]
fn a_fastq_file_whose_names_outweigh_its_reads_is_not_refused_for_a_quota_that_it_fits() {
    let (cluster, dir) = (cluster("--workers 0"), tempfile::tempdir().unwrap());
    let read = format!("@r\tXX:Z:{}\n{}\n+\n{}\n", "x".repeat(50_000), "ACGT".repeat(25), "I".repeat(100));
    fs::write(dir.path().join("a.fq"), read.repeat(200)).unwrap();
    let ada = token(&cluster, "ada");
    command(&cluster, "quota set ada --bytes 100kB").succeed().unwrap();
    let submit = || {
        let mut submit = command(&cluster, "job submit");
        submit.arg(dir.path().join("a.fq")).env("ASSAY_TOKEN", &ada);
        submit
    };
    submit().succeed().unwrap();
    let piped = Reads::new("10K", 1);
    let mut cat = Command::new("cat").arg(&piped.file).stdout(std::process::Stdio::piped()).spawn().unwrap();
    submit().arg("-").stdin(cat.stdout.take().unwrap()).succeed().unwrap();
    cat.wait().unwrap();
}
