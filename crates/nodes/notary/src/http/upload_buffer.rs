//! Receiving uploads in a bounded amount of memory, which no client can keep from the others.
//!
//! An upload may hold memory for [`SPILL_AFTER`] while it arrives. If it is not complete by then, it continues into a
//! scratch file, and asks for memory again once all of it is there. So any number of slow clients, honest or not, delay
//! another's upload by at most twice that time.
//!
//! A part then waits to be tallied, and a user's seal may take hours over that. The job's attachments wait as long, for
//! a core on which to be vetted. So all that is sent for jobs with such seals gets only half of the memory, and any more
//! waits in scratch files.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use assay_api::{Cause, Problem, notary::PART_BYTES_MAX};
use assay_commitment::{Extent, Piece};
use assay_limits::DiskReserve;
use axum::body::BodyDataStream;
use bytes::Bytes;
use futures::TryStreamExt;
use tempfile::NamedTempFile;
use tokio::{
    fs,
    io::AsyncWriteExt,
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use super::{
    invalid,
    spare_buffers::{ReusableBuffer, SpareBuffers},
};
use crate::{error::Error, notary::blocking};

/// Four of the largest parts.
const HELD_KIB_MAX: usize = 4 * (PART_BYTES_MAX >> 10) as usize;
/// This includes the wait for memory. A client that has 256 MiB under way at once needs no scratch file above
/// 430 Mbit/s.
const SPILL_AFTER: Duration = Duration::from_secs(5);
/// How much a slow upload gathers between two writes to its file. If every connection is such an upload, they hold 200
/// MB, besides hyper's buffers.
const BLOCK_BYTES: usize = 256 << 10;
pub const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that a client's 256 MiB take at 50 kbit/s.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(12 * 3600);

/// The memory that all uploads share, and the folder that they spill to.
pub struct UploadBuffer {
    kib: Semaphore,
    /// How much of `kib` may still go to uploads that wait for a user's seal.
    user_seal_kib: Semaphore,
    scratch: PathBuf,
    disk: DiskReserve,
    buffers: SpareBuffers,
}

/// The right to hold an upload in memory.
pub type MemoryPermit<'a> = SemaphorePermit<'a>;

impl UploadBuffer {
    pub fn new(scratch: PathBuf, disk: DiskReserve) -> Self {
        let (kib, user_seal_kib) = (Semaphore::new(HELD_KIB_MAX), Semaphore::new(HELD_KIB_MAX / 2));
        Self { kib, user_seal_kib, scratch, disk, buffers: SpareBuffers::default() }
    }

    /// Reads a body that may have up to `bytes`.
    pub async fn receive(
        &self,
        body: &mut BodyDataStream,
        bytes: u64,
    ) -> Result<(Bytes, MemoryPermit<'_>), Problem> {
        let (mut upload, mut permit) =
            (PartialUpload { body, bytes_left: bytes as usize, held: ReusableBuffer::default() }, None);
        let in_memory = async {
            permit = Some(self.reserve(bytes).await);
            upload.held = self.buffers.take(bytes as usize);
            upload.gather(usize::MAX).await
        };
        if let Ok(gathered) = timeout(SPILL_AFTER, in_memory).await {
            return gathered
                .map(|_| (Bytes::from_owner(upload.held), permit.expect("it came before the bytes")));
        }
        // By its path, so that a slow client still costs only one open file.
        let file = NamedTempFile::new_in(&self.scratch).map_err(local)?.into_temp_path();
        upload.append_to(&file, &self.disk).await.map_err(local)?;
        drop(permit);
        let too_slow = |_| Cause::Unavailable.because("the upload is too slow: it needs at least 50 kbit/s");
        timeout(UPLOAD_TIME_MAX, upload.spool(&file, &self.disk)).await.map_err(too_slow)??;
        let permit = self.reserve(bytes).await;
        Ok((fs::read(&file).await.map_err(local)?.into(), permit))
    }

    /// Prepares a part or an attachment for a wait of any length. Returns it with the permits to hold meanwhile, or else
    /// as a scratch file.
    pub async fn hold_for_user_seal<'a>(
        &'a self,
        part: Piece,
        permit: MemoryPermit<'a>,
    ) -> Result<(Piece, Vec<MemoryPermit<'a>>), Problem> {
        if let Ok(share) = self.user_seal_kib.try_acquire_many(permit.num_permits() as u32) {
            return Ok((part, vec![permit, share]));
        }
        let _claim = self.disk.claim(part.name().bytes).map_err(local)?;
        let mut file = NamedTempFile::new_in(&self.scratch).map_err(local)?;
        let spill = move || {
            io::copy(&mut part.reader(), &mut file)?;
            Ok(Piece::verify_file(part.name(), Extent::start_of(file.into_temp_path()))?)
        };
        Ok((blocking(spill).await?, Vec::new()))
    }

    async fn reserve(&self, bytes: u64) -> MemoryPermit<'_> {
        self.kib.acquire_many(bytes.div_ceil(1024) as u32).await.expect("it is never closed")
    }
}

/// A request's body that is being read.
struct PartialUpload<'a> {
    body: &'a mut BodyDataStream,
    bytes_left: usize,
    held: ReusableBuffer,
}

impl PartialUpload<'_> {
    /// Reads until `enough` is held, and says whether more may come. If it is interrupted, nothing is lost.
    async fn gather(&mut self, enough: usize) -> Result<bool, Problem> {
        while self.held.bytes.len() < enough {
            let chunk = timeout(UPLOAD_IDLE_TIMEOUT, self.body.try_next()).await.ok().and_then(Result::ok);
            let Some(chunk) = chunk.ok_or_else(|| Cause::Unavailable.because("the upload broke off"))? else {
                return Ok(false);
            };
            let too_long = || invalid("the body is longer than its name says");
            self.bytes_left = self.bytes_left.checked_sub(chunk.len()).ok_or_else(too_long)?;
            self.held.bytes.extend_from_slice(&chunk);
        }
        Ok(true)
    }

    async fn spool(&mut self, file: &Path, disk: &DiskReserve) -> Result<(), Problem> {
        let mut has_more = true;
        while has_more {
            has_more = self.gather(BLOCK_BYTES).await?;
            self.append_to(file, disk).await.map_err(local)?;
        }
        Ok(())
    }

    async fn append_to(&mut self, file: &Path, disk: &DiskReserve) -> io::Result<()> {
        let _claim = disk.claim(self.held.bytes.len() as u64)?;
        let mut file = fs::File::options().append(true).open(file).await?;
        file.write_all(std::mem::take(&mut self.held).as_ref()).await?;
        file.flush().await
    }
}

fn local(cause: io::Error) -> Problem {
    Error::from(cause).into()
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use futures::{StreamExt, future::join_all, stream};
    use tempfile::TempDir;
    use tokio::time::sleep;

    use super::*;

    /// Sends `part` in pieces of `chunk_bytes`, with a pause before each.
    async fn send(
        upload_buffer: &UploadBuffer,
        part: &[u8],
        named: u64,
        chunk_bytes: usize,
        pause: u64,
    ) -> Result<Bytes, Cause> {
        let chunks: Vec<_> = part.chunks(chunk_bytes).map(Bytes::copy_from_slice).collect();
        let chunks = stream::iter(chunks).then(move |chunk| async move {
            sleep(Duration::from_secs(pause)).await;
            io::Result::Ok(chunk)
        });
        let received = upload_buffer.receive(&mut Body::from_stream(chunks).into_data_stream(), named).await;
        received.map(|(bytes, _permit)| bytes).map_err(|problem| problem.cause)
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_on_a_slow_line_gets_past_many_slow_senders_who_time_out_in_the_end() {
        let scratch = TempDir::new().unwrap();
        let upload_buffer = UploadBuffer::new(scratch.path().into(), DiskReserve::default());
        let part: Vec<_> = (0..3 * BLOCK_BYTES + 7).map(|at| (at % 251) as u8).collect();
        let slow_senders =
            join_all((0..40).map(|_| send(&upload_buffer, &part[..5000], PART_BYTES_MAX, 1, 20)));
        let mut slow_senders = std::pin::pin!(slow_senders);
        tokio::select! {
            biased;
            _ = &mut slow_senders => panic!("it had to wait until they had left"),
            received = send(&upload_buffer, &part, part.len() as u64, 1000, 1) => assert!(received.unwrap() == part),
        }
        assert!(slow_senders.await.iter().all(|outcome| *outcome == Err(Cause::Unavailable)));
        assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_spills_to_disk_is_kept_whole_and_held_to_its_length() {
        let scratch = TempDir::new().unwrap();
        let upload_buffer = UploadBuffer::new(scratch.path().into(), DiskReserve::default());
        assert_eq!(send(&upload_buffer, b"a slow part", 11, 1, 2).await.unwrap(), "a slow part");
        assert_eq!(send(&upload_buffer, b"a slow part", 10, 1, 2).await, Err(Cause::Invalid));
    }

    #[tokio::test]
    async fn parts_that_wait_for_users_seals_leave_half_of_the_memory_to_other_uploads() {
        let scratch = TempDir::new().unwrap();
        let (upload_buffer, mut waiting) =
            (UploadBuffer::new(scratch.path().into(), DiskReserve::default()), Vec::new());
        for _ in 0..10 {
            let permit = upload_buffer.reserve(PART_BYTES_MAX).await;
            waiting.push(
                upload_buffer.hold_for_user_seal(Piece::from_bytes(&b"part"[..]), permit).await.unwrap(),
            );
            assert!(upload_buffer.kib.available_permits() >= HELD_KIB_MAX / 2);
        }
        assert!(waiting.iter().all(|(part, _)| part.to_bytes().unwrap() == "part"));
        assert_eq!(scratch.path().read_dir().unwrap().count(), 8);
        drop(waiting);
        assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_upload_needs_no_scratch_file() {
        let upload_buffer = UploadBuffer::new("no such folder".into(), DiskReserve::default());
        assert_eq!(send(&upload_buffer, b"part", 4, 1, 0).await.unwrap(), "part");
    }
}
