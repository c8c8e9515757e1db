//! Taking requests from connections, whichever end dialled them.
//!
//! Nothing is read past the ticket until it is found to be the grid's, the caller's own, and still good.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commit::{NodeId, Signed};
use assay_net::{Connection, Error, Listener, TwoWay};
use assay_protocol::Ticket;
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep},
};

use super::{
    refusal,
    serve::{Request, read},
};
use crate::node::Node;

const TICKET_BYTES_MAX: usize = 256;
/// A caller's attempts come back for piece after piece, and a signature costs a third as much as a small request.
const TICKETS_REMEMBERED: usize = 4;
/// Keys cost nothing, so a caller that shows no ticket is soon shown out.
const STRANGER_STAY: Duration = Duration::from_secs(15);
const IDLE_STAY: Duration = Duration::from_secs(60);
/// A caller has one connection, or two if we dialled each other at once. It may also have older ones that are
/// still finishing, or that it lost in a crash.
const CONNECTIONS_PER_CALLER_MAX: usize = 5;
/// Each has a buffer of 128 KiB, so one connection takes at most 16 MB.
const REQUESTS_PER_CONNECTION_MAX: usize = 128;
/// Only deposits are long, so they wait their turn.
const DEPOSITS_PER_CONNECTION_MAX: usize = 2;

pub async fn serve(node: Arc<Node>, mut listener: Listener, mut dialled: mpsc::UnboundedReceiver<TwoWay>) {
    let (callers, mut attending) = (Arc::new(Callers::default()), JoinSet::new());
    let mut sweeps = interval(node.limits.linger);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let line = tokio::select! {
            accepted = listener.accept() => match accepted {
                Some(connection) => TwoWay::accepted(connection),
                None => return,
            },
            Some(line) = dialled.recv() => line,
            Some(_) = attending.join_next() => continue,
            _ = sweeps.tick() => {
                node.peers.pool.forget_idle(node.limits.linger);
                continue;
            }
        };
        #[cfg(feature = "lab")]
        if let Some(mischief) = &node.mischief {
            mischief.connected(line.connection.remote(), line.was_dialled);
        }
        attending.spawn(attend(node.clone(), callers.clone(), line));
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

async fn attend(node: Arc<Node>, callers: Arc<Callers>, line: TwoWay) {
    let connection = &line.connection;
    callers.arrive(connection);
    if let Err(why) = take_requests(node, &line).await {
        tracing::debug!(caller = ?connection.remote(), %why, "a connection ended");
        connection.close(&why.to_string());
    }
    callers.depart(connection);
}

async fn take_requests(node: Arc<Node>, line: &TwoWay) -> Result<(), Error> {
    let (connection, caller) = (&line.connection, line.connection.remote());
    let deposits = Arc::new(Semaphore::new(DEPOSITS_PER_CONNECTION_MAX));
    let (mut requests, mut tickets) = (JoinSet::new(), GoodTickets::default());
    let mut is_stranger = !line.was_dialled;
    loop {
        let patience = if is_stranger { STRANGER_STAY } else { IDLE_STAY };
        // Hanging up is the dialler's business. The other end only bounds how long it may take.
        let idle = async {
            if !line.was_dialled {
                sleep(patience).await;
            }
            line.unused().await;
        };
        let (send, mut receive) = tokio::select! {
            biased;
            Some(_) = requests.join_next() => continue,
            stream = connection.accept(), if requests.len() < REQUESTS_PER_CONNECTION_MAX => stream?,
            () = idle, if requests.is_empty() => return Ok(()),
            () = connection.closed() => return Ok(()),
        };
        let ticket: Signed<Ticket> = match read(&node, caller, &mut receive, TICKET_BYTES_MAX, patience).await
        {
            // The caller changed its mind, which is no reason to break its other requests.
            Err(Error::Ended | Error::Broken(_)) if !is_stranger => continue,
            ticket => ticket?,
        };
        let roster = node.roster();
        let is_notary = roster.is_notary(caller);
        if !is_notary && !tickets.check(&ticket, roster.grid_key, caller) {
            return Err(refusal("that is not your ticket from this grid").into());
        }
        if !is_notary && ticket.body.expires < node.contact.borrow().time() {
            return Err(refusal("your ticket has expired").into());
        }
        is_stranger = false;
        // A notary's requests must not wait behind parts that a worker reads slowly, so notaries share nothing.
        if !is_notary && node.office().is_none() {
            node.peers.pool.adopt(line);
        }
        let request = Request { node: node.clone(), caller, is_notary, ticket: ticket.body, send, receive };
        requests.spawn(request.answer(deposits.clone()));
    }
}

/// The last few that one connection's caller has shown.
#[derive(Default)]
struct GoodTickets(VecDeque<Signed<Ticket>>);

impl GoodTickets {
    fn check(&mut self, ticket: &Signed<Ticket>, grid_key: NodeId, caller: NodeId) -> bool {
        if self.0.contains(ticket) {
            return true;
        }
        let is_good = ticket.verify(grid_key).is_ok_and(|ticket| ticket.bearer == caller);
        if is_good {
            self.0.truncate(TICKETS_REMEMBERED - 1);
            self.0.push_front(ticket.clone());
        }
        is_good
    }
}
