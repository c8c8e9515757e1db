//! A limit on the temporary files that a read of unproven bytes may write.
//!
//! A false output of a credible size can unpack to hundreds of times as much, and so fill the disk of whoever sorts it. A true one
//! may pass this limit too. That costs only time: once its maker has been checked, it is read with no limit.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use assay_commitment::Piece;

use crate::{
    error::StepError,
    output_store::budget::{Allocation, ByteBudget},
    params::{SCRATCH_BYTES_MIN, SCRATCH_OVER_READ_MAX},
};

/// What one attempt may have in temporary files. It begins with no limit.
pub struct ScratchLimit {
    budget: ByteBudget,
    was_reached: AtomicBool,
}

impl ScratchLimit {
    pub(crate) fn none() -> Self {
        Self { budget: ByteBudget::new(u64::MAX), was_reached: AtomicBool::new(false) }
    }

    /// Holds the attempt to what is credible for a read of these pieces.
    pub fn set_for(&self, read: &[Piece]) {
        let bytes = read.iter().map(|piece| piece.name().bytes).fold(0, u64::saturating_add);
        self.budget.set_limit(bytes.saturating_mul(SCRATCH_OVER_READ_MAX).max(SCRATCH_BYTES_MIN));
    }

    /// Ends the limit, and says whether it has refused a write.
    pub fn lift(&self) -> bool {
        self.budget.set_limit(u64::MAX);
        self.was_reached.swap(false, Relaxed)
    }

    pub(crate) fn allocate(&self, bytes: u64) -> io::Result<Allocation> {
        self.budget.allocate(bytes).ok_or_else(|| {
            self.was_reached.store(true, Relaxed);
            StepError::Swollen { limit_bytes: self.budget.limit() }.into()
        })
    }
}
