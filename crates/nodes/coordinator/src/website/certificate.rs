//! Presenting the certificate that the ledger holds, so that a renewal needs no restart.

use std::{
    fmt,
    sync::{Arc, Mutex},
};

use assay_ledger::PublicCertificate;
use rustls::{
    crypto::ring::sign::any_supported_type,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

use crate::shared::Shared;

/// Until the ledger has a certificate, every handshake fails.
pub(super) struct LedgerCertificate {
    shared: Arc<Shared>,
    /// The last chain that was parsed, in PEM, and the result.
    parsed: Mutex<(String, Option<Arc<CertifiedKey>>)>,
}

impl LedgerCertificate {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, parsed: Mutex::default() }
    }
}

impl ResolvesServerCert for LedgerCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.shared.replica.peek(|ledger| {
            let latest = ledger.acme().certificate.as_ref()?;
            let mut parsed = self.parsed.lock().unwrap();
            if parsed.0 != latest.chain_pem {
                *parsed = (latest.chain_pem.clone(), parse(latest).ok().map(Arc::new));
            }
            parsed.1.clone()
        })
    }
}

impl fmt::Debug for LedgerCertificate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("LedgerCertificate").finish_non_exhaustive()
    }
}

/// Fails unless the key belongs to the chain's first certificate.
pub(super) fn parse(certificate: &PublicCertificate) -> anyhow::Result<CertifiedKey> {
    let chain = CertificateDer::pem_slice_iter(certificate.chain_pem.as_bytes()).collect::<Result<_, _>>()?;
    let key = any_supported_type(&PrivateKeyDer::from_pem_slice(certificate.key_pem.as_bytes())?)?;
    let certified = CertifiedKey::new(chain, key);
    certified.keys_match()?;
    Ok(certified)
}
