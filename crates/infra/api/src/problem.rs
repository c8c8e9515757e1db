//! The body of every reply that is not a success.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request was not met: a cause for programs, and a sentence for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The kind of failure, which decides the HTTP status and whether to try again.
    pub cause: Cause,
    /// What failed, and what to do about it.
    #[serde(rename = "error")]
    pub message: String,
}

/// The kind of a failure. Each has its own HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// The request is malformed, or asks for something impossible.
    Invalid,
    /// The token or client capability is missing, unknown, revoked or expired.
    Unauthorized,
    /// The token's scope is too narrow.
    Forbidden,
    /// There is no such job, file, account or route.
    NotFound,
    /// The request contradicts what has already happened.
    Conflict,
    /// What was asked for was saved once, and no copy of it is left.
    Lost,
    /// A storage acknowledgement is from a notary that is not in the grid now. A present one can renew it. Or another
    /// change has overtaken one that was sent with the header `Assay-Edit`.
    Outdated,
    /// The store has no room.
    Full,
    /// This node cannot answer now. Another may, and every request is safe to send again.
    Unavailable,
}

impl Cause {
    fn http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::Lost => 410,
            Self::Outdated => 412,
            Self::Unavailable => 503,
            Self::Full => 507,
        }
    }

    /// The cause that an HTTP status stands for. It is for replies that carry no [`Problem`], such as a proxy's.
    pub fn of_http_status(status: u16) -> Self {
        match status {
            401 => Self::Unauthorized,
            403 => Self::Forbidden,
            404 => Self::NotFound,
            409 => Self::Conflict,
            410 => Self::Lost,
            412 => Self::Outdated,
            507 => Self::Full,
            408 | 429 | 500.. => Self::Unavailable,
            _ => Self::Invalid,
        }
    }

    /// A problem with this cause and this message.
    pub fn because(self, message: impl ToString) -> Problem {
        Problem { cause: self, message: message.to_string() }
    }
}

#[cfg(feature = "axum")]
impl axum::response::IntoResponse for Problem {
    fn into_response(self) -> axum::response::Response {
        let status = axum::http::StatusCode::from_u16(self.cause.http_status()).expect("a standard status");
        (status, axum::Json(self)).into_response()
    }
}
