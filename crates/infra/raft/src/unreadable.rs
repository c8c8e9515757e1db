//! A bad sector keeps no member down.
//!
//! Unlike damage, a read error may pass, and may strike every member at once if they share a storage system. So a member gives
//! up files that it cannot read only while a majority works without it.

use std::{io, path::Path};

use assay_commitment::SecretKey;

use crate::{
    RaftMember,
    founding::others_reports,
    recovery::majority,
    storage::{self, blocking},
};

/// Call it before the member of `dir` starts. If it sets the files aside, the member catches up as from a lost disk.
pub async fn set_aside_if_unreadable(
    dir: &Path,
    members: Vec<RaftMember>,
    key: &SecretKey,
) -> io::Result<()> {
    let (dir, needed) = (dir.to_owned(), majority(members.len()));
    let (Some(error), dir) = blocking(move || (storage::read_error(&dir), dir)).await else { return Ok(()) };
    if others_reports(members, key).await.iter().filter(|report| report.active).count() < needed {
        return Ok(());
    }
    let kept = blocking(move || storage::lock(&dir).and_then(|_lock| storage::set_aside(&dir))).await?;
    tracing::error!(%error, ?kept, "the ledger's files cannot be read: set them aside, and catching up afresh; check the disk");
    Ok(())
}
