//! S3 buckets: as the store of a large grid, and as a place to import input from.

use std::{fmt, sync::Arc, time::Duration};

use futures::StreamExt;
use object_store::{
    ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
};
use serde::{Deserialize, Serialize};

use crate::{Error, whole_listings::WholeListings};

/// How long a silent server is waited for. There is no limit on a whole request, as a file may be terabytes.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(30);
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Few enough that a wrong address is reported within seconds.
const RETRIES_MAX: usize = 4;

/// How to reach an S3 bucket. What is left out is taken from the usual `AWS_*` variables, or from the instance's
/// role.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    /// The bucket's name.
    pub name: String,
    /// For servers other than Amazon's, such as `https://s3.example.org`.
    pub endpoint: Option<String>,
    /// Its region, such as `eu-west-1`.
    pub region: Option<String>,
    /// The public half of the credentials.
    pub access_key_id: Option<String>,
    /// The secret half. It is never logged.
    pub secret_access_key: Option<String>,
}

impl Bucket {
    /// Connects, and makes sure that the bucket can be listed.
    pub async fn connect(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        let objects = self.client()?;
        // Nothing is in this folder. A server that cannot list all of a large bucket may still list small ones.
        objects
            .list(Some(&"probe".into()))
            .next()
            .await
            .transpose()
            .map_err(|cause| self.unusable(&cause))?;
        Ok(objects)
    }

    /// Sends no request. A listed key that has [`ODD_KEY_MARK`](crate::ODD_KEY_MARK) in it cannot be read.
    pub fn client(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        let built = self.builder().with_http_connector(WholeListings).build();
        Ok(Arc::new(built.map_err(|cause| self.unusable(&cause))?))
    }

    /// A client that can also name a multipart upload by its id.
    pub(crate) fn uploader(&self) -> Result<Arc<AmazonS3>, Error> {
        let built = self.builder().with_http_connector(WholeListings).build();
        Ok(Arc::new(built.map_err(|cause| self.unusable(&cause))?))
    }

    pub(crate) fn unusable(&self, cause: &dyn fmt::Display) -> Error {
        Error::Unavailable(format!(
            "cannot use {self:?}: check its endpoint, region and keys, and that it exists ({cause})"
        ))
    }

    fn builder(&self) -> AmazonS3Builder {
        // An error only says that the process has chosen a provider already.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let is_plain = self.endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
        let options = ClientOptions::new()
            .with_allow_http(is_plain)
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_timeout_disabled()
            .with_read_timeout(SILENCE_MAX);
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(&self.name)
            .with_client_options(options)
            .with_retry(RetryConfig { max_retries: RETRIES_MAX, ..RetryConfig::default() });
        if let Some(endpoint) = &self.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        if let Some(id) = &self.access_key_id {
            builder = builder.with_access_key_id(id);
        }
        if let Some(secret) = &self.secret_access_key {
            builder = builder.with_secret_access_key(secret);
        }
        builder
    }
}

/// Leaves the keys out.
impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "bucket \"{}\" at {}", self.name, self.endpoint.as_deref().unwrap_or("Amazon S3"))
    }
}
