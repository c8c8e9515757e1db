//! The public page's files.

use assay_api::web_page::{self, ConnectTo};
use axum::Router;

const FILES: &[(&str, &str)] = &[
    ("/", include_str!("../web/index.html")),
    ("/results/{id}", include_str!("../web/result.html")),
    ("/results/{id}/", include_str!("../web/result.html")),
    ("/website/result.js", include_str!("../web/result.js")),
    ("/website/search.js", include_str!("../web/search.js")),
    ("/website/spectrum.js", include_str!("../web/spectrum.js")),
    ("/website/logo.svg", web_page::LOGO),
    ("/website/style.css", include_str!("../web/style.css")),
    ("/website/main.js", include_str!("../web/main.js")),
    ("/website/common.js", include_str!("../web/common.js")),
    ("/website/sign-up.js", include_str!("../web/sign-up.js")),
];

/// Serves the public page at `/`, and each published result's page at `/results/ID`.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    web_page::router(FILES, ConnectTo::SameOrigin)
}
