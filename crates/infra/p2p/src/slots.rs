//! The bound on the connections that a listener keeps.
//!
//! Keys cost nothing, so a caller is a *stranger* until it has shown its right to call. When all slots are taken, a newcomer gets
//! that of the oldest stranger of the origin that has most, if that makes their shares more equal. It is the first rule of
//! [`ConnectionLimiter`](assay_limits::ConnectionLimiter), but a reader at work is never evicted.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex},
};

use assay_limits::Origin;

pub(crate) const FULL: &[u8] = b"this worker has too many connections";

#[derive(Debug)]
pub(crate) struct Slots {
    capacity: usize,
    table: Mutex<Table>,
}

#[derive(Debug, Default)]
struct Table {
    /// By serial number, and so oldest first. Only a stranger's slot has its connection.
    taken: BTreeMap<u64, Option<(Origin, quinn::Connection)>>,
    last_serial: u64,
}

/// One connection's place, until this is dropped.
#[derive(Debug)]
pub(crate) struct Slot(Arc<Slots>, u64);

impl Slots {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, table: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>, quic: &quinn::Connection) -> Option<Slot> {
        let (mut table, origin) = (self.table.lock().unwrap(), quic.remote_address().ip().into());
        if table.taken.len() >= self.capacity {
            let victim = table.victim_for(origin)?;
            table.taken.remove(&victim).flatten()?.1.close(0u32.into(), FULL);
        }
        table.last_serial += 1;
        let serial = table.last_serial;
        table.taken.insert(serial, Some((origin, quic.clone())));
        Some(Slot(self.clone(), serial))
    }
}

impl Table {
    fn victim_for(&self, newcomer: Origin) -> Option<u64> {
        let strangers = || self.taken.iter().filter_map(|(&serial, slot)| Some((serial, slot.as_ref()?.0)));
        let mut held = HashMap::<_, usize>::new();
        strangers().for_each(|(_, origin)| *held.entry(origin).or_default() += 1);
        let most = *held.values().max()?;
        let (serial, _) = strangers().find(|(_, origin)| held[origin] == most)?;
        (most >= held.get(&newcomer).unwrap_or(&0) + 2).then_some(serial)
    }
}

impl Slot {
    /// Its caller is a stranger no more.
    pub fn keep(&self) {
        self.0.table.lock().unwrap().taken.entry(self.1).and_modify(|stranger| *stranger = None);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.table.lock().unwrap().taken.remove(&self.1);
    }
}
