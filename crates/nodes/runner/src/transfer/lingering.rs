//! Connections that are shared while they are in use, and closed soon afterwards.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use crate::params::LINGER;

/// With this many entries, none lingers.
const CROWDED: usize = 512;

/// A value `V` for each peer `K`, which lives while somebody holds it and a little longer.
pub struct Lingering<K, V>(Mutex<BTreeMap<K, Entry<V>>>);

struct Entry<V> {
    value: Arc<V>,
    /// Whether it has been in use since the sweep before last.
    was_used: bool,
}

impl<V> Entry<V> {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.value) > 1
    }
}

impl<K, V> Default for Lingering<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Default> Lingering<K, V> {
    /// The peer's value, which is made if there is none.
    pub fn get_or_default(&self, peer: K) -> Arc<V> {
        let mut entries = self.0.lock().unwrap();
        let value = entries.remove(&peer).map(|entry| entry.value).unwrap_or_default();
        if entries.len() >= CROWDED {
            entries.retain(|_, entry| entry.is_in_use());
        }
        entries.insert(peer, Entry { value: value.clone(), was_used: true });
        value
    }

    /// The peer's value, if it has one.
    pub fn get(&self, peer: &K) -> Option<Arc<V>> {
        self.0.lock().unwrap().get(peer).map(|entry| entry.value.clone())
    }

    /// Stops handing out the peer's value. Those who hold it keep it.
    pub fn remove(&self, peer: &K) {
        self.0.lock().unwrap().remove(peer);
    }

    /// Drops the values that have lingered for long enough, for ever.
    pub async fn sweep(&self) {
        loop {
            tokio::time::sleep(LINGER).await;
            self.0.lock().unwrap().retain(|_, entry| {
                let is_in_use = entry.is_in_use();
                std::mem::replace(&mut entry.was_used, is_in_use) || is_in_use
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_value_lives_while_it_is_held_and_a_little_longer_unless_there_are_many() {
        let values = Lingering::<usize, ()>::default();
        let sweep_for = async |sweeps: u32| {
            let _ = tokio::time::timeout(LINGER * sweeps + LINGER / 2, values.sweep()).await;
        };
        let held = values.get_or_default(0);
        sweep_for(9).await;
        drop(held);
        sweep_for(1).await;
        assert!(values.get(&0).is_some());
        sweep_for(1).await;
        assert!(values.get(&0).is_none());

        let _held: Vec<_> = (1..=CROWDED).map(|peer| values.get_or_default(peer)).collect();
        values.get_or_default(CROWDED + 1);
        values.get_or_default(CROWDED + 2);
        assert!(values.get(&(CROWDED + 1)).is_none() && values.get(&1).is_some());
    }
}
