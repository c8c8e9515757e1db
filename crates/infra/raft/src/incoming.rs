//! Receiving a snapshot from the leader. It is written to an unnamed file, so a crash leaves nothing behind.

use std::io::{self, Seek};

use tokio::{io::AsyncWriteExt, sync::Mutex};

use crate::{
    storage::{self, Snapshots, blocking},
    types::Snapshot,
    wire::SnapshotChunk,
};

#[derive(Default)]
pub struct Incoming(Mutex<Option<SnapshotTransfer>>);

struct SnapshotTransfer {
    id: u64,
    length: u64,
    file: tokio::fs::File,
}

impl Incoming {
    /// Returns the snapshot once it is whole and its checksum is right.
    pub async fn save(&self, chunk: SnapshotChunk, snapshots: &Snapshots) -> io::Result<Option<Snapshot>> {
        let mut slot = self.0.lock().await;
        if chunk.offset == 0 {
            *slot =
                Some(SnapshotTransfer { id: chunk.transfer, length: 0, file: snapshots.scratch()?.into() });
        }
        let expected = |transfer: &mut SnapshotTransfer| {
            (transfer.id, transfer.length) == (chunk.transfer, chunk.offset)
        };
        let mut transfer =
            slot.take_if(expected).ok_or_else(|| io::Error::other("a newer transfer began"))?;
        transfer.file.write_all(&chunk.bytes).await?;
        transfer.file.flush().await?;
        if !chunk.bytes.is_empty() {
            transfer.length += chunk.bytes.len() as u64;
            *slot = Some(transfer);
            return Ok(None);
        }
        let mut file = transfer.file.into_std().await;
        blocking(move || {
            let meta = storage::verify(&mut file)?;
            file.rewind()?;
            Ok(Some(Snapshot { meta, snapshot: file }))
        })
        .await
    }

    /// Drops a half-received snapshot, unless a chunk is being saved right now.
    pub fn abandon(&self) {
        let _ = self.0.try_lock().map(|mut slot| slot.take());
    }
}
