//! One request for pieces, from the reader's side.
//!
//! It has no deadline, since a busy holder may honestly keep it queued for many minutes. It says what happens to it,
//! and the attempt's [`FetchPlan`](assay_fetch::FetchPlan) decides whether to go on waiting.

use std::io;

use assay_commitment::Mismatch;
use assay_net::{Connection, Error, RecvStream, encode_frame};
use assay_protocol::Peer;

use super::{PIECE_FOLLOWS, PeerClient, PeerQuery, PieceLocation, REQUEST_QUEUED, WantedPiece};
use crate::{links::DownlinkShare, output_store::InputCache};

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
    /// It has passed our own upload limit.
    Paid,
    /// It goes over this connection.
    Connected(Connection),
    /// The holder will serve it in its turn.
    Queued,
    /// About this many bytes of a piece are here.
    Receiving { at: usize, bytes: u64 },
    /// A piece is in the input cache.
    Arrived { at: usize },
}

impl PeerClient<'_> {
    /// Puts each piece in the input cache as it arrives, so those before a failure are not lost.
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
        let link = self.node.link_with(holder.id);
        // Waiting for the upload limiter before we dial also paces our dials, since each wait pays off some of their
        // cost.
        let request = self.with_capability(&encode_frame(&PeerQuery::Pieces(wants.to_vec())));
        link.up.limiter.take(request.len()).await;
        on_event(PullEvent::Paid);
        let connection = self.node.peers.pool.connection(holder).await?;
        on_event(PullEvent::Connected(connection.clone()));
        let pulled = async {
            let (stream, status) = ask(&connection, &request, || on_event(PullEvent::Queued)).await?;
            let expected =
                wants.iter().fold(0, |sum, want| want.name.bytes.saturating_add(sum).saturating_add(1));
            let _expected = connection.expect_reply(expected);
            let mut buffer =
                vec![0; expected.min(READ_BYTES_MAX.min(link.down.limiter.quantum()) as u64) as usize];
            buffer[0] = status;
            let share = link.down.share();
            let mut reply = ReplyReader { connection: &connection, stream, share, buffer, start: 0, end: 1 };
            self.receive(holder, wants, &mut reply, input_cache, &on_event).await
        };
        // A holder that has restarted ignores its old connections.
        pulled.await.inspect_err(|error| {
            if matches!(error, PullError::Lost(_)) {
                self.node.peers.pool.forget(&connection);
            }
        })
    }

    async fn receive(
        self,
        holder: &Peer,
        wants: &[WantedPiece],
        reply: &mut ReplyReader<'_>,
        input_cache: &InputCache,
        on_event: &(impl Fn(PullEvent) + Sync),
    ) -> Result<(), PullError> {
        let mut outcome = Ok(());
        for (at, want) in wants.iter().enumerate() {
            if reply.byte().await? != PIECE_FOLLOWS {
                outcome = Err(PullError::Missing);
                continue;
            }
            let (mut decoder, backing) =
                input_cache.expect(&self.node.output_store, want.name).map_err(PullError::Local)?;
            let blame =
                |error| if Mismatch::caused(&error) { PullError::Forged } else { PullError::Local(error) };
            let mut bytes = 0;
            let piece = loop {
                let mut unread = &reply.buffer[reply.start..reply.end];
                let piece = decoder.feed(&mut unread).map_err(blame)?;
                bytes += (reply.end - unread.len() - reply.start) as u64;
                reply.start = reply.end - unread.len();
                if let Some(piece) = piece {
                    break piece;
                }
                // The count includes the proof's hashes, which add 0.4%.
                on_event(PullEvent::Receiving { at, bytes: bytes.min(want.name.bytes) });
                reply.refill().await?;
            };
            input_cache.insert(piece, backing);
            on_event(PullEvent::Arrived { at });
            tracing::trace!(holder = ?holder.id, piece = ?want.location, "fetched");
            #[cfg(feature = "lab")]
            if let Some(fault_hooks) = &self.node.fault_hooks {
                fault_hooks.moved(
                    &self.capability.body,
                    holder.id,
                    crate::TransferDirection::Fetched,
                    want.name.bytes,
                );
            }
        }
        outcome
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
            match self.node.held_piece(self.capability.body.job, task, piece, want.name).await {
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

/// Sends a request, and waits for its turn without a buffer. Returns the byte that says whether the first piece follows.
async fn ask(connection: &Connection, request: &[u8], queued: impl Fn()) -> Result<(RecvStream, u8), Error> {
    let _expected = connection.expect_reply(1);
    let (mut send, mut stream) = connection.open().await?;
    send.write_all(request).await.map_err(io::Error::from)?;
    drop(send);
    let mut status = [0];
    let mut next_byte = async || {
        stream.read(&mut status).await.map_err(io::Error::from)?.ok_or(Error::Ended)?;
        connection.count_read(1);
        Ok::<_, Error>(status[0])
    };
    let mut status = next_byte().await?;
    if status == REQUEST_QUEUED {
        queued();
        status = next_byte().await?;
    }
    Ok((stream, status))
}

/// The pieces that come back, read within our download limit.
struct ReplyReader<'a> {
    connection: &'a Connection,
    stream: RecvStream,
    share: DownlinkShare<'a>,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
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
        let bytes = self.stream.read(&mut self.buffer).await.map_err(io::Error::from)?.ok_or(Error::Ended)?;
        self.connection.count_reply(bytes);
        (self.start, self.end) = (0, bytes);
        self.share.pay(bytes).await;
        Ok(())
    }
}
