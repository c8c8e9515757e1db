//! Answering one request, which gets only what its ticket allows. Notaries may read anything.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_commit::{Encoder, NodeId, Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_net::{Error, RecvStream, SendStream, encode_frame, read_frame_bytes};
use assay_protocol::{Deposit, Duty, Grant, Ticket};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

use super::{
    BATCH_MAX, PIECE_FOLLOWS, PIECE_MISSING, Place, QUERY_BYTES_MAX, Query, TABLE_BYTES_MAX, Want, notaries,
    refusal,
};
use crate::{Input, Office, Output, gate::Turn, node::Node};

/// For a query or a table to arrive, behind all that its sender is serving.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const WRITE_BYTES: usize = 128 << 10;
/// Each write from disk costs a trip to another thread. Parts are the bulk of what a notary sends, and this is a
/// quarter of what QUIC buffers for each reader anyway.
const PART_WRITE_BYTES: usize = 512 << 10;

pub(super) async fn read<T: DeserializeOwned>(
    node: &Node,
    caller: NodeId,
    from: &mut RecvStream,
    bytes_max: usize,
    limit: Duration,
) -> Result<T, Error> {
    let frame =
        timeout(limit, read_frame_bytes(from, bytes_max)).await.map_err(|_| Error::Timeout(limit))??;
    node.link_with(caller).down.limiter.take(frame.len()).await;
    Ok(postcard::from_bytes(&frame)?)
}

pub(super) struct Request {
    pub node: Arc<Node>,
    pub caller: NodeId,
    pub is_notary: bool,
    pub ticket: Ticket,
    pub send: SendStream,
    pub receive: RecvStream,
}

impl Request {
    /// Ends once the caller has the answer, since the connection may be closed then.
    pub async fn answer(mut self, deposits: Arc<Semaphore>) -> Result<(), Error> {
        self.write_answer(&deposits).await?;
        if self.send.finish().is_ok() {
            let _ = self.send.stopped().await;
        }
        Ok(())
    }

    async fn write_answer(&mut self, deposits: &Semaphore) -> Result<(), Error> {
        match read(&self.node, self.caller, &mut self.receive, QUERY_BYTES_MAX, REQUEST_TIMEOUT).await? {
            Query::Pieces(wants) => {
                let hung_up = self.send.stopped();
                tokio::select! {
                    sent = self.send_pieces(&wants[..wants.len().min(BATCH_MAX)]) => Ok(sent?),
                    _ = hung_up => Ok(()),
                }
            }
            Query::Column { piece, roots } => self.reply(self.column(piece, roots).await).await,
            Query::Table(root) => self.reply(self.table(root).await).await,
            Query::Deposit { replaces } => {
                let _turn = deposits.acquire().await;
                let deposit = self.deposit(replaces).await;
                self.reply(deposit).await
            }
        }
    }

    async fn write_in(&mut self, turn: Option<Turn>, bytes: &[u8]) -> io::Result<()> {
        let up = &self.node.link_with(self.caller).up;
        match turn {
            Some(turn) => {
                self.node.peers.part_queue.write_all(&up.limiter, turn, &mut self.send, bytes).await
            }
            None => up.write_pieces(&mut self.send, bytes).await,
        }
    }

    async fn reply(&mut self, answer: io::Result<impl Serialize>) -> Result<(), Error> {
        let frame = encode_frame(&answer.map_err(|error| error.to_string()));
        Ok(self.node.link_with(self.caller).up.limiter.write_all(&mut self.send, &frame).await?)
    }

    fn allows(&self, place: Place) -> bool {
        let ticket = &self.ticket;
        self.is_notary
            || match place {
                Place::Output { task, piece } => ticket.allows(task, piece),
                Place::Input(Input::Part) => ticket.task.stage == 0 && ticket.duty.runs_kernel(),
                Place::Input(Input::Attachment) => ticket.duty.runs_kernel(),
            }
    }

    /// The piece, with the output that it is part of.
    async fn find(&self, Want { place, name }: Want) -> Option<(Option<Arc<Output>>, Piece)> {
        let job = self.allows(place).then_some(self.ticket.job)?;
        match place {
            Place::Output { task, piece } => {
                self.node.shelved(job, task, piece, name).await.map(|(output, piece)| (Some(output), piece))
            }
            Place::Input(kind) => {
                let found = self.node.office()?.input(job, kind, name).await;
                let found = found.inspect_err(|error| tracing::debug!(%job, %error, "cannot serve an input"));
                Some((None, found.ok()?))
            }
        }
    }

    async fn send_pieces(&mut self, wants: &[Want]) -> io::Result<()> {
        let (mut buffer, mut turn) = (Vec::new(), None);
        for &want in wants {
            let found = self.find(want).await;
            #[cfg(feature = "lab")]
            let found = self.let_meddle(want, found).await;
            let Some((output, piece)) = found else {
                buffer.push(PIECE_MISSING);
                continue;
            };
            buffer.push(PIECE_FOLLOWS);
            let is_part = want.place == Place::Input(Input::Part);
            turn = is_part.then(|| self.node.peers.part_queue.turn_for_part(&self.ticket, Instant::now()));
            let bytes = if is_part { PART_WRITE_BYTES } else { WRITE_BYTES };
            let (blocks, mut encoder) = (piece.in_memory().is_none(), Encoder::new(piece));
            loop {
                let fill = move |mut buffer| (encoder.fill(&mut buffer, bytes), encoder, buffer);
                let ended;
                (ended, encoder, buffer) =
                    if blocks { spawn_blocking(move || fill(buffer)).await? } else { fill(buffer) };
                if let (Err(error), Some(output)) = (&ended, &output) {
                    self.node.note_unreadable(output, error);
                }
                if matches!(ended, Ok(true)) {
                    break;
                }
                self.write_in(turn, &buffer).await.and(ended)?;
                buffer.clear();
            }
        }
        // This may be all of a small part, so it queues too.
        self.write_in(turn, &buffer).await
    }

    fn office(&self) -> io::Result<&dyn Office> {
        self.node.office().ok_or_else(|| refusal("this is not a notary"))
    }

    async fn column(&self, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        if !matches!(&self.ticket.grant, Grant::Inputs(reads) if reads.piece == piece)
            || roots.len() > BATCH_MAX
        {
            return Err(refusal("the ticket is not for that column"));
        }
        notaries::column(self.office()?, self.ticket.job, piece, roots).await
    }

    async fn table(&self, root: Root) -> io::Result<Arc<PieceTable>> {
        if self.ticket.grant != Grant::Output {
            return Err(refusal("the ticket is not for a whole output"));
        }
        self.office()?.table(self.ticket.job, root).await
    }

    async fn deposit(&mut self, replaces: Option<Root>) -> io::Result<Signed<Deposit>> {
        self.office()?;
        if !matches!(self.ticket.duty, Duty::Produce | Duty::Judge) {
            return Err(refusal("the ticket is not a producer's"));
        }
        let table = read(&self.node, self.caller, &mut self.receive, TABLE_BYTES_MAX, REQUEST_TIMEOUT).await;
        self.office()?.deposit(&self.ticket, table.map_err(io::Error::other)?, replaces).await
    }

    #[cfg(feature = "lab")]
    async fn let_meddle<T>(&self, want: Want, found: Option<(T, Piece)>) -> Option<(T, Piece)> {
        use crate::{Direction, Serving};

        let (Some(mischief), Place::Output { task, piece: index }) = (&self.node.mischief, want.place) else {
            return found;
        };
        let (output, mut piece) = found?;
        match mischief.serve(self.ticket.job, task, index) {
            Serving::Honest => {}
            Serving::Withhold => return None,
            Serving::Stall => std::future::pending().await,
            Serving::Corrupt => {
                let mut bytes = piece.to_bytes().ok()?.to_vec();
                *bytes.last_mut()? ^= 1;
                piece = Piece::from_bytes(bytes);
            }
        }
        mischief.moved(&self.ticket, self.caller, Direction::Served, want.name.bytes);
        Some((output, piece))
    }
}

impl Node {
    /// A piece of one of our outputs, if it has this name.
    pub(super) async fn shelved(
        &self,
        job: JobId,
        task: TaskId,
        index: u32,
        name: PieceRef,
    ) -> Option<(Arc<Output>, Piece)> {
        let output = self.shelf.get(job, task).filter(|output| output.has(index, name))?;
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
