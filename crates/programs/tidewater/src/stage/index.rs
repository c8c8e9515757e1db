//! A hash table that numbers distinct keys 1, 2, 3, ... in the order in which they first come.
//!
//! Most of the job's time is spent here. A key is new about as often as not, so a branch on that would be mispredicted
//! half of the time. A lookup therefore branches only on a collision, and the table is kept sparse to make those rare.

use std::hash::{BuildHasher, RandomState};

const SLOTS_PER_KEY: usize = 8;

/// A multiplier to hash with. Were it known, a hostile table could be made of keys that all collide.
pub fn secret_factor() -> u64 {
    RandomState::new().hash_one(0) | 1
}

/// The table's memory, which is reused. `N` holds the numbers: the narrower it is, the more of the table stays in the
/// cache.
pub struct KeyIndex<N> {
    factor: u64,
    slots: Vec<N>,
    keys: Vec<u64>,
}

/// A type for the numbers of keys.
pub trait Number: Copy + Default + Into<u32> {
    /// The number must fit.
    fn of(number: usize) -> Self;
}

impl Number for u16 {
    #[inline(always)]
    fn of(number: usize) -> Self {
        number as Self
    }
}

impl Number for u32 {
    #[inline(always)]
    fn of(number: usize) -> Self {
        number as Self
    }
}

impl<N: Number> KeyIndex<N> {
    pub fn new() -> Self {
        Self { factor: secret_factor(), slots: Vec::new(), keys: Vec::new() }
    }

    /// Forgets every key, and makes room for `keys_max` new ones.
    #[inline(always)]
    pub fn start(&mut self, keys_max: usize) -> Numbering<'_, N> {
        assert_eq!(N::of(keys_max).into() as usize, keys_max);
        let slots = (SLOTS_PER_KEY * keys_max.max(1)).next_power_of_two();
        self.slots.clear();
        self.slots.resize(slots, N::default());
        if self.keys.len() < keys_max + 2 {
            self.keys.resize(keys_max + 2, 0);
        }
        Numbering {
            factor: self.factor,
            shift: 64 - slots.ilog2(),
            slots: &mut self.slots,
            keys: &mut self.keys,
            next: 1,
        }
    }
}

/// One use of a [`KeyIndex`].
pub struct Numbering<'a, N> {
    factor: u64,
    shift: u32,
    slots: &'a mut [N],
    keys: &'a mut [u64],
    next: usize,
}

impl<'a, N: Number> Numbering<'a, N> {
    #[inline(always)]
    pub fn number(&mut self, key: u64) -> usize {
        // An empty slot holds 0, so with the key at 0 it looks like a match.
        self.keys[0] = key;
        let mut slot = (key.wrapping_mul(self.factor) >> self.shift) as usize;
        while self.keys[self.slots[slot].into() as usize] != key {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        let found = self.slots[slot].into() as usize;
        let number = std::hint::select_unpredictable(found == 0, self.next, found);
        self.keys[self.next] = key;
        self.slots[slot] = N::of(number);
        self.next += usize::from(found == 0);
        number
    }

    /// The keys, from number 1 on.
    pub fn keys(self) -> &'a [u64] {
        &self.keys[1..self.next]
    }
}
