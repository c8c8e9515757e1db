//! Side inputs that lie in an earlier result.
//!
//! A pipeline names its attachments by their hashes. So such a side input is read twice: to describe it before its upload
//! exists, and then to copy it in. A folder is its files end to end, each decompressed by itself.

use std::{
    io::{self, Read},
    mem,
    sync::{Arc, Mutex},
};

use assay_api::{
    Problem,
    notary::{Imported, PART_BYTES_MAX, SideImport},
};
use assay_commitment::{Piece, PieceReader};
use assay_dataflow::JobId;
use assay_program::{CutError, InputFile, PartialSha256, Sha256, text::InputContents};
use axum::{body::Body, extract::State, response::Response};
use tokio::{runtime::Handle, sync::mpsc};

use super::{
    check_urls, read_request, respond,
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
    check_urls([&*url].into_iter())?;
    let files = Results::allowed_by(&api, &submitter, &capabilities).await?.find(&url).await?;
    let runtime = Handle::current();
    Ok(respond(|_| async move {
        let (sender, mut cut_pieces) = mpsc::channel(1);
        let cutting = blocking(move || {
            let _lane = lane;
            Ok(cut(&files, inflate, &runtime, &sender))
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

/// Returns the checksum of all the files' bytes, before decompression.
fn cut(
    files: &[StoredFile],
    inflate: bool,
    runtime: &Handle,
    pieces: &mpsc::Sender<Piece>,
) -> Result<Sha256, CutError> {
    let emit = |bytes| {
        pieces
            .blocking_send(Piece::from_bytes(bytes))
            .map_err(|_| CutError::Emit(io::ErrorKind::BrokenPipe.into()))
    };
    let sha256 = Arc::<Mutex<PartialSha256>>::default();
    let mut bytes = Vec::new();
    for stored in files {
        let file = hashed_input(stored.clone(), sha256.clone(), runtime.clone());
        let mut contents =
            if inflate { InputContents::open(&file) } else { InputContents::open_verbatim(&file) }?;
        let mut offset = 0;
        loop {
            let read = contents.reader().take(PIECE_BYTES - bytes.len() as u64).read_to_end(&mut bytes);
            offset += read.map_err(|cause| contents.explain(format!("after byte {offset}"), cause))?;
            if (bytes.len() as u64) < PIECE_BYTES {
                break;
            }
            emit(mem::take(&mut bytes))?;
        }
    }
    if !bytes.is_empty() {
        emit(bytes)?;
    }
    Ok(mem::take(&mut *sha256.lock().unwrap()).finish())
}

async fn save(notary: &Notary, job: JobId, piece: Piece) -> Result<(), Error> {
    let upload = notary.open_upload(job).await?;
    if notary.already_saved(job, piece.name()).await.is_none() {
        notary.charge(&upload, piece.name()).await?;
        notary.take_attachment(job, &upload.draft, piece).await?;
    }
    Ok(())
}

/// A file whose bytes are added to `sha256` as they are read.
fn hashed_input(stored: StoredFile, sha256: Arc<Mutex<PartialSha256>>, runtime: Handle) -> InputFile {
    InputFile::new(stored.listed().url.to_string(), move || {
        Ok(Box::new(Hashed { file: runtime.block_on(stored.piece())?.reader(), sha256: sha256.clone() }))
    })
}

struct Hashed {
    file: PieceReader,
    sha256: Arc<Mutex<PartialSha256>>,
}

impl Read for Hashed {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read(into)?;
        self.sha256.lock().unwrap().update(&into[..bytes]);
        Ok(bytes)
    }
}
