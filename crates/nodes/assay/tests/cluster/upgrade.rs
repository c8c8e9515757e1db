//! An earlier release and this one in one grid. `scripts/previous-release` builds the former.

use std::{
    io::Read,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use assay_lab::{Role, waiting::until};
use assay_protocol::{FORMATS, OLDEST_SUPPORTED_RELEASE, OLDEST_WRITTEN_FORMAT, RELEASE, stamp};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(300);
const WIDTHS: &str = "--mappers 12 --reducers 6 --graph-tasks 6";

/// An earlier release that mixes with this one.
#[derive(Clone, Copy)]
struct Earlier {
    release: &'static str,
    format: u32,
    /// The variable that names its program.
    variable: &'static str,
}

const OLDEST: Earlier =
    Earlier { release: OLDEST_SUPPORTED_RELEASE, format: OLDEST_WRITTEN_FORMAT, variable: "ASSAY_OLD" };
const LAST: Earlier = Earlier { release: "0.9.0", format: 8, variable: "ASSAY_LAST" };

impl Earlier {
    fn program(self) -> Assay {
        let Self { release, variable, .. } = self;
        let missing = |_| panic!("run ./test, or set {variable}=$(scripts/previous-release {release})");
        Assay::at(std::env::var(variable).unwrap_or_else(missing))
    }
}

#[test]
fn a_grid_is_upgraded_host_by_host_while_jobs_run() {
    upgrade_host_by_host(LAST);
}

#[test]
fn a_grid_of_the_release_before_the_last_is_upgraded_host_by_host_too() {
    upgrade_host_by_host(OLDEST);
}

fn upgrade_host_by_host(earlier: Earlier) {
    let mut grid = Upgrade::of(earlier, "--workers 4 --audit-rate 0.5 --link 8/4", "2M");
    let first = grid.reads.submit(&grid.cluster, &format!("--key first {WIDTHS}"));
    grid.reads.expect_result(&grid.cluster, first);
    let first_result = fetch(&grid.cluster, first);

    // Half of the volunteers upgrade before the grid does, and the others never do.
    let early = ["worker-0", "worker-1"];
    grid.during_a_job(|grid| early.iter().for_each(|name| grid.cluster.install(name, &assay()).unwrap()));

    grid.during_a_job(|grid| grid.install_on_host(0, &assay()));
    let status = grid.cluster.command(["cluster", "status"]).succeed().unwrap();
    assert_eq!(
        [RELEASE, earlier.release].map(|release| status.matches(&format!(" {release} ")).count()),
        [2, 4]
    );
    assert!(
        grid.activate()
            .unwrap_err()
            .to_string()
            .contains(&format!("notary-2 runs assay {}", earlier.release))
    );

    // Each release follows the other, and reads the other's snapshot.
    grid.elect(|leader| leader == "coordinator-0");
    grid.replace_disk_of("coordinator-1");
    grid.during_a_job(|grid| grid.install_on_host(0, &earlier.program()));
    grid.install_on_host(0, &assay());
    grid.elect(|leader| leader != "coordinator-0");
    grid.replace_disk_of("coordinator-0");

    // A grid of two releases convicts a liar like any other.
    grid.cluster.add_workers(&[Some("always".parse().unwrap())]).unwrap();
    grid.cluster.await_workers(5).unwrap();
    assert_eq!(grid.during_a_job(|grid| grid.install_on_host(1, &assay())).convicted.len(), 1);
    grid.during_a_job(|grid| grid.install_on_host(2, &assay()));
    assert!(grid.is_active(earlier.format), "nothing is migrated until the operator says so");
    grid.during_a_job(|grid| drop(grid.activate().unwrap()));
    grid.await_migration();

    // What was there before has come through the migration, and a restart from what it wrote.
    (0..3).for_each(|host| grid.install_on_host(host, &assay()));
    grid.replace_disk_of("coordinator-2");
    assert_eq!(grid.reads.submit(&grid.cluster, &format!("--key first {WIDTHS}")), first);
    let receipt = |result: &Path| fs::read(result.join("receipt.json")).unwrap();
    assert_eq!(receipt(&fetch(&grid.cluster, first)), receipt(&first_result));
    grid.cluster.command(["result", "verify"]).arg(&first_result).succeed().unwrap();

    early.iter().for_each(|name| grid.cluster.kill(name));
    let progress = grid.during_a_job(|_| ()).progress;
    assert!(progress.notary_runs < progress.tasks / 2, "the old workers did the job, and not the notaries");

    grid.expect_every_message_was_understood();

    grid.expect_no_way_back("coordinator-1", "in a format that this release lacks");
    grid.expect_no_way_back("notary-1", "install the release that the others run");
    grid.during_a_job(|_| ());
}

#[test]
fn a_new_client_submits_the_new_kernel_once_the_hosts_and_half_of_the_workers_have_it() {
    let mut grid = Upgrade::new("--coordinators 1 --notaries 1 --workers 3", "200K");
    let version_of_a_job = |grid: &Upgrade| {
        let submitted =
            grid.new_client(["job", "submit", "--json"]).args(grid.reads.args("")).succeed().unwrap();
        let submitted: serde_json::Value = serde_json::from_str(&submitted).unwrap();
        let job = serde_json::from_value(submitted["id"].clone()).unwrap();
        grid.reads.expect_result(&grid.cluster, job);
        let receipt = fs::read(fetch(&grid.cluster, job).join("receipt.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&receipt).unwrap()["program"]["version"].clone()
    };
    assert_eq!(version_of_a_job(&grid), 6);
    grid.install_on_host(0, &assay());
    grid.cluster.install("worker-0", &assay()).unwrap();
    assert_eq!(version_of_a_job(&grid), 6);
    grid.activate().unwrap();
    grid.cluster.await_workers(3).unwrap();
    assert_eq!(version_of_a_job(&grid), 6);
    grid.cluster.install("worker-1", &assay()).unwrap();
    grid.cluster.await_workers(3).unwrap();
    assert_eq!(version_of_a_job(&grid), 7);
}

#[test]
fn a_study_of_the_previous_release_grows_after_the_upgrade() {
    let mut grid = Upgrade::of(LAST, "--coordinators 1 --notaries 1 --workers 2", "100K");
    let (lane, other) = (Reads::new("100K", 2), Reads::new("100K", 3));
    let (sheet, first) = (grid.cluster.dir().join("sheet.csv"), grid.reads.file.clone());
    let list = |rows: &[(&str, &Path)]| {
        let rows =
            String::from_iter(rows.iter().map(|(sample, file)| format!("{sample},{}\n", file.display())));
        fs::write(&sheet, format!("sample,file\n{rows}")).unwrap();
    };
    let words =
        ["job", "submit", "--wait", "--keep-input", "--name", "march", "--samples", sheet.to_str().unwrap()];
    list(&[("ann", &first), ("bo", Path::new("absent.fq"))]);
    grid.cluster.command(words).succeed().unwrap_err();
    list(&[("ann", &first)]);
    grid.install_on_host(0, &assay());
    assert!(grid.new_client(words).succeed().unwrap_err().to_string().contains("cluster activate"));
    let jobs = grid.cluster.command(words).succeed().unwrap();

    grid.activate().unwrap();
    let expected = [assay().reference([&first, &lane.file]).unwrap(), other.root];
    fs::remove_file(&first).unwrap();
    assert_eq!(grid.new_client(words).succeed().unwrap(), jobs);
    // Which files the second sample lacks was not recorded.
    list(&[("ann", &first), ("ann", &lane.file), ("bo", &other.file)]);
    assert!(grid.new_client(words).succeed().unwrap_err().to_string().contains("--drop-unsent"));
    grid.new_client(words).arg("--drop-unsent").succeed().unwrap();
    let status = grid.new_client(["study", "status", "march"]).succeed().unwrap();
    assert!(expected.iter().all(|root| status.contains(&root.to_string())), "{status}");
}

#[test]
fn the_previous_client_makes_a_study_of_older_jobs_whose_folders_are_not_published_unasked() {
    let mut grid = Upgrade::new("--coordinators 1 --notaries 1 --workers 2", "100K");
    let sheet = grid.cluster.dir().join("sheet.csv");
    fs::write(&sheet, format!("sample,file\nann,{}\n", grid.reads.file.display())).unwrap();
    let words = ["job", "submit", "--wait", "--name", "march", "--samples", sheet.to_str().unwrap()];
    let jobs = grid.cluster.command(words).succeed().unwrap();
    grid.install_on_host(0, &assay());
    grid.activate().unwrap();

    let (mut previous, manifest) = (LAST.program().command(words), grid.cluster.manifest());
    previous.env("ASSAY_API", manifest.api.join(",")).env("ASSAY_TOKEN", &manifest.token);
    assert_eq!([previous.succeed().unwrap(), grid.new_client(words).succeed().unwrap()], [&*jobs; 2]);
    let refusal = grid.new_client(["study", "publish", "march"]).succeed().unwrap_err();
    assert!(refusal.to_string().contains("local folders"), "{refusal}");
}

#[test]
fn no_store_is_saved_while_it_is_being_migrated() {
    let mut grid = Upgrade::new("--coordinators 1 --notaries 1 --workers 0", "100K");
    grid.install_on_host(0, &assay());
    let store = grid.cluster.node("notary-0").unwrap().dir.join("store");
    // More than a pipe holds, under a name that a backup takes and no notary reads.
    fs::write(store.join("RETENTION"), vec![0; 8 << 20]).unwrap();
    grid.new_client(["cluster", "begin-backup"]).succeed().unwrap();
    let save = || {
        let mut save = assay().command(["backup-host", "-", "--notary"]);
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
    fs::write(store.join(stamp::FILE_NAME), stamp::encode(OLDEST_WRITTEN_FORMAT)).unwrap();
    assert!(complaint(save()).contains("is being migrated"));
    fs::write(store.join(stamp::FILE_NAME), stamp::encode(FORMATS.newest)).unwrap();
    assert!(complaint(save()).contains("is saved"));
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
    earlier: Earlier,
}

impl Upgrade {
    fn new(flags: &str, bases: &str) -> Self {
        Self::of(OLDEST, flags, bases)
    }

    /// All its nodes and its client are of that release.
    fn of(earlier: Earlier, flags: &str, bases: &str) -> Self {
        let mut cluster = Cluster::start(&earlier.program(), &flags.parse().unwrap()).unwrap();
        let [ours, theirs] = [FORMATS.newest, earlier.format].map(|it| format!("first_format = {it}"));
        for name in [Role::Coordinator, Role::Notary].map(|role| cluster.names(role)).concat() {
            let config = cluster.dir().join(format!("config/{name}.toml"));
            fs::write(&config, fs::read_to_string(&config).unwrap().replace(&ours, &theirs)).unwrap();
            cluster.restart(&name).unwrap();
        }
        cluster.await_trusted().unwrap();
        Self { cluster, reads: Reads::new(bases, 1), earlier }
    }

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

    fn new_client<const N: usize>(&self, args: [&str; N]) -> Command {
        let (mut command, manifest) = (assay().command(args), self.cluster.manifest());
        command.env("ASSAY_API", manifest.api.join(",")).env("ASSAY_TOKEN", &manifest.token);
        command
    }

    /// Through the first host, which is always of this release by now.
    fn activate(&self) -> anyhow::Result<String> {
        self.new_client(["cluster", "activate"]).env("ASSAY_API", &self.cluster.manifest().api[0]).succeed()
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

    fn is_active(&self, format: u32) -> bool {
        let status = self.cluster.command(["cluster", "status"]).succeed().unwrap();
        status.contains(&format!("Format {format} is active."))
    }

    fn await_migration(&self) {
        let done = format!("Format {} is active.\n", FORMATS.newest);
        let is_done = || Ok(self.new_client(["cluster", "status"]).succeed()?.contains(&done).then_some(()));
        until("the store to be migrated", TIMEOUT, is_done).unwrap();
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

    /// The old release stops with a reason, on the migrated disk and on an empty one. This one then takes over again.
    #[track_caller]
    fn expect_no_way_back(&mut self, name: &str, why_on_an_empty_disk: &str) {
        self.cluster.install(name, &self.earlier.program()).unwrap();
        expect_refusal(&mut self.cluster, name, "install the later release again");
        self.cluster.destroy(name).unwrap();
        expect_refusal(&mut self.cluster, name, why_on_an_empty_disk);
        self.cluster.install(name, &assay()).unwrap();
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
