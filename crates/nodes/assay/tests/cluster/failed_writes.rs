//! Nodes that cannot write their logs, or their status.

use std::process::{Command, Stdio};

use assay_lab::Process;

use super::*;
use crate::volunteer::Pc;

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
