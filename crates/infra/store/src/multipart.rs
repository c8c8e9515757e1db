//! Multipart uploads that a crash does not leave behind.
//!
//! A bucket keeps an upload's parts, and bills for them, until it is finished or aborted, and our library cannot list uploads.
//! So a notary notes each one in the bucket, under `uploading/NOTARY/`, and aborts those that it finds there when it starts.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use assay_commitment::NodeId;
use futures::TryStreamExt;
use object_store::{
    Error, MultipartId, MultipartUpload, ObjectStore, ObjectStoreExt, PutPayload, PutResult, Result,
    UploadPart,
    aws::AmazonS3,
    multipart::{MultipartStore, PartId},
    path::Path,
};

/// One notary's notes of its unfinished uploads. Each has the object's path, and on a second line the upload's id.
#[derive(Clone, Debug)]
pub(crate) struct UploadNotes {
    bucket: Arc<AmazonS3>,
    folder: Path,
}

#[derive(Debug)]
struct NotedUpload {
    bucket: Arc<AmazonS3>,
    path: Path,
    id: MultipartId,
    note: Path,
    parts_begun: usize,
    parts: Arc<Mutex<BTreeMap<usize, PartId>>>,
}

impl UploadNotes {
    pub fn new(bucket: Arc<AmazonS3>, notary: NodeId) -> Self {
        Self { bucket, folder: format!("uploading/{notary}").into() }
    }

    /// No part is sent before the note is stored.
    pub async fn begin(&self, path: Path) -> Result<Box<dyn MultipartUpload>> {
        let (bucket, note) =
            (self.bucket.clone(), self.folder.clone().join(rand::random::<u64>().to_string()));
        let id = bucket.create_multipart(&path).await?;
        let noted = bucket.put(&note, format!("{path}\n{id}").into()).await;
        let mut upload = NotedUpload { bucket, path, id, note, parts_begun: 0, parts: Arc::default() };
        if let Err(error) = noted {
            upload.abort().await.ok();
            return Err(error);
        }
        Ok(Box::new(upload))
    }

    /// Call it before any upload begins.
    pub async fn abort_all(&self) -> Result<()> {
        let mut outcome = Ok(());
        for note in self.bucket.list(Some(&self.folder)).try_collect::<Vec<_>>().await? {
            let text = self.bucket.get(&note.location).await?.bytes().await?;
            if let Some((path, id)) = String::from_utf8_lossy(&text).split_once('\n') {
                outcome = outcome.and(abort(&self.bucket, &path.into(), &id.into(), &note.location).await);
            }
        }
        outcome
    }
}

async fn abort(bucket: &AmazonS3, path: &Path, id: &MultipartId, note: &Path) -> Result<()> {
    match bucket.abort_multipart(path, id).await {
        // The upload may have ended just before a crash.
        Ok(()) | Err(Error::NotFound { .. }) => bucket.delete(note).await,
        Err(error) => Err(error),
    }
}

#[async_trait::async_trait]
impl MultipartUpload for NotedUpload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        let (bucket, path, id) = (self.bucket.clone(), self.path.clone(), self.id.clone());
        let (parts, index) = (self.parts.clone(), self.parts_begun);
        self.parts_begun += 1;
        Box::pin(async move {
            let part = bucket.put_part(&path, &id, index, data).await?;
            parts.lock().unwrap().insert(index, part);
            Ok(())
        })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let parts: Vec<_> = self.parts.lock().unwrap().values().cloned().collect();
        if parts.len() != self.parts_begun {
            return Err(Error::Generic { store: "S3", source: "a part of an upload is missing".into() });
        }
        let stored = self.bucket.complete_multipart(&self.path, &self.id, parts).await?;
        self.bucket.delete(&self.note).await.ok();
        Ok(stored)
    }

    async fn abort(&mut self) -> Result<()> {
        abort(&self.bucket, &self.path, &self.id, &self.note).await
    }
}
