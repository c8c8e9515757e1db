//! The places that input may be imported from, behind one interface.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use assay_api::notary::RemoteFile;
use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::{ObjectStore, path::Path};

use super::{
    archive::{ArchivedFile, Archives},
    bucket::BucketObject,
    results::StoredFile,
};
use crate::Config;

pub const BUCKET_SCHEME: &str = "s3://";

pub type Chunks = BoxStream<'static, Result<Bytes, SourceFailure>>;

/// Where the operator lets input be imported from.
pub struct ImportOrigins {
    pub(super) buckets: BTreeMap<String, Arc<dyn ObjectStore>>,
    pub(super) archives: Arc<Archives>,
}

/// One version of one file, and the way to it.
pub struct Source {
    pub listed: RemoteFile,
    place: Place,
}

enum Place {
    Archive(ArchivedFile),
    Bucket(BucketObject),
    Result(StoredFile),
}

/// A reply that names the right version. A server may send more or less than it was asked for.
pub struct Reply {
    /// The bytes that it says it has, unless it has the whole file.
    pub range: Option<Range<u64>>,
    /// Whether a connection that breaks can be told from the end of the body.
    pub marks_its_end: bool,
    /// What the server says that the whole file has.
    pub checksum: Option<assay_program::StatedChecksum>,
    pub chunks: Chunks,
}

/// Why a server did not give a file's bytes. None of these says that the file is malformed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SourceFailure {
    /// The same request may succeed in a moment.
    #[error("{0}")]
    Passing(String),
    /// The server has told us to come back later, and after no less than `pause`. It may go on saying so for `longest`.
    #[error("{why}")]
    Busy { why: String, pause: Duration, longest: Duration },
    /// The server answers, but not with the file. An archive also does that while it is being maintained.
    #[error("{0}")]
    Absent(String),
    /// The answer was not to the question, so nothing that came with it can be trusted.
    #[error("the server did not send the range of it that was asked for")]
    WrongRange,
    /// We may not read it, and only a person can change that.
    #[error("{0}")]
    Denied(String),
    /// It cannot be had in a form that we can read and check.
    #[error("{0}")]
    Unusable(String),
    /// Archives say so of whole files during an outage.
    #[error(
        "the server says that it is empty, as one in trouble may. Try again later, or leave it out if it is empty"
    )]
    Empty,
    #[error("it has changed since the import began")]
    Changed,
    /// The bytes that came are not those whose checksum the server states.
    #[error(
        "what came does not have the checksum that its server states. Try again. If the server's checksum is out of date, download \
         the file, and give that"
    )]
    WrongChecksum,
    /// This notary has failed, and another may not.
    #[error("{0}")]
    Local(String),
}

impl ImportOrigins {
    /// Asks nothing of them. They are other people's, and a notary must start while they are down.
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        let mut buckets = BTreeMap::new();
        for bucket in &config.imports {
            buckets.insert(bucket.name.clone(), bucket.client()?);
        }
        Ok(Self { buckets, archives: Arc::new(Archives::new(&config.archives)?) })
    }

    /// The bucket that `BUCKET/KEY` names, with its name and the key.
    pub(super) fn bucket<'a>(
        &self,
        path: &'a str,
    ) -> Result<(&Arc<dyn ObjectStore>, &'a str, &'a str), String> {
        let (name, key) = path.split_once('/').ok_or("it is not of the form s3://BUCKET/KEY")?;
        let bucket =
            self.buckets.get(name).ok_or("ask the operator to add its bucket to the notaries' imports")?;
        Ok((bucket, name, key))
    }

    /// Refuses a file that the operator does not allow. It sends no request.
    pub(super) fn source(&self, listed: RemoteFile) -> Result<Source, String> {
        let place = match listed.url.expose().strip_prefix(BUCKET_SCHEME) {
            None if listed.bytes == Some(0) => return Err(SourceFailure::Empty.to_string()),
            None => Place::Archive(self.archives.file(listed.url.expose())?),
            Some(path) => {
                let (bucket, _, key) = self.bucket(path)?;
                let key = Path::parse(key).map_err(|why| why.to_string())?;
                Place::Bucket(BucketObject { bucket: bucket.clone(), key })
            }
        };
        Ok(Source { listed, place })
    }
}

impl Source {
    pub fn of_result(file: StoredFile) -> Self {
        Self { listed: file.listed(), place: Place::Result(file) }
    }

    /// Whether it comes from outside the grid, so that reading it again has a cost.
    pub fn is_downloaded(&self) -> bool {
        !matches!(self.place, Place::Result(_))
    }

    /// Asks for a range, or else for the whole file.
    pub async fn open(&self, range: Option<Range<u64>>) -> Result<Reply, SourceFailure> {
        match &self.place {
            Place::Archive(file) => file.open(&self.listed, range).await,
            Place::Bucket(object) => object.open(&self.listed, range).await,
            Place::Result(file) => file.open(range).await,
        }
    }

    /// The checksum that the server states of this version when it is asked for no bytes, if it answers that.
    pub async fn stated_checksum(&self) -> Option<assay_program::StatedChecksum> {
        match &self.place {
            Place::Archive(file) => file.stated_checksum(&self.listed).await,
            Place::Bucket(object) => object.stated_checksum(&self.listed).await,
            Place::Result(_) => None,
        }
    }

    /// Whether the server answers for this file at all. A store refuses HEAD if the URL was signed for GET.
    pub async fn is_served(&self) -> bool {
        self.is_still_listed().await || self.open(Some(0..1)).await.is_ok()
    }

    /// Whether the server, asked for no bytes, says that it still has this version.
    pub async fn is_still_listed(&self) -> bool {
        match &self.place {
            Place::Archive(file) => file.is_said_to_be(&self.listed).await,
            Place::Result(_) => true,
            Place::Bucket(object) => object.is_said_to_be(&self.listed).await,
        }
    }
}
