//! Asking the notaries whether an upload's input is stored, just before a client is told so.
//!
//! A storage acknowledgement says only that a part was saved once. Disks may have been replaced or restored since.

use std::time::Duration;

use assay_api::{Cause, Problem, notary::CONFIRM_INPUT_PATH};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_https::{Client, ClientOptions};
use assay_limits::failover::Hedged;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::auth;
use crate::shared::Shared;

/// A client gives a short request 7 s, in which two frozen notaries must be passed.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A notary may have to save parts again. What it has done by then stays done.
const WAIT_MAX: Duration = Duration::from_secs(600);
const REPLY_BYTES_MAX: usize = 64 << 10;

/// Fails if the upload is open, and one of `pieces` is not known to have its copies now.
pub(super) async fn confirm(shared: &Shared, upload: JobId, pieces: &[PieceRef]) -> Result<(), Problem> {
    if pieces.is_empty() {
        return Ok(());
    }
    // Another copy of the request may make the job meanwhile, and a job that has ended has no input.
    let closing = shared.replica.until(|ledger| ledger.upload(upload).is_none());
    let is_closed = async || Ok::<_, Problem>(auth::read(shared).await?.upload(upload).is_none());
    let confirmed = tokio::select! {
        biased;
        _ = closing => Err(Cause::Unavailable.because("this coordinator has yet to hear of the upload")),
        confirmed = ask_notaries(shared, upload, pieces) => confirmed,
    };
    if confirmed.is_err() && is_closed().await? { Ok(()) } else { confirmed }
}

async fn ask_notaries(shared: &Shared, upload: JobId, pieces: &[PieceRef]) -> Result<(), Problem> {
    let (client, question) = (Client::new(&shared.config.key, ClientOptions::default()), (upload, pieces));
    let (mut notaries, view) = (Vec::from_iter(shared.config.roster.notaries.iter()), shared.view());
    notaries.shuffle(&mut rand::rng());
    notaries.sort_by_key(|notary| !view.notaries.contains(&notary.peer.id));
    let requests: Vec<_> = notaries
        .iter()
        .map(|notary| {
            client.call::<_, Result<(), Problem>>(
                &notary.peer,
                CONFIRM_INPUT_PATH,
                &question,
                REPLY_BYTES_MAX,
            )
        })
        .collect();
    let (mut hedged, mut why) =
        (Hedged::start(requests.into_iter(), 1, HEDGE_AFTER), "none answers".to_owned());
    while let Ok(Some(reply)) = timeout(WAIT_MAX, hedged.next()).await {
        why = match reply {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(problem)) if problem.cause == Cause::Lost => {
                let why = format!(
                    "a part of upload {upload} was lost with the disks that held it; send its files again"
                );
                return Err(Cause::Lost.because(why));
            }
            Ok(Err(problem)) => problem.message,
            Err(error) => error.to_string(),
        };
        hedged.start_next();
    }
    Err(Cause::Unavailable.because(format!("no notary can confirm that the input is stored: {why}")))
}
