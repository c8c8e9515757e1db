//! Two real builds in one grid: this one, and the pretend next release of `tests/next-release`.
//!
//! That release has a new session protocol, a new format of the ledger and the store, a new k-mer kernel beside the old
//! one, and a new sandbox in place of the old one.

use std::{
    io::Read,
    process::{Child, Command, Stdio},
    sync::LazyLock,
    thread,
    time::Duration,
};

use assay_lab::{Role, waiting::until};
use assay_protocol::{FORMATS, RELEASE, stamp};

use super::*;
use crate::{outages::await_warning, pipelines::Words};

const TIMEOUT: Duration = Duration::from_secs(300);
const NEXT_RELEASE: &str = "99.0.0";
/// Few enough reducers that each piece has several frames, whose length is what the next kernel changes.
const WIDTHS: &str = "--mappers 12 --reducers 6 --graph-tasks 6";

static NEXT: LazyLock<Assay> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/next-release/build");
    Assay::at(Command::new(script).succeed().unwrap().trim())
});

#[test]
fn a_grid_is_upgraded_host_by_host_while_jobs_run() {
    LazyLock::force(&NEXT);
    let cluster = cluster("--workers 6 --audit-rate 0.5 --link 8/4");
    let mut grid = Upgrade { cluster, reads: Reads::new("3M", 1) };
    let first = grid.reads.submit(&grid.cluster, &format!("--key first {WIDTHS}"));
    let first_status = grid.reads.expect_result(&grid.cluster, first);
    let first_result = fetch(&grid.cluster, first);

    // Half of the volunteers upgrade before the grid does, and the others never do.
    let (early, late) = (["worker-0", "worker-1", "worker-2"], ["worker-3", "worker-4", "worker-5"]);
    grid.during_a_job(|grid| early.iter().for_each(|name| grid.cluster.install(name, &NEXT).unwrap()));

    grid.during_a_job(|grid| grid.install_on_host(0, &NEXT));
    let status = grid.cluster.command(["cluster", "status"]).succeed().unwrap();
    assert_eq!(
        [NEXT_RELEASE, RELEASE].map(|release| status.matches(&format!(" {release} ")).count()),
        [2, 4]
    );
    assert!(grid.activate().unwrap_err().to_string().contains(&format!("notary-2 runs assay {RELEASE}")));

    // Each release follows the other, and reads the other's snapshot.
    grid.elect(|leader| leader == "coordinator-0");
    grid.replace_disk_of("coordinator-1");
    grid.during_a_job(|grid| grid.install_on_host(0, &assay()));
    grid.install_on_host(0, &NEXT);
    grid.elect(|leader| leader != "coordinator-0");
    grid.replace_disk_of("coordinator-0");

    // A grid of two releases convicts a liar like any other.
    grid.cluster.add_workers(&[Some("always".parse().unwrap())]).unwrap();
    grid.cluster.await_workers(7).unwrap();
    assert_eq!(grid.during_a_job(|grid| grid.install_on_host(1, &NEXT)).convicted.len(), 1);
    grid.during_a_job(|grid| grid.install_on_host(2, &NEXT));
    assert!(grid.packs_of_the_old_format() > 0, "nothing is migrated until the operator says so");
    grid.during_a_job(|grid| drop(grid.activate().unwrap()));
    grid.await_migration();

    // What was there before has come through both migrations, and a restart from what they wrote.
    assert_eq!(grid.packs_of_the_old_format(), 0);
    (0..3).for_each(|host| grid.install_on_host(host, &NEXT));
    grid.replace_disk_of("coordinator-2");
    assert_eq!(grid.reads.submit(&grid.cluster, &format!("--key first {WIDTHS}")), first);
    let receipt = |result: &Path| fs::read(result.join("receipt.json")).unwrap();
    assert_eq!(receipt(&fetch(&grid.cluster, first)), receipt(&first_result));
    NEXT.command(["result", "verify"]).arg(&first_result).succeed().unwrap();

    // The new kernel writes other bytes. The old workers sit its job out, while an old client's job runs beside it.
    let mut submit = grid.next_client(["job", "submit", "--json"]);
    let newer = submit.args(grid.reads.args(WIDTHS)).json::<assay_api::Acknowledged>().unwrap().id;
    grid.during_a_job(|_| ());
    let newer_status = grid.reads.expect_result(&grid.cluster, newer);
    assert!(newer_status.progress.audits > 0);
    assert_ne!(newer_status.activity.stages[0].bytes, first_status.activity.stages[0].bytes);
    assert!(worker_status(&grid.cluster, late[0]).contains("cannot take its jobs of tidewater"));

    early.iter().for_each(|name| grid.cluster.kill(name));
    let progress = grid.during_a_job(|_| ()).progress;
    assert!(progress.notary_runs < progress.tasks / 2, "the old workers did the job, and not the notaries");

    grid.expect_every_message_was_understood();

    grid.expect_no_way_back("coordinator-1", "in a format that this release lacks");
    grid.expect_no_way_back("notary-1", "install the release that the others run");
    grid.during_a_job(|_| ());
}

#[test]
fn no_store_is_saved_while_it_is_being_migrated() {
    LazyLock::force(&NEXT);
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let mut grid = Upgrade { cluster, reads: Reads::new("100K", 1) };
    grid.install_on_host(0, &NEXT);
    let store = grid.cluster.node("notary-0").unwrap().dir.join("store");
    // More than a pipe holds, under a name that a backup takes and no notary reads.
    fs::write(store.join("RETENTION"), vec![0; 8 << 20]).unwrap();
    grid.next_client(["cluster", "begin-backup"]).succeed().unwrap();
    let save = || {
        let mut save = NEXT.command(["backup-host", "-", "--notary"]);
        save.arg(grid.cluster.dir().join("config/notary-0.toml"))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        save.spawn().unwrap()
    };
    let complaint = |saving: Child| String::from_utf8(saving.wait_with_output().unwrap().stderr).unwrap();

    let mut saving = save();
    saving.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    grid.activate().unwrap();
    assert!(complaint(saving).contains("activated meanwhile"));

    grid.await_migration();
    // As it is until the migration has ended.
    fs::write(store.join(stamp::FILE_NAME), stamp::encode(FORMATS.newest)).unwrap();
    assert!(complaint(save()).contains("is being migrated"));
    fs::write(store.join(stamp::FILE_NAME), stamp::encode(FORMATS.newest + 1)).unwrap();
    assert!(complaint(save()).contains("is saved"));
}

/// As after an upgrade of Wasmtime, the next release has only the new version.
#[test]
fn a_job_whose_sandbox_version_is_gone_waits_and_says_why() {
    LazyLock::force(&NEXT);
    let (mut cluster, words) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Words::new());
    let reference = assay().reference(words.args("")).unwrap();
    cluster.names(Role::Worker).iter().for_each(|name| cluster.kill(name));
    let job = cluster.submit(words.args("")).unwrap();
    let install = |cluster: &mut Cluster, role, assay: &Assay| {
        cluster.names(role).iter().for_each(|name| cluster.install(name, assay).unwrap());
    };

    [Role::Coordinator, Role::Worker].into_iter().for_each(|role| install(&mut cluster, role, &NEXT));
    await_warning(&cluster, &job.to_string(), "no worker online has that version");
    install(&mut cluster, Role::Notary, &NEXT);
    cluster.install("worker-0", &assay()).unwrap();
    await_warning(&cluster, &job.to_string(), "no notary online has that version");
    assert_eq!(cluster.status(job).unwrap().progress.notary_runs, 0);

    install(&mut cluster, Role::Notary, &assay());
    let status = cluster.wait(job).unwrap();
    assert_eq!((status.root, status.convicted), (Some(reference), vec![]));
}

#[test]
fn a_worker_that_is_too_old_waits_and_says_so_and_joins_when_it_may() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let strict = cluster.dir().join("strict");
    crate::write_script(&strict, &format!("ASSAY_LAB_OLDEST_RELEASE=7.0.0 exec {:?} \"$@\"", assay().path()));
    cluster.install("coordinator-0", &Assay::at(&strict)).unwrap();

    let says_so = || worker_status(&cluster, "worker-0").contains("the oldest supported is 7.0.0");
    until("the worker to say that it is too old", TIMEOUT, || Ok(says_so().then_some(()))).unwrap();
    cluster.install("coordinator-0", &assay()).unwrap();
    cluster.await_workers(1).unwrap();
}

#[test]
fn a_disk_from_before_the_first_supported_release_is_refused_and_left_alone() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 2));
    reads.submit(&cluster, "");
    for (name, folder) in [("notary-0", "store"), ("coordinator-0", "")] {
        cluster.kill(name);
        let dir = cluster.node(name).unwrap().dir.join(folder);
        fs::write(dir.join(stamp::FILE_NAME), stamp::encode(FORMATS.oldest - 1)).unwrap();
        let contents = || files_in(&dir).into_iter().map(|file| fs::read(file).unwrap()).collect::<Vec<_>>();
        let before = contents();
        expect_refusal(&mut cluster, name, "from a release before 0.3.0");
        assert!(contents() == before);
    }
}

/// A grid that is being upgraded. Host N runs coordinator N and notary N.
struct Upgrade {
    cluster: Cluster,
    reads: Reads,
}

impl Upgrade {
    /// Takes a step while a job of the old client is under way. The job must be right, and nobody honest convicted.
    #[track_caller]
    fn during_a_job(&mut self, step: impl FnOnce(&mut Self)) -> JobStatus {
        let job = self.reads.submit(&self.cluster, WIDTHS);
        let begun = self.cluster.wait_until(job, |status| status.progress.committed > 0).unwrap();
        assert!(!begun.phase.is_final());
        step(self);
        self.reads.expect_result(&self.cluster, job)
    }

    fn install_on_host(&mut self, host: usize, assay: &Assay) {
        for role in ["coordinator", "notary"] {
            self.cluster.install(&format!("{role}-{host}"), assay).unwrap();
        }
        self.cluster.await_trusted().unwrap();
    }

    fn next_client<const N: usize>(&self, args: [&str; N]) -> Command {
        let (mut command, manifest) = (NEXT.command(args), self.cluster.manifest());
        command.env("ASSAY_API", manifest.api.join(",")).env("ASSAY_TOKEN", &manifest.token);
        command
    }

    /// Through the first host, which is always of the next release by now.
    fn activate(&self) -> anyhow::Result<String> {
        self.next_client(["cluster", "activate"]).env("ASSAY_API", &self.cluster.manifest().api[0]).succeed()
    }

    fn elect(&mut self, is_wanted: impl Fn(&str) -> bool) {
        until("the wanted leader", TIMEOUT, || {
            self.cluster.await_trusted()?;
            let leader = self.cluster.leader()?;
            if !is_wanted(&leader) {
                self.cluster.restart(&leader)?;
            }
            Ok(is_wanted(&leader).then_some(()))
        })
        .unwrap();
    }

    /// An idle leader first drops its log for a snapshot, so that is what the empty disk is sent.
    fn replace_disk_of(&mut self, name: &str) {
        let snapshot = self.cluster.node(&self.cluster.leader().unwrap()).unwrap().dir.join("snapshot");
        until("the leader's snapshot", TIMEOUT, || Ok(snapshot.exists().then_some(()))).unwrap();
        thread::sleep(Duration::from_secs(2));
        self.cluster.destroy(name).unwrap();
        self.cluster.restart(name).unwrap();
        self.cluster.await_trusted().unwrap();
        assert!(self.cluster.node(name).unwrap().dir.join("snapshot").exists());
    }

    fn await_migration(&self) {
        let done = format!("Format {} is active.\n", FORMATS.newest + 1);
        let is_done =
            || Ok(self.cluster.command(["cluster", "status"]).succeed()?.contains(&done).then_some(()));
        until("the store to be migrated", TIMEOUT, is_done).unwrap();
    }

    fn packs_of_the_old_format(&self) -> usize {
        let files = self.cluster.nodes(Role::Notary).flat_map(|node| files_in(&node.dir.join("store")));
        files.filter(|file| file.ends_with("pack")).count()
    }

    /// A runner that is sent what it cannot decode joins again and carries on, so only its log shows it.
    #[track_caller]
    fn expect_every_message_was_understood(&self) {
        let complaint = assay_https::decode::<u8>(&[]).unwrap_err().to_string();
        let complaint = complaint.split(':').next().unwrap();
        for node in &self.cluster.manifest().nodes {
            let log = fs::read_to_string(self.cluster.log(&node.name)).unwrap();
            assert_eq!(log.lines().find(|line| line.contains(complaint)), None, "{}", node.name);
        }
    }

    /// The old release stops with a reason, on the migrated disk and on an empty one. The next one then takes over again.
    #[track_caller]
    fn expect_no_way_back(&mut self, name: &str, why_on_an_empty_disk: &str) {
        self.cluster.install(name, &assay()).unwrap();
        expect_refusal(&mut self.cluster, name, "install the later release again");
        self.cluster.destroy(name).unwrap();
        expect_refusal(&mut self.cluster, name, why_on_an_empty_disk);
        self.cluster.install(name, &NEXT).unwrap();
        self.cluster.await_trusted().unwrap();
    }
}

/// Starts a node, which must stop by itself and say `why`.
#[track_caller]
fn expect_refusal(cluster: &mut Cluster, name: &str, why: &str) {
    cluster.restart(name).unwrap();
    until(&format!("{name} to stop"), TIMEOUT, || Ok((!cluster.is_running(name)).then_some(()))).unwrap();
    let log = fs::read_to_string(cluster.log(name)).unwrap();
    let last_words = log.rsplit_once("error: ").map_or("", |(_, words)| words);
    assert!(last_words.contains(why), "{name} stopped with: {last_words}");
}

fn worker_status(cluster: &Cluster, name: &str) -> String {
    assay().command(["worker", "status", "--dir"]).arg(&cluster.node(name).unwrap().dir).succeed().unwrap()
}
