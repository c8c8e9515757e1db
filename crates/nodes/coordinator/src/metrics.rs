//! What this process has counted. `scrape` reads all else from the ledger and the view.

use assay_scheduler::Discard;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tracing::field::display;

#[derive(Default)]
pub(crate) struct Metrics {
    pub runner_messages: Counter,
    pub runner_heartbeats: Counter,
    pub assignments: Counter,
    pub asks: Counter,
    pub refusals: Counter,
    pub dials_put_off: Counter,
    pub false_alarms: Counter,
    pub proposals: Counter,
    pub proposal_bytes: Counter,
    pub rescues: Counter,
    pub scheduling_microseconds: Counter,
    pub rate_limited_requests: Counter,
    discarded_bytes: Counter,
    pub sessions: Gauge,
    pub sessions_max: Gauge,
}

impl Metrics {
    /// Logs it too.
    pub fn note_discard(&self, &Discard { rule, job, runner, ref inputs, outputs, bytes }: &Discard) {
        let (job, runner) = (job.map(display), runner.map(display));
        tracing::info!(%rule, job, runner, inputs, outputs, bytes, "gave up work or a notary");
        self.discarded_bytes.inc_by(bytes);
    }

    pub fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "runner_messages",
                "Messages from workers and notaries, heartbeats included",
                &self.runner_messages,
            ),
            ("runner_beats", "Those of them that were only heartbeats", &self.runner_heartbeats),
            ("assignments", "Assignments passed on to runners", &self.assignments),
            ("asks", "Questions from notaries and workers", &self.asks),
            ("refusals", "Runners turned away", &self.refusals),
            (
                "dials_put_off",
                "Workers that were told to come back later, for want of room",
                &self.dials_put_off,
            ),
            ("false_alarms", "Runners that spoke again after being suspected", &self.false_alarms),
            (
                "rate_limited_requests",
                "HTTP requests with no valid token that were over the limit",
                &self.rate_limited_requests,
            ),
            ("proposals", "Commands that the scheduler had committed", &self.proposals),
            ("discarded_bytes", "Outputs that the scheduler has given up", &self.discarded_bytes),
            ("rescues", "Attempts added because a task was past its deadline", &self.rescues),
            ("proposal_bytes", "Their size in the log", &self.proposal_bytes),
            (
                "scheduling_microseconds",
                "Time that the leader's loop was busy",
                &self.scheduling_microseconds,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("sessions", "Runners connected to this coordinator", self.sessions.clone());
        registry.register(
            "sessions_max",
            "How many its limit on open files allows",
            self.sessions_max.clone(),
        );
    }
}
