//! The header that begins each block of a bgzip file.

pub const BLOCK_HEADER_BYTES: usize = 16;

pub fn is_block_header(bytes: &[u8]) -> bool {
    matches!(bytes, [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, ..])
}
