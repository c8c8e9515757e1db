//! Reading input from the web servers that the operator allows, such as a public archive of reads.
//!
//! A submitter chooses the URL, and a notary sits inside the operator's network. So every request, and every redirect,
//! must stay under one of the operator's base URLs.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
};

use anyhow::{Context, ensure};
use assay_api::{
    notary::{FileVersion, RemoteFile, SERVER_WAIT_MAX},
    signed_url::is_signed,
};
use assay_liveness::LEASE;
use assay_program::advice::{DOWNLOAD, DOWNLOAD_WITH_COOKIES};
use assay_web_client::{Pause, Traffic};
use futures::{StreamExt, TryStreamExt};
use reqwest::{Client, Method, Response, StatusCode, Url, Version, header, redirect};

use super::source::{Reply, SourceFailure};

/// As many as browsers follow.
const REDIRECTS_MAX: usize = 20;
const NOT_PLAIN: &str = "a path with `;`, or an escaped `/`, `\\` or `%`";

/// The base URLs that may be read, and clients that go nowhere else.
pub struct Archives {
    bases: Arc<[Url]>,
    client: Client,
    /// For a URL that may have a secret in it.
    private_client: Client,
    /// Until when each site has asked to be left alone. That holds for all imports, since it limits our address.
    pauses: Mutex<BTreeMap<String, Arc<Pause>>>,
}

/// The address of a file on an archive that may be read.
pub struct ArchivedFile {
    archives: Arc<Archives>,
    url: Url,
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
        Ok(Self {
            client: client_within(bases.clone(), Traffic::Public)?,
            private_client: client_within(bases.clone(), Traffic::Private)?,
            bases,
            pauses: Mutex::default(),
        })
    }

    /// Sends no request.
    pub fn file(self: &Arc<Self>, url: &str) -> Result<ArchivedFile, String> {
        let url = Url::parse(url).map_err(|why| why.to_string())?;
        if !is_plain(&url) {
            return Err(format!("notaries do not read {NOT_PLAIN}; {DOWNLOAD}"));
        }
        if !is_under(&self.bases, &url) {
            return Err(format!("ask the operator to add its site to the notaries' archives, or {DOWNLOAD}"));
        }
        Ok(ArchivedFile { archives: self.clone(), url })
    }
}

impl ArchivedFile {
    /// Its size and version just now, as far as its server tells them.
    pub async fn look_up(&self) -> Result<(Option<u64>, FileVersion), SourceFailure> {
        let said_bytes = match self.send(Method::HEAD, None).await.map(|response| describe(&response)) {
            Ok((Some(bytes @ 1..), version)) if version.is_known() => return Ok((Some(bytes), version)),
            Ok((Some(bytes @ 1..), _)) => Some(bytes),
            Err(busy @ SourceFailure::Busy { .. }) => return Err(busy),
            // A store's signature covers the method too, some servers know no HEAD, and some give it a length of zero.
            _ => None,
        };
        let mut found = describe(&self.send(Method::GET, Some(0..1)).await?);
        if found.0 == Some(1) {
            // Some servers send a range as if it were the whole file.
            found = describe(&self.send(Method::GET, None).await?);
        }
        if found.0 == Some(0) { Err(SourceFailure::Empty) } else { Ok((found.0.or(said_bytes), found.1)) }
    }

    /// Whether an answer to HEAD shows this very version.
    pub async fn is_said_to_be(&self, listed: &RemoteFile) -> bool {
        self.send(Method::HEAD, None).await.is_ok_and(|response| check_version(&response, listed).is_ok())
    }

    /// The checksum in an answer to HEAD that shows this very version.
    pub async fn stated_checksum(&self, listed: &RemoteFile) -> Option<assay_program::StatedChecksum> {
        let response = self.send(Method::HEAD, None).await.ok()?;
        check_version(&response, listed)
            .ok()
            .and_then(|()| super::served::checksum_in(response.headers(), true))
    }

    /// Asks for a range of the version that was `listed`, or for all of it.
    pub async fn open(&self, listed: &RemoteFile, range: Option<Range<u64>>) -> Result<Reply, SourceFailure> {
        let mut response = self.send(Method::GET, range.clone()).await?;
        // Only the size of the whole shows where in the file a reply belongs, and that the file ends where it was said to.
        if range.is_some() && describe(&response).0 != listed.bytes {
            drop(response);
            response = self.send(Method::GET, None).await?;
        }
        check_version(&response, listed)?;
        let range = match response.status() {
            StatusCode::PARTIAL_CONTENT => Some(sent_range(&response).ok_or(SourceFailure::WrongRange)?),
            StatusCode::RANGE_NOT_SATISFIABLE => return Err(SourceFailure::WrongRange),
            _ => None,
        };
        let marks_its_end = response.content_length().is_some()
            || response.version() >= Version::HTTP_2
            || text_of(&response, header::TRANSFER_ENCODING).eq_ignore_ascii_case("chunked");
        let is_whole = range.as_ref().is_none_or(|range| Some(range.end - range.start) == listed.bytes);
        let checksum = super::served::checksum_in(response.headers(), is_whole);
        Ok(Reply {
            range,
            marks_its_end,
            checksum,
            chunks: response.bytes_stream().map_err(no_answer).boxed(),
        })
    }

    async fn send(&self, method: Method, range: Option<Range<u64>>) -> Result<Response, SourceFailure> {
        let site = self.url.origin().ascii_serialization();
        let pause = self.archives.pauses.lock().unwrap().entry(site).or_default().clone();
        if !pause.left().is_zero() {
            return Err(SourceFailure::Busy {
                why: "the server has asked us to wait".into(),
                pause: pause.left(),
                longest: SERVER_WAIT_MAX,
            });
        }
        let Archives { client, private_client, .. } = &*self.archives;
        let client = if may_have_a_secret(&self.url) { private_client } else { client };
        let mut request = client.request(method, self.url.clone());
        if let Some(Range { start, end }) = range {
            request = request.header(header::RANGE, format!("bytes={start}-{}", end - 1));
        }
        let response = request.header(header::ACCEPT_ENCODING, "identity").send().await.map_err(no_answer)?;
        let status = response.status();
        if matches!(status.as_u16(), 200 | 203 | 206 | 416) {
            return check_encoding(&response).map(|()| response);
        }
        let why = format!("the server answers {status}");
        let asks_to_wait = pause.heed(status, response.headers());
        Err(match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                SourceFailure::Busy { why, pause: pause.left(), longest: SERVER_WAIT_MAX }
            }
            _ if asks_to_wait => SourceFailure::Busy { why, pause: pause.left(), longest: Pause::PATIENCE },
            _ if is_denial(status, self.url.as_str()) => SourceFailure::Denied(why),
            StatusCode::REQUEST_TIMEOUT => SourceFailure::Passing(why),
            _ if status.is_client_error() => SourceFailure::Absent(why),
            _ if status.is_redirection() => {
                SourceFailure::Absent(why_not_followed(&self.archives.bases, &response))
            }
            _ => SourceFailure::Passing(why),
        })
    }
}

fn client_within(bases: Arc<[Url]>, traffic: Traffic) -> anyhow::Result<Client> {
    // `Referer` would give a URL's secret to the server that it redirects to.
    let mut client =
        assay_web_client::builder(traffic).referer(false).connect_timeout(LEASE).read_timeout(LEASE);
    if !bases.iter().any(|base| base.scheme() == "https") {
        // A host may have no certificate authorities installed, and then needs none.
        client = client.tls_certs_only([]);
    }
    let redirects = redirect::Policy::custom(move |attempt| {
        if attempt.previous().len() <= REDIRECTS_MAX && is_under(&bases, attempt.url()) {
            attempt.follow()
        } else {
            attempt.stop()
        }
    });
    client.redirect(redirects).build().context("cannot set up a client for the archives")
}

/// Why a request has ended with this redirect. Its target is not named, since that may have a secret.
fn why_not_followed(bases: &[Url], redirect: &Response) -> String {
    let location = Some(text_of(redirect, header::LOCATION)).filter(|location| !location.is_empty());
    let Some(target) = location.and_then(|location| redirect.url().join(location).ok()) else {
        return format!("the server answers {}, with no address to go to", redirect.status());
    };
    if !bases.iter().any(|base| base.origin() == target.origin()) {
        "it redirects to a site that is not allowed".into()
    } else if !is_plain(&target) {
        format!("it redirects to {NOT_PLAIN}, which notaries do not read; {DOWNLOAD_WITH_COOKIES}")
    } else if !is_under(bases, &target) {
        "it redirects to a folder of its site that the operator has not allowed".into()
    } else {
        format!(
            "it redirects without end, as a site does that wants cookies, and notaries keep none; {DOWNLOAD_WITH_COOKIES}"
        )
    }
}

fn may_have_a_secret(url: &Url) -> bool {
    url.query().is_some() || !url.username().is_empty() || url.password().is_some()
}

/// The size and version of the whole file.
fn describe(response: &Response) -> (Option<u64>, FileVersion) {
    let bytes = match response.status() {
        StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE => {
            text_of(response, header::CONTENT_RANGE).rsplit('/').next().unwrap_or_default()
        }
        _ => text_of(response, header::CONTENT_LENGTH),
    };
    let field = |name| Some(text_of(response, name)).filter(|text| !text.is_empty()).map(String::from);
    (bytes.parse().ok(), FileVersion { tag: field(header::ETAG), modified: field(header::LAST_MODIFIED) })
}

fn check_version(response: &Response, listed: &RemoteFile) -> Result<(), SourceFailure> {
    let (bytes, version) = describe(response);
    let is_resized = bytes.zip(listed.bytes).is_some_and(|(now, then)| now != then);
    if is_resized || listed.version.is_known() && !listed.version.is_same(&version) {
        return Err(SourceFailure::Changed);
    }
    Ok(())
}

/// Servers often call a `.gz` file encoded. So the bytes are taken as they come, as `curl` does, and unpacked as any file's are.
fn check_encoding(response: &Response) -> Result<(), SourceFailure> {
    match text_of(response, header::CONTENT_ENCODING).to_ascii_lowercase().as_str() {
        encoding @ ("br" | "deflate" | "compress") => Err(SourceFailure::Unusable(format!(
            "the server sends it only in the encoding {encoding}. Download it, check it, and give the file"
        ))),
        _ => Ok(()),
    }
}

fn sent_range(response: &Response) -> Option<Range<u64>> {
    let (_unit, range) = text_of(response, header::CONTENT_RANGE).split_once(' ')?;
    let (first, last) = range.split_once('/')?.0.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?)
}

fn no_answer(error: reqwest::Error) -> SourceFailure {
    SourceFailure::Passing(root_cause(error))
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

fn text_of(response: &Response, name: header::HeaderName) -> &str {
    response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use axum::{Router, extract::Path, response::Redirect, routing::get};

    use super::*;
    use crate::http::import::{ImportOrigins, task::source_problem};

    /// Serves `routes`, and allows what is under `/reads/`, whose URL it returns.
    async fn archive(routes: Router) -> (String, Arc<Archives>) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let base = format!("http://{}/reads/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());
        #[expect(deprecated, reason = "it is the provider that the program uses")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let archives = Archives::new(std::slice::from_ref(&base)).unwrap();
        (base, Arc::new(archives))
    }

    async fn find(archives: &Arc<Archives>, url: &str) -> Result<(ArchivedFile, RemoteFile), String> {
        let file = archives.file(url)?;
        let (bytes, version) = file.look_up().await.map_err(|why| why.to_string())?;
        Ok((file, RemoteFile { url: url.into(), bytes, version }))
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
            assert!(find(&archives, &format!("{base}{url}")).await.is_err(), "{url}");
        }
        assert_eq!(secrets_read.load(Relaxed), 0);

        let (file, listed) = find(&archives, &format!("{base}to/reads/file")).await.unwrap();
        assert!(file.open(&listed, Some(0..4)).await.is_ok());
        version.store(1, Relaxed);
        assert!(file.open(&listed, Some(0..4)).await.is_err_and(|why| why.to_string().contains("changed")));
    }

    #[tokio::test]
    async fn a_redirect_that_is_not_followed_is_refused_with_its_true_cause() {
        let cases = [
            ("escaped", "/reads/run%2Fa", "an escaped `/`"),
            ("itself", "/reads/itself", "without end"),
            ("folder", "/private/a", "a folder of its site"),
            ("site", "http://127.0.0.1:1/reads/a", "a site that is not allowed"),
            ("nowhere", "http://[", "no address"),
        ];
        let add =
            |routes: Router, (name, to, _)| routes.route(&format!("/reads/{name}"), get(Redirect::to(to)));
        let (base, archives) = archive(cases.into_iter().fold(Router::new(), add)).await;
        for (name, _, cause) in cases {
            let said = find(&archives, &format!("{base}{name}")).await.err().unwrap();
            assert!(said.contains(cause), "{said}");
        }
    }

    #[tokio::test]
    async fn a_file_is_not_left_out_because_its_server_gives_every_head_a_length_of_zero() {
        let tag = [(header::ETAG, "1")];
        let with_no_length = [(header::ETAG, "1"), (header::CONTENT_LENGTH, "0")];
        let routes = Router::new().route("/reads/file", get((tag, "ACGT")).head(with_no_length));
        let (base, archives) = archive(routes).await;
        assert_eq!(find(&archives, &format!("{base}file")).await.unwrap().1.bytes, Some(4));
    }

    #[tokio::test]
    async fn a_server_that_refuses_head_and_sends_a_files_start_is_not_taken_to_be_down() {
        let file = get(([(header::ETAG, "1")], "ACGT")).head(StatusCode::FORBIDDEN);
        let routes =
            Router::new().route("/reads/file", file).route("/reads/down", get(StatusCode::BAD_GATEWAY));
        let (base, archives) = archive(routes).await;
        let listed = find(&archives, &format!("{base}file")).await.unwrap().1;
        let origins = ImportOrigins { buckets: BTreeMap::new(), archives };
        for (name, cause) in [("file", assay_api::Cause::NotFound), ("down", assay_api::Cause::Unavailable)] {
            let source =
                origins.source(RemoteFile { url: format!("{base}{name}").into(), ..listed.clone() }).unwrap();
            let failure = SourceFailure::Passing("the reply was cut short".into());
            assert_eq!(source_problem(&source, &failure).await.cause, cause);
        }
    }

    #[tokio::test]
    async fn a_redirect_takes_no_secret_with_it() {
        let mirror = async |headers: header::HeaderMap| {
            ([(header::ETAG, headers.contains_key(header::REFERER).to_string())], "ACGT")
        };
        let routes = Router::new().route("/reads/mirror", get(mirror));
        let (base, archives) = archive(routes.route("/reads/file", get(Redirect::to("/reads/mirror")))).await;
        assert_eq!(
            find(&archives, &format!("{base}file?token=secret")).await.unwrap().1.version.tag.unwrap(),
            "false"
        );
    }

    #[test]
    fn a_query_a_user_or_a_password_is_kept_from_proxies() {
        let urls = ["http://a/b", "http://a/b?c", "http://token@a/b", "http://:word@a/b"];
        assert_eq!(urls.map(|url| may_have_a_secret(&Url::parse(url).unwrap())), [false, true, true, true]);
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
