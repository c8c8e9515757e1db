//! The coordinators' API: how a request is sent. The modules have a method for each route.

mod accounts;
mod cluster;
mod datasets;
mod jobs;
mod studies;
mod tls;
mod uploads;

use std::{path::PathBuf, sync::Arc, time::Duration};

use assay_api::{Cause, EDIT_HEADER, EditTag, Edits};
use assay_commitment::Hash;
use bytes::Bytes;
use reqwest::{Method, Url, header::CONTENT_TYPE};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) use self::tls::public_http_client;
use crate::{Error, failover::Failover, known::KnownCoordinators};

/// A change is made again only when another to the same thing has succeeded, so this many can be made at once.
const EDIT_TRIES_MAX: usize = 100;

/// Which grid to talk to, and as whom.
#[derive(Clone, Default)]
pub struct ClientSettings {
    /// The coordinators' URLs.
    pub api: Vec<String>,
    /// The caller's access token.
    pub token: String,
    /// A PEM file. If given, no other certificate authority is trusted.
    pub ca: Option<PathBuf>,
}

/// A connection to a grid's HTTP API. It is cheap to clone.
///
/// Every call tries all the coordinators, and fails with [`Error::Unavailable`] if none answers within a few
/// seconds.
#[derive(Clone)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    pub(crate) coordinators: Arc<Failover>,
    pub(crate) token: Arc<str>,
    /// Tells the grid from any other that has had the same URLs.
    grid: Hash,
    /// Set within [`Self::edit`].
    tag: Option<EditTag>,
}

impl Client {
    /// Checks the settings. It sends no request yet.
    pub fn new(settings: ClientSettings) -> Result<Self, Error> {
        let urls = settings.api.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::Settings("no coordinator is named".into()));
        }
        let token = settings.token.trim();
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::Settings("the token has characters that no token has; paste it again".into()));
        }
        let uses_tls = urls.iter().any(|url| url.starts_with("https:"));
        // A user's token may change. But without TLS nothing else would keep it from the hosts of an earlier grid.
        let authority = settings.ca.as_ref().and_then(|path| std::fs::read(path).ok());
        let grid = Hash::of_value("assay grid", &(&urls, authority, (!uses_tls).then_some(token)));
        let http = tls::http_client(settings.ca, uses_tls)?;
        Ok(Self {
            http,
            coordinators: Arc::new(Failover::new(KnownCoordinators::new(urls, None))),
            token: token.into(),
            grid,
            tag: None,
        })
    }

    /// Keeps the coordinators that it learns of in a file in `folder`, and begins with those that are there.
    pub fn remembering_in(self, folder: &std::path::Path) -> Self {
        let urls = self.coordinators.known.configured().to_vec();
        let name_in_0_3 = Hash::of_value("assay client settings", &(&urls, &*self.token));
        let [file, earlier] =
            [self.grid, name_in_0_3].map(|name| folder.join(format!("coordinators-{name:.16}")));
        if !file.exists() {
            let _seldom_there = std::fs::copy(earlier, &file);
        }
        let known = KnownCoordinators::new(urls, Some(file));
        Self { coordinators: Arc::new(Failover::new(known)), ..self }
    }

    /// Makes a change that a later one could undo. `change` may read what it likes, and then sends one request that writes.
    /// No copy of that request takes effect twice, or after another change to the same thing: see [`EditTag`].
    /// If it is overtaken, the user is told: to send it again would undo the later change after all.
    async fn edit<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl FnOnce(Self) -> F,
    ) -> Result<T, Error> {
        let Edits { mark } = self.get("/v1/edits").await?;
        let tag = Some(EditTag { seen: mark, nonce: rand::random() });
        change(Self { tag, ..self.clone() }).await
    }

    /// Like [`edit`](Self::edit), for a change that may be made afresh, since it takes care to undo nothing.
    async fn edit_until_in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl Fn(Self) -> F,
    ) -> Result<T, Error> {
        let mut tries = 1;
        loop {
            match self.edit(&change).await {
                Err(Error::Refused(problem))
                    if problem.cause == Cause::Outdated && tries < EDIT_TRIES_MAX =>
                {
                    tries += 1
                }
                outcome => return outcome,
            }
        }
    }

    async fn post_edit<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.edit(|client| async move { client.post(path, body).await }).await
    }

    async fn delete_edit(&self, path: &str) -> Result<(), Error> {
        self.edit(|client| async move { client.delete(path).await }).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(Method::GET, path, Bytes::new(), Duration::ZERO).await
    }

    async fn delete(&self, path: &str) -> Result<(), Error> {
        self.call(Method::DELETE, path, Bytes::new(), Duration::ZERO).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("our own types always serialize");
        self.call(Method::POST, path, body.into(), Duration::ZERO).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        expected: Duration,
    ) -> Result<T, Error> {
        let request = |url: &str| {
            let request = self.http.request(method.clone(), format!("{url}{path}")).bearer_auth(&self.token);
            let request = self.tag.iter().fold(request, |it, tag| it.header(EDIT_HEADER, tag.to_string()));
            request.header(CONTENT_TYPE, "application/json")
        };
        self.exchange(request, body, expected).await
    }
}

pub(crate) fn header<'a>(response: &'a reqwest::Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

fn parse_url(text: &str) -> Result<String, Error> {
    match Url::parse(text.trim()) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url.as_str().trim_end_matches('/').into()),
        _ => Err(Error::Settings(format!("\"{text}\" is not a URL like https://grid.example.org:7400"))),
    }
}
