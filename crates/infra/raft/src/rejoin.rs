//! Gets a member through its [gate](crate::gate): asks to be admitted, and calls a roll when nobody can admit it.
//!
//! Safety is the gate's business. The timing here only decides how soon it opens.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    Machine,
    gate::{self, Position, Report, Roll, Seat, Seats, Ticket},
    link::CALL_TIMEOUT,
    node::{FORKED, Node, SILENCE_MAX},
    wire::{Reply, Request},
};

const RETRY: Duration = Duration::from_millis(100);
const ADMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// If more disks were rolled back than a roll survives, an absent member may have seen the next term already, with
/// other entries. A term drawn by lot is almost surely a new one, so that member will see the fork and stop.
const TERMS_SKIPPED_MAX: u64 = 1024;

impl<M: Machine> Node<M> {
    pub async fn rejoin(&self) {
        let others = (self.plan.listed - Seats::only(self.seat)).iter();
        tokio::join!(join_all(others.map(|seat| self.seek_admission(seat))), self.seek_roll());
    }

    /// Whenever the gate is closed, keeps asking one member. Only a leader with a majority says yes.
    async fn seek_admission(&self, from: Seat) {
        let mut gate = self.gate.subscribe();
        loop {
            let ticket =
                gate.wait_for(|gate| gate.ticket().is_some()).await.ok().and_then(|gate| gate.ticket());
            let Some(ticket) = ticket else { return };
            match self.call(from, Request::Admit, ADMIT_TIMEOUT).await {
                Ok(Reply::Position(barrier)) => self.take_admission(ticket, barrier).await,
                _ => sleep(RETRY).await,
            }
        }
    }

    /// A barrier is made while we are closed, so it lies beyond all that we have applied, unless the others have lost
    /// some of that.
    async fn take_admission(&self, ticket: Ticket, barrier: Position) {
        let applied = *self.published.applied().borrow();
        let has_forked = applied.is_some_and(|ours| barrier.index <= ours.index || barrier.term < ours.term);
        if has_forked && self.gate.borrow().ticket() == Some(ticket) {
            self.stop(FORKED.into());
            return std::future::pending().await;
        }
        self.with_gate(|gate| gate.admit(ticket, barrier));
    }

    async fn seek_roll(&self) {
        let mut last_closed = Instant::now();
        loop {
            if self.gate.borrow().ticket().is_some() {
                let reports = self.take_survey().await;
                if let Some(roll) = Roll::call(&reports).filter(|roll| roll.convener == self.seat) {
                    self.convene(roll).await;
                }
                last_closed = Instant::now();
            } else if last_closed.elapsed() > SILENCE_MAX && self.is_leaderless() {
                if gate::needs_roll(&self.take_survey().await) && self.is_leaderless() {
                    self.close().await;
                }
            } else {
                self.survey.lock().unwrap().clear();
            }
            sleep(RETRY).await;
        }
    }

    fn is_leaderless(&self) -> bool {
        self.silence().is_none_or(|silence| silence > SILENCE_MAX)
    }

    async fn take_survey(&self) -> Vec<Report> {
        let reports = self.ask_each(self.plan.listed, Request::Report).await;
        self.survey.lock().unwrap().clone_from(&reports);
        reports
    }

    pub async fn ask_each(&self, seats: Seats, request: Request) -> Vec<Report> {
        let ask = async |seat| match self.call(seat, request.clone(), CALL_TIMEOUT).await {
            Ok(Reply::Report(report)) if report.seat == seat => Some(report),
            _ => None,
        };
        let mut asks = Vec::new();
        for seat in seats.iter() {
            asks.push(ask(seat));
        }
        join_all(asks).await.into_iter().flatten().collect()
    }

    async fn close(&self) {
        tracing::info!("too few members are open to elect a leader; closing, to recover together");
        self.with_gate(|gate| gate.close(rand::random()));
        self.resign().await;
    }

    async fn convene(&self, called: Roll) {
        let seats = called.present.iter().map(|&(seat, _)| seat).collect();
        let pledges = self.ask_each(seats, Request::Pledge).await;
        let Some(mut roll) = called.confirm(&pledges) else { return };
        roll.term += rand::random_range(0..TERMS_SKIPPED_MAX);
        let (term, present) = (roll.term, roll.present.len());
        if self.with_gate(|gate| gate.convene(roll)) {
            tracing::info!(term, present, "ours is the newest log on the roll; standing for election");
            self.abstain(self.metrics(|metrics| metrics.vote), term - 1).await;
            let _ = self.raft.trigger().elect(false).await;
        }
    }
}
