//! One request for pieces, from the reader's side.
//!
//! Nothing here has a deadline, since a busy holder may honestly keep a request queued for many minutes. It says what
//! happens to it, and the attempt's [`FetchPlan`](assay_fetch::FetchPlan) decides whether to go on waiting. The plan
//! drops a request that is not acknowledged in time, and the transport fails one whose connection has died.

use std::io;

use assay_commitment::Mismatch;
use assay_https::{Error, encode_frame};
use assay_protocol::Peer;
use tokio::{io::AsyncReadExt, sync::watch};

use super::{
    AskedName, FIRST_CREDIT_BYTES, PIECE_FOLLOWS, PeerClient, PieceLocation, PieceRequest, REQUEST_QUEUED,
    Reply, WantedPiece, credit,
};
use crate::{
    links::DownlinkShare,
    output_store::{Arrival, InputCache},
};

const READ_BYTES_MAX: usize = 128 << 10;

/// Why a request did not bring all of its pieces.
#[derive(Debug, thiserror::Error)]
pub enum PullError {
    #[error("it does not have every piece")]
    Missing,
    #[error("it sent wrong bytes")]
    Forged,
    #[error(transparent)]
    Lost(#[from] Error),
    /// A fault of this machine, which asking another holder would not mend.
    #[error(transparent)]
    Local(io::Error),
}

/// What happens to a request. Pieces are named by their position in it.
pub enum PullEvent {
    /// It has passed our own limits on uploads and on dials. The holder has not seen it yet.
    Paid,
    /// The holder will serve it in its turn.
    Queued,
    /// About this many bytes of a piece are here.
    Receiving { at: usize, bytes: u64 },
    /// A piece is in the input cache.
    Arrived { at: usize },
}

impl PeerClient<'_> {
    /// Puts each piece in the input cache as it arrives. If the request fails or is dropped, the cache also keeps the
    /// verified start of the piece that was under way, and the next request resumes it.
    pub async fn pull(
        self,
        holder: &Peer,
        wants: &[WantedPiece],
        input_cache: &InputCache,
        on_event: impl Fn(PullEvent) + Sync,
    ) -> Result<(), PullError> {
        if holder.id == self.node.key.id() {
            return self.take_from_own_outputs(wants, input_cache, on_event).await;
        }
        let arrivals: Vec<_> = wants.iter().map(|want| input_cache.expect(want.name)).collect();
        let resumed = |(&want, arrival): (_, &Arrival)| WantedPiece { resume_at: arrival.position(), ..want };
        let wants: Vec<_> = wants.iter().zip(&arrivals).map(resumed).collect();

        let (link, request) = (self.node.link_with(holder.id), self.with_capability(&encode_frame(&wants)));
        let is_notary = self.node.roster().is_notary(holder.id);
        if !is_notary {
            self.node.role.until_free_to_dial(holder).await;
        }
        link.up.limiter.take(request.len()).await;
        on_event(PullEvent::Paid);
        let queued = || on_event(PullEvent::Queued);
        let expected =
            wants.iter().fold(0, |sum, want| want.name.bytes.saturating_add(sum).saturating_add(1));
        let is_paced = expected > FIRST_CREDIT_BYTES
            && self.node.role.store().is_none()
            && link.down.unused_credit_bytes_max().is_some();
        let mut reply = if is_notary {
            self.ask_notary_for_pieces(holder, request, is_paced, &queued).await?
        } else {
            let request =
                PieceRequest { encoded: &request, job: self.capability.body.job, reply_bytes: expected };
            self.node.role.ask_worker(self.node, holder, request, &queued).await?
        };
        let credit = reply.take_credit_writer().filter(|_| is_paced);

        // A request may be queued for minutes, so it has no buffer until its first piece begins.
        let mut status = reply.read_u8().await.map_err(Error::from)?;
        if status == REQUEST_QUEUED {
            queued();
            status = reply.read_u8().await.map_err(Error::from)?;
        }
        link.down.line.note_reply(expected);
        let mut buffer =
            vec![0; expected.min(READ_BYTES_MAX.min(link.down.limiter.quantum()) as u64) as usize];
        buffer[0] = status;
        let (received_bytes, watched) = watch::channel(0);
        let reader =
            ReplyReader { reply, share: link.down.share(), buffer, start: 0, end: 1, received_bytes };
        let granting = async {
            if let Some(credit) = credit {
                credit::grant(credit, &link.down, expected, watched).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = self.receive_all(holder, &wants, arrivals, reader, &on_event) => outcome,
            never = granting => never,
        }
    }

    async fn receive_all(
        self,
        holder: &Peer,
        wants: &[WantedPiece],
        arrivals: Vec<Arrival<'_>>,
        mut reader: ReplyReader<'_>,
        on_event: impl Fn(PullEvent),
    ) -> Result<(), PullError> {
        let mut outcome = Ok(());
        for (at, arrival) in arrivals.into_iter().enumerate() {
            if reader.byte().await? != PIECE_FOLLOWS {
                outcome = Err(PullError::Missing);
                continue;
            }
            self.receive(arrival, &mut reader, |bytes| on_event(PullEvent::Receiving { at, bytes })).await?;
            on_event(PullEvent::Arrived { at });
            tracing::trace!(holder = ?holder.id, piece = ?wants[at].location, "fetched");
            #[cfg(feature = "lab")]
            if let Some(fault_hooks) = &self.node.fault_hooks {
                let direction = crate::TransferDirection::Fetched;
                fault_hooks.moved(&self.capability.body, holder.id, direction, wants[at].name.bytes);
            }
        }
        reader.reply.finish();
        outcome
    }

    /// Reads one piece into the input cache, telling `progress` how many of its bytes are here.
    async fn receive(
        self,
        mut arrival: Arrival<'_>,
        reader: &mut ReplyReader<'_>,
        progress: impl Fn(u64),
    ) -> Result<(), PullError> {
        let blame =
            |error| if Mismatch::caused(&error) { PullError::Forged } else { PullError::Local(error) };
        loop {
            let mut unread = &reader.buffer[reader.start..reader.end];
            let is_whole = arrival.feed(&self.node.output_store, &mut unread).map_err(blame)?;
            reader.start = reader.end - unread.len();
            if is_whole {
                return Ok(());
            }
            progress(arrival.bytes());
            reader.refill().await?;
        }
    }

    async fn take_from_own_outputs(
        self,
        wants: &[WantedPiece],
        input_cache: &InputCache,
        on_event: impl Fn(PullEvent),
    ) -> Result<(), PullError> {
        let mut outcome = Ok(());
        for (at, want) in wants.iter().enumerate() {
            let PieceLocation::Output { task, piece } = want.location else { return Err(PullError::Missing) };
            match self
                .node
                .held_piece(self.capability.body.job, task, piece, AskedName::Whole(want.name), true)
                .await
            {
                Some((output, piece)) => {
                    input_cache.borrow_from(output, piece);
                    on_event(PullEvent::Arrived { at });
                }
                None => outcome = Err(PullError::Missing),
            }
        }
        outcome
    }
}

/// The pieces that come back, read within our download limit.
struct ReplyReader<'a> {
    reply: Box<dyn Reply>,
    share: DownlinkShare<'a>,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    received_bytes: watch::Sender<u64>,
}

impl ReplyReader<'_> {
    async fn byte(&mut self) -> Result<u8, Error> {
        if self.start == self.end {
            self.refill().await?;
        }
        self.start += 1;
        Ok(self.buffer[self.start - 1])
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let bytes = self.reply.read(&mut self.buffer).await?;
        if bytes == 0 {
            return Err(Error::Ended);
        }
        (self.start, self.end) = (0, bytes);
        self.share.pay(bytes).await;
        self.received_bytes.send_modify(|total| *total += bytes as u64);
        Ok(())
    }
}
