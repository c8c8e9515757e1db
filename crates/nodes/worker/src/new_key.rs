//! Taking a new key, because another PC has this worker's.
//!
//! The old key may be the volunteer's only way in, since an invitation that has expired admits no new one. So the new key
//! is kept in memory, and replaces the old one only once the grid has admitted it.

use assay_commitment::{Hash, SecretKey};
use assay_protocol::KEY_IN_USE;
use assay_runner::JoinError;

use crate::folder::WorkerFolder;

/// The seed of the key that is on trial, if one is.
#[derive(Default)]
pub struct NewKey(Option<Hash>);

/// What a worker that shares its key does next.
pub enum Sharing {
    /// It joins again at once, with the key on trial.
    TriesNewKey,
    /// It keeps the old key, and leaves the session to the other PC for a while. The text is for its owner.
    Waits(String),
}

impl NewKey {
    pub fn on_trial(&self) -> Option<SecretKey> {
        self.0.map(|seed| SecretKey::from_bytes(seed.0))
    }

    /// `None` unless the worker has ended with `error` because of a shared key. A key that its owner chose is never replaced.
    pub fn after(&mut self, error: &anyhow::Error, is_key_chosen: bool) -> Option<Sharing> {
        let Some(JoinError::TurnedAway(why)) = error.downcast_ref() else { return None };
        if self.0.take().is_some() {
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
        self.0 = Some(Hash(rand::random()));
        Some(Sharing::TriesNewKey)
    }

    /// For a worker that has a session. If the key on trial cannot be saved, it stays on trial.
    pub fn keep(&mut self, folder: &WorkerFolder) {
        if self.0.take_if(|seed| folder.replace_key(*seed).is_ok()).is_some() {
            tracing::info!("the grid has admitted the new key, so both PCs can work");
        }
    }
}
