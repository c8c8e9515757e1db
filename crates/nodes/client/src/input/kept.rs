//! A dataset as one of a pipeline's files.
//!
//! A kernel sees where its input was cut. Files share parts, but a dataset has ended its last one. So beside other input, its records
//! stream through this machine, and are cut again in their place.

use std::{collections::BTreeMap, sync::Arc};

use assay_api::DatasetContents;

use super::{InputSource, LocalFile, Origin, names, streamed::StoredPieces};
use crate::{Client, Error, notaries::Purpose};

impl LocalFile {
    /// The records of a dataset, in the order of its files.
    pub(crate) async fn of_dataset(client: &Client, contents: DatasetContents) -> Result<Self, Error> {
        // A dataset is listed after those that it includes, so the first that has a part stores it.
        let mut homes = BTreeMap::new();
        for id in &contents.dataset.includes {
            let included = client.dataset(&id.to_string()).await?;
            for part in included.parts {
                homes.entry(part).or_insert((*id, included.dataset.job));
            }
        }
        let own = (contents.dataset.id, contents.dataset.job);
        let stored = contents.parts.chunk_by(|one, next| homes.get(one) == homes.get(next)).map(|parts| {
            let &(id, job) = homes.get(&parts[0]).unwrap_or(&own);
            StoredPieces { purpose: Purpose::Dataset(id), job, pieces: parts.into() }
        });
        let (name, stored) = (names::of_dataset(own.0).display().to_string(), stored.collect());
        let mut local = Self::streamed(client, name, stored, Origin::Dataset(Arc::new(contents)));
        local.file.is_cut = true;
        Ok(local)
    }

    /// The dataset that it is, if any.
    pub(crate) fn dataset(&self) -> Option<&DatasetContents> {
        match &self.origin {
            Origin::Dataset(contents) => Some(contents),
            Origin::ThisMachine | Origin::Command { .. } | Origin::Result => None,
        }
    }

    /// What the receipt calls it. A dataset is there as the files that it was made of.
    pub(crate) fn names(&self) -> Vec<String> {
        match self.dataset() {
            Some(contents) => contents.files.iter().map(|file| file.name.clone()).collect(),
            None => vec![self.file.name.clone()],
        }
    }
}

impl InputSource {
    /// The datasets among its files.
    pub(crate) fn datasets(&self) -> impl Iterator<Item = &DatasetContents> {
        self.files.iter().filter_map(LocalFile::dataset)
    }
}
