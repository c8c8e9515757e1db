//! A worker's side of a download, reduced to what crosses the wire.

use std::io;

use assay_commitment::{PieceRef, SecretKey};
use assay_dataflow::TaskId;
use assay_https::{Body, Client, Error, Request, body_reader, encode_frame};
use assay_protocol::{AttemptId, AttemptKind};
use assay_runner::transfer::{PIECES_PATH, PieceLocation, UploadKind, WantedPiece};
use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, stream};
use tokio::io::AsyncRead;

use crate::grid::{Grid, new_key};

/// One worker.
pub struct Reader {
    key: SecretKey,
    client: Client,
}

/// Each byte that is sent here allows the notary that many kibibytes more. Dropping it allows all.
pub type Credit = mpsc::UnboundedSender<u8>;

impl Reader {
    pub fn new() -> Self {
        let key = new_key();
        Self { client: Client::new(&key, Default::default()), key }
    }

    /// Asks the first notary for a part, as a mapper of the grid's job.
    pub async fn ask(
        &self,
        grid: &Grid,
        attempt: u64,
        part: PieceRef,
    ) -> Result<(impl AsyncRead + Send + Unpin + use<>, Credit), Error> {
        let mut assignment = grid.assignment(AttemptKind::Produce, TaskId::new(0, 0));
        assignment.attempt = AttemptId(attempt);
        let capability = grid.key.sign(assignment.capability(self.key.id(), u32::MAX.into()));
        let wants = vec![WantedPiece::new(PieceLocation::Input(UploadKind::Part), part)];
        let (credit, units) = mpsc::unbounded();
        let frames = stream::iter([encode_frame(&capability), encode_frame(&wants)]);
        let body = frames.chain(units.map(|units| Bytes::from(vec![units]))).map(io::Result::Ok);
        let request = Request::post(PIECES_PATH).body(Body::from_stream(body)).unwrap();
        Ok((body_reader(self.client.send(&grid.notary(0), request).await?.into_body()), credit))
    }
}
