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

fn read_all(endpoint: &str) -> std::io::Result<usize> {
    let (bucket, mut objects) = (bucket(endpoint), 0);
    let count = move || {
        let read = bucket.read_all(|_, _, _| {
            objects += 1;
            Ok(())
        });
        read.map(|()| objects)
    };
    block_on(async { tokio::task::spawn_blocking(count).await.unwrap() })
}

/// Stops the only notary and names the bucket in its settings. Returns its folder.
fn name_bucket(cluster: &mut Cluster, endpoint: &str) -> PathBuf {
    cluster.kill("notary-0");
    let config = cluster.dir().join("config/notary-0.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(endpoint)).unwrap();
    cluster.node("notary-0").unwrap().dir.clone()
}

fn start(cluster: &mut Cluster) {
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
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
fn nothing_is_missing_or_backed_up_while_another_notary_takes_a_store_in() {
    let ((_s3, endpoint), other) = (serve(), SecretKey::from_bytes([2; 32]).id());
    let (store, key) = (block_on(open(&endpoint)), Kind::Input.key(JOB, part().name().hash));
    let taker = block_on(Store::in_bucket(&bucket(&endpoint), other)).unwrap();
    block_on(taker.begin_taking_in()).unwrap();
    block_on(store.end_taking_in(&[other])).unwrap();
    assert!(matches!(block_on(store.load(key)), Err(Error::Unavailable(_))));
    assert!(read_all(&endpoint).unwrap_err().to_string().contains("has not finished"));
    block_on(taker.end_taking_in(&[other])).unwrap();
    assert_eq!(block_on(store.load(key)), Err(Error::Missing(key)));
    read_all(&endpoint).unwrap();
}

#[test]
fn a_running_job_is_called_lost_only_once_nobody_takes_a_store_in() {
    let ((s3, endpoint), mut cluster) = (serve(), cluster("--coordinators 1 --notaries 1 --workers 0"));
    let dir = name_bucket(&mut cluster, &endpoint);
    start(&mut cluster);
    Reads::new("100K", 1).submit(&cluster, "--mappers 4");
    cluster.kill("notary-0");
    // The notary's own mark stays, since the bucket is too full for it to finish.
    store_with_a_part(&dir.join("incoming/bucket"));
    let id = assay_notary::Config::read(&cluster.dir().join("config/notary-0.toml")).unwrap().key.id();
    {
        let mut s3 = s3.lock().unwrap();
        s3.objects.retain(|name, _| !name.contains('/'));
        s3.objects.insert(format!("taking-in/{id}"), Bytes::new());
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
    save_host(&cluster, 0).unwrap();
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
