//! Reading a release folder on a web server that is not trusted.
//!
//! `SHA256SUMS` gives each platform's program a checksum, and a minisign signature covers that file together with
//! the release's version. So one signature ties a program's bytes to its platform and its version.

use std::{
    fs::File,
    io::{Read, Write},
    path::Path,
    time::{Duration, Instant},
};

use assay_limits::RateLimiter;
use assay_web_client::{Pause, Traffic};
use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER};
use minisign_verify::{PublicKey, Signature};
use reqwest::{Client, Response, StatusCode, redirect};
use semver::Version;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Error;
use crate::params::{METADATA_TIMEOUT, PROGRAM_TIMEOUT};

const CHECKSUMS: &str = "SHA256SUMS";
/// While the release key is being changed, a release is signed with both the old and the new key.
const SIGNATURES: [&str; 3] = ["SHA256SUMS.minisig", "SHA256SUMS.minisig.2", "SHA256SUMS.minisig.3"];
/// The checksums and a signature take under 1 kB each.
const METADATA_BYTES_MAX: u64 = 16 * 1024;
/// A program takes about 65 MB.
const PROGRAM_BYTES_MAX: u64 = 200_000_000;
const REDIRECTS_MAX: usize = 5;

/// A release folder, and the keys that may sign what is in it.
pub(super) struct Publisher {
    url: String,
    keys: ReleaseKeys,
    client: Client,
    limiter: RateLimiter,
}

/// The keys whose signatures this program trusts.
pub(super) struct ReleaseKeys(Vec<PublicKey>);

/// A release's checksums and one signature of them, not yet verified.
#[derive(Serialize, Deserialize)]
pub(super) struct Proof {
    checksums: String,
    signature: String,
}

/// A release whose signature has been verified. Only [`ReleaseKeys::verify`] makes one.
pub(super) struct SignedRelease {
    version: Version,
    proof: Proof,
}

impl Proof {
    /// The id of the key that is said to have signed. Minisign puts it after two bytes that name the algorithm.
    pub fn key_id(&self) -> Option<[u8; 8]> {
        BASE64.decode(self.signature.lines().nth(1)?.as_bytes()).ok()?.get(2..10)?.try_into().ok()
    }
}

impl ReleaseKeys {
    /// `keys` are minisign public keys in Base64, with spaces between them.
    pub fn parse(keys: &str) -> Self {
        Self(keys.split_whitespace().filter_map(|key| PublicKey::from_base64(key).ok()).collect())
    }

    pub fn verify(&self, proof: Proof) -> Option<SignedRelease> {
        Some(SignedRelease { version: signed_version(&self.0, &proof.checksums, &proof.signature)?, proof })
    }
}

impl Publisher {
    /// All downloads pass through `limiter`.
    pub fn new(url: &str, keys: ReleaseKeys, limiter: RateLimiter) -> Result<Self, Error> {
        let builder = || {
            assay_web_client::builder(Traffic::Public)
                .redirect(redirect::Policy::custom(follow_to_https_only))
        };
        // The first fails on a machine that has no certificate authorities, where plain HTTP still works.
        let client = builder().build().or_else(|_| builder().tls_certs_only([]).build())?;
        Ok(Self { url: url.trim_end_matches('/').to_owned(), keys, client, limiter })
    }

    /// The release that the folder holds now, if one of the trusted keys has signed it.
    pub async fn latest(&self) -> Result<SignedRelease, Error> {
        let checksums = self.metadata(CHECKSUMS).await?;
        for name in SIGNATURES {
            let signature = match self.metadata(name).await {
                // Buckets answer 403 for a file that does not exist.
                Err(Error::Status { status: StatusCode::NOT_FOUND | StatusCode::FORBIDDEN, .. }) => continue,
                other => other?,
            };
            if let Some(release) = self.keys.verify(Proof { checksums: checksums.clone(), signature }) {
                return Ok(release);
            }
        }
        Err(Error::NotSigned)
    }

    /// Writes the release's file `name` to `out`, which must be discarded if this fails.
    pub async fn download(
        &self,
        release: &SignedRelease,
        name: &str,
        out: &mut impl Write,
    ) -> Result<(), Error> {
        let expected = release.checksum(name).ok_or_else(|| Error::NoProgram(name.to_owned()))?;
        let mut body = self.get(name, PROGRAM_BYTES_MAX, PROGRAM_TIMEOUT).await?;
        let mut hasher = Sha256::new();
        while let Some(chunk) = body.chunk().await? {
            hasher.update(&chunk);
            out.write_all(&chunk)?;
        }
        if HEXLOWER.encode(&hasher.finalize()) != expected {
            return Err(Error::WrongChecksum(name.to_owned()));
        }
        Ok(())
    }

    async fn metadata(&self, name: &str) -> Result<String, Error> {
        let (mut body, mut bytes) = (self.get(name, METADATA_BYTES_MAX, METADATA_TIMEOUT).await?, Vec::new());
        while let Some(chunk) = body.chunk().await? {
            bytes.extend(chunk);
        }
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    async fn get(&self, name: &str, bytes_max: u64, timeout: Duration) -> Result<BoundedBody, Error> {
        let url = format!("{}/{name}", self.url);
        let began = Instant::now();
        let pause = Pause::default();
        let response = loop {
            let response = self.client.get(&url).timeout(timeout).send().await?;
            let is_put_off = pause.heed(response.status(), response.headers());
            pause.over().await;
            if !is_put_off || began.elapsed() > Pause::PATIENCE {
                break response;
            }
        };
        match response.status() {
            // A proxy may answer 203.
            StatusCode::OK | StatusCode::NON_AUTHORITATIVE_INFORMATION => {
                Ok(BoundedBody { response, url, bytes_left: bytes_max, limiter: self.limiter.clone() })
            }
            status => Err(Error::Status { url, status }),
        }
    }
}

/// The version in the signature's trusted comment, which is `assay VERSION`. A file that the same key signed
/// for another purpose has another comment.
fn signed_version(keys: &[PublicKey], checksums: &str, signature: &str) -> Option<Version> {
    let signature = Signature::decode(signature).ok()?;
    keys.iter().find(|key| key.verify(checksums.as_bytes(), &signature, false).is_ok())?;
    signature.trusted_comment().strip_prefix("assay ")?.parse().ok()
}

/// What `assay-fuzz` needs of this crate's private code.
#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    use super::{Proof, ReleaseKeys};

    /// If `key` signed these checksums: the release's version, and the checksum of its file `name`.
    pub fn verify_release(
        key: &str,
        checksums: &str,
        signature: &str,
        name: &str,
    ) -> Option<(String, Option<String>)> {
        let proof = Proof { checksums: checksums.to_owned(), signature: signature.to_owned() };
        let release = ReleaseKeys::parse(key).verify(proof)?;
        Some((release.version().to_string(), release.checksum(name).map(str::to_owned)))
    }
}

impl SignedRelease {
    pub fn version(&self) -> &Version {
        &self.version
    }

    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// Fails unless the file at `path` is the release's file `name`.
    pub fn check(&self, name: &str, path: &Path) -> Result<(), Error> {
        let expected = self.checksum(name).ok_or_else(|| Error::NoProgram(name.to_owned()))?;
        let (mut file, mut hasher) = (File::open(path)?.take(PROGRAM_BYTES_MAX + 1), Sha256::new());
        let mut buffer = vec![0; 1 << 16];
        while let bytes @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..bytes]);
        }
        if HEXLOWER.encode(&hasher.finalize()) != expected {
            return Err(Error::WrongChecksum(name.to_owned()));
        }
        Ok(())
    }

    fn checksum(&self, name: &str) -> Option<&str> {
        let mut lines = self.proof.checksums.lines().filter_map(|line| line.split_once("  "));
        lines.find(|(_, listed)| *listed == name).map(|(checksum, _)| checksum)
    }
}

/// A response that is cut off at a limit, whatever length its headers claim.
struct BoundedBody {
    response: Response,
    url: String,
    bytes_left: u64,
    limiter: RateLimiter,
}

impl BoundedBody {
    async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(chunk) = self.response.chunk().await? else { return Ok(None) };
        let left = self.bytes_left.checked_sub(chunk.len() as u64);
        self.bytes_left = left.ok_or_else(|| Error::TooLarge(self.url.clone()))?;
        self.limiter.take(chunk.len()).await;
        Ok(Some(chunk))
    }
}

/// Download sites redirect to their mirrors. A subverted one must not be able to aim workers at the routers and
/// printers on their home networks, which have no public certificate.
fn follow_to_https_only(redirect: redirect::Attempt) -> redirect::Action {
    if redirect.url().scheme() == "https" && redirect.previous().len() <= REDIRECTS_MAX {
        redirect.follow()
    } else {
        redirect.stop()
    }
}
