//! An earlier job's result as the input of another: `job:ID`, or `job:ID/PATH` for one file or folder of it.
//!
//! The notaries import it from their own store. Only beside local files does it stream through this machine, since one part may
//! then hold records of both.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use assay_api::notary::{RESULT_SCHEME, in_result};
use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::{JobId, Listing};

use super::{LocalFile, Origin, streamed::StoredPieces};
use crate::{
    Client,
    fetch::get_listing,
    notaries::{NotaryPool, Purpose},
};

/// Finds the files of earlier results that a command names. It lists each result once.
pub(crate) struct Results {
    pub client: Client,
    pinned: Option<NodeId>,
    /// By the job's name or id, as it was given.
    listings: BTreeMap<String, (JobId, Listing)>,
    /// Every file that was found, by its name `job:FULL-ID/PATH`.
    files: BTreeMap<PathBuf, (JobId, PieceRef)>,
}

impl Results {
    pub fn new(client: Client, pinned: Option<NodeId>) -> Self {
        Self { client, pinned, listings: BTreeMap::new(), files: BTreeMap::new() }
    }

    /// The files of a result that `name` stands for. Any other name stands for itself.
    pub async fn expand(&mut self, name: &Path) -> anyhow::Result<Vec<PathBuf>> {
        let Some((given, wanted)) = name.to_str().and_then(in_result) else { return Ok(vec![name.into()]) };
        if !self.listings.contains_key(given) {
            let job = self.client.resolve(given).await?;
            let admission = self.client.download_capability(job).await?;
            let notaries = NotaryPool::new(&self.client, Purpose::Download(job), admission);
            let receipt = self.client.genuine_receipt(job, self.pinned).await?.receipt;
            ensure!(receipt.job == job, "the coordinator sent the receipt of job {}", receipt.job);
            let listing = notaries.run(|notary| get_listing(notary, job, receipt.listing)).await?;
            self.listings.insert(given.into(), (job, listing));
        }
        let (job, listing) = &self.listings[given];
        let mut names = Vec::new();
        for file in listing.files().iter().filter(|file| Path::new(&file.path).starts_with(wanted)) {
            let name = PathBuf::from(format!("{RESULT_SCHEME}{job}/{}", file.path));
            self.files.insert(name.clone(), (*job, file.piece));
            names.push(name);
        }
        ensure!(!names.is_empty(), "the result of job {job} has no file or folder {wanted}");
        Ok(names)
    }

    /// The file that [`expand`](Self::expand) has given this name, if any, as it streams through this machine.
    pub fn streamed(&self, name: &Path) -> Option<LocalFile> {
        let &(job, piece) = self.files.get(name)?;
        let stored =
            StoredPieces { purpose: Purpose::Download(job), job, pieces: vec![(piece, piece.bytes)] };
        Some(LocalFile::streamed(&self.client, name.display().to_string(), vec![stored], Origin::Result))
    }
}
