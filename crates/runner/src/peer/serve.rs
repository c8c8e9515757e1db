//! Answering one request, which gets only what its ticket allows. Notaries may read anything.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_commit::{Encoder, Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_net::{Connection, Error, RecvStream, decode, encode_frame, read_content, read_length};
use assay_protocol::{Deposit, Duty, Grant, Ticket};
use postcard::ser_flavors::Size;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

use super::{
    BATCH_MAX, PIECE_FOLLOWS, PIECE_MISSING, Place, QUERY_BYTES_MAX, Query, TABLE_BYTES_MAX, Want,
    budget::{Account, Loan, WRITE_BYTES_MIN},
    notaries,
    outflow::{Draft, Outflow},
    refusal,
};
use crate::{Input, Office, Output, gate::Turn, node::Node};

/// For a query or a table to arrive, behind all that its sender is serving.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const WRITE_BYTES: usize = 128 << 10;
/// Each write from disk costs a trip to another thread. Parts are the bulk of what a notary sends, and this is a
/// quarter of what QUIC buffers for each reader anyway.
const PART_WRITE_BYTES: usize = 512 << 10;
/// A frame in a vector that may be half empty, its decoded form, and a copy for QUIC or the store.
const ROOM_PER_FRAME_BYTE: usize = 4;

pub(super) struct Request {
    pub node: Arc<Node>,
    pub connection: Connection,
    pub account: Arc<Account>,
    pub is_notary: bool,
    pub ticket: Ticket,
    pub send: Outflow,
    pub receive: RecvStream,
}

impl Request {
    pub async fn answer(mut self, deposits: Arc<Semaphore>, _room: Loan) -> Result<(), Error> {
        let (query, _room) = self.read(QUERY_BYTES_MAX).await?;
        match query {
            Query::Pieces(wants) => {
                let hung_up = self.send.stream.stopped();
                tokio::select! {
                    sent = self.send_pieces(&wants[..wants.len().min(BATCH_MAX)]) => sent?,
                    _ = hung_up => return Ok(()),
                }
                self.deliver().await;
                Ok(())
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

    /// The next frame, and the room that it takes up.
    async fn read<T: DeserializeOwned>(&mut self, bytes_max: usize) -> Result<(T, Loan), Error> {
        let arrive = async {
            let bytes = read_length(&mut self.receive, bytes_max).await?;
            let room = self.account.reserve(ROOM_PER_FRAME_BYTE * bytes).await;
            Ok::<_, Error>((read_content(&mut self.receive, bytes).await?, room))
        };
        let arrived = timeout(REQUEST_TIMEOUT, arrive).await;
        let (frame, room) = arrived.map_err(|_| Error::Timeout(REQUEST_TIMEOUT))??;
        self.node.pay_for_reading(&self.connection, frame.len()).await;
        Ok((decode(&frame)?, room))
    }

    async fn write_in(&mut self, turn: Option<Turn>, draft: Draft) -> io::Result<()> {
        let (up, bytes) = (&self.node.link_with(self.connection.remote()).up, self.send.load(draft));
        match turn {
            Some(turn) => {
                self.node.peers.part_queue.write_all(&up.limiter, turn, &mut self.send, &bytes).await?
            }
            None if self.is_notary => up.write_for_notary(&mut self.send, &bytes).await?,
            None => up.write_pieces(&mut self.send, &bytes).await?,
        }
        self.send.settle(&self.account).await;
        Ok(())
    }

    async fn reply(&mut self, answer: io::Result<impl Serialize>) -> Result<(), Error> {
        let answer = answer.map_err(|error| error.to_string());
        let bytes = postcard::serialize_with_flavor(&answer, Size::default())?;
        let _room = self.account.reserve(ROOM_PER_FRAME_BYTE * bytes).await;
        let up = &self.node.link_with(self.connection.remote()).up;
        up.limiter.write_all(&mut self.send.stream, &encode_frame(&answer)).await?;
        self.deliver().await;
        Ok(())
    }

    /// Ends once the caller has the answer. Until then it takes up room, and the connection must stay open.
    async fn deliver(&mut self) {
        if self.send.stream.finish().is_ok() {
            let _ = self.send.stream.stopped().await;
        }
    }

    fn allows(&self, place: Place) -> bool {
        let ticket = &self.ticket;
        self.is_notary
            || match place {
                Place::Output { task, piece } => ticket.allows(task, piece),
                Place::Input(Input::Part) => ticket.fetched_stage().is_none(),
                Place::Input(Input::Attachment) => ticket.duty.runs_kernel(),
            }
    }

    /// The piece, with the output that it is part of.
    pub(super) async fn find(&self, Want { place, name }: Want) -> Option<(Option<Arc<Output>>, Piece)> {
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
        #[cfg(feature = "lab")]
        if self.trickle(wants).await? {
            return Ok(());
        }
        let (mut draft, mut turn) = (self.draft(wants).await, None);
        for (at, &want) in wants.iter().enumerate() {
            let found = self.find(want).await;
            #[cfg(feature = "lab")]
            let found = self.let_meddle(want, found).await;
            if draft.is_full() {
                self.write_in(turn, draft).await?;
                draft = self.draft(&wants[at..]).await;
            }
            let Some((output, piece)) = found else {
                draft.bytes.push(PIECE_MISSING);
                continue;
            };
            draft.bytes.push(PIECE_FOLLOWS);
            let is_part = want.place == Place::Input(Input::Part);
            turn = is_part.then(|| self.node.peers.part_queue.turn_for_part(&self.ticket, Instant::now()));
            let (blocks, mut encoder) = (piece.in_memory().is_none(), Encoder::new(piece));
            loop {
                let fill = move |mut draft: Draft| (draft.fill_from(&mut encoder), encoder, draft);
                let ended;
                (ended, encoder, draft) =
                    if blocks { spawn_blocking(move || fill(draft)).await? } else { fill(draft) };
                if let (Err(error), Some(output)) = (&ended, &output) {
                    self.node.note_unreadable(output, error);
                }
                if matches!(ended, Ok(true)) {
                    break;
                }
                self.write_in(turn, draft).await.and(ended)?;
                draft = self.draft(&wants[at..]).await;
            }
        }
        // This may be all of a small part, so it queues too.
        self.write_in(turn, draft).await
    }

    /// Room for the next write of these pieces.
    async fn draft(&self, wants: &[Want]) -> Draft {
        let most = match wants.first() {
            Some(want) if want.place == Place::Input(Input::Part) => PART_WRITE_BYTES,
            // In a crowd, one chunk takes minutes to leave.
            _ => self.node.link_with(self.connection.remote()).up.share().min(WRITE_BYTES as u64) as usize,
        };
        let needed =
            wants.iter().fold(WRITE_BYTES_MIN as u64, |sum, want| sum.saturating_add(want.name.bytes));
        let room = self.account.reserve_write((needed.min(most as u64) as usize).max(WRITE_BYTES_MIN)).await;
        Draft::new(room)
    }

    fn office(&self) -> io::Result<&dyn Office> {
        self.node.office().ok_or_else(|| refusal("this is not a notary"))
    }

    async fn column(&self, piece: u32, roots: Vec<Root>) -> io::Result<Vec<PieceRef>> {
        if !matches!(&self.ticket.grant, Grant::Inputs { reads, .. } if reads.piece == piece)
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
        let (table, _room) = self.read(TABLE_BYTES_MAX).await.map_err(io::Error::other)?;
        self.office()?.deposit(&self.ticket, table, replaces).await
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
        mischief.moved(&self.ticket, self.connection.remote(), Direction::Served, want.name.bytes);
        Some((output, piece))
    }
}

impl Node {
    /// Counts a frame that a caller has sent, and waits until our download limit allows for it.
    pub(super) async fn pay_for_reading(&self, connection: &Connection, bytes: usize) {
        connection.count_read(bytes);
        self.link_with(connection.remote()).down.limiter.take(bytes).await;
    }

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
