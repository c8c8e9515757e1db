//! Messages on a stream: a little-endian 32-bit length, then that many bytes of postcard.
//!
//! A reader names the longest frame that it will take, and its memory grows only as bytes really arrive.

use std::io;

use bytes::Bytes;
use futures::Stream;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Error;

const LENGTH_BYTES: usize = size_of::<u32>();
/// The most that is allocated before a frame's content arrives, since the announced length may be a lie.
const RESERVED_BYTES_MAX: usize = 4096;

/// Encodes a message as a whole frame, ready to be written to any number of streams.
pub fn encode_frame<T: Serialize + ?Sized>(message: &T) -> Bytes {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).expect("our messages all encode");
    let length = u32::try_from(frame.len() - LENGTH_BYTES).expect("our messages are under 4 GiB");
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    frame.into()
}

/// Writes one message as a frame, and flushes it.
pub async fn write_frame<T: Serialize + ?Sized>(
    to: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> Result<(), Error> {
    to.write_all(&encode_frame(message)).await?;
    Ok(to.flush().await?)
}

/// Reads and decodes one frame of at most `bytes_max`. It is not cancel-safe: in a `select!`, use [`frames`].
pub async fn read_frame<T: DeserializeOwned>(
    from: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> Result<T, Error> {
    decode(&read_frame_bytes(from, bytes_max).await?)
}

/// Reads one frame's content, without decoding it.
pub async fn read_frame_bytes(
    from: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> Result<Vec<u8>, Error> {
    let bytes = read_length(from, bytes_max).await?;
    read_content(from, bytes).await
}

/// Decodes a frame's content.
pub fn decode<T: DeserializeOwned>(content: &[u8]) -> Result<T, Error> {
    Ok(postcard::from_bytes(content)?)
}

/// Reads only a frame's length, for a reader that must reserve memory before it calls [`read_content`].
pub async fn read_length(from: &mut (impl AsyncRead + Unpin), bytes_max: usize) -> Result<usize, Error> {
    let mut length = [0; LENGTH_BYTES];
    let arrived = from.read(&mut length).await?;
    if arrived == 0 {
        return Err(Error::Ended);
    }
    from.read_exact(&mut length[arrived..]).await?;
    let bytes = u32::from_le_bytes(length) as usize;
    if bytes <= bytes_max { Ok(bytes) } else { Err(Error::TooLong { bytes, bytes_max }) }
}

/// Reads the content of a frame whose length [`read_length`] has returned.
pub async fn read_content(from: &mut (impl AsyncRead + Unpin), bytes: usize) -> Result<Vec<u8>, Error> {
    let mut content = Vec::with_capacity(bytes.min(RESERVED_BYTES_MAX));
    if from.take(bytes as u64).read_to_end(&mut content).await? < bytes {
        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
    }
    Ok(content)
}

/// Every frame of a stream, up to and including the first error. Waiting for the next is cancel-safe.
pub fn frames<T: DeserializeOwned, R: AsyncRead + Unpin>(
    from: R,
    bytes_max: usize,
) -> impl Stream<Item = Result<T, Error>> + Unpin {
    Box::pin(futures::stream::unfold(Some(from), move |from| async move {
        let mut from = from?;
        let frame = read_frame(&mut from, bytes_max).await;
        let rest = frame.is_ok().then_some(from);
        Some((frame, rest))
    }))
}

#[cfg(test)]
mod tests {
    use assay_protocol::{Ask, Reply, ToCoordinator, ToRunner};
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    fn read<T: DeserializeOwned>(mut bytes: &[u8], bytes_max: usize) -> Result<T, Error> {
        block_on(read_frame(&mut bytes, bytes_max))
    }

    #[test]
    fn a_frame_is_read_whole_or_not_at_all() {
        let frame = encode_frame("hello");
        assert_eq!(read::<String>(&frame, 6).unwrap(), "hello");
        assert!(matches!(read::<String>(&frame, 5), Err(Error::TooLong { bytes: 6, .. })));
        assert!(matches!(read::<String>(&[], 6), Err(Error::Ended)));
        for cut in 1..frame.len() {
            assert!(matches!(read::<String>(&frame[..cut], 6), Err(Error::Broken(_))));
        }
    }

    proptest! {
        #[test]
        fn no_content_makes_a_decoder_panic(variant in 0u8..10, rest: Vec<u8>) {
            let frame = [&(rest.len() as u32 + 1).to_le_bytes()[..], &[variant], &rest].concat();
            let _ = read::<ToCoordinator>(&frame, 1024);
            let _ = read::<ToRunner>(&frame, 1024);
            let _ = read::<Ask>(&frame, 1024);
            let _ = read::<Reply>(&frame, 1024);
        }
    }
}
