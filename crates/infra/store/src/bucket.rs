//! S3 buckets: as the store of a large grid, and as a place to import input from.

use std::{env, fmt, sync::Arc};

use assay_web_client::Traffic;
use futures::StreamExt;
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
};
use reqwest::header::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    params::{BUCKET_SILENCE_MAX, CONNECT_TIMEOUT},
    whole_listings::WholeListings,
};

/// Few enough that a wrong address is reported within seconds.
const RETRIES_MAX: usize = 4;

/// How to reach an S3 bucket. An endpoint, a region or a pair of keys that is left out is taken from the usual `AWS_*`
/// variables, or from the instance's role. Those have no say in one that is given.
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
    /// For a public bucket: requests are not signed, and no keys are looked for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub anonymous: bool,
}

impl Bucket {
    /// Connects, and makes sure that the bucket can be listed.
    pub async fn connect(&self) -> Result<Arc<AmazonS3>, Error> {
        let objects = self.build(self.builder()?)?;
        // Nothing is in this folder. A server that cannot list all of a large bucket may still list small ones.
        objects.list(Some(&"probe".into())).next().await.transpose().map_err(|error| {
            // The library's own message stops short of a refused certificate.
            let causes =
                std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
            self.unusable(&format!("{error}: {}", causes.last().unwrap_or(&error)))
        })?;
        Ok(objects)
    }

    /// As [`connect`](Self::connect), for a store's own bucket. Some servers can delete only one object a request.
    pub(crate) async fn connect_as_owner(&self) -> Result<Arc<AmazonS3>, Error> {
        let objects = self.connect().await?;
        match objects.delete(&"probe/absent".into()).await {
            Ok(()) => Ok(objects),
            Err(_) => self.build(self.builder()?.with_disable_bulk_delete(true)),
        }
    }

    /// Sends no request. A listed key that has [`ODD_KEY_MARK`](crate::ODD_KEY_MARK) in it cannot be read.
    pub fn client(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        // Amazon states an object's checksum only when asked.
        let asking = (HeaderName::from_static("x-amz-checksum-mode"), HeaderValue::from_static("ENABLED"));
        Ok(self.build(
            self.builder_with(ClientOptions::new().with_default_headers([asking].into_iter().collect()))?,
        )?)
    }

    fn build(&self, builder: AmazonS3Builder) -> Result<Arc<AmazonS3>, Error> {
        let traffic = if self.anonymous { Traffic::Public } else { Traffic::Private };
        let built = builder.with_http_connector(WholeListings(traffic)).build();
        Ok(Arc::new(built.map_err(|cause| self.unusable(&cause))?))
    }

    pub(crate) fn unusable(&self, cause: &dyn fmt::Display) -> Error {
        Error::Unavailable(format!(
            "cannot use {self:?}: check its endpoint, region and keys, and that it exists ({cause})"
        ))
    }

    fn builder(&self) -> Result<AmazonS3Builder, Error> {
        self.builder_with(ClientOptions::new())
    }

    fn builder_with(&self, options: ClientOptions) -> Result<AmazonS3Builder, Error> {
        // An error only says that the process has chosen a provider already.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds everywhere")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let is_plain = self.endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
        let options = options
            .with_allow_http(is_plain)
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_timeout_disabled()
            .with_read_timeout(BUCKET_SILENCE_MAX);
        let mut builder = self
            .left_to_environment()
            .with_bucket_name(&self.name)
            .with_client_options(options)
            .with_retry(RetryConfig { max_retries: RETRIES_MAX, ..RetryConfig::default() });
        if let Some(endpoint) = &self.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        match (&self.access_key_id, &self.secret_access_key, self.anonymous) {
            (Some(id), Some(secret), false) => {
                Ok(builder.with_access_key_id(id).with_secret_access_key(secret))
            }
            (None, None, false) => Ok(builder),
            (None, None, true) => Ok(builder.with_skip_signature(true)),
            (_, _, true) => Err(self.unusable(&"an anonymous bucket takes no keys")),
            (_, _, false) => Err(self.unusable(&"give both access_key_id and secret_access_key, or neither")),
        }
    }

    fn left_to_environment(&self) -> AmazonS3Builder {
        let variables = env::vars_os().filter_map(|(name, value)| {
            let key =
                name.to_str().filter(|name| name.starts_with("AWS_"))?.to_ascii_lowercase().parse().ok()?;
            Some((key, value.into_string().ok()?))
        });
        let left = variables.filter(|&(key, _)| !self.settles(key));
        left.fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
    }

    /// Whether these settings decide what the variable is about.
    fn settles(&self, variable: AmazonS3ConfigKey) -> bool {
        use AmazonS3ConfigKey::*;
        match variable {
            Endpoint | S3Endpoint | VirtualHostedStyleRequest => self.endpoint.is_some(),
            // It asks another server for a session's keys.
            S3Express => self.endpoint.is_some() || self.anonymous,
            AccessKeyId | SecretAccessKey | Token | SkipSignature => {
                self.access_key_id.is_some() || self.anonymous
            }
            _ => false,
        }
    }
}

/// Leaves the keys out.
impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "bucket \"{}\" at {}", self.name, self.endpoint.as_deref().unwrap_or("Amazon S3"))
    }
}
