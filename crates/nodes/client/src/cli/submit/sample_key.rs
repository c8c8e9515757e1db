//! Submitting one sample of a sheet.
//!
//! Its job's idempotency key follows from the sample. So running the command again, also with a longer sheet, finds the
//! jobs that were made, and makes only the others. The key does not have the order of a sample's rows, and outside a study it does not
//! have the folders of its files either.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use assay_api::{Cause, KeyUse, StudyId, signed_url::without_signature};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::key_in_study;
use assay_tidewater::Params;

use super::{Identity, Session, Submit, samples::RESUME};
use crate::{
    Client, Error, JobPlanner, TidewaterPlanner,
    cli::pipeline::SheetArgs,
    input::{StatedChecksums, names::is_dataset},
    keys::OtherInput,
    submit::{is_conflict, is_malformed},
};

/// How the grid's refusal of a key begins. The user of a sheet has chosen no key, so it would mislead.
const KEY_REUSED: &str = "this key was used for other input or parameters";

/// The job that a sample is to have.
pub(super) struct SampleRequest {
    pub name: String,
    pub files: Vec<PathBuf>,
    pub stated: StatedChecksums,
    pub keep_input: bool,
    /// Whether all its files are on this machine's disks, so that they can be read twice.
    pub has_contents: bool,
    /// Whether it is submitted beside others, and so has no progress bar.
    pub is_small: bool,
    pub in_study: Option<InStudy>,
}

/// A study tells a sample's jobs apart, so it may have several. Where a key has made one that is of no use, the next is tried.
pub(super) struct InStudy {
    /// The first key. It has all the options, and each file's address, size and version.
    pub key: Hash,
    /// Whether a job that a key has made can be shown to have the same reads.
    pub can_be_compared: bool,
    /// The sample's job, if that has no result to give.
    pub spent: Option<JobId>,
}

impl SampleRequest {
    pub fn new(name: String, files: Vec<PathBuf>, stated: StatedChecksums, keep_input: bool) -> Self {
        Self { name, files, stated, keep_input, has_contents: false, is_small: false, in_study: None }
    }

    fn identity(&self, key: String, keep_input: bool) -> Identity {
        let (name, stated) = (Some(self.name.clone()), self.stated.clone());
        Identity { key, name, resume: RESUME.into(), stated, keep_input, is_quiet: self.is_small }
    }

    /// Whether a dataset is among its files.
    pub fn reads_kept(&self) -> bool {
        self.files.iter().any(|name| is_dataset(name))
    }

    /// Whether it reads only a dataset, and so has nothing to upload or keep.
    fn is_all_kept(&self) -> bool {
        self.files.iter().all(|name| is_dataset(name))
    }
}

impl Submit {
    /// Returns the job of a sample of a study, and whether its key had made that earlier. It reads the files in the order given.
    pub(super) async fn count_in_study(
        &self,
        session: &Session<'_>,
        sample: &SampleRequest,
        (study, InStudy { key, can_be_compared, spent }): (StudyId, &InStudy),
    ) -> anyhow::Result<(JobId, bool)> {
        let (client, planner, mut key) = (&session.client, self.kmer_planner()?, *key);
        let (keep_input, no_sheet) = (sample.keep_input && !sample.is_all_kept(), SheetArgs::default());
        loop {
            let identity = sample.identity(key_in_study(study, key), keep_input);
            let mut useless = None;
            if let Some(job) = client.key_use(&identity.key).await?.filter(|it| it.submitted_input.is_some())
            {
                let status = client.status(job.id).await?;
                let is_whole = status.failure.is_none()
                    && Some(job.id) != *spent
                    && !(keep_input && (status.dataset_deleted || status.activity.dataset_lost));
                useless = (!is_whole || !can_be_compared).then_some(job.id);
            }
            let useless = match useless {
                Some(job) => job,
                None => {
                    match Box::pin(self.upload(session, planner, &no_sheet, &sample.files, identity)).await {
                        Err(refusal) => match refusal.downcast_ref() {
                            Some(OtherInput { job, .. }) if *can_be_compared => *job,
                            _ => return Err(refusal),
                        },
                        found => return found,
                    }
                }
            };
            key = Hash::of_value("assay sample after a job", &(key, useless));
        }
    }

    /// Likewise for a sample that is in no study, and so has only one job.
    pub(super) async fn count_sample(
        &self,
        session: &Session<'_>,
        sample: &SampleRequest,
    ) -> anyhow::Result<(JobId, bool)> {
        let (client, planner) = (&session.client, self.kmer_planner()?);
        let [by_names, by_paths] = self.keys_of(sample)?;
        let mut key =
            if client.key_use(&by_paths.to_string()).await?.is_some() { by_paths } else { by_names };
        let mut files = sample.files.clone();
        sort(&mut files);
        loop {
            let job = client.key_use(&key.to_string()).await?.filter(|it| it.submitted_input.is_some());
            let (mut params, mut keep_input) = (planner.params, sample.keep_input);
            if let Some(job) = job {
                let (id, status) = (job.id, client.status(job.id).await?);
                let was_kept = status.dataset.is_some();
                anyhow::ensure!(
                    was_kept || !keep_input,
                    "it was submitted before without --keep-input, as job {id}. To keep its reads, run `assay job delete {id}` and \
                     then this command, or make a study with --name"
                );
                // A job that fails for want of room keeps its input unasked.
                keep_input |= was_kept && status.failure.is_none();
                params = Params::from_json(&job.draft.program.params)?;
            }
            let identity = sample.identity(key.to_string(), keep_input);
            let (plan, no_sheet) = (TidewaterPlanner { params, ..planner }, SheetArgs::default());
            let refusal = match Box::pin(self.upload(session, plan, &no_sheet, &files, identity)).await {
                Err(refusal) => refusal,
                found => return found,
            };
            // The job's own files could be read without the encoding that is stated now.
            let has_other_reads =
                refusal.is::<OtherInput>() || is_malformed(&refusal) && params != planner.params;
            if has_other_reads && sample.has_contents && key == by_names {
                eprintln!(
                    "warning: a job called {} has other reads, so this is a second of that name.",
                    sample.name
                );
                key = by_paths;
            } else if (has_other_reads || is_conflict(&refusal))
                && let Some(KeyUse { id, .. }) = client.key_use(&key.to_string()).await?
            {
                return Err(key_in_use(client, id, refusal).await?);
            } else {
                return Err(refusal);
            }
        }
    }

    /// Whether one of the sample's keys has made a job.
    pub(super) async fn has_job(&self, client: &Client, sample: &SampleRequest) -> anyhow::Result<bool> {
        for key in self.keys_of(sample)? {
            if client.key_use(&key.to_string()).await?.is_some_and(|it| it.submitted_input.is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A sample's key has its files' names and sizes. If other local files have taken that, a second has their whole paths.
    fn keys_of(&self, SampleRequest { name, files, .. }: &SampleRequest) -> anyhow::Result<[Hash; 2]> {
        let (planner, mut files) = (self.kmer_planner()?, files.clone());
        // A job that was not told the encoding of its qualities has read Phred+33, so saying that makes no other job.
        let quality_offset = planner.params.quality_offset.filter(|&offset| offset != 33);
        let params = Params { quality_offset, ..planner.params };
        sort(&mut files);
        let names = Vec::from_iter(files.iter().map(|file| describe_without_folder(file)));
        let paths = Vec::from_iter(files.iter().map(|file| describe(file)));
        Ok([
            Hash::of_value("assay sample in any folder", &(&self.key, name, names, params)),
            Hash::of_value("assay sample", &(&self.key, name, paths, params, planner.choices())),
        ])
    }
}

/// What to say of a sample whose key has made `id`, when the grid cannot tell that this is the same request.
async fn key_in_use(client: &Client, id: JobId, refusal: anyhow::Error) -> Result<anyhow::Error, Error> {
    let refusal = match refusal.is::<OtherInput>() || format!("{refusal:#}").contains(KEY_REUSED) {
        true => anyhow!("{id} has other options or other files than this command gives"),
        false => refusal,
    };
    match client.status(id).await {
        Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => Ok(refusal.context(format!(
            "it has an unfinished upload, and no job. To begin anew, run `assay job delete {id}` and then this command. It cannot be \
             resumed"
        ))),
        status => status.map(|_| anyhow!("it was submitted before: {refusal:#}\nTo count it anew, run `assay job delete {id}` and then this command")),
    }
}

fn sort(files: &mut [PathBuf]) {
    files.sort_by_cached_key(|file| (describe_without_folder(file), describe(file)));
}

/// A file's name and size. They are the same from any working folder, and with any fresh signature on a URL.
fn describe(file: &Path) -> (String, Option<u64>) {
    let path = file.canonicalize().unwrap_or_else(|_| file.into());
    (without_signature(&path.to_string_lossy()), path.metadata().ok().map(|found| found.len()))
}

fn describe_without_folder(file: &Path) -> (String, Option<u64>) {
    match (file.file_name(), file.metadata()) {
        (Some(name), Ok(found)) if found.is_file() => (name.to_string_lossy().into(), Some(found.len())),
        _ => describe(file),
    }
}
