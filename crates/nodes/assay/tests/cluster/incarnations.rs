//! A backup starts only through `assay restore`, and a host that a whole restore leaves out neither undoes it nor loses a file.

mod files;

use std::{fs, path::Path, process::Command, time::Duration};

use assay_dataflow::JobId;
use assay_lab::{Cluster, RunToEnd, waiting::until};
use assay_store::{Kind, inventory};

use crate::{
    Reads, assay,
    backups::{on_host, run, save_host},
    cluster, fetch, files_in,
};

const TIMEOUT: Duration = Duration::from_secs(120);
const ROLES: [&str; 2] = ["coordinator", "notary"];

fn stop(cluster: &mut Cluster, host: usize) {
    ROLES.iter().for_each(|role| cluster.kill(&format!("{role}-{host}")));
}

fn start(cluster: &mut Cluster, host: usize) {
    ROLES.iter().for_each(|role| cluster.restart(&format!("{role}-{host}")).unwrap());
}

fn finished_job(cluster: &Cluster, seed: u64) -> JobId {
    let reads = Reads::new("100K", seed);
    reads.expect_result(cluster, reads.submit(cluster, "--mappers 4")).id
}

fn back_up(cluster: &Cluster, hosts: usize) {
    run(cluster, "cluster begin-backup").unwrap();
    (0..hosts).for_each(|host| _ = save_host(cluster, host).unwrap());
    run(cluster, "cluster end-backup").unwrap();
}

/// The files are called `DAY-HOST.tar`.
fn back_up_on(cluster: &Cluster, hosts: usize, day: &str) {
    run(cluster, "cluster begin-backup").unwrap();
    (0..hosts).for_each(|host| _ = on_host(cluster, host, &format!("backup-host {day}-{host}.tar")).unwrap());
    run(cluster, "cluster end-backup").unwrap();
}

fn await_status(cluster: &Cluster, node: &str, words: &str) {
    let says = || {
        let status = String::from_utf8(cluster.command(["cluster", "status"]).output()?.stdout)?;
        Ok(status.lines().any(|line| line.starts_with(node) && line.contains(words)).then_some(()))
    };
    until(&format!("{node} to say {words:?}"), TIMEOUT, says).unwrap();
}

fn has_result(store: &Path, job: JobId) -> bool {
    inventory(store).iter().any(|key| key.job == job && key.kind == Kind::Result)
}

#[test]
fn hosts_that_a_whole_restore_leaves_out_do_not_undo_it() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 1");
    let deleted = finished_job(&cluster, 1);
    back_up(&cluster, 3);
    run(&cluster, &format!("job delete {deleted}")).unwrap();
    let later = finished_job(&cluster, 2);

    // The others are not even stopped, and their ledger would have the restored notary erase its result.
    stop(&mut cluster, 0);
    let name = on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
    start(&mut cluster, 0);
    ["coordinator-0", "notary-0"].iter().for_each(|node| await_status(&cluster, node, "another incarnation"));
    fetch(&cluster, later);
    assert!(has_result(&cluster.node("notary-0").unwrap().dir.join("store"), deleted));

    (1..3).for_each(|host| stop(&mut cluster, host));
    on_host(&cluster, 1, &format!("restore --whole-grid --incarnation {name} host-1.tar")).unwrap();
    (1..3).for_each(|host| start(&mut cluster, host));
    (0..3).for_each(|host| await_status(&cluster, &format!("coordinator-{host}"), "another incarnation"));

    // As on a host that was added since, and has no file.
    stop(&mut cluster, 2);
    on_host(&cluster, 2, &format!("restore --whole-grid --incarnation {name}")).unwrap();
    start(&mut cluster, 2);
    cluster.await_trusted().unwrap();
    fetch(&cluster, deleted);
    cluster.status(later).unwrap_err();
    let kept = files_in(&cluster.node("notary-2").unwrap().dir);
    assert!(kept.iter().any(|file| file.to_string_lossy().contains(&later.to_string())));

    // One host's backup, and an empty disk, then join the new incarnation without being told of it.
    stop(&mut cluster, 1);
    on_host(&cluster, 1, "restore --this-host host-1.tar").unwrap();
    start(&mut cluster, 1);
    cluster.await_trusted().unwrap();
    ["coordinator-2", "notary-2"].iter().for_each(|node| cluster.destroy(node).unwrap());
    start(&mut cluster, 2);
    for node in ["coordinator-2", "notary-2"] {
        let file = cluster.node(node).unwrap().dir.join("INCARNATION");
        until("it to join", TIMEOUT, || {
            Ok(fs::read_to_string(&file).ok().filter(|it| it.contains(name.trim())))
        })
        .unwrap();
    }
    cluster.await_trusted().unwrap();
}

#[test]
fn no_node_starts_on_a_backup_that_was_unpacked_by_hand() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    back_up(&cluster, 1);
    Command::new("tar").args(["-xf", "host-0.tar"]).current_dir(cluster.dir()).succeed().unwrap();
    for role in ROLES {
        let node = format!("{role}-0");
        cluster.destroy(&node).unwrap();
        fs::rename(cluster.dir().join(role), &cluster.node(&node).unwrap().dir).unwrap();
        cluster.restart(&node).unwrap();
        until("it to refuse", TIMEOUT, || Ok((!cluster.is_running(&node)).then_some(()))).unwrap();
        assert!(fs::read_to_string(cluster.log(&node)).unwrap().contains("Run `assay restore`"));
    }
    on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
}

#[test]
fn a_restore_that_is_refused_changes_no_file() {
    let (mut ours, other) = [(); 2].map(|()| cluster("--coordinators 1 --notaries 1 --workers 0")).into();
    [&ours, &other].into_iter().for_each(|cluster| back_up(cluster, 1));
    let refusal = |cluster: &Cluster, words: &str| {
        on_host(cluster, 0, &format!("restore --whole-grid {words}")).unwrap_err()
    };
    assert!(refusal(&ours, "host-0.tar").contains("stop this host first"));
    stop(&mut ours, 0);
    let files = || {
        let files = ["coordinator-0", "notary-0"]
            .into_iter()
            .flat_map(|node| files_in(&ours.node(node).unwrap().dir));
        std::collections::BTreeSet::from_iter(files.map(|file| (fs::read(&file).unwrap(), file)))
    };
    let before = files();
    let whole = fs::read(ours.dir().join("host-0.tar")).unwrap();
    for (bytes, why) in [
        (&whole[..whole.len() / 2], "cut short"),
        (&whole[..whole.len() - 1024], "cut short"),
        (&[&[0; 1024], &whole[1024..]].concat(), "damaged"),
        (&[0; 1024], "not its backup"),
        (&[7; 1024], "no tar file"),
        (&fs::read(other.dir().join("host-0.tar")).unwrap(), "another grid"),
    ] {
        fs::write(ours.dir().join("bad.tar"), bytes).unwrap();
        let said = refusal(&ours, "bad.tar");
        assert!(said.contains(why), "{said}");
    }
    assert!(refusal(&ours, "--incarnation original host-0.tar").contains("that was backed up"));
    assert!(on_host(&ours, 0, "restore --this-host host-0.tar").unwrap_err().contains("only coordinator"));
    assert!(files() == before);
}

#[test]
fn a_restore_keeps_a_linked_store_on_its_disk_and_never_mixes_two_days() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let saved = finished_job(&cluster, 1);
    back_up(&cluster, 1);
    let later = finished_job(&cluster, 2);
    stop(&mut cluster, 0);
    let store = cluster.node("notary-0").unwrap().dir.join("store");
    let disk = cluster.dir().join("disk");
    fs::rename(&store, &disk).and_then(|()| std::os::unix::fs::symlink(&disk, &store)).unwrap();
    fs::write(disk.join("not-ours"), "").unwrap();
    on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
    let mut again = assay().command(["restore", "--whole-grid", "-"]);
    again.args(ROLES.map(|role| format!("--{role}=config/{role}-0.toml"))).current_dir(cluster.dir());
    assert!(
        again
            .stdin(fs::File::open(cluster.dir().join("host-0.tar")).unwrap())
            .output()
            .unwrap()
            .status
            .success()
    );

    assert!(store.is_symlink() && disk.join("not-ours").exists() && !disk.join(later.to_string()).exists());
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
    fetch(&cluster, saved);
    assert!(files_in(&disk).iter().any(|file| file.to_string_lossy().contains(&later.to_string())));
}

#[test]
fn the_manuals_cold_backup_restores_a_host_and_a_retired_hosts_store() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let job = finished_job(&cluster, 1);
    stop(&mut cluster, 0);
    let manual = include_str!("../../../../../docs/backups.md");
    let save = manual.lines().find(|line| line.contains("cold.tar")).unwrap().trim_end_matches(" && sync");
    for role in ROLES {
        let host = cluster.dir().join(role);
        fs::create_dir(&host).unwrap();
        fs::rename(&cluster.node(&format!("{role}-0")).unwrap().dir, host.join(role)).unwrap();
        let save = save.replace("/var/lib/assay", ".").replace("/mnt/backup/cold", &format!("../{role}"));
        Command::new("sh").args(["-c", &save]).current_dir(host).succeed().unwrap();
    }
    // What a restore replaces on another disk stays there, and must not be taken for a store.
    let notary = cluster.node("notary-0").unwrap().dir.clone();
    let disk = cluster.dir().join("disk");
    fs::create_dir_all(disk.join("earlier")).and_then(|()| fs::create_dir(&notary)).unwrap();
    std::os::unix::fs::symlink(disk, notary.join("incoming")).unwrap();

    on_host(&cluster, 0, "restore --whole-grid coordinator.tar --retired notary.tar").unwrap();
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
    fetch(&cluster, job);
}

#[test]
fn a_whole_restore_can_be_repeated_under_its_name_only_until_a_node_has_started() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    back_up(&cluster, 1);
    stop(&mut cluster, 0);
    let name = on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
    let again = format!("restore --whole-grid --incarnation {name}");
    on_host(&cluster, 0, &format!("{again} host-0.tar")).unwrap();
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
    stop(&mut cluster, 0);
    for file in ["host-0.tar", ""] {
        assert!(on_host(&cluster, 0, &format!("{again} {file}")).unwrap_err().contains("has already run"));
    }
}

#[test]
fn a_restored_grids_host_catches_up_from_an_abandoned_backup_and_from_a_damaged_name() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 0");
    back_up(&cluster, 3);
    for host in 0..3 {
        let file = |name| cluster.dir().join(format!("{name}-{host}.tar"));
        fs::rename(file("host"), file("older")).unwrap();
    }
    back_up(&cluster, 3);
    (0..3).for_each(|host| stop(&mut cluster, host));
    for host in 0..3 {
        on_host(&cluster, host, &format!("restore --whole-grid --incarnation second older-{host}.tar"))
            .unwrap();
        start(&mut cluster, host);
    }
    cluster.await_trusted().unwrap();

    stop(&mut cluster, 2);
    let dir = cluster.node("coordinator-2").unwrap().dir.clone();
    fs::write(dir.join("INCARNATION"), "secund\nsecond\n").unwrap();
    start(&mut cluster, 2);
    cluster.await_trusted().unwrap();
    assert_eq!(fs::read_to_string(dir.join("INCARNATION")).unwrap(), "second\nsecond\n");

    stop(&mut cluster, 1);
    on_host(&cluster, 1, "restore --this-host host-1.tar").unwrap();
    start(&mut cluster, 1);
    cluster.await_trusted().unwrap();

    // On a new disk, the first try takes the backup's own incarnation.
    ["coordinator-1", "notary-1"].iter().for_each(|node| cluster.destroy(node).unwrap());
    for name in ["", "--incarnation second"] {
        on_host(&cluster, 1, &format!("restore --this-host host-1.tar {name}")).unwrap();
    }
    start(&mut cluster, 1);
    cluster.await_trusted().unwrap();
}
