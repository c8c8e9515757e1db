//! This build against what earlier releases really wrote, as `tests/formats/record` kept it.
//!
//! Each release's folder has `result.tar.gz`: a k-mer result, its receipt and its k-mers as text. That of a release which
//! can still be upgraded also has `grid.tar.gz`: the configuration and disks of the small grid that made the result,
//! killed in the middle of its second job, with an invitation, a token, and what its API answered. Its keys guard nothing.
//! From release 0.4.0 on, it also has an open upload whose mappers have begun, and a job that began so and is finalized.
//! From 0.5.0 on there is `datasets.tar.gz` too, and from 0.9.0 on `studies.tar.gz`. `tests/formats/record-datasets` describes both.

#![cfg(feature = "lab")]

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use assay_api::{Dataset, JobStatus, Receipt, Receipt1, ReceiptWithAncestors, StudyManifest, StudyStatus};
use assay_commitment::{Hash, Signed};
use assay_dataflow::Listing;
use assay_deploy::Node;
use assay_lab::{Assay, Process, RunToEnd, waiting::until};
use assay_protocol::{
    Ask, ClientCapability, Invitation, RELEASE, Reply, Roster, StorageAck, ToCoordinator, ToRunner,
};
use assay_schema::{FIXTURES, Schema, VersionedBy, is_before_first_release, is_recording, recorded_releases};
use serde_json::Value;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(300);
/// Addresses are part of what is recorded, so they are fixed. No other test uses this one.
const HOST: [u8; 4] = [127, 0, 0, 77];
const COORDINATOR_PORT: u16 = 7400;
const NOTARY_PORT: u16 = 7401;
/// Whoever listens here has the other ports.
const LOCK_PORT: u16 = 7409;
const GRID_ARCHIVE: &str = "grid.tar.gz";
const RESULT_ARCHIVE: &str = "result.tar.gz";
const SUBMIT: &str = "job submit --mappers 4 --reducers 6 --graph-tasks 6";
const ANY_PC: &str = "--cores 1 --pause-on-battery no";
/// Commands that print what the API answers.
const QUERIES: [&str; 7] = [
    "job status first",
    "job explain first",
    "job list",
    "cluster status",
    "account list",
    "invitation list",
    "token list",
];

#[test]
fn sessions_keep_their_released_format() {
    let session = Schema::default().with::<ToCoordinator>("up").with::<ToRunner>("down");
    session.with::<Signed<Roster>>("signed-roster").check("session", VersionedBy::Protocol);
    Schema::default().with::<Ask>("ask").with::<Reply>("reply").check("ask", VersionedBy::Either);
}

#[test]
fn what_users_hold_keeps_its_released_format() {
    let published = Schema::default().with::<Receipt1>("receipt").with::<Listing>("listing");
    published.with::<StudyManifest>("study").check("results", VersionedBy::Format);
    Schema::default()
        .with::<Receipt>("receipt-2")
        .with::<ReceiptWithAncestors>("receipt-3")
        .with::<Invitation>("invitation")
        .with::<Signed<ClientCapability>>("client-capability")
        .with::<Signed<StorageAck>>("storage-ack")
        .check("documents", VersionedBy::Format);
}

#[test]
fn the_result_that_any_release_published_still_verifies() -> Result<()> {
    for release in recorded_releases() {
        let dir = tempfile::tempdir()?;
        unpack(&release.join(RESULT_ARCHIVE), dir.path())?;
        let run = |line: &str| assay().command(line.split_whitespace()).current_dir(&dir).succeed();
        run("result verify --any-key result")?;
        assert!(
            run("result export kmers result")?.trim() == fs::read_to_string(dir.path().join("kmers.tsv"))?
        );

        fs::write(dir.path().join("result/spectrum.histo"), "1 1\n")?;
        assert!(run("result verify --any-key result").is_err());
    }
    Ok(())
}

#[test]
fn the_grid_that_each_release_left_behind_goes_on_under_this_one() -> Result<()> {
    if is_recording() {
        record(&Path::new(FIXTURES).join(RELEASE))?;
    } else if is_before_first_release() {
        // This release is not recorded yet, so this build stands in for it.
        let release = tempfile::tempdir()?;
        record(release.path())?;
        resume(&release.path().join(GRID_ARCHIVE))?;
    }
    let archives = recorded_releases().into_iter().map(|release| release.join(GRID_ARCHIVE));
    archives.filter(|archive| archive.exists()).try_for_each(|archive| resume(&archive))
}

/// Release 0.3 was backed up with `tar`. `tests/backups/record` says what the backup of 0.4.0 has been through.
#[test]
fn the_backups_of_earlier_releases_are_restored() -> Result<()> {
    for (backup, retention_days) in [(None, None), (Some("../backups/0.4.0.tar.gz"), Some(93))] {
        let mut grid = Grid::empty()?;
        let dir = grid.dir.path().to_owned();
        unpack(&Path::new(FIXTURES).join("0.3.0").join(GRID_ARCHIVE), &dir)?;
        let save = "mkdir assay && mv coordinator notary assay && tar -cf backup.tar assay";
        Command::new("sh").args(["-c", save]).current_dir(&dir).succeed()?;
        backup.map(|backup| unpack(&Path::new(FIXTURES).join(backup), &dir)).transpose()?;

        grid.run("restore --whole-grid --coordinator coordinator.toml --notary notary.toml backup.tar")?;
        assert!(assay_raft::is_copy(&dir.join("coordinator")), "it would pass for the host's own disk");
        grid.start_trusted_nodes()?;
        grid.run("job fetch first --out again")?;
        assert_eq!(grid.read("again/spectrum.histo")?, grid.read("result/spectrum.histo")?);
        let seconds = retention_days.map(|days| days * 86_400);
        assert_eq!(
            grid.json::<assay_api::Retention>("retention show")?,
            assay_api::Retention { seconds, paused: true }
        );
    }
    Ok(())
}

#[test]
fn the_datasets_chains_and_uploads_of_each_release_are_whole_on_its_disks_and_in_its_backup() -> Result<()> {
    on_disks_and_backups("datasets.tar.gz", read_datasets_and_close_uploads)
}

#[test]
fn the_studies_grouped_reads_and_scratch_files_of_each_release_go_on_from_its_disks_and_its_backup()
-> Result<()> {
    on_disks_and_backups("studies.tar.gz", |grid| {
        finish_jobs_of_format_8(grid)?;
        read_and_extend_study(grid)
    })
}

/// Starts each release's grid that has this name, once on its disks and once from its backup.
fn on_disks_and_backups(archive: &str, check: impl Fn(&mut Grid) -> Result<()>) -> Result<()> {
    let archives = recorded_releases().into_iter().map(|release| release.join(archive));
    let archives = Vec::from_iter(archives.filter(|archive| archive.exists()));
    assert!(!archives.is_empty());
    for (archive, is_restored) in archives.iter().flat_map(|archive| [(archive, false), (archive, true)]) {
        let mut grid = Grid::empty()?;
        unpack(archive, grid.dir.path())?;
        if is_restored {
            grid.run("restore --whole-grid --coordinator coordinator.toml --notary notary.toml backup.tar")?;
        }
        grid.start_trusted_nodes()?;
        check(&mut grid)?;
    }
    Ok(())
}

fn finish_jobs_of_format_8(grid: &mut Grid) -> Result<()> {
    assert!(
        !grid.status("trimmed-again")?.phase.is_final() && !grid.status("reversed-again")?.phase.is_final()
    );
    grid.start("worker run --dir worker")?;
    for job in ["grouped", "trimmed", "reversed"] {
        grid.run(&format!("job fetch {job} --out {job}"))?;
        assert_eq!(
            grid.read(&format!("{job}/receipt.json"))?,
            grid.read(&format!("results/{job}/receipt.json"))?
        );
    }
    grid.run("job wait trimmed-again --timeout 5m")?;
    assert_eq!(grid.status("trimmed-again")?.root, grid.status("trimmed")?.root);
    grid.run("job wait reversed-again --timeout 5m")?;
    grid.run("job fetch reversed-again --out reversed-again")?;
    assert!(grid.read("reversed-again/out")?.chars().rev().eq(grid.read("2.fq")?.chars()));

    grid.write("deep.fq", grid.read("1.fq")?.repeat(200))?;
    let dataset = |job| anyhow::Ok(format!("dataset:{}", grid.status(job)?.dataset.expect("it was kept")));
    let (grouped, trimmed) = (dataset("grouped")?, dataset("trimmed")?);
    assert_eq!(grid.count(&grouped)?, grid.status("grouped")?.root);
    assert_eq!(grid.count(&format!("--k 21 {grouped}"))?, grid.reference("--k 21 deep.fq")?);
    assert_eq!(grid.count(&format!("--trim-adapters --trim-tails {trimmed}"))?, grid.status("trimmed")?.root);
    assert!(grid.count(&trimmed).unwrap_err().to_string().contains("trim"));

    for upload in ["first-upload", "second-upload"] {
        let upload = grid.read(upload)?;
        grid.run(&format!("job add {upload} --source 1 2.fq"))?;
        grid.run(&format!("job close {upload}"))?;
        grid.run(&format!("job wait {upload} --timeout 5m"))?;
        assert_eq!(grid.status(&upload)?.root, grid.reference("deep.fq 2.fq")?);
    }
    Ok(())
}

/// Its first version has 1.fq as the sample "harbour". The second adds 2.fq to that, and another sample.
fn read_and_extend_study(grid: &Grid) -> Result<()> {
    let study: StudyStatus = grid.json("study status coast")?;
    let page = study.summary.publication.expect("it was published");
    assert_eq!((study.summary.version, page.versions, page.authors), (2, vec![1], vec!["A. Lee".into()]));
    let reads = grid.read("1.fq")?;
    let query = |study: &str| grid.run(&format!("result query {study} {}", reads.lines().nth(1).unwrap()));
    let url = format!("http://{}/studies/{}", SocketAddr::from((HOST, COORDINATOR_PORT)), study.summary.id);
    assert_eq!(query(&url)?, query("results/coast@1")?);
    assert!(query(&format!("{url}@2")).is_err());

    grid.run("lab reads --bases 20K --seed 4 --out 4.fq")?;
    grid.write("may.csv", "sample,file\nharbour,4.fq\n".into())?;
    let sheet = "job submit --wait --name coast --samples may.csv";
    if let Err(refusal) = grid.run(sheet) {
        assert!(refusal.to_string().contains("cluster activate"), "{refusal}");
        grid.run("cluster activate")?;
        grid.run(sheet)?;
    }
    let harbour = grid.json::<StudyStatus>("study status coast@3")?.samples.remove(0);
    assert_eq!((harbour.root, &*harbour.fields["site"]), (grid.reference("1.fq 2.fq 4.fq")?, "north"));

    for version in ["coast@1", "coast@2"] {
        grid.run(&format!("result verify results/{version}"))?;
        assert_eq!(query(&format!("study:{version}"))?, query(&format!("results/{version}"))?);
        grid.run(&format!("study fetch {version} --out {version}"))?;
        for file in ["study.json", "samples/harbour/receipt.json"] {
            assert_eq!(
                grid.read(&format!("{version}/{file}"))?,
                grid.read(&format!("results/{version}/{file}"))?
            );
        }
    }
    grid.write(
        "results/coast@2/study.json",
        grid.read("results/coast@2/study.json")?.replace("south", "north"),
    )?;
    assert!(grid.run("result verify results/coast@2").is_err());
    Ok(())
}

/// It does all of that twice: in the format that the first start leaves, and then in the newest.
fn read_datasets_and_close_uploads(grid: &mut Grid) -> Result<()> {
    let datasets: Vec<Dataset> = serde_json::from_str(&grid.read("datasets.json")?)?;
    assert_eq!((grid.json::<Vec<Dataset>>("dataset list")?, datasets.len()), (datasets.clone(), 3));
    assert!(grid.status("deleted")?.deleted);
    grid.start(&format!(
        "worker run --dir worker {ANY_PC} --invitation {}",
        grid.run("invitation create newcomer")?
    ))?;
    for upload in ["first-upload", "second-upload"] {
        for job in ["parent", "child", "overlooking", "joined"] {
            grid.run(&format!("job fetch {job} --out {upload}-{job}"))?;
            assert_eq!(
                grid.read(&format!("{upload}-{job}/receipt.json"))?,
                grid.read(&format!("results/{job}/receipt.json"))?
            );
        }
        for dataset in &datasets {
            let again: JobStatus = serde_json::from_str(
                &grid.run_on_old_input(&format!("job submit --json --wait dataset:{}", dataset.id))?,
            )?;
            assert_eq!(again.root, grid.status(&dataset.job.to_string())?.root);
            assert!(!again.parents.is_empty() && again.parents.values().all(Option::is_some));
        }
        let upload = grid.read(upload)?;
        grid.run(&format!("job add {upload} --source 1 2.fq"))?;
        grid.run_on_old_input(&format!("job close {upload}"))?;
        grid.run(&format!("job wait {upload} --timeout 5m"))?;
        assert_eq!(grid.status(&upload)?.root, grid.status("overlooking")?.root);
        grid.run("cluster activate")?;
    }
    Ok(())
}

#[test]
fn no_dataset_of_0_5_0_is_counted_without_a_word_of_how_that_release_read_it() -> Result<()> {
    let mut grid = Grid::empty()?;
    unpack(&Path::new(FIXTURES).join("0.5.0/datasets.tar.gz"), grid.dir.path())?;
    grid.start_trusted_nodes()?;
    grid.start(&format!(
        "worker run --dir worker {ANY_PC} --invitation {}",
        grid.run("invitation create newcomer")?
    ))?;
    let refusal = |line: &str| grid.run(line).expect_err(line).to_string();
    let datasets: Vec<Dataset> = grid.json("dataset list")?;
    let upload = grid.read("first-upload")?;
    grid.run(&format!("job add {upload} --source 1 2.fq"))?;
    let submit = |dataset: &Dataset| format!("job submit --key {0} --keep-input dataset:{0}", dataset.id);
    let commands = Vec::from_iter(datasets.iter().map(submit).chain([format!("job close {upload}")]));
    for command in &commands {
        assert!(refusal(command).contains("FASTA with comment lines"), "{command}");
        assert!(refusal(&format!("{command} --assume-sound")).contains("cluster activate"), "{command}");
    }
    grid.run("cluster activate")?;
    for command in &commands {
        assert!(refusal(command).contains("FASTA with comment lines"), "{command}");
        let job = grid.run(&format!("{command} --assume-sound"))?;
        assert_eq!(grid.run(&format!("{command} --assume-sound"))?, job);
        grid.run(&format!("job wait {job} --timeout 5m"))?;
        grid.run(&format!("job fetch {job} --out {job}"))?;
        for report in [format!("job status {job}"), format!("result verify {job}")] {
            assert!(grid.run(&report)?.contains("A submitter has stated so"), "{report}");
        }
        let status = grid.status(&job)?;
        assert!(status.stated_sound && status.dataset.is_some() >= command.contains("--keep-input"));
        if let Some(copy) = status.dataset {
            assert!(refusal(&format!("job submit dataset:{copy}")).contains("FASTA with comment lines"));
        }
    }
    assert!(!grid.status(&grid.run("job submit --assume-sound 2.fq")?)?.stated_sound);
    Ok(())
}

/// Formats before 6 counted neither pardons nor publications, and now never run.
#[test]
fn what_was_last_ordered_outlasts_the_restore_of_a_backup_of_0_6_0() -> Result<()> {
    let mut grid = Grid::empty()?;
    unpack(&Path::new(FIXTURES).join("0.6.0/datasets.tar.gz"), grid.dir.path())?;
    grid.start_trusted_nodes()?;
    for orders in [&["suspend", "pardon"][..], &["suspend"]] {
        for order in orders {
            grid.run(&format!("account {order} volunteer"))?;
        }
        grid.nodes.clear();
        grid.run("restore --whole-grid --coordinator coordinator.toml --notary notary.toml backup.tar")?;
        grid.start_trusted_nodes()?;
        let accounts: Vec<Value> = grid.json("account list")?;
        assert_eq!(accounts[0]["suspended"], orders.len() == 1);
    }
    Ok(())
}

fn assay() -> Assay {
    Assay::at(env!("CARGO_BIN_EXE_assay"))
}

fn unpack(archive: &Path, into: &Path) -> Result<()> {
    Command::new("tar").arg("-xzf").arg(archive).current_dir(into).succeed().map(drop)
}

fn resume(archive: &Path) -> Result<()> {
    let mut grid = Grid::empty()?;
    unpack(archive, grid.dir.path())?;
    grid.run("reconfigure --dir founded")?;

    grid.start_trusted_nodes()?;
    assert!(
        grid.json::<assay_api::ClusterStatus>("cluster status")?.format
            >= assay_protocol::OLDEST_WRITTEN_FORMAT
    );
    grid.run("job fetch first --out again")?;
    assert_eq!(grid.read("again/receipt.json")?, grid.read("result/receipt.json")?);
    let replies = grid.read("replies.jsonl")?;
    let (with_workers, others): (Vec<_>, Vec<_>) =
        QUERIES.into_iter().zip(replies.lines()).partition(|&(query, _)| query == "cluster status");
    grid.assert_still_answers(&others)?;
    if let Ok(root) = grid.read("early-root") {
        assert_eq!(grid.status("early")?.root.map(|root| root.to_string()), Some(root));
    }
    let first = grid.status("first")?;
    let reused = grid.run(&format!("{SUBMIT} --k 21 --key first reads.fq")).unwrap_err();
    assert!(reused.to_string().contains(&format!("job {}", first.id)), "{reused}");
    let is_doubted =
        ["0.3.0", "0.4.0", "0.5.0", "0.6.0"].iter().any(|it| archive.parent().unwrap().ends_with(it));
    assert_eq!(reused.to_string().contains("may have misread"), is_doubted, "{reused}");

    // The old worker has only its folder to go by, and the new one only the old invitation.
    assert!(!grid.status("second")?.phase.is_final());
    grid.start("worker run --dir worker")?;
    grid.start(&format!("worker run --dir newcomer {ANY_PC} --invitation {}", grid.read("invitation")?))?;
    grid.run("job wait second --timeout 5m")?;
    let second = grid.status("second")?;
    assert_eq!((second.root, second.convicted), (first.root, vec![]));
    if let Ok(upload) = grid.read("upload") {
        assert_eq!(grid.finish_upload(&upload, "resumed")?, grid.read("early-root")?);
    }
    until("both workers to join", TIMEOUT, || {
        Ok((grid.json::<assay_api::ClusterStatus>("cluster status")?.fleet.workers == 2).then_some(()))
    })?;
    // It lists the workers' programs only while some are online, as one was when it was recorded.
    grid.assert_still_answers(&with_workers)
}

fn record(release: &Path) -> Result<()> {
    let mut grid = Grid::empty()?;
    let node = |name: &str, port| vec![Node::new(name.into(), (HOST, port).into(), name.into())];
    let plan = assay_deploy::Grid::new(node("coordinator", COORDINATOR_PORT), node("notary", NOTARY_PORT));
    grid.write("coordinator.toml", toml::to_string(&plan.coordinator_config(&plan.coordinators[0]))?)?;
    grid.write("notary.toml", toml::to_string(&plan.notary_config(&plan.notaries[0]))?)?;
    grid.write("token", plan.root_token.clone())?;
    grid.run("init --dir founded 192.0.2.1")?;
    grid.run("coordinator format --config coordinator.toml")?;
    grid.start_trusted_nodes()?;
    grid.write("token", grid.run("token create operator --scope admin")?)?;
    grid.write("invitation", grid.run("invitation create volunteer")?)?;

    // Slow enough to be caught in the middle of a job.
    grid.start(&format!(
        "worker run --dir worker {ANY_PC} --upload 1 --invitation {}",
        grid.read("invitation")?
    ))?;
    grid.run("lab reads --bases 100K --seed 1 --out reads.fq")?;
    grid.run(&format!("{SUBMIT} --name first --key first reads.fq"))?;
    grid.run("job wait first")?;
    grid.run("job fetch first --out result")?;
    grid.write("kmers.tsv", grid.run("result export kmers result")?)?;
    let replies = QUERIES.iter().map(|query| Ok(format!("{}\n", grid.json::<Value>(query)?)));
    grid.write("replies.jsonl", replies.collect::<Result<_>>()?)?;

    grid.write("upload", grid.begin_upload()?)?;

    // The first job and that upload go into the snapshot, and the other jobs stay in the log.
    let snapshot = grid.dir.path().join("coordinator/snapshot");
    let began = std::time::SystemTime::now();
    let is_newer = || snapshot.metadata().and_then(|it| it.modified()).is_ok_and(|written| written > began);
    until("a snapshot", TIMEOUT, || Ok(is_newer().then_some(())))?;
    grid.write("early-root", grid.finish_upload(&grid.begin_upload()?, "early")?)?;
    grid.run(&format!("{SUBMIT} --name second reads.fq"))?;
    until("a commitment", TIMEOUT, || Ok((grid.status("second")?.progress.committed > 4).then_some(())))?;
    grid.nodes.clear();
    let pack = |archive, files: &[&str]| {
        let mut tar = Command::new("tar");
        tar.args(["--owner=0", "--group=0", "-czf"]).arg(release.join(archive)).args(files);
        tar.current_dir(&grid.dir).succeed().map(drop)
    };
    pack(RESULT_ARCHIVE, &["result", "kmers.tsv"])?;
    pack(GRID_ARCHIVE, &["."])
}

/// An old client needs every field that it was built with, and ignores those that it does not know.
fn assert_has_every_field(now: &Value, then: &Value, path: &str) {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            for (name, then) in then {
                let path = format!("{path}.{name}");
                assert_has_every_field(
                    now.get(name).unwrap_or_else(|| panic!("{path} is gone")),
                    then,
                    &path,
                );
            }
        }
        (Value::Array(now), Value::Array(then)) => {
            now.last()
                .zip(then.last())
                .into_iter()
                .for_each(|(now, then)| assert_has_every_field(now, then, path));
        }
        (Value::Null, _) | (_, Value::Null) => {}
        _ => assert_eq!(std::mem::discriminant(now), std::mem::discriminant(then), "{path} has another type"),
    }
}

/// One coordinator, one notary and some workers, with every path relative to one folder.
struct Grid {
    nodes: Vec<Process>,
    dir: TempDir,
    _lock: TcpListener,
}

impl Grid {
    fn empty() -> Result<Self> {
        let address = SocketAddr::from((HOST, LOCK_PORT));
        let _lock =
            until("another run of this test to end", TIMEOUT, || Ok(TcpListener::bind(address).ok()))?;
        Ok(Self { nodes: Vec::new(), dir: tempfile::tempdir()?, _lock })
    }

    fn start_trusted_nodes(&mut self) -> Result<()> {
        self.start("coordinator run --config coordinator.toml")?;
        self.start("notary run --config notary.toml")?;
        until("the grid to be ready", TIMEOUT, || {
            anyhow::ensure!(self.nodes.iter_mut().all(|node| node.poll().is_none()), "a node has stopped");
            let cluster = self.json::<assay_api::ClusterStatus>("cluster status").ok();
            Ok(cluster
                .filter(|it| it.fleet.notaries == 1 && it.store.is_some_and(|store| store.all_copies))
                .map(drop))
        })
    }

    /// Opens an upload of two sources, and adds the first. That is large enough for its mappers to begin.
    fn begin_upload(&self) -> Result<String> {
        let upload = self.run("job open --sources 2")?;
        self.add_source(&upload, 0, "")?;
        Ok(upload)
    }

    /// Returns the job's root.
    fn finish_upload(&self, upload: &str, name: &str) -> Result<String> {
        // The two sources have as many reads, and before format 8 nothing else was recorded that tells them apart.
        let flags = match self.add_source(upload, 1, "") {
            Err(refusal) if refusal.to_string().contains("have as many reads") => {
                self.add_source(upload, 1, "--allow-repeats").map(|()| "--allow-repeats")?
            }
            added => added.map(|()| "")?,
        };
        self.run_on_old_input(&format!("job close {upload} --name {name} {flags}"))?;
        self.run(&format!("job wait {upload} --timeout 5m"))?;
        Ok(self.status(upload)?.root.expect("it is finalized").to_string())
    }

    /// A source is one read many times over, so that the archive stays small.
    fn add_source(&self, upload: &str, source: usize, flags: &str) -> Result<()> {
        let reads = self.read("reads.fq")?;
        let read = reads.lines().nth(4 * source + 1).expect("a FASTQ record has four lines");
        self.write("source.fa", format!(">read\n{read}\n").repeat(30_000))?;
        self.run(&format!("job add {upload} --source {source} {flags} source.fa"))?;
        Ok(fs::remove_file(self.dir.path().join("source.fa"))?)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = assay().command(line.split_whitespace());
        let api = format!("http://{}", SocketAddr::from((HOST, COORDINATOR_PORT)));
        command
            .current_dir(&self.dir)
            .env("ASSAY_API", api)
            .env("ASSAY_ANY_KEY", "1")
            .envs(self.read("token").map(|token| ("ASSAY_TOKEN", token)));
        command
    }

    fn start(&mut self, line: &str) -> Result<()> {
        let node = Process::spawn(self.command(line).env("ASSAY_LOG", "error").stdout(Stdio::null()))?;
        self.nodes.push(node);
        Ok(())
    }

    fn run(&self, line: &str) -> Result<String> {
        Ok(self.command(line).succeed()?.trim().to_owned())
    }

    /// Input that a release before 0.6.0 may have read needs a statement, and that needs the newest format.
    fn run_on_old_input(&self, line: &str) -> Result<String> {
        match self.run(line) {
            Err(refusal) if refusal.to_string().contains("give --assume-sound") => {
                self.run("cluster activate")?;
                self.run(&format!("{line} --assume-sound"))
            }
            outcome => outcome,
        }
    }

    fn json<T: serde::de::DeserializeOwned>(&self, line: &str) -> Result<T> {
        self.command(line).arg("--json").json()
    }

    fn status(&self, job: &str) -> Result<JobStatus> {
        self.json(&format!("job status {job}"))
    }

    fn assert_still_answers(&self, replies: &[(&str, &str)]) -> Result<()> {
        for (query, then) in replies {
            assert_has_every_field(&self.json(query)?, &serde_json::from_str(then)?, query);
        }
        Ok(())
    }

    /// The root of a new k-mer job.
    fn count(&self, args: &str) -> Result<Option<Hash>> {
        Ok(self.json::<JobStatus>(&format!("job submit --wait {args}"))?.root)
    }

    fn reference(&self, args: &str) -> Result<Option<Hash>> {
        let out = tempfile::tempdir()?;
        let mut reference = self.command(&format!("reference --json {args} --out"));
        Ok(Some(serde_json::from_value(reference.arg(out.path()).json::<Value>()?["root"].take())?))
    }

    fn read(&self, name: &str) -> Result<String> {
        Ok(fs::read_to_string(self.dir.path().join(name))?)
    }

    fn write(&self, name: &str, text: String) -> Result<()> {
        Ok(fs::write(self.dir.path().join(name), text)?)
    }
}
