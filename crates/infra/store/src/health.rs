//! Whether this notary holds its share of the store, as far as it knows.
//!
//! Each notary answers for its own share alone. Every object has all its copies exactly when each of them says that
//! its share is complete, so that is what an operator waits for before taking another disk away.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{Error, Store, keeping_up::KeepingUp};

/// The state of one notary's share.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShareHealth {
    /// Whether it has compared its volume with the ledger and the other notaries since it started, and since it last
    /// had reason to suspect damage. Until then the figures below may be too low.
    pub is_checked: bool,
    /// Whether, besides, every other notary was heard, still answers, and knows of each write that it missed, and no copy is awaited.
    pub is_confirmed: bool,
    /// Whether it has yet to read its disk back since it started. A crash or a restore may have damaged any copy, so it
    /// confirms nothing until then.
    pub is_unread: bool,
    /// How many objects it should hold, and has still to copy.
    pub missing_objects: u64,
    /// Their size in all.
    pub missing_bytes: u64,
    /// For each job, how many objects of its input or result no notary has any more.
    pub lost: BTreeMap<JobId, u64>,
    /// How many of those objects are input, for each job that has lost any.
    pub lost_input: BTreeMap<JobId, u64>,
    /// Those of these jobs that were running. If they are finalized after all, they have lost nothing.
    pub lost_while_running: BTreeSet<JobId>,
    /// Why the last round of repair did not finish.
    pub obstacle: Option<Error>,
}

impl ShareHealth {
    /// Whether the notary holds all of its share that still exists.
    pub fn is_caught_up(&self) -> bool {
        self.is_checked && self.missing_objects == 0
    }

    /// Whether it has caught up, and no other notary could know better.
    pub fn is_complete(&self) -> bool {
        self.is_caught_up() && self.is_confirmed && !self.is_unread
    }
}

/// More than a write takes beyond its object's bytes, in whole blocks and for a pack's record.
const WRITE_SLACK_BYTES: u64 = 128 << 10;

/// What the other notaries are told of a share. They stand in for a notary that does not have its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ShareState {
    Whole,
    /// It lacks copies, or has not looked yet.
    #[default]
    Lacking,
    /// It lacks copies, and has no room for them.
    Full,
    /// From format 7: it is [`Full`](Self::Full), though its free bytes would hold a copy that it lacks. Room has just been made, or
    /// something else has run out, such as inodes.
    Refusing,
}

impl ShareState {
    /// Whether its disk takes no more copies, for whatever reason.
    pub fn is_full(self) -> bool {
        matches!(self, Self::Full | Self::Refusing)
    }

    /// Whether it has all of its share that its disk is large enough for.
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Whole | Self::Full)
    }
}

/// What the rounds of repair have found so far.
#[derive(Default)]
pub(crate) struct RepairState {
    pub health: ShareHealth,
    /// [`RepairTrigger::reports`] when the last survey began.
    pub reports_examined: u64,
    /// Whether any survey since this process started has seen all that this notary should hold. After that, only a
    /// missed write can leave it short of an object, and the writer reports those.
    pub has_seen_all: bool,
    /// Whether any round since this process started has ended with nothing missing.
    pub has_caught_up: bool,
    /// Whether an earlier process began on an empty disk, and never caught up.
    pub is_refilling: bool,
    pub is_unread: bool,
    /// Whether the last round ran out of room.
    pub is_full: bool,
    /// The size of the smallest copy for which the last round had no room.
    pub least_refused_bytes: Option<u64>,
    /// Likewise, of the round that is under way.
    pub least_refused_so_far: Option<u64>,
    pub keeping_up: KeepingUp,
}

/// Wakes the repair loop, and counts the reports that this volume lacks something.
#[derive(Default)]
pub(crate) struct RepairTrigger {
    reports: AtomicU64,
    wake: Notify,
    /// Whether no round is under way, and the last one heard from all and left nothing missing or lost.
    pub is_at_rest: AtomicBool,
}

impl RepairTrigger {
    /// The volume lacks something. It does not count as checked until a survey has begun after this.
    pub fn report(&self) {
        self.reports.fetch_add(1, SeqCst);
        self.look_again();
    }

    /// Nothing is known to be wrong here, but a survey might now find more than the last one did.
    pub fn look_again(&self) {
        self.wake.notify_one();
    }

    pub fn reports(&self) -> u64 {
        self.reports.load(SeqCst)
    }

    pub async fn wanted(&self) {
        self.wake.notified().await;
    }
}

impl Store {
    /// How this notary's share stands now. It costs no I/O.
    pub fn health(&self) -> ShareHealth {
        let repair_state = self.repair_state.lock().unwrap();
        let mut health = repair_state.health.clone();
        health.is_unread = repair_state.is_unread;
        // A copy that fails is counted as a missed write before it ends, so these are looked at in this order.
        health.is_confirmed &= !self.trailing.is_any_late();
        health.is_confirmed &= self.volume.awaited.lock().unwrap().is_empty();
        health.is_checked &= repair_state.reports_examined == self.volume.repair_trigger.reports();
        health.is_confirmed &= self.peers.iter().all(|peer| !peer.is_silent() && !peer.presence.is_behind());
        health
    }

    pub(crate) fn share_state(&self) -> ShareState {
        if self.repair_state.lock().unwrap().is_full {
            ShareState::Full
        } else if self.health().is_caught_up() {
            ShareState::Whole
        } else {
            ShareState::Lacking
        }
    }

    /// What the other notaries are told. Only here is a full disk told apart from one that is [refusing](ShareState::Refusing).
    pub(crate) fn share_to_tell(&self) -> ShareState {
        let (share, refused) = (self.share_state(), self.repair_state.lock().unwrap().least_refused_bytes);
        let would_fit = |bytes: u64| {
            self.volume.reserve().and_then(|disk| disk.room_bytes())
                > Some(bytes.saturating_add(WRITE_SLACK_BYTES))
        };
        match share {
            ShareState::Full if refused.is_some_and(would_fit) => ShareState::Refusing,
            _ => share,
        }
    }

    /// Says that the disk is still a new one, although something has been stored on it.
    pub fn note_refilling(&self) {
        self.repair_state.lock().unwrap().is_refilling = true;
    }

    /// Waits a moment for the last copies of what has been saved so far, so that [`health`](Self::health) then covers them.
    pub async fn await_trailing_copies(&self) {
        self.trailing.until_ended_or_late().await;
    }
}
