//! Reading from a worker that cannot be dialled, and serving one, through a notary. See journal/pass-through.md.
//!
//! Reader and holder each keep one stream to that notary, for all their requests. The reader puts the holder's id before its usual
//! request. The notary puts the reader's id there instead, so the holder checks and queues the request as any other of that reader's.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Instant,
};

use assay_commitment::{Hash, NodeId};
use assay_fetch::params::REDIAL_AFTER;
use assay_https::{
    Body, Error, Multiplexed, Stream, body_reader, encode_frame, read_frame, serve_multiplexed,
};
use assay_protocol::{Peer, can_connect};
use bytes::Bytes;
use tokio::sync::OnceCell;

use crate::{
    RunnerNode,
    transfer::{Lingering, NotaryReply, Reader, Reply, THROUGH_PATH, open_ended, read_capability},
};

/// Most holders that have failed have left for good, so all are forgotten when there are this many.
const FAILED_HOLDERS_MAX: usize = 8192;

/// A reader's streams to the notaries, and what it knows of the way to each holder.
#[derive(Default)]
pub struct ThroughNotaries {
    streams: Lingering<NodeId, OnceCell<Multiplexed>>,
    failures: Mutex<HashMap<NodeId, Failures>>,
}

#[derive(Clone, Copy, Default)]
struct Failures {
    latest_dial: Option<Instant>,
    /// Changes with each failed request, and so picks another notary.
    salt: u8,
}

impl ThroughNotaries {
    /// Whether a dial has no chance: by the two NATs' kinds, or because one has lately failed, as behind one carrier's NAT.
    pub fn is_only_way(&self, own: &Peer, holder: &Peer) -> bool {
        !can_connect(own.reach, holder.reach)
            || self.failures_of(holder.id).latest_dial.is_some_and(|at| at.elapsed() < REDIAL_AFTER)
    }

    pub fn note_failed_dial(&self, holder: NodeId) {
        self.note(holder, |failures| failures.latest_dial = Some(Instant::now()));
    }

    pub fn forget_failures(&self, holder: NodeId) {
        self.failures.lock().unwrap().remove(&holder);
    }

    /// The notary may be at fault as well as the holder.
    pub fn note_failed_request(&self, holder: NodeId) {
        self.note(holder, |failures| failures.salt = rand::random());
    }

    /// Sends an encoded request for pieces.
    pub async fn ask(
        &self,
        node: &RunnerNode,
        holder: NodeId,
        request: &[u8],
    ) -> Result<Box<dyn Reply>, Error> {
        // All readers choose alike, so a holder keeps one stream.
        let (roster, key) = (node.roster(), (holder, self.failures_of(holder).salt));
        let notaries = roster.notaries_for(Hash::of_value("assay pass through", &key)).into_iter();
        let notary = notaries.map(|it| &it.peer).min_by_key(|it| node.peers.is_deprioritised(it.id));
        let notary = notary.ok_or(Error::Ended)?;
        if self.streams.get(&notary.id).is_some_and(|it| it.get().is_some_and(Multiplexed::is_closed)) {
            self.streams.remove(&notary.id);
        }
        let shared = self.streams.get_or_default(notary.id);
        let open = async || {
            let capability = read_capability(&mut &*request).await?;
            Multiplexed::over(node.https.open_stream_with(notary, THROUGH_PATH, capability.into()).await?)
                .await
        };
        let stream =
            shared.get_or_try_init(open).await.inspect_err(|_| node.peers.deprioritise(notary.id))?;
        let (body, credit) = open_ended(Bytes::from([&encode_frame(&holder), request].concat()));
        let body = Box::new(body_reader(stream.ask(body).await?));
        Ok(Box::new(NotaryReply { body, credit, _stream: Some(shared) }))
    }

    /// Closes the streams that have fallen idle, for ever.
    pub async fn sweep(&self) {
        self.streams.sweep().await;
    }

    fn failures_of(&self, holder: NodeId) -> Failures {
        self.failures.lock().unwrap().get(&holder).copied().unwrap_or_default()
    }

    fn note(&self, holder: NodeId, change: impl FnOnce(&mut Failures)) {
        let mut failures = self.failures.lock().unwrap();
        if failures.len() >= FAILED_HOLDERS_MAX {
            failures.clear();
        }
        change(failures.entry(holder).or_default());
    }
}

/// The holder's side: answers the requests that a notary passes on, until it hangs up.
pub async fn serve(node: Arc<RunnerNode>, stream: Stream) -> Result<(), Error> {
    let answer = async |node: Arc<RunnerNode>, request: Body| {
        let mut request = body_reader(request);
        let id = read_frame(&mut request, size_of::<NodeId>()).await?;
        let reader = Reader::admit(node.clone(), id, &mut request).await?;
        let wants = reader.read_wants(&mut request, node.quota()).await?;
        Ok(reader.into_body(wants, request, || ()))
    };
    serve_multiplexed(stream, |request| answer(node.clone(), request)).await
}
