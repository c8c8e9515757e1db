//! Reading input from the web servers that the operator allows, such as a public archive of reads.
//!
//! A submitter chooses the URL, and a notary sits inside the operator's network. So every request, and every redirect,
//! must stay under one of the operator's base URLs.

use std::{ops::Range, sync::Arc};

use anyhow::{Context, ensure};
use assay_api::{Cause, Problem, signed_url::is_signed};
use assay_liveness::{LEASE, backoff};
use assay_program::shown_name;
use futures::stream;
use reqwest::{Client, Response, StatusCode, Url, header, redirect};

use super::remote::{Chunks, SourceFailure};

const REDIRECTS_MAX: usize = 5;
/// One failed look-up among thousands must not make all begin again, yet a wrong address should be reported soon.
const LOOKUP_RETRIES_MAX: u32 = 3;

/// The base URLs that may be read, and a client that goes nowhere else.
pub struct Archives {
    bases: Arc<[Url]>,
    client: Client,
}

/// One version of one file on an archive.
pub struct ArchivedFile {
    client: Client,
    url: Url,
    pub bytes: u64,
    /// Its `ETag` and `Last-Modified`, of which it has at least one.
    pub version: String,
}

impl Archives {
    pub fn new(bases: &[String]) -> anyhow::Result<Self> {
        let parse = |base: &String| {
            let url = Url::parse(base).with_context(|| format!("the archive {base} is not a URL"))?;
            let is_folder =
                ["https", "http"].contains(&url.scheme()) && base.ends_with('/') && url.query().is_none();
            ensure!(is_folder, "the archive {base} must begin with https:// and end with /");
            Ok(url)
        };
        let bases: Arc<[Url]> = bases.iter().map(parse).collect::<anyhow::Result<_>>()?;
        let allowed = bases.clone();
        let redirects = redirect::Policy::custom(move |attempt| {
            if attempt.previous().len() <= REDIRECTS_MAX && is_under(&allowed, attempt.url()) {
                attempt.follow()
            } else {
                attempt.stop()
            }
        });
        // `Referer` would give a URL's secret to the server that it redirects to.
        let mut client =
            Client::builder().redirect(redirects).referer(false).connect_timeout(LEASE).read_timeout(LEASE);
        if !bases.iter().any(|base| base.scheme() == "https") {
            // A host may have no certificate authorities installed, and then needs none.
            client = client.tls_certs_only([]);
        }
        Ok(Self { client: client.build().context("cannot set up a client for the archives")?, bases })
    }

    /// The file that is at `url` now.
    pub async fn find(&self, url: &str) -> Result<ArchivedFile, Problem> {
        for retries in 0..LOOKUP_RETRIES_MAX {
            match self.find_once(url).await {
                Err(problem) if problem.cause == Cause::Unavailable => {
                    tokio::time::sleep(backoff(retries)).await
                }
                found => return found,
            }
        }
        self.find_once(url).await
    }

    async fn find_once(&self, url: &str) -> Result<ArchivedFile, Problem> {
        let name = shown_name(url);
        let refused = |why: &str| Cause::Invalid.because(format!("{name}: {why}"));
        let unavailable = |why: &dyn std::fmt::Display| Cause::Unavailable.because(format!("{name}: {why}"));
        let parsed = Url::parse(url).map_err(|why| refused(&why.to_string()))?;
        if !is_plain(&parsed) {
            return Err(refused("a path with `;`, or an escaped `/`, `\\` or `%`, needs a pipe from curl"));
        }
        if !is_under(&self.bases, &parsed) {
            let advice =
                "ask the operator to add its site to the notaries' archives, or use a pipe from curl";
            return Err(refused(advice));
        }
        let no_answer = |why| unavailable(&root_cause(why));
        let mut response = self.client.head(parsed.clone()).send().await.map_err(no_answer)?;
        // A store's signature covers the method too, and some servers know no HEAD.
        if response.status().is_client_error() || response.status() == StatusCode::NOT_IMPLEMENTED {
            let first_byte = self.client.get(parsed.clone()).header(header::RANGE, "bytes=0-0");
            response = first_byte.send().await.map_err(no_answer)?;
        }
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE => {}
            status if status.is_redirection() => {
                return Err(refused("it redirects to a site that is not allowed"));
            }
            status @ (StatusCode::NOT_FOUND | StatusCode::GONE) => return Err(refused(&status.to_string())),
            status if is_denial(status, url) => return Err(refused(&status.to_string())),
            status => return Err(unavailable(&status)),
        }
        // Some servers give every HEAD a length of zero. Such a file would never be asked for, so nothing would show the loss.
        let bytes = match response.status() {
            StatusCode::OK => text_of(&response, header::CONTENT_LENGTH),
            _ => text_of(&response, header::CONTENT_RANGE).strip_prefix("bytes 0-0/").unwrap_or_default(),
        };
        let bytes = bytes.parse().ok().filter(|&bytes| bytes > 0);
        let bytes = bytes.ok_or_else(|| refused("it is empty, or the server does not say how long it is"))?;
        let version =
            version_of(&response).ok_or_else(|| refused("the server would not say if it changed"))?;
        Ok(ArchivedFile { client: self.client.clone(), url: parsed, bytes, version })
    }
}

impl ArchivedFile {
    pub fn url(&self) -> &str {
        self.url.as_str().split('#').next().unwrap_or_default()
    }

    /// Reads a range of the very version that was found, since its slices must fit together.
    pub async fn open(&self, Range { start, end }: Range<u64>) -> Result<Chunks, SourceFailure> {
        let request =
            self.client.get(self.url.clone()).header(header::RANGE, format!("bytes={start}-{}", end - 1));
        let no_answer = |why| SourceFailure::Passing(root_cause(why));
        let response = request.send().await.map_err(no_answer)?;
        let status = response.status();
        let answered = || format!("the server answers {status}");
        if is_denial(status, self.url()) {
            return Err(SourceFailure::Denied(answered()));
        }
        if [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE].contains(&status) {
            return Err(SourceFailure::Busy(answered()));
        }
        // That includes a redirect or a 404, as an archive answers while it is being maintained.
        if !status.is_success() {
            return Err(SourceFailure::Passing(answered()));
        }
        if version_of(&response).as_ref() != Some(&self.version) {
            return Err(SourceFailure::Changed);
        }
        let (is_the_range, sent_bytes) = match status {
            StatusCode::PARTIAL_CONTENT => {
                let wanted = format!("bytes {start}-{}/{}", end - 1, self.bytes);
                (text_of(&response, header::CONTENT_RANGE) == wanted, end - start)
            }
            // A server that knows no ranges will do for a file that is read from its start.
            status => (status == StatusCode::OK && start == 0, self.bytes),
        };
        // With a length, a body that is cut short is an error, and not a shorter file.
        if !is_the_range || response.content_length() != Some(sent_bytes) {
            return Err(SourceFailure::WrongRange);
        }
        let first_bytes =
            stream::try_unfold((response, end - start), move |(mut response, due)| async move {
                let chunk = if due == 0 { None } else { response.chunk().await.map_err(no_answer)? };
                Ok(chunk.map(|mut chunk| {
                    chunk.truncate(due.try_into().unwrap_or(usize::MAX));
                    let due = due - chunk.len() as u64;
                    (chunk, (response, due))
                }))
            });
        Ok(Box::pin(first_bytes))
    }
}

/// Some servers answer an expired signature with 400 or 410.
fn is_denial(status: StatusCode, url: &str) -> bool {
    [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&status)
        || [StatusCode::BAD_REQUEST, StatusCode::GONE].contains(&status) && is_signed(url)
}

/// Only an error's last cause says what is wrong, such as a certificate. The first has the URL, with any secret in it.
fn root_cause(error: reqwest::Error) -> String {
    anyhow::Error::new(error.without_url()).root_cause().to_string()
}

fn is_under(bases: &[Url], url: &Url) -> bool {
    let is_in = |base: &Url| url.origin() == base.origin() && url.path().starts_with(base.path());
    is_plain(url) && bases.iter().any(is_in)
}

/// A parsed URL has no `..` left in it. But a server may decode an escaped separator, or cut a path at a semicolon, and
/// so climb out of the folder after all.
fn is_plain(url: &Url) -> bool {
    let path = url.path().to_ascii_lowercase();
    !["%2f", "%5c", "%25", ";"].iter().any(|trick| path.contains(trick))
}

fn version_of(response: &Response) -> Option<String> {
    let version = [text_of(response, header::ETAG), text_of(response, header::LAST_MODIFIED)].concat();
    (!version.is_empty()).then_some(version)
}

fn text_of(response: &Response, name: header::HeaderName) -> &str {
    response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use axum::{Router, extract::Path, response::Redirect, routing::get};

    use super::*;

    /// Serves `routes`, and allows what is under `/reads/`, whose URL it returns.
    async fn archive(routes: Router) -> (String, Archives) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let base = format!("http://{}/reads/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());
        #[expect(deprecated, reason = "it is the provider that the program uses")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let archives = Archives::new(std::slice::from_ref(&base)).unwrap();
        (base, archives)
    }

    #[tokio::test]
    async fn an_import_follows_no_redirect_off_the_list_and_reads_no_file_that_has_changed() {
        let (version, secrets_read) = (Arc::new(AtomicU32::new(0)), Arc::new(AtomicU32::new(0)));
        let (tag, counter) = (version.clone(), secrets_read.clone());
        let routes = Router::new()
            .route(
                "/reads/file",
                get(async move || ([(header::ETAG, tag.load(Relaxed).to_string())], "ACGT")),
            )
            .route("/reads/to/{*path}", get(async |Path(to): Path<String>| Redirect::to(&format!("/{to}"))))
            .route("/secret", get(async move || counter.fetch_add(1, Relaxed).to_string()));
        let (base, archives) = archive(routes).await;

        for url in ["to/secret", "to/reads/to/secret", "../secret"] {
            assert!(archives.find(&format!("{base}{url}")).await.is_err(), "{url}");
        }
        assert_eq!(secrets_read.load(Relaxed), 0);

        let file = archives.find(&format!("{base}to/reads/file")).await.unwrap();
        assert!(file.open(0..4).await.is_ok());
        assert!(file.open(1..4).await.is_err(), "this server sends the whole file for any range");
        version.store(1, Relaxed);
        assert!(file.open(0..4).await.is_err_and(|why| why.to_string().contains("changed")));
    }

    #[tokio::test]
    async fn a_file_is_not_left_out_because_its_server_gives_every_head_a_length_of_zero() {
        let tag = [(header::ETAG, "1")];
        let with_no_length = [(header::ETAG, "1"), (header::CONTENT_LENGTH, "0")];
        let routes = Router::new().route("/reads/file", get((tag, "ACGT")).head(with_no_length));
        let (base, archives) = archive(routes).await;
        assert!(archives.find(&format!("{base}file")).await.is_err());
    }

    #[tokio::test]
    async fn a_redirect_takes_no_secret_with_it() {
        let mirror = async |headers: header::HeaderMap| {
            ([(header::ETAG, headers.contains_key(header::REFERER).to_string())], "ACGT")
        };
        let routes = Router::new().route("/reads/mirror", get(mirror));
        let (base, archives) = archive(routes.route("/reads/file", get(Redirect::to("/reads/mirror")))).await;
        assert_eq!(archives.find(&format!("{base}file?token=secret")).await.unwrap().version, "false");
    }

    #[test]
    fn no_spelling_of_a_url_leaves_the_allowed_folder() {
        let bases = [Url::parse("https://example.org/reads/").unwrap()];
        let is_allowed = |url| is_under(&bases, &Url::parse(url).unwrap());
        assert!(is_allowed("https://EXAMPLE.org:443/reads/a/b.fq.gz?download=1"));
        assert!(is_allowed("https://ann:password@example.org/reads/a"));
        for url in [
            "http://example.org/reads/a",
            "https://example.org:8443/reads/a",
            "https://example.org.evil.test/reads/a",
            "https://example.org@evil.test/reads/a",
            "https://example.org/reads-private/a",
            "https://example.org/reads/../private",
            "https://example.org/reads/%2e%2e/private",
            "https://example.org/reads/..%2Fprivate",
            "https://example.org/reads/..;/private",
        ] {
            assert!(!is_allowed(url), "{url}");
        }
    }
}
