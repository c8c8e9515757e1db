//! The page's files.

use axum::{Router, http::header, routing::get};

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 11] = [
    ("/dashboard", HTML, include_str!("../web/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
    ("/dashboard/mark.svg", "image/svg+xml", include_str!("../web/mark.svg")),
    ("/dashboard/main.js", SCRIPT, include_str!("../web/main.js")),
    ("/dashboard/api.js", SCRIPT, include_str!("../web/api.js")),
    ("/dashboard/dom.js", SCRIPT, include_str!("../web/dom.js")),
    ("/dashboard/grid.js", SCRIPT, include_str!("../web/grid.js")),
    ("/dashboard/job.js", SCRIPT, include_str!("../web/job.js")),
    ("/dashboard/timeline.js", SCRIPT, include_str!("../web/timeline.js")),
    ("/dashboard/taint.js", SCRIPT, include_str!("../web/taint.js")),
    ("/dashboard/result.js", SCRIPT, include_str!("../web/result.js")),
];

/// Names and reasons on the page come from strangers, and the page holds a token. So the browser is told to run
/// our own files alone, and to refuse markup made from a string. It may connect elsewhere, to reach a notary.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src *; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Serves the page at `/dashboard`.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, body)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, body)))
    })
}
