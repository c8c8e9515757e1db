//! A notary's HTTP API: where a client puts a job's input, and gets its result.
//!
//! Every route under `/v1/jobs` takes a [`ClientCapability`] for that job, as `Authorization: Bearer` [`bearer`]. Any notary
//! can answer any request, so after a 5xx or a broken connection a client just tries the next one. A 4xx is
//! final, except that 401 asks for a fresh capability. Failures carry a [`Problem`](crate::Problem).
//!
//! | Request | Capability | Answer |
//! |---|---|---|
//! | `GET` [`part_path`] | upload | `Signed<StorageAck>`, or 404 if it has to be sent |
//! | `PUT` [`part_path`], the bytes | upload | `Signed<StorageAck>` |
//! | `POST` [`part_path`] | upload | a fresh `Signed<StorageAck>` for a part or attachment that was saved, or 410 if no copy is left |
//! | `GET` [`part_range_path`] | upload | some bytes of a saved part |
//! | `PUT` [`attachment_path`], the bytes | upload | `Signed<StorageAck>`. Send these before any part |
//! | `POST` [`import_path`], an [`ImportTask`] | upload | one [`Imported`] a line |
//! | `POST` [`IMPORT_SIZE_PATH`], an [`ImportQuery`] | measure | one [`Imported`] a line |
//! | `POST` [`IMPORT_SIDE_PATH`], a [`SideImport`] | measure | one [`Imported`] |
//! | `POST` [`side_path`], a [`SideImport`] | upload | one [`Imported`] |
//! | `GET` [`file_path`] | download | the bytes of the listing, or of a file that it names |
//! | `GET` [`file_range_path`] | download | some of those bytes |
//! | `POST` the paths in [`lookup`](crate::lookup) | download | a proof of what some buckets hold, or what a search found |
//! | `POST` [`files_path`], `Vec<PieceRef>` | download | the bytes of those files, end to end |
//! | `GET /v1/jobs/JOB/result/PATH` | download | one file of a finalized result, also to a browser |
//! | `GET` [`TRAFFIC_PATH`], `GET /metrics` | none, but see [`Scrapers`](crate::Scrapers) | [`Traffic`], and the metrics |
//! | `GET` [`HEALTH_PATH`] | none | [`Health`] |
//! | `GET /healthz` | none | |

mod import;
mod key_pattern;

use assay_commitment::{PieceRef, Signed};
use assay_dataflow::JobId;
use assay_protocol::ClientCapability;
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

pub use self::import::{
    FileVersion, ImportQuery, ImportTask, ImportWork, Imported, Measured, RESULT_SCHEME, RemoteFile,
    SideImport, in_result,
};
pub use self::key_pattern::KeyPattern;
use crate::StoreHealth;

/// The largest part or attachment. 2.4 TB of packed reads in parts of half this are 36,000 parts.
pub const PART_BYTES_MAX: u64 = 128 << 20;
/// The most files in one batch. A result of 400,000 shards takes 100 requests.
pub const BATCH_FILES_MAX: usize = 4096;
/// Where a notary reports its [`Health`]. The status is 200 even if it is unhealthy.
pub const HEALTH_PATH: &str = "/v1/health";
/// Where the files that URLs stand for are asked for, which a client needs before it can open their upload.
pub const IMPORT_SIZE_PATH: &str = "/v1/imports/size";
/// Where the pieces of a side input that lies in a result are asked for, which its pipeline must name.
pub const IMPORT_SIDE_PATH: &str = "/v1/imports/side";
/// How long an import waits for a server that is busy or down. It covers a weekend's maintenance.
pub const SERVER_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(3 * 24 * 3600);
/// How the message of a 503 begins if a download has to wait for its turn.
pub const BUSY: &str = "this notary is busy with";
/// How it begins if the notary has not heard from a coordinator yet.
pub const STARTING: &str = "this notary has just started";
/// How the refusal to confirm a part begins if no disk can read it. Such a fault may pass.
pub const UNREAD: &str = "no notary's disk can read";
/// After a [`part_path`], this asks for an acknowledgement that has the part's `contents`. See [`Upload::checks_contents`](crate::Upload).
pub const WITH_CONTENTS: &str = "?contents=true";
/// A header of a part's acknowledgement: the milliseconds since its last byte came. Releases before 0.9.0 leave it out.
pub const SAVING_MS: &str = "assay-saving-ms";
/// Where a notary reports its [`Traffic`].
pub const TRAFFIC_PATH: &str = "/v1/traffic";
/// Below this path, a coordinator that connects with its key finds every route of this API.
pub const FOR_COORDINATORS_PATH: &str = "/api";

/// Where one part of a job's input is uploaded, or asked after.
pub fn part_path(job: JobId, piece: PieceRef) -> String {
    format!("/v1/jobs/{job}/parts/{}/{}", piece.hash, piece.bytes)
}

/// Where some bytes of one saved part are read back. The whole part is checked before any is sent.
pub fn part_range_path(job: JobId, piece: PieceRef, bytes: std::ops::Range<u64>) -> String {
    format!("{}/range?start={}&end={}", part_path(job, piece), bytes.start, bytes.end)
}

/// Where one of the program's attachments, such as a WebAssembly module, is uploaded.
pub fn attachment_path(job: JobId, piece: PieceRef) -> String {
    format!("/v1/jobs/{job}/attachments/{}/{}", piece.hash, piece.bytes)
}

/// Where an [`ImportTask`] is posted.
pub fn import_path(job: JobId) -> String {
    format!("/v1/jobs/{job}/import")
}

/// Where a side input that lies in a result is copied into an upload.
pub fn side_path(job: JobId) -> String {
    format!("/v1/jobs/{job}/import/side")
}

/// Where one file of a job's result, or its listing, is downloaded.
pub fn file_path(job: JobId, piece: PieceRef) -> String {
    format!("/v1/jobs/{job}/files/{}/{}", piece.hash, piece.bytes)
}

/// Where some bytes of one file are downloaded. The whole file is checked before any is sent.
pub fn file_range_path(job: JobId, piece: PieceRef, bytes: std::ops::Range<u64>) -> String {
    format!("{}/range?start={}&end={}", file_path(job, piece), bytes.start, bytes.end)
}

/// Where up to [`BATCH_FILES_MAX`] files of a job's result are downloaded in one request.
pub fn files_path(job: JobId) -> String {
    format!("/v1/jobs/{job}/files")
}

/// Encodes a client capability for an `Authorization: Bearer` header.
pub fn bearer(capability: &Signed<ClientCapability>) -> String {
    BASE64URL_NOPAD.encode(&postcard::to_stdvec(capability).expect("a capability always serializes"))
}

/// The inverse of [`bearer`]. The signature is still to be checked.
pub fn parse_bearer(word: &str) -> Option<Signed<ClientCapability>> {
    postcard::from_bytes(&BASE64URL_NOPAD.decode(word.as_bytes()).ok()?).ok()
}

/// What `/healthz` says, with the figures behind it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Why the notary is not ready, if it is not.
    pub not_ready: Option<String>,
    /// Its own share of the store.
    pub store: StoreHealth,
    /// The revision of the grid's settings that it runs.
    #[serde(default)]
    pub revision: u64,
    /// That revision's [id](crate::NodeHealth::revision_id), if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision_id: Option<u32>,
}

/// Payload bytes between this notary and workers, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Sent to workers.
    pub to_workers_bytes: u64,
    /// Received from workers.
    pub from_workers_bytes: u64,
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;
    use assay_protocol::Access;
    use proptest::{prelude::*, sample::Index};

    use super::*;

    proptest! {
        #[test]
        fn an_altered_capability_is_refused_without_panic(at: Index, other in "[-_0-9A-Za-z=\u{e9}]{0,2}") {
            let (key, capability) = (SecretKey::from_bytes([1; 32]), ClientCapability { job: JobId(1), access: Access::Upload, submitter: "lab".into(), expires: 9 });
            let mut word = bearer(&key.sign(capability.clone()));
            let at = at.index(word.len());
            word.replace_range(at..=at, &other);
            let accepted = parse_bearer(&word).filter(|signed| signed.verify(key.id()).is_ok());
            prop_assert!(accepted.is_none_or(|signed| signed.body == capability));
        }
    }
}
