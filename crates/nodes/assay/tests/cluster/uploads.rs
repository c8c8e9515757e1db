//! An upload outlasts the hosts that it began with, and keeps its saved parts through every error that a retry can mend.

use std::{
    fs,
    io::Write,
    process::{Child, Command, Stdio},
    time::Duration,
};

use assay_api::{Acknowledged, Phase};
use assay_dataflow::JobId;
use assay_lab::{
    BucketServer, Cluster, GridChange, Metrics, Role, RunToEnd,
    waiting::{block_on, until},
};

use crate::{
    Reads, assay,
    changes::{change, install},
    cluster,
};

const TIMEOUT: Duration = Duration::from_secs(300);

/// What each notary has taken in since it started, as plain parts.
fn saved_bytes(cluster: &Cluster) -> Vec<u64> {
    let saved = |url| Metrics::scrape(url).unwrap().get("assay_notary_unpacked_bytes_total").unwrap() as u64;
    cluster.roster().notaries.iter().map(|notary| saved(&notary.url)).collect()
}

/// A client that reads a pipe, into which the test has written all but the end of the reads.
struct PausedUpload {
    client: Child,
    rest: Vec<u8>,
}

impl PausedUpload {
    fn begin(cluster: &Cluster, reads: &Reads) -> Self {
        Self::of("job submit --json --key long -", cluster, reads)
    }

    /// Returns once some parts are saved. The client keeps its log and what it learns in the lab's folder.
    fn of(command: &str, cluster: &Cluster, reads: &Reads) -> Self {
        let mut submit = cluster.command(command.split(' '));
        submit.env("XDG_CACHE_HOME", cluster.dir().join("cache"));
        submit.stderr(fs::File::create(cluster.dir().join("client.log")).unwrap());
        let mut client = submit.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut text = fs::read(&reads.file).unwrap();
        let rest = text.split_off(text.len() * 3 / 4);
        client.stdin.as_mut().unwrap().write_all(&text).unwrap();
        let has_saved = || saved_bytes(cluster).iter().sum::<u64>() > 500_000;
        until("some parts", TIMEOUT, || Ok(has_saved().then_some(()))).unwrap();
        Self { client, rest }
    }

    fn finish(mut self) -> Option<JobId> {
        self.client.stdin.take().unwrap().write_all(&self.rest).unwrap();
        until("the upload to end", TIMEOUT, || Ok(self.client.try_wait()?)).unwrap();
        serde_json::from_reader(self.client.stdout.take().unwrap()).ok().map(|Acknowledged { id }| id)
    }
}

/// A client waits for its grid for ever, even after a failed test has stopped that.
impl Drop for PausedUpload {
    fn drop(&mut self) {
        _ = self.client.kill().and_then(|()| self.client.wait());
    }
}

fn submit_from_pipe(mut submit: Command, text: &[u8]) -> Result<JobId, String> {
    submit.args("--json --key long -".split(' ')).stdin(Stdio::piped());
    let mut client = submit.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // A client that is refused stops reading.
    _ = client.stdin.take().unwrap().write_all(text);
    let output = client.wait_with_output().unwrap();
    let reply = serde_json::from_slice::<Acknowledged>(&output.stdout);
    reply.map(|reply| reply.id).map_err(|_| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn an_upload_outlasts_the_replacement_of_a_host_that_signed_for_its_parts() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("8M", 1));
    let upload = PausedUpload::begin(&cluster, &reads);
    let signer = saved_bytes(&cluster).iter().position(|&bytes| bytes > 0).unwrap();
    let dead = vec![format!("coordinator-{signer}"), format!("notary-{signer}")];
    dead.iter().for_each(|name| cluster.destroy(name).unwrap());
    change(&mut cluster, GridChange::Replace { names: dead });
    reads.expect_result(&cluster, upload.finish().expect("the upload failed"));
}

#[test]
fn an_upload_outlasts_the_retirement_of_every_host_that_it_began_with() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("8M", 2));
    let upload = PausedUpload::begin(&cluster, &reads);
    let first_hosts = [Role::Coordinator, Role::Notary].map(|role| cluster.names(role)).concat();
    change(&mut cluster, GridChange::Add { coordinators: 3, notaries: 3 });
    // A real move takes longer than a client does to hear of it.
    let knows_newest = |file| fs::read_to_string(file).unwrap().contains(&cluster.manifest().api[5]);
    let has_heard = || crate::files_in(&cluster.dir().join("cache")).into_iter().any(knows_newest);
    until("the idle client to hear of the new hosts", TIMEOUT, || Ok(has_heard().then_some(()))).unwrap();
    change(&mut cluster, GridChange::Drain { names: first_hosts });
    until("the drain to end", TIMEOUT, || Ok(cluster.change(&GridChange::Remove).ok())).unwrap();
    install(&mut cluster);
    reads.expect_result(&cluster, upload.finish().expect("the upload failed"));
}

#[test]
fn an_upload_whose_parts_died_with_their_hosts_ends_and_can_be_resumed() {
    let (mut cluster, reads) = (cluster("--workers 2 --coordinators 1"), Reads::new("8M", 3));
    let upload = PausedUpload::begin(&cluster, &reads);
    let dead = cluster.names(Role::Notary);
    dead.iter().for_each(|name| cluster.destroy(name).unwrap());
    change(&mut cluster, GridChange::Replace { names: dead });
    assert_eq!(upload.finish(), None, "a job was acknowledged without its input");
    let job = submit_from_pipe(cluster.command(["job", "submit"]), &fs::read(&reads.file).unwrap());
    reads.expect_result(&cluster, job.unwrap());
}

/// As after a restore from a backup that is older than the parts.
#[test]
fn a_job_is_not_acknowledged_if_parts_were_lost_during_its_upload() {
    let (cluster, reads) = (cluster("--workers 2 --coordinators 1 --notaries 1"), Reads::new("8M", 3));
    let upload = PausedUpload::begin(&cluster, &reads);
    let stored = cluster.nodes(Role::Notary).flat_map(|notary| crate::files_in(&notary.dir.join("store")));
    let parts = stored.filter(|file| file.iter().any(|folder| folder == "input"));
    assert!(parts.filter(|part| fs::remove_file(part).is_ok()).count() > 0);
    assert_eq!(upload.finish(), None, "a job was acknowledged without its input");
    let job = submit_from_pipe(cluster.command(["job", "submit"]), &fs::read(&reads.file).unwrap());
    reads.expect_result(&cluster, job.unwrap());
}

#[test]
fn saved_parts_outlast_a_broken_pipe_and_a_full_quota() {
    let (cluster, reads) = (cluster("--workers 2 --coordinators 1 --notaries 1"), Reads::new("16M", 4));
    let (text, ada) =
        (fs::read(&reads.file).unwrap(), cluster.command(["token", "create", "ada"]).succeed().unwrap());
    let submit = |text: &[u8]| {
        let mut submit = cluster.command(["job", "submit", "--no-grouping"]);
        submit.env("ASSAY_TOKEN", ada.trim());
        submit_from_pipe(submit, text)
    };
    let set_quota = |bytes| cluster.command(["quota", "set", "ada", "--bytes", bytes]).succeed().unwrap();
    let uploads = || block_on(cluster.client().quotas()).unwrap().into_iter().flat_map(|usage| usage.uploads);

    set_quota("3MB");
    let last_record = text[..text.len() / 2].windows(3).rposition(|bytes| bytes == b"\n+\n").unwrap();
    let broken = submit(&text[..last_record]).unwrap_err();
    let upload = uploads().next().expect("a broken pipe discarded the upload");
    assert!(broken.contains("--key long") && broken.contains(&format!("job delete {upload}")), "{broken}");
    let refused = submit(&text).unwrap_err();
    assert!(refused.contains("your quota is 3.0 MB") && uploads().eq([upload]), "{refused}");

    set_quota("1GB");
    assert_eq!(submit(&text), Ok(upload));
    assert!(saved_bytes(&cluster)[0] < 5_000_000, "4 MB of packed reads were saved more than once");
    reads.expect_result(&cluster, upload);
}

#[test]
fn an_import_is_resumed_and_repeated_under_a_quota_of_one_job() {
    let reads = Reads::new("2M", 5);
    let bucket = BucketServer::serve(reads.file.parent().unwrap()).unwrap();
    let mut cluster =
        cluster(&format!("--workers 0 --coordinators 1 --notaries 1 --bucket {}", bucket.endpoint()));
    let ada = cluster.command(["token", "create", "ada"]).succeed().unwrap();
    let import = |cluster: &Cluster| {
        let mut submit = cluster.command("job submit --json --key once s3://lab/reads.fq".split(' '));
        submit.env("ASSAY_TOKEN", ada.trim()).json::<Acknowledged>().map(|reply| reply.id)
    };
    let set_quota =
        |limits: &str| cluster.command(["quota", "set", "ada"]).args(limits.split(' ')).succeed().unwrap();
    // It is room for what the client expects to store at the least, and not for all the parts.
    set_quota("--jobs 1 --bytes 450kB");
    let refused = import(&cluster).unwrap_err().to_string();
    assert!(refused.contains("your quota is 450") && refused.contains("--key once"), "{refused}");
    set_quota("--bytes 1GB");
    let job = import(&cluster).unwrap();
    assert_eq!(import(&cluster).unwrap(), job);
    cluster.add_workers(&[None]).unwrap();
    reads.expect_result(&cluster, job);
}

#[test]
fn a_job_is_not_acknowledged_if_a_finished_sources_part_has_been_lost() {
    let (cluster, reads) = (cluster("--workers 2 --coordinators 1"), Reads::new("1M", 9));
    let run = |line: String| cluster.command(line.split(' ')).succeed();
    let Acknowledged { id } = cluster.command("job open --sources 1 --json".split(' ')).json().unwrap();
    let add = || run(format!("job add {id} --source 0 {}", reads.file.display())).unwrap();
    add();
    let stored = cluster.nodes(Role::Notary).flat_map(|notary| crate::files_in(&notary.dir.join("store")));
    let parts: Vec<_> = stored.filter(|file| file.iter().any(|folder| folder == "input")).collect();
    assert!(!parts.is_empty());
    parts.iter().for_each(|part| fs::remove_file(part).unwrap());

    let refused = run(format!("job close {id}")).unwrap_err().to_string();
    assert!(refused.contains("--source 0") && cluster.status(id).is_err(), "{refused}");
    add();
    run(format!("job close {id}")).unwrap();
    reads.expect_result(&cluster, id);
}

#[test]
fn an_upload_is_closed_while_a_notary_is_down() {
    let (mut cluster, reads) = (cluster("--workers 1 --coordinators 1"), Reads::new("1M", 10));
    let Acknowledged { id } = cluster.command("job open --sources 1 --json".split(' ')).json().unwrap();
    cluster.command(format!("job add {id} --source 0").split(' ')).arg(&reads.file).succeed().unwrap();
    let has_part = |dir: &std::path::Path| {
        assay_store::inventory(&dir.join("store")).iter().any(|key| key.kind == assay_store::Kind::Input)
    };
    let holder = cluster.nodes(Role::Notary).find(|notary| has_part(&notary.dir)).unwrap().name.clone();
    cluster.kill(&holder);
    let mut close = cluster.command(["job", "close", &id.to_string()]).stdout(Stdio::null()).spawn().unwrap();
    let closed = until("the close", Duration::from_secs(120), || Ok(close.try_wait()?));
    _ = close.kill().and_then(|()| close.wait());
    assert!(closed.unwrap().success());
    reads.expect_result(&cluster, id);
}

#[test]
fn a_source_is_imported_into_the_same_parts_after_a_notary_is_added() {
    let (dir, all) = (tempfile::tempdir().unwrap(), [1, 2, 3, 4].map(|seed| Reads::new("20K", seed)));
    (0..)
        .zip(&all)
        .for_each(|(at, reads)| _ = fs::copy(&reads.file, dir.path().join(format!("{at}.fq"))).unwrap());
    let bucket = BucketServer::serve(dir.path()).unwrap();
    let mut cluster = cluster(&format!("--workers 0 --coordinators 1 --bucket {}", bucket.endpoint()));
    let Acknowledged { id } = cluster.command("job open --sources 2 --json".split(' ')).json().unwrap();
    let add = format!("job add {id} --source 0 s3://lab/*.fq");
    cluster.command(add.split(' ')).succeed().unwrap();
    change(&mut cluster, GridChange::Add { coordinators: 0, notaries: 1 });
    cluster.command(add.split(' ')).succeed().unwrap();
}

#[test]
fn a_job_from_three_sources_is_acknowledged_only_when_each_has_finished() {
    let (piped, local, archived) = (Reads::new("8M", 6), Reads::new("1M", 7), Reads::new("2M", 8));
    let archive = BucketServer::serve(archived.file.parent().unwrap()).unwrap();
    let mut cluster = cluster(&format!("--workers 3 --liars always=1 --bucket {}", archive.endpoint()));
    let run = |cluster: &Cluster, line: String| cluster.command(line.split(' ')).succeed();
    let Acknowledged { id } = cluster.command("job open --sources 3 --json".split(' ')).json().unwrap();
    let add = |source, what: &dyn std::fmt::Display| format!("job add {id} --source {source} {what}");

    drop(PausedUpload::of(&add(0, &"-"), &cluster, &piped));
    run(&cluster, add(0, &"-")).expect_err("a pipe whose writer failed must not finish a source");
    run(&cluster, add(1, &local.file.display())).unwrap();
    let leader = cluster.leader().unwrap();
    cluster.kill(&leader);
    let unlisted = run(&cluster, add(2, &format!("{}/reads.fq", archive.endpoint()))).unwrap_err();
    assert!(unlisted.to_string().contains("ask the operator"), "{unlisted}");
    let refused = run(&cluster, format!("job close {id}")).unwrap_err().to_string();
    assert!(refused.contains("for I = 0, 2") && cluster.status(id).is_err(), "{refused}");

    run(&cluster, add(2, &format!("{}/lab/reads.fq", archive.endpoint()))).unwrap();
    let mut again = cluster.command(add(0, &"-").split(' '));
    assert!(again.stdin(fs::File::open(&piped.file).unwrap()).output().unwrap().status.success());
    run(&cluster, add(1, &local.file.display())).expect("a finished source can be added again");
    run(&cluster, add(1, &archived.file.display())).expect_err("but not with other reads");
    for _ in 0..2 {
        assert_eq!(run(&cluster, format!("job close {id}")).unwrap().trim(), id.to_string());
    }
    let root = assay().reference([&piped.file, &local.file, &archived.file]).unwrap();
    let status = cluster.wait(id).unwrap();
    assert_eq!((status.phase, status.root), (Phase::Finalized, Some(root)));
}
