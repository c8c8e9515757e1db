//! An import: input that the notaries read where it lies.
//!
//! The client has the files listed once, divides that list into [tasks](ImportTask), and gives each to any notary. A finished
//! task is recorded with the upload, so asking for it again costs no download.

use std::{fmt, marker::PhantomData};

use assay_commitment::{Hash, PieceRef, Signed};
use assay_program::{InputShare, InputSummary, Sha256, StatedChecksum};
use assay_protocol::StorageAck;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{FileList, Problem};

/// How the name of a file or folder of an earlier job's result begins.
pub const RESULT_SCHEME: &str = "job:";

/// The job and the path of `job:ID/PATH`. The path of `job:ID` is empty.
pub fn in_result(name: &str) -> Option<(&str, &str)> {
    let rest = name.strip_prefix(RESULT_SCHEME)?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

/// Asks what some URLs stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportQuery {
    /// In the order of the input.
    #[serde(deserialize_with = "bounded")]
    pub urls: Vec<String>,
    /// The asker's capability to download each result that they name.
    #[serde(deserialize_with = "bounded")]
    pub capabilities: Vec<String>,
}

impl ImportQuery {
    /// No list in a request is longer. The names and summaries of this many files take about 50 MB.
    pub const FILES_MAX: usize = 200_000;
    /// How the parser refuses a longer one.
    pub const TOO_LONG: &str = "a list is too long";
}

/// A side input that lies in a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideImport {
    /// `job:ID/PATH`, with the whole id.
    pub url: String,
    /// Whether it is decompressed.
    pub inflate: bool,
    /// As in an [`ImportQuery`].
    #[serde(deserialize_with = "bounded")]
    pub capabilities: Vec<String>,
}

/// One version of one file that a notary can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteFile {
    /// `s3://BUCKET/KEY`, `job:ID/PATH` with the whole id, or an archive's URL as the user gave it.
    pub url: crate::SecretUrl,
    /// Its size, if its server tells that.
    pub bytes: Option<u64>,
    /// Any other version is refused.
    pub version: FileVersion,
}

/// What a server says to tell one version of a file from another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    /// Its `ETag`.
    pub tag: Option<String>,
    /// When it was written.
    pub modified: Option<String>,
}

impl FileVersion {
    /// Whether the server says anything.
    pub fn is_known(&self) -> bool {
        self.tag.is_some() || self.modified.is_some()
    }

    /// Whether the two have a field in common, and agree in every such field.
    pub fn is_same(&self, other: &Self) -> bool {
        // Servers differ in whether a listing's tags have their quotes, and a proxy may weaken a tag.
        let tag = |version: &Self| Some(version.tag.as_ref()?.trim_start_matches("W/").replace('"', ""));
        let fields = [tag(self).zip(tag(other)), self.modified.clone().zip(other.modified.clone())];
        fields.iter().any(Option::is_some) && fields.iter().flatten().all(|(ours, theirs)| ours == theirs)
    }
}

/// What some URLs stand for just now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measured {
    /// The files, in order. An `s3://` URL that ends in `/` stands for every object under it, sorted by key, and so does one
    /// with `*` or `?` for every object that it matches. An `https://` URL is one file.
    pub files: Vec<RemoteFile>,
    /// The sum of the sizes that are known.
    pub bytes: u64,
    /// A hash of their names, sizes and versions, which changes if any of them does.
    pub version: Hash,
    /// The name of a file that is not empty, and that the URLs stand for more than once.
    pub repeated: Option<String>,
    /// How many files there are, and how long their names are.
    pub list: FileList,
}

/// One task of an import. Its outcome depends on nothing else, and not on the URLs' signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportTask {
    /// What it reads.
    #[serde(deserialize_with = "bounded")]
    pub files: Vec<RemoteFile>,
    /// What it does with them.
    pub work: ImportWork,
    /// The size to aim for in each part.
    pub part_bytes: u64,
    /// How the parts of a file of unknown size grow: `one_in` and `bytes_max` of each [`Growth`](assay_program::Growth).
    pub growth: [(u64, u64); 2],
    /// As in an [`ImportQuery`].
    #[serde(deserialize_with = "bounded")]
    pub capabilities: Vec<String>,
    /// The checksums that files must have, each with its file's place. A notary of 0.8.0 ignores them, so they wait for format 8.
    #[serde(default, deserialize_with = "bounded", skip_serializing_if = "Vec::is_empty")]
    pub stated: Vec<(usize, StatedChecksum)>,
}

/// What an [`ImportTask`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ImportWork {
    /// Cuts each file from its start to its end.
    Whole {
        /// Whether to work out each file's SHA-256.
        checksums: bool,
        /// Whether to answer [`Imported::Divisible`] instead, if that is true of the first file.
        may_divide: bool,
    },
    /// Cuts one share of a divisible file.
    Share(InputShare),
    /// Cuts one share of all the files of a program that keeps their order.
    InOrder {
        /// The program decides which files are in it.
        share: InputShare,
        /// Whether to work out their SHA-256.
        checksums: bool,
    },
    /// Works out the SHA-256 of a divisible file, and records how far it has come after each of this many steps.
    Checksum(u16),
}

/// One line of the reply to an [`ImportTask`], or to a list of URLs. The work stops if the client disconnects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Imported {
    /// How many bytes of its files the task has so far. It is sent about once a second, and before the last line.
    Progress(u64),
    /// A part that is saved. They come in any order.
    Part(Signed<StorageAck>),
    /// Something that the user should know, such as why nothing happens.
    Warning(String),
    /// The last line of a task that has succeeded.
    Done {
        /// The hashes of its parts, in order.
        parts: Vec<Hash>,
        /// How much of each file it has read.
        files: Vec<InputSummary>,
        /// What it has seen in each, which a summary does not carry. A notary of 0.9.0 sends none.
        #[serde(default)]
        observed: Vec<assay_program::Observed>,
    },
    /// The last line of a task whose file can be read in shares. Nothing of it has been cut.
    Divisible,
    /// The last line of a listing that has succeeded.
    Listed(Measured),
    /// The answer to a [`SideImport`].
    Side {
        /// The attachments that it is cut into.
        pieces: Vec<PieceRef>,
        /// Its checksum, before decompression.
        sha256: Sha256,
    },
    /// The last line of a failure. A task's cause is `invalid` only if a file is malformed, and `not-found` if a file's server
    /// answers, but keeps failing to send it.
    Failed(Problem),
}

/// Parses a request's list. An item may take ten times its text's memory, so the text's length is no bound.
fn bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    struct Items<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Items<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::new();
            while let Some(item) = list.next_element()? {
                if items.len() == ImportQuery::FILES_MAX {
                    return Err(de::Error::custom(ImportQuery::TOO_LONG));
                }
                items.push(item);
            }
            Ok(items)
        }
    }

    deserializer.deserialize_seq(Items(PhantomData))
}
