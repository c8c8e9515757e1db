//! Nothing is called safe while it is lost, or on a disk that does not work.

use std::{fs, time::Duration};

use assay_api::{SampleState, StoreHealth};
use assay_lab::{
    Cluster, Metrics,
    waiting::{block_on, until},
};
use assay_store::{Kind, inventory};

use crate::{Reads, backups::run, cluster, fetch, files_in, withdrawals::add_samples};

const TIMEOUT: Duration = Duration::from_secs(180);

fn await_store(cluster: &Cluster, what: &str, holds: impl Fn(&StoreHealth) -> bool) -> StoreHealth {
    until(what, TIMEOUT, || Ok(block_on(cluster.client().cluster())?.store.filter(&holds))).unwrap()
}

fn gauge(cluster: &Cluster, name: &str) -> f64 {
    Metrics::scrape(&cluster.roster().notaries[0].url).unwrap().get(&format!("assay_notary_{name}")).unwrap()
}

#[test]
fn a_lost_sample_is_not_counted_its_deleted_reads_go_and_the_advised_job_mends_it() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("2M", 1));
    let sample = add_samples(&cluster, &[("ann", &reads)]).unwrap().samples.remove(0);
    let (job, store) = (sample.job.unwrap(), cluster.node("notary-0").unwrap().dir.join("store"));
    let folder = store.join(job.to_string());
    until("its record", TIMEOUT, || Ok(files_in(&folder.join("finalized")).pop())).unwrap();
    cluster.kill("notary-0");
    let files = files_in(&folder.join("result")).into_iter().filter(|file| !file.ends_with("pack"));
    fs::remove_file(files.max_by_key(|file| file.metadata().unwrap().len()).unwrap()).unwrap();
    cluster.restart("notary-0").unwrap();

    let is_known = || Ok(cluster.status(job)?.activity.data_lost.then_some(()));
    until("the loss", TIMEOUT, is_known).unwrap();
    until("the notary", TIMEOUT, || Ok((gauge(&cluster, "ready") == 1.0).then_some(()))).unwrap();
    assert!(!await_store(&cluster, "its disk's reading", |it| it.unread_disks == 0).all_copies);
    assert_eq!(gauge(&cluster, "all_copies"), 0.0);
    let study = block_on(cluster.client().study("march")).unwrap();
    assert_eq!((study.summary.counted, study.samples[0].state), (0, SampleState::Lacking));
    assert_eq!(block_on(cluster.client().studies()).unwrap(), [study.summary]);
    for command in ["study wait march", "study publish march", &format!("job publish {job}")] {
        assert!(run(&cluster, command).unwrap_err().contains("IS LOST"), "{command}");
    }

    run(&cluster, &format!("dataset delete {}", sample.dataset.unwrap())).unwrap();
    let are_gone = || Ok(inventory(&store).into_iter().all(|key| key.kind != Kind::Input).then_some(()));
    until("its reads to go", TIMEOUT, are_gone).unwrap();

    // Another fleet would divide the work in another way.
    cluster.add_workers(&[None, None]).unwrap();
    let widths = study.samples[0].reason.as_ref().unwrap().split('`').nth(1).unwrap();
    reads.expect_result(&cluster, reads.submit(&cluster, widths));
    await_store(&cluster, "the mending", |store| store.all_copies);
    until("the study", TIMEOUT, || Ok(run(&cluster, "study wait march").ok())).unwrap();
    fetch(&cluster, job);
}

#[test]
fn a_sheet_keeps_a_samples_lost_reads_again() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = add_samples(&cluster, &[("ann", &reads)]).unwrap().samples[0].job.unwrap();
    cluster.kill("notary-0");
    fs::remove_dir_all(cluster.node("notary-0").unwrap().dir.join(format!("store/{job}/input"))).unwrap();
    cluster.restart("notary-0").unwrap();
    until("the loss", TIMEOUT, || Ok(cluster.status(job)?.activity.dataset_lost.then_some(()))).unwrap();
    assert_eq!(block_on(cluster.client().study("march")).unwrap().samples[0].dataset, None);

    add_samples(&cluster, &[("ann", &reads)]).unwrap();
    reads.expect_result(&cluster, cluster.submit(["study:march"]).unwrap());
}

#[cfg(target_os = "linux")]
#[test]
fn a_store_on_a_disk_of_its_own_is_probed_and_measured() {
    use std::process::Command;

    use assay_lab::{Role, RunToEnd};
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let (name, mount) = (&cluster.names(Role::Notary)[0], cluster.dir().join("disk"));
    let Ok(mut disk) = assay_torture::disk::LoopDisk::mount(&mount) else {
        return crate::skip("root and a loop device");
    };
    let (store, moved) = (cluster.node(name).unwrap().dir.join("store"), mount.join("store"));
    cluster.kill(name);
    Command::new("mv").args([&store, &moved]).succeed().unwrap();
    std::os::unix::fs::symlink(&moved, &store).unwrap();
    cluster.restart(name).and_then(|()| cluster.await_trusted()).unwrap();
    let await_withdrawal = |why: &str| {
        until(why, TIMEOUT, || Ok(run(&cluster, "cluster status").ok().filter(|it| it.contains(why))))
            .unwrap();
        assert_eq!(gauge(&cluster, "all_copies"), 0.0);
    };

    // The file takes up the image's blocks, and none of the machine's.
    let [(.., available), (.., size)] = assay_api::disk::gauges([&*mount])[..] else { panic!() };
    let (filler, bytes) = (mount.join("filler"), (available - (1 << 20)).to_string());
    Command::new("fallocate").args(["-l", &bytes]).arg(&filler).succeed().unwrap();
    assert_eq!(gauge(&cluster, "disk_size_bytes"), size as f64);
    fs::remove_file(filler).unwrap();

    disk.freeze().unwrap();
    await_withdrawal("its disk does not answer");
    disk.thaw().unwrap();
    await_store(&cluster, "its return", |store| store.all_copies);

    // EXT4_IOC_SHUTDOWN: every read and write fails from now on.
    let shut_down = "import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, bytes(4))";
    Command::new("python3").args(["-c", shut_down]).arg(&mount).succeed().unwrap();
    await_withdrawal("its disk fails");
}

#[cfg(target_os = "linux")]
#[test]
fn a_restore_replaces_nothing_while_a_jobs_folder_is_a_mount_point() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    run(&cluster, "cluster begin-backup").and_then(|_| crate::backups::save_host(&cluster, 0)).unwrap();
    let nodes = ["coordinator-0", "notary-0"];
    nodes.into_iter().for_each(|node| cluster.kill(node));
    let (store, linked) = (cluster.node("notary-0").unwrap().dir.join("store"), cluster.dir().join("linked"));
    fs::rename(&store, &linked).and_then(|()| std::os::unix::fs::symlink(&linked, store)).unwrap();
    let Ok(disk) = assay_torture::disk::LoopDisk::mount(&linked.join(job.to_string())) else {
        return crate::skip("root and a loop device");
    };
    let restore = |cluster: &Cluster| crate::backups::on_host(cluster, 0, "restore --whole-grid host-0.tar");
    let refusal = restore(&cluster).unwrap_err();
    assert!(refusal.contains("nothing was restored") && refusal.contains(&job.to_string()), "{refusal}");

    drop(disk);
    restore(&cluster).unwrap();
    nodes.into_iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.await_trusted().unwrap();
    fetch(&cluster, job);
}
