//! A host that has missed a rotation does no harm, and neither does an old copy of the operator's folder.

use std::{fs, time::Duration};

use assay_api::notary::bearer;
use assay_lab::{
    Cluster, GridChange, Role, RunToEnd, Secret,
    waiting::{block_on, until},
};
use assay_protocol::{Access, ClientCapability};

use crate::{
    Reads,
    changes::{change, install},
    cluster,
};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Makes the changes, and then gives the settings from before them back to the coordinator that clients ask first.
fn change_without_the_first_coordinator(cluster: &mut Cluster, changes: &[GridChange]) {
    let file = cluster.dir().join("config/coordinator-0.toml");
    let old_settings = fs::read(&file).unwrap();
    changes.iter().for_each(|it| change(cluster, it.clone()));
    fs::write(&file, old_settings).unwrap();
    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
}

fn rotation(secret: Secret) -> [GridChange; 2] {
    [GridChange::Rotate { secret }, GridChange::FinishRotation]
}

#[test]
fn the_first_job_after_a_rotation_has_the_new_tally_secret_whoever_opens_it() {
    let (mut cluster, reads) = (cluster("--workers 0 --notaries 1"), Reads::new("100K", 1));
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::TallySecret));
    let mut submit = cluster.command(["job", "submit"]);
    submit.arg(&reads.file).env("ASSAY_API", &cluster.manifest().api[0]).succeed().unwrap();
    assert_eq!(block_on(cluster.client().jobs()).unwrap()[0].id.tally_generation(), 1);
}

#[test]
fn a_coordinator_with_an_old_root_token_neither_accepts_it_nor_locks_the_new_one_out() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    let old_token = cluster.manifest().token.clone();
    change_without_the_first_coordinator(&mut cluster, &[GridChange::Rotate { secret: Secret::RootToken }]);

    let run =
        |words: &str, token: &str| cluster.command(words.split(' ')).env("ASSAY_TOKEN", token).succeed();
    for words in ["job list", "cluster status", "token create thief"] {
        let refusal = run(words, &old_token).unwrap_err().to_string();
        assert!(refusal.contains("does not know the token"), "{refusal}");
    }
    let new_token = &cluster.manifest().token;
    assert!(run("cluster status", new_token).unwrap().contains("(old settings)"));
    assert_eq!(get(&format!("{}/healthz", cluster.manifest().api[0]), "").0, 503, "it serves no client");
    run("job list", run("token create ada", new_token).unwrap().trim()).unwrap();
}

/// The status and the body of the answer.
fn get(url: &str, token: &str) -> (u16, String) {
    block_on(async {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let answer = client.get(url).bearer_auth(token).send().await.unwrap();
        (answer.status().as_u16(), answer.text().await.unwrap())
    })
}

#[test]
fn with_no_majority_one_peer_is_enough_to_end_an_old_root_token() {
    let mut cluster = cluster("--workers 0 --notaries 1 --coordinators 5");
    let (old_token, url) = (cluster.manifest().token.clone(), cluster.manifest().api[0].clone());
    let file = cluster.dir().join("config/coordinator-0.toml");
    let old_settings = fs::read(&file).unwrap();
    cluster.change(&GridChange::Rotate { secret: Secret::RootToken }).unwrap();
    cluster.names(Role::Coordinator).iter().for_each(|name| cluster.kill(name));
    fs::write(&file, old_settings).unwrap();
    for (name, url) in ["coordinator-0", "coordinator-1"].into_iter().zip(cluster.manifest().api.clone()) {
        cluster.restart(name).unwrap();
        let listens = || Ok(std::net::TcpStream::connect(url.trim_start_matches("http://")).ok());
        until("it to listen", TIMEOUT, listens).unwrap();
    }
    let is_refused = || {
        let (status, why) = get(&format!("{url}/v1/cluster"), &old_token);
        Ok((status == 503 && why.contains("has been replaced")).then_some(()))
    };
    until("the old token to be refused", TIMEOUT / 4, is_refused).unwrap();

    cluster.restart("coordinator-0").unwrap();
    let mut recover = cluster.command(["cluster", "recover", "--accept-data-loss", "--api", &url]);
    recover.env("ASSAY_TOKEN", &old_token);
    let is_refused =
        || Ok(String::from_utf8(recover.output()?.stdout)?.contains("has been replaced").then_some(()));
    until("the recovery to be refused", TIMEOUT / 4, is_refused).unwrap();

    // The peer is far away, or busy: it takes a second to answer.
    let is_refused_although_slow = || {
        cluster.restart("coordinator-0")?;
        until("it to listen", TIMEOUT, || {
            Ok(std::net::TcpStream::connect(url.trim_start_matches("http://")).ok())
        })?;
        cluster.pause("coordinator-1")?;
        let (url, token) = (format!("{url}/v1/cluster"), old_token.clone());
        let asking = std::thread::spawn(move || get(&url, &token));
        std::thread::sleep(Duration::from_secs(1));
        cluster.resume("coordinator-1")?;
        Ok(asking.join().unwrap().1.contains("has been replaced").then_some(()))
    };
    until("a slow peer to be heard", TIMEOUT / 4, is_refused_although_slow).unwrap();
}

fn sessions(cluster: &Cluster, runner: &str) -> Vec<String> {
    let log = fs::read_to_string(cluster.log(runner)).unwrap();
    log.lines().filter(|line| line.contains("joined the grid")).map(str::to_owned).collect()
}

/// Restarts a runner until it has its session with the first coordinator, or with another.
fn rejoin(cluster: &mut Cluster, runner: &str, with_the_first: bool) {
    let short_key = format!("{:.10}", cluster.roster().coordinators[0].peer.id);
    loop {
        cluster.kill(runner);
        let before = sessions(cluster, runner).len();
        cluster.restart(runner).unwrap();
        let session =
            until("a session", TIMEOUT, || Ok(sessions(cluster, runner).get(before).cloned())).unwrap();
        if (session.contains("coordinator-0") || session.contains(&short_key)) == with_the_first {
            return;
        }
    }
}

#[test]
fn a_notary_that_joins_a_coordinator_with_old_settings_honours_the_new_key() {
    let (mut cluster, reads) = (cluster("--workers 1 --notaries 1"), Reads::new("100K", 3));
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::SigningKey));
    rejoin(&mut cluster, "notary-0", true);
    rejoin(&mut cluster, "worker-0", false);
    let job = reads.submit(&cluster, "");
    cluster.command(["job", "wait", "--timeout", "60s", &job.to_string()]).succeed().unwrap();
    assert_eq!(reads.expect_result(&cluster, job).progress.notary_runs, 1, "it runs only summarize");
}

#[test]
fn a_coordinator_whose_key_has_had_its_day_of_grace_sends_workers_on() {
    let (mut cluster, reads) = (cluster("--workers 1 --notaries 1"), Reads::new("100K", 4));
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::SigningKey));
    rejoin(&mut cluster, "worker-0", true);

    let file = cluster.dir().join("config/grid.toml");
    let grace = format!("until = {}", cluster.roster().changes.retired_keys[0].until);
    for file in [file.with_extension("applied.toml"), file] {
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&grace, "until = 0")).unwrap();
    }
    cluster.change(&GridChange::Reconfigure).unwrap();
    for name in ["coordinator-1", "coordinator-2", "notary-0"] {
        cluster.restart(name).unwrap();
        cluster.await_trusted().unwrap();
    }
    let has_moved = || {
        let workers = block_on(cluster.client().workers())?.0;
        Ok(workers.iter().any(|worker| worker.coordinator != "coordinator-0").then_some(()))
    };
    until("the worker to move", TIMEOUT / 2, has_moved).unwrap();
    reads.expect_result(&cluster, reads.submit(&cluster, ""));
}

#[test]
fn a_notary_with_old_settings_honours_the_new_key_and_not_the_old() {
    let (mut cluster, reads) = (cluster("--workers 2 --coordinators 1 --notaries 1"), Reads::new("100K", 5));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    let file = cluster.dir().join("config/notary-0.toml");
    let settings = cluster.dir().join("config/coordinator-0.toml");
    let grid_key = || assay_coordinator::Config::read(&settings).unwrap().grid_key;
    let (old_settings, old_key) = (fs::read(&file).unwrap(), grid_key());
    rotation(Secret::SigningKey).into_iter().for_each(|it| change(&mut cluster, it));
    fs::write(&file, old_settings).unwrap();
    cluster.restart("notary-0").unwrap();
    cluster.await_trusted().unwrap();

    let url = format!("{}/v1/jobs/{job}/result/summary.json", cluster.roster().notaries[0].url);
    let lasting =
        ClientCapability { job, access: Access::Download, submitter: String::new(), expires: u64::MAX };
    assert_eq!([old_key, grid_key()].map(|key| get(&url, &bearer(&key.sign(lasting.clone()))).0), [401, 200]);
}

#[test]
fn no_receipt_is_signed_with_a_retired_key() {
    let (mut cluster, reads) = (cluster("--workers 2 --notaries 1"), Reads::new("100K", 2));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::SigningKey));
    let result = crate::fetch(&cluster, job);
    let receipt = assay_api::SignedReceipt::decode(&fs::read(result.join("receipt.json")).unwrap(), None);
    assert_eq!(receipt.unwrap().by.grid_key, cluster.roster().grid_key);
}

#[test]
fn an_old_copy_of_the_operators_folder_ends_no_change_that_the_hosts_have_not_begun() {
    let mut cluster = cluster("--workers 0 --coordinators 1 --notaries 4");
    let files = ["grid", "grid.applied"].map(|name| cluster.dir().join(format!("config/{name}.toml")));
    let backup = fs::read(&files[0]).unwrap();
    change(&mut cluster, GridChange::Reconfigure);

    let drain = [GridChange::Drain { names: vec!["notary-3".into()] }, GridChange::Remove];
    for [begin, end] in [drain, rotation(Secret::TallySecret)] {
        files.iter().for_each(|file| fs::write(file, &backup).unwrap());
        cluster.change(&begin).unwrap();
        let refusal = cluster.change(&end).unwrap_err().to_string();
        assert!(refusal.contains("settings that this folder did not write"), "{refusal}");
    }
    install(&mut cluster);
    cluster.change(&GridChange::FinishRotation).unwrap();
}

#[test]
fn a_rotation_is_not_finished_beside_a_coordinator_that_is_up_with_old_settings_and_not_ready() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    let file = cluster.dir().join("config/coordinator-0.toml");
    let mut old_settings = assay_coordinator::Config::read(&file).unwrap();
    change(&mut cluster, GridChange::Rotate { secret: Secret::SigningKey });
    // It can call no other coordinator.
    old_settings.raft_peers[1..].iter_mut().for_each(|address| address.set_port(1));
    fs::write(&file, toml::to_string(&old_settings).unwrap()).unwrap();
    cluster.restart("coordinator-0").unwrap();
    let is_up = || {
        let state = block_on(cluster.client().cluster()).map(|grid| grid.coordinators[0].state);
        Ok(state.ok().filter(|state| *state == assay_api::NodeState::NotReady))
    };
    until("it to be up", TIMEOUT, is_up).unwrap();
    let refusal = cluster.change(&GridChange::FinishRotation).unwrap_err().to_string();
    assert!(refusal.contains("coordinator-0 does not run the newest settings"), "{refusal}");
}

#[test]
fn a_lost_disk_is_not_formatted_as_if_the_grid_were_new() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    cluster.destroy("coordinator-0").unwrap();
    let mut format = crate::assay().command(["coordinator", "format", "--config"]);
    let refusal =
        format.arg(cluster.dir().join("config/coordinator-0.toml")).succeed().unwrap_err().to_string();
    assert!(refusal.contains("this grid is not new"), "{refusal}");
    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
}
