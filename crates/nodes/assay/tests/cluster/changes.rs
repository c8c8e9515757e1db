//! A live grid grows, retires hosts and rotates its secrets, and nobody who holds an old receipt, invitation or
//! configuration has to do anything.

use std::{
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use assay_api::{Acknowledged, SignedReceipt};
use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_lab::{
    Cluster, GridChange, Role, RunToEnd, Secret,
    waiting::{block_on, until},
};
use assay_store::{Kind, inventory};

use crate::{Reads, assay, cluster, fetch};

const TIMEOUT: Duration = Duration::from_secs(300);
const TASKS: &str = "--mappers 4 --reducers 4 --graph-tasks 4";

/// Restarts every trusted node with its new configuration, the oldest first, and waits until the grid has settled.
pub fn install(cluster: &mut Cluster) {
    for role in [Role::Coordinator, Role::Notary] {
        cluster.names(role).iter().for_each(|name| cluster.restart(name).unwrap());
    }
    cluster.await_trusted().unwrap();
}

pub fn change(cluster: &mut Cluster, change: GridChange) {
    cluster.change(&change).unwrap();
    install(cluster);
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, change: GridChange, words: &str) {
    let why = cluster.change(&change).unwrap_err().to_string();
    assert!(why.contains(words), "{why}");
}

fn receipt_in(result: &Path) -> SignedReceipt {
    SignedReceipt::decode(&fs::read(result.join("receipt.json")).unwrap(), None).unwrap()
}

/// Holds each notary's disk, as it is at this moment, against the files that the jobs' receipts name.
#[track_caller]
pub fn assert_every_notary_holds(cluster: &Cluster, jobs: &[JobId]) {
    let disks: Vec<_> = cluster.nodes(Role::Notary).map(|node| inventory(&node.dir.join("store"))).collect();
    for &job in jobs {
        let SignedReceipt { files, receipt, .. } = receipt_in(&fetch(cluster, job));
        for piece in files.iter().map(|file| file.piece).chain([receipt.listing]) {
            let key = Kind::Result.key(job, piece.hash);
            assert!(disks.iter().all(|disk| disk.contains(&key)), "{key} is short of copies");
        }
    }
}

/// Does what a change of the name's address record would, until the result is dropped: it leads to a present coordinator.
fn point_permanent_address(cluster: &Cluster) -> tokio::runtime::Runtime {
    use tokio::net::{TcpListener, TcpStream};

    let (runtime, roster) = (tokio::runtime::Runtime::new().unwrap(), cluster.roster());
    let listener = runtime.block_on(TcpListener::bind(roster.permanent_address.as_ref().unwrap())).unwrap();
    let coordinator = roster.coordinators[0].peer.addresses[0];
    runtime.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(coordinator).await?).await
            });
        }
    });
    runtime
}

fn names(names: &str) -> Vec<String> {
    names.split(' ').map(str::to_owned).collect()
}

#[test]
fn one_host_grows_to_three_and_five_and_the_first_two_retire() {
    let (mut cluster, reads) =
        (cluster("--coordinators 1 --notaries 1 --workers 4 --relayed 25"), Reads::new("1M", 1));
    let (first_url, home) = (cluster.manifest().api[0].clone(), tempfile::tempdir().unwrap());
    let first_days_client = |cluster: &Cluster| {
        let mut list = cluster.command(["job", "list"]);
        list.env("ASSAY_API", &first_url).env("HOME", home.path()).env_remove("XDG_CACHE_HOME").succeed()
    };
    let first_coordinator = cluster.roster().coordinators[0].peer.id;
    let old_job = reads.submit(&cluster, TASKS);
    reads.expect_result(&cluster, old_job);

    let running = reads.submit(&cluster, TASKS);
    change(&mut cluster, GridChange::Add { coordinators: 2, notaries: 2 });
    reads.expect_result(&cluster, running);
    assert_every_notary_holds(&cluster, &[old_job]);

    let running = reads.submit(&cluster, TASKS);
    change(&mut cluster, GridChange::Add { coordinators: 2, notaries: 2 });
    first_days_client(&cluster).unwrap();
    cluster
        .change(&GridChange::Drain { names: names("coordinator-0 notary-0 coordinator-1 notary-1") })
        .unwrap();
    assert_refused(&mut cluster, GridChange::Remove, "does not run the newest settings");
    install(&mut cluster);
    reads.expect_result(&cluster, running);
    until("the drain to end", TIMEOUT, || Ok(cluster.change(&GridChange::Remove).ok())).unwrap();
    assert_every_notary_holds(&cluster, &[old_job, running]);
    assert!(cluster.roster().revocation_of(first_coordinator).is_some());
    install(&mut cluster);
    assert_refused(&mut cluster, GridChange::Drain { names: names("notary-2") }, "at least 3 must stay");

    // Every invitation names only the first coordinator. A worker that has lost its folder must ask at the permanent address.
    let workers = cluster.names(Role::Worker);
    workers.iter().for_each(|name| cluster.destroy(name).and_then(|()| cluster.restart(name)).unwrap());
    install(&mut cluster);
    let moved_name = point_permanent_address(&cluster);
    cluster.await_workers(4).unwrap();
    // One that has its folder needs no such help.
    workers.iter().for_each(|name| cluster.kill(name));
    install(&mut cluster);
    drop(moved_name);
    workers.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.await_workers(4).unwrap();

    cluster.kill("coordinator-2");
    cluster.kill("notary-2");
    assert!(first_days_client(&cluster).unwrap().contains(&old_job.to_string()));
    fetch(&cluster, old_job);
    reads.expect_result(&cluster, reads.submit(&cluster, TASKS));
}

#[test]
fn a_drain_does_not_end_while_data_is_lost() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 4 --workers 0"), Reads::new("100K", 1));
    let (job, notaries) = (reads.submit(&cluster, ""), cluster.names(Role::Notary));
    notaries.iter().for_each(|notary| cluster.destroy(notary).unwrap());
    change(&mut cluster, GridChange::Drain { names: names("notary-0") });
    let is_refused_for_loss = || {
        let why = cluster.change(&GridChange::Remove).expect_err("the drain has ended");
        Ok(why.to_string().contains("DATA IS LOST").then_some(()))
    };
    until("the refusal", TIMEOUT, is_refused_for_loss).unwrap();
    cluster.command(["job", "cancel", &job.to_string()]).succeed().unwrap();
    until("the drain to end", TIMEOUT, || Ok(cluster.change(&GridChange::Remove).ok())).unwrap();
}

#[test]
fn a_backup_from_the_days_of_one_host_waits_for_the_other_two() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("100K", 2));
    let (disk, backup) = (cluster.node("coordinator-0").unwrap().dir.clone(), cluster.dir().join("backup"));
    let copy = |from: &Path, to: &Path| Command::new("cp").arg("-r").args([from, to]).succeed().unwrap();
    cluster.kill("coordinator-0");
    copy(&disk, &backup);
    change(&mut cluster, GridChange::Add { coordinators: 2, notaries: 2 });
    let job = reads.submit(&cluster, TASKS);

    cluster.names(Role::Coordinator).iter().for_each(|name| cluster.kill(name));
    cluster.destroy("coordinator-0").unwrap();
    copy(&backup, &disk);
    cluster.restart("coordinator-0").unwrap();
    until("the restored coordinator to say that it waits", TIMEOUT, || {
        let status = cluster.command(["cluster", "status"]).output()?;
        Ok(String::from_utf8_lossy(&status.stdout).contains("members [1, 2]").then_some(()))
    })
    .unwrap();
    install(&mut cluster);
    reads.expect_result(&cluster, job);
}

fn rotate(cluster: &mut Cluster, secret: Secret) {
    cluster.change(&GridChange::Rotate { secret }).unwrap();
    assert_refused(cluster, GridChange::FinishRotation, "does not run the newest settings");
    install(cluster);
    change(cluster, GridChange::FinishRotation);
}

#[test]
fn uploads_and_jobs_outlast_new_secrets_and_a_notary_that_never_learned_them() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("2M", 3));
    let old_config = cluster.dir().join("config/notary-0.toml");
    let old_settings = fs::read(&old_config).unwrap();
    let waiting = reads.submit(&cluster, TASKS);
    let mut upload = cluster.command(["job", "submit", "--json"]);
    upload.args(TASKS.split(' ')).arg("/dev/stdin").stdin(Stdio::piped()).stdout(Stdio::piped());
    let (mut upload, text) = (upload.spawn().unwrap(), fs::read(&reads.file).unwrap());
    let (first_half, second_half) = text.split_at(text.len() / 2);
    upload.stdin.as_mut().unwrap().write_all(first_half).unwrap();

    rotate(&mut cluster, Secret::TallySecret);
    rotate(&mut cluster, Secret::SigningKey);
    upload.stdin.take().unwrap().write_all(second_half).unwrap();
    let uploaded =
        serde_json::from_slice::<Acknowledged>(&upload.wait_with_output().unwrap().stdout).unwrap().id;
    fs::write(&old_config, old_settings).unwrap();
    cluster.restart("notary-0").unwrap();
    cluster.await_trusted().unwrap();
    let new = reads.submit(&cluster, TASKS);
    assert_eq!([waiting, uploaded, new].map(|job| job.tally_generation()), [0, 0, 1]);
    assert!(cluster.command(["cluster", "status"]).succeed().unwrap().contains("(old settings)"));

    cluster.add_workers(&[None, None, None]).unwrap();
    for job in [waiting, uploaded, new] {
        let status = reads.expect_result(&cluster, job);
        assert_eq!(status.progress.notary_runs, 1, "no seal broke, so they ran only summarize");
    }
    // Which notary gets which seal is up to the scheduler.
    let has_refused =
        || fs::read_to_string(cluster.log("notary-0")).unwrap().contains("without the job's tally secret");
    for _ in (0..10).take_while(|_| !has_refused()) {
        reads.expect_result(&cluster, reads.submit(&cluster, TASKS));
    }
    assert!(has_refused(), "it must not use an old secret for a new job");
    fetch(&cluster, new);
}

#[test]
fn a_coordinator_with_old_settings_does_not_bring_back_an_old_tally_secret() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("100K", 5));
    let old_config = cluster.dir().join("config/coordinator-0.toml");
    let old_settings = fs::read(&old_config).unwrap();
    rotate(&mut cluster, Secret::TallySecret);
    assert_eq!(reads.submit(&cluster, TASKS).tally_generation(), 1);

    fs::write(&old_config, old_settings).unwrap();
    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
    let mut submit = cluster.command(["job", "submit", "--json"]);
    submit.arg(&reads.file).env("ASSAY_API", &cluster.manifest().api[0]);
    let job = submit.json::<Acknowledged>().unwrap().id;
    assert_eq!(job.tally_generation(), 1);
    reads.expect_result(&cluster, job);
}

#[test]
fn a_pinned_key_accepts_its_successors_and_no_predecessor() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("100K", 4));
    let (job, first_key) = (reads.submit(&cluster, TASKS), cluster.roster().grid_key);
    reads.expect_result(&cluster, job);
    let before = fetch(&cluster, job);
    rotate(&mut cluster, Secret::SigningKey);
    let second_key = cluster.roster().grid_key;
    rotate(&mut cluster, Secret::SigningKey);
    let (after, third_key) = (fetch(&cluster, job), cluster.roster().grid_key);

    let accepts = |result: &Path, pinned: NodeId| {
        assay().command(["result", "verify", "--grid-key", &pinned.to_string()]).arg(result).succeed().is_ok()
    };
    let keys = [first_key, second_key, third_key];
    assert_eq!(keys.map(|key| accepts(&after, key)), [true, true, true]);
    assert_eq!(keys.map(|key| accepts(&before, key)), [true, false, false]);
    let (old, new) = (receipt_in(&before), receipt_in(&after));
    assert_eq!((new.receipt, new.by.grid_key), (old.receipt, third_key));

    // The invitations are from the days of the first key.
    for name in cluster.names(Role::Worker) {
        cluster.destroy(&name).and_then(|()| cluster.restart(&name)).unwrap();
    }
    reads.expect_result(&cluster, reads.submit(&cluster, TASKS));
}

#[test]
fn a_host_that_missed_a_rotation_fails_no_fetch() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("100K", 6));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, TASKS)).id;
    let config = |cluster: &Cluster, name: &str| cluster.dir().join(format!("config/{name}.toml"));
    let old_settings = fs::read(config(&cluster, "coordinator-0")).unwrap();
    rotate(&mut cluster, Secret::SigningKey);
    fs::write(config(&cluster, "coordinator-0"), old_settings).unwrap();
    // The day for which notaries still honour the old key is over.
    let grace = format!("until = {}", cluster.roster().changes.retired_keys[0].until);
    for file in cluster.names(Role::Notary).iter().map(|name| config(&cluster, name)) {
        let settings = fs::read_to_string(&file).unwrap();
        assert!(settings.contains(&grace));
        fs::write(&file, settings.replace(&grace, "until = 0")).unwrap();
    }
    install(&mut cluster);

    let (first_key, new_key) = (cluster.roster().first_key(), cluster.roster().grid_key);
    for pinned in [new_key, first_key].map(|key| key.to_string()) {
        let mut fetch = cluster.command(["job", "fetch", &job.to_string(), "--grid-key", &pinned, "--out"]);
        fetch.arg(cluster.dir().join(&pinned)).succeed().unwrap();
    }
}

#[test]
fn a_new_root_token_voids_every_token_and_a_successor_inherits_its_jobs() {
    let (mut cluster, reads) = (cluster("--workers 0 --notaries 1"), Reads::new("100K", 7));
    let run = |cluster: &Cluster, token: &str, words: &str| {
        cluster
            .command(words.split(' '))
            .env("ASSAY_TOKEN", token)
            .succeed()
            .map(|said| said.trim().to_owned())
    };
    let old_root = cluster.manifest().token.clone();
    let thiefs = run(&cluster, &old_root, "token create backups --scope admin").unwrap();
    let adas = run(&cluster, &old_root, "token create ada").unwrap();
    let job = run(&cluster, &adas, &format!("job submit {}", reads.file.display())).unwrap();

    change(&mut cluster, GridChange::Rotate { secret: Secret::RootToken });
    for token in [old_root, thiefs, adas] {
        let refusal = run(&cluster, &token, "job list").unwrap_err().to_string();
        assert!(refusal.contains("does not know the token"), "{refusal}");
    }
    let tokens = block_on(cluster.client().tokens()).unwrap();
    assert!(tokens.len() == 2 && tokens.iter().all(|token| token.revoked));
    let adas = run(&cluster, &cluster.manifest().token, "token create ada").unwrap();
    run(&cluster, &adas, &format!("job cancel {job}")).unwrap();
}

#[test]
fn a_new_root_token_ends_the_capabilities_that_earlier_tokens_got() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    let get = |url: String, token: &str| {
        block_on(async { reqwest::Client::new().get(url).bearer_auth(token).send().await })
    };
    let passes = [crate::storage::token(&cluster, "ada"), cluster.manifest().token.clone()].map(|token| {
        let upload =
            cluster.command(["job", "open", "--sources", "1"]).env("ASSAY_TOKEN", &token).succeed().unwrap();
        let pass =
            get(format!("{}/v1/uploads/{}/pass", cluster.manifest().api[0], upload.trim()), &token).unwrap();
        let pass: assay_api::Admission = block_on(pass.json()).unwrap();
        let part = assay_api::notary::part_path(
            upload.trim().parse().unwrap(),
            assay_commitment::PieceRef::of(b"a"),
        );
        (pass.notaries[0].clone() + &part, pass.capability)
    });
    let statuses =
        || passes.clone().map(|(url, capability)| get(url, &capability).ok().map(|it| it.status().as_u16()));
    assert_eq!(statuses(), [Some(404); 2]);
    change(&mut cluster, GridChange::Rotate { secret: Secret::RootToken });
    until("the notary to refuse them", TIMEOUT, || Ok((statuses() == [Some(401); 2]).then_some(()))).unwrap();
}

#[test]
fn one_command_turns_away_all_whom_a_thief_invited_and_keeps_the_earlier_volunteers() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("100K", 8));
    let names = (0..300).map(|at| format!("thief-{at}"));
    // An invitation to an honest volunteer's account would not stand out by its name.
    cluster.command(["invitation", "create", "worker-0"]).args(names).succeed().unwrap();
    cluster.add_workers(&[None]).unwrap();
    change(&mut cluster, GridChange::Rotate { secret: Secret::RootToken });
    cluster.await_workers(3).unwrap();

    let said = cluster.command("invitation revoke --after 2".split(' ')).succeed().unwrap();
    assert_eq!(said, "Revoked 302 invitations.\n");
    let online =
        || anyhow::Ok(block_on(cluster.client().workers())?.0.into_iter().map(|worker| worker.account));
    let mut left = until("the thief's worker to go", TIMEOUT, || {
        Ok(Some(Vec::from_iter(online()?)).filter(|accounts| accounts.len() < 3))
    })
    .unwrap();
    left.sort();
    assert_eq!(left, ["worker-0", "worker-1"]);
    reads.expect_result(&cluster, reads.submit(&cluster, TASKS));
}
