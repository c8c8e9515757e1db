//! Every decision that the scheduler makes. These functions read the state and the ledger, and change neither.

pub(crate) mod admit;
pub(crate) mod audits;
pub(crate) mod claims;
pub(crate) mod estimate;
pub(crate) mod eviction;
pub(crate) mod inflow;
pub(crate) mod needs;
pub(crate) mod passes;
pub(crate) mod placement;
pub(crate) mod prefetch;
pub(crate) mod reach;
pub(crate) mod redo;
pub(crate) mod retry;
pub(crate) mod seals;
pub(crate) mod shares;
pub(crate) mod shuffle;
pub(crate) mod sources;
pub(crate) mod sybils;
#[cfg(test)]
mod tests;
pub(crate) mod tiny;
pub(crate) mod turns;
