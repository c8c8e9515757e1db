//! From files to a job: open an upload, send its parts to notaries, submit their storage acknowledgements.

use assay_commitment::{Hash, NodeId, PieceRef, Signed};
use assay_dataflow::{ContentSum, DatasetName, JobId, Pipeline};
use assay_program::{Fingerprint, InputSummary, ProgramFile};
use assay_protocol::StorageAck;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Cause, Problem};

/// In the message of a 503 to a submission or a finished source, if the same request will get further later.
pub const STILL_CONFIRMING: &str = "the notaries are still confirming that the input is stored";

/// A request to open an upload, which is the first step of submitting a job.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewUpload {
    /// An idempotency key: the same key names the same upload, and later the same job.
    pub key: String,
    /// Any hash of the request. The same key with another fingerprint, or another program, is refused.
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    /// The pipeline as planned so far. Its program is final, and its first sealed stage can only be narrowed to a
    /// divisor of its width. The rest may change at submission.
    #[schema(value_type = Object)]
    pub draft: Pipeline,
    /// The least that the upload will store, if that is known. It is refused at once if this does not fit in the quota.
    #[serde(default)]
    pub expected_bytes: u64,
    /// How many machines will each send an [`UploadedSource`]. With 0, one [`Submission`] names all the parts.
    #[serde(default)]
    pub sources: u32,
    /// What it asks of the store.
    #[serde(flatten)]
    pub room: UploadRoom,
}

/// What an upload asks of the store. If running jobs have the room, the reply is 507, and the client should ask again. If there
/// would be none even after them, it is 409.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct UploadRoom {
    /// The datasets that the job reads, besides what is uploaded.
    #[schema(value_type = Vec<String>)]
    pub datasets: Vec<DatasetName>,
    /// The datasets that are read back and uploaded again. They do not expire until a period after the job's end.
    #[schema(value_type = Vec<String>)]
    pub copied_datasets: Vec<DatasetName>,
    /// Any hash that changes whenever the input does. It is kept with the key, and shown in its [`KeyUse`].
    #[schema(value_type = Option<String>)]
    pub input_version: Option<Hash>,
    /// Whether the input is to stay as a dataset when the job ends.
    pub keep_input: bool,
    /// The job that the key has made, if the caller has found that this request is the same. If that job has kept its input, the
    /// fingerprints are not compared.
    #[schema(value_type = Option<String>)]
    pub repeats_job: Option<JobId>,
    /// About how much will be uploaded. That much is granted at once, and any more part by part.
    pub input_bytes: u64,
    /// The room to claim for the result. By default, the grid estimates it.
    pub result_bytes: Option<u64>,
    /// The submitter's word that no release before 0.6.0 has misread these datasets. Without it, one that may have been is refused.
    pub assume_sound: bool,
    /// The submitter's word that the job's samples have the names and files of its one dataset's, so their other fields may differ.
    pub has_kept_samples: bool,
    /// Whether some of the input comes through a pipe, which is whole only by the submitter's word. The receipt will say so.
    pub trusted_pipe: bool,
}

impl NewUpload {
    /// The most sources of one upload. Eight busy cores fill 10 Gbit/s, so a few are usually enough.
    pub const SOURCES_MAX: u32 = 1024;
}

/// An open upload. It is not a job yet: it has no status, and no list of jobs shows it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// The id that the job will have.
    #[schema(value_type = String)]
    pub id: JobId,
    /// The first draft opened under this key, so that a resumed upload is cut as before.
    #[schema(value_type = Object)]
    pub draft: Pipeline,
    /// If the key already made a job: the root of the table of its input parts.
    #[schema(value_type = Option<String>)]
    pub submitted_input: Option<Hash>,
    /// The work that has begun on it, if any.
    #[serde(default)]
    pub early: Option<EarlyWork>,
    /// For an upload with sources: the [`UploadRoom::input_bytes`] that it was opened with.
    #[serde(default)]
    pub input_bytes: u64,
    /// Whether the grid has format 8, and so compares the [contents](crate::notary::WITH_CONTENTS) of the parts with what the client has
    /// read. Only then may a client reorder or compress records.
    #[serde(default)]
    pub checks_contents: bool,
    /// Where to send the parts, and the capability to show there.
    pub admission: Admission,
}

/// The upload or job that an idempotency key has made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyUse {
    /// Its id.
    #[schema(value_type = String)]
    pub id: JobId,
    /// The first draft opened under the key.
    #[schema(value_type = Object)]
    pub draft: Pipeline,
    /// All the files that the job reads. It is null for an open upload, and once a failed job has lost its list.
    #[schema(value_type = Option<Vec<Object>>)]
    pub files: Option<Vec<InputSummary>>,
    /// Whether the grid knows that no release before 0.6.0 read any of them, or has a submitter's word that they are sound.
    #[serde(default)]
    pub read_as_today: bool,
    /// The `input_version` with which the upload was opened, if the grid has noted one.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub input_version: Option<Hash>,
    /// The root of the job's parts. It is null for an open upload.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub submitted_input: Option<Hash>,
    /// The sum of the fingerprints of the files that were uploaded for the job, if the grid has them.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub uploaded_records: Option<Fingerprint>,
}

/// Refuses stored `input` that release 0.5.0 or earlier may have read, unless it `is_stated` to be sound, and the grid's `format` can
/// record that. A client checks it too, since a coordinator of 0.8.0 does not.
pub fn check_stated_sound(input: &str, is_stated: bool, format: u32) -> Result<(), Problem> {
    let why = match (is_stated, format) {
        (true, 8..) => return Ok(()),
        (true, _) => "a receipt cannot record --assume-sound until the grid's operator has upgraded to 0.9.0 and run `assay cluster activate`".into(),
        (false, _) => format!(
            "{input} may have been read by release 0.5.0 or earlier. If so, and if it was FASTA with comment lines, or Phred+64 under \
             --min-quality, the result would be wrong. Submit its files again. Or, if you know it to be sound, give --assume-sound, \
             which the receipt will record"
        ),
    };
    Err(Cause::Invalid.because(why))
}

/// Refuses a trusted pipe unless the grid's `format` can record it. A client checks it too, since a coordinator of 0.9.0 does not.
pub fn check_can_trust_pipe(format: u32) -> Result<(), Problem> {
    let why = "a receipt cannot record --trust-pipe until the grid's operator has upgraded to 0.10.0 and run `assay cluster activate`. \
               Read it with --from-command";
    if format < 9 { Err(Cause::Invalid.because(why)) } else { Ok(()) }
}

impl KeyUse {
    /// The refusal of a key whose job is not known to have been [read as today](Self::read_as_today).
    pub fn may_be_misread(job: JobId) -> Problem {
        Cause::Conflict.because(format!(
            "this key already made job {job}, whose files an earlier release may have misread. If you know its result to be right, use \
             `assay job wait {job}`. To run it again, choose another key, or delete that job"
        ))
    }
}

/// A request to have mappers begin on saved parts of an open upload. It may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Extension {
    /// A pipeline with no parts, whose number of mappers is only a ceiling. Only an upload's first counts. The job that
    /// is submitted must have as many reducers, and gets as many mappers as its parts have filled.
    #[schema(value_type = Object)]
    pub pipeline: Pipeline,
    /// A notary's storage acknowledgement for each part. If one of them is not submitted in the end, the work begins again.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<Signed<StorageAck>>,
    /// About how much each of the next mappers should read, unpacked.
    pub split_bytes: u64,
    /// A guess of the unpacked size of all the upload's parts.
    pub expected_bytes: u64,
}

/// The work on an upload that is still open.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EarlyWork {
    /// The pipeline of the upload's first [`Extension`].
    #[schema(value_type = Object)]
    pub pipeline: Pipeline,
    /// How many mappers have been given parts.
    pub mappers: u32,
    /// How many of them have run.
    pub mapped: u32,
}

/// Where the notaries are, and a short-lived capability that they accept for one job.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Admission {
    /// The base URLs of the notaries.
    pub notaries: Vec<String>,
    /// Their ids, in the same order, from which a client can tell which of them will hold a part.
    #[schema(value_type = Vec<String>)]
    pub notary_ids: Vec<NodeId>,
    /// The client capability, to send to a notary as `Authorization: Bearer`.
    #[serde(rename = "pass")]
    pub capability: String,
}

/// A request to turn a finished upload into a job.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The upload's id, which becomes the job's.
    #[schema(value_type = String)]
    pub id: JobId,
    /// The final pipeline.
    #[schema(value_type = Object)]
    pub pipeline: Pipeline,
    /// A notary's storage acknowledgement for each input part, in order.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<Signed<StorageAck>>,
    /// The sum over the records that the client has parsed. If it is given, the contents of `parts` must add up to it. Compressed
    /// parts need it.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub content_sum: Option<ContentSum>,
    /// For a job that reads datasets: their parts and the uploaded ones, in the order in which it reads them. If this is empty,
    /// theirs come first.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub order: Vec<PieceRef>,
    /// A notary's storage acknowledgement for each of the program's attachments, in order.
    #[schema(value_type = Vec<Object>)]
    pub attachments: Vec<Signed<StorageAck>>,
    /// The files that the parts were cut from, for the receipt.
    #[schema(value_type = Vec<Object>)]
    pub inputs: Vec<InputSummary>,
    /// The files that the attachments were read from, for the receipt.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub program_files: Vec<ProgramFile>,
    /// What to call the job. Everybody with a token sees it, and so do the volunteers who work on the job.
    #[serde(default)]
    pub name: Option<String>,
}

impl Submission {
    /// The longest name of a job.
    pub const NAME_BYTES_MAX: usize = 100;
    /// A job's list of files stays in the ledger as long as its result: this is room for 100,000 ordinary paths.
    const FILE_LIST_BYTES_MAX: usize = 12 << 20;
    /// No path is longer. A job's status keeps the name of its first file, also when its data is gone.
    const FILE_NAME_BYTES_MAX: usize = 4096;
    /// What a file takes there besides its name: two numbers and a checksum.
    const FILE_BYTES: usize = 48;

    /// Refuses a list of files that is too long for one job. Clients and notaries ask before they read any.
    pub fn check_file_names(names: impl Iterator<Item: AsRef<str>>) -> Result<(), Problem> {
        Self::check_file_list(Self::file_list(names)?)
    }

    /// The size of a list of files with these names. A name that no file could have is refused.
    pub fn file_list(names: impl Iterator<Item: AsRef<str>>) -> Result<FileList, Problem> {
        let lengths: Vec<_> = names.map(|name| name.as_ref().len()).collect();
        if lengths.iter().any(|&length| length > Self::FILE_NAME_BYTES_MAX) {
            let most = Self::FILE_NAME_BYTES_MAX;
            return Err(Cause::Invalid.because(format!("a file's name has over {most} bytes; shorten it")));
        }
        Ok(FileList { files: lengths.len() as u64, name_bytes: lengths.iter().sum::<usize>() as u64 })
    }

    /// Refuses a list of files that is too long for one job.
    pub fn check_file_list(FileList { files, name_bytes }: FileList) -> Result<(), Problem> {
        if files.saturating_mul(Self::FILE_BYTES as u64).saturating_add(name_bytes)
            > Self::FILE_LIST_BYTES_MAX as u64
        {
            return Err(Cause::Invalid
                .because("the job names too many files; join some of them, or shorten their paths"));
        }
        Ok(())
    }
}

/// The size of a list of files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileList {
    /// How many files it has.
    pub files: u64,
    /// The length of all their names.
    pub name_bytes: u64,
}

/// What a source is about to upload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct AnnouncedSource {
    /// Which source, from 0.
    pub index: u32,
    /// Its files.
    pub list: FileList,
    /// As in [`UploadRoom::trusted_pipe`].
    #[serde(default)]
    pub trusted_pipe: bool,
}

/// How a client has chosen to group its reads. The grid only keeps this for it, until the upload closes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Grouping {
    /// The places of plain parts, each with the number of the window in which its reads are grouped, or 0 if it is sent as it is.
    #[schema(value_type = Vec<Vec<Object>>)]
    pub choices: Vec<(assay_program::PartPlace, u32)>,
}

/// An open upload, and how far its sources have come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UploadSources {
    /// The upload.
    pub upload: Upload,
    /// For each source, its parts if it has finished, and otherwise null.
    pub sources: Vec<Option<SourceParts>>,
    /// Whether the grid knows that no release before 0.6.0 read any of them. Those read some files otherwise.
    #[serde(default)]
    pub read_as_today: bool,
}

/// The parts of a source that has finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceParts {
    /// Their hashes and lengths.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<PieceRef>,
}

/// A report that one source has uploaded all of its files.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UploadedSource {
    /// Which source, from 0.
    pub index: u32,
    /// A notary's storage acknowledgement for each of its parts.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<Signed<StorageAck>>,
    /// As in [`Submission::content_sum`].
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub content_sum: Option<ContentSum>,
    /// The files that they were cut from, for the receipt.
    #[schema(value_type = Vec<Object>)]
    pub inputs: Vec<InputSummary>,
    /// Whether it may have a file that another source has too.
    #[serde(default)]
    pub allow_repeats: bool,
}

/// A request to turn an upload whose sources have all finished into a job.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Closing {
    /// The final pipeline.
    #[schema(value_type = Object)]
    pub pipeline: Pipeline,
    /// A notary's storage acknowledgement for exactly the parts of all the sources, in order. A source may have finished days
    /// ago, so a client should ask for these afresh.
    #[schema(value_type = Vec<Object>)]
    pub parts: Vec<Signed<StorageAck>>,
    /// As in [`Submission::name`].
    #[serde(default)]
    pub name: Option<String>,
    /// Whether two sources may have the same file.
    #[serde(default)]
    pub allow_repeats: bool,
    /// As in [`UploadRoom::assume_sound`], for the sources.
    #[serde(default)]
    pub assume_sound: bool,
}

/// The reply to a submission. The job and its input now outlive the client, and any minority of the grid's own
/// machines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Acknowledged {
    /// The job's id.
    #[schema(value_type = String)]
    pub id: JobId,
}
