//! Whether a request is the one for which its idempotency key has made a job.
//!
//! The grid compares fingerprints, which also cover how a request was carried out: the order of files that are only counted, who
//! fetched them, and how a release cut them. Where those differ, it is still the same request if it has the job's parameters, and
//! each of its files is known to be one of the job's. What cannot be told is taken to differ.

pub(crate) mod older_reader;

use std::collections::BTreeSet;

use assay_api::KeyUse;
use assay_dataflow::{JobId, Pipeline, ProgramRef};
use assay_program::{Catalog, InputSummary, Sha256};
use assay_tidewater::Params;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{Client, Error, InputSource, JobRequest, plan::UNKNOWN_SIZE};

/// Added to the refusal of a request to keep an input, if its key's job has the same parameters and files.
#[derive(Debug, thiserror::Error)]
#[error("job {0} has these files already, and --keep-input cannot be granted under its key")]
pub(crate) struct CannotKeepAgain(pub JobId);

/// What stands for a file's contents.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ContentId {
    /// The name of a result's file, which never changes.
    InResult(String),
    Checksum(Sha256),
}

impl ContentId {
    fn in_result(name: &str) -> Option<Self> {
        JobId::of_result_file(name).map(|_| Self::InResult(name.into()))
    }

    fn of(file: &InputSummary) -> Option<Self> {
        Self::in_result(&file.name).or(file.sha256.map(Self::Checksum))
    }
}

impl Client {
    /// What the caller's key has made. A coordinator of release 0.5.0 refuses the question.
    pub(crate) async fn key_use(&self, key: &str) -> Result<Option<KeyUse>, Error> {
        self.get(&format!("/v1/uploads?key={}", utf8_percent_encode(key, NON_ALPHANUMERIC))).await
    }

    /// Likewise, but `None` also if the coordinator cannot say.
    async fn known_key_use(&self, key: &str) -> Result<Option<KeyUse>, Error> {
        match self.key_use(key).await {
            Err(Error::Refused(_)) => Ok(None),
            found => found,
        }
    }

    /// The job that the request's key has made, if it has the same parameters and files.
    pub(crate) async fn job_of_same_request(
        &self,
        request: &JobRequest,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<Option<JobId>> {
        let Some(earlier) = self.known_key_use(&request.key).await? else { return Ok(None) };
        let draft = request.plan.draft(UNKNOWN_SIZE, self.fleet().await?);
        let is_alike = computes_the_same(&draft, &earlier.draft);
        let Some(files) = earlier.files.filter(|_| is_alike && !request.input.has_pipes()) else {
            return Ok(None);
        };
        let Some(mut theirs): Option<Vec<_>> = files.iter().map(ContentId::of).collect() else {
            return Ok(None);
        };
        let sizes = BTreeSet::from_iter(files.iter().map(|file| Some(file.bytes)));
        // Checksums take as long as reading the files.
        if request.input.local_files().iter().any(|file| !file.is_streamed() && !sizes.contains(&file.bytes))
        {
            return Ok(None);
        }
        let input = request.input.clone();
        let uploaded = tokio::task::spawn_blocking(move || content_ids(&input)).await??;
        let kept = request.datasets.iter().flat_map(|it| &it.files).map(ContentId::of);
        let Some(mut ours): Option<Vec<_>> = kept.chain(uploaded).collect() else { return Ok(None) };
        if counts_kmers(&draft) {
            ours.sort();
            theirs.sort();
        }
        if ours != theirs {
            return Ok(None);
        }
        if !earlier.read_as_today {
            self.check_every_release_reads_alike(request, &draft, catalog, earlier.id).await?;
        }
        Ok(Some(earlier.id))
    }
}

/// A job that was not told the encoding of its qualities has read Phred+33, so saying that makes no other job.
pub(crate) fn without_default_offset(params: Params) -> Params {
    Params { quality_offset: params.quality_offset.filter(|&offset| offset != 33), ..params }
}

/// Such a job's result depends neither on its numbers of tasks nor on the order of its files.
fn counts_kmers(draft: &Pipeline) -> bool {
    draft.program.name == assay_tidewater::NAME
}

fn computes_the_same(ours: &Pipeline, theirs: &Pipeline) -> bool {
    if counts_kmers(ours) && counts_kmers(theirs) {
        let [ours, theirs] = [ours, theirs]
            .map(|draft| Params::from_json(&draft.program.params).ok().map(without_default_offset));
        return ours.is_some() && ours == theirs;
    }
    let is_proven_alike =
        ours.stages == theirs.stages && ours.risk.hostile_share == theirs.risk.hostile_share;
    is_proven_alike
        && theirs.program == ProgramRef { version: theirs.program.version, ..ours.program.clone() }
}

/// One for each file. What a URL holds is not known here.
fn content_ids(input: &InputSource) -> anyhow::Result<Vec<Option<ContentId>>> {
    if let InputSource::Bucket(urls) = input {
        return Ok(urls.iter().map(|url| ContentId::in_result(url)).collect());
    }
    let mut ids = Vec::new();
    for file in input.local_files() {
        match file.dataset() {
            Some(dataset) => ids.extend(dataset.files.iter().map(ContentId::of)),
            None if file.is_streamed() => ids.push(ContentId::in_result(&file.input_file().name)),
            None => ids.push(Some(ContentId::Checksum(file.input_file().sha256()?))),
        }
    }
    Ok(ids)
}
