//! The real transport, on loopback.

use assay_commitment::SecretKey;
use assay_https::{NodeRoutes, Server};
use assay_protocol::Peer;
use axum::Router;
use tempfile::TempDir;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::harness::{ValueList, eventually, values};
use crate::{Config, MemberHealth, RaftMember, Replica, StartError, format};

/// A key, a disk and a port, which serves the routes of whichever replica was last started here.
struct Host {
    key: SecretKey,
    peer: Peer,
    dir: TempDir,
    serving: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Host {
    async fn new() -> Self {
        let key = SecretKey::from_bytes(rand::random());
        // On an address of its own, nobody takes the port between two starts.
        let ip = if cfg!(target_os = "linux") { [127, 78, rand::random(), 1] } else { [127, 0, 0, 1] };
        let address = Server::bind((ip, 0).into(), None).await.unwrap().address().unwrap();
        let (peer, dir) = (Peer::open(key.id(), vec![address]), TempDir::new().unwrap());
        Self { key, peer, dir, serving: Mutex::default() }
    }

    async fn start(&self, members: &[RaftMember]) -> Result<Replica<ValueList>, StartError> {
        let mut serving = self.serving.lock().await;
        if let Some(earlier) = serving.take() {
            earlier.abort();
            let _ = earlier.await;
        }
        let config = Config {
            dir: self.dir.path().into(),
            revision: members.iter().map(|member| member.member_id as u64).sum(),
            members: members.to_vec(),
        };
        let (replica, router) = Replica::start(config, &self.key).await?;
        let server = Server::bind(self.peer.addresses[0], None).await.unwrap();
        let server = server.with_nodes(NodeRoutes::new(self.key.clone(), router));
        *serving = Some(AbortOnDropHandle::new(tokio::spawn(server.serve(Router::new()))));
        Ok(replica)
    }
}

async fn start_all(hosts: &[Host], members: &[RaftMember]) -> Vec<Replica<ValueList>> {
    let replicas = futures::future::try_join_all(hosts.iter().map(|host| host.start(members))).await.unwrap();
    eventually("all are ready", || replicas.iter().all(|replica| replica.health().is_ready())).await;
    replicas
}

/// A busy machine may make any one attempt time out.
async fn read(replica: &Replica<ValueList>) -> Vec<u64> {
    for _ in 0..20 {
        if let Ok(list) = replica.read(values).await {
            return list;
        }
    }
    panic!("cannot read: {}", replica.health());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_host_takes_over_a_vote_and_the_old_key_is_locked_out() {
    let mut hosts = vec![Host::new().await, Host::new().await, Host::new().await];
    let old_members = RaftMember::founders(hosts.iter().map(|host| host.peer.clone()));
    hosts.iter().for_each(|host| format(host.dir.path(), 3).unwrap());
    let replicas = start_all(&hosts, &old_members).await;
    while read(&replicas[2]).await.is_empty() {
        let _ = replicas[1].propose(7).await;
    }
    for replica in replicas {
        replica.shutdown().await;
    }

    let old = std::mem::replace(&mut hosts[2], Host::new().await);
    assert!(matches!(hosts[2].start(&old_members).await, Err(StartError::NotAMember(_))));
    let mut members = old_members.clone();
    members[2] = RaftMember { member_id: 3, peer: hosts[2].peer.clone(), is_leaving: false };
    let replicas = start_all(&hosts, &members).await;
    assert_eq!(read(&replicas[2]).await[0], 7);

    let ghost = old.start(&old_members).await.unwrap();
    let alone = MemberHealth::Waiting { absent: vec![0, 1], lost: vec![], can_force: false };
    eventually("nobody answers the old key", || ghost.health() == alone).await;
}
