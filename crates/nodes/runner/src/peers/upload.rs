//! Answering a notary's summons. No server dials a worker, so a notary that wants our pieces has us call it.

use std::sync::Arc;

use assay_commitment::NodeId;
use assay_https::{Error, read_frame};
use assay_protocol::UPLINK_TIMING_BYTES_MAX;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    RunnerNode,
    transfer::{Reader, UPLOADS_PATH, UploadOrder},
};

/// Opens a stream to the notary, and does as it says until it hangs up.
pub async fn serve(node: Arc<RunnerNode>, notary: NodeId) -> Result<(), Error> {
    let roster = node.roster();
    let Some(member) = roster.notaries.iter().find(|member| member.peer.id == notary) else { return Ok(()) };
    let (mut from, mut to) = tokio::io::split(node.https.open_stream(&member.peer, UPLOADS_PATH).await?);
    #[cfg(feature = "lab")]
    node.fault_hooks.iter().for_each(|fault_hooks| fault_hooks.connected(notary, true));
    loop {
        match read_frame(&mut from, size_of::<UploadOrder>()).await? {
            UploadOrder::Pieces => {
                let reader = Reader::admit(node.clone(), notary, &mut from).await?;
                let wants = reader.read_wants(&mut from, node.quota()).await?;
                // The notary says nothing more until it has the whole reply. It cancels by hanging up.
                tokio::select! {
                    biased;
                    sent = reader.send(&wants, &mut to, |_| ()) => sent?,
                    _ = from.read_u8() => return Ok(()),
                }
            }
            UploadOrder::PassThrough => return super::through::serve(node, from.unsplit(to)).await,
            UploadOrder::Junk => {
                let limiter = &node.link_with(notary).up.limiter;
                let junk = vec![0; limiter.quantum()];
                for _ in 0..UPLINK_TIMING_BYTES_MAX / junk.len() as u64 {
                    limiter.write_all(&mut to, &junk).await?;
                }
                return Ok(to.shutdown().await?);
            }
        }
    }
}
