//! What it takes to call a bucket's object missing or damaged.
//!
//! A proxy whose server is away may answer every read with 404, or with a page of its own and status 200. Either would pass for a
//! loss, and a job that has lost its input fails. So such a reply counts only if the bucket's listing bears it out.

use object_store::{
    GetOptions, GetResult, ObjectMeta,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};

use crate::{Error, volume::Volume};

const NO_SUCH_KEY: &str = "<Code>NoSuchKey</Code>";

impl Volume {
    /// The outer error says nothing of the object. An object is absent from a bucket only if it is not found both before and after
    /// a listing. If that names it, only S3's own word will do: a bucket's index can outlive an object's data.
    pub async fn get_doubting_absence(
        &self,
        path: &Path,
        options: GetOptions,
    ) -> Result<object_store::Result<GetResult>, Error> {
        let first = self.objects.get_opts(path, options.clone()).await;
        if self.is_on_disk() || !matches!(first, Err(object_store::Error::NotFound { .. })) {
            return Ok(first);
        }
        let listed = self.listed_bytes(path).await?;
        match self.objects.get_opts(path, options).await {
            Err(object_store::Error::NotFound { source, .. })
                if listed.is_some() && !source.to_string().contains(NO_SUCH_KEY) =>
            {
                Err(contradicted(path))
            }
            second => Ok(second),
        }
    }

    /// Fails unless a reply with wrong contents, which gave the object's size as `bytes`, has the size that is listed.
    pub async fn check_is_listed_as(&self, path: &Path, bytes: u64) -> Result<(), Error> {
        if self.is_on_disk() || self.listed_bytes(path).await? == Some(bytes) {
            Ok(())
        } else {
            Err(contradicted(path))
        }
    }

    /// Fails unless such a reply was the stored object. Among a million objects some are as long as any page, so the stamp
    /// must read right too.
    pub async fn check_was_the_object(&self, path: &Path, bytes: u64) -> Result<(), Error> {
        self.check_is_listed_as(path, bytes).await?;
        if self.is_on_disk() || self.is_stamped().await { Ok(()) } else { Err(contradicted(path)) }
    }

    async fn listed_bytes(&self, path: &Path) -> Result<Option<u64>, Error> {
        let listed = self.first_listed(path.as_ref()).await?;
        Ok(listed.iter().find(|object| object.location == *path).map(|object| object.size))
    }

    /// The first page of the bucket's objects whose keys begin with this text, which need not be a folder's name.
    pub async fn first_listed(&self, prefix: &str) -> Result<Vec<ObjectMeta>, Error> {
        let bucket = self.bucket.as_ref().expect("only a bucket is asked");
        Ok(bucket.list_paginated(Some(prefix), PaginatedListOptions::default()).await?.result.objects)
    }
}

fn contradicted(path: &Path) -> Error {
    Error::Unavailable(format!("the answer for {path} was not the bucket's own: check any proxy before it"))
}
