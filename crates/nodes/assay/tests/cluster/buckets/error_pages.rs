//! A proxy's page with status 200 passes for no listing, no object and no write.

use assay_store::inventory;

use super::*;
use crate::backups::on_host;

pub const PAGE: &str = "<html><body>Down for maintenance</body></html>";

#[test]
fn a_page_is_no_empty_listing() {
    let (s3, endpoint) = serve();
    block_on(open(&endpoint));
    s3.lock().unwrap().gets_page = Some(|verb, prefix| verb == "LIST" && prefix.is_empty());
    assert!(incoming::read_all(&endpoint).unwrap_err().to_string().contains("a page that is none"));
}

#[test]
fn a_page_is_no_damaged_object_even_if_it_is_as_long() {
    let (s3, endpoint) = serve();
    let store = block_on(open(&endpoint));
    let cases: [(usize, RequestFilter); 3] = [
        (1000, |_, _| true),
        (1000, |verb, key| verb == "GET" && key.contains("input")),
        (PAGE.len(), |verb, _| verb != "LIST"),
    ];
    for (bytes, gets_page) in cases {
        let part = Piece::from_bytes(vec![1; bytes]);
        let key = Kind::Input.key(JOB, part.name().hash);
        block_on(store.save(JOB, Kind::Input, &part)).unwrap();
        s3.lock().unwrap().gets_page = Some(gets_page);
        let read = block_on(store.load(key));
        assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");

        s3.lock().unwrap().gets_page = None;
        s3.lock().unwrap().objects.insert(key.to_string(), PAGE.into());
        assert_eq!(block_on(store.load(key)), Err(Error::Corrupt(key)));
    }
}

#[test]
fn an_object_that_is_listed_is_missing_only_at_the_buckets_own_word() {
    let ((s3, endpoint), part) = (serve(), Piece::from_bytes(vec![1; 1000]));
    let store = block_on(open(&endpoint));
    block_on(store.save(JOB, Kind::Input, &part)).unwrap();
    s3.lock().unwrap().false_404s = u32::MAX;
    let key = Kind::Input.key(JOB, part.name().hash);
    let read = block_on(store.load(key));
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
    s3.lock().unwrap().has_only_its_index = true;
    assert_eq!(block_on(store.load(key)), Err(Error::Missing(key)));
}

#[test]
fn no_page_is_saved_as_a_stamp_or_a_finalization_record() {
    let (s3, endpoint) = serve();
    block_on(open(&endpoint));
    s3.lock().unwrap().objects.insert(format!("{JOB}/finalized/record"), "record".into());
    let cases: [RequestFilter; 2] = [
        |verb, key| verb == "GET" && key == stamp::FILE_NAME,
        |verb, key| verb == "GET" && key.ends_with("record"),
    ];
    for gets_page in cases {
        s3.lock().unwrap().gets_page = Some(gets_page);
        assert!(incoming::read_all(&endpoint).unwrap_err().to_string().contains("not the bucket's own"));
    }
}

#[test]
fn a_page_is_no_damaged_stamp() {
    let (s3, endpoint) = serve();
    let (store, later) = (block_on(open(&endpoint)), stamp::encode(99));
    s3.lock().unwrap().objects.insert(stamp::FILE_NAME.into(), later.clone().into());
    s3.lock().unwrap().gets_page = Some(|verb, _| verb == "GET");
    block_on(store.check_format()).unwrap_err();
    assert_eq!(s3.lock().unwrap().objects[stamp::FILE_NAME], later);
}

#[test]
fn a_results_listing_and_a_move_to_the_bucket_are_read_back() {
    let ((s3, endpoint), piece) = (serve(), Piece::from_bytes(vec![1; 1000]));
    let (store, disk) = (block_on(open(&endpoint)), tempfile::tempdir().unwrap());
    block_on(async {
        let on_disk = Store::on_disks(disk.path(), &SecretKey::from_bytes([1; 32]), &[]).unwrap();
        on_disk.check_format().await.unwrap();
        on_disk.save(JOB, Kind::Result, &piece).await.unwrap();
    });
    assert_eq!(inventory(disk.path()).len(), 1);
    s3.lock().unwrap().gets_page = Some(|verb, _| verb == "PUT");
    block_on(store.take_in(disk.path())).unwrap_err();
    assert!(matches!(block_on(store.save_listing(JOB, &piece)), Err(Error::Unavailable(_))));

    s3.lock().unwrap().gets_page = None;
    assert_eq!(block_on(store.take_in(disk.path())).unwrap(), 0);
}

#[test]
fn a_backup_has_what_its_own_ledger_needs_whatever_the_bucket_lists() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let ((s3, endpoint), config) = (serve(), cluster.dir().join("config/notary-0.toml"));
    cluster.kill("notary-0");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &store_settings(&endpoint)).unwrap();
    cluster.restart("notary-0").and_then(|()| cluster.await_trusted()).unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    run(&cluster, "cluster begin-backup").unwrap();
    // Only the backup's ledger has it from now on.
    run(&cluster, &format!("job delete {job}")).unwrap();

    let objects = s3.lock().unwrap().objects.clone();
    s3.lock().unwrap().objects.retain(|name, _| !name.contains("/result/"));
    assert!(save_host(&cluster, 0).unwrap_err().contains("cannot save the bucket"));
    // What such a failure has written to a pipe is no backup either.
    let mut piped = crate::assay().command(["backup-host", "-"]);
    piped
        .args(["--coordinator=config/coordinator-0.toml", "--notary=config/notary-0.toml"])
        .current_dir(cluster.dir());
    fs::write(cluster.dir().join("failed.tar"), piped.output().unwrap().stdout).unwrap();

    s3.lock().unwrap().objects = objects;
    s3.lock().unwrap().lists_nothing = true;
    save_host(&cluster, 0).unwrap();
    ["coordinator-0", "notary-0"].into_iter().for_each(|node| cluster.kill(node));
    *s3.lock().unwrap() = Contents::default();
    assert!(on_host(&cluster, 0, "restore --whole-grid failed.tar").unwrap_err().contains("cut short"));
    on_host(&cluster, 0, "restore --whole-grid host-0.tar").unwrap();
    ["coordinator-0", "notary-0"].into_iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.await_trusted().unwrap();
    fetch(&cluster, job);
}
