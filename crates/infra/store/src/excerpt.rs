//! Reading a range of an object without the rest. An object's name vouches only for all of it, so the reader must know the
//! hash of the range, from an earlier read of the whole.

use std::ops::Range;

use assay_commitment::PieceRef;
use axum::http::{HeaderMap, HeaderValue};
use futures::{StreamExt, TryStreamExt, future};

use crate::{Error, Key, Object, Store, object::CHUNK_BYTES, store::ReadScope};

const HEADER: &str = "assay-excerpt";

/// A range of an object that is not a tally.
#[derive(Clone, Copy, Debug)]
pub struct Excerpt {
    /// Where in the object it begins.
    pub offset: u64,
    /// Its own hash and size.
    pub name: PieceRef,
}

impl Store {
    /// Like [`read`](Self::read), for a range. A copy in which that has another hash is marked and passed over.
    pub async fn read_excerpt(&self, key: Key, excerpt: Excerpt) -> Result<Object, Error> {
        self.first_good_of(key, Some(excerpt), ReadScope::Everywhere, |object| async move {
            match object.bytes {
                ..=CHUNK_BYTES => object.gather().await.map(Object::from_chunk),
                _ => Ok(object),
            }
        })
        .await
    }
}

impl Excerpt {
    pub(crate) fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.name.bytes)
    }

    pub(crate) fn ask_in(self, headers: &mut HeaderMap) {
        let text = format!("{} {} {}", self.offset, self.name.bytes, self.name.hash);
        headers.insert(HEADER, HeaderValue::try_from(text).expect("it is printable ASCII"));
    }

    pub(crate) fn asked_in(headers: &HeaderMap) -> Option<Self> {
        let words = Vec::from_iter(headers.get(HEADER)?.to_str().ok()?.split(' '));
        let [offset, bytes, hash] = words.try_into().ok()?;
        let name = PieceRef { hash: hash.parse().ok()?, bytes: bytes.parse().ok()? };
        Some(Self { offset: offset.parse().ok()?, name })
    }

    /// The excerpt, checked as it passes. `found` is either that range of the object `key`, or all of it, as a pack gives it,
    /// and a notary of release 0.5.0.
    pub(crate) fn take_from(self, found: Object, key: Key) -> Object {
        let range = if found.bytes == self.name.bytes { 0..found.bytes } else { self.range() };
        let mut passed = 0;
        let chunks = found.chunks.try_filter_map(move |chunk| {
            let [start, end] =
                [range.start, range.end].map(|at| at.saturating_sub(passed).min(chunk.len() as u64) as usize);
            passed += chunk.len() as u64;
            future::ok((start < end).then(|| chunk.slice(start..end)))
        });
        let unchecked = Object { bytes: self.name.bytes, chunks: chunks.boxed() };
        unchecked.verified_as(key, Key { name: self.name.hash, ..key })
    }
}
