//! Short authentication tags, by which a node recognises what it has handed out without remembering it.

use serde::Serialize;

/// A guess costs a datagram, so 64 bits are plenty.
pub(crate) type Tag = [u8; 8];

/// A secret key for BLAKE3's keyed hash.
#[derive(Clone)]
pub(crate) struct MacKey([u8; 32]);

impl MacKey {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// A key that is the same after a restart. `purpose` must be used for nothing else.
    pub fn derived(purpose: &str, from: &assay_commitment::SecretKey) -> Self {
        Self(blake3::derive_key(purpose, &from.to_bytes()))
    }

    pub fn hash(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.0, bytes)
    }

    pub fn tag(&self, value: impl Serialize) -> Tag {
        let mut buffer = [0; 64];
        let bytes = postcard::to_slice(&value, &mut buffer).expect("only short values are tagged");
        *self.hash(bytes).as_bytes().first_chunk().expect("a hash is longer than a tag")
    }
}

/// Compares two tags as numbers, so that the time taken does not say how much of a guess was right.
pub(crate) fn is_same(a: Tag, b: Tag) -> bool {
    u64::from_ne_bytes(a) == u64::from_ne_bytes(b)
}

impl std::fmt::Debug for MacKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a secret key")
    }
}
