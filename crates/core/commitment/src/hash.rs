//! The one hash function, and how 32 bytes are written: hex for people, raw on the wire.

use std::{fmt, str::FromStr};

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Hash(pub [u8; 32]);

/// The order of the bytes. The leader looks runners up by their keys all the time, and a derived order calls `memcmp`.
impl Ord for Hash {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let halves = |hash: &Self| [0, 1].map(|at| u128::from_be_bytes(hash.0.as_chunks().0[at]));
        halves(self).cmp(&halves(other))
    }
}

impl PartialOrd for Hash {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// The error of parsing a hash or a node's id from text.
#[derive(Debug, thiserror::Error)]
#[error("expected 64 hexadecimal digits")]
pub struct BadHex;

impl Hash {
    /// The plain BLAKE3 hash of these bytes, as `b3sum` gives it.
    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    /// Hashes a value under a domain, so that it cannot be mistaken for a value of another kind.
    pub fn of_value(domain: &str, value: &impl Serialize) -> Self {
        Self::of(&encode(domain, value))
    }
}

pub(crate) fn encode(domain: &str, value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(domain, value)).expect("our own types always serialize")
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&HEX.encode(&self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:.10}")
    }
}

impl FromStr for Hash {
    type Err = BadHex;

    fn from_str(text: &str) -> Result<Self, BadHex> {
        let bytes = HEX.decode(text.as_bytes()).map_err(|_| BadHex)?;
        bytes.try_into().map(Self).map_err(|_| BadHex)
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(from).map(Self)
        }
    }
}
