//! Every decision that the scheduler makes. These functions read the state and the ledger, and change neither.
//!
//! There are three decisions, and no circle between the files:
//!
//! | Decision | Made in | With the help of |
//! |---|---|---|
//! | Which jobs get work | [`admit`] | [`turns`], [`passes`], [`eviction`] |
//! | Which runner gets a task | [`placement`] | [`shares`], [`shuffle`], [`reach`], [`inflow`], [`full_notaries`], [`tiny`], [`prefetch`], [`splits`], [`sources`] |
//! | What is done again | [`redo`] | [`retry`] |
//!
//! All three rest on what a task [`needs`], on its [`estimate`]s, and on how far a worker is believed ([`claims`], [`sybils`],
//! [`outsized`], [`caps`]). What proves an output is in [`audits`], [`seals`] and [`verdicts`].

pub(crate) mod admit;
pub(crate) mod audits;
pub(crate) mod caps;
pub(crate) mod claims;
pub(crate) mod estimate;
pub(crate) mod eviction;
pub(crate) mod full_notaries;
pub(crate) mod inflow;
pub(crate) mod needs;
pub(crate) mod outflow;
pub(crate) mod outsized;
pub(crate) mod pace;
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
pub(crate) mod splits;
mod standing;
pub(crate) mod suspects;
pub(crate) mod sybils;
#[cfg(test)]
mod tests;
pub(crate) mod tiny;
pub(crate) mod turns;
pub(crate) mod verdicts;
