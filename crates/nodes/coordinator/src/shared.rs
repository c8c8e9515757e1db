//! What every part of a coordinator can see. It depends on none of those parts: what only some of them use is theirs.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use assay_api::{Fleet, FleetReach};
use assay_commitment::NodeId;
use assay_dashboard::Timelines;
use assay_dataflow::JobId;
use assay_ledger::{Change, Command, Ledger, Outcome, Snapshot, UnixTime};
use assay_program::Catalog;
use assay_protocol::Build;
use assay_raft::{Replica, StateMachine, recovery::epoch};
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
    pub notary_core_rate: AtomicU64,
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

    pub fn fleet(&self) -> Fleet {
        Fleet { notary_core_bytes_per_second: self.notary_core_rate.load(Relaxed), ..self.view().fleet }
    }

    pub fn set_view(&self, view: Arc<View>) {
        self.timelines().note_laps(&view.laps, unix_time());
        self.view.send_replace(view);
    }

    pub fn timelines(&self) -> MutexGuard<'_, Timelines> {
        self.timelines.lock().expect("its users do not panic")
    }
}

/// The leader's summary of who is online and what runs, mostly for people to look at. It is soft state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct View {
    #[serde(with = "FleetOnLink")]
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

/// The fields that a coordinator of 0.8.0 expects.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Fleet")]
struct FleetOnLink {
    workers: u64,
    cores: u64,
    accounts: u64,
    notaries: u64,
    notary_bytes_per_second: u64,
    uplink_bytes_per_second: u64,
    disk_bytes: u64,
    largest_disk_bytes: u64,
    reach: FleetReach,
    forwarded_bytes: u64,
    #[serde(skip)]
    notary_core_bytes_per_second: u64,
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
        // A restored ledger is from the middle of its own backup. Hosts that were restored from other files would go on with that.
        let has_gone_back = epoch(cold_start) > epoch(self.0.cold_start_term());
        let own_backup = self.0.backup().filter(|backup| has_gone_back && !backup.ledgers_due.is_empty());
        let end = own_backup.map(|backup| Command::EndBackup(backup.id));
        [self.0.overdue_migration(), self.0.unrecorded_cold_start(cold_start), end]
            .into_iter()
            .flatten()
            .collect()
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
    use assay_commitment::{Hash, SecretKey};
    use assay_ledger::{Action, Backup, Order};

    use super::*;

    #[test]
    fn a_restored_ledgers_own_backup_ends_before_any_host_can_take_part_in_it() {
        let mut ledger = Replicated(Ledger::default());
        let due = [SecretKey::from_bytes([1; 32]).id()];
        let backup = Backup {
            id: 7,
            revision: 0,
            ledgers_copied: [].into(),
            ledgers_due: due.into(),
            stores_due: due.into(),
        };
        let (after_power_cut, after_restore) = (1 << 31, (1 << 48) + (1 << 31));
        let mut stays_open = |cold_start| {
            let (token, request) = (Hash::of(b"root"), Hash(rand::random()));
            let (edits_seen, action) = (ledger.edit_mark(), Action::BeginBackup(backup.clone()));
            let begin = Order { token, request, edits_seen, is_tagged: true, action };
            assert_eq!(ledger.0.apply(Command::Order(begin.into()), &mut Vec::new()), Outcome::Done);
            ledger.preamble(cold_start).into_iter().for_each(|it| _ = ledger.0.apply(it, &mut Vec::new()));
            ledger.backup().is_some()
        };
        // The last is a backup of the restored grid.
        assert_eq!([after_power_cut, after_restore, after_restore].map(&mut stays_open), [true, false, true]);
    }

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
