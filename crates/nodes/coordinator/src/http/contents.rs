//! What an upload's parts hold, by the notaries' signed word.
//!
//! A client may reorder and compress its records, and no seal would notice if that lost one. So the parts that it lists must add up to
//! the sum that it took while parsing. See `journal/content-sums.md`.

use std::cmp::Ordering;

use assay_api::{Cause, Problem, notary::WITH_CONTENTS};
use assay_commitment::Signed;
use assay_dataflow::{ContentSum, JobId};
use assay_ledger::Action;
use assay_protocol::StorageAck;

use super::auth::Submitter;
use crate::shared::Shared;

/// Refuses a final list of `parts` that does not hold what the client has `parsed`. The caller has verified their signatures.
pub(super) fn check_sum(parts: &[Signed<StorageAck>], parsed: Option<ContentSum>) -> Result<(), Problem> {
    let Some(parsed) = parsed else {
        if parts.iter().any(|ack| ack.body.unpacked_bytes() > ack.body.piece.bytes) {
            return Err(Cause::Invalid.because("compressed parts need a `content_sum`"));
        }
        return Ok(());
    };
    let decoded: Option<ContentSum> = parts.iter().map(|ack| Some(ack.body.contents?.sum)).sum();
    match decoded {
        Some(decoded) if decoded == parsed => Ok(()),
        Some(_) => Err(Cause::Conflict.because(
            "the uploaded parts do not hold exactly the records that were read, so they were not accepted. A file may have changed \
             meanwhile, or the temporary folder's disk or this machine's memory may be faulty. Run the same command again: it sends \
             only the parts that come out differently. If it fails again, give the upload up, and report a bug",
        )),
        None => Err(Cause::Invalid
            .because(format!("a `content_sum` needs acknowledgements that were asked for with {WITH_CONTENTS}"))),
    }
}

/// Has the ledger note the unpacked sizes that it lacks of an upload's `parts`, before an order that lists them. The caller has verified
/// their signatures.
pub(super) async fn note_sizes(
    shared: &Shared,
    submitter: &Submitter,
    upload: JobId,
    parts: &[Signed<StorageAck>],
) -> Result<(), Problem> {
    let mut unknown = Vec::new();
    for Signed { body: ack, .. } in parts.iter().filter(|_| submitter.ledger.upload(upload).is_some()) {
        match ack.unpacked_bytes().cmp(&submitter.ledger.unpacked_bytes(upload, ack.piece)) {
            Ordering::Equal => {}
            Ordering::Greater => unknown.push((ack.piece, ack.unpacked_bytes())),
            // Such a client has planned by the parts' lengths, and honest workers could exceed its limits.
            Ordering::Less => {
                return Err(Cause::Invalid.because(
                    "the upload has compressed parts, which need assay 0.9.0 or later; upgrade assay",
                ));
            }
        }
    }
    if unknown.is_empty() {
        return Ok(());
    }
    if submitter.ledger.format() < 8 {
        return Err(Cause::Conflict.because(
            "the grid takes compressed parts only once its operator has run `assay cluster activate`",
        ));
    }
    submitter.untagged().order(shared, Action::NoteUnpacked(upload, unknown)).await.map(drop)
}
