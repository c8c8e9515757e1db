//! How a worker learns its public address and its [`Reach`], and stays reachable.

use std::{
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use assay_governor::{Queues, SeenWaits};
use assay_protocol::{Peer, Reach};
use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    introducer::second_address,
    params::KEEP_ALIVE,
    rendezvous::{Registration, Rendezvous},
    signal::{Body, Signal},
};

/// These take 2.8 s.
const HELLO_TRIES: u32 = 3;
/// Most workers are not open, and wait for all of these before they know their reach: 1.2 s.
const CHECK_TRIES: u32 = 2;
/// A worker that hears nothing keeps its reach for this many more rounds, so that a notary's restart goes unnoticed.
const SILENT_ROUNDS_MAX: u32 = 2;

/// Keeps `peer` true, for ever.
pub(crate) async fn run(
    rendezvous: Arc<Rendezvous>,
    mut introducers: watch::Receiver<Vec<SocketAddr>>,
    peer: watch::Sender<Peer>,
) {
    let mut silent_rounds = 0;
    loop {
        let asked = introducers.borrow_and_update().clone();
        let answers = join_all(asked.iter().map(|&introducer| hello(&rendezvous, introducer))).await;
        let seen: Vec<_> = answers.into_iter().flatten().collect();
        silent_rounds = if seen.is_empty() { silent_rounds + 1 } else { 0 };
        if !seen.is_empty() || silent_rounds > SILENT_ROUNDS_MAX {
            let before = std::mem::replace(&mut *rendezvous.registrations.lock().unwrap(), seen.clone());
            // The loss of one introducer is no news, or the whole fleet would report it. Callers skip it by themselves.
            let is_news = |ours: &Registration| !peer.borrow().handles.contains(&ours.handle());
            if seen.iter().any(is_news) || (seen.is_empty() && !before.is_empty()) {
                peer.send_replace(describe(&rendezvous, &seen).await);
            }
        }
        let _ = timeout(KEEP_ALIVE, introducers.changed()).await;
    }
}

/// This worker as its peers must know it, by what the introducers have `seen`.
async fn describe(rendezvous: &Rendezvous, seen: &[Registration]) -> Peer {
    let Some(first) = seen.first() else { return Peer::unreachable(rendezvous.id) };
    let reach = if is_open(rendezvous, first).await {
        Reach::Open
    } else if is_symmetric(rendezvous, first, seen).await {
        Reach::Hard
    } else {
        Reach::Punchable
    };
    let local = local_address(rendezvous.socket.address, first.introducer);
    let addresses =
        [first.address].into_iter().chain(local.filter(|&local| local != first.address)).collect();
    tracing::info!(address = %first.address, ?reach, "learned how other workers can reach this one");
    Peer { id: rendezvous.id, addresses, reach, handles: seen.iter().map(Registration::handle).collect() }
}

async fn hello(rendezvous: &Rendezvous, introducer: SocketAddr) -> Option<Registration> {
    let body = Body::Hello(rendezvous.pass_for(introducer));
    let send = |nonce, _| rendezvous.socket.send(introducer, Signal::new(nonce, body));
    match rendezvous.ask(HELLO_TRIES, send).await?.signal.body {
        Body::Seen { address, pass, .. } => Some(Registration { introducer, address, pass }),
        _ => None,
    }
}

/// An introducer's answer to a probe of the line.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// When the probe arrived, by the introducer's clock.
    pub time: Duration,
    /// The time on the way there and back, without any wait for either end's CPU.
    pub round_trip: Duration,
    /// How much of that all workers spend in queues at the introducer's site.
    pub site: Queues,
}

/// It is sent only once, or nobody could tell which try was answered.
pub(crate) async fn read_clock(
    rendezvous: &Rendezvous,
    introducer: SocketAddr,
    waits: SeenWaits,
) -> Option<ClockReading> {
    let (body, sent) = (Body::Hello(rendezvous.pass_for(introducer)), Instant::now());
    let send = |nonce, tries| {
        if tries == 0 {
            rendezvous.socket.send(introducer, Signal { nonce, body, waits });
        }
    };
    let answer = rendezvous.ask(HELLO_TRIES, send).await?;
    let Body::Seen { micros, held_micros, .. } = answer.signal.body else { return None };
    let round_trip = answer
        .arrived
        .checked_duration_since(sent)?
        .checked_sub(Duration::from_micros(held_micros.into()))?;
    let [up, down] = answer.signal.waits.map(Option::unwrap_or_default);
    Some(ClockReading { time: Duration::from_micros(micros), round_trip, site: Queues { up, down } })
}

/// Whether a datagram gets in from a port that this worker has never sent to.
async fn is_open(rendezvous: &Rendezvous, &Registration { introducer, pass, .. }: &Registration) -> bool {
    let send = |nonce, _| rendezvous.socket.send(introducer, Signal::new(nonce, Body::Check(pass)));
    rendezvous.ask(CHECK_TRIES, send).await.is_some()
}

/// Whether two destinations see different addresses. With only one opinion, the guess is the commoner kind of NAT.
async fn is_symmetric(rendezvous: &Rendezvous, first: &Registration, seen: &[Registration]) -> bool {
    let second =
        if seen.len() == 1 { hello(rendezvous, second_address(first.introducer)).await } else { None };
    seen.iter().chain(&second).any(|other| other.address != first.address)
}

/// This worker's address on its own network. Connecting a UDP socket picks the route, and sends nothing.
fn local_address(bound: SocketAddr, towards: SocketAddr) -> Option<SocketAddr> {
    let socket = UdpSocket::bind((bound.ip(), 0)).ok()?;
    socket.connect(towards).ok()?;
    Some(SocketAddr::new(socket.local_addr().ok()?.ip(), bound.port()))
}
