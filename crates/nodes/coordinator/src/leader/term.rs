//! The loop around one term's scheduler: wait for anything, tell it, step it, and do as it says.
//!
//! The loop has a thread of its own, so that a long step holds up no heartbeat, vote or status request. It never
//! waits for a gateway or for the log.

use std::{
    panic::{AssertUnwindSafe, resume_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

use assay_api::{Fleet, FleetReach};
use assay_ledger::Command;
use assay_raft::{Feed, Lagged};
use assay_scheduler::{Effect, FleetActivity, JobActivity, ProposalId, Scheduler, SchedulerEvent, TermStart};
use futures::FutureExt;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    time::{MissedTickBehavior, interval},
};
use tokio_util::sync::CancellationToken;

use super::{
    proposer::{self, Decisions},
    routes::{Routes, RunnerEvent},
};
use crate::{
    heartbeat::heartbeat_of_whole_fleet,
    link::NewLink,
    params::{TICK, VIEW_PERIOD},
    shared::{Replicated, Shared, View, unix_time},
};

/// Leads until it is dropped, or until it has missed changes to the ledger.
pub(super) async fn run(shared: Arc<Shared>, term: u64, new_links: mpsc::Receiver<NewLink>) -> Lagged {
    let (proposals, queue) = mpsc::unbounded_channel();
    let (decided, decisions) = mpsc::unbounded_channel();
    let (ledger, feed) = shared.replica.subscribe();
    let (stop, runtime, ours) = (CancellationToken::new(), Handle::current(), shared.clone());
    let _stop_when_dropped = stop.clone().drop_guard();
    let thread = tokio::task::spawn_blocking(move || {
        let scheduler = Scheduler::without_jobs(start_of(&ours, term), &ledger);
        let (began, routes) = (Instant::now(), Routes::default());
        let mut led = Term {
            began,
            shared: ours,
            scheduler,
            ledger,
            feed,
            routes,
            proposals,
            undecided: 0,
            new_links,
            decisions,
        };
        runtime.block_on(stop.run_until_cancelled(led.lead_through_panics(term)))
    });
    let (ended, ()) = tokio::join!(thread, proposer::run(&shared, queue, decided));
    ended.expect("the scheduler has failed one of its own assertions");
    Lagged
}

fn start_of(shared: &Shared, term: u64) -> TermStart {
    let predecessors = shared.replica.terms_before(term);
    TermStart { term, predecessors, seed: rand::random(), unix_time: unix_time() }
}

struct Term {
    shared: Arc<Shared>,
    began: Instant,
    scheduler: Scheduler,
    ledger: Arc<Replicated>,
    feed: Feed<Replicated>,
    routes: Routes,
    proposals: mpsc::UnboundedSender<(ProposalId, Command)>,
    undecided: usize,
    decisions: mpsc::UnboundedReceiver<Decisions>,
    new_links: mpsc::Receiver<NewLink>,
}

impl Term {
    /// A scheduler that has panicked may be half way through a change, so nothing goes on from its state. Its successor takes
    /// over as a new leader would: from a ledger that has all that was proposed, and from fresh inventories.
    async fn lead_through_panics(&mut self, term: u64) -> Result<(), Lagged> {
        loop {
            let panic = match AssertUnwindSafe(self.lead()).catch_unwind().await {
                Ok(ended) => return ended,
                Err(panic) => panic,
            };
            // Each gateway links again, and has its runners take inventory.
            self.routes = Routes::default();
            while self.undecided > 0
                && let Some(decided) = self.decisions.recv().await
            {
                self.undecided -= decided.len();
            }
            (self.ledger, _) = self.feed.take()?;
            let successor = self.scheduler.successor(start_of(&self.shared, term), &self.ledger);
            self.scheduler = successor.unwrap_or_else(|| resume_unwind(panic));
            self.began = Instant::now();
            tracing::error!("the scheduler has failed at a job, and begins afresh. Please report this bug");
        }
    }

    async fn lead(&mut self) -> Result<(), Lagged> {
        self.scheduler.expect_notaries(self.shared.config.roster.notaries.len());
        #[cfg(feature = "lab")]
        self.shared.config.lab.configure(&mut self.scheduler);
        self.scheduler.take_on_jobs(&self.ledger);
        tracing::info!("the scheduler has taken on the running jobs");
        let (mut ticks, mut views) = (interval(TICK), interval(VIEW_PERIOD));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        views.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let events = tokio::select! {
                Some(NewLink { member_id, link }) = self.new_links.recv() => {
                    let suspects = self.routes.link(member_id, link);
                    self.publish_view();
                    self.events_of(suspects)
                }
                received = self.routes.receive() => self.events_of(received),
                Some(decided) = self.decisions.recv() => {
                    self.undecided -= decided.len();
                    decided.into_iter().map(|(proposal, outcome)| SchedulerEvent::Decided { proposal, outcome }).collect()
                }
                _ = views.tick() => {
                    self.publish_view();
                    vec![SchedulerEvent::Heartbeat(self.heartbeat())]
                }
                () = self.feed.ready() => Vec::new(),
                _ = ticks.tick() => Vec::new(),
            };
            self.turn(events)?;
        }
    }

    fn turn(&mut self, events: Vec<SchedulerEvent>) -> Result<(), Lagged> {
        let (busy, now) = (Instant::now(), self.began.elapsed());
        self.scheduler.set_date(now, unix_time());
        // Taken after the events arrived, so the ledger knows all that they assume.
        let changes;
        (self.ledger, changes) = self.feed.take()?;
        for event in changes.into_iter().map(SchedulerEvent::Changed).chain(events) {
            self.scheduler.handle(&self.ledger, now, event);
        }
        for effect in self.scheduler.step(&self.ledger, now) {
            self.perform(effect);
        }
        self.scheduler.note_step_time(busy.elapsed());
        self.shared.metrics.rescues.inc_by(self.scheduler.take_rescues().into());
        self.scheduler.take_discards().iter().for_each(|discard| self.shared.metrics.note_discard(discard));
        self.shared.metrics.scheduling_microseconds.inc_by(busy.elapsed().as_micros() as u64);
        Ok(())
    }

    fn heartbeat(&self) -> Duration {
        let (all, linked) = (self.shared.config.roster.coordinators.len(), self.routes.gateways().count());
        heartbeat_of_whole_fleet(self.routes.runners(), linked, all)
    }

    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Assign { to, assignment } => {
                tracing::trace!(%to, job = %assignment.job, task = ?assignment.task, kind = ?assignment.kind, "assigned");
                self.routes.assign(to, Box::new(assignment));
            }
            Effect::Prefetch { to, prefetch } => self.routes.prefetch(to, Box::new(prefetch)),
            Effect::Renew(capability) => self.routes.renew(Box::new(capability)),
            Effect::Send { to, message } => self.routes.send(to, &message),
            Effect::Propose { proposal, command } => {
                self.undecided += usize::from(self.proposals.send((proposal, command)).is_ok());
            }
        }
    }

    fn events_of(&self, received: Vec<RunnerEvent>) -> Vec<SchedulerEvent> {
        let event = |received| match received {
            RunnerEvent::Inventory(inventory, build) => {
                let runner = inventory.peer.id;
                SchedulerEvent::Present {
                    runner,
                    notary: self.shared.config.roster.is_notary(runner),
                    build,
                    inventory: *inventory,
                }
            }
            RunnerEvent::Report(runner, report) => SchedulerEvent::Report { runner, report },
            RunnerEvent::Gone(runner) => SchedulerEvent::Gone(runner),
            RunnerEvent::Suspect(runner) => SchedulerEvent::Suspect(runner),
            RunnerEvent::Alive(runner) => SchedulerEvent::Alive(runner),
        };
        received.into_iter().map(event).collect()
    }

    fn publish_view(&mut self) {
        let FleetActivity {
            workers,
            cores,
            accounts,
            notaries,
            notary_builds,
            cut_off_notaries,
            jobs,
            workers_by_reach,
            forwarded_bytes,
            notary_rate,
            notary_core_rate,
            typical_uplink,
            typical_disk_bytes,
            largest_disk_bytes,
            ..
        } = self.scheduler.activity();
        let [open, punchable, symmetric, no_udp] = workers_by_reach.map(u64::from);
        let attempts = |job: &JobActivity| job.stages.iter().map(|stage| u64::from(stage.running)).sum();
        let roster = &self.shared.config.roster;
        let mut laps = self.scheduler.take_laps();
        let is_format_8 = self.shared.replica.peek(|ledger| ledger.format()) >= 8;
        if !is_format_8 {
            laps.retain(|(.., lap)| !matches!(lap, assay_scheduler::Lap::Dropped { .. }));
        }
        let view = View {
            fleet: Fleet {
                workers: workers.into(),
                cores,
                accounts: accounts.into(),
                notaries: notaries.into(),
                notary_bytes_per_second: notary_rate,
                uplink_bytes_per_second: typical_uplink,
                disk_bytes: typical_disk_bytes,
                largest_disk_bytes,
                reach: FleetReach { open, punchable, symmetric, no_udp },
                forwarded_bytes,
                notary_core_bytes_per_second: 0,
            },
            running: jobs.iter().map(|(&id, job)| (id, attempts(job))).collect(),
            jobs,
            laps,
            builds: self.routes.gateway_builds().chain(notary_builds).collect(),
            rosters: crate::newest_roster::Survey::of(&self.routes.gateway_rosters()),
            gateways: self.routes.gateways().collect(),
            cut_off_notaries,
            notaries: roster
                .notaries
                .iter()
                .map(|it| it.peer.id)
                .filter(|&id| self.routes.reaches(id))
                .collect(),
            draining: roster.changes.draining.clone(),
        };
        self.routes.publish(&Arc::new(view), is_format_8.then_some(notary_core_rate));
    }
}
