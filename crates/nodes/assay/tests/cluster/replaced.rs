//! A thief goes on running a coordinator that the operator has replaced.

use std::{process::Stdio, time::Duration};

use assay_lab::{
    GridChange, Process,
    waiting::{block_on, until},
};
use serde_json::{Value, json};

use super::{volunteer::Pc, *};

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn a_worker_leaves_a_thiefs_grid_and_an_old_invitation_leads_to_it_no_more() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    let mut stolen =
        assay_coordinator::Config::read(&cluster.dir().join("config/coordinator-0.toml")).unwrap();
    cluster.destroy("coordinator-0").unwrap();
    cluster.change(&GridChange::Replace { names: vec!["coordinator-0".into()] }).unwrap();
    changes::install(&mut cluster);

    // The thief has the host's address and its old keys, and makes a grid of one that admits the worker.
    cluster.kill("coordinator-0");
    stolen.roster.coordinators.truncate(1);
    stolen.raft_peers.truncate(1);
    (stolen.dir, stolen.roster.changes.revision) = (cluster.dir().join("thief"), 1_000_000);
    let settings = cluster.dir().join("thief.toml");
    fs::write(&settings, toml::to_string(&stolen).unwrap()).unwrap();
    let coordinator = |verb| assay().command(["coordinator", verb, "--config", settings.to_str().unwrap()]);
    coordinator("format").succeed().unwrap();
    let _thief = Process::spawn(coordinator("run").stderr(Stdio::null())).unwrap();
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let ask = |request: reqwest::RequestBuilder| {
        let request = request.bearer_auth(&stolen.root_token);
        block_on(async { request.send().await?.error_for_status()?.json::<Value>().await }).ok()
    };
    let secret = invitation.trim().parse::<assay_protocol::Invitation>().unwrap().secret;
    let invite = || {
        http.post(format!("{}/v1/invitations", stolen.member().url))
            .json(&json!([{ "account": "ann", "secret": secret }]))
    };
    until("the thief's grid", TIMEOUT, || Ok(ask(invite()))).unwrap();
    let await_workers = |url: &str, count: u64| {
        let fleet = || Ok(ask(http.get(format!("{url}/v1/fleet"))).filter(|fleet| fleet["workers"] == count));
        until(&format!("{count} workers at {url}"), TIMEOUT, fleet).unwrap();
    };
    let dir = cluster.dir().to_owned();
    let start =
        |pc: u8| Pc::start(dir.join(format!("pc-{pc}")), &format!("worker run --invitation {invitation}"));

    let others = ["coordinator-1", "coordinator-2"];
    others.iter().for_each(|name| cluster.pause(name).unwrap());
    let misled = start(0);
    await_workers(&stolen.member().url, 1);
    drop(misled);
    others.iter().for_each(|name| cluster.resume(name).unwrap());
    await_workers(&cluster.manifest().api[1], 0);

    let _pcs = [0, 1, 2, 3].map(start);
    await_workers(&cluster.manifest().api[1], 4);
}
