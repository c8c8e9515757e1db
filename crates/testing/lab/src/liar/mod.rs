//! Liars: the honest worker, with faults in its hooks. All those of one lab collude, through its folder.

mod cabal;
mod conduct;
mod forgery;
mod kind;

pub(crate) use cabal::Cabal;
pub use cabal::Lie;
pub(crate) use conduct::Conduct;
pub use kind::{Kind, Liar, Liars};
