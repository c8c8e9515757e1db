//! The requests about kept inputs, and about room in the store.

use assay_api::{Admission, Cause, Dataset, DatasetContents, Room};
use assay_dataflow::DatasetName;

use crate::{Client, Error};

impl Client {
    /// Every kept input.
    pub async fn datasets(&self) -> Result<Vec<Dataset>, Error> {
        self.get("/v1/datasets").await
    }

    /// The caller's dataset whose id begins with `prefix`.
    pub async fn dataset(&self, prefix: &str) -> Result<DatasetContents, Error> {
        if prefix.is_empty() || !prefix.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            let why = format!("{prefix:?} is not the id of a dataset; see `assay dataset list`");
            return Err(Cause::NotFound.because(why).into());
        }
        self.get(&format!("/v1/datasets/{prefix}")).await
    }

    /// The notaries' addresses, and a fresh capability to read this dataset's own parts from them.
    pub(crate) async fn dataset_capability(&self, id: DatasetName) -> Result<Admission, Error> {
        self.get(&format!("/v1/datasets/{id}/pass")).await
    }

    /// Frees a kept input.
    pub async fn delete_dataset(&self, id: DatasetName) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/datasets/{id}")).await
    }

    /// What is kept in the store, granted and free.
    pub async fn room(&self) -> Result<Room, Error> {
        self.get("/v1/room").await
    }
}
