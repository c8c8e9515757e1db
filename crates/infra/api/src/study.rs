//! Studies: named lists of samples, and the manifest in which the grid signs one version of such a list.
//!
//! A manifest is made as a receipt is: from facts that the ledger has frozen, and in one canonical encoding. Its types and its sentences
//! can never change.

use std::{collections::BTreeMap, fmt::Write, path::PathBuf};

use assay_commitment::{Hash, NodeId, SecretKey, Statement};
use assay_dataflow::{DatasetName, JobId};
use assay_program::InputSummary;
use assay_protocol::KeyChain;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    BadReceipt, SampleRow,
    receipt::{GridSignature, canonical, decode_canonical},
};

/// A study's address: 16 hexadecimal digits, like a job's id.
pub type StudyId = JobId;

/// The name of the manifest in the folder of a fetched study.
pub const STUDY_FILE: &str = "study.json";
/// The folder beside it that has a folder for each sample.
pub const SAMPLES_FOLDER: &str = "samples";
/// What common file systems allow a name.
const FOLDER_BYTES_MAX: usize = 255;

/// What the grid signs about one version of a study.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StudyManifest {
    /// [`StudyManifest::FORMAT`].
    pub format: u64,
    /// The study's id.
    #[schema(value_type = String)]
    pub id: StudyId,
    /// Its name.
    pub name: String,
    /// The version, from 1.
    pub version: u32,
    /// The parameters that every sample was counted with, as JSON.
    pub params: String,
    /// The samples that have a result, in the order in which they were added.
    pub samples: Vec<StudySample>,
    /// The others.
    pub lacking: Vec<LackingSample>,
}

impl StudyManifest {
    /// The only format so far.
    pub const FORMAT: u64 = 1;

    /// What to cite. A restore can give a version's number to other contents, and a rotation changes its signature.
    pub fn checksum(&self) -> Hash {
        Hash::of_value("assay study checksum", self)
    }
}

impl Statement for StudyManifest {
    const DOMAIN: &'static str = "assay study 1";
}

/// A sample that has a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StudySample {
    /// Its name in the sheet.
    pub name: String,
    /// Its own version, from 1. A further lane raises it.
    pub version: u32,
    /// The sheet's other columns, as the submitter gave them.
    pub fields: BTreeMap<String, String>,
    /// The job that counted it.
    #[schema(value_type = String)]
    pub job: JobId,
    /// The checksum of that job's result.
    #[schema(value_type = String)]
    pub root: Hash,
}

impl StudySample {
    /// Where its result is, within a fetched study. Whatever could lead out of the folder, or is refused by Windows, is written as in a URL.
    /// A name that is then too long is cut, and ends in `%%` and a hash, as no other does.
    pub fn folder(&self) -> PathBuf {
        let mut name = String::new();
        for (at, letter) in self.name.char_indices() {
            let is_at_an_end = at == 0 || at + letter.len_utf8() == self.name.len();
            if letter.is_control()
                || r#"/\:*?"<>|%"#.contains(letter)
                || is_at_an_end && ". ".contains(letter)
            {
                write!(name, "%{:02X}", u32::from(letter)).expect("a string takes any text");
            } else {
                name.push(letter);
            }
        }
        if name.len() > FOLDER_BYTES_MAX {
            let end = format!("%%{:.32}", Hash::of_value("assay sample folder", &self.name));
            name.replace_range(name.floor_char_boundary(FOLDER_BYTES_MAX - end.len()).., &end);
        }
        [SAMPLES_FOLDER, &name].iter().collect()
    }
}

/// A sample that a version of a study should have, and has no result for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LackingSample {
    /// Its name in the sheet.
    pub name: String,
    /// The sheet's other columns.
    pub fields: BTreeMap<String, String>,
    /// One of this type's constants. The study's status says more.
    pub reason: String,
}

impl LackingSample {
    /// It has no job.
    pub const UNSUBMITTED: &str = "its files could not be submitted";
    /// Its job failed, or was cancelled.
    pub const FAILED: &str = "its job failed";
    /// Its job's result is gone.
    pub const DELETED: &str = "its result was deleted";
}

/// A manifest with the grid's signature: the contents of `study.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignedStudy {
    /// What is signed.
    #[serde(flatten)]
    pub manifest: StudyManifest,
    /// The grid's signature.
    #[serde(flatten)]
    pub by: GridSignature,
}

impl SignedStudy {
    /// Signs with the grid's key, which `key_changes` has or leads to.
    pub fn sign(manifest: StudyManifest, grid: &SecretKey, key_changes: &KeyChain) -> Self {
        let by = GridSignature {
            key_changes: key_changes.up_to(grid.id()),
            ..GridSignature::of(manifest.clone(), grid)
        };
        Self { manifest, by }
    }

    /// As [`SignedReceipt::verify`](crate::SignedReceipt::verify).
    pub fn verify(&self, pinned: Option<NodeId>) -> Result<(), BadReceipt> {
        self.by.verify(self.manifest.clone(), pinned).map(drop)
    }

    /// The contents of `study.json`.
    pub fn encode(&self) -> Vec<u8> {
        canonical(self)
    }

    /// Accepts exactly what [`Self::encode`] writes, genuinely signed.
    pub fn decode(bytes: &[u8], pinned: Option<NodeId>) -> Result<Self, BadReceipt> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u64,
        }
        let signed: Self = match serde_json::from_slice::<Versioned>(bytes)?.format {
            StudyManifest::FORMAT => decode_canonical(bytes)?,
            other => return Err(BadReceipt::LaterFormat(other)),
        };
        signed.verify(pinned).map(|()| signed)
    }
}

/// The parameters that a study's samples share, from those of one job. How a file spells its qualities changes no count.
pub fn study_params(of_job: &str) -> String {
    let mut params: BTreeMap<String, serde_json::Value> = serde_json::from_str(of_job).unwrap_or_default();
    params.remove("quality_offset");
    if let Some(quality) = params.remove("min_quality_in_phred_64") {
        params.insert("min_quality".into(), quality);
    }
    serde_json::to_string(&params).expect("it was JSON")
}

/// One version of a study, without its samples.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StudySummary {
    /// Its id.
    #[schema(value_type = String)]
    pub id: StudyId,
    /// Its name.
    pub name: String,
    /// The name of the token that made it.
    pub owner: String,
    /// The version: the newest, unless another was asked for. It is 0 until the first sheet has been uploaded.
    pub version: u32,
    /// The parameters that every sample is counted with, as JSON.
    pub params: String,
    /// When it was made, in Unix time.
    pub created_at: u64,
    /// How many samples have a result.
    pub counted: u32,
    /// How many have a job that has not ended. The version is signed once there are none.
    pub counting: u32,
    /// How many have neither.
    pub lacking: u32,
    /// Its public page, if it has one.
    pub publication: Option<StudyPage>,
}

/// One version of a study, with its samples.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StudyStatus {
    /// All but the samples.
    #[serde(flatten)]
    pub summary: StudySummary,
    /// In the order in which they were added.
    pub samples: Vec<SampleStatus>,
    /// The inputs that were uploaded for any version and are kept, each before those that it includes.
    #[schema(value_type = Vec<String>)]
    pub datasets: Vec<DatasetName>,
    /// For the newest version: the names of the files that sheets have given to each sample, and that no job of the study has read.
    #[serde(default)]
    pub unsent: BTreeMap<String, Vec<String>>,
    /// On request, for the owner and the newest version: what a sheet needs to know of each sample.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rows: BTreeMap<String, SampleRow>,
    /// The jobs of any version that are public by their own pages, or through other studies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub public_elsewhere: Vec<JobId>,
}

/// What a request for a study's status may ask.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct StudyQuery {
    /// A name means only a study of the caller's own.
    pub to_change: bool,
    /// List each sample's files.
    pub files: bool,
}

/// One sample of a study.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SampleStatus {
    /// Its name in the sheet.
    pub name: String,
    /// How many jobs it has had.
    pub version: u32,
    /// The sheet's other columns.
    pub fields: BTreeMap<String, String>,
    /// Whether it has a result.
    pub state: SampleState,
    /// Its latest job.
    #[schema(value_type = Option<String>)]
    pub job: Option<JobId>,
    /// The checksum of that job's result.
    #[schema(value_type = Option<String>)]
    pub root: Option<Hash>,
    /// Why it is lacking.
    pub reason: Option<String>,
    /// The dataset that has all the reads of `files`, if they are kept.
    #[schema(value_type = Option<String>)]
    pub dataset: Option<DatasetName>,
    /// On request: its files, if the grid still has its result or its input.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub files: Vec<InputSummary>,
}

impl SampleStatus {
    /// Whether its job has failed or was cancelled, or it has had none. Then its reads may not be those that were meant.
    pub fn is_unfinished(&self) -> bool {
        self.job.is_none() || self.reason.as_ref().is_some_and(|it| it.starts_with(LackingSample::FAILED))
    }
}

/// Whether a sample has a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SampleState {
    /// Its job has not ended.
    Counting,
    /// Its job is finalized.
    Counted,
    /// It has no job, or that has no result.
    Lacking,
}

/// The study that a job is or was a sample of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SampleOf {
    /// The study's id.
    #[schema(value_type = String)]
    pub id: StudyId,
    /// The study's name.
    pub name: String,
    /// The sample's name.
    pub sample: String,
}

/// Makes a study with no samples, or finds the caller's of this name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewStudy {
    /// Its name.
    pub name: String,
    /// The k-mer job's parameters, as JSON.
    pub params: String,
}

/// Changes some of a study's samples, in one new version.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StudyAmendment {
    /// The k-mer job's parameters, as JSON. They must be the study's.
    pub params: String,
    /// The samples that are not listed stay as they are.
    pub samples: Vec<NewSample>,
}

/// A new sample, or a change to one.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct NewSample {
    /// Its name.
    pub name: String,
    /// These are added to the fields that it has. An empty one is removed.
    pub fields: BTreeMap<String, String>,
    /// Its job from now on.
    #[schema(value_type = Option<String>)]
    pub job: Option<JobId>,
    /// The job that it has now. If it has another, the request is refused.
    #[schema(value_type = Option<String>)]
    pub replaces: Option<JobId>,
    /// Why it could not be given a job.
    pub problem: Option<String>,
    /// Whether later versions leave it out.
    pub remove: bool,
}

impl NewSample {
    /// The longest `problem`.
    pub const PROBLEM_BYTES_MAX: usize = 512;
    /// The most that a sample's columns and fields may take together.
    pub const FIELDS_BYTES_MAX: usize = 64 << 10;
}

/// Publishes a version of a study, or edits its page. What is left out is as on its page, or on the nearest version's, and an empty text removes a licence or a DOI.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct NewStudyPage {
    /// At first it is the newest. After that, no later one becomes public unless it is named.
    pub version: Option<u32>,
    /// One line. At first it is the study's name.
    pub title: Option<String>,
    /// Plain text, with blank lines between paragraphs.
    pub description: Option<String>,
    /// Whom to cite, in order.
    pub authors: Option<Vec<String>>,
    /// The terms on which it may be used, such as `CC-BY-4.0`.
    pub licence: Option<String>,
    /// As in `10.5281/zenodo.1234`.
    pub doi: Option<String>,
    /// Allows a change to the title, authors, licence or DOI of a version that has been public, and so may have been cited.
    pub correct: bool,
}

/// What a study's public page says about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StudyPage {
    /// The versions that are public, in ascending order.
    pub versions: Vec<u32>,
    /// One line.
    pub title: String,
    /// Plain text, with blank lines between paragraphs.
    pub description: String,
    /// Whom to cite, in order.
    pub authors: Vec<String>,
    /// The terms on which it may be used.
    pub licence: Option<String>,
    /// With no prefix, as in `10.5281/zenodo.1234`.
    pub doi: Option<String>,
    /// When this version was first published, in Unix time.
    pub published_at: u64,
}

/// One published version of a study. Its manifest lists the samples.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublicStudy {
    /// Its id. Its page is at `/studies/ID`, or `/studies/ID@VERSION`.
    #[schema(value_type = String)]
    pub id: StudyId,
    /// Its name.
    pub name: String,
    /// The version.
    pub version: u32,
    /// The [checksum](StudyManifest::checksum) of its manifest.
    #[schema(value_type = String)]
    pub checksum: Hash,
    /// The public key that signs the manifest.
    #[schema(value_type = String)]
    pub grid_key: NodeId,
    /// What its publisher says of it.
    #[serde(flatten)]
    pub page: StudyPage,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(name: &str) -> StudySample {
        let fields = [("site".into(), "marsh".into())].into();
        StudySample { name: name.into(), version: 1, fields, job: JobId(2), root: Hash([3; 32]) }
    }

    #[test]
    fn no_byte_of_a_manifest_can_change_and_its_checksum_is_the_same_in_every_release() {
        let lacking =
            LackingSample { name: "b".into(), fields: [].into(), reason: LackingSample::FAILED.into() };
        let manifest = StudyManifest {
            format: StudyManifest::FORMAT,
            id: JobId(1),
            name: "march".into(),
            version: 2,
            params: study_params(r#"{"min_count":2,"k":31,"quality_offset":64}"#),
            samples: vec![sample("a")],
            lacking: vec![lacking],
        };
        assert_eq!(format!("{:.16}", manifest.checksum()), "1328a811037a3538");
        let (key, other) = (SecretKey::from_bytes([1; 32]), SecretKey::from_bytes([2; 32]));
        let signed = SignedStudy::sign(manifest, &key, &KeyChain::default());
        let bytes = signed.encode();
        assert_eq!(SignedStudy::decode(&bytes, Some(key.id())).unwrap(), signed);
        assert!(matches!(SignedStudy::decode(&bytes, Some(other.id())), Err(BadReceipt::OtherGrid { .. })));
        for at in 0..bytes.len() {
            let (before, after) = bytes.split_at(at);
            for edited in
                [[before, &[after[0] ^ 1], &after[1..]], [before, b"", &after[1..]], [before, b" ", after]]
            {
                assert!(SignedStudy::decode(&edited.concat(), None).is_err(), "byte {at}");
            }
        }
    }

    #[test]
    fn a_samples_folder_is_its_name_unless_that_could_lead_elsewhere() {
        let folder =
            |name| sample(name).folder().strip_prefix(SAMPLES_FOLDER).unwrap().to_str().unwrap().to_owned();
        assert_eq!(
            ["Zoë 1.5_a", "..", "a/../b", "a%2Fb"].map(folder),
            ["Zoë 1.5_a", "%2E%2E", "a%2F..%2Fb", "a%252Fb"]
        );
        let long = ["?".repeat(85), "?".repeat(90), "?".repeat(91)];
        let long = [&*long[0], &long[1], &long[2]].map(|name| sample(name).folder());
        assert!(long[0].ends_with("%3F".repeat(85)) && long[1] != long[2]);
        assert!(long.iter().all(|folder| folder.file_name().unwrap().len() <= FOLDER_BYTES_MAX));
    }
}
