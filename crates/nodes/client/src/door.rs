//! Asking the grid for room, and waiting for it while running jobs have it.

use assay_api::{NO_ROOM, ROOM_TAKEN};
use indicatif::ProgressBar;

use crate::{Error, params::RECHECK_EVERY};

/// What a submitter can say about the room that a job takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoomOptions {
    /// Whether the input is to stay as a dataset when the job ends.
    pub keep_input: bool,
    /// About how many bytes the pipes, sources and files will bring, where that cannot be measured. Reads count as plain FASTQ.
    pub declared_bytes: Option<u64>,
    /// The room to claim for the result, in place of the grid's estimate.
    pub result_bytes: Option<u64>,
    /// See [`assay_api::UploadRoom::assume_sound`].
    pub assume_sound: bool,
    /// See [`assay_api::UploadRoom::has_kept_samples`].
    pub has_kept_samples: bool,
}

/// Repeats `request` for as long as running jobs have the room that it needs, and tells the user once.
pub(crate) async fn when_admitted<T, F: Future<Output = Result<T, Error>>>(
    progress: &ProgressBar,
    request: impl Fn() -> F,
) -> Result<T, Error> {
    let mut is_waiting = false;
    loop {
        match request().await {
            Err(error) if is_room_taken(&error) && !is_waiting => {
                progress.suspend(|| eprintln!("Waiting for room: {error}. The job is not acknowledged yet."));
                is_waiting = true;
            }
            // The wait may last days, and should outlast an election.
            Err(error) if is_waiting && error.is_transient() => {}
            answer => return answer,
        }
        tokio::time::sleep(RECHECK_EVERY).await;
    }
}

/// Whether the grid has said that running jobs have the room.
pub(crate) fn is_room_taken(error: &Error) -> bool {
    matches!(error, Error::Refused(problem) if problem.message.starts_with(ROOM_TAKEN))
}

/// Whether the grid has said that there would be no room even if every job ended.
pub(crate) fn is_no_room(error: &Error) -> bool {
    matches!(error, Error::Refused(problem) if problem.message.starts_with(NO_ROOM))
}
