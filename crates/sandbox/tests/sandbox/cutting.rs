//! From files to parts.

use std::io::Cursor;

use assay_kernel::{CutError, InputFile};

use super::*;

fn cut(input: &str, files: &[&[u8]]) -> Result<Vec<Vec<u8>>, CutError> {
    let program = load(&read(&ONE_STAGE.replace("split = \"lines\"", input), &module("", "")).unwrap());
    let file = |(at, bytes): (usize, &&[u8])| {
        let bytes = bytes.to_vec();
        InputFile {
            name: format!("file{at}"),
            open: Box::new(move || Ok(Box::new(Cursor::new(bytes.clone())))),
        }
    };
    let files: Vec<_> = files.iter().enumerate().map(file).collect();
    let mut parts = Vec::new();
    program.cut(&files, 1 << 20, &mut |part| {
        parts.push(part);
        Ok(())
    })?;
    Ok(parts)
}

#[test]
fn parts_hold_whole_lines_and_files_do_not_run_together() {
    let parts = cut("split = 'lines'\npart_bytes = 4", &[b"a long line\nb", b"", b"c\nd\n"]).unwrap();
    assert_eq!(parts, [&b"a long line\n"[..], b"b\nc\n", b"d\n"]);
}

#[test]
fn parts_hold_whole_records() {
    let parts = cut("split.record_bytes = 3\npart_bytes = 4", &[b"aaabbbccc"]).unwrap();
    assert_eq!(parts, [&b"aaabbb"[..], b"ccc"]);
}

#[test]
fn a_torn_record_and_an_endless_line_are_named() {
    let torn = cut("split.record_bytes = 3", &[b"aaa", b"bbbc"]).unwrap_err();
    assert_eq!(torn.to_string(), "file1: record 2: ends after 1 of its 3 bytes");
    let endless = cut("split = 'lines'", &[&vec![b'x'; 40 << 20]]).unwrap_err();
    assert_eq!(endless.to_string(), "file0: line 1: is over 33554432 bytes long");
}

proptest::proptest! {
    #[test]
    fn any_text_is_cut_between_its_lines_and_loses_none(text in "([ab\r]{0,9}\n){0,9}", part_bytes in 1..20) {
        let parts = cut(&format!("split = 'lines'\npart_bytes = {part_bytes}"), &[text.as_bytes()]).unwrap();
        assert!(parts.concat() == text.as_bytes() && parts.iter().all(|part| part.ends_with(b"\n")));
    }
}
