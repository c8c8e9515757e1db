//! Side inputs that lie in an earlier result.
//!
//! A pipeline names its attachments by their hashes. So such a side input is read twice: to describe it before its upload
//! exists, and then to copy it in. A folder is its files end to end.

use std::{
    io::{self, Read},
    sync::Arc,
};

use assay_api::{
    Problem,
    notary::{Imported, PART_BYTES_MAX, SideImport},
};
use assay_commitment::{Piece, PieceReader};
use assay_dataflow::JobId;
use assay_program::{CutError, InputFile, Sha256, shown_name, text::InputContents};
use axum::{body::Body, extract::State, response::Response};
use tokio::{runtime::Handle, sync::mpsc};

use super::{
    read_request, respond,
    results::{Results, StoredFile},
    task::cut_problem,
};
use crate::{
    error::Error,
    http::{Measuring, NotaryApi, Uploading},
    notary::{Notary, blocking},
};

/// As large as those that a client cuts.
const PIECE_BYTES: u64 = PART_BYTES_MAX / 2;

pub async fn describe(
    State(api): State<Arc<NotaryApi>>,
    Measuring(submitter): Measuring,
    body: Body,
) -> Result<Response, Problem> {
    read(api, submitter, None, body).await
}

pub async fn copy(
    State(api): State<Arc<NotaryApi>>,
    uploading: Uploading,
    body: Body,
) -> Result<Response, Problem> {
    read(api, uploading.submitter, Some(uploading.job), body).await
}

async fn read(
    api: Arc<NotaryApi>,
    submitter: String,
    upload: Option<JobId>,
    body: Body,
) -> Result<Response, Problem> {
    let lane = api.imports.lanes.take(submitter.clone(), upload).await;
    let SideImport { url, inflate, capabilities } = read_request(body).await?;
    let files = Results::allowed_by(&api, &submitter, &capabilities).await?.find(&url).await?;
    let runtime = Handle::current();
    let file = InputFile::new(shown_name(&url), move || {
        Ok(Box::new(Concatenation {
            rest: files.clone().into_iter(),
            current: None,
            runtime: runtime.clone(),
        }))
    });
    Ok(respond(|_| async move {
        let (sender, mut cut_pieces) = mpsc::channel(1);
        let cutting = blocking(move || {
            let _lane = lane;
            Ok(cut(&file.with_checksum(true), inflate, &sender))
        });
        let saving = async {
            let mut pieces = Vec::new();
            while let Some(piece) = cut_pieces.recv().await {
                pieces.push(piece.name());
                if let Some(upload) = upload {
                    save(&api.notary, upload, piece).await?;
                }
            }
            Ok(pieces)
        };
        let (sha256, pieces) = tokio::try_join!(cutting, saving)?;
        Ok(Imported::Side { pieces, sha256: sha256.map_err(cut_problem)? })
    }))
}

fn cut(file: &InputFile, inflate: bool, pieces: &mpsc::Sender<Piece>) -> Result<Sha256, CutError> {
    let mut contents = if inflate { InputContents::open(file) } else { InputContents::open_verbatim(file) }?;
    let mut offset = 0;
    loop {
        let mut bytes = Vec::new();
        let read = contents.reader().take(PIECE_BYTES).read_to_end(&mut bytes);
        offset += read.map_err(|cause| contents.explain(format!("after byte {offset}"), cause))?;
        if bytes.is_empty() {
            return Ok(contents.summary(0).sha256.expect("it was read to its end"));
        }
        pieces
            .blocking_send(Piece::from_bytes(bytes))
            .map_err(|_| CutError::Emit(io::ErrorKind::BrokenPipe.into()))?;
    }
}

async fn save(notary: &Notary, job: JobId, piece: Piece) -> Result<(), Error> {
    let upload = notary.open_upload(job).await?;
    if notary.already_saved(job, piece.name()).await.is_none() {
        notary.charge(&upload, piece.name()).await?;
        notary.take_attachment(job, &upload.draft, piece).await?;
    }
    Ok(())
}

/// Files end to end, each of which is opened when its turn comes.
struct Concatenation {
    rest: std::vec::IntoIter<StoredFile>,
    current: Option<PieceReader>,
    runtime: Handle,
}

impl Read for Concatenation {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            let bytes = self.current.as_mut().map_or(Ok(0), |file| file.read(into))?;
            if bytes > 0 || into.is_empty() {
                return Ok(bytes);
            }
            let Some(next) = self.rest.next() else { return Ok(0) };
            self.current = Some(self.runtime.block_on(next.piece())?.reader());
        }
    }
}
