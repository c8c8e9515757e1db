//! The lab's own commands, as a script uses them.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use assay_lab::{Manifest, Process, Role, RunToEnd, waiting::until};
use tempfile::TempDir;

use crate::{Reads, assay};

const TIMEOUT: Duration = Duration::from_secs(300);

struct Lab(TempDir);

impl Lab {
    fn up(flags: &str) -> Self {
        let lab = Self(tempfile::tempdir().unwrap());
        assay().command(["lab", "up"]).arg(lab.0.path()).args(flags.split_whitespace()).succeed().unwrap();
        lab
    }

    fn manifest(&self) -> Manifest {
        Manifest::read(self.0.path()).unwrap()
    }

    fn down(&self) -> anyhow::Result<String> {
        assay().command(["lab", "down"]).arg(self.0.path()).succeed()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let _ = self.down();
    }
}

/// The processes whose command lines mention `dir`.
fn processes_in(dir: &Path) -> Vec<String> {
    let lines =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|it| fs::read(it.path().join("cmdline")).ok());
    let lines = lines.map(|line| String::from_utf8_lossy(&line).replace('\0', " "));
    lines.filter(|line| line.contains(dir.to_str().unwrap())).collect()
}

pub fn signal(name: &str, target: impl ToString) {
    Command::new("sh").args(["-c", &format!("kill -{name} {}", target.to_string())]).succeed().unwrap();
}

#[test]
fn any_node_restarts_from_its_argv_on_an_empty_disk_and_down_still_finds_it() {
    let (lab, reads) = (Lab::up("--workers 2 --liars once@count=1"), Reads::new("500K", 1));
    let Manifest { api, token, nodes } = lab.manifest();
    let mut restarted = Vec::new();
    for role in [Role::Coordinator, Role::Notary, Role::Worker] {
        let node = nodes.iter().find(|node| node.role == role).unwrap();
        signal("KILL", node.pid);
        let is_gone = || !Path::new(&format!("/proc/{}", node.pid)).exists();
        until("the supervisor to reap it", TIMEOUT, || Ok(is_gone().then_some(()))).unwrap();
        fs::remove_dir_all(&node.dir).unwrap();
        restarted.push(
            Process::spawn(
                Command::new(&node.argv[0]).args(&node.argv[1..]).stdout(Stdio::null()).stderr(Stdio::null()),
            )
            .unwrap(),
        );
    }

    // The liar may have lost its session with that coordinator, and the other worker must not do every mapper meanwhile.
    let (honest, lies) = (restarted[2].pid(), lab.0.path().join("lies.jsonl"));
    signal("STOP", honest);

    // Through the restarted coordinator alone.
    let client = |args: &[&str]| {
        let mut command = assay().command(args);
        command.env("ASSAY_API", &api[0]).env("ASSAY_TOKEN", &token);
        command
    };
    let submit = || client(&["job", "submit", "--key", "k", "--json"]).args(reads.args("--mappers 8")).json();
    let acknowledged: serde_json::Value = until("an acknowledgement", TIMEOUT, || Ok(submit().ok())).unwrap();
    let job = acknowledged["id"].as_str().unwrap();
    until("the lie", TIMEOUT, || Ok(fs::read(&lies).ok().filter(|lies| !lies.is_empty()))).unwrap();
    signal("CONT", honest);
    client(&["job", "wait", job]).succeed().unwrap();
    let status: serde_json::Value = client(&["job", "status", job, "--json"]).json().unwrap();
    assert_eq!(status["root"], reads.root.to_string());

    let liar = nodes.iter().find(|node| node.liar.is_some()).unwrap().id.to_string();
    let lie: serde_json::Value = serde_json::from_slice(&fs::read(&lies).unwrap()).unwrap();
    assert_eq!([&lie["worker"], &lie["job"], &lie["stage"]], [liar.as_str(), job, "count"]);

    assert!(restarted.iter_mut().all(|child| child.poll().is_none()));
    lab.down().unwrap();
    assert_eq!(processes_in(lab.0.path()), [""; 0]);
    assert!(restarted.iter_mut().all(|child| child.poll().is_some()));
}

#[test]
fn churn_replaces_workers_disks_and_all() {
    let lab = Lab::up("--coordinators 1 --notaries 1 --workers 3 --churn 100/3");
    let workers = || lab.manifest().nodes.into_iter().filter(|node| node.role == Role::Worker);
    let first: BTreeSet<_> = workers().map(|node| node.dir).collect();
    let is_new_fleet = || workers().count() == 3 && workers().all(|node| !first.contains(&node.dir));
    until("a new fleet", TIMEOUT, || Ok(is_new_fleet().then_some(()))).unwrap();
    assert!(first.iter().all(|dir| !dir.exists() && processes_in(&dir.join("")).is_empty()));
    lab.down().unwrap();
    assert_eq!(processes_in(lab.0.path()), [""; 0]);
}

#[test]
fn the_demo_tells_its_story_and_cleans_up() {
    let tmp = tempfile::tempdir().unwrap();
    let story = assay()
        .command(["demo", "--bases", "40M"])
        .env("TMPDIR", tmp.path())
        .env_remove("ASSAY_LAB_KEEP")
        .succeed()
        .unwrap();
    for words in ["/#token=", "forges", "is convicted", "redone", "The root equals the reference"] {
        assert!(story.contains(words), "no \"{words}\" in:\n{story}");
    }
    assert_eq!(processes_in(tmp.path()), [""; 0]);
    assert_eq!(fs::read_dir(tmp.path()).unwrap().count(), 0);
}

/// A demo whose grid is up. It has a process group to itself, as in a terminal.
fn running_demo(tmp: &Path) -> Child {
    let mut demo = assay().command(["demo", "--bases", "4M", "--stay", "true"]);
    demo.env("TMPDIR", tmp).env_remove("ASSAY_LAB_KEEP").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut demo = demo.process_group(0).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Dashboard")));
    assert!(processes_in(tmp).len() > 10);
    demo
}

#[test]
fn ctrl_c_leaves_nothing_behind() {
    let tmp = tempfile::tempdir().unwrap();
    let mut demo = running_demo(tmp.path());
    signal("INT", format!("-{}", demo.id()));
    demo.wait().unwrap();
    assert_eq!(processes_in(tmp.path()), [""; 0]);
    assert_eq!(fs::read_dir(tmp.path()).unwrap().count(), 0);
}

#[test]
fn a_cluster_does_not_outlive_an_owner_that_is_killed() {
    let tmp = tempfile::tempdir().unwrap();
    let mut demo = running_demo(tmp.path());
    signal("KILL", format!("-{}", demo.id()));
    demo.wait().unwrap();
    until("the guard", TIMEOUT, || Ok(processes_in(tmp.path()).is_empty().then_some(()))).unwrap();
}

#[test]
fn lines_halve_and_pcs_sleep_and_wake() {
    let lab = Lab::up("--workers 2 --link 80/40 --halving 100/1 --sleeping 50/2 --nap 1");
    let workers = || lab.manifest().nodes.into_iter().filter(|node| node.role == Role::Worker);
    let is_asleep =
        |pid: u32| fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tT");

    let sleeper = until("a sleeper", TIMEOUT, || Ok(workers().find(|node| is_asleep(node.pid)))).unwrap();
    until("it to wake", TIMEOUT, || Ok((!is_asleep(sleeper.pid)).then_some(()))).unwrap();
    let is_halved = |node: assay_lab::Node| node.link.unwrap().up_mbit == 20.0;
    until("halved lines", TIMEOUT, || Ok(workers().all(is_halved).then_some(()))).unwrap();
}

/// The commands of contributing/measuring.md, with three loopback addresses for hosts.
#[test]
fn a_planned_grid_runs_a_streamed_job_which_an_independent_count_checks() {
    let dir = tempfile::tempdir().unwrap();
    let command = |line: &str| {
        let mut command = assay().command(line.split_whitespace());
        command.current_dir(&dir);
        command
    };
    // Below the ports that other labs claim.
    let port = 2_000 + std::process::id() % 200 * 25;
    let hosts = "--coordinators 127.0.0.1 --notaries 127.0.0.1 127.0.0.1 --workers 127.0.0.2 127.0.0.3";
    let grid = "--workers 5 --liars always=1 --relayed 40";
    command(&format!("lab hosts plan --out plan.toml --port {port} {hosts} -- {grid}")).succeed().unwrap();
    let labs = [1, 2, 3].map(|host| {
        let lab = Lab(tempfile::tempdir_in(&dir).unwrap());
        command(&format!("lab hosts up --plan plan.toml --host 127.0.0.{host}"))
            .arg(lab.0.path())
            .succeed()
            .unwrap();
        lab
    });
    assert_eq!(labs.each_ref().map(|lab| lab.manifest().nodes.len()), [3, 2, 3]);

    let printed =
        command("lab hosts run client --plan plan.toml --bases 3M --reducers 8 --check").succeed().unwrap();
    let [job, verdict] =
        [0, 1].map(|line| printed.lines().nth(line).unwrap().parse::<serde_json::Value>().unwrap());
    assert!(
        verdict["present_and_equal"].as_u64() > Some(1_000)
            && verdict["absent_as_due"].as_u64() > Some(1_000)
    );
    assert!(command("lab hosts timeline . --svg timeline.svg").succeed().unwrap().contains("shuffle"));

    let share = |share: u32| {
        let line =
            format!("lab hosts run share-{share} --plan plan.toml --bases 3M --share {share}/2 --key both");
        command(&line).succeed().unwrap().parse::<serde_json::Value>().unwrap()
    };
    let (first, second) = std::thread::scope(|scope| {
        let first = scope.spawn(|| share(0));
        let second = share(1);
        (first.join().unwrap(), second)
    });
    assert!(first["job"] == second["job"] && first["job"] != job["job"]);
    assert_eq!(first["root"], job["root"]);

    let result = format!("client/result-{}", job["job"].as_str().unwrap());
    command(&format!("lab check result {result} --one-in 50 --out result.sample")).succeed().unwrap();
    let compare = |seeds: [u64; 2]| {
        for (share, seed) in seeds.into_iter().enumerate() {
            let reads = format!("--shape natural --bases 3M --seed {seed} --share {share}/2");
            command(&format!("lab check reads {reads} --one-in 50 --out {share}.sample")).succeed().unwrap();
        }
        command(&format!("lab check compare {result} result.sample 0.sample 1.sample")).succeed()
    };
    compare([1, 1]).unwrap();
    assert!(compare([1, 2]).unwrap_err().to_string().contains("differs"));
}
