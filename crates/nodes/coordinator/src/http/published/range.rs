//! HTTP's `Range`, by which a download that was cut off goes on.

use std::ops::Range;

use assay_commitment::Hash;
use axum::{
    body::Body,
    http::{HeaderMap, HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use http_range_header::{StartPosition, parse_range_header};

/// The part of a download that a request is to get.
pub(super) struct Portion {
    pub bytes: Range<u64>,
    status: StatusCode,
    total_bytes: u64,
    etag: String,
}

impl Portion {
    /// `version` must change with any byte of the download. A request gets all of it unless it asks for one range of this
    /// version.
    pub fn asked_for(request: &HeaderMap, total_bytes: u64, version: Hash) -> Self {
        let whole = Self {
            bytes: 0..total_bytes,
            status: StatusCode::OK,
            total_bytes,
            etag: format!("\"{version}\""),
        };
        if request.get(header::IF_RANGE).is_some_and(|known| *known != whole.etag) {
            return whole;
        }
        let asked = request.get(header::RANGE).and_then(|text| parse_range_header(text.to_str().ok()?).ok());
        let Some(mut asked) = asked.filter(|asked| asked.ranges.len() == 1) else { return whole };
        if let StartPosition::FromLast(bytes) = &mut asked.ranges[0].start {
            *bytes = total_bytes.min(*bytes);
        }
        match asked.validate(total_bytes).as_deref() {
            Ok([range]) if *range.start() < total_bytes => {
                Self { bytes: *range.start()..range.end() + 1, status: StatusCode::PARTIAL_CONTENT, ..whole }
            }
            _ => Self { bytes: 0..0, status: StatusCode::RANGE_NOT_SATISFIABLE, ..whole },
        }
    }

    pub fn respond(self, body: Body) -> Response {
        let Self { bytes, status, total_bytes, etag } = self;
        let headers = [
            (header::ACCEPT_RANGES, "bytes".into()),
            (header::ETAG, etag),
            (header::CONTENT_LENGTH, (bytes.end - bytes.start).to_string()),
        ];
        let mut response = (status, headers, body).into_response();
        let range = match status {
            StatusCode::OK => return response,
            StatusCode::PARTIAL_CONTENT => format!("bytes {}-{}/{total_bytes}", bytes.start, bytes.end - 1),
            _ => format!("bytes */{total_bytes}"),
        };
        response
            .headers_mut()
            .insert(header::CONTENT_RANGE, HeaderValue::try_from(range).expect("it is ASCII"));
        response
    }
}
