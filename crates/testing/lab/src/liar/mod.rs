//! Liars: the honest worker, with faults in its hooks. All those of one lab collude, through its folder.

mod behaviour;
mod collusion;
mod forgery;
mod hiding;
mod hoard;
mod kind;

pub(crate) use behaviour::LiarBehaviour;
pub(crate) use collusion::Collusion;
pub use collusion::LoggedLie;
pub use kind::{Liar, LiarGroup, LiarKind};
