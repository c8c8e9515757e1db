//! Restores from files of several days, and from damaged ones.

use assay_lab::waiting::block_on;

use super::*;

#[test]
fn a_later_days_file_on_one_host_does_not_undo_a_whole_restore() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 1");
    let deleted = finished_job(&cluster, 1);
    ["sunday", "monday"].iter().for_each(|day| back_up_on(&cluster, 3, day));
    run(&cluster, &format!("job delete {deleted}")).unwrap();
    back_up_on(&cluster, 3, "tuesday");
    (0..3).for_each(|host| stop(&mut cluster, host));
    let name = on_host(&cluster, 0, "restore --whole-grid monday-0.tar").unwrap();
    let restore =
        |host, files| on_host(&cluster, host, &format!("restore --whole-grid --incarnation {name} {files}"));
    restore(1, "sunday-1.tar").unwrap();
    let later = restore(2, "tuesday-2.tar");
    if later.is_err() {
        restore(2, "--retired tuesday-2.tar").unwrap();
    }
    (0..3).for_each(|host| start(&mut cluster, host));
    cluster.await_trusted().unwrap();
    fetch(&cluster, deleted);
    assert!(later.unwrap_err().contains("of a later backup"));
}

fn revoke(cluster: &Cluster, name: &str) {
    let token = block_on(cluster.client().tokens()).unwrap().into_iter().find(|token| token.name == name);
    run(cluster, &format!("token revoke {}", token.unwrap().id)).unwrap();
}

#[test]
fn a_token_stays_revoked_through_the_restore_of_a_ledger_that_does_not_know_it() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    back_up_on(&cluster, 1, "monday");
    let token = crate::storage::token(&cluster, "eve");
    back_up_on(&cluster, 1, "tuesday");
    revoke(&cluster, "eve");
    for day in ["monday", "tuesday"] {
        stop(&mut cluster, 0);
        on_host(&cluster, 0, &format!("restore --whole-grid {day}-0.tar")).unwrap();
        // An operator's order has the list saved before it is answered. The second start reads that list.
        for life in ["first", "second"] {
            start(&mut cluster, 0);
            cluster.await_trusted().unwrap();
            crate::storage::token(&cluster, life);
            revoke(&cluster, life);
        }
    }
    let said = cluster.command(["job", "list"]).env("ASSAY_TOKEN", token).succeed().unwrap_err().to_string();
    assert!(said.contains("revoked"), "{said}");
}

/// Saves a stopped host's ledger as `damaged.tar`, with a snapshot that fails its hash.
fn save_damaged_ledger(cluster: &Cluster) {
    let ledger = &cluster.node("coordinator-0").unwrap().dir;
    let save =
        r#"cp -a "$0" coordinator && seq 100 >coordinator/snapshot && tar -cf damaged.tar coordinator"#;
    Command::new("sh").args(["-c", save]).arg(ledger).current_dir(cluster.dir()).succeed().unwrap();
}

#[test]
fn a_damaged_ledger_replaces_no_grids_only_one() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    stop(&mut cluster, 0);
    save_damaged_ledger(&cluster);
    for name in ["", "--incarnation second"] {
        let said = on_host(&cluster, 0, &format!("restore --whole-grid {name} damaged.tar")).unwrap_err();
        assert!(said.contains("ledger is damaged"), "{said}");
    }
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
}

#[test]
fn one_host_is_restored_without_its_damaged_ledger_and_keeps_its_list_of_revocations() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 0");
    stop(&mut cluster, 0);
    save_damaged_ledger(&cluster);
    let dir = cluster.node("coordinator-0").unwrap().dir.clone();
    let list = r#"{"tokens":[],"invitations":[],"accounts":["eve"]}"#;
    fs::write(dir.join("BARRED"), list).unwrap();
    on_host(&cluster, 0, "restore --this-host damaged.tar").unwrap();
    assert_eq!(fs::read_to_string(dir.join("BARRED")).unwrap(), list);
    assert!(!dir.join("snapshot").exists());
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
}

#[test]
fn a_host_that_has_lost_its_incarnations_name_stays_out_until_it_is_told() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 1");
    let job = finished_job(&cluster, 1);
    back_up(&cluster, 3);
    crate::backups::restore(&mut cluster, 3);
    stop(&mut cluster, 2);
    let dirs = ROLES.map(|role| cluster.node(&format!("{role}-2")).unwrap().dir.clone());
    dirs.iter().for_each(|dir| fs::remove_file(dir.join("INCARNATION")).unwrap());
    start(&mut cluster, 2);
    cluster.await_trusted().unwrap();

    stop(&mut cluster, 2);
    for name in ["INCARNATION", "INCARNATION.spare"] {
        dirs.iter().for_each(|dir| fs::remove_file(dir.join(name)).unwrap());
    }
    start(&mut cluster, 2);
    ["coordinator-2", "notary-2"].iter().for_each(|node| await_status(&cluster, node, "another incarnation"));
    fetch(&cluster, job);
    assert!(has_result(&dirs[1].join("store"), job));

    stop(&mut cluster, 2);
    let name = cluster.node("coordinator-0").unwrap().dir.join("INCARNATION");
    dirs.iter().for_each(|dir| _ = fs::copy(&name, dir.join("INCARNATION")).unwrap());
    start(&mut cluster, 2);
    cluster.await_trusted().unwrap();
}

#[test]
fn a_start_writes_the_spare_of_the_incarnations_name_and_a_lone_host_uses_it() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    back_up(&cluster, 1);
    crate::backups::restore(&mut cluster, 1);
    let dirs = ROLES.map(|role| cluster.node(&format!("{role}-0")).unwrap().dir.clone());
    let faults: [fn(&Path) -> std::io::Result<()>; 2] =
        [|dir| fs::remove_file(dir.join("INCARNATION.spare")), |dir| fs::write(dir.join("INCARNATION"), "")];
    for fault in faults {
        stop(&mut cluster, 0);
        dirs.iter().for_each(|dir| fault(dir).unwrap());
        start(&mut cluster, 0);
        cluster.await_trusted().unwrap();
        for file in
            dirs.iter().flat_map(|dir| ["INCARNATION", "INCARNATION.spare"].map(|name| dir.join(name)))
        {
            assert_eq!(fs::read_to_string(file).unwrap(), "second\nsecond\n");
        }
    }
}

#[test]
fn a_restore_replaces_no_store_in_which_another_notary_is_at_work() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 0");
    back_up(&cluster, 3);
    stop(&mut cluster, 0);
    let [own, others] = [0, 1].map(|host| cluster.node(&format!("notary-{host}")).unwrap().dir.join("store"));
    fs::remove_dir_all(&own).and_then(|()| std::os::unix::fs::symlink(others, own)).unwrap();
    let said = on_host(&cluster, 0, "restore --this-host host-0.tar").unwrap_err();
    assert!(said.contains("another notary keeps its store"), "{said}");
}

#[test]
fn other_files_on_a_stores_disk_are_neither_saved_nor_restored() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    stop(&mut cluster, 0);
    let [ledger, notary] = ROLES.map(|role| cluster.node(&format!("{role}-0")).unwrap().dir.clone());
    let dir = cluster.dir().to_owned();
    let sh = |line| {
        Command::new("sh").args(["-ec", line]).args([&ledger, &notary]).current_dir(&dir).succeed().unwrap()
    };
    sh(r#"mv "$1/store" disk; ln -s "$PWD/disk" "$1/store"; mkdir disk/lab; echo monday >disk/lab/notes"#);
    sh(r#"ln -s "$0" coordinator; ln -s "$1" notary; tar -hcf cold.tar coordinator notary"#);
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
    back_up(&cluster, 1);
    stop(&mut cluster, 0);
    sh("echo tuesday >disk/lab/notes");
    on_host(&cluster, 0, "restore --whole-grid cold.tar").unwrap();
    assert_eq!(sh("cat disk/lab/notes"), "tuesday\n");
    assert!(!sh("tar -tf host-0.tar").contains("notes"));
}

#[test]
fn a_host_is_not_restored_alone_while_the_new_ones_of_its_settings_lack_the_ledger() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    back_up(&cluster, 1);
    stop(&mut cluster, 0);
    cluster.change(&assay_lab::GridChange::Add { coordinators: 2, notaries: 2 }).unwrap();
    let said = on_host(&cluster, 0, "restore --this-host host-0.tar").unwrap_err();
    assert!(said.contains("may be the grid's only one"), "{said}");
}

#[test]
fn the_backup_of_a_coordinator_that_has_lost_its_stamp_can_be_restored() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let stamp = cluster.node("coordinator-0").unwrap().dir.join("FORMAT");
    let newest = assay_protocol::stamp::encode(assay_protocol::FORMATS.newest);
    until("its last stamp", TIMEOUT, || Ok((fs::read_to_string(&stamp)? == newest).then_some(()))).unwrap();
    fs::remove_file(stamp).unwrap();
    back_up(&cluster, 1);
    crate::backups::restore(&mut cluster, 1);
}

#[test]
fn a_restore_keeps_a_result_private_and_an_old_list_undoes_no_publication_or_pardon() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 1");
    let [private, public] = [1, 2].map(|seed| finished_job(&cluster, seed));
    let order =
        |cluster: &Cluster, lines: String| lines.split("; ").for_each(|it| _ = run(cluster, it).unwrap());
    order(&cluster, format!("job publish {private}; job publish {public}; invitation create eve"));
    back_up(&cluster, 3);
    order(&cluster, format!("job unpublish {private}; job unpublish {public}; account suspend eve"));
    let dirs = [0, 1, 2].map(|host| cluster.node(&format!("coordinator-{host}")).unwrap().dir.clone());
    let is_listed = || Ok(fs::read_to_string(dirs[2].join("BARRED"))?.contains("eve").then_some(()));
    until("the list to have it", TIMEOUT, is_listed).unwrap();
    stop(&mut cluster, 2);
    order(&cluster, format!("job list; job publish {public}; account pardon eve"));

    (0..2).for_each(|host| stop(&mut cluster, host));
    for host in 0..3 {
        on_host(&cluster, host, &format!("restore --whole-grid --incarnation second host-{host}.tar"))
            .unwrap();
    }
    (0..3).for_each(|host| start(&mut cluster, host));
    cluster.await_trusted().unwrap();
    let are_logged = || Ok(dirs.iter().all(|dir| !dir.join("BARRED.before-restore").exists()).then_some(()));
    until("every list to be logged", TIMEOUT, are_logged).unwrap();
    let page = |job| block_on(reqwest::get(format!("{}/v1/public/results/{job}", cluster.manifest().api[0])));
    let accounts = block_on(cluster.client().accounts()).unwrap();
    let is_suspended = accounts.iter().find(|account| account.name == "eve").unwrap().suspended;
    assert_eq!(
        ([private, public].map(|job| page(job).unwrap().status().as_u16()), is_suspended),
        ([404, 200], false)
    );
}

#[test]
fn after_a_restore_that_no_list_survives_nothing_is_public_until_it_is_published_again() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let jobs @ [private, public] = [1, 2].map(|seed| finished_job(&cluster, seed));
    jobs.iter().for_each(|job| _ = run(&cluster, &format!("job publish {job} --title Cited")).unwrap());
    back_up(&cluster, 1);
    run(&cluster, &format!("job unpublish {private}")).unwrap();
    crate::backups::restore(&mut cluster, 1);
    run(&cluster, "cluster confirm").unwrap();
    let url = format!("{}/v1/public/results", cluster.manifest().api[0]);
    let pages = || jobs.map(|job| block_on(reqwest::get(format!("{url}/{job}"))).unwrap().status().as_u16());
    assert_eq!(pages(), [404, 404]);
    run(&cluster, &format!("job publish {public}")).unwrap();
    assert_eq!(pages(), [404, 200]);
    let page = block_on(async { reqwest::get(format!("{url}/{public}")).await?.text().await });
    assert!(page.unwrap().contains("Cited"));
}

#[test]
fn a_restored_study_has_its_signed_version_and_is_private_until_that_is_published_again() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let sheet = cluster.dir().join("sheet.csv");
    fs::write(&sheet, format!("sample,file\nann,{}\n", reads.file.display())).unwrap();
    run(&cluster, &format!("job submit --wait --name march --samples {}", sheet.display())).unwrap();
    let page = run(&cluster, "study publish march --title Cited").unwrap();
    let url = page.trim().replace("/studies/", "/v1/public/studies/");
    let get = || block_on(async { reqwest::get(&url).await?.error_for_status()?.text().await }).ok();
    let checksum = |page: String| {
        serde_json::from_str::<assay_api::PublicStudy>(&page).map(|it| (it.checksum, it.page.title))
    };
    let before = checksum(get().unwrap()).unwrap();
    back_up(&cluster, 1);
    run(&cluster, "study unpublish march").unwrap();
    crate::backups::restore(&mut cluster, 1);
    run(&cluster, "cluster confirm").unwrap();
    assert_eq!(get(), None);
    assert!(run(&cluster, "study publish march").unwrap_err().to_string().contains("march@1"));
    run(&cluster, "study publish march@1").unwrap();
    assert_eq!(checksum(get().unwrap()).unwrap(), before);
}

#[test]
fn the_only_list_left_makes_nothing_public_since_its_host_may_have_missed_a_withdrawal() {
    let mut cluster = cluster("--coordinators 3 --notaries 3 --workers 1");
    let job = finished_job(&cluster, 1);
    run(&cluster, &format!("job publish {job}")).unwrap();
    back_up(&cluster, 3);
    // So the old list is ahead of the backup.
    run(&cluster, &format!("job publish {job} --title Cited")).unwrap();
    let dirs = [0, 1, 2].map(|host| cluster.node(&format!("coordinator-{host}")).unwrap().dir.clone());
    let list = || fs::read_to_string(dirs[2].join("BARRED"));
    until("the list", TIMEOUT, || Ok(list()?.contains(r#""admissions":2"#).then_some(()))).unwrap();
    stop(&mut cluster, 2);
    run(&cluster, "job list").and_then(|_| run(&cluster, &format!("job unpublish {job}"))).unwrap();

    for (host, dir) in dirs[..2].iter().enumerate() {
        stop(&mut cluster, host);
        assert!(fs::read_to_string(dir.join("BARRED")).unwrap().contains(r#""is_barred":true"#));
        cluster.destroy(&format!("coordinator-{host}")).unwrap();
    }
    for host in 0..3 {
        on_host(&cluster, host, &format!("restore --whole-grid --incarnation second host-{host}.tar"))
            .unwrap();
    }
    (0..3).for_each(|host| start(&mut cluster, host));
    let are_logged = || Ok(dirs.iter().all(|dir| !dir.join("BARRED.before-restore").exists()).then_some(()));
    until("every list to be logged", TIMEOUT, are_logged).unwrap();
    cluster.await_trusted().unwrap();
    let url = format!("{}/v1/public/results/{job}", cluster.manifest().api[0]);
    let page = || block_on(reqwest::get(&url)).unwrap().status().as_u16();
    assert_eq!(page(), 404);
    run(&cluster, &format!("job publish {job}")).unwrap();
    assert_eq!(page(), 200);
}
