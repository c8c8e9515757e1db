//! How one of the lab's liars answers a request: in the right format, but as slowly as it likes.

use std::{io, time::Duration};

use assay_commitment::Encoder;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::interval,
};

use super::{AskedPiece, PIECE_FOLLOWS, PIECE_MISSING, PieceLocation, Reader};

/// Often enough that no reader can call it silent.
const WRITES_PER_SECOND: u32 = 4;

impl Reader {
    /// Answers at the rate that the runner's fault hooks wants for these pieces. Returns `false` if it wants none.
    pub(super) async fn send_slowly(
        &self,
        to: &mut (impl AsyncWrite + Unpin),
        wants: &[AskedPiece],
    ) -> io::Result<bool> {
        let (node, job) = (self.node.clone(), self.capability.job);
        let rate = || match (&node.fault_hooks, wants.first()?.location) {
            (Some(fault_hooks), PieceLocation::Output { task, .. }) => {
                fault_hooks.bytes_per_second(job, task)
            }
            (Some(fault_hooks), PieceLocation::Input(_)) => fault_hooks.input_bytes_per_second(),
            (None, _) => None,
        };
        let Some(bytes_per_second) = rate() else { return Ok(false) };
        let mut reply = Vec::new();
        for &want in wants {
            let found = self.find(want).await;
            reply.push(if found.is_some() { PIECE_FOLLOWS } else { PIECE_MISSING });
            if let Some((_, piece)) = found {
                let mut encoder = Encoder::resuming(piece, want.resume_at);
                let mut ended = false;
                while !ended {
                    let wanted = reply.len() + (1 << 20);
                    ended = encoder.fill(&mut reply, wanted)?;
                }
            }
        }
        let mut ticks = interval(Duration::from_secs(1) / WRITES_PER_SECOND);
        for bytes in reply.chunks(bytes_per_second.div_ceil(WRITES_PER_SECOND) as usize) {
            // Asking again tells the fault hooks that it still has a reader.
            rate();
            ticks.tick().await;
            node.link_with(self.id).up.limiter.take(bytes.len()).await;
            to.write_all(bytes).await?;
            to.flush().await?;
        }
        Ok(true)
    }
}
