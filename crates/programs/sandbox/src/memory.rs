//! The two limits on a module's memory. Exceeding the job's is a rejection, and exceeding the machine's is a local fault.

use std::io;

use assay_program::Fault;
use wasmtime::{Error, ResourceLimiter};

use crate::fault::rejected;

/// Both limits, in bytes. Either ends the run, and `memory.grow` never returns -1. A module that could see the host
/// refuse could act on that, and so give different answers on different hosts.
pub struct GuestMemoryLimit {
    pub job: u64,
    pub machine: usize,
}

impl ResourceLimiter for GuestMemoryLimit {
    fn memory_growing(&mut self, _: usize, desired: usize, own_max: Option<usize>) -> Result<bool, Error> {
        let limit = own_max.map_or(self.job, |own_max| self.job.min(own_max as u64));
        if desired as u64 > limit {
            return Err(rejected(format!("asked for over {limit} bytes of memory; see memory_mib")).into());
        }
        if desired > self.machine {
            let cause = format!("the module needs {desired} bytes; this machine spares {}", self.machine);
            return Err(Fault::Local(io::Error::new(io::ErrorKind::OutOfMemory, cause)).into());
        }
        Ok(true)
    }

    fn memory_grow_failed(&mut self, error: Error) -> Result<(), Error> {
        let cause = format!("the system refused the module more memory: {error:#}");
        Err(Fault::Local(io::Error::new(io::ErrorKind::OutOfMemory, cause)).into())
    }

    /// Admission has bounded the one table, and no admitted instruction grows it.
    fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> Result<bool, Error> {
        Ok(true)
    }
}
