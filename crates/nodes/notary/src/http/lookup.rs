//! Look-ups in a k-mer result: proofs for clients, and searches for browsers, which cannot check one.

mod pasted;

use std::{
    io::{BufWriter, Read, Seek},
    sync::Arc,
};

use assay_api::{
    Problem,
    lookup::{PROOF_BUCKETS_MAX, REQUEST_BYTES_MAX, SEARCH_LETTERS_MAX, SequenceFound, SequenceSearch},
};
use assay_commitment::Hash;
use assay_program::InputFile;
use assay_tidewater::{Coverage, Search};
use axum::{
    Json,
    extract::{State, rejection::JsonRejection},
    response::Response,
};
use futures::stream;
use tokio::runtime::Handle;

use self::pasted::Pasted;
use super::{Downloading, NotaryApi, invalid};
use crate::{
    error::Error,
    notary::{Notary, blocking},
    result_index::ResultIndex,
};

/// A proof ends with the bucket at which this much has been read for it. The client then asks for the rest.
const PROOF_READ_BYTES: u64 = 16 << 20;
/// A longer proof waits in a file, since one bucket may be of any size, and its reader may be slow.
const PROOF_MEMORY_BYTES_MAX: usize = 1 << 20;
/// At full size, this is enough for 3,000 bases.
const SEARCH_READ_BYTES_MAX: u64 = 512 << 20;

pub async fn prove(
    State(api): State<Arc<NotaryApi>>,
    Downloading { job, reader }: Downloading,
    buckets: Result<Json<Vec<u32>>, JsonRejection>,
) -> Result<Response, Problem> {
    let Json(buckets) = buckets.map_err(invalid)?;
    if buckets.len() > PROOF_BUCKETS_MAX {
        return Err(invalid(format!("ask for at most {PROOF_BUCKETS_MAX} buckets at once")));
    }
    let slot = api.downloads.queue(reader).await?;
    let index = api.notary.result_index(job).await?;
    let notary = api.notary.clone();
    let writing = api.notary.compute(job, move || {
        let plan = index.graph.plan(&buckets, PROOF_READ_BYTES)?;
        let mut proof = tempfile::spooled_tempfile_in(PROOF_MEMORY_BYTES_MAX, &notary.scratch);
        let mut writer = BufWriter::new(&mut proof);
        index.write_proof(&notary, &plan, &mut writer)?;
        writer.rewind()?;
        drop(writer);
        Ok(proof)
    });
    let chunks = stream::try_unfold(writing.await?, |mut proof| {
        blocking(move || {
            let mut chunk = Vec::new();
            proof.by_ref().take(PROOF_MEMORY_BYTES_MAX as u64).read_to_end(&mut chunk)?;
            Ok((!chunk.is_empty()).then(|| (chunk.into(), proof)))
        })
    });
    Ok(super::download::respond(&api, slot, chunks))
}

pub async fn search(
    State(api): State<Arc<NotaryApi>>,
    Downloading { job, reader }: Downloading,
    search: Result<Json<SequenceSearch>, JsonRejection>,
) -> Result<Json<Vec<SequenceFound>>, Problem> {
    let Json(SequenceSearch { text, root }) = search.map_err(invalid)?;
    if text.len() > REQUEST_BYTES_MAX {
        return Err(too_much().into());
    }
    let _slot = api.downloads.queue(reader).await?;
    let index = api.notary.result_index(job).await?;
    let notary = api.notary.clone();
    let root = root.unwrap_or(index.graph.root());
    let found = api.notary.compute(job, move || find(&notary, &index, root, &text)).await?;
    let describe =
        |Coverage { name, kmers, solid, median_count }| SequenceFound::new(name, kmers, solid, median_count);
    Ok(Json(found.into_iter().map(describe).collect()))
}

fn find(notary: &Arc<Notary>, index: &ResultIndex, root: Hash, text: &str) -> Result<Vec<Coverage>, Error> {
    let pasted = Pasted::read(text, index.graph.params().k).map_err(Error::Invalid)?;
    if pasted.letters > SEARCH_LETTERS_MAX {
        return Err(too_much());
    }
    let fasta = InputFile::in_memory("the search", pasted.file.as_bytes());
    let runtime = Handle::current();
    let search = Search::new(index.graph.params(), 1, |lookup| {
        let _in_runtime = runtime.enter();
        while !lookup.unanswered().is_empty() {
            if index.graph.plan(lookup.unanswered(), u64::MAX)?.bytes() > SEARCH_READ_BYTES_MAX {
                return Err(too_much());
            }
            let plan = index.graph.plan(lookup.unanswered(), PROOF_READ_BYTES)?;
            let mut proof = Vec::new();
            index.write_proof(notary, &plan, &mut proof)?;
            lookup.check_proof(&proof[..], root)?;
        }
        Ok(())
    });
    Ok(search.coverage(&fasta)?.of(0).collect())
}

fn too_much() -> Error {
    Error::Invalid("that is too much to search for here; `assay result query` takes any amount".into())
}

impl From<assay_tidewater::Error> for Error {
    fn from(unreadable_text: assay_tidewater::Error) -> Self {
        Self::Invalid(unreadable_text.to_string())
    }
}
