//! Hands over a queue's records in the order of their keys.

use std::{io, ops::Range};

use assay_program::Fault;

use super::bins::{Queue, records};

/// With more records than this in one slot, a batch is too uneven for an insertion sort.
const SLOT_RECORDS_MAX: u32 = 256;

/// One batch, and the order of its records.
#[derive(Default)]
pub struct BatchSorter {
    pub batch: Vec<u64>,
    /// The key of each record, and where it starts.
    pub order: Vec<(u64, usize)>,
    slots: Vec<u32>,
}

impl BatchSorter {
    pub fn in_order(
        &mut self,
        mut queue: Queue,
        key_of: impl Fn(&[u64]) -> u64,
        mut each: impl FnMut(&[u64]) -> io::Result<()>,
    ) -> Result<(), Fault> {
        while self.load(&mut queue, &key_of)? {
            self.order
                .iter()
                .flat_map(|&(_, start)| records(&self.batch[start..]).next())
                .try_for_each(&mut each)?;
        }
        Ok(())
    }

    /// Returns whether the queue had another batch.
    pub fn load(&mut self, queue: &mut Queue, key_of: impl Fn(&[u64]) -> u64) -> Result<bool, Fault> {
        let Some(keys) = queue.pop(&mut self.batch, |record, _| key_of(record))? else { return Ok(false) };
        if self.distribute(keys, key_of) > SLOT_RECORDS_MAX {
            self.order.sort_unstable();
        }
        for sorted in 1..self.order.len() {
            let mut at = sorted;
            while at > 0 && self.order[at - 1].0 > self.order[at].0 {
                self.order.swap(at - 1, at);
                at -= 1;
            }
        }
        Ok(true)
    }

    /// Keys are spread evenly, so a counting sort by their highest bits leaves few out of order. Returns how many records
    /// the fullest slot has.
    fn distribute(&mut self, keys: Range<u64>, key_of: impl Fn(&[u64]) -> u64) -> u32 {
        let slots = (self.batch.len() / 2).next_power_of_two();
        let shift = (keys.end - keys.start).ilog2().saturating_sub(slots.ilog2());
        let slot_of = |key: u64| ((key - keys.start) >> shift) as usize;
        self.slots.clear();
        self.slots.resize(slots, 0);
        records(&self.batch).for_each(|record| self.slots[slot_of(key_of(record))] += 1);
        let fullest = self.slots.iter().copied().fold(0, u32::max);
        let mut count = 0;
        for slot in &mut self.slots {
            count += std::mem::replace(slot, count);
        }
        self.order.resize(count as usize, (0, 0));
        let mut start = 0;
        for record in records(&self.batch) {
            let key = key_of(record);
            let place = &mut self.slots[slot_of(key)];
            self.order[*place as usize] = (key, start);
            *place += 1;
            start += record.len();
        }
        fullest
    }
}
