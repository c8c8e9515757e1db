//! Serving a web page that is built into the binary: the dashboard, the public page, or a worker's local page.
//!
//! Each page shows names that strangers chose, and holds a secret: a token or an invitation. So each is served with a
//! content security policy under which the browser runs only the page's own files, and refuses markup made from a string.

use axum::{Router, http::header, routing::get};

/// The project's logo, as SVG.
pub const LOGO: &str = include_str!("logo.svg");

/// Which servers a page's scripts may send requests to.
#[derive(Clone, Copy)]
pub enum ConnectTo {
    /// Only the one that served the page.
    SameOrigin,
    /// Any server.
    Anywhere,
}

/// The `Content-Security-Policy` header of a page.
pub fn content_security_policy(connect_to: ConnectTo) -> String {
    let connect_src = match connect_to {
        ConnectTo::SameOrigin => "'self'",
        ConnectTo::Anywhere => "*",
    };
    format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src {connect_src}; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    )
}

/// Serves `files`, each a URL path and its contents. A path with no extension is HTML.
pub fn router<S: Clone + Send + Sync + 'static>(
    files: &[(&'static str, &'static str)],
    connect_to: ConnectTo,
) -> Router<S> {
    files.iter().fold(Router::new(), |router, &(path, body)| {
        let policy = [(header::CONTENT_SECURITY_POLICY, content_security_policy(connect_to))];
        let headers = [
            (header::CONTENT_TYPE, content_type(path)),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((policy, headers, body)))
    })
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        None => "text/html; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        Some(_) => panic!("{path} has no known content type"),
    }
}
