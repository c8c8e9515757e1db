//! Reading input from the buckets that the operator allows.

use std::{ops::Range, sync::Arc};

use assay_api::{
    Cause, Problem, Submission,
    notary::{FileVersion, KeyPattern, RemoteFile},
};
use assay_store::ODD_KEY_MARK;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};

use super::{
    listing::{FILES_MAX, LOOKUPS_AT_ONCE},
    source::{Reply, SourceFailure},
};
use crate::http::invalid;

/// A pattern may be matched against this many keys.
const KEYS_LISTED_MAX: usize = 10 * FILES_MAX;

/// The address of an object in a bucket that may be read.
pub struct BucketObject {
    pub bucket: Arc<dyn ObjectStore>,
    pub key: Path,
}

/// The objects that `key` stands for now in the bucket called `name`, in the order of their keys.
pub async fn find(bucket: &dyn ObjectStore, name: &str, key: &str) -> Result<Vec<RemoteFile>, Problem> {
    let url = &format!("s3://{name}/{key}");
    // This also bounds the cost of matching a pattern.
    Submission::check_file_names([url].into_iter())?;
    let listed = list(bucket, url, key).await?;
    let url_of = |object: &ObjectMeta| format!("s3://{name}/{}", object.location);
    Submission::check_file_names(listed.iter().map(url_of))?;
    let lookups = stream::iter(listed).map(|object| confirmed(bucket, url_of(&object), object));
    let objects: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    let describe = |object: &ObjectMeta| RemoteFile {
        url: url_of(object).into(),
        bytes: Some(object.size),
        version: version_of(object),
    };
    Ok(objects.iter().map(describe).collect())
}

/// Asks the object itself for what a listing leaves in doubt. Any size but zero is checked by the object's download.
async fn confirmed(
    bucket: &dyn ObjectStore,
    url: String,
    mut object: ObjectMeta,
) -> Result<ObjectMeta, Problem> {
    let unavailable = |why| Cause::Unavailable.because(format!("{url}: {}", with_cause(why)));
    // Some servers leave tags out of their listings, and times out of their ranges.
    if object.e_tag.is_none() {
        object = bucket.head(&object.location).await.map_err(unavailable)?;
    }
    // Swift lists a large object by its empty manifest, and some servers give every HEAD a length of zero.
    if object.size == 0 {
        let reply = bucket.get(&object.location).await.map_err(unavailable)?;
        let sent = reply.meta.clone();
        if sent.size > 0 {
            object = sent;
        } else {
            let has_bytes = reply.into_stream().try_any(|chunk| future::ready(!chunk.is_empty()));
            // A gateway's empty page has no tag.
            if has_bytes.await.map_err(unavailable)? || sent.e_tag.is_none() {
                return Err(invalid(format!("{url}: {}", SourceFailure::Empty)));
            }
        }
    }
    if !version_of(&object).is_known() {
        return Err(invalid(format!(
            "{url}: the server would not say if it changed, so this may be an error page"
        )));
    }
    Ok(object)
}

impl BucketObject {
    /// Whether an answer to HEAD shows this very version.
    pub async fn is_said_to_be(&self, listed: &RemoteFile) -> bool {
        self.bucket.head(&self.key).await.is_ok_and(|object| is_version(&object, listed))
    }

    /// The checksum in an answer to HEAD that shows this very version.
    pub async fn stated_checksum(&self, listed: &RemoteFile) -> Option<assay_program::StatedChecksum> {
        let reply =
            self.bucket.get_opts(&self.key, GetOptions { head: true, ..GetOptions::default() }).await.ok()?;
        super::served::checksum_in(reply.extensions.get()?, true).filter(|_| is_version(&reply.meta, listed))
    }

    /// Asks for a range of the version that was `listed`, or for all of it.
    pub async fn open(
        &self,
        listed: &RemoteFile,
        mut range: Option<Range<u64>>,
    ) -> Result<Reply, SourceFailure> {
        let get = |range: Option<Range<u64>>| {
            // A weak tag never meets this condition.
            let if_match = listed.version.tag.clone().filter(|tag| !tag.starts_with("W/"));
            self.bucket.get_opts(
                &self.key,
                GetOptions { range: range.map(Into::into), if_match, ..GetOptions::default() },
            )
        };
        let mut reply = get(range.clone()).await;
        if reply.as_ref().is_err_and(is_other_range) {
            range = None;
            reply = get(None).await;
        }
        let reply = reply.map_err(|error| match failure(error) {
            // The library says so in words of every request that has failed. Any other error is about a reply that came.
            SourceFailure::Passing(why) if !why.contains("Error performing ") => SourceFailure::Absent(why),
            failure => failure,
        })?;
        // Some servers and proxies ignore the condition.
        if !is_version(&reply.meta, listed) {
            return Err(SourceFailure::Changed);
        }
        let is_whole = reply.range == (0..reply.meta.size);
        let checksum =
            reply.extensions.get().and_then(|headers| super::served::checksum_in(headers, is_whole));
        Ok(Reply {
            range,
            marks_its_end: true,
            checksum,
            chunks: reply.into_stream().map_err(failure).boxed(),
        })
    }
}

fn is_version(object: &ObjectMeta, listed: &RemoteFile) -> bool {
    let mut sent = version_of(object);
    // Some servers give a listing and a reply different times, so tags alone decide where there are two.
    sent.modified.take_if(|_| object.e_tag.is_some() && listed.version.tag.is_some());
    Some(object.size) == listed.bytes && (!listed.version.is_known() || listed.version.is_same(&sent))
}

/// The library refuses any range but the one that was asked for, and says so only in words.
fn is_other_range(error: &object_store::Error) -> bool {
    let words = error.to_string();
    words.contains("non-partial response") || words.contains("Requested ") && words.contains(", got ")
}

/// The time is in whole seconds, since a header has no more. The library gives 1970 for one that was not sent.
fn version_of(object: &ObjectMeta) -> FileVersion {
    let seconds = Some(object.last_modified.timestamp()).filter(|&seconds| seconds != 0);
    let modified = seconds.map(|seconds| seconds.to_string());
    FileVersion { tag: object.e_tag.clone(), modified }
}

fn failure(error: object_store::Error) -> SourceFailure {
    use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
    match error {
        Precondition { .. } => SourceFailure::Changed,
        PermissionDenied { .. } | Unauthenticated { .. } => SourceFailure::Denied(error.to_string()),
        NotFound { .. } => SourceFailure::Absent("no such object".into()),
        _ => SourceFailure::Passing(with_cause(error)),
    }
}

/// The library's own words leave out what is wrong with a connection, such as its certificate.
fn with_cause(error: object_store::Error) -> String {
    let (words, cause) = (error.to_string(), anyhow::Error::new(error).root_cause().to_string());
    if words.contains(&cause) { words } else { format!("{words}: {cause}") }
}

async fn list(bucket: &dyn ObjectStore, url: &str, key: &str) -> Result<Vec<ObjectMeta>, Problem> {
    let misspelt = |why: &dyn std::fmt::Display| invalid(format!("{url}: {why}"));
    let wildcard = key.find(['*', '?']);
    let folder = wildcard.map(|at| key[..at].rsplit_once('/').map_or("", |(folder, _)| folder));
    let path = Path::parse(folder.unwrap_or(key)).map_err(|why| misspelt(&why))?;
    let listed = if wildcard.is_some() {
        let (pattern, mut seen) = (KeyPattern::new(key), 0);
        let keys = bucket.list(Some(&path)).take(KEYS_LISTED_MAX + 1).inspect(|_| seen += 1);
        let matches = keys.try_filter(|object| {
            let key = object.location.as_ref();
            future::ready(pattern.matches(key) || pattern.matches(&key.replace(ODD_KEY_MARK, "")))
        });
        let listed = matches.take(FILES_MAX + 1).try_collect().await;
        if seen > KEYS_LISTED_MAX {
            return Err(misspelt(&format!(
                "a pattern may start in a folder of at most {KEYS_LISTED_MAX} objects"
            )));
        }
        listed
    } else if url.ends_with('/') {
        bucket.list(Some(&path)).take(FILES_MAX + 1).try_collect().await
    } else {
        bucket.head(&path).await.map(|object| vec![object])
    };
    match listed {
        Ok(mut objects) if !objects.is_empty() => {
            if let Some(odd) = objects.iter().find(|object| object.location.as_ref().contains(ODD_KEY_MARK)) {
                let key = odd.location.as_ref().replace(ODD_KEY_MARK, "");
                return Err(misspelt(&format!(
                    "{key} cannot be read, since its key has an empty name, dots for a name, or a control character. \
                     Rename it, or leave it out with a pattern"
                )));
            }
            objects.sort_by(|one, other| one.location.cmp(&other.location));
            Ok(objects)
        }
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(invalid(format!("{url}: no such object"))),
        Err(
            why
            @ (object_store::Error::PermissionDenied { .. } | object_store::Error::Unauthenticated { .. }),
        ) => Err(misspelt(&why)),
        Err(why) => Err(Cause::Unavailable.because(format!("{url}: {}", with_cause(why)))),
    }
}

#[test]
fn a_buckets_failure_names_its_last_cause() {
    let source = anyhow::anyhow!("invalid peer certificate").context("error sending request").into();
    let said = failure(object_store::Error::Generic { store: "S3", source }).to_string();
    assert!(said.ends_with("error sending request: invalid peer certificate"), "{said}");
}
