//! Nodes that cannot write their logs, their status or their ledger.

use std::process::{Command, Stdio};

use assay_lab::{Process, waiting::until};

use super::*;
use crate::volunteer::{Pc, TIMEOUT};

#[test]
fn a_grid_works_although_no_line_of_its_logs_can_be_written() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    for name in ["worker-0", "notary-0", "coordinator-0"] {
        restart_after(&mut cluster, name, "exec 2>/dev/full");
    }
    reads.expect_result(&cluster, reads.submit(&cluster, ""));
}

#[test]
fn a_worker_that_cannot_write_its_status_does_not_answer_with_an_old_one() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let (invitation, dir) =
        (cluster.command(["invitation", "create", "ann"]).succeed().unwrap(), cluster.dir().join("ann"));
    let mut run = Command::new("sh");
    run.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]).arg(assay().path());
    run.args(["worker", "run", "--cores", "1", "--invitation", invitation.trim(), "--dir"]).arg(&dir);
    let pc = Pc { dir, process: Process::spawn(run.stderr(Stdio::null())).unwrap() };
    pc.await_state("running");
    // From now on it can write to no file, as on a full disk.
    Command::new("prlimit").args(["--fsize=0", "--pid", &pc.process.pid().to_string()]).succeed().unwrap();
    let refusal = pc.tell("status").unwrap_err().to_string();
    assert!(refusal.contains("Is its disk full?"), "{refusal}");
}

#[test]
fn a_coordinator_whose_ledger_has_stopped_exits() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    restart_after(&mut cluster, "coordinator-0", "trap '' XFSZ");
    let pid = cluster.node("coordinator-0").unwrap().pid.to_string();
    Command::new("prlimit").args(["--fsize=0", "--pid", &pid]).succeed().unwrap();
    let _writing =
        Process::spawn(cluster.command(["invitation", "create", "ann"]).stderr(Stdio::null())).unwrap();
    until("it to exit", TIMEOUT, || Ok((!cluster.is_running("coordinator-0")).then_some(()))).unwrap();
}

/// Its self-checks end when another file has taken the place of the one that they write.
#[test]
fn a_notary_exits_and_says_why_when_one_of_its_parts_ends() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let dir = cluster.node("notary-0").unwrap().dir.clone();
    fs::write(dir.join("other"), "").and_then(|()| fs::rename(dir.join("other"), dir.join("probe"))).unwrap();
    until("it to exit", TIMEOUT, || Ok((!cluster.is_running("notary-0")).then_some(()))).unwrap();
    assert!(fs::read_to_string(cluster.log("notary-0")).unwrap().contains("a part of the notary stopped"));
}
