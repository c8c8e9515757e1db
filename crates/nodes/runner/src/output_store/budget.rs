//! A limit on bytes of memory or disk, whose shares are given back when they are dropped.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use assay_limits::DiskClaim;

/// A limit, and a count of the bytes allocated under it. Clones share both.
#[derive(Clone)]
pub struct ByteBudget {
    limit: Arc<AtomicU64>,
    used: Arc<AtomicU64>,
}

/// Bytes that are counted against a [`ByteBudget`] until this is dropped.
pub struct Allocation {
    bytes: u64,
    used: Arc<AtomicU64>,
    /// For bytes of disk, until they are written.
    claim: DiskClaim,
}

impl ByteBudget {
    pub fn new(limit: u64) -> Self {
        Self { limit: Arc::new(limit.into()), used: Arc::default() }
    }

    pub fn limit(&self) -> u64 {
        self.limit.load(Relaxed)
    }

    /// Allocations that are out stay valid.
    pub fn set_limit(&self, limit: u64) {
        self.limit.store(limit, Relaxed);
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// `None` if that would pass the limit.
    pub fn allocate(&self, bytes: u64) -> Option<Allocation> {
        let fits = |used: u64| used.checked_add(bytes).filter(|&sum| sum <= self.limit());
        self.used.fetch_update(Relaxed, Relaxed, fits).ok()?;
        Some(Allocation { bytes, used: self.used.clone(), claim: DiskClaim::default() })
    }

    /// Counts bytes that are already there, within the limit or not.
    pub fn allocate_unchecked(&self, bytes: u64) -> Allocation {
        self.used.fetch_add(bytes, Relaxed);
        Allocation { bytes, used: self.used.clone(), claim: DiskClaim::default() }
    }
}

impl Allocation {
    pub fn with_claim(mut self, claim: DiskClaim) -> Self {
        self.claim = claim;
        self
    }

    /// The bytes are on the disk, whose free space now shows them.
    pub fn note_written(&mut self) {
        self.claim = DiskClaim::default();
    }

    /// Takes over another allocation of the same budget, whose bytes are written.
    pub fn absorb(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.used.fetch_sub(self.bytes, Relaxed);
    }
}
