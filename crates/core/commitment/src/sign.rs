//! Ed25519 identities and signed statements.

use std::{fmt, str::FromStr};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BadHex, Hash, hash::encode};

/// A public key. It names a node on the network and in the ledger alike; the grid as a whole has one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(Hash);

impl NodeId {
    /// Wraps an Ed25519 public key. An invalid one is accepted here, and verifies no signature.
    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Hash(bytes))
    }

    /// The Ed25519 public key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for NodeId {
    type Err = BadHex;

    fn from_str(text: &str) -> Result<Self, BadHex> {
        text.parse().map(Self)
    }
}

/// The private half of a [`NodeId`].
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this Ed25519 seed.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The seed, which must be kept secret.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public half.
    pub fn id(&self) -> NodeId {
        NodeId::from_bytes(self.0.verifying_key().to_bytes())
    }

    /// Signs `body` under its type's [domain](Statement::DOMAIN).
    pub fn sign<T: Statement>(&self, body: T) -> Signed<T> {
        let signature = self.0.sign(&encode(T::DOMAIN, &body));
        Signed {
            body,
            signer: self.id(),
            signature: [Hash(*signature.r_bytes()), Hash(*signature.s_bytes())],
        }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the secret key of {:?}", self.id())
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Hash(self.to_bytes()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Hash::deserialize(from).map(|seed| Self::from_bytes(seed.0))
    }
}

/// Something that can be signed.
pub trait Statement: Serialize {
    /// A string that is signed along with the value, so that a signature on one type is never valid for another. It
    /// must be unique, and can never change.
    const DOMAIN: &'static str;
}

/// A statement, with who is said to have made it. Call [`Signed::verify`] where it enters a process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The statement. It is only a claim until it has been verified.
    pub body: T,
    /// Who is said to have signed it.
    pub signer: NodeId,
    /// The two halves of the Ed25519 signature, R and S.
    pub signature: [Hash; 2],
}

/// The error for a statement that the expected signer, whom it names, did not sign.
#[derive(Debug, thiserror::Error)]
#[error("the signature is not that of {0}")]
pub struct BadSignature(pub NodeId);

impl<T: Statement> Signed<T> {
    /// The statement, if `expected` signed it.
    pub fn verify(&self, expected: NodeId) -> Result<&T, BadSignature> {
        let signature = Signature::from_components(self.signature[0].0, self.signature[1].0);
        let genuine = self.signer == expected
            && VerifyingKey::from_bytes(expected.as_bytes())
                .is_ok_and(|key| key.verify_strict(&encode(T::DOMAIN, &self.body), &signature).is_ok());
        if genuine { Ok(&self.body) } else { Err(BadSignature(expected)) }
    }
}
