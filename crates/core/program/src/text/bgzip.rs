//! The header that begins each block of a bgzip file.

pub const BLOCK_HEADER_BYTES: usize = 16;
/// A block has at most this many bytes, before and after it is inflated.
pub const BLOCK_BYTES_MAX: u64 = 64 << 10;
/// The empty block with which a finished file ends.
pub const END_MARKER: &[u8] = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

pub fn is_block_header(bytes: &[u8]) -> bool {
    matches!(bytes, [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, ..])
}
