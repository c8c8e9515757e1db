//! The public page's certificate, and what it takes to renew it by ACME (RFC 8555).
//!
//! Several coordinators answer to one domain name. The leader orders the certificate, but the authority may send its
//! challenge to any of them, and all must serve the result, even after losing a disk. So this state is replicated.
//! The ledger only stores it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::UnixTime;

/// The latest value of each [`AcmeUpdate`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Acme {
    /// The account that release 0.3.0 kept, until it is deactivated.
    pub account: Option<AcmeAccount>,
    /// The answer to the latest HTTP-01 challenge: its token, a dot, and the thumbprint of the account's key.
    pub key_authorization: Option<String>,
    /// The certificate that every coordinator presents.
    pub certificate: Option<PublicCertificate>,
}

/// One step of an order.
#[derive(Clone, Serialize, Deserialize)]
pub enum AcmeUpdate {
    /// A leader of release 0.3.0 has registered an account.
    Account(AcmeAccount),
    /// The authority has set a challenge, and this is the answer.
    KeyAuthorization(String),
    /// The authority has issued a certificate.
    Certificate(PublicCertificate),
    /// The stored account can no longer be used.
    AccountDeactivated,
}

/// The grid's account with a certificate authority.
#[derive(Clone, Serialize, Deserialize)]
pub struct AcmeAccount {
    /// The URL of the authority's ACME directory.
    pub directory: String,
    /// JSON, with a private key in it.
    pub credentials: String,
}

/// A certificate for the public page, with its private key.
#[derive(Clone, Serialize, Deserialize)]
pub struct PublicCertificate {
    /// The name that it is valid for.
    pub domain: String,
    /// The URL of the ACME directory of the authority that issued it.
    pub directory: String,
    /// The certificate, followed by those of its issuers.
    pub chain_pem: String,
    /// Its private key.
    pub key_pem: String,
    /// When it becomes valid.
    pub not_before: UnixTime,
    /// When it expires.
    pub not_after: UnixTime,
}

impl Acme {
    pub(crate) fn apply(&mut self, update: AcmeUpdate) {
        match update {
            AcmeUpdate::Account(account) => self.account = Some(account),
            AcmeUpdate::KeyAuthorization(answer) => self.key_authorization = Some(answer),
            AcmeUpdate::Certificate(certificate) => self.certificate = Some(certificate),
            AcmeUpdate::AccountDeactivated => self.account = None,
        }
    }
}

/// Keeps private keys out of logs.
impl fmt::Debug for AcmeUpdate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("AcmeUpdate").finish_non_exhaustive()
    }
}
