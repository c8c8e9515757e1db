//! The framing that pieces share: a list of payloads, each labelled with a bucket, in bucket order.
//!
//! A frame is one more than the distance from the previous bucket, the payload's length, and the payload. The list
//! ends with the piece, or with a zero if something follows it. Empty buckets cost nothing.

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

use super::{malformed, require};

/// Over the largest block: 65,536 paths of one k-mer, each with a 64-bit count, at 24 bytes.
const PAYLOAD_BYTES_MAX: u64 = 2 << 20;
/// Ends a list that something follows.
pub const END: u8 = 0;

/// Puts a bucket and a length before each payload.
pub struct FrameWriter {
    bucket: u32,
    frame: Vec<u8>,
}

impl FrameWriter {
    pub fn new(first_bucket: u32) -> Self {
        Self { bucket: first_bucket, frame: Vec::new() }
    }

    pub fn restart(&mut self, first_bucket: u32) {
        self.bucket = first_bucket;
    }

    pub fn frame(&mut self, bucket: u32, payload: &[u8]) -> &[u8] {
        self.frame.clear();
        put_varint(&mut self.frame, u64::from(bucket - self.bucket) + 1);
        put_varint(&mut self.frame, payload.len() as u64);
        self.frame.extend_from_slice(payload);
        self.bucket = bucket;
        &self.frame
    }
}

/// Reads one frame at a time, and holds its payload.
pub struct FrameReader<R> {
    source: R,
    /// From the last frame's bucket on.
    buckets: Range<u32>,
    payload: Vec<u8>,
    payload_bytes_max: u64,
    has_end_mark: bool,
    /// How many frames to pass over before the next that is read, and before each later one.
    skips: [u8; 2],
}

impl<R: BufRead> FrameReader<R> {
    pub fn new(source: R, buckets: Range<u32>) -> Self {
        Self {
            source,
            buckets,
            payload: Vec::new(),
            payload_bytes_max: PAYLOAD_BYTES_MAX,
            has_end_mark: false,
            skips: [0; 2],
        }
    }

    /// Rejects any frame with a longer payload.
    pub fn limited_to(self, payload_bytes_max: u64) -> Self {
        Self { payload_bytes_max, ..self }
    }

    /// For two lists whose frames take turns. Reads the first of them, or the second.
    pub fn alternating(self, list: u8) -> Self {
        Self { skips: [list, 1], ..self }
    }

    /// Reads a frame and returns its bucket. Not to be called again after an end mark.
    pub fn advance(&mut self) -> Result<Option<u32>, Fault> {
        let [skipped, later] = self.skips;
        self.skips[0] = later;
        if skipped > 0 && self.read_frame()?.is_none() {
            return Ok(None);
        }
        self.read_frame()
    }

    fn read_frame(&mut self) -> Result<Option<u32>, Fault> {
        if at_end(&mut self.source)? {
            return Ok(None);
        }
        let Some(gap) = get_varint(&mut self.source)?.checked_sub(1) else {
            self.has_end_mark = true;
            return Ok(None);
        };
        require(gap < self.buckets.len() as u64, "a bucket lies outside its task's range")?;
        self.buckets.start += gap as u32;
        let bytes = get_varint(&mut self.source)?;
        require(bytes <= self.payload_bytes_max, "a frame is too long")?;
        get_bytes(&mut self.source, bytes as usize, &mut self.payload)?;
        Ok(Some(self.buckets.start))
    }

    pub fn payload(&self) -> &[u8] {
        &self.payload
    }

    /// Hands over the payload, for a buffer to read the next one into.
    pub fn swap_payload(&mut self, buffer: &mut Vec<u8>) {
        std::mem::swap(&mut self.payload, buffer);
    }

    /// What follows a list that has been read to its end mark.
    pub fn rest(self) -> Result<R, Fault> {
        require(self.has_end_mark, "it ends too soon")?;
        Ok(self.source)
    }

    /// For a list that ends with its source, and has been read to there.
    pub fn finish(&self) -> Result<(), Fault> {
        require(!self.has_end_mark, "bytes follow the last frame")
    }
}

pub fn at_end(source: &mut impl BufRead) -> Result<bool, Fault> {
    Ok(source.fill_buf()?.is_empty())
}

/// Writes a number as LEB128.
pub fn put_varint(to: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        to.push(value as u8 | 0x80);
        value >>= 7;
    }
    to.push(value as u8);
}

/// Reads a number as LEB128, and accepts only its shortest form.
pub fn get_varint(source: &mut impl BufRead) -> Result<u64, Fault> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let &byte = source.fill_buf()?.first().ok_or_else(|| malformed("it ends too soon"))?;
        source.consume(1);
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            require(value >> shift == u64::from(byte) && (byte > 0 || shift == 0), "a number is too long")?;
            return Ok(value);
        }
    }
    Err(malformed("a number is too long"))
}

/// Unlike `read_exact`, this tells a short piece, which is its producer's fault, from a failing disk.
pub fn get_bytes(source: &mut impl BufRead, bytes: usize, into: &mut Vec<u8>) -> Result<(), Fault> {
    into.clear();
    into.reserve_exact(bytes);
    while into.len() < bytes {
        let available = source.fill_buf()?;
        require(!available.is_empty(), "it ends too soon")?;
        let taken = available.len().min(bytes - into.len());
        into.extend_from_slice(&available[..taken]);
        source.consume(taken);
    }
    Ok(())
}
