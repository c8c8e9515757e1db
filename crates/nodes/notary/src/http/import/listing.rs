//! Finding the files that URLs stand for, with their sizes and versions. A command does this once, so what is added to a
//! folder later is no part of its import.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use assay_api::{
    Cause, Problem, Submission,
    notary::{FileVersion, ImportQuery, Measured, RESULT_SCHEME, RemoteFile},
    signed_url::without_signature,
};
use assay_commitment::Hash;
use assay_program::{refused_name, shown_name};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Url;
use tokio::task::coop::consume_budget;

use super::{
    Updates, bucket,
    patience::Patience,
    results::{Results, StoredFile},
    source::{BUCKET_SCHEME, ImportOrigins, SourceFailure},
};
use crate::http::invalid;

pub const FILES_MAX: usize = ImportQuery::FILES_MAX;
/// Each may list a whole folder, and a public archive is shared with others.
pub const LOOKUPS_AT_ONCE: usize = 4;
/// One failed look-up among thousands must not make all begin again, yet a wrong address should be reported soon.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);

pub async fn list(
    origins: &ImportOrigins,
    results: &Arc<Results>,
    urls: &[String],
    updates: &Updates,
) -> Result<Measured, Problem> {
    let lookups = stream::iter(0..urls.len()).map(|at| find(origins, results, &urls[at], updates));
    let mut found = lookups.buffered(LOOKUPS_AT_ONCE);
    let mut files = Vec::new();
    while let Some(more) = found.try_next().await? {
        consume_budget().await;
        files.extend(more);
        if files.len() > FILES_MAX {
            return Err(invalid(format!("at most {FILES_MAX} files can be imported")));
        }
    }
    let list = Submission::file_list(files.iter().map(|file| file.url.to_string()))?;
    Submission::check_file_list(list)?;
    let versions: Vec<_> = files
        .iter()
        .map(|file| (without_signature(file.url.expose()), file.bytes, version_text(file)))
        .collect();
    Ok(Measured {
        bytes: files.iter().filter_map(|file| file.bytes).fold(0, u64::saturating_add),
        version: Hash::of_value("assay import", &versions),
        repeated: repeated(&files),
        list,
        files,
    })
}

async fn find(
    origins: &ImportOrigins,
    results: &Arc<Results>,
    url: &str,
    updates: &Updates,
) -> Result<Vec<RemoteFile>, Problem> {
    if url.starts_with(RESULT_SCHEME) {
        return Ok(results.find(url).await?.iter().map(StoredFile::listed).collect());
    }
    let explain = |cause: Cause, why: String| cause.because(format!("{}: {why}", shown_name(url)));
    let refuse = |why: String| invalid(format!("{}: {why}", refused_name(url)));
    if let Some(path) = url.strip_prefix(BUCKET_SCHEME) {
        let (bucket, name, key) = origins.bucket(path).map_err(refuse)?;
        return bucket::find(&**bucket, name, key).await;
    }
    let file = origins.archives.file(url).map_err(refuse)?;
    let mut patience = Patience::default();
    loop {
        match file.look_up().await {
            Ok((bytes, version)) => return Ok(vec![RemoteFile { url: url.into(), bytes, version }]),
            Err(failure @ (SourceFailure::Passing(_) | SourceFailure::Busy { .. })) => {
                let waited = patience.wait_after(failure, LOOKUP_PATIENCE, url, updates).await;
                waited.map_err(|why| match why {
                    SourceFailure::Passing(why) => explain(Cause::Unavailable, why),
                    why => explain(Cause::Invalid, why.to_string()),
                })?;
            }
            Err(why) => return Err(explain(Cause::Invalid, why.to_string())),
        }
    }
}

/// It goes into the fingerprints that the ledger keeps with idempotency keys, so it must not change.
fn version_text(file: &RemoteFile) -> String {
    let FileVersion { tag, modified } = &file.version;
    let fields = if file.url.expose().starts_with(BUCKET_SCHEME) { 1 } else { 2 };
    tag.iter().chain(modified).take(fields).map(String::as_str).collect()
}

/// The name of a file that is there twice. URLs that differ in their queries, other than by a signature, may be of different files.
fn repeated(files: &[RemoteFile]) -> Option<String> {
    let place = |url: &str| match Url::parse(url) {
        Ok(mut parsed) if parsed.scheme().starts_with("http") => {
            parsed.set_fragment(None);
            without_signature(parsed.as_str())
        }
        _ => url.into(),
    };
    let mut seen = BTreeSet::new();
    let repeated = files.iter().find(|file| file.bytes != Some(0) && !seen.insert(place(file.url.expose())));
    repeated.map(|file| file.url.to_string())
}
