//! Idle cores without a runner, for tests and measurements.

use std::{cell::Cell, sync::Arc};

use super::{BorrowedCore, IdleCores};
use crate::{Fault, Sink};

/// An output in memory, whose host has a fixed number of idle cores.
pub struct FixedCores {
    /// A buffer for each piece.
    pub pieces: Vec<Vec<u8>>,
    pool: Arc<Pool>,
}

struct Pool {
    cores: usize,
    units_max: u32,
    /// Each borrowed core holds a clone.
    lent: std::sync::Mutex<Arc<()>>,
}

struct Loan {
    units_left: Cell<u32>,
    _lent: Arc<()>,
}

impl FixedCores {
    /// Each of the `idle_cores` is due back after `units_max` units, and can then be borrowed again.
    pub fn new(pieces: u32, idle_cores: usize, units_max: u32) -> Self {
        let pool = Pool { cores: idle_cores, units_max, lent: Default::default() };
        Self { pieces: vec![Vec::new(); pieces as usize], pool: Arc::new(pool) }
    }
}

impl Sink for FixedCores {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.pieces.write(piece, bytes)
    }

    fn idle_cores(&self) -> Option<Arc<dyn IdleCores>> {
        Some(self.pool.clone())
    }
}

impl IdleCores for Pool {
    fn borrow(&self) -> Option<Box<dyn BorrowedCore>> {
        let lent = self.lent.lock().unwrap();
        let loan = || Box::new(Loan { units_left: Cell::new(self.units_max), _lent: lent.clone() }) as _;
        (Arc::strong_count(&lent) <= self.cores).then(loan)
    }
}

impl BorrowedCore for Loan {
    fn is_due_back(&self) -> bool {
        self.units_left.replace(self.units_left.get().saturating_sub(1)) == 0
    }
}
