//! Reading input from earlier results, which lie in the grid's own store.

use std::{
    collections::{BTreeSet, VecDeque},
    io::Read,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
};

use assay_api::{
    Cause, Problem,
    notary::{FileVersion, RESULT_SCHEME, RemoteFile, in_result, parse_bearer},
};
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{JobId, ResultFile};
use assay_program::shown_name;
use assay_protocol::Access;
use assay_store::Kind;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::task::yield_now;

use super::source::{Reply, SourceFailure};
use crate::{
    error::Error,
    http::{NotaryApi, invalid},
    notary::{Notary, blocking},
};

/// The files of a pair are read side by side.
const OPEN_FILES_MAX: usize = 2;
const CHUNK_BYTES: u64 = 1 << 20;

/// The results that one request may read.
pub struct Results {
    notary: Arc<Notary>,
    allowed: BTreeSet<JobId>,
    /// Opening a file verifies all of it, and may copy it from another notary.
    open: Mutex<VecDeque<Piece>>,
}

/// One file of a result that may be read.
#[derive(Clone)]
pub struct StoredFile {
    results: Arc<Results>,
    job: JobId,
    file: ResultFile,
}

impl Results {
    /// Those for which `submitter` has shown a capability to download.
    pub async fn allowed_by(
        api: &NotaryApi,
        submitter: &str,
        capabilities: &[String],
    ) -> Result<Arc<Self>, Problem> {
        let (mut allowed, mut shown) = (BTreeSet::new(), BTreeSet::new());
        for word in capabilities {
            let signed = parse_bearer(word);
            let job = signed.as_ref().map_or(JobId(0), |signed| signed.body.job);
            // A signature takes long to check, so a request costs at most one for each job that it was given one for.
            if !shown.insert(job) {
                return Err(invalid(format!("there are two capabilities for job {job}")));
            }
            yield_now().await;
            if api.check_capability(signed, job, Access::Download).await?.name() == submitter {
                allowed.insert(job);
            }
        }
        Ok(Arc::new(Self { notary: api.notary.clone(), allowed, open: Mutex::default() }))
    }

    /// The files that `job:ID/PATH` stands for, in the order of their names.
    pub async fn find(self: &Arc<Self>, url: &str) -> Result<Vec<StoredFile>, Problem> {
        let named = in_result(url).and_then(|(job, path)| Some((JobId::parse_whole(job)?, path)));
        let Some((job, path)) = named.filter(|(job, _)| self.allowed.contains(job)) else {
            return Err(Cause::Forbidden
                .because(format!("{}: this needs your capability to download it", shown_name(url))));
        };
        let listing = self.notary.listing(job).await?;
        let candidates = match listing.files().binary_search_by(|file| file.path.as_str().cmp(path)) {
            Ok(at) => &listing.files()[at..=at],
            Err(_) => beginning_with(listing.files(), path),
        };
        let files = candidates.iter().filter(|file| Path::new(&file.path).starts_with(path));
        let files: Vec<_> =
            files.map(|file| StoredFile { results: self.clone(), job, file: file.clone() }).collect();
        if files.is_empty() {
            return Err(invalid(format!(
                "the result of job {job} has no file or folder {}",
                shown_name(path)
            )));
        }
        Ok(files)
    }

    fn already_open(&self, name: PieceRef) -> Option<Piece> {
        self.open.lock().unwrap().iter().find(|piece| piece.name() == name).cloned()
    }
}

impl StoredFile {
    pub fn listed(&self) -> RemoteFile {
        RemoteFile {
            url: format!("{RESULT_SCHEME}{}/{}", self.job, self.file.path).into(),
            bytes: Some(self.file.piece.bytes),
            version: FileVersion { tag: Some(self.file.piece.hash.to_string()), modified: None },
        }
    }

    pub async fn piece(&self) -> Result<Piece, Error> {
        if let Some(piece) = self.results.already_open(self.file.piece) {
            return Ok(piece);
        }
        let notary = &self.results.notary;
        let opened = notary.open_stored(self.job, Kind::Result, self.file.piece).await;
        if opened.as_ref().is_err_and(Error::is_loss) {
            notary.check_not_deleted(self.job).await?;
        }
        let mut open = self.results.open.lock().unwrap();
        open.push_front(opened.clone()?);
        open.truncate(OPEN_FILES_MAX);
        opened
    }

    /// Reads a range, or else the whole file.
    pub async fn open(&self, range: Option<Range<u64>>) -> Result<Reply, SourceFailure> {
        let Range { start, end } = range.clone().unwrap_or(0..u64::MAX);
        let reader = self.piece().await.map_err(failure)?.reader_at(start).take(end - start);
        let chunks = stream::try_unfold(reader, |mut reader| async {
            let read = move || {
                let mut chunk = Vec::with_capacity(reader.limit().min(CHUNK_BYTES) as usize);
                reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)?;
                Ok((!chunk.is_empty()).then(|| (Bytes::from(chunk), reader)))
            };
            blocking(read).await.map_err(failure)
        });
        Ok(Reply { range, marks_its_end: true, checksum: None, chunks: chunks.boxed() })
    }
}

/// The run of sorted `files` that has all those in `folder`.
fn beginning_with<'a>(files: &'a [ResultFile], folder: &str) -> &'a [ResultFile] {
    let names = folder.split('/').filter(|name| !["", "."].contains(name));
    let start = names.collect::<Vec<_>>().join("/");
    let rest = &files[files.partition_point(|file| file.path < start)..];
    &rest[..rest.partition_point(|file| file.path.starts_with(&start))]
}

fn failure(error: Error) -> SourceFailure {
    match error {
        Error::Refused(_) | Error::Lost(_) => SourceFailure::Unusable(error.to_string()),
        _ => SourceFailure::Local(error.to_string()),
    }
}
