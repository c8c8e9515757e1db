//! The runbook's backup, taken one host at a time on a grid that works, restores every job that was acknowledged before it.

use std::{fs, io::Read, path::PathBuf, process::Stdio, time::Duration};

use assay_lab::{
    Cluster, Role, RunToEnd,
    waiting::{block_on, until},
};
use assay_store::{Kind, inventory};

use crate::{Reads, assay, cluster, fetch};

const TIMEOUT: Duration = Duration::from_secs(180);

pub fn run(cluster: &Cluster, words: &str) -> Result<String, String> {
    cluster.command(words.split(' ')).succeed().map_err(|why| why.to_string())
}

/// Runs a command as if on this host.
pub fn on_host(cluster: &Cluster, host: usize, words: &str) -> Result<String, String> {
    let mut command = assay().command(words.split_whitespace());
    for role in ["coordinator", "notary"] {
        command.arg(format!("--{role}=config/{role}-{host}.toml"));
    }
    command.current_dir(cluster.dir()).succeed().map_err(|why| why.to_string())
}

pub fn save_host(cluster: &Cluster, host: usize) -> Result<String, String> {
    on_host(cluster, host, &format!("backup-host host-{host}.tar"))
}

/// Restores the first `hosts` hosts, whose disks are lost.
pub fn restore(cluster: &mut Cluster, hosts: usize) {
    let nodes = [&cluster.names(Role::Coordinator)[..hosts], &cluster.names(Role::Notary)[..hosts]].concat();
    nodes.iter().for_each(|node| cluster.destroy(node).unwrap());
    let is_whole = hosts == cluster.names(Role::Coordinator).len();
    let extent = if is_whole { "--whole-grid --incarnation second" } else { "--this-host" };
    for host in 0..hosts {
        on_host(cluster, host, &format!("restore {extent} host-{host}.tar")).unwrap();
    }
    nodes.iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.await_trusted().unwrap();
}

/// Between two hosts' backups, one job is finalized, one result is deleted, and one job is submitted.
fn back_up_and_restore(hosts: usize) {
    let mut cluster = cluster(&format!("--coordinators {hosts} --notaries {hosts} --workers 1"));
    let (reads, tasks) = (Reads::new("300K", 1), "--mappers 8 --graph-tasks 40");
    let deleted = reads.expect_result(&cluster, reads.submit(&cluster, tasks)).id;
    cluster.kill("worker-0");
    let running = reads.submit(&cluster, tasks);
    // A large store is often a link to another disk.
    let (store, elsewhere) =
        (cluster.node("notary-0").unwrap().dir.join("store"), cluster.dir().join("elsewhere"));
    cluster.kill("notary-0");
    fs::rename(&store, &elsewhere).and_then(|()| std::os::unix::fs::symlink(elsewhere, store)).unwrap();
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();

    assert!(save_host(&cluster, 0).unwrap_err().contains("begin-backup"));
    run(&cluster, "cluster begin-backup").unwrap();
    for host in 0..hosts {
        if host == hosts / 2 {
            run(&cluster, &format!("job delete {deleted}")).unwrap();
            cluster.restart("worker-0").unwrap();
            reads.expect_result(&cluster, running);
            reads.expect_result(&cluster, reads.submit(&cluster, tasks));
            let refusal = run(&cluster, "cluster end-backup").unwrap_err();
            assert!(refusal.contains(&format!("notary-{host}")), "{refusal}");
        }
        save_host(&cluster, host).unwrap();
    }
    assert!(run(&cluster, "cluster status").unwrap().contains("A backup is under way"));
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));

    restore(&mut cluster, hosts);
    for job in [deleted, running] {
        reads.expect_result(&cluster, job);
        fetch(&cluster, job);
    }
    assert_eq!(block_on(cluster.client().cluster()).unwrap().store.unwrap().lost_jobs, 0);
    // The restored grid does not believe itself to be still in that backup.
    let objects = || cluster.nodes(Role::Notary).flat_map(|notary| inventory(&notary.dir.join("store")));
    let is_freed = || objects().all(|key| key.job != running || key.kind == Kind::Result);
    until("the input to be freed", TIMEOUT, || Ok(is_freed().then_some(()))).unwrap();
}

#[test]
fn a_backup_that_cannot_read_the_bucket_asks_for_its_copy() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    run(&cluster, "cluster begin-backup").unwrap();
    let config = cluster.dir().join("config/notary-0.toml");
    let unreachable = crate::buckets::store_settings("http://127.0.0.1:1");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &unreachable).unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("--bucket-is-copied"));
    run(&cluster, "cluster end-backup").unwrap_err();
    run(&cluster, "cluster end-backup --abandon").unwrap();

    run(&cluster, "cluster begin-backup").unwrap();
    on_host(&cluster, 0, "backup-host --bucket-is-copied host-0.tar").unwrap();
    assert!(run(&cluster, "cluster end-backup").unwrap_err().contains("--bucket-is-checked"));
    assert!(run(&cluster, "cluster end-backup --bucket-is-checked").unwrap().contains("provided that"));
}

#[test]
fn a_backup_of_five_busy_hosts_restores_every_job_from_before_it() {
    back_up_and_restore(5);
}

#[test]
fn a_backup_of_one_busy_host_restores_every_job_from_before_it() {
    back_up_and_restore(1);
}

#[test]
fn a_backup_goes_on_when_one_host_is_restored_from_it() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 0");
    run(&cluster, "cluster begin-backup").unwrap();
    save_host(&cluster, 0).unwrap();
    restore(&mut cluster, 1);
    // Several times as long as the restored coordinator takes to look at the backup.
    std::thread::sleep(Duration::from_secs(1));
    (1..3).for_each(|host| _ = save_host(&cluster, host).unwrap());
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));
}

#[test]
fn the_backup_of_a_notary_that_has_gone_is_taken_in_by_another() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let reads = Reads::new("300K", 1);
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--graph-tasks 40")).id;
    run(&cluster, "cluster begin-backup").unwrap();
    save_host(&cluster, 0).unwrap();
    let nodes = ["coordinator-0", "notary-0"];
    run(
        &cluster,
        &format!(
            "backup-host {0}/ledger.tar --coordinator {0}/config/coordinator-0.toml",
            cluster.dir().display()
        ),
    )
    .unwrap();
    nodes.iter().for_each(|node| cluster.destroy(node).unwrap());
    on_host(&cluster, 0, "restore --whole-grid ledger.tar --retired host-0.tar").unwrap();
    nodes.iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.await_trusted().unwrap();
    fetch(&cluster, job);
    assert_eq!(fs::read_dir(cluster.node("notary-0").unwrap().dir.join("incoming")).unwrap().count(), 0);
}

#[test]
fn a_notary_whose_disk_is_not_mounted_is_not_saved() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4"));
    cluster.destroy("notary-0").and_then(|()| cluster.restart("notary-0")).unwrap();
    until("the loss", TIMEOUT, || {
        Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.lost_jobs > 0))
    })
    .unwrap();
    run(&cluster, "cluster begin-backup").unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("does not have its share"));
    run(&cluster, "cluster end-backup").unwrap_err();
}

#[test]
fn disks_that_are_replaced_in_turn_during_a_backup_get_back_what_its_ledger_needs() {
    let (mut cluster, reads) = (cluster("--coordinators 3 --notaries 3 --workers 1"), Reads::new("300K", 1));
    cluster.kill("worker-0");
    let job = reads.submit(&cluster, "--mappers 4");
    run(&cluster, "cluster begin-backup").unwrap();
    run(&cluster, &format!("job cancel {job}")).unwrap();
    for notary in cluster.names(Role::Notary) {
        cluster.destroy(&notary).and_then(|()| cluster.restart(&notary)).unwrap();
        let settled = || Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.all_copies));
        until("all copies", TIMEOUT, settled).unwrap();
    }
    (0..3).for_each(|host| _ = save_host(&cluster, host).unwrap());
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));

    restore(&mut cluster, 3);
    let mut objects = cluster.nodes(Role::Notary).flat_map(|notary| inventory(&notary.dir.join("store")));
    assert!(objects.any(|key| key.kind == Kind::Input), "the backup has none of the input");
    drop(objects);
    cluster.restart("worker-0").unwrap();
    reads.expect_result(&cluster, job);
}

/// A folder that is an old copy, of which nothing shows it, stands for every way in which the hosts can come to miss something.
#[test]
fn a_backup_is_complete_only_once_the_latest_files_have_all_that_its_ledger_needs() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    let dir = cluster.node("notary-0").unwrap().dir.clone();
    until("the disk to count", TIMEOUT, || Ok((!dir.join("REFILLING").exists()).then_some(()))).unwrap();
    run(&cluster, "cluster begin-backup").unwrap();
    cluster.kill("notary-0");
    let (folder, aside) = (dir.join(format!("store/{job}")), cluster.dir().join("aside"));
    on_host(&cluster, 0, "backup-host first.tar").unwrap();
    fs::rename(&folder, &aside).unwrap();
    on_host(&cluster, 0, "backup-host second.tar").unwrap();
    let refusal = run(&cluster, "cluster end-backup").unwrap_err();
    assert!(refusal.contains("not complete") && refusal.contains(&job.to_string()), "{refusal}");
    // A client of 0.8.0 sends only this.
    let backup = block_on(cluster.client().backup()).unwrap().unwrap().id;
    assert!(block_on(cluster.client().end_backup(backup)).unwrap_err().to_string().contains("not complete"));

    fs::rename(aside, folder).unwrap();
    save_host(&cluster, 0).unwrap();
    cluster.kill("coordinator-0");
    cluster.restart("coordinator-0").unwrap();
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));
    restore(&mut cluster, 1);
    fetch(&cluster, job);
}

/// Opens an upload, finishes one of its two sources, and begins a backup. Returns the upload's folder at the first notary.
fn begin_backup_of_an_open_upload(cluster: &Cluster) -> PathBuf {
    let (reads, job) = (Reads::new("100K", 1), run(cluster, "job open --sources 2").unwrap());
    run(cluster, &format!("job add {} --source 0 {}", job.trim(), reads.file.display())).unwrap();
    let dir = cluster.node("notary-0").unwrap().dir.clone();
    until("the disk to count", TIMEOUT, || Ok((!dir.join("REFILLING").exists()).then_some(()))).unwrap();
    run(cluster, "cluster begin-backup").unwrap();
    dir.join("store").join(job.trim())
}

#[test]
fn a_backup_that_lacks_a_finished_source_of_an_open_upload_can_only_be_abandoned() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let folder = begin_backup_of_an_open_upload(&cluster);
    cluster.kill("notary-0");
    fs::remove_dir_all(folder).unwrap();
    save_host(&cluster, 0).unwrap();
    assert!(run(&cluster, "cluster end-backup").unwrap_err().contains("not complete"));
    assert!(run(&cluster, "cluster end-backup --abandon").unwrap().contains("is given up"));
    assert_eq!(block_on(cluster.client().backup()).unwrap(), None);
}

#[test]
fn a_save_that_one_coordinator_does_not_record_leaves_no_file_and_counts_at_none() {
    let mut cluster = cluster("--coordinators 3 --notaries 1 --workers 0");
    let (folder, aside) = (begin_backup_of_an_open_upload(&cluster), cluster.dir().join("aside"));
    cluster.kill("notary-0");
    fs::rename(&folder, &aside).unwrap();
    on_host(&cluster, 0, "backup-host first.tar").unwrap();
    fs::rename(aside, folder).unwrap();

    let records = cluster.node("coordinator-2").unwrap().dir.join("backup.contents");
    fs::remove_dir_all(&records).and_then(|()| fs::write(&records, "in the way")).unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("coordinator-2"));
    assert!(run(&cluster, "cluster end-backup").unwrap_err().contains("not complete"));
    assert!(!cluster.dir().join("host-0.tar").exists());

    fs::remove_file(records).unwrap();
    save_host(&cluster, 0).unwrap();
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));
}

#[test]
fn the_status_confirms_no_copies_without_a_majority() {
    let mut cluster = cluster("--coordinators 3 --notaries 1 --workers 0");
    ["coordinator-1", "coordinator-2"].into_iter().for_each(|node| cluster.kill(node));
    let without_majority = || Ok(Some(block_on(cluster.client().cluster())?).filter(|status| status.stale));
    assert!(!until("no majority", TIMEOUT, without_majority).unwrap().store.unwrap().all_copies);
}

/// Leaves an empty folder in place of the store, as an unmounted disk does.
fn unmount_store(cluster: &Cluster) {
    let store = cluster.node("notary-0").unwrap().dir.join("store");
    fs::rename(&store, cluster.dir().join("disk")).and_then(|()| fs::create_dir_all(store)).unwrap();
}

#[test]
fn a_store_that_goes_away_while_it_is_read_is_not_saved() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    Reads::new("10M", 1).submit(&cluster, "--mappers 4 --no-grouping");
    run(&cluster, "cluster begin-backup").unwrap();
    let mut save = assay().command(["backup-host", "-", "--notary"]);
    save.arg(cluster.dir().join("config/notary-0.toml"));
    let mut saving = save.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The store is larger than the buffers, so the rest of it waits for us.
    saving.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    unmount_store(&cluster);
    let ended = saving.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && said.contains("while it was being saved"), "{said}");
}

#[test]
fn a_store_that_has_gone_away_under_its_notary_is_not_saved_until_it_is_back() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4"));
    unmount_store(&cluster);
    let (store, loss) = (cluster.node("notary-0").unwrap().dir.join("store"), || {
        Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.lost_jobs > 0))
    });
    until("the loss", TIMEOUT, loss).unwrap();
    until("a new stamp", TIMEOUT, || Ok(store.join("FORMAT").exists().then_some(()))).unwrap();
    run(&cluster, "cluster begin-backup").unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("does not have its share"));

    let mount =
        || Ok(fs::remove_dir_all(&store).and_then(|()| fs::rename(cluster.dir().join("disk"), &store)).ok());
    until("the disk to be back", TIMEOUT, mount).unwrap();
    until("the host to be saved", TIMEOUT, || Ok(save_host(&cluster, 0).ok())).unwrap();
}

#[test]
fn whoever_was_shut_out_since_the_backup_stays_out_after_each_restore() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let [stolen, sound] = ["stolen", "sound"]
        .map(|name| block_on(cluster.client().create_token(name, assay_api::Scope::Read)).unwrap());
    run(&cluster, "invitation create liar").unwrap();
    let invitations = |cluster: &Cluster| block_on(cluster.client().invitations()).unwrap();
    let invitation = invitations(&cluster).into_iter().find(|it| it.account == "liar").unwrap().id;
    run(&cluster, "cluster begin-backup").and_then(|_| save_host(&cluster, 0)).unwrap();
    for words in [
        &format!("token revoke {}", stolen.id),
        &format!("invitation revoke {invitation}"),
        "account suspend liar",
    ] {
        run(&cluster, words).unwrap();
    }

    let nodes = ["coordinator-0", "notary-0"];
    for _ in 0..2 {
        nodes.iter().for_each(|node| cluster.kill(node));
        on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
        nodes.iter().for_each(|node| cluster.restart(node).unwrap());
        cluster.await_trusted().unwrap();
        let list = |token| cluster.command(["job", "list"]).env("ASSAY_TOKEN", token).succeed();
        assert!(list(&stolen.token).unwrap_err().to_string().contains("revoked"));
        list(&sound.token).unwrap();
        assert!(invitations(&cluster).iter().any(|it| it.id == invitation && it.revoked));
        assert!(
            block_on(cluster.client().accounts()).unwrap().iter().any(|it| it.name == "liar" && it.suspended)
        );
    }
}
