//! Objects as streams of chunks, and the hash check that each passes when it is read from a disk or from the
//! network.

use std::{
    collections::BTreeMap,
    io::{self, Read},
};

use assay_commitment::{Hash, Piece};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use crate::{Error, Excerpt, Key, Kind};

/// Large enough that handing a chunk to another thread costs nothing beside reading it.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
/// The most that is gathered in memory: above the largest part, and the listing of four million files.
const GATHERED_BYTES_MAX: u64 = 1 << 30;
pub(crate) const CHECKSUM_BYTES: usize = 32;

/// A stream of an object's bytes. If they are wrong, it ends in an error before its last chunk, so whoever
/// has received `bytes` bytes has the right ones.
pub struct Object {
    /// The object's size.
    pub bytes: u64,
    /// Its contents, in order.
    pub chunks: BoxStream<'static, Result<Bytes, Error>>,
}

impl Object {
    pub(crate) fn from_piece(piece: &Piece) -> Self {
        let bytes = piece.name().bytes;
        let Some(whole) = piece.in_memory().cloned() else { return Self::from_reader(bytes, piece.reader()) };
        let starts = (0..whole.len()).step_by(CHUNK_BYTES as usize);
        let chunks = starts.map(move |at| Ok(whole.slice(at..whole.len().min(at + CHUNK_BYTES as usize))));
        Self { bytes, chunks: stream::iter(chunks).boxed() }
    }

    pub(crate) fn from_chunk(chunk: Bytes) -> Self {
        Self { bytes: chunk.len() as u64, chunks: stream::iter([Ok(chunk)]).boxed() }
    }

    pub(crate) fn from_reader(bytes: u64, reader: impl Read + Send + 'static) -> Self {
        let chunks = stream::try_unfold((reader, bytes), |(mut reader, left)| async move {
            if left == 0 {
                return Ok(None);
            }
            let wanted = left.min(CHUNK_BYTES);
            let read = tokio::task::spawn_blocking(move || {
                let mut chunk = vec![0; wanted as usize];
                reader.read_exact(&mut chunk)?;
                Ok(Some((Bytes::from(chunk), (reader, left - wanted))))
            });
            read.await.map_err(io::Error::other)?
        });
        Self { bytes, chunks: chunks.boxed() }
    }

    /// Checks the bytes against `key` as they pass.
    pub(crate) fn verified(self, key: Key) -> Self {
        self.verified_as(key, key)
    }

    /// Checks the bytes against the name of `expected`. If they are wrong, it is `key` that is corrupt.
    pub(crate) fn verified_as(self, key: Key, expected: Key) -> Self {
        let start = (self.chunks, Some(Verifier::new(expected)), self.bytes);
        let chunks = stream::try_unfold(start, move |(mut chunks, check, left)| async move {
            let Some(mut check) = check else { return Ok(None) };
            let chunk = match chunks.try_next().await? {
                Some(chunk) => chunk,
                None if left == 0 => Bytes::new(),
                None => return Err(Error::Corrupt(key)),
            };
            check.update(&chunk);
            match left.checked_sub(chunk.len() as u64) {
                Some(0) if check.passes() => Ok(Some((chunk, (chunks, None, 0)))),
                Some(0) | None => Err(Error::Corrupt(key)),
                Some(left) => Ok(Some((chunk, (chunks, Some(check), left)))),
            }
        });
        Self { bytes: self.bytes, chunks: chunks.boxed() }
    }

    /// The checked bytes of `key`: an excerpt, or else all.
    pub(crate) fn verified_for(self, key: Key, excerpt: Option<Excerpt>) -> Self {
        match excerpt {
            Some(excerpt) => excerpt.take_from(self, key),
            None => self.verified(key),
        }
    }

    pub(crate) async fn gather(mut self) -> Result<Bytes, Error> {
        if self.bytes > GATHERED_BYTES_MAX {
            return Err(Error::Unavailable(format!("{} bytes are too many to hold in memory", self.bytes)));
        }
        let mut whole = Vec::new();
        while let Some(chunk) = self.chunks.try_next().await? {
            if chunk.len() as u64 == self.bytes {
                return Ok(chunk);
            }
            whole.reserve_exact(self.bytes as usize - whole.len());
            whole.extend_from_slice(&chunk);
        }
        Ok(whole.into())
    }

    /// Reads to the end, only for the check.
    pub(crate) async fn drain(self) -> Result<(), Error> {
        self.chunks.try_for_each(|_| async { Ok(()) }).await
    }
}

/// The stored form of a tally. Its name is not its hash, so it leads with a checksum of name and contents.
pub(crate) fn with_checksum(key: Key, contents: &[u8]) -> Vec<u8> {
    [blake3::keyed_hash(&key.name.0, contents).as_bytes(), contents].concat()
}

/// Whether these are the stored bytes of the object `key`.
pub(crate) fn matches_key(key: Key, stored: &[u8]) -> bool {
    let mut check = Verifier::new(key);
    check.update(stored);
    check.passes()
}

/// Hashes an object's stored bytes as they arrive, to compare them with its key.
pub(crate) struct Verifier {
    /// The name, or as much of a tally's leading checksum as has come.
    expected: Vec<u8>,
    hasher: Box<blake3::Hasher>,
}

impl Verifier {
    pub fn new(key: Key) -> Self {
        match key.kind {
            Kind::Tally => {
                Self { expected: Vec::new(), hasher: blake3::Hasher::new_keyed(&key.name.0).into() }
            }
            _ => Self { expected: key.name.0.into(), hasher: Box::default() },
        }
    }

    pub fn update(&mut self, chunk: &[u8]) {
        let (checksum, contents) = chunk.split_at(chunk.len().min(CHECKSUM_BYTES - self.expected.len()));
        self.expected.extend_from_slice(checksum);
        self.hasher.update(contents);
    }

    pub fn passes(&self) -> bool {
        self.expected == Hash::from(self.hasher.finalize()).0
    }
}

/// Objects and their sizes.
pub(crate) type Objects = BTreeMap<Key, u64>;

#[cfg(test)]
mod tests {
    use assay_dataflow::JobId;
    use futures::executor::block_on_stream;
    use proptest::prelude::*;

    use super::*;

    /// How many bytes come out, and whether the stream ends well.
    fn pass(key: Key, stored: &[u8], chunk_bytes: usize) -> (usize, bool) {
        let chunks: Vec<_> =
            stored.chunks(chunk_bytes).map(|chunk| Ok(Bytes::from(chunk.to_vec()))).collect();
        let object = Object { bytes: stored.len() as u64, chunks: stream::iter(chunks).boxed() };
        let out: Vec<_> = block_on_stream(object.verified(key).chunks).collect();
        (out.iter().flatten().map(Bytes::len).sum(), out.iter().all(Result::is_ok))
    }

    proptest! {
        #[test]
        fn wrong_bytes_never_arrive_whole(contents: Vec<u8>, is_tally: bool, chunk in 1..50usize, at: usize) {
            let key = if is_tally { Kind::Tally } else { Kind::Input }.key(JobId(1), Hash::of(&contents));
            let mut stored = if is_tally { with_checksum(key, &contents) } else { contents };
            prop_assert_eq!(pass(key, &stored, chunk), (stored.len(), true));
            prop_assume!(!stored.is_empty());
            let at = at % stored.len();
            prop_assert!(!pass(key, &stored[..at], chunk).1);
            stored[at] ^= 1;
            let (delivered, ended_well) = pass(key, &stored, chunk);
            prop_assert!(delivered < stored.len() && !ended_well);
        }
    }
}
