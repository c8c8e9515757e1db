//! What a runner tells the scheduler about its fetches, paced by the real [`ReportTimer`].

use std::{ops::Range, time::Duration};

use assay_fetch::ReportTimer;
use assay_protocol::{AttemptId, Missing, Progress, Report};

use crate::{NodeIndex, Sim, event::SimEvent, node::SimAttempt};

/// One attempt's reports.
pub(crate) struct Reporter {
    timer: ReportTimer,
    /// The sources that are not wholly here.
    missing: Missing,
    has_changed: bool,
    is_planned: bool,
}

impl Reporter {
    pub fn new(now: Duration) -> Self {
        Self {
            timer: ReportTimer::new(now),
            missing: Missing::default(),
            has_changed: false,
            is_planned: false,
        }
    }

    /// Adds sources that are not here.
    pub fn grow(&mut self, sources: Range<u32>) {
        self.missing.grow(sources);
    }

    /// Notes whether a source is wholly here.
    pub fn note(&mut self, source: u32, is_here: bool) {
        self.has_changed |= is_here != (self.missing.share(source) == 0);
        self.missing.set(source, if is_here { 0 } else { Missing::WHOLE });
    }

    pub fn note_awaits_store(&mut self, awaits_store: bool) {
        self.has_changed |= std::mem::replace(&mut self.missing.awaits_store, awaits_store) != awaits_store;
    }

    /// Notes that some bytes have come.
    pub fn note_bytes(&mut self) {
        self.has_changed = true;
    }
}

impl SimAttempt {
    /// What it truly lacks.
    pub fn missing(&self) -> Missing {
        let mut missing = self.reporter.missing.clone();
        self.fetch.plan.partial().for_each(|(source, lacks, bytes)| missing.set_bytes(source, lacks, bytes));
        missing
    }

    /// No job waits for a background attempt, and the scheduler can do nothing about the notaries' link.
    fn is_watched(&self) -> bool {
        self.fetch.stage.is_some() && self.report.is_none() && !self.is_background()
    }
}

impl Sim {
    /// Sees to it that a change in the attempt's fetch is reported when that is due.
    pub(crate) fn plan_report(&mut self, who: NodeIndex, id: AttemptId) {
        let attempt = self.nodes[who].attempts.get_mut(&id).expect("it is running");
        if attempt.reporter.has_changed && !attempt.reporter.is_planned && attempt.is_watched() {
            attempt.reporter.is_planned = true;
            let due = attempt.reporter.timer.due(self.timing.heartbeat);
            self.at(due.max(self.now), SimEvent::Report { who, attempt: id });
        }
    }

    /// One attempt's report is due. The others that are nearly so go in the same message.
    pub(crate) fn on_report_due(&mut self, who: NodeIndex, id: AttemptId) {
        let (now, heartbeat) = (self.now, self.timing.heartbeat);
        let Some(attempt) = self.nodes[who].attempts.get_mut(&id) else { return };
        attempt.reporter.is_planned = false;
        if attempt.reporter.has_changed && attempt.reporter.timer.due(heartbeat) <= now {
            self.report_progress(who, |it| it.has_changed && it.timer.is_half_due(now, heartbeat));
        }
        self.plan_report(who, id);
    }

    /// Reports on the attempts that are `chosen`.
    pub(crate) fn report_progress(&mut self, who: NodeIndex, chosen: impl Fn(&Reporter) -> bool) {
        let (behaviour, mut reports) = (self.nodes[who].behaviour, Vec::new());
        for attempt in
            self.nodes[who].attempts.values_mut().filter(|it| chosen(&it.reporter) && it.is_watched())
        {
            attempt.reporter.has_changed = false;
            attempt.reporter.timer.reported(self.now);
            reports.push(Progress {
                attempt: attempt.assignment.attempt,
                missing: behaviour.claims_to_lack(attempt),
            });
        }
        if !reports.is_empty() {
            self.report(who, Report::Progress(reports));
        }
    }
}
