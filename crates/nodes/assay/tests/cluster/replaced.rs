//! A thief has a coordinator's host, or goes on running one that the operator has replaced.

use std::{process::Stdio, time::Duration};

use assay_commitment::NodeId;
use assay_coordinator::Config;
use assay_lab::{
    Cluster, GridChange, Process,
    waiting::{block_on, until},
};
use serde_json::{Value, json};

use super::{volunteer::Pc, *};

const TIMEOUT: Duration = Duration::from_secs(120);

/// A grid of three coordinators, one invitation to it, and the settings that a thief has copied from each.
struct Theft {
    cluster: Cluster,
    invitation: String,
    stolen: Vec<Config>,
}

impl Theft {
    fn new() -> Self {
        let cluster = cluster("--workers 0 --notaries 1");
        let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
        let read =
            |host| Config::read(&cluster.dir().join(format!("config/coordinator-{host}.toml"))).unwrap();
        Self { stolen: (0..3).map(read).collect(), cluster, invitation }
    }

    fn start_pc(&self, pc: u8) -> Pc {
        let words = format!("worker run --invitation {}", self.invitation);
        Pc::start(self.cluster.dir().join(format!("pc-{pc}")), &words)
    }

    fn replace(&mut self, host: usize) {
        let name = format!("coordinator-{host}");
        self.cluster.destroy(&name).unwrap();
        self.cluster.change(&GridChange::Replace { names: vec![name] }).unwrap();
        changes::install(&mut self.cluster);
    }

    /// The thief runs the stolen settings at the host's address, on an empty disk.
    fn run_stolen(&mut self, host: usize) -> Process {
        self.cluster.kill(&format!("coordinator-{host}"));
        self.stolen[host].dir = self.cluster.dir().join(format!("thief-{host}"));
        let settings = self.cluster.dir().join(format!("thief-{host}.toml"));
        fs::write(&settings, toml::to_string(&self.stolen[host]).unwrap()).unwrap();
        let coordinator =
            |verb| assay().command(["coordinator", verb, "--config", settings.to_str().unwrap()]);
        coordinator("format").succeed().unwrap();
        let thief = Process::spawn(coordinator("run").stderr(Stdio::null())).unwrap();
        let address = self.stolen[host].member().peer.addresses[0];
        until("the thief's port", TIMEOUT, || Ok(std::net::TcpStream::connect(address).ok())).unwrap();
        thief
    }

    /// The thief makes a grid of the first host alone, which admits the worker.
    fn run_grid_of_one(&mut self) -> Process {
        self.stolen[0].roster.coordinators.truncate(1);
        self.stolen[0].raft_peers.truncate(1);
        self.stolen[0].roster.changes.revision = 1_000_000;
        let thief = self.run_stolen(0);
        let secret = self.invitation.trim().parse::<assay_protocol::Invitation>().unwrap().secret;
        let body = json!([{ "account": "ann", "secret": secret }]);
        let invite = || Ok(self.ask(http().post(self.url(0, "invitations")).json(&body)));
        until("the thief's grid", TIMEOUT, invite).unwrap();
        thief
    }

    fn url(&self, host: usize, path: &str) -> String {
        format!("{}/v1/{path}", self.cluster.manifest().api[host])
    }

    fn ask(&self, request: reqwest::RequestBuilder) -> Option<Value> {
        let request = request.bearer_auth(&self.stolen[0].root_token);
        block_on(async { request.send().await?.error_for_status()?.json::<Value>().await }).ok()
    }

    fn has_workers(&self, host: usize, count: u64, timeout: Duration) -> anyhow::Result<Value> {
        let fleet = || Ok(self.ask(http().get(self.url(host, "fleet"))).filter(|it| it["workers"] == count));
        until(&format!("{count} workers at host {host}"), timeout, fleet)
    }

    #[track_caller]
    fn await_workers(&self, host: usize, count: u64) {
        self.has_workers(host, count, TIMEOUT).unwrap();
    }

    fn saved_roster(&self) -> Vec<u8> {
        fs::read(self.cluster.dir().join("pc-0/roster")).unwrap_or_default()
    }

    /// The first host tells the worker, which has joined, of another roster. Then the operator replaces that host.
    fn mislead(&mut self, forge: impl Fn(&mut assay_protocol::Member)) {
        self.mislead_with(|roster| roster.coordinators[1..].iter_mut().for_each(forge));
    }

    fn mislead_with(&mut self, forge: impl FnOnce(&mut assay_protocol::Roster)) {
        let path = self.cluster.dir().join("config/coordinator-0.toml");
        let (mut config, before) = (Config::read(&path).unwrap(), self.saved_roster());
        forge(&mut config.roster);
        config.roster.changes.revision = 1000;
        fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
        self.cluster.restart("coordinator-0").unwrap();
        until("the worker to be misled", TIMEOUT, || Ok((self.saved_roster() != before).then_some(())))
            .unwrap();
        (0..3).for_each(|host| self.cluster.kill(&format!("coordinator-{host}")));
        self.replace(0);
    }
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap()
}

#[test]
fn an_old_invitation_does_not_lead_to_a_thiefs_grid() {
    let mut theft = Theft::new();
    theft.replace(0);
    let _thief = theft.run_grid_of_one();
    let _pcs = [0, 1, 2, 3].map(|pc| theft.start_pc(pc));
    theft.await_workers(1, 4);
}

/// The invitation's coordinators have no majority for either side, until the one that stays shows its revocations.
#[test]
fn one_coordinator_that_stays_keeps_new_workers_from_the_thief_of_another() {
    let mut theft = Theft::new();
    theft.replace(0);
    theft.replace(1);
    let _thief = theft.run_grid_of_one();
    let _pcs = [0, 1, 2, 3, 4, 5].map(|pc| theft.start_pc(pc));
    theft.await_workers(2, 6);
}

#[test]
fn replaced_hosts_do_not_take_back_a_worker_that_knows_their_successors() {
    let mut theft = Theft::new();
    theft.replace(0);
    theft.replace(1);
    let pc = theft.start_pc(0);
    theft.await_workers(2, 1);
    drop(pc);
    theft.await_workers(2, 0);

    let known = theft.saved_roster();
    let _thieves = [0, 1].map(|host| {
        theft.stolen[host].roster.coordinators[2].peer.id = NodeId::from_bytes([1; 32]);
        theft.run_stolen(host)
    });
    // The operator's grid has lost its majority with those addresses, so the roster must tell where the worker turns.
    let _pc = theft.start_pc(0);
    let has_turned = || Ok((theft.saved_roster() != known).then_some(()));
    assert!(until("another roster", Duration::from_secs(5), has_turned).is_err(), "it believes the thief");
}

#[test]
fn a_worker_that_was_sent_to_wrong_addresses_comes_back_with_no_restart() {
    let mut theft = Theft::new();
    let _pc = theft.start_pc(0);
    theft.await_workers(1, 1);
    theft.mislead(|member| member.peer.addresses = vec!["127.0.0.1:1".parse().unwrap()]);
    theft.await_workers(1, 1);
}

#[test]
fn a_thief_cannot_change_which_grid_a_worker_belongs_to() {
    let mut theft = Theft::new();
    let _pc = theft.start_pc(0);
    theft.await_workers(1, 1);
    fs::remove_file(theft.stolen[0].dir.join("GRID")).unwrap();
    let made_up = assay_commitment::SecretKey::from_bytes([1; 32]);
    theft.mislead_with(|roster| {
        roster
            .changes
            .key_changes
            .0
            .push(made_up.sign(assay_protocol::KeyChange { successor: roster.grid_key }))
    });
    theft.await_workers(1, 1);
}

/// The worker's invitation is made out of date, as by a change while it was off. It must still come to trust the present
/// coordinators, or the later theft of one would lose it.
fn assert_comes_back_although(outdate: impl Fn(&mut assay_protocol::Peer)) {
    let (mut theft, _pc) = await_trust_in_successor(|invitation| outdate(&mut invitation.coordinators[2]));
    theft.mislead(|member| member.peer.addresses = vec!["127.0.0.1:1".parse().unwrap()]);
    theft.await_workers(1, 1);
}

fn await_trust_in_successor(outdate: impl Fn(&mut assay_protocol::Invitation)) -> (Theft, Pc) {
    let mut theft = Theft::new();
    let mut invitation: assay_protocol::Invitation = theft.invitation.trim().parse().unwrap();
    outdate(&mut invitation);
    theft.invitation = invitation.to_string();
    theft.replace(1);
    let pc = theft.start_pc(0);
    let successor = theft.cluster.roster().coordinators[1].peer.id;
    // In the file, a trusted key is followed by its addresses: here one, of IPv4, on loopback.
    let entry = [&successor.as_bytes()[..], &[1, 0, 127]].concat();
    let is_trusted = || {
        let file = fs::read(theft.cluster.dir().join("pc-0/trusted-coordinators")).unwrap_or_default();
        Ok(file.windows(entry.len()).any(|it| it == entry).then_some(()))
    };
    until("the worker to trust the successor", TIMEOUT / 2, is_trusted).unwrap();
    (theft, pc)
}

/// Its session might be with a thief, who would hide the address. This worker gets no session at all.
#[test]
fn a_worker_finds_a_coordinator_that_has_moved_by_anothers_answer() {
    await_trust_in_successor(|invitation| {
        invitation.coordinators[2].addresses = vec!["127.0.0.1:1".parse().unwrap()];
        invitation.secret = assay_commitment::Hash([1; 32]);
    });
}

#[test]
fn a_worker_keeps_up_with_the_grid_though_a_coordinator_has_moved() {
    assert_comes_back_although(|peer| peer.addresses = vec!["127.0.0.1:1".parse().unwrap()]);
}

#[test]
fn a_worker_keeps_up_with_the_grid_though_a_coordinator_has_left_with_no_revocation() {
    assert_comes_back_although(|peer| peer.id = assay_commitment::SecretKey::from_bytes([1; 32]).id());
}

#[test]
fn a_worker_leaves_a_thiefs_grid_that_the_other_coordinators_have_contradicted() {
    let mut theft = Theft::new();
    let thief = theft.run_grid_of_one();
    let (dir, thiefs_key) = (theft.cluster.dir().join("pc-0"), theft.stolen[0].key.id());
    // The file ends with the coordinators that the worker has asked about.
    let the_thief_alone = [&[1], &thiefs_key.as_bytes()[..]].concat();
    let has_asked = || {
        Ok(fs::read(dir.join("trusted-coordinators")).ok().filter(|file| file.ends_with(&the_thief_alone)))
    };
    // The theft is not known yet, so a new worker picks that host one time in three.
    let joins_the_thief = || {
        _ = fs::remove_dir_all(&dir);
        let pc = theft.start_pc(0);
        let joined = theft.has_workers(0, 1, Duration::from_secs(2));
        Ok(joined.and_then(|_| until("its question", TIMEOUT / 4, has_asked)).ok().map(|_| pc))
    };
    let misled =
        until("the worker to pick the thief, and to ask the others", 2 * TIMEOUT, joins_the_thief).unwrap();
    drop((misled, thief));

    theft.replace(0);
    let _pc = theft.start_pc(0);
    theft.await_workers(1, 1);
}

/// Only their revocations tell this from a grid whose other two hosts have been retired.
#[test]
fn a_thief_who_speaks_while_the_other_coordinators_are_silent_does_not_keep_the_worker() {
    let mut theft = Theft::new();
    theft.replace(0);
    let _thief = theft.run_grid_of_one();
    let others = ["coordinator-1", "coordinator-2"];
    others.iter().for_each(|name| theft.cluster.pause(name).unwrap());
    let misled = theft.start_pc(0);
    theft.await_workers(0, 1);
    drop(misled);
    others.iter().for_each(|name| theft.cluster.resume(name).unwrap());
    theft.await_workers(1, 0);

    let _pc = theft.start_pc(0);
    theft.has_workers(1, 1, Duration::from_secs(5)).expect("the worker stays with the thief");
}
