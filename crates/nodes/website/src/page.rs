//! The public page's files.

use assay_api::web_page::{self, ConnectTo};
use axum::{
    Router,
    http::{HeaderMap, StatusCode, header},
    response::{Html, IntoResponse, Response},
};

const FILES: &[(&str, &str)] = &[
    ("/", include_str!("../web/index.html")),
    ("/results/{id}", include_str!("../web/result.html")),
    ("/results/{id}/", include_str!("../web/result.html")),
    ("/results", include_str!("../web/results.html")),
    ("/results/", include_str!("../web/results.html")),
    ("/studies/{id}", include_str!("../web/study.html")),
    ("/studies/{id}/", include_str!("../web/study.html")),
    ("/website/published.js", include_str!("../web/published.js")),
    ("/website/results.js", include_str!("../web/results.js")),
    ("/website/study.js", include_str!("../web/study.js")),
    ("/website/study-search.js", include_str!("../web/study-search.js")),
    ("/website/result.js", include_str!("../web/result.js")),
    ("/website/search.js", include_str!("../web/search.js")),
    ("/website/spectrum.js", include_str!("../web/spectrum.js")),
    ("/website/logo.svg", web_page::LOGO),
    ("/website/style.css", include_str!("../web/style.css")),
    ("/website/main.js", include_str!("../web/main.js")),
    ("/website/common.js", include_str!("../web/common.js")),
    ("/website/sign-up.js", include_str!("../web/sign-up.js")),
];

/// Serves the public page at `/`, all that is published at `/results`, and each one's page at `/results/ID` or `/studies/ID`.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    web_page::router(FILES, ConnectTo::SameOrigin)
}

/// Gives a person who has followed a link a page in place of the API's 404. Scripts, in a browser or not, do not ask for HTML.
pub async fn not_found_page(request: HeaderMap, response: Response) -> Response {
    let accepted = request.get(header::ACCEPT).and_then(|types| types.to_str().ok()).unwrap_or_default();
    if response.status() != StatusCode::NOT_FOUND
        || !accepted.starts_with("text/html")
        || request.contains_key(header::AUTHORIZATION)
    {
        return response;
    }
    let policy =
        [(header::CONTENT_SECURITY_POLICY, web_page::content_security_policy(ConnectTo::SameOrigin))];
    (StatusCode::NOT_FOUND, policy, Html(include_str!("../web/not-found.html"))).into_response()
}
