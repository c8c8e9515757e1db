//! What every part of a coordinator can see. It depends on none of those parts: what only some of them use is theirs.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, Mutex, MutexGuard, atomic::AtomicBool},
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use assay_api::Fleet;
use assay_commitment::NodeId;
use assay_dashboard::Timelines;
use assay_dataflow::JobId;
use assay_ledger::{Change, Command, Ledger, Outcome, Snapshot, UnixTime};
use assay_program::Catalog;
use assay_protocol::Build;
use assay_raft::{Replica, StateMachine};
use assay_scheduler::{JobActivity, Laps};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{
    config::Config,
    metrics::Metrics,
    newest_roster::{NewestRoster, Survey},
    notary_alerts::NotaryAlerts,
    params::READERS_GONE,
};

/// The state that all of a coordinator's tasks share.
pub(crate) struct Shared {
    pub config: Config,
    pub newest_roster: NewestRoster,
    /// Whether another coordinator has said so, while this one's own ledger may not know.
    pub is_root_token_replaced: AtomicBool,
    pub barred: crate::barred::Barred,
    pub catalog: Arc<dyn Catalog>,
    /// This binary's release, and the versions that it supports.
    pub build: Build,
    pub replica: Replica<Replicated>,
    /// The leader's latest summary of the grid, or the default while this node has no link to a leader.
    pub view: watch::Sender<Arc<View>>,
    /// What those summaries have said of each job.
    pub timelines: Mutex<Timelines>,
    pub metrics: Metrics,
    pub notary_alerts: NotaryAlerts,
    pub input_questions: crate::input_questions::InputQuestions,
}

impl Shared {
    pub fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    pub fn set_view(&self, view: Arc<View>) {
        self.timelines().note_laps(&view.laps);
        self.view.send_replace(view);
    }

    pub fn timelines(&self) -> MutexGuard<'_, Timelines> {
        self.timelines.lock().expect("its users do not panic")
    }
}

/// The leader's summary of who is online and what runs, mostly for people to look at. It is soft state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct View {
    pub fleet: Fleet,
    /// The attempts under way for each running job.
    pub running: BTreeMap<JobId, u64>,
    pub jobs: BTreeMap<JobId, JobActivity>,
    /// The times of the tasks that have got further since the last summary.
    pub laps: Laps,
    /// The member ids of the coordinators that have a link to the leader.
    pub gateways: Vec<usize>,
    /// The notaries that are online.
    pub notaries: Vec<NodeId>,
    /// Those of them that workers cannot connect to.
    pub cut_off_notaries: Vec<NodeId>,
    /// The nodes that the leader's settings drain.
    pub draining: Vec<NodeId>,
    /// The build of each of those coordinators and notaries.
    pub builds: BTreeMap<NodeId, Arc<Build>>,
    /// The rosters of those coordinators.
    pub rosters: Option<Survey>,
}

/// The ledger, as the state machine that Raft drives.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Snapshot", into = "Snapshot")]
pub(crate) struct Replicated(Ledger);

impl From<Snapshot> for Replicated {
    fn from(Snapshot(ledger): Snapshot) -> Self {
        Self(ledger)
    }
}

impl From<Replicated> for Snapshot {
    fn from(Replicated(ledger): Replicated) -> Self {
        Self(ledger)
    }
}

impl Default for Replicated {
    fn default() -> Self {
        Self(Ledger::at_start_of_log())
    }
}

impl StateMachine for Replicated {
    type Command = Command;
    type Outcome = Outcome;
    type Change = Change;

    fn apply(&mut self, command: Command, changes: &mut Vec<Change>) -> Outcome {
        if !command.may_end_a_job() {
            return self.0.apply(command, changes);
        }
        let (before, began) = (self.0.clone(), Instant::now());
        let outcome = self.0.apply(command, changes);
        tracing::debug!(took = ?began.elapsed(), ?outcome, "applied a job's end");
        free_later(before);
        outcome
    }

    fn preamble(&self, cold_start: u64) -> Vec<Command> {
        self.0.overdue_migration().into_iter().chain(self.0.unrecorded_cold_start(cold_start)).collect()
    }
}

/// Freeing 400,000 tasks falls to whoever lets go of them last. That must not be the log, the scheduler or a request.
fn free_later(ledger: Ledger) {
    tokio::spawn(async move {
        tokio::time::sleep(READERS_GONE).await;
        tokio::task::spawn_blocking(move || drop(ledger));
    });
}

impl Deref for Replicated {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        &self.0
    }
}

pub(crate) fn unix_time() -> UnixTime {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_keeps_its_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<assay_ledger::EarlierSnapshot>("snapshot")
            .with::<Replicated>("any-snapshot")
            .with::<Command>("command")
            .with::<Outcome>("outcome")
            .check("ledger", VersionedBy::Format);
    }
}
