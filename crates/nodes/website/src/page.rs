//! The page's files.

use axum::{Router, http::header, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/website/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
    ("/website/mark.svg", "image/svg+xml", include_str!("../web/mark.svg")),
    ("/website/main.js", SCRIPT, include_str!("../web/main.js")),
    ("/website/common.js", SCRIPT, include_str!("../web/common.js")),
    ("/website/sign-up.js", SCRIPT, include_str!("../web/sign-up.js")),
];

/// Names on the page come from strangers, and the page holds an invitation's secret. So the browser is told to run
/// our own files alone, to talk to no other site, and to refuse markup made from a string.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Serves the public page at `/`.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, body)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, body)))
    })
}
