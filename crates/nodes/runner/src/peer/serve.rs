//! Answering one request, which gets only what its fetch capability allows. Notaries may read anything.

use std::{io, pin::pin, sync::Arc, time::Duration};

use assay_commitment::{Encoder, Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_fetch::{ReaderClass, params::ACKNOWLEDGEMENT_DELAY};
use assay_net::{Connection, Error, RecvStream, decode, encode_frame, read_content, read_length};
use assay_protocol::{AttemptKind, FetchCapability, Grant, PrefetchItem, TableAck};
use postcard::ser_flavors::Size;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

use super::{
    BATCH_MAX, PIECE_FOLLOWS, PIECE_MISSING, PeerQuery, PieceLocation, QUERY_BYTES_MAX, REQUEST_QUEUED,
    TABLE_BYTES_MAX, WantedPiece,
    buffer_pool::{ConnectionQuota, Reservation, WRITE_BYTES_MIN},
    denied, notaries,
    send_buffer::{PendingWrite, SendBuffer},
};
use crate::{HeldOutput, NotaryService, UploadKind, links::UplinkReply, node::RunnerNode};

/// For a query or a table to arrive, behind all that its sender is serving.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const WRITE_BYTES: usize = 128 << 10;
/// Each write from disk costs a trip to another thread. Parts are the bulk of what a notary sends, and this is a
/// quarter of what QUIC buffers for each reader anyway.
const PART_WRITE_BYTES: usize = 512 << 10;
/// A frame in a vector that may be half empty, its decoded form, and a copy for QUIC or the store.
const MEMORY_PER_FRAME_BYTE: usize = 4;

/// A peer's request, whose fetch capability has been verified.
pub(super) struct IncomingRequest {
    pub node: Arc<RunnerNode>,
    pub connection: Connection,
    pub quota: Arc<ConnectionQuota>,
    pub is_notary: bool,
    pub capability: FetchCapability,
}

/// A piece, with the output that it is part of.
type Found = (Option<Arc<HeldOutput>>, Piece);

impl IncomingRequest {
    /// Reads the query, and replies to it.
    pub async fn answer(
        self,
        mut send: SendBuffer,
        mut receive: RecvStream,
        table_uploads: Arc<Semaphore>,
        _reservation: Reservation,
    ) -> Result<(), Error> {
        let (query, _reservation) = self.read(&mut receive, QUERY_BYTES_MAX).await?;
        match query {
            PeerQuery::Pieces(wants) => {
                let hung_up = send.stream.stopped();
                tokio::select! {
                    sent = self.send_pieces(&mut send, &wants[..wants.len().min(BATCH_MAX)]) => sent?,
                    _ = hung_up => return Ok(()),
                }
                send.deliver().await;
                Ok(())
            }
            PeerQuery::Column { piece, roots } => {
                self.reply(&mut send, self.column(piece, roots).await).await
            }
            PeerQuery::Table(root) => self.reply(&mut send, self.table(root).await).await,
            PeerQuery::StoreTable { replaces } => {
                let _first_in_line = table_uploads.acquire().await;
                let ack = self.store_table(&mut receive, replaces).await;
                self.reply(&mut send, ack).await
            }
        }
    }

    /// Reads the next frame, and returns it with the reservation that covers it.
    async fn read<T: DeserializeOwned>(
        &self,
        from: &mut RecvStream,
        bytes_max: usize,
    ) -> Result<(T, Reservation), Error> {
        let arrive = async {
            let bytes = read_length(from, bytes_max).await?;
            let reservation = self.quota.reserve(MEMORY_PER_FRAME_BYTE * bytes).await;
            Ok::<_, Error>((read_content(from, bytes).await?, reservation))
        };
        let arrived = timeout(REQUEST_TIMEOUT, arrive).await;
        let (frame, reservation) = arrived.map_err(|_| Error::Timeout(REQUEST_TIMEOUT))??;
        self.node.pay_for_reading(&self.connection, frame.len()).await;
        Ok((decode(&frame)?, reservation))
    }

    async fn reply(&self, send: &mut SendBuffer, answer: io::Result<impl Serialize>) -> Result<(), Error> {
        let answer = answer.map_err(|error| error.to_string());
        let bytes = postcard::serialize_with_flavor(&answer, Size::default())?;
        let _reservation = self.quota.reserve(MEMORY_PER_FRAME_BYTE * bytes).await;
        let up = &self.node.link_with(self.connection.remote()).up;
        up.limiter.write_all(&mut send.stream, &encode_frame(&answer)).await?;
        send.deliver().await;
        Ok(())
    }

    /// Whether the caller may read this piece.
    fn allows(&self, WantedPiece { location, name }: WantedPiece) -> bool {
        let capability = &self.capability;
        self.is_notary
            || match (location, &capability.grant) {
                (PieceLocation::Output { task, piece }, _) => capability.allows(task, piece),
                (PieceLocation::Input(UploadKind::Part), Grant::Prefetch(item)) => {
                    *item == PrefetchItem::Part(name)
                }
                (PieceLocation::Input(UploadKind::Attachment), Grant::Prefetch(item)) => {
                    *item == PrefetchItem::Attachments
                }
                (PieceLocation::Input(UploadKind::Part), _) => capability.fetched_stage().is_none(),
                (PieceLocation::Input(UploadKind::Attachment), _) => capability.kind.runs_kernel(),
            }
    }

    /// An uploaded part or attachment that this worker has: one that it prefetched, an attachment of a program that it
    /// runs, or a part that it fetched for the task that the capability names.
    fn kept_input(&self, kind: UploadKind, name: PieceRef) -> Option<Piece> {
        let (node, FetchCapability { job, task, .. }) = (&self.node, &self.capability);
        let used = match kind {
            UploadKind::Part => node.output_store.cached_input((*job, *task), name),
            UploadKind::Attachment => node.programs.attachment(*job, name),
        };
        used.or_else(|| node.output_store.prefetched(*job, kind, name)?.get(name))
    }

    /// The piece, if it is here and the caller may read it.
    pub(super) async fn find(&self, want: WantedPiece) -> Option<Found> {
        let WantedPiece { location, name } = want;
        let job = self.allows(want).then_some(self.capability.job)?;
        let found = match (location, self.node.notary_service()) {
            (PieceLocation::Output { task, piece }, _) => self
                .node
                .held_piece(job, task, piece, name)
                .await
                .map(|(output, piece)| (Some(output), piece))?,
            (PieceLocation::Input(kind), Some(notary_service)) => {
                let found = match self.capability.grant {
                    Grant::Prefetch(_) => notary_service.uploaded(job, kind, name).await,
                    _ => notary_service.input(job, kind, name).await,
                };
                (
                    None,
                    found.inspect_err(|error| tracing::debug!(%job, %error, "cannot serve an input")).ok()?,
                )
            }
            (PieceLocation::Input(kind), None) => (None, self.kept_input(kind, name)?),
        };
        #[cfg(feature = "lab")]
        let found = self.apply_fault_hooks(want, found).await?;
        Some(found)
    }

    async fn send_pieces(&self, send: &mut SendBuffer, wants: &[WantedPiece]) -> io::Result<()> {
        #[cfg(feature = "lab")]
        if self.send_slowly(send, wants).await? {
            return Ok(());
        }
        let class = match self.capability.is_background {
            _ if self.is_notary => ReaderClass::Notary,
            false => ReaderClass::Ordinary,
            true => ReaderClass::Background,
        };
        let uplink = &self.node.link_with(self.connection.remote()).up;
        let mut reply = uplink.reply(self.capability.job, class, self.capability.attempt.0);
        let (start, mut first) = self.wait_in_queue(send, &mut reply, wants).await?;
        send.stream.write_all(&vec![PIECE_MISSING; start]).await?;
        if first.is_none() {
            return Ok(());
        }
        let mut pending = self.next_write(&wants[start..]).await;
        for (at, &want) in wants.iter().enumerate().skip(start) {
            let found = if first.is_some() { first.take() } else { self.find(want).await };
            if pending.is_full() {
                self.write(send, &mut reply, pending).await?;
                pending = self.next_write(&wants[at..]).await;
            }
            let Some((output, piece)) = found else {
                pending.bytes.push(PIECE_MISSING);
                continue;
            };
            pending.bytes.push(PIECE_FOLLOWS);
            reply.begin(want.name);
            #[cfg(feature = "lab")]
            if let (Some(fault_hooks), PieceLocation::Output { .. }) = (&self.node.fault_hooks, want.location)
            {
                fault_hooks.moved(
                    &self.capability,
                    self.connection.remote(),
                    crate::TransferDirection::Served,
                    want.name.bytes,
                );
            }
            let (blocks, mut encoder) = (piece.in_memory().is_none(), Encoder::new(piece));
            loop {
                let fill =
                    move |mut pending: PendingWrite| (pending.fill_from(&mut encoder), encoder, pending);
                let ended;
                (ended, encoder, pending) =
                    if blocks { spawn_blocking(move || fill(pending)).await? } else { fill(pending) };
                if let (Err(error), Some(output)) = (&ended, &output) {
                    self.node.note_unreadable(output, error);
                }
                if matches!(ended, Ok(true)) {
                    break;
                }
                self.write(send, &mut reply, pending).await.and(ended)?;
                pending = self.next_write(&wants[at..]).await;
            }
        }
        self.write(send, &mut reply, pending).await
    }

    /// Finds the first piece that is here, and waits for its turn. Returns it, with how many before it are missing.
    ///
    /// If that takes long, the reader is told that it is queued. That one byte does not wait for the rate limiter, or
    /// the last of 2,000 readers would take us for dead; the limiter charges for it afterwards.
    async fn wait_in_queue(
        &self,
        send: &mut SendBuffer,
        reply: &mut UplinkReply<'_>,
        wants: &[WantedPiece],
    ) -> io::Result<(usize, Option<Found>)> {
        let mut ready = pin!(async {
            for (at, &want) in wants.iter().enumerate() {
                if let Some(found) = self.find(want).await {
                    reply.wait_for_first_quantum(want.name).await;
                    return (at, Some(found));
                }
            }
            (wants.len(), None)
        });
        if let Ok(first) = timeout(ACKNOWLEDGEMENT_DELAY, &mut ready).await {
            return Ok(first);
        }
        send.stream.write_all(&[REQUEST_QUEUED]).await?;
        Ok(ready.await)
    }

    async fn write(
        &self,
        send: &mut SendBuffer,
        reply: &mut UplinkReply<'_>,
        pending: PendingWrite,
    ) -> io::Result<()> {
        let bytes = send.load(pending);
        reply.write(send, &bytes).await?;
        send.settle(&self.quota).await;
        Ok(())
    }

    /// Reserves a buffer for the next write of these pieces.
    async fn next_write(&self, wants: &[WantedPiece]) -> PendingWrite {
        let is_part =
            wants.first().is_some_and(|want| want.location == PieceLocation::Input(UploadKind::Part));
        let most = if is_part { PART_WRITE_BYTES } else { WRITE_BYTES };
        let needed =
            wants.iter().fold(WRITE_BYTES_MIN as u64, |sum, want| sum.saturating_add(want.name.bytes));
        PendingWrite::new(self.quota.reserve_write(needed.min(most as u64) as usize).await)
    }

    fn notary_service(&self) -> io::Result<&dyn NotaryService> {
        self.node.notary_service().ok_or_else(|| denied("this is not a notary"))
    }

    async fn column(&self, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        if !matches!(&self.capability.grant, Grant::Inputs { reads, .. } if reads.piece == piece)
            || roots.len() > BATCH_MAX
        {
            return Err(denied("the capability is not for that column"));
        }
        notaries::column(self.notary_service()?, self.capability.job, piece, roots).await
    }

    async fn table(&self, root: Root) -> io::Result<Arc<PieceTable>> {
        if self.capability.grant != Grant::Output {
            return Err(denied("the capability is not for a whole output"));
        }
        self.notary_service()?.table(self.capability.job, root).await
    }

    async fn store_table(
        &self,
        from: &mut RecvStream,
        replaces: Option<Root>,
    ) -> io::Result<Signed<TableAck>> {
        self.notary_service()?;
        if !matches!(self.capability.kind, AttemptKind::Produce | AttemptKind::Adjudicate) {
            return Err(denied("the capability is not a producer's"));
        }
        let (table, _reservation) = self
            .read(from, TABLE_BYTES_MAX)
            .await
            .map_err(|cause| io::Error::new(io::ErrorKind::InvalidData, cause))?;
        self.notary_service()?.store_table(&self.capability, table, replaces).await
    }

    #[cfg(feature = "lab")]
    async fn apply_fault_hooks(&self, want: WantedPiece, found: Found) -> Option<Found> {
        use crate::ServingBehaviour;

        let Some(fault_hooks) = &self.node.fault_hooks else { return Some(found) };
        let serving = match want.location {
            PieceLocation::Output { task, piece } => fault_hooks.serve(self.capability.job, task, piece),
            PieceLocation::Input(_) => fault_hooks.serve_input(),
        };
        let (output, mut piece) = found;
        match serving {
            ServingBehaviour::Honest => {}
            ServingBehaviour::Withhold => return None,
            ServingBehaviour::Stall => std::future::pending().await,
            ServingBehaviour::Corrupt => {
                let mut bytes = piece.to_bytes().ok()?.to_vec();
                *bytes.last_mut()? ^= 1;
                piece = Piece::from_bytes(bytes);
            }
        }
        Some((output, piece))
    }
}

impl RunnerNode {
    /// Counts a frame that a caller has sent, and waits until our download limit allows for it.
    pub(super) async fn pay_for_reading(&self, connection: &Connection, bytes: usize) {
        connection.count_read(bytes);
        self.link_with(connection.remote()).down.limiter.take(bytes).await;
    }

    /// A piece of one of our outputs, if it has this name.
    pub(super) async fn held_piece(
        &self,
        job: JobId,
        task: TaskId,
        index: u32,
        name: PieceRef,
    ) -> Option<(Arc<HeldOutput>, Piece)> {
        let output = self.output_store.get(job, task).filter(|output| output.has(index, name))?;
        let piece = match output.ready(index) {
            Some(piece) => piece.clone(),
            None => {
                let unread = output.clone();
                let read = spawn_blocking(move || unread.piece(index)).await.ok()?;
                read.inspect_err(|error| self.note_unreadable(&output, error)).ok()?
            }
        };
        Some((output, piece))
    }
}
