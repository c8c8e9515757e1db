//! Holding a sheet's checksums to files that the grid has read before, and does not read again.
//!
//! The grid records each file's SHA-256, and no MD5. So an upload also notes, with its key, a hash of the checksums that it is held
//! to. A repeated command that states the same ones has had them compared.

use std::path::Path;

use anyhow::{Context, bail};
use assay_api::notary::{Measured, RemoteFile};
use assay_commitment::Hash;
use assay_program::{InputSummary, StatedChecksum};

use crate::{
    Client, JobRequest,
    input::{MeasuredInput, StatedChecksums},
};

/// How a note begins. Earlier releases noted other hashes in the same place.
const MARK: &[u8] = b"stated";

/// What to note with the key of a request that has files of these names. `None` if nothing is stated.
pub(crate) fn note<'a>(names: impl Iterator<Item = &'a str>, stated: &StatedChecksums) -> Option<Hash> {
    let of_each = Vec::from_iter(names.map(|name| stated.get(Path::new(name))));
    let mut note = Hash::of_value("assay stated checksums", &of_each);
    note.0[..MARK.len()].copy_from_slice(MARK);
    (!stated.is_empty()).then_some(note)
}

/// The note of a request, if its files will not be read again when it is repeated, or when its dataset is used.
pub(super) fn note_of(request: &JobRequest, input: &MeasuredInput) -> Option<Option<Hash>> {
    let stated = &request.options.stated;
    match &input.imported {
        Some(found) => Some(note(found.files.iter().map(|file| file.url.expose()), stated)),
        None => {
            request.room.keep_input.then(|| note(input.files.iter().map(|it| &*it.input_file().name), stated))
        }
    }
}

/// Refuses to resume an upload with other checksums than were noted. The note would vouch for what was never compared.
pub(super) async fn check_resumed(client: &Client, key: &str, note: Option<Hash>) -> anyhow::Result<()> {
    match client.key_use(key).await? {
        Some(upload) if upload.input_version.is_some_and(|it| it.0.starts_with(MARK) && Some(it) != note) => {
            bail!(
                "its upload was begun with other checksums. To begin anew, run `assay job delete {}` and then this command",
                upload.id
            )
        }
        _ => Ok(()),
    }
}

/// Fails unless the files of the key's job, which were `found` again, are known to have the `stated` checksums.
pub(super) async fn check(
    client: &Client,
    key: &str,
    found: &Measured,
    stated: &StatedChecksums,
) -> anyhow::Result<()> {
    let Some(note) = note(found.files.iter().map(|file| file.url.expose()), stated) else { return Ok(()) };
    let job = client.key_use(key).await?.context("the key's job has just been deleted; try again")?;
    if job.input_version == Some(note) {
        return Ok(());
    }
    let recorded = job.files.unwrap_or_default();
    for (at, file) in found.files.iter().enumerate() {
        let name = file.url.to_string();
        let unlisted = InputSummary { name, ..Default::default() };
        let recorded = recorded.get(at).filter(|it| it.name == unlisted.name).unwrap_or(&unlisted);
        if let Some(Err(why)) = stated_of(file, stated).map(|stated| check_recorded(recorded, stated)) {
            bail!("{why}. To read it again, run `assay job delete {}` and then this command", job.id);
        }
    }
    Ok(())
}

/// Fails unless what the grid has `recorded` of a file shows that it had the `stated` checksum.
pub(crate) fn check_recorded(recorded: &InputSummary, stated: &StatedChecksum) -> anyhow::Result<()> {
    let name = &recorded.name;
    match recorded.sha256.and_then(|sha256| stated.has_sha256(sha256)) {
        Some(true) => Ok(()),
        Some(false) => bail!("{name} had another SHA-256 than the sheet says when the grid read it"),
        None => bail!(
            "the sheet's checksum of {name} cannot be compared, since the grid has recorded none of that kind. To do without it, \
             leave its column out with --ignore-column"
        ),
    }
}

fn stated_of<'a>(file: &RemoteFile, stated: &'a StatedChecksums) -> Option<&'a StatedChecksum> {
    stated.get(Path::new(file.url.expose()))
}
