//! The order in which a notary's capped link serves input parts.
//!
//! Shared evenly, the link would finish every mapper's download at the same late moment, and all their uplinks
//! would idle until then. So the most urgent part gets the link. It has it for one quantum at a time, and never
//! while waiting for its reader: a slow reader takes only what it can use, and the rest goes down the queue.

use std::{
    collections::BTreeMap,
    io,
    sync::Mutex,
    time::{Duration, Instant},
};

use assay_net::Limiter;
use assay_protocol::{AttemptId, Grant, Ticket};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::timeout,
};

use crate::gate::{Gate, Turn};

/// Those that wait get a trickle, or they would take the notary for dead. For 2,000 mappers it is 8 Mbit/s.
const TRICKLE_EVERY: Duration = Duration::from_secs(1);
const TRICKLE_BYTES: usize = 512;

/// Four times the mappers of the widest shuffle.
const PLACES_MAX: usize = 8192;

pub struct Queue {
    link: Gate,
    /// The turn of each attempt's first part, and how many more parts may have it.
    places: Mutex<BTreeMap<AttemptId, (Turn, usize)>>,
}

impl Queue {
    pub fn new() -> Self {
        Self { link: Gate::new(1), places: Mutex::default() }
    }

    /// A mapper keeps its place for all its parts, or 2,000 of them would each get one in turn and finish together.
    /// It keeps it for no more, so that it cannot hold the link by asking again.
    pub fn turn_for_part(&self, ticket: &Ticket, now: Instant) -> Turn {
        let parts = match &ticket.grant {
            Grant::Inputs { reads, .. } => reads.producers.len(),
            Grant::Output => 0,
        };
        let (last, mut places) = (Turn::of(ticket.duty, now), self.places.lock().unwrap());
        let (turn, left) = places.remove(&ticket.attempt).unwrap_or((last, parts));
        if left > 1 {
            places.insert(ticket.attempt, (turn, left - 1));
        }
        if places.len() > PLACES_MAX {
            places.pop_first();
        }
        turn
    }

    pub async fn write_all(
        &self,
        link: &Limiter,
        turn: Turn,
        to: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
    ) -> io::Result<()> {
        if link.bytes_per_second().is_none() {
            return link.write_all(to, bytes).await;
        }
        for mut quantum in bytes.chunks(link.quantum()) {
            while !quantum.is_empty() {
                let permit = timeout(TRICKLE_EVERY, self.link.enter(turn)).await.ok();
                let share = if permit.is_some() { quantum.len() } else { quantum.len().min(TRICKLE_BYTES) };
                link.take(share).await;
                drop(permit);
                to.write_all(&quantum[..share]).await?;
                quantum = &quantum[share..];
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use assay_commit::NodeId;
    use assay_dataflow::{JobId, Reads, TaskId};
    use assay_protocol::Duty;
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn a_mapper_keeps_its_place_for_its_own_parts_and_no_more() {
        let (queue, start) = (Queue::new(), Instant::now().into_std());
        let ticket = |attempt| Ticket {
            job: JobId(1),
            task: TaskId::new(0, 0),
            attempt: AttemptId(attempt),
            duty: Duty::Produce,
            bearer: NodeId::from_bytes([0; 32]),
            grant: Grant::Inputs { stage: Some(0), reads: Reads { producers: 0..2, piece: 0 } },
            expires: 0,
        };
        let ask =
            |attempt, second| queue.turn_for_part(&ticket(attempt), start + Duration::from_secs(second));
        let [_, rival, second_part, third_part] = [ask(1, 0), ask(2, 1), ask(1, 2), ask(1, 3)];
        assert!(second_part < rival && rival < third_part);
    }

    #[tokio::test(start_paused = true)]
    async fn early_mappers_finish_early_and_a_stalled_reader_holds_up_nobody() {
        let (queue, link, part) = (Queue::new(), Limiter::new(Some(1_000_000)), vec![0; 1_000_000]);
        let start = Instant::now();
        let turn = |duty, millis| Turn::of(duty, start.into_std() + Duration::from_millis(millis));
        let serve = async |turn| {
            queue.write_all(&link, turn, &mut tokio::io::sink(), &part).await.unwrap();
            start.elapsed().as_secs_f64().round() as u32
        };
        let (mut stalled, _unread) = tokio::io::duplex(1000);
        let turns = [turn(Duty::Audit, 0); 2].into_iter().chain((1..5).map(|at| turn(Duty::Produce, at)));
        tokio::select! {
            biased;
            _ = queue.write_all(&link, turn(Duty::Produce, 0), &mut stalled, &part) => unreachable!(),
            // The first two in the queue take turns, since each lets go of the link while it writes.
            seconds = join_all(turns.map(serve)) => assert_eq!(seconds, [6, 6, 2, 2, 4, 4]),
        }
    }
}
