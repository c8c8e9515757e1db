//! Keeping everybody but the PC's owner from reading or driving the page.
//!
//! | Who | How | What stops it |
//! |---|---|---|
//! | Another user of the PC | Connects to the port | The token, which is in a file that only the owner can read |
//! | The same | Listens on the port of a stopped worker, to catch an open tab's token | Each process has a new token |
//! | A web site | Has the browser post a form or a request (CSRF) | The token is no cookie, so the browser does not add it. `Origin` is checked too |
//! | A web site | Points its own name at 127.0.0.1 (DNS rebinding) | `Host` must name loopback |
//! | A web site | Frames the page, and gets the owner to click on it | `frame-ancestors` |
//! | The grid | Puts markup in a name | The policy allows our own scripts alone, and no markup from strings |

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use assay_api::web_page::{ConnectTo, content_security_policy};
use assay_commitment::Hash;
use axum::{
    extract::{Request, State},
    http::{HeaderName, HeaderValue, StatusCode, header, uri::Authority},
    middleware::Next,
    response::{IntoResponse, Response},
};

const RESPONSE_HEADERS: [(&str, &str); 5] = [
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "same-origin"),
    ("cache-control", "no-store"),
];

/// The secret that every request to the API must carry.
#[derive(Clone, Copy)]
pub struct PageToken(Hash);

impl PageToken {
    pub fn random() -> Self {
        Self(Hash(rand::random()))
    }

    /// Hashes are compared, so that the time taken says nothing about the token.
    fn matches(self, presented: &str) -> bool {
        let hash = |text: &str| Hash::of_value("assay page token", &text);
        hash(presented) == hash(&self.to_string())
    }
}

impl fmt::Display for PageToken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Whether a connection's request has had the token.
#[derive(Clone, Default)]
pub struct TokenShown(Arc<OnceLock<()>>);

impl TokenShown {
    pub fn is_shown(&self) -> bool {
        self.0.get().is_some()
    }
}

/// For every request: refuses what comes from another site, and tells the browser to isolate the page.
pub async fn isolate(request: Request, next: Next) -> Response {
    let mut response = if is_from_this_page(&request) {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "Other sites may not use this page.").into_response()
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(HeaderName::from_static(name), HeaderValue::from_static(value));
    }
    ([(header::CONTENT_SECURITY_POLICY, content_security_policy(ConnectTo::SameOrigin))], response)
        .into_response()
}

/// Any port will do in `Host`, so that the page can be reached through an SSH tunnel.
fn is_from_this_page(request: &Request) -> bool {
    let Some(host) = text_of(request, header::HOST) else { return false };
    let is_loopback =
        host.parse::<Authority>().is_ok_and(|it| ["127.0.0.1", "localhost"].contains(&it.host()));
    let origin = request.headers().get(header::ORIGIN);
    is_loopback && origin.is_none_or(|origin| *origin == format!("http://{host}"))
}

/// For the API: demands the token.
pub async fn authorize(State(token): State<PageToken>, request: Request, next: Next) -> Response {
    match text_of(&request, header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer ")) {
        Some(presented) if token.matches(presented) => {
            request.extensions().get::<TokenShown>().inspect(|shown| _ = shown.0.set(()));
            next.run(request).await
        }
        _ => (StatusCode::UNAUTHORIZED, "Open this page with `assay worker`.").into_response(),
    }
}

fn text_of(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name)?.to_str().ok()
}
