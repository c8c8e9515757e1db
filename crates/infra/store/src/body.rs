//! Receiving an object as the body of a request or a response.

use std::{io, sync::Arc};

use assay_https::body_reader;
use assay_liveness::LEASE;
use axum::{
    body::Body,
    http::{HeaderMap, header::CONTENT_LENGTH},
};
use bytes::{BufMut, Bytes};
use futures::{StreamExt, stream};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::Mutex,
    time::timeout,
};

use crate::{Error, Key, Object, object::CHUNK_BYTES};

/// The length that a request or a response announces.
pub(crate) fn length(headers: &HeaderMap) -> Result<u64, Error> {
    let length = headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
    length.ok_or_else(|| Error::Unavailable("an object came with no length".into()))
}

/// A body of a known length. Clones share their place in it.
#[derive(Clone)]
pub(crate) struct IncomingObject {
    bytes: u64,
    reader: Arc<Mutex<dyn AsyncRead + Send + Unpin>>,
}

impl IncomingObject {
    pub fn new(bytes: u64, body: Body) -> Self {
        Self { bytes, reader: Arc::new(Mutex::new(body_reader(body))) }
    }

    /// The body, checked against `key` as it passes.
    pub fn object(&self, key: Key) -> Object {
        self.unchecked().verified(key)
    }

    pub fn unchecked(&self) -> Object {
        let chunks = stream::try_unfold((self.clone(), self.bytes), |(body, left)| async move {
            let wanted = left.min(CHUNK_BYTES);
            let chunk = body.read_exactly(wanted as usize).await?;
            Ok((wanted > 0).then(|| (chunk, (body, left - wanted))))
        });
        Object { bytes: self.bytes, chunks: chunks.boxed() }
    }

    /// Reads whatever is left, and throws it away.
    pub async fn skip_the_rest(self) {
        timeout(LEASE, tokio::io::copy(&mut &mut *self.reader.lock().await, &mut tokio::io::sink()))
            .await
            .ok();
    }

    /// The network hands over a few kilobytes at a time, which are slow to hash and to write one by one.
    async fn read_exactly(&self, bytes: usize) -> Result<Bytes, Error> {
        let (mut reader, mut chunk) = (self.reader.lock().await, Vec::with_capacity(bytes).limit(bytes));
        while chunk.has_remaining_mut() {
            let read = timeout(LEASE, (&mut &mut *reader).read_buf(&mut chunk)).await;
            if read.map_err(|_| Error::Unavailable("a notary stopped sending".into()))?? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
        Ok(chunk.into_inner().into())
    }
}
