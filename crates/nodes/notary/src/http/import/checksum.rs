//! The SHA-256 of a file that is imported in shares.
//!
//! It cannot be divided, so it is the longest task of its import. Its state is recorded after each step, and the next try goes on
//! from the last.

use std::{
    collections::VecDeque,
    io::{self, BufRead, BufReader, Read},
    ops::Range,
    sync::Arc,
};

use assay_commitment::Hash;
use assay_program::{InputSummary, PartialSha256};

use super::{
    download::{Downloads, Reader},
    records,
};
use crate::{
    error::Error,
    jobs::OpenUpload,
    notary::{Notary, blocking},
};

/// It fits in a core's cache.
const HASHED_AT_ONCE_BYTES: usize = 256 << 10;
/// About what a download fetches ahead of its reader.
const STRETCH_BYTES: u64 = 32 << 20;
/// Each step costs an entry in the ledger and a write to the store.
const STEP_BYTES_MIN: u64 = 1 << 20;

pub async fn hash(
    notary: &Notary,
    upload: &OpenUpload,
    task: Hash,
    downloads: &Arc<Downloads>,
    steps: u16,
) -> Result<InputSummary, Error> {
    let file = downloads.input_file(0);
    let bytes = file.bytes().unwrap_or(0);
    let step_bytes = bytes.div_ceil(steps.into()).max(STEP_BYTES_MIN);
    let end_of_step = |start: u64| bytes.min(start.saturating_add(step_bytes));
    let name_at = |offset: u64| Hash::of_value("assay import checksum", &(task, offset));
    let mut sha256 = PartialSha256::default();
    let mut offset = 0;
    while offset < bytes
        && let Some(state) =
            records::find::<Vec<u8>>(&notary.store, upload.job, name_at(end_of_step(offset))).await
        && let Some(recorded) = PartialSha256::from_bytes(&state)
    {
        sha256 = recorded;
        offset = end_of_step(offset);
    }
    let stretches = Stretches { downloads: downloads.clone(), rest: offset..bytes, open: VecDeque::new() };
    let mut reader = BufReader::with_capacity(HASHED_AT_ONCE_BYTES, stretches).take(0);
    while offset < bytes {
        reader.set_limit(end_of_step(offset) - offset);
        let state = sha256.to_bytes();
        let recording = records::save(notary, upload, name_at(offset), &state);
        let hashing = blocking(move || {
            while let read @ [_, ..] = reader.fill_buf()? {
                sha256.update(read);
                let length = read.len();
                reader.consume(length);
            }
            Ok((sha256, reader))
        });
        // The last step's record is saved even if this one fails.
        let (hashed, ()) = tokio::join!(hashing, recording);
        let hashed = hashed?;
        sha256 = hashed.0;
        reader = hashed.1;
        offset = end_of_step(offset);
    }
    Ok(InputSummary { sha256: Some(sha256.finish()), ..InputSummary::unread(&file) })
}

/// Reads a range in stretches, and fetches the next while one is read, which hides the round trips between blocks.
struct Stretches {
    downloads: Arc<Downloads>,
    rest: Range<u64>,
    open: VecDeque<Reader>,
}

impl Read for Stretches {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            while self.open.len() < 2 && !self.rest.is_empty() {
                let end = self.rest.end.min(self.rest.start + STRETCH_BYTES);
                self.open.push_back(self.downloads.read(0, self.rest.start..end));
                self.rest.start = end;
            }
            let Some(stretch) = self.open.front_mut() else { return Ok(0) };
            match stretch.read(into)? {
                0 if !into.is_empty() => drop(self.open.pop_front()),
                bytes => return Ok(bytes),
            }
        }
    }
}
