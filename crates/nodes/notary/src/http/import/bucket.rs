//! Reading input from the buckets that the operator allows.

use std::{ops::Range, sync::Arc};

use assay_api::{Cause, Problem};
use assay_store::ODD_KEY_MARK;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};

use super::{
    FILES_MAX, LOOKUPS_AT_ONCE,
    pattern::KeyPattern,
    remote::{Chunks, SourceFailure},
};
use crate::http::invalid;

/// A pattern may be matched against this many keys.
const KEYS_LISTED_MAX: usize = 10 * FILES_MAX;

/// One version of one object.
pub struct BucketObject {
    bucket: Arc<dyn ObjectStore>,
    listed: ObjectMeta,
}

impl BucketObject {
    /// The objects that `key` stands for now, in the order of their keys. `url` is for messages.
    pub async fn find(bucket: &Arc<dyn ObjectStore>, url: &str, key: &str) -> Result<Vec<Self>, Problem> {
        // Some servers leave tags out of their listings, and times out of their ranges.
        let with_tag = async |listed: ObjectMeta| match listed.e_tag {
            Some(_) => Ok(listed),
            None => bucket.head(&listed.location).await,
        };
        let lookups: Vec<_> = list(&**bucket, url, key).await?.into_iter().map(with_tag).collect();
        let objects = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect::<Vec<_>>().await;
        let objects = objects.map_err(|why| Cause::Unavailable.because(format!("{url}: {why}")))?;
        if let Some(object) = objects.iter().find(|it| it.e_tag.is_none() && modified(it).is_none()) {
            return Err(invalid(format!("{url}: the server would not say if {} changed", object.location)));
        }
        Ok(objects.into_iter().map(|listed| Self { bucket: bucket.clone(), listed }).collect())
    }

    pub fn key(&self) -> &Path {
        &self.listed.location
    }

    pub fn bytes(&self) -> u64 {
        self.listed.size
    }

    pub fn written_ms(&self) -> i64 {
        self.listed.last_modified.timestamp_millis()
    }

    pub fn version(&self) -> String {
        self.listed.e_tag.clone().unwrap_or_else(|| self.listed.last_modified.to_string())
    }

    /// Reads a range of the very version that was listed, since its slices must fit together.
    pub async fn open(&self, range: Range<u64>) -> Result<Chunks, SourceFailure> {
        let if_match = self.listed.e_tag.clone();
        let options = GetOptions { range: Some(range.into()), if_match, ..GetOptions::default() };
        let reply = self.bucket.get_opts(self.key(), options).await.map_err(failure)?;
        // Some servers and proxies ignore the condition.
        if !is_same_version(&self.listed, &reply.meta) {
            return Err(SourceFailure::Changed);
        }
        Ok(reply.into_stream().map_err(failure).boxed())
    }
}

fn is_same_version(listed: &ObjectMeta, sent: &ObjectMeta) -> bool {
    // Servers differ in whether a listing's tags have their quotes.
    let tag = |object: &ObjectMeta| Some(object.e_tag.as_ref()?.trim_start_matches("W/").replace('"', ""));
    let is_same = match (tag(listed), tag(sent)) {
        (Some(listed), Some(sent)) => listed == sent,
        _ => modified(sent).is_some() && modified(sent) == modified(listed),
    };
    is_same && listed.size == sent.size
}

/// In whole seconds, since a header has no more. The library gives 1970 for a time that was not sent.
fn modified(object: &ObjectMeta) -> Option<i64> {
    Some(object.last_modified.timestamp()).filter(|&seconds| seconds != 0)
}

fn failure(error: object_store::Error) -> SourceFailure {
    use object_store::Error::{PermissionDenied, Precondition, Unauthenticated};
    match error {
        Precondition { .. } => SourceFailure::Changed,
        PermissionDenied { .. } | Unauthenticated { .. } => SourceFailure::Denied(error.to_string()),
        _ => SourceFailure::Passing(error.to_string()),
    }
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
        Err(why) => Err(Cause::Unavailable.because(format!("{url}: {why}"))),
    }
}
