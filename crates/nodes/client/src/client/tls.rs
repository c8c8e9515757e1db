//! Which certificate authorities the client trusts.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use assay_web_client::Traffic;
use reqwest::Certificate;

use crate::Error;

fn http_builder(traffic: Traffic) -> reqwest::ClientBuilder {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds everywhere without cmake"
    )]
    let _already_chosen = rustls::crypto::ring::default_provider().install_default();
    assay_web_client::builder(traffic)
}

/// For a public page, which may be another grid's or have a public certificate. So `ca` is trusted beside the system's authorities.
/// It carries no token, and so may follow redirects, such as the one from port 80.
pub(crate) fn public_http_client(ca: Option<&Path>, silence_max: Duration) -> Result<reqwest::Client, Error> {
    let own = ca.map(read_certificates).transpose()?.unwrap_or_default();
    let builder = http_builder(Traffic::Public).read_timeout(silence_max).tls_certs_merge(own);
    builder.build().map_err(|error| Error::Settings(format!("cannot set up TLS ({error}); try --ca FILE")))
}

pub(super) fn http_client(ca: Option<PathBuf>, uses_tls: bool) -> Result<reqwest::Client, Error> {
    let builder = http_builder(Traffic::Private).redirect(reqwest::redirect::Policy::none());
    let builder = match ca {
        Some(path) => builder.tls_certs_only(read_certificates(&path)?),
        None if uses_tls => builder,
        // Reading the system's authorities is slow, and fails on a machine that has none.
        None => builder.tls_certs_only([]),
    };
    builder.build().map_err(|error| Error::Settings(format!("cannot set up TLS ({error}); try --ca FILE")))
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>, Error> {
    let unusable = |why: String| Error::Settings(format!("the certificate file {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
    let certificates = Certificate::from_pem_bundle(&pem).ok().filter(|found| !found.is_empty());
    certificates.ok_or_else(|| unusable("it holds no PEM certificate".into()))
}
