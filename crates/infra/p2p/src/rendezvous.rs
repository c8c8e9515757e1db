//! A worker's side of the signals: asking and answering, and punching a hole to a peer.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Mutex,
};

use assay_commitment::NodeId;
use assay_protocol::{Handle, Peer, Reach};
use quinn::ConnectionId;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    mac::{MacKey, Tag, is_same},
    params::SIGNAL_FIRST_WAIT,
    signal::{Body, Nonce, Pass, Signal},
    socket::Socket,
};

/// A dial gives up after six seconds.
const PUNCH_TRIES: u32 = 4;
/// Some routers remember a stray packet, and then give their own PC another port for its answer. So the first knocks
/// pass only the caller's NATs, and die on the way. The later ones go all the way, for a caller behind more than two.
const SHORT_KNOCKS: u32 = 2;
const SHORT_KNOCK_HOPS: u32 = 3;
/// A worker has a public address, and one on its own network.
const KNOCKS_MAX: usize = 2;

/// The state behind a worker's signals.
#[derive(Debug)]
pub(crate) struct Rendezvous {
    pub socket: Socket,
    pub id: NodeId,
    tokens: MacKey,
    /// What each introducer that answers has last said.
    pub registrations: Mutex<Vec<Registration>>,
    waiting: Mutex<HashMap<Nonce, oneshot::Sender<Answer>>>,
}

/// What one introducer has said to this worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Registration {
    pub introducer: SocketAddr,
    pub address: SocketAddr,
    pub pass: Pass,
}

impl Registration {
    pub fn handle(&self) -> Handle {
        Handle {
            introducer: self.introducer,
            address: self.address,
            expires: self.pass.expires,
            tag: self.pass.tag,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Answer {
    pub from: SocketAddr,
    pub signal: Signal,
    pub arrived: Instant,
}

impl Rendezvous {
    pub fn new(socket: Socket, id: NodeId) -> Self {
        Self {
            socket,
            id,
            tokens: MacKey::random(),
            registrations: Mutex::default(),
            waiting: Mutex::default(),
        }
    }

    /// Opens the NATs between this worker and `peer`. Returns where to dial it, and the connection id to dial with.
    pub async fn punch(&self, peer: &Peer) -> Option<(SocketAddr, ConnectionId)> {
        let (registrations, first) = (self.registrations.lock().unwrap().clone(), rand::random::<u16>());
        let knocks = knocks_for(peer, self.socket.address, &registrations);
        // A hostile peer may name anybody as its introducer.
        let calls: Vec<_> = (registrations.iter())
            .filter_map(|ours| {
                Some((ours, *peer.handles.iter().find(|it| it.introducer == ours.introducer)?))
            })
            .collect();
        let send = |nonce, tries: u32| {
            let knock = Signal::new(nonce, Body::Knock(peer.id));
            for &to in &knocks {
                if peer.reach != Reach::Open && !is_private(to.ip()) && tries < SHORT_KNOCKS {
                    self.socket.send_nearby(to, knock, SHORT_KNOCK_HOPS);
                } else {
                    self.socket.send(to, knock);
                }
            }
            if !calls.is_empty() && (peer.reach != Reach::Open || tries > 0) {
                let (ours, callee) = calls[(usize::from(first) + tries as usize) % calls.len()];
                self.socket.send(ours.introducer, Signal::new(nonce, Body::Call { pass: ours.pass, callee }));
            }
        };
        match self.ask(PUNCH_TRIES, send).await? {
            Answer { from, signal: Signal { nonce, body: Body::Here(token), .. }, .. } => {
                Some((from, ConnectionId::new(&[nonce, token].concat())))
            }
            _ => None,
        }
    }

    /// Whether a dial from `caller` has a connection id that [`punch`](Self::punch) was given at that address.
    pub fn is_expected(&self, caller: SocketAddr, id: &ConnectionId) -> bool {
        matches!(id.as_chunks(), (&[nonce, token], []) if is_same(token, self.token(caller, nonce)))
    }

    fn token(&self, caller: SocketAddr, nonce: Nonce) -> Tag {
        self.tokens.tag((caller, nonce))
    }

    /// Calls `send` with a nonce and the number of tries so far, until a signal with that nonce arrives.
    pub async fn ask(&self, tries: u32, mut send: impl FnMut(Nonce, u32)) -> Option<Answer> {
        let (nonce, (answer, mut answered)) = (rand::random(), oneshot::channel());
        self.waiting.lock().unwrap().insert(nonce, answer);
        let _question = OpenQuestion(self, nonce);
        for tried in 0..tries {
            send(nonce, tried);
            if let Ok(answer) = timeout(SIGNAL_FIRST_WAIT * (1 << tried), &mut answered).await {
                return answer.ok();
            }
        }
        None
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.lock().unwrap().is_empty()
    }

    /// Takes a signal that has just been read from the socket.
    /// Returns whether it was an answer that we were waiting for.
    pub fn receive(&self, from: SocketAddr, signal: Signal) -> bool {
        let Signal { nonce, body, .. } = signal;
        let caller = match body {
            Body::Knock(callee) if callee == self.id => from,
            Body::Called { password, caller } if self.is_password(password) => caller,
            Body::Seen { .. } | Body::Checked | Body::Here(_) => {
                let Some(asker) = self.waiting.lock().unwrap().remove(&nonce) else { return false };
                let _ = asker.send(Answer { from, signal, arrived: self.socket.last_arrival() });
                return true;
            }
            _ => return false,
        };
        self.socket.send(caller, Signal::new(nonce, Body::Here(self.token(caller, nonce))));
        false
    }

    pub fn pass_for(&self, introducer: SocketAddr) -> Option<Pass> {
        self.registrations
            .lock()
            .unwrap()
            .iter()
            .find(|ours| ours.introducer == introducer)
            .map(|ours| ours.pass)
    }

    fn is_password(&self, password: Tag) -> bool {
        self.registrations.lock().unwrap().iter().any(|ours| is_same(ours.pass.password, password))
    }
}

/// Forgets a nonce when its asker gives up.
struct OpenQuestion<'a>(&'a Rendezvous, Nonce);

impl Drop for OpenQuestion<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().unwrap().remove(&self.1);
    }
}

/// Where to knock for `peer`. Its private address means something only behind the same router. Elsewhere, knocking there
/// would let a stranger poke at the volunteer's own network.
fn knocks_for(peer: &Peer, bound: SocketAddr, ours: &[Registration]) -> Vec<SocketAddr> {
    let is_seen_at = |ip| peer.addresses.first().is_some_and(|theirs| theirs.ip() == ip);
    let may_be_neighbours = ours.is_empty()
        || ours.iter().any(|ours| is_private(ours.address.ip()) || is_seen_at(ours.address.ip()));
    let addresses = peer.addresses.iter().take(KNOCKS_MAX).filter(|to| to.is_ipv4() == bound.is_ipv4());
    addresses.filter(|to| may_be_neighbours || !is_private(to.ip())).copied().collect()
}

/// Whether packets for this address stay on the sender's own network.
fn is_private(address: IpAddr) -> bool {
    address.is_loopback()
        || address.is_unspecified()
        || address.is_multicast()
        || match address {
            IpAddr::V4(address) => address.is_private() || address.is_link_local(),
            IpAddr::V6(address) => {
                address.is_unique_local()
                    || address.is_unicast_link_local()
                    || address.to_ipv4_mapped().is_some()
            }
        }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use assay_commitment::SecretKey;
    use assay_https::tls::Identity;
    use assay_limits::WireBytes;
    use tokio::net::UdpSocket;

    use super::*;
    use crate::{Config, Endpoint, quic};

    #[tokio::test]
    async fn a_worker_answers_no_stray_knock_no_forged_call_and_no_dial_without_its_token() {
        let (key, wire) = (SecretKey::from_bytes([1; 32]), Arc::<WireBytes>::default());
        let worker = Endpoint::bind(&Config { wire: wire.clone(), ..Config::loopback() }, &key).unwrap();
        let (listener, at) = (worker.listen(1), worker.peer().addresses[0]);
        let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let send = async |body| stranger.send_to(&Signal::new([7; 8], body).encode(), at).await.unwrap();

        send(Body::Knock(NodeId::from_bytes([2; 32]))).await;
        send(Body::Called { password: [0; 8], caller: stranger.local_addr().unwrap() }).await;
        let knock_bytes = send(Body::Knock(key.id())).await;
        let mut here = [0; 100];
        let here_bytes = stranger.recv(&mut here).await.unwrap();
        let Some(Signal { nonce, body: Body::Here(token), .. }) = Signal::decode(&here[..here_bytes]) else {
            panic!()
        };
        assert!(here_bytes < knock_bytes);

        // The token is good, but this dial comes from another port.
        let id = ConnectionId::new(&[nonce, token].concat());
        let thief = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
        let dial = thief.connect_with(
            quic::client_config(&Identity::new(&key), key.id(), id, &Config::loopback()),
            at,
            "worker",
        );
        let is_ignored = async {
            while listener.dials_ignored() == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            dialled = dial.unwrap() => panic!("the dial was answered: {dialled:?}"),
            () = is_ignored => assert_eq!(wire.sent(), here_bytes as u64 + 42),
        }
    }
}
