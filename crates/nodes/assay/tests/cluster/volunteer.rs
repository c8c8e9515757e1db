//! What a volunteer is promised about their own PC.

use std::{
    fs,
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use assay_api::Phase;
use assay_lab::{Cluster, Process, RunToEnd, waiting::until};
use serde_json::Value;

use crate::{Reads, assay, cluster, files_in, lab::signal};

pub const TIMEOUT: Duration = Duration::from_secs(300);

/// A worker that the test starts by hand, as its owner would.
pub struct Pc {
    pub dir: PathBuf,
    pub process: Process,
}

impl Pc {
    /// `command` is `worker run`, or the lab's stand-in for it.
    pub fn join(cluster: &Cluster, name: &str, command: &str) -> Self {
        let invitation = cluster.command(["invitation", "create", name]).succeed().unwrap();
        Self::start(cluster.dir().join(name), &format!("{command} --invitation {invitation}"))
    }

    pub fn start(dir: PathBuf, command: &str) -> Self {
        fs::create_dir_all(&dir).unwrap();
        let mut run = assay().command(command.split_whitespace());
        run.current_dir(&dir).args(["--dir", ".", "--cores", "1"]).stdout(Stdio::null());
        let process = Process::spawn(run.stderr(fs::File::create(dir.join("log")).unwrap())).unwrap();
        Self { dir, process }
    }

    pub fn tell(&self, command: &str) -> anyhow::Result<String> {
        assay().command(["worker"]).args(command.split_whitespace()).arg("--dir").arg(&self.dir).succeed()
    }

    pub fn await_status(&self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let status = || serde_json::from_str(&self.tell("status --json").ok()?).ok();
        until("the worker's status", TIMEOUT, || Ok(status().filter(&is_wanted))).unwrap()
    }

    pub fn await_state(&self, state: &str) -> Value {
        self.await_status(|status| status["state"] == state)
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap()
    }
}

#[test]
fn a_task_that_outgrows_every_pc_restarts_them_and_is_done_elsewhere() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("1M", 1));
    let exhausts_memory = "lab worker --lab . --key-file key --exhaust-memory shuffle --memory 64MB";
    let mut pcs = ["ann", "bob"].map(|name| Pc::join(&cluster, name, exhausts_memory));
    cluster.await_workers(2).unwrap();
    let status = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4 --reducers 4"));

    assert_eq!(status.convicted, []);
    assert!(pcs.iter().any(|pc| pc.log().contains("reached its 564.0 MB of memory")));
    for pc in &mut pcs {
        assert!(!pc.log().contains("without being stopped"));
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
    let earned = until("credit", TIMEOUT, || Ok(Some(credit()).filter(|&tasks| tasks > 0))).unwrap();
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
    until("an output on disk", TIMEOUT, || Ok(job_data().pop())).unwrap();
    pc.tell("leave").unwrap();
    assert_eq!(job_data().pop(), None);
    assert!(pc.process.wait().success(), "{}", pc.log());
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

/// Waits until the grid counts on this many cores.
pub fn await_cores(cluster: &Cluster, cores: u64) {
    until(
        "the fleet's cores",
        TIMEOUT,
        || Ok(in_fleet(cluster, "cores").filter(|&counted| counted == cores)),
    )
    .unwrap();
}

fn in_fleet(cluster: &Cluster, what: &str) -> Option<u64> {
    let status = cluster.command(["cluster", "status", "--json"]).succeed().ok()?;
    serde_json::from_str::<Value>(&status).ok()?["fleet"][what].as_u64()
}

#[test]
fn limits_and_credit_are_remembered_and_a_damaged_file_raises_no_limit() {
    let cluster = cluster("--workers 0");
    let mut pc = Pc::join(&cluster, "ann", "worker run --upload 5 --disk 1.25GB");
    until("word of the project", TIMEOUT, || Ok(fs::metadata(pc.dir.join("credit.json")).ok())).unwrap();
    pc.process.kill();
    let stopped = pc.tell("status").unwrap();
    assert!(
        ["Stopped", "A volunteer computing grid", "for ann", "5 Mbit/s up"]
            .iter()
            .all(|part| stopped.contains(part)),
        "{stopped}"
    );

    let pc = Pc::start(pc.dir, "worker run --download 7");
    let settings = pc.await_state("running")["settings"].clone();
    assert_eq!([&settings["upload"], &settings["disk"], &settings["download"]], ["5", "1250MB", "7"]);

    fs::write(pc.dir.join("settings.toml"), "uplaod = 1").unwrap();
    until("a warning", TIMEOUT, || Ok(pc.log().find("cannot understand"))).unwrap();
    assert_eq!(pc.await_state("running")["settings"], settings);
    pc.tell("stop").unwrap();
    assert_eq!(Pc::start(pc.dir, "worker run").process.wait().code(), Some(1));
}

#[test]
fn limits_change_during_a_job_without_a_reconnection_or_lost_work() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("4M", 8));
    let pc = Pc::join(&cluster, "ann", "worker run --upload unlimited --download 1");
    let job = reads.submit(&cluster, "--mappers 40 --reducers 4");
    cluster.wait_until(job, |status| status.stages[0].committed >= 2).unwrap();

    let changed = Instant::now();
    pc.tell("set --cores 2 --memory 200MB --disk 1GB --upload 2 --download unlimited").unwrap();
    let before = pc.await_status(|status| status["settings"]["cores"] == 2);
    await_cores(&cluster, 2);
    let status = reads.expect_result(&cluster, job);
    let sent = number(&pc.await_status(|_| true)["sent_bytes"]) - number(&before["sent_bytes"]);
    let allowed = 250_000.0 * changed.elapsed().as_secs_f64();
    assert!((sent as f64) < allowed * 1.1, "{sent} bytes were sent, and {allowed} allowed");
    assert_eq!((status.progress.regenerated, pc.log().matches("joined the grid").count()), (0, 1));
    assert!(
        pc.log().contains("Counting short pieces of DNA") && pc.log().contains("Working on"),
        "{}",
        pc.log()
    );
}

#[test]
fn a_restart_at_the_memory_limit_does_not_bring_back_the_flags_that_were_lowered_since() {
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("200K", 9));
    let pc =
        Pc::join(&cluster, "ann", "lab worker --lab . --key-file key --exhaust-memory count --memory 4GB");
    pc.await_state("running");
    pc.tell("set --memory 64MB").unwrap();
    pc.await_status(|status| status["settings"]["memory"] == "64MB");
    // The watcher of memory may be asleep for this long.
    std::thread::sleep(Duration::from_secs(1));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 2 --reducers 2"));
    assert!(pc.log().contains("reached its 564.0 MB of memory"), "{}", pc.log());
    assert_eq!(pc.await_state("running")["settings"]["memory"], "64MB");
}

#[test]
fn a_pause_finishes_the_tasks_under_way_and_takes_no_more() {
    let (cluster, reads) = (cluster("--workers 0 --audit-rate 0"), Reads::new("12M", 10));
    let pc = Pc::join(&cluster, "ann", "worker run --download 1 --hand-over 86400");
    let job = reads.submit(&cluster, "--mappers 12");
    let mappers = |status: &Value| {
        status["attempts"].as_array().unwrap().iter().filter(|it| it["stage"] == "count").count() as u64
    };
    let before = pc.await_status(|status| mappers(status) > 0);
    pc.tell("pause").unwrap();
    let after = pc.await_status(|status| status["state"] == "paused" && mappers(status) == 0);
    let (begun, finished) = (number(&before["finished"]) + mappers(&before), number(&after["finished"]));
    assert!((begun..12).contains(&finished), "{before} and then {after}");
    cluster.wait_until(job, |status| u64::from(status.stages[0].committed) == finished).unwrap();

    pc.tell("pause --now").unwrap();
    pc.await_status(|status| status["summary"] == "Paused by you");
    pc.tell("set --download unlimited --upload unlimited").unwrap();
    pc.tell("resume").unwrap();
    assert_eq!(reads.expect_result(&cluster, job).progress.regenerated, 0);
}

#[test]
fn the_monthly_cap_holds_through_a_crash_and_a_restart() {
    const CAP_BYTES: u64 = 4_000_000;
    let (cluster, reads) = (cluster("--workers 0"), Reads::new("20M", 11));
    let mut pc = Pc::join(&cluster, "ann", "worker run --monthly-data 4MB --download 1 --upload 1");
    let used = |status: &Value| number(&status["month"]["used_bytes"]);
    let job = reads.submit(&cluster, "--mappers 200");
    let before_crash = used(&pc.await_status(|status| used(status) > 300_000));
    pc.process.kill();
    assert!(used(&pc.await_state("stopped")) >= before_crash);

    let mut pc = Pc::start(pc.dir, "worker run");
    pc.await_state("data-low");
    let _unlimited = Pc::join(&cluster, "bob", "worker run --download unlimited --upload unlimited");
    reads.expect_result(&cluster, job);
    let spent = used(&pc.await_status(|_| true));
    assert!((CAP_BYTES / 4..=CAP_BYTES).contains(&spent), "{spent}");

    pc.tell("set --monthly-data 1MB").unwrap();
    let offline = used(&pc.await_state("data-cap-reached"));
    pc.process.kill();
    let pc = Pc::start(pc.dir, "worker run");
    assert_eq!(used(&pc.await_state("data-cap-reached")), offline);
    assert!(!pc.log().contains("will use"), "{}", pc.log());
    pc.tell("set --monthly-data 1GB").unwrap();
    pc.await_status(|status| status["offline"].is_null());
}

#[test]
fn a_worker_pauses_while_other_programs_keep_the_pc_busy() {
    let cluster = cluster("--workers 0");
    let pc = Pc::join(&cluster, "ann", "worker run --pause-when-busy 0%");
    let _other_program = Process::spawn(Command::new("sh").args(["-c", "while :; do :; done"])).unwrap();
    pc.await_state("pc-busy");
    await_cores(&cluster, 0);
    pc.tell("set --pause-when-busy never").unwrap();
    await_cores(&cluster, 1);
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
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("8M", 7));
    let mut pc = Pc::join(&cluster, "ann", "worker run --download 1 --hand-over 86400");
    let job = reads.submit(&cluster, "--mappers 100");
    cluster.wait_until(job, |status| status.stages[0].committed >= 2).unwrap();
    // It holds outputs, and there is nobody to take them, not even a notary.
    cluster.names(assay_lab::Role::Notary).iter().for_each(|name| cluster.kill(name));
    signal("INT", pc.process.pid());
    pc.await_status(|status| status["state"] == "leaving");
    signal("INT", pc.process.pid());
    assert!(until("it to stop", TIMEOUT, || Ok(pc.process.poll())).unwrap().success());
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

#[test]
fn a_running_worker_hides_its_address_when_it_is_told_to() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let pc = Pc::join(&cluster, "ann", "worker run");
    let await_hidden = |hidden: u64| {
        let is_so = || {
            let fleet = &cluster.command(["cluster", "status", "--json"]).json::<Value>()?["fleet"];
            Ok((fleet["workers"] == 1 && fleet["reach"]["no_udp"] == hidden).then_some(()))
        };
        until("the worker's reach", Duration::from_secs(120), is_so).unwrap()
    };
    await_hidden(0);
    pc.tell("set --relay-only").unwrap();
    await_hidden(1);
}

fn start_copy(of: &Pc, name: &str) -> Pc {
    let copy = of.dir.with_file_name(name);
    fs::create_dir(&copy).unwrap();
    for file in ["key", "invitation"] {
        fs::copy(of.dir.join(file), copy.join(file)).unwrap();
    }
    Pc::start(copy, "worker run")
}

fn key_of(pc: &Pc) -> Vec<u8> {
    fs::read(pc.dir.join("key")).unwrap()
}

#[test]
fn two_pcs_with_copies_of_one_folder_both_work() {
    let cluster = cluster("--notaries 1 --workers 0");
    let first = Pc::join(&cluster, "ann", "worker run");
    await_cores(&cluster, 1);
    let second = start_copy(&first, "copy");
    let both =
        || Ok(in_fleet(&cluster, "workers").filter(|&count| count == 2 && key_of(&first) != key_of(&second)));
    until("two workers", TIMEOUT, both).expect("both PCs at work");
    assert!([first, second].iter().any(|pc| pc.log().contains("another PC is using this worker's key")));
}

#[test]
fn a_copied_worker_that_can_get_no_new_key_says_why_and_keeps_the_old_one() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let first = Pc::join(&cluster, "ann", "worker run");
    await_cores(&cluster, 1);
    // To a new key this is like an invitation that has expired, and the test need not wait for that.
    let mut unknown: assay_protocol::Invitation =
        fs::read_to_string(first.dir.join("invitation")).unwrap().trim().parse().unwrap();
    unknown.secret = assay_commitment::Hash::of(b"unknown");
    let (dir, key) = (first.dir.clone(), key_of(&first));
    drop(first);
    let first = Pc::start(dir, &format!("worker run --invitation {unknown}"));
    first.await_status(|status| status["offline"].is_null());

    let mut pcs = vec![start_copy(&first, "copy"), first];
    let gave_way = || Ok(pcs.iter().position(|pc| pc.log().contains("and a new key was refused")));
    let mut waiting = pcs.remove(until("one PC to give way", TIMEOUT, gave_way).unwrap());
    waiting.await_state("blocked");
    assert_eq!([key_of(&waiting), key_of(&pcs[0])], [key.clone(), key]);

    drop(pcs);
    waiting.process.kill();
    Pc::start(waiting.dir, "worker run").await_status(|status| status["offline"].is_null());
}
