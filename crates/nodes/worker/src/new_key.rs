//! Taking a new key, because another PC has this worker's.
//!
//! The old key may be the volunteer's only way in, since an invitation that has expired admits no new one. So the new key
//! is kept in memory, and replaces the old one only once the grid has admitted it.

use std::time::Duration;

use assay_commitment::{Hash, SecretKey};
use assay_protocol::KEY_IN_USE;
use assay_runner::JoinError;

use crate::{
    folder::WorkerFolder,
    params::{SHARED_KEY_RETRY_AFTER, SHARED_KEY_RETRY_AFTER_MAX},
};

#[derive(Default)]
pub struct NewKey {
    /// The seed of the key that is on trial, if one is.
    seed: Option<Hash>,
    /// How long it last left the session to the other PC, unless it has had the key to itself since.
    pause: Duration,
}

/// What a worker that shares its key does next.
pub enum Sharing {
    /// It joins again at once, with the key on trial.
    TriesNewKey,
    /// It keeps the old key, and leaves the session to the other PC for a while. The text is for its owner.
    Waits(String),
}

impl NewKey {
    pub fn on_trial(&self) -> Option<SecretKey> {
        self.seed.map(|seed| SecretKey::from_bytes(seed.0))
    }

    /// `None` unless the worker has ended with `error` because of a shared key. A key that its owner chose is never replaced.
    pub fn after(&mut self, error: &anyhow::Error, is_key_chosen: bool) -> Option<Sharing> {
        let Some(JoinError::TurnedAway(why)) = error.downcast_ref() else { return None };
        if self.seed.take().is_some() {
            let why = format!(
                "{KEY_IN_USE}, and a new key was refused: {why}. If you stop assay on that PC, this one can go on"
            );
            return Some(Sharing::Waits(why));
        }
        if why != KEY_IN_USE {
            return None;
        }
        if is_key_chosen {
            return Some(Sharing::Waits(format!("{KEY_IN_USE}. Give each PC a --key-file of its own")));
        }
        self.seed = Some(Hash(rand::random()));
        Some(Sharing::TriesNewKey)
    }

    /// How long a worker that [waits](Sharing::Waits) does so this time.
    pub fn next_pause(&mut self) -> Duration {
        self.pause = (self.pause * 2).clamp(SHARED_KEY_RETRY_AFTER, SHARED_KEY_RETRY_AFTER_MAX);
        self.pause
    }

    /// A worker that has run for long was not giving way to another PC.
    pub fn note_run(&mut self, lasted: Duration) {
        if lasted >= SHARED_KEY_RETRY_AFTER {
            self.pause = Duration::ZERO;
        }
    }

    /// For a worker that has a session. If the key on trial cannot be saved, it stays on trial.
    pub fn keep(&mut self, folder: &WorkerFolder) {
        if self.seed.take_if(|seed| folder.replace_key(*seed).is_ok()).is_some() {
            tracing::info!("the grid has admitted the new key, so both PCs can work");
        }
    }
}

#[test]
fn a_waiting_copy_leaves_the_other_pc_ever_more_time() {
    let mut key = NewKey::default();
    let mut minutes_after = |seconds| {
        key.note_run(Duration::from_secs(seconds));
        key.next_pause().as_secs() / 60
    };
    assert_eq!([10; 11].map(&mut minutes_after), [5, 10, 20, 40, 80, 160, 320, 640, 1280, 1440, 1440]);
    assert_eq!([3600, 10].map(&mut minutes_after), [5, 10]);
}
