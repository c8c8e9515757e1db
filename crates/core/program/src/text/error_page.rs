//! A server in trouble may send a page in place of a file, and call that a success. Where any text is legal input, only the file's
//! name and first bytes can tell.

use super::{BYTE_ORDER_MARK, decode::Compression};
use crate::stem_and_ending;

/// A script that fails sends no whole page, but only a few tags.
const PAGE_STARTS: &str =
    "!doctype html head body title meta link style script h1 h2 h3 p b br div center pre error";
const PAGE_ENDINGS: [&str; 4] = [".html", ".htm", ".xhtml", ".xml"];

/// Whether text that begins with `head` is a web page or a bucket's error, though its file is not named as one.
pub fn is_page(name: &str, head: &[u8]) -> bool {
    let head = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head);
    let head = String::from_utf8_lossy(&head[..head.len().min(512)]).to_ascii_lowercase();
    let mut text = head.trim_start();
    let skip = |text, open, close| Some(str::strip_prefix(text, open)?.split_once(close)?.1.trim_start());
    while let Some(rest) = skip(text, "<?xml", "?>").or_else(|| skip(text, "<!--", "-->")) {
        text = rest;
    }
    let is_page = text.strip_prefix('<').and_then(|rest| rest.split_once(['>', ' ', '/', '\n'])).is_some_and(
        |(tag, rest)| {
            PAGE_STARTS.split(' ').any(|start| start == tag)
                && (tag != "!doctype" || rest.starts_with("html"))
        },
    );
    let stem = stem_and_ending(name).0.to_string_lossy().to_ascii_lowercase();
    // A job's result has been proven.
    is_page && !PAGE_ENDINGS.iter().any(|ending| stem.ends_with(ending)) && !name.starts_with("job:")
}

/// `raw` is how the file begins before decompression. A browser unpacks what it saves, so a local name proves nothing about that.
pub fn sign(name: &str, is_page: bool, raw: &[u8]) -> Option<&'static str> {
    let is_named_compressed = name.contains("://") && !stem_and_ending(name).1.is_empty();
    if is_page {
        Some("it is a web page, as a server in trouble sends in place of a file")
    } else if is_named_compressed && !raw.is_empty() && Compression::of(raw).is_none() {
        Some("it is named as a compressed file, but is none. Its server may have sent an error in its place")
    } else {
        None
    }
}
