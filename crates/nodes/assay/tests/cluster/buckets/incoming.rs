//! Nothing is lost, or called lost, while a store is copied out of a bucket or into one.

use std::path::{Path, PathBuf};

use assay_lab::Cluster;

use super::*;

fn part() -> Piece {
    Piece::from_bytes(vec![1; 100])
}

fn store_with_a_part(dir: &Path) {
    block_on(async {
        let store = Store::on_disks(dir, &SecretKey::from_bytes([1; 32]), &[]).unwrap();
        store.check_format().await.unwrap();
        store.save(JOB, Kind::Input, &part()).await.unwrap();
    });
}

pub fn read_all(endpoint: &str) -> std::io::Result<usize> {
    let (bucket, mut objects) = (bucket(endpoint), 0);
    let count = move || {
        let read = bucket.read_all(&Default::default(), |_, _, contents| {
            objects += 1;
            std::io::copy(contents, &mut std::io::sink()).map(drop)
        });
        read.map(|()| objects)
    };
    block_on(async { tokio::task::spawn_blocking(count).await.unwrap() })
}

/// Stops the only notary and names the bucket in its settings. Returns its folder.
pub fn name_bucket(cluster: &mut Cluster, endpoint: &str) -> PathBuf {
    cluster.kill("notary-0");
    let config = cluster.dir().join("config/notary-0.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(endpoint)).unwrap();
    cluster.node("notary-0").unwrap().dir.clone()
}

fn start(cluster: &mut Cluster) {
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
}

#[test]
fn a_backup_gives_the_buckets_objects_to_the_owner_of_the_notarys_folder() {
    let (mut cluster, endpoint) = (cluster("--coordinators 1 --notaries 1 --workers 0"), serve().1);
    let dir = name_bucket(&mut cluster, &endpoint);
    start(&mut cluster);
    // Only root may, and only root needs to.
    std::os::unix::fs::chown(dir, Some(10001), Some(10001)).ok();
    run(&cluster, "cluster begin-backup").and_then(|_| save_host(&cluster, 0)).unwrap();
    let mut list = std::process::Command::new("tar");
    let listed =
        list.args(["--numeric-owner", "-tvf"]).arg(cluster.dir().join("host-0.tar")).output().unwrap();
    let listed = String::from_utf8(listed.stdout).unwrap();
    let owner = |name| {
        listed.lines().find(|line| line.trim_end_matches('/').ends_with(name)).unwrap().split(' ').nth(1)
    };
    assert_eq!([" notary/incoming", "/bucket/FORMAT"].map(owner), [owner(" notary"); 2]);
}

#[test]
fn a_backup_skips_no_object_for_a_404() {
    let (s3, endpoint) = serve();
    block_on(block_on(open(&endpoint)).save(JOB, Kind::Input, &part())).unwrap();
    s3.lock().unwrap().false_404s = 1;
    assert_eq!(read_all(&endpoint).unwrap(), 2);
    s3.lock().unwrap().false_404s = u32::MAX;
    read_all(&endpoint).unwrap_err();
}

#[test]
fn a_store_that_is_taken_in_mends_a_damaged_object() {
    let ((s3, endpoint), dir) = (serve(), tempfile::tempdir().unwrap());
    store_with_a_part(dir.path());
    block_on(block_on(open(&endpoint)).save(JOB, Kind::Input, &part())).unwrap();
    for (_, bytes) in s3.lock().unwrap().objects.iter_mut().filter(|(name, _)| name.contains('/')) {
        *bytes = vec![2; 100].into();
    }
    let store = block_on(open(&endpoint));
    assert_eq!(block_on(store.take_in(dir.path())).unwrap(), 0);
    block_on(store.load(Kind::Input.key(JOB, part().name().hash))).unwrap();
}

#[test]
fn a_store_whose_pack_cannot_be_read_is_not_called_whole() {
    let ((_s3, endpoint), dir) = (serve(), tempfile::tempdir().unwrap());
    store_with_a_part(dir.path());
    // It opens, and every read of it fails.
    let pack = dir.path().join(format!("{JOB}/result/pack"));
    fs::create_dir_all(pack.join("anything")).unwrap();
    assert_eq!(block_on(block_on(open(&endpoint)).take_in(dir.path())).unwrap(), 1);
}

#[test]
fn nothing_is_missing_from_a_bucket_after_a_read_error_in_the_store_that_moved_into_it() {
    let ((_s3, endpoint), dir) = (serve(), tempfile::tempdir().unwrap());
    store_with_a_part(dir.path());
    fs::create_dir_all(dir.path().join(format!("{JOB}/result/pack/anything"))).unwrap();
    let store = block_on(open(&endpoint));
    block_on(store.take_in(dir.path())).unwrap();
    let loaded = block_on(store.load(Kind::Result.key(JOB, part().name().hash)));
    assert!(matches!(loaded, Err(Error::Unavailable(_))), "{loaded:?}");
}

#[test]
fn nothing_is_missing_while_another_notary_may_have_a_store_to_take_in() {
    let ((_s3, endpoint), [ours, other]) = (serve(), [1, 2].map(|it| SecretKey::from_bytes([it; 32])));
    let (store, key) = (block_on(open(&endpoint)), Kind::Input.key(JOB, part().name().hash));
    assert_eq!(block_on(store.load(key)), Err(Error::Missing(key)));
    let peer = assay_protocol::Peer::open(other.id(), Vec::new());
    let absent = assay_protocol::Member { name: "other".into(), peer, url: String::new() };
    let loaded = block_on(async { store.shared_with(&ours, &[absent]).load(key).await });
    assert!(matches!(loaded, Err(Error::Unavailable(_))));
}

#[test]
fn a_running_job_is_called_lost_only_once_nobody_takes_a_store_in() {
    let ((s3, endpoint), mut cluster) = (serve(), cluster("--coordinators 1 --notaries 1 --workers 0"));
    let dir = name_bucket(&mut cluster, &endpoint);
    start(&mut cluster);
    Reads::new("100K", 1).submit(&cluster, "--mappers 4");
    cluster.kill("notary-0");
    // The bucket is too full for the notary to finish.
    store_with_a_part(&dir.join("incoming/bucket"));
    {
        let mut s3 = s3.lock().unwrap();
        s3.objects.retain(|name, _| !name.contains('/'));
        s3.is_full = true;
    }
    let await_status = |cluster: &Cluster, text: &str| {
        let status = || run(cluster, "cluster status").unwrap_or_else(|status| status);
        until(text, TIMEOUT, || Ok(Some(status()).filter(|it| it.contains(text)))).unwrap()
    };
    cluster.restart("notary-0").unwrap();
    assert!(!await_status(&cluster, "has not finished copying").contains("DATA IS LOST"));
    cluster.kill("notary-0");
    s3.lock().unwrap().is_full = false;
    cluster.restart("notary-0").unwrap();
    await_status(&cluster, "DATA IS LOST");
}

#[test]
fn a_notary_with_a_bucket_takes_in_the_store_that_is_on_its_disk() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    let dir = name_bucket(&mut cluster, &serve().1);
    start(&mut cluster);
    fetch(&cluster, job);
    assert!(!dir.join("store").exists());
}

#[test]
fn a_notary_starts_on_a_full_bucket_and_is_not_saved_until_it_has_taken_everything_in() {
    let ((s3, endpoint), mut cluster) = (serve(), cluster("--coordinators 1 --notaries 1 --workers 0"));
    let dir = name_bucket(&mut cluster, &endpoint);
    store_with_a_part(&dir.join("incoming/bucket"));
    block_on(open(&endpoint));
    s3.lock().unwrap().is_full = true;
    start(&mut cluster);
    run(&cluster, "cluster begin-backup").unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("has not taken in"));
    cluster.kill("notary-0");
    s3.lock().unwrap().is_full = false;
    start(&mut cluster);
    assert!(save_host(&cluster, 0).unwrap_err().contains("no backup is under way"));
    run(&cluster, "cluster begin-backup").and_then(|_| save_host(&cluster, 0)).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_store_is_taken_in_from_another_disk() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    store_with_a_part(&disk.path().join("retired"));
    cluster.kill("notary-0");
    fs::create_dir(disk.path().join("lost+found")).unwrap();
    std::os::unix::fs::symlink(disk.path(), cluster.node("notary-0").unwrap().dir.join("incoming")).unwrap();
    start(&mut cluster);
    assert_eq!(fs::read_dir(disk.path()).unwrap().count(), 1);
}

#[test]
fn a_store_that_the_grid_has_left_is_not_saved() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    run(&cluster, "cluster begin-backup").unwrap();
    cluster.kill("coordinator-0");
    let config = cluster.dir().join("config/coordinator-0.toml");
    fs::write(&config, format!("store_moves = 1\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    cluster.restart("coordinator-0").unwrap();
    let status = || run(&cluster, "cluster status").unwrap_or_else(|status| status);
    until("the withdrawal", TIMEOUT, || Ok(status().contains("has left").then_some(()))).unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("has left the store"));
}

/// Two hosts. A result is on the second one's disk alone, and only the first has been started on the bucket.
fn half_moved_grid(endpoint: &str) -> (Cluster, JobId) {
    let (mut cluster, reads) = (cluster("--coordinators 3 --notaries 2 --workers 1"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    cluster.kill("notary-1");
    fs::remove_dir_all(name_bucket(&mut cluster, endpoint).join("store")).unwrap();
    let config = cluster.dir().join("config/notary-1.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(endpoint)).unwrap();
    cluster.restart("notary-0").unwrap();
    (cluster, job)
}

fn await_no_loss_for(cluster: &Cluster, reason: &str) {
    let says_why = || {
        let status = run(cluster, "cluster status").unwrap_or_else(|status| status);
        assert!(!status.contains("DATA IS LOST"), "{status}");
        Ok(status.contains(reason).then_some(()))
    };
    until(reason, TIMEOUT, says_why).unwrap();
}

#[test]
fn nothing_is_called_lost_that_an_absent_notary_or_one_with_no_room_may_have() {
    let (s3, endpoint) = serve();
    let (mut cluster, job) = half_moved_grid(&endpoint);
    await_no_loss_for(&cluster, "notary-1 may have more");
    s3.lock().unwrap().is_full = true;
    cluster.restart("notary-1").unwrap();
    await_no_loss_for(&cluster, "notary-1 has not finished copying");

    cluster.kill("notary-1");
    s3.lock().unwrap().is_full = false;
    cluster.restart("notary-1").and_then(|()| cluster.await_trusted()).unwrap();
    fetch(&cluster, job);
    for notary in ["notary-0", "notary-1"] {
        assert!(!fs::read_to_string(cluster.log(notary)).unwrap().contains("DATA IS LOST"));
    }

    // Once both have answered, a loss is reported.
    s3.lock().unwrap().objects.retain(|name, _| !name.contains('/'));
    cluster.kill("notary-0");
    cluster.restart("notary-0").unwrap();
    let lost = || Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.lost_jobs > 0));
    until("the loss", TIMEOUT, lost).unwrap();
}

#[test]
fn a_backup_that_began_before_a_store_was_taken_in_is_never_complete() {
    let (mut cluster, job) = half_moved_grid(&serve().1);
    run(&cluster, "cluster begin-backup").unwrap();
    assert!(save_host(&cluster, 0).unwrap_err().contains("cannot save the bucket"));
    crate::backups::on_host(&cluster, 0, "backup-host --bucket-is-copied host-0.tar").unwrap();
    assert!(save_host(&cluster, 1).unwrap_err().contains("has not taken in"));
    cluster.restart("notary-1").and_then(|()| cluster.await_trusted()).unwrap();
    save_host(&cluster, 1).unwrap_err();
    run(&cluster, "cluster end-backup").unwrap_err();

    fs::remove_file(cluster.dir().join("host-0.tar")).unwrap();
    run(&cluster, "cluster begin-backup").unwrap();
    (0..2).for_each(|host| _ = save_host(&cluster, host).unwrap());
    assert!(run(&cluster, "cluster end-backup").unwrap().contains("is complete"));
    let archive = fs::read(cluster.dir().join("host-0.tar")).unwrap();
    assert!(String::from_utf8_lossy(&archive).contains(&format!("{job}/result/")));
}

#[test]
fn a_linked_store_that_moves_to_a_bucket_is_emptied_and_nothing_else_on_its_disk() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    let dir = name_bucket(&mut cluster, &serve().1);
    let [disk, backup] = ["disk", "backup"].map(|name| cluster.dir().join(name));
    fs::rename(dir.join("store"), &disk).unwrap();
    fs::create_dir(disk.join("2024")).and_then(|()| fs::write(disk.join("2024/notes"), "mine")).unwrap();
    store_with_a_part(&backup);
    fs::create_dir(dir.join("incoming")).unwrap();
    for (target, link) in [(&disk, "store"), (&backup, "incoming/backup")] {
        std::os::unix::fs::symlink(target, dir.join(link)).unwrap();
    }
    start(&mut cluster);
    fetch(&cluster, job);
    let left: Vec<_> = fs::read_dir(&disk).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(left, ["2024"]);
    assert!(backup.join(JOB.to_string()).exists());
    run(&cluster, "cluster begin-backup").and_then(|_| save_host(&cluster, 0)).unwrap();
}

#[test]
fn a_store_in_which_another_notary_is_at_work_does_not_move_to_a_bucket() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let store = name_bucket(&mut cluster, &serve().1).join("store");
    store_with_a_part(&store);
    let other_notarys = fs::File::open(store.join(assay_store::LOCK_FILE)).unwrap();
    other_notarys.lock().unwrap();
    let said = cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).map(drop).unwrap_err();
    let log = fs::read_to_string(cluster.log("notary-0")).unwrap();
    assert!(log.contains("another notary keeps its store"), "{said}");
    assert!(store.join(JOB.to_string()).exists());
}

#[test]
fn a_backup_does_not_save_a_damaged_object_of_the_bucket() {
    let (s3, endpoint) = serve();
    block_on(block_on(open(&endpoint)).save(JOB, Kind::Input, &part())).unwrap();
    for (_, bytes) in s3.lock().unwrap().objects.iter_mut().filter(|(name, _)| name.contains('/')) {
        *bytes = vec![2; 100].into();
    }
    assert!(read_all(&endpoint).unwrap_err().to_string().contains("does not match"));
}

#[test]
fn a_copy_that_is_meant_for_the_disks_outlasts_a_start_on_the_old_settings() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let config = cluster.dir().join("config/notary-0.toml");
    let on_disks = fs::read(&config).unwrap();
    let dir = name_bucket(&mut cluster, &serve().1);
    store_with_a_part(&dir.join("incoming/to-disks"));
    start(&mut cluster);
    cluster.kill("notary-0");
    fs::write(config, on_disks).unwrap();
    start(&mut cluster);
    assert_eq!(assay_store::inventory(&dir.join("store")).len(), 1);
}

#[test]
fn a_slow_confirmation_is_announced_and_calls_no_part_lost_that_was_sent_again() {
    let ((s3, endpoint), mut cluster) = (serve(), cluster("--coordinators 1 --notaries 1 --workers 0"));
    name_bucket(&mut cluster, &endpoint);
    start(&mut cluster);
    let (reads, id) = (Reads::new("100K", 1), run(&cluster, "job open --sources 1").unwrap());
    let add = format!("job add {} --source 0 {}", id.trim(), reads.file.display());
    run(&cluster, &add).unwrap();
    let close = || cluster.command(["job", "close", id.trim()]).output().unwrap();
    s3.lock().unwrap().fails_input_slowly = true;
    let refused = close();
    assert!(!refused.status.success());
    s3.lock().unwrap().fails_input_slowly = false;
    run(&cluster, &add).unwrap();
    assert!(close().status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("Still waiting"), "{refused:?}");
}

#[test]
fn a_job_that_is_put_back_into_the_bucket_is_no_longer_called_lost() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let (s3, endpoint) = serve();
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4"));
    name_bucket(&mut cluster, &endpoint);
    start(&mut cluster);
    cluster.kill("notary-0");
    let whole = s3.lock().unwrap().objects.clone();
    s3.lock().unwrap().objects.retain(|name, _| !name.contains('/'));
    start(&mut cluster);
    let lost_jobs =
        |count| Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.lost_jobs == count));
    until("the loss", TIMEOUT, || lost_jobs(1)).unwrap();
    // Past the second round of repair. The third comes 64 s after it.
    std::thread::sleep(Duration::from_secs(10));
    s3.lock().unwrap().objects = whole;
    until("the job's return", Duration::from_secs(50), || lost_jobs(0)).unwrap();
}

#[test]
fn a_restore_mends_a_bucket_that_has_lost_its_stamp_and_its_grids_name() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let ((s3, endpoint), config) = (serve(), cluster.dir().join("config/notary-0.toml"));
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(&endpoint)).unwrap();
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    run(&cluster, "cluster begin-backup").unwrap();
    until("the bucket to be migrated", TIMEOUT, || Ok(save_host(&cluster, 0).ok())).unwrap();
    cluster.kill("notary-0");
    s3.lock().unwrap().objects.retain(|name, _| name.contains('/'));
    restore(&mut cluster, 1);
    fetch(&cluster, job);
}
