//! What notaries say to each other: a request and a reply, with an object after either. A stream ends there, unless it
//! has just carried a large object that was saved: then it may be used for another, which spares a handshake.
//!
//! Every wait is bounded, so a frozen notary holds nothing of ours for long.

use std::{
    io,
    ops::DerefMut,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use bytes::{BufMut, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Key, Kind, Object, object::CHUNK_BYTES, volume::Objects};

/// Long enough for a busy disk to sync a part, or to list 400,000 files.
const STALL_MAX: Duration = Duration::from_secs(30);
/// The names and sizes of seven million objects, well above the tasks that a job may have.
const MESSAGE_BYTES_MAX: u32 = 256 << 20;
/// About what costs as much CPU to send over QUIC as a new connection does to make.
const BULK_BYTES_MIN: u64 = 256 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoreRequest {
    /// `behind`: the receiver missed a write, and should look for what it lacks.
    /// `started`: the sender's id, until the receiver has answered a ping since the sender started.
    Ping {
        behind: bool,
        started: Option<NodeId>,
    },
    /// The bytes follow. `Done` means that they are durable.
    Put {
        key: Key,
        bytes: u64,
    },
    Get(Key),
    Confirm {
        key: Key,
        bytes: u64,
    },
    /// The good copies that the receiver holds of each of these jobs.
    Holdings(Vec<JobId>),
}

impl StoreRequest {
    /// The size of what is asked for is not known yet, but parts are the only large objects that are often read.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Put { bytes: BULK_BYTES_MIN.., .. } | Self::Get(Key { kind: Kind::Input, .. }))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoreReply {
    Done,
    /// The answer to a ping: how long the notary's disk now takes to sync a block.
    Pong {
        disk_delay: Duration,
    },
    /// The bytes follow.
    Object {
        bytes: u64,
    },
    Holdings(Vec<Result<Objects, Error>>),
    Failed(Error),
}

async fn unless_stalled<T>(step: impl Future<Output = io::Result<T>>) -> Result<T, Error> {
    let stalled = |_| Error::Unavailable("a notary stopped answering".into());
    Ok(tokio::time::timeout(STALL_MAX, step).await.map_err(stalled)??)
}

fn garbled() -> Error {
    Error::Unavailable("a notary sent a garbled message; are all of the same version?".into())
}

pub(crate) async fn send(to: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<(), Error> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("our own types always serialize");
    let length = (frame.len() - 4) as u32;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    unless_stalled(to.write_all(&frame)).await?;
    unless_stalled(to.flush()).await
}

pub(crate) async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> Result<T, Error> {
    let length = unless_stalled(from.read_u32()).await?;
    if length > MESSAGE_BYTES_MAX {
        return Err(garbled());
    }
    let mut frame = Vec::new();
    unless_stalled(from.take(length.into()).read_to_end(&mut frame)).await?;
    postcard::from_bytes(&frame).map_err(|_| garbled())
}

/// Adds what it sends to `sent_bytes`.
pub(crate) async fn send_object(
    to: &mut (impl AsyncWrite + Unpin),
    mut object: Object,
    sent_bytes: &AtomicU64,
) -> Result<(), Error> {
    while let Some(chunk) = object.chunks.try_next().await? {
        unless_stalled(to.write_all(&chunk)).await?;
        sent_bytes.fetch_add(chunk.len() as u64, Relaxed);
    }
    unless_stalled(to.flush()).await
}

pub(crate) fn receive_object(
    from: impl DerefMut<Target: AsyncRead + Send + Unpin> + Send + 'static,
    key: Key,
    bytes: u64,
) -> Object {
    let chunks = stream::try_unfold((from, bytes), |(mut from, left)| async move {
        let wanted = left.min(CHUNK_BYTES);
        let mut chunk = Vec::with_capacity(wanted as usize).limit(wanted as usize);
        let fill = async {
            while chunk.has_remaining_mut() {
                if from.read_buf(&mut chunk).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(())
        };
        unless_stalled(fill).await?;
        Ok((wanted > 0).then(|| (Bytes::from(chunk.into_inner()), (from, left - wanted))))
    });
    Object { bytes, chunks: chunks.boxed() }.verified(key)
}

impl StoreReply {
    /// The error in a reply that was not the expected one.
    pub fn into_error(self) -> Error {
        match self {
            Self::Failed(error) => error,
            _ => garbled(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stores_requests_keep_their_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<StoreRequest>("request")
            .with::<StoreReply>("reply")
            .check("store", VersionedBy::Format);
    }
}
