//! Bodies and answers that the routes for nodes share.

use std::time::Duration;

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Serialize, de::DeserializeOwned};

/// A body in postcard, as axum's `Json` is one in JSON. A request's length is bounded by axum's `DefaultBodyLimit`.
pub struct Postcard<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Postcard<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Self, Response> {
        let body = Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?;
        crate::decode(&body)
            .map(Self)
            .map_err(|why| (StatusCode::BAD_REQUEST, why.to_string()).into_response())
    }
}

impl<T: Serialize> IntoResponse for Postcard<T> {
    fn into_response(self) -> Response {
        postcard::to_stdvec(&self.0).expect("our messages all encode").into_response()
    }
}

/// What an overloaded server answers before it does any work: status 503, with the pause in whole seconds.
pub struct Later(pub Duration);

impl IntoResponse for Later {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, self.0.as_secs())]).into_response()
    }
}
