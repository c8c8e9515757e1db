//! Serving peers.
//!
//! Nothing is read past the ticket until it is found to be the grid's, and the caller's own. After that a
//! request gets only what its ticket allows. Notaries may read anything.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_commit::{Encoder, NodeId, Piece, PieceRef, PieceTable, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_net::{Connection, Error, Listener, RecvStream, SendStream, encode_frame, read_frame_bytes};
use assay_protocol::{Deposit, Duty, Grant, Ticket};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::Semaphore,
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::{
    BATCH_MAX, PIECE_FOLLOWS, PIECE_MISSING, Place, QUERY_BYTES_MAX, Query, TABLE_BYTES_MAX, Want, notaries,
    refusal,
};
use crate::{Input, Office, Output, gate::Turn, runner::Node};

const TICKET_BYTES_MAX: usize = 256;
/// Keys cost nothing, so a caller that shows no ticket is soon shown out.
const STRANGER_STAY: Duration = Duration::from_secs(15);
const IDLE_STAY: Duration = Duration::from_secs(60);
/// For a query or a table to arrive, behind all that its sender is serving.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A caller has one connection, and perhaps an older one that is still finishing or that it lost in a crash.
const CONNECTIONS_PER_CALLER_MAX: usize = 4;
/// With [`WRITE_BYTES`], one connection takes at most 16 MB of buffers.
const REQUESTS_PER_CONNECTION_MAX: usize = 128;
const WRITE_BYTES: usize = 128 << 10;
/// Only deposits are long, so they wait their turn.
const DEPOSITS_PER_CONNECTION_MAX: usize = 2;

pub async fn serve(node: Arc<Node>, listener: Listener) {
    let callers = Arc::new(Callers::default());
    let hang_up_idle = async {
        loop {
            sleep(node.limits.linger).await;
            node.peers.pool.forget_idle(node.limits.linger);
        }
    };
    tokio::select! {
        () = listener.serve(|connection| attend(node.clone(), callers.clone(), connection)) => {}
        () = hang_up_idle => {}
    }
}

/// The open connections of each caller, oldest first.
#[derive(Default)]
struct Callers(Mutex<HashMap<NodeId, Vec<Connection>>>);

impl Callers {
    fn arrive(&self, connection: &Connection) {
        let mut callers = self.0.lock().unwrap();
        let open = callers.entry(connection.remote()).or_default();
        open.push(connection.clone());
        if open.len() > CONNECTIONS_PER_CALLER_MAX {
            open.remove(0).close("you have newer connections");
        }
    }

    fn depart(&self, connection: &Connection) {
        let (caller, mut callers) = (connection.remote(), self.0.lock().unwrap());
        let open = callers.entry(caller).or_default();
        open.retain(|other| other != connection);
        if open.is_empty() {
            callers.remove(&caller);
        }
    }
}

async fn attend(node: Arc<Node>, callers: Arc<Callers>, connection: Connection) {
    callers.arrive(&connection);
    if let Err(why) = take_requests(node, &connection).await {
        tracing::debug!(caller = ?connection.remote(), %why, "a connection ended");
        connection.close(&why.to_string());
    }
    callers.depart(&connection);
}

async fn take_requests(node: Arc<Node>, connection: &Connection) -> Result<(), Error> {
    let (caller, deposits) = (connection.remote(), Arc::new(Semaphore::new(DEPOSITS_PER_CONNECTION_MAX)));
    let (mut requests, mut stay) = (JoinSet::new(), STRANGER_STAY);
    loop {
        let (send, mut receive) = tokio::select! {
            stream = connection.accept(), if requests.len() < REQUESTS_PER_CONNECTION_MAX => stream?,
            Some(_) = requests.join_next() => continue,
            () = sleep(stay), if requests.is_empty() => return Ok(()),
            () = connection.closed() => return Ok(()),
        };
        let ticket: Signed<Ticket> = match read(&node, caller, &mut receive, TICKET_BYTES_MAX, stay).await {
            // The caller changed its mind, which is no reason to break its other requests.
            Err(Error::Ended | Error::Broken(_)) if stay == IDLE_STAY => continue,
            ticket => ticket?,
        };
        let roster = node.roster();
        let is_notary = roster.is_notary(caller);
        if !is_notary && !ticket.verify(roster.grid_key).is_ok_and(|ticket| ticket.bearer == caller) {
            return Err(refusal("that is not your ticket from this grid").into());
        }
        stay = IDLE_STAY;
        let request = Request { node: node.clone(), caller, is_notary, ticket: ticket.body, send, receive };
        requests.spawn(request.answer(deposits.clone()));
    }
}

async fn read<T: DeserializeOwned>(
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

struct Request {
    node: Arc<Node>,
    caller: NodeId,
    is_notary: bool,
    ticket: Ticket,
    send: SendStream,
    receive: RecvStream,
}

impl Request {
    async fn answer(mut self, deposits: Arc<Semaphore>) -> Result<(), Error> {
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
        let mut buffer = Vec::new();
        for &want in wants {
            let found = self.find(want).await;
            #[cfg(feature = "lab")]
            let found = self.let_meddle(want, found).await;
            let Some((output, piece)) = found else {
                buffer.push(PIECE_MISSING);
                continue;
            };
            buffer.push(PIECE_FOLLOWS);
            // A place in the queue is for one part, so that no request can keep the link by asking for many.
            let turn =
                (want.place == Place::Input(Input::Part)).then(|| Turn::of(self.ticket.duty, Instant::now()));
            let (blocks, mut encoder) = (piece.in_memory().is_none(), Encoder::new(piece));
            loop {
                let fill = move |mut buffer| (encoder.fill(&mut buffer, WRITE_BYTES), encoder, buffer);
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
        self.write_in(None, &buffer).await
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
