//! The name that tells a restored grid from the one that it has replaced.
//!
//! Both have the same keys and settings. Without it, the restored hosts would look like old disks, and catch up from any host that
//! the operator had overlooked.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 64;

/// The life of a grid from one whole restore to the next. Hosts of different incarnations refuse each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(String);

/// A text that cannot name an [`Incarnation`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("an incarnation's name has 1 to {NAME_BYTES_MAX} letters, digits, dots, hyphens and underscores")]
pub struct BadIncarnation;

impl Incarnation {
    /// That of a grid which has never been restored.
    pub fn first() -> Self {
        Self("original".into())
    }
}

impl FromStr for Incarnation {
    type Err = BadIncarnation;

    fn from_str(name: &str) -> Result<Self, BadIncarnation> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) {
            Ok(Self(name.into()))
        } else {
            Err(BadIncarnation)
        }
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}
