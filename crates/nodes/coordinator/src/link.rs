//! The link between a gateway and the leader.
//!
//! Each end is a pair of queues. The leader's own gateway shares them; any other has them carried over one
//! stream. Whatever has piled up is sent together, and nothing waits for more, so batches are large exactly
//! when the grid is busy. A link loses nothing until it breaks, and a broken link is never resumed.
//!
//! A link is broken as soon as its far end is suspect, since Raft is by then electing or doing without that node. That
//! costs no work: the gateway's runners are only suspect in turn, until their next inventories.

use std::{
    io,
    sync::{Arc, Mutex},
};

use assay_commitment::NodeId;
use assay_https::{Error, PeerWatch, Stream, encode_frame, read_frame};
use assay_liveness::Liveness;
use assay_protocol::{Assignment, Build, FetchCapability, Inventory, Prefetch, Report, Roster};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    sync::mpsc,
};

use crate::{params::LINK_HEARTBEAT, shared::View};

/// Where a coordinator accepts links, on the port that it has for Raft.
pub(crate) const PATH: &str = "/link/3";

/// A few for each coordinator: a restarted one leaves a connection behind for some seconds.
pub(crate) const LINKS_MAX: usize = 64;
/// A full queue toward the leader makes sessions wait, and that slows their runners.
const UP_QUEUE_MAX: usize = 4096;
/// A full queue toward a gateway breaks the link, since the leader waits for nobody. This is ten for each of 25,000
/// workers.
const DOWN_QUEUE_MAX: usize = 250_000;
/// A notary's inventory of 400,000 outputs is 18 MB.
const FRAME_BYTES_MAX: usize = 128 << 20;
const BATCH_BYTES: usize = 64 << 10;

/// Names a session within its gateway. Never used twice by one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SessionId(pub u64);

/// A message from a gateway to the leader. Any signatures in it have been checked.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    /// The first message of a session on any link.
    Inventory(SessionId, Box<Inventory>, Arc<Build>),
    Report(SessionId, Report),
    /// We have ended the session, and the runner will probably open another.
    Away(SessionId),
    /// The runner has fallen silent.
    Suspect(SessionId),
    /// A silent runner has spoken again.
    Alive(SessionId),
    /// The runner has hung up, broken the rules, or been silent for a whole lease.
    Gone(SessionId),
    /// The first message on a link: the gateway's own key, build and roster.
    Hello(NodeId, Arc<Build>, Arc<Roster>),
}

/// A message from the leader to a gateway.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    /// An assignment. The gateway adds its signed fetch capability, which keeps signing off the leader's loop.
    Assign(SessionId, Box<Assignment>),
    /// A renewed capability, for the gateway to sign.
    Renew(SessionId, Box<FetchCapability>),
    /// One encoded `ToRunner`, for all of these.
    Send(Vec<SessionId>, Bytes),
    /// The runner has since been heard of through another session.
    Evict(SessionId),
    /// The leader's latest summary of the grid.
    View(Arc<View>),
    /// The gateway adds the capability.
    Prefetch(SessionId, Box<Prefetch>),
    /// The figure of the fleet that a [`View`] has no place for. It is sent from format 8 on.
    NotaryCoreRate(u64),
}

/// One end of a link: a queue to send on, and one to receive from.
pub(crate) struct LinkEnd<Out, In> {
    pub send: mpsc::Sender<Out>,
    pub receive: mpsc::Receiver<In>,
}

pub(crate) type GatewayEnd = LinkEnd<Up, Down>;
pub(crate) type LeaderEnd = LinkEnd<Down, Up>;

/// Hands gateways' new links to the leader's loop. While this node does not lead, they are dropped.
#[derive(Clone, Default)]
pub(crate) struct LeaderInbox(Arc<Mutex<Option<mpsc::Sender<NewLink>>>>);

/// A gateway's link, as the leader's loop first gets it.
pub(crate) struct NewLink {
    pub member_id: usize,
    pub link: LeaderEnd,
}

impl LeaderInbox {
    /// A leader greets the link at once. Its loop may take seconds to begin with a large job, and gateways that waited for
    /// that would think themselves cut off, and shed the whole fleet.
    pub fn offer(&self, member_id: usize, link: LeaderEnd) {
        if let Some(sender) = &*self.0.lock().unwrap()
            && let Ok(room) = sender.try_reserve()
        {
            let _ = link.send.try_send(Down::View(Arc::default()));
            room.send(NewLink { member_id, link });
        }
    }

    pub fn open(&self) -> mpsc::Receiver<NewLink> {
        let (sender, new_links) = mpsc::channel(LINKS_MAX);
        *self.0.lock().unwrap() = Some(sender);
        new_links
    }
}

pub(crate) fn pair() -> (GatewayEnd, LeaderEnd) {
    let (up, down) = (mpsc::channel(UP_QUEUE_MAX), mpsc::channel(DOWN_QUEUE_MAX));
    (LinkEnd { send: up.0, receive: down.1 }, LinkEnd { send: down.0, receive: up.1 })
}

impl<Out: DeserializeOwned, In: Serialize> LinkEnd<Out, In> {
    /// Connects these queues to a stream, until the link breaks.
    pub async fn carry(self, stream: Stream) -> Result<(), Error> {
        let ((from, to), far_end) = (tokio::io::split(stream), PeerWatch::new(LINK_HEARTBEAT));
        tokio::select! {
            ended = write(self.receive, to) => ended,
            ended = read(far_end.watch(from), self.send) => ended,
            _ = far_end.until(|verdict| verdict != Liveness::Alive) => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        }
    }
}

/// Each frame is an `Option`, and `None` is a heartbeat.
async fn write<T: Serialize>(
    mut queue: mpsc::Receiver<T>,
    mut to: impl AsyncWrite + Unpin,
) -> Result<(), Error> {
    loop {
        let first = match tokio::time::timeout(LINK_HEARTBEAT, queue.recv()).await {
            Ok(None) => return Ok(()),
            waited => waited.unwrap_or(None),
        };
        let mut batch = Vec::from(encode_frame(&first));
        while batch.len() < BATCH_BYTES
            && let Ok(next) = queue.try_recv()
        {
            batch.extend_from_slice(&encode_frame(&Some(next)));
        }
        to.write_all(&batch).await?;
        to.flush().await?;
    }
}

async fn read<T: DeserializeOwned>(
    from: impl AsyncRead + Unpin,
    queue: mpsc::Sender<T>,
) -> Result<(), Error> {
    let mut from = BufReader::with_capacity(BATCH_BYTES, from);
    loop {
        if let Some(message) = read_frame(&mut from, FRAME_BYTES_MAX).await?
            && queue.send(message).await.is_err()
        {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leader_greets_a_link_and_it_does_so_before_its_loop_has_begun() {
        let inbox = LeaderInbox::default();
        let is_greeted = || {
            let (mut gateways, leaders) = pair();
            inbox.offer(0, leaders);
            gateways.receive.try_recv().is_ok()
        };
        assert!(!is_greeted());
        let new_links = inbox.open();
        assert!(is_greeted());
        drop(new_links);
        assert!(!is_greeted());
    }

    #[test]
    fn the_link_keeps_its_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Option<Up>>("up")
            .with::<Option<Down>>("down")
            .check("link", VersionedBy::Format);
    }
}
