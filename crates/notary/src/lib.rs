//! The notary: the trusted node that touches data.

mod config;

pub use config::{Config, TallySecret};
