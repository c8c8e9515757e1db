//! What a volunteer is promised about their own PC.

use std::{
    fs,
    path::PathBuf,
    process::{Command, Stdio},
    time::Duration,
};

use assay_api::Phase;
use assay_lab::{Cluster, Process, Run, waiting::until};
use serde_json::Value;

use crate::{Reads, assay, cluster, files_in, lab::signal};

const PATIENCE: Duration = Duration::from_secs(300);

/// A worker that the test starts by hand, as its owner would.
struct Pc {
    dir: PathBuf,
    process: Process,
}

impl Pc {
    /// `command` is `worker run`, or the lab's stand-in for it.
    fn join(cluster: &Cluster, name: &str, command: &str) -> Self {
        let invitation = cluster.command(["invitation", "create", name]).succeed().unwrap();
        Self::start(cluster.dir().join(name), &format!("{command} --invitation {invitation}"))
    }

    fn start(dir: PathBuf, command: &str) -> Self {
        fs::create_dir_all(&dir).unwrap();
        let mut run = assay().command(command.split_whitespace());
        run.current_dir(&dir).args(["--dir", ".", "--cores", "1"]).stdout(Stdio::null());
        let process = Process::spawn(run.stderr(fs::File::create(dir.join("log")).unwrap())).unwrap();
        Self { dir, process }
    }

    fn tell(&self, command: &str) -> anyhow::Result<String> {
        assay().command(["worker"]).args(command.split_whitespace()).arg("--dir").arg(&self.dir).succeed()
    }

    fn await_status(&self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let status = || serde_json::from_str(&self.tell("status --json").ok()?).ok();
        until("the worker's status", PATIENCE, || Ok(status().filter(&is_wanted))).unwrap()
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap()
    }
}

#[test]
fn a_task_that_outgrows_every_pc_restarts_them_and_is_done_elsewhere() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("1M", 1));
    let glutton = "lab worker --lab . --key-file key --glutton shuffle --memory 64MB";
    let mut pcs = ["ann", "bob"].map(|name| Pc::join(&cluster, name, glutton));
    cluster.await_workers(2).unwrap();
    let status = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4 --reducers 4"));

    assert_eq!(status.convicted, []);
    assert!(pcs.iter().any(|pc| pc.log().contains("reached its 564.0 MB of memory")));
    for pc in &mut pcs {
        assert!(!pc.log().contains("had its fill"));
        pc.await_status(|status| status["offline"].is_null());
        assert!(pc.process.poll().is_none());
    }
}

#[test]
fn a_download_limit_that_could_not_be_kept_is_refused() {
    let refusal = assay().command(["worker", "run", "--download", "0.4"]).succeed().unwrap_err();
    assert!(format!("{refusal:#}").contains("give Mbit/s, 1 or more"), "{refusal:#}");
}

#[test]
fn only_finalized_work_earns_credit() {
    let (cluster, reads) = (cluster("--workers 0 --audit-rate 0"), Reads::new("8M", 2));
    let pc = Pc::join(&cluster, "ann", "worker run --download 1");
    let credit =
        || pc.await_status(|status| !status["credit"].is_null())["credit"]["tasks"].as_u64().unwrap();
    let cancelled = reads.submit(&cluster, "--mappers 100");
    cluster.wait_until(cancelled, |status| status.stages[0].committed >= 2).unwrap();
    cluster.command(["job", "cancel", &cancelled.to_string()]).succeed().unwrap();
    assert_eq!((cluster.status(cancelled).unwrap().phase, credit()), (Phase::Failed, 0));

    let reads = Reads::new("50K", 3);
    let status = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 2 --reducers 2"));
    let earned = until("credit", PATIENCE, || Ok(Some(credit()).filter(|&tasks| tasks > 0))).unwrap();
    assert!(earned <= status.progress.tasks, "{earned} of {:?}", status.progress);
}

#[test]
fn a_pause_outlasts_a_restart_and_leaving_deletes_the_job_data() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("8M", 4));
    let mut pc = Pc::join(&cluster, "ann", "worker run");
    pc.await_status(|status| status["offline"].is_null());
    pc.tell("pause").unwrap();
    pc.process.kill();

    let job = reads.submit(&cluster, "--mappers 100");
    let mut pc = Pc::start(pc.dir, "worker run --download 1 --hand-over 1");
    let status = pc.await_status(|status| status["offline"].is_null());
    assert_eq!((&status["state"], cluster.status(job).unwrap().progress.committed), (&"paused".into(), 0));

    pc.tell("resume").unwrap();
    let job_data = || [files_in(&pc.dir.join("shelf")), files_in(&pc.dir.join("scratch"))].concat();
    until("an output on disk", PATIENCE, || Ok(job_data().pop())).unwrap();
    pc.tell("leave").unwrap();
    assert_eq!(job_data().pop(), None);
    assert!(pc.process.wait().success(), "{}", pc.log());
}

#[test]
fn a_worker_computes_only_in_its_hours() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("200K", 6));
    let hour: u8 = Command::new("date").arg("+%H").succeed().unwrap().trim().parse().unwrap();
    let (soon, earlier) = ((hour + 6) % 24, (hour + 18) % 24);
    let sleeper = Pc::join(&cluster, "ann", &format!("worker run --hours {soon}-{earlier}"));
    sleeper.await_status(|status| status["offline"].is_null());
    let job = reads.submit(&cluster, "--mappers 8 --reducers 8");
    let _awake = Pc::join(&cluster, "bob", &format!("worker run --hours {earlier}-{soon}"));
    reads.expect_result(&cluster, job);
    let status = sleeper.await_status(|_| true);
    assert_eq!(status["finished"], 0, "{status}");
}

#[test]
fn one_ctrl_c_begins_the_hand_over_and_a_second_ends_it() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("8M", 7));
    let mut pc = Pc::join(&cluster, "ann", "worker run --download 1 --hand-over 86400");
    // It holds outputs, and there is nobody to take them.
    let job = reads.submit(&cluster, "--mappers 100");
    cluster.wait_until(job, |status| status.stages[0].committed >= 2).unwrap();
    signal("INT", pc.process.pid());
    pc.await_status(|status| status["state"] == "leaving");
    signal("INT", pc.process.pid());
    assert!(until("it to stop", PATIENCE, || Ok(pc.process.poll())).unwrap().success());
    assert!(!pc.log().contains("nothing depends on this worker"), "{}", pc.log());
}

#[cfg(target_os = "linux")]
#[test]
fn every_thread_of_a_worker_gives_way_to_other_programs() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("200K", 5));
    let pc = Pc::join(&cluster, "ann", "worker run");
    reads.expect_result(&cluster, reads.submit(&cluster, ""));
    let niceness = |stat: String| stat.rsplit(") ").next()?.split(' ').nth(16)?.parse::<i32>().ok();
    let threads = fs::read_dir(format!("/proc/{}/task", pc.process.pid())).unwrap().flatten();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    let nicenesses: Vec<_> = stats.map(niceness).collect();
    assert!(nicenesses.len() > 2 && nicenesses.iter().all(|&nice| nice >= Some(9)), "{nicenesses:?}");
}

#[test]
fn an_expired_invitation_stops_the_start_with_advice() {
    let cluster = cluster("--workers 0");
    let invitation =
        cluster.command(["invitation", "create", "ann", "--expires-in", "1s"]).succeed().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    let mut pc = Pc::start(cluster.dir().join("ann"), &format!("worker run --invitation {invitation}"));
    assert_eq!(pc.process.wait().code(), Some(1));
    assert!(
        pc.log().ends_with("the invitation has expired; ask the operator for a new one\n"),
        "{}",
        pc.log()
    );
}
