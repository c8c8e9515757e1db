//! Whether a request is the one for which its idempotency key has made a job.
//!
//! The grid compares fingerprints, which also cover how a request was carried out: the order of files that are only counted, who
//! fetched them, and how a release cut them. Where those differ, it is still the same request if it has the job's parameters, and
//! each of its files is known to be one of the job's: by its checksum, by its server's version, or by the parts that it gives. Only the
//! parts count if an earlier release may have read the job's files. What cannot be told is taken to differ.

pub(crate) mod older_reader;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail};
use assay_api::{KeyUse, NewUpload, UploadRoom, signed_url::without_signature};
use assay_commitment::Hash;
use assay_dataflow::{JobId, Pipeline, ProgramRef};
use assay_program::{Catalog, InputSummary, Sha256};
use assay_tidewater::Params;
use indicatif::ProgressBar;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{
    Client, Error, InputSource, JobRequest, LocalFile, ReadOptions, measured_input::MeasuredInput,
    plan::UNKNOWN_SIZE, upload::Cutter,
};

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
    pub(crate) async fn known_key_use(&self, key: &str) -> Result<Option<KeyUse>, Error> {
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
        let Some(files) = earlier.files.as_ref().filter(|_| is_alike && !request.input.has_pipes()) else {
            return Ok(None);
        };
        if self.has_same_versions(request, &draft, &earlier).await? {
            return Ok(Some(earlier.id));
        }
        let sizes = BTreeSet::from_iter(files.iter().map(|file| Some(file.bytes)));
        // Checksums take as long as reading the files.
        if request.input.local_files().iter().any(|file| !file.is_streamed() && !sizes.contains(&file.bytes))
        {
            return Ok(None);
        }
        let Some(mut theirs): Option<Vec<_>> = files.iter().map(ContentId::of).collect() else {
            let InputSource::Files(files) = &request.input else { return Ok(None) };
            let is_same = gives_same_parts(request, files, &earlier, catalog).await.unwrap_or(false);
            return Ok(is_same.then_some(earlier.id));
        };
        let input = request.input.clone();
        let uploaded = tokio::task::spawn_blocking(move || content_ids(&input)).await??;
        let kept = request.datasets.iter().flat_map(|it| &it.files).map(ContentId::of);
        let Some(mut ours): Option<Vec<_>> = kept.chain(uploaded).collect() else { return Ok(None) };
        // Where each of the request's own files stands among the job's.
        let places = BTreeMap::from_iter(theirs.iter().zip(0..));
        let own = ours.iter().skip(request.datasets.iter().map(|it| it.files.len()).sum());
        let places = Vec::from_iter(own.map(|id| places.get(id).copied().filter(|_| counts_kmers(&draft))));
        if counts_kmers(&draft) {
            ours.sort();
            theirs.sort();
        }
        if ours != theirs {
            return Ok(None);
        }
        if !earlier.read_as_today {
            self.check_cuts_alike(request, &places, &earlier, catalog).await?;
        }
        Ok(Some(earlier.id))
    }

    /// Fails unless the input of `job`, which has the same request, is still kept. A deletion may be on its way, and only an opening
    /// that the ledger accepts overtakes that.
    pub(crate) async fn keep_again(&self, request: &JobRequest, job: JobId) -> anyhow::Result<()> {
        let opening = NewUpload {
            key: request.key.clone(),
            fingerprint: Hash::of_value("assay repeat", &job),
            draft: request.plan.draft(UNKNOWN_SIZE, self.fleet().await?),
            expected_bytes: 1,
            sources: 0,
            room: UploadRoom { keep_input: true, repeats_job: Some(job), ..Default::default() },
        };
        match self.open_upload(&opening).await {
            Ok(found) if found.id == job => Ok(()),
            Ok(opened) => {
                // If this fails, the upload expires by itself.
                _ = self.abandon_upload(opened.id).await;
                bail!("job {job} has been deleted meanwhile. Run this command again")
            }
            Err(refusal @ Error::Refused(_)) => Err(refusal).context(CannotKeepAgain(job)),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the request's URLs stand for the very files that today's reader has read for the `earlier` job.
    async fn has_same_versions(
        &self,
        request: &JobRequest,
        draft: &Pipeline,
        earlier: &KeyUse,
    ) -> Result<bool, Error> {
        let theirs = earlier.input_version.filter(|_| earlier.read_as_today);
        let (InputSource::Bucket(urls), Some(theirs)) = (&request.input, theirs) else { return Ok(false) };
        let measured = MeasuredInput::Urls(urls, self.measure(urls).await?);
        Ok(input_version(request, draft, &measured) == Some(theirs))
    }
}

/// What stands for the contents of a request's URLs and datasets. `None` if it has no URLs, or if a server gives no version.
pub(crate) fn input_version(request: &JobRequest, draft: &Pipeline, input: &MeasuredInput) -> Option<Hash> {
    let MeasuredInput::Urls(_, found) = input else { return None };
    if found.files.iter().any(|file| !file.version.is_known()) {
        return None;
    }
    let mut files =
        Vec::from_iter(found.files.iter().map(|file| {
            (without_signature(&file.url), file.bytes, &file.version.tag, &file.version.modified)
        }));
    let mut datasets = Vec::from_iter(request.datasets.iter().map(|it| it.dataset.id));
    if counts_kmers(draft) {
        files.sort();
        datasets.sort();
    }
    Some(Hash::of_value("assay input version", &(datasets, files)))
}

/// Whether the request's `files` give the parts of the `earlier` job, which either declared the request's size or none.
async fn gives_same_parts(
    request: &JobRequest,
    files: &[LocalFile],
    earlier: &KeyUse,
    catalog: &dyn Catalog,
) -> anyhow::Result<bool> {
    let (draft, input) = (&earlier.draft, MeasuredInput::Files(files));
    let program = catalog.load(draft, request.plan.attachments())?;
    let mut cuttings = vec![request.cutting(draft, &input), request.undeclared_cutting(draft, &input)];
    cuttings.dedup_by_key(|cutting| cutting.part_bytes);
    let options = ReadOptions { checksums: false, ..request.options };
    for cutting in cuttings {
        let cutter = Cutter::start(program.clone(), files, cutting, options, &ProgressBar::hidden());
        if Some(request.root_of(cutter).await?) == earlier.submitted_input {
            return Ok(true);
        }
    }
    Ok(false)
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
