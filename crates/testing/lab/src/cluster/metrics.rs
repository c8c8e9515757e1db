//! Reading a trusted node's `/metrics`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};

use crate::waiting::block_on;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);

/// One scrape of a node's metrics: each sample's value, by its name with labels.
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    /// Reads the metrics of the node whose base URL is `url`.
    pub fn scrape(url: &str) -> Result<Self> {
        Self::scrape_trusting(url, &[], "")
    }

    /// The same from another host over HTTPS, with the certificates of `authorities` in PEM.
    pub fn scrape_trusting(url: &str, authorities: &[u8], token: &str) -> Result<Self> {
        let authorities = reqwest::Certificate::from_pem_bundle(authorities)?;
        let http = reqwest::Client::builder()
            .tls_certs_only(authorities)
            .no_proxy()
            .timeout(SCRAPE_TIMEOUT)
            .build()?;
        let text = block_on(async {
            http.get(format!("{url}/metrics")).bearer_auth(token).send().await?.text().await
        })?;
        let samples = text.lines().filter_map(|line| line.split_once(' '));
        Ok(Self(samples.filter_map(|(name, value)| Some((name.into(), value.parse().ok()?))).collect()))
    }

    /// The metrics whose names have this prefix and this suffix, by what is left of the name.
    pub fn between(&self, prefix: &str, suffix: &str) -> impl Iterator<Item = (&str, f64)> {
        self.0
            .iter()
            .filter_map(move |(name, &value)| Some((name.strip_prefix(prefix)?.strip_suffix(suffix)?, value)))
    }

    /// One sample. It is an error if the node does not export it.
    pub fn get(&self, name: &str) -> Result<f64> {
        self.0.get(name).copied().with_context(|| format!("the node has no metric {name}"))
    }
}
