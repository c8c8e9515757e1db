//! Blanks at the ends of lines change nothing, and a CR within a line is refused, wherever buffers happen to end.

use std::io::{self, Cursor, Read};

use assay_program::{
    InputFile,
    text::{InputContents, Line, Records, StopReading, read_records},
};
use proptest::{prelude::*, sample::Index};

const FASTA: [&str; 7] = [">a \tb", "ACGT", "AC GT", ">b", "TTGA", ">c", "GG"];
const FASTQ: [&str; 8] = ["@a \tb", "ACGT", "+", "IIII", "@b", "TTG", "+b", "@+I"];

/// Each record's four lines.
#[derive(Default)]
struct Lines {
    open: [String; 4],
    records: Vec<[String; 4]>,
}

impl Records for Lines {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        self.open[line as usize].push_str(str::from_utf8(text).unwrap());
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.records.push(std::mem::take(&mut self.open));
        Ok(())
    }
}

struct Trickle(Cursor<Vec<u8>>, u64);

impl Read for Trickle {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.by_ref().take(self.1).read(into)
    }
}

fn read(text: &str, buffer_bytes: u64) -> Result<Vec<[String; 4]>, String> {
    let bytes = text.as_bytes().to_vec();
    let file =
        InputFile::new("reads", move || Ok(Box::new(Trickle(Cursor::new(bytes.clone()), buffer_bytes))));
    let mut lines = Lines::default();
    let contents = InputContents::open_verbatim(&file).unwrap();
    read_records(contents, None, &mut lines).map_err(|error| error.to_string())?;
    Ok(lines.records)
}

proptest! {
    #[test]
    fn blanks_at_the_ends_of_lines_are_left_out(
        ends in prop::collection::vec("|[ \t\r]{1,4}", 8),
        buffer_bytes in 1..99u64,
    ) {
        let saved = |lines: &[&str]| String::from_iter(lines.iter().zip(&ends).flat_map(|(line, end)| [*line, end, "\n"]));
        let fasta = [[">a \tb", "ACGTAC GT", "", ""], [">b", "TTGA", "", ""], [">c", "GG", "", ""]];
        prop_assert_eq!(read(&saved(&FASTA), buffer_bytes).unwrap(), fasta);
        prop_assert_eq!(read(&saved(&FASTQ), buffer_bytes).unwrap().concat(), FASTQ);
    }

    #[test]
    fn a_cr_that_joins_two_lines_is_refused_at_its_line(at: Index, is_fasta: bool, buffer_bytes in 1..99u64) {
        let lines = if is_fasta { &FASTA[..] } else { &FASTQ };
        let line = 1 + at.index(lines.len() - 1);
        let text = format!("{}\r{}\n", lines[..line].join("\n"), lines[line..].join("\n"));
        let error = read(&text, buffer_bytes).unwrap_err();
        prop_assert!(error.starts_with(&format!("reads: line {line}: it has a carriage return")), "{error}");
    }
}

#[test]
fn a_huge_run_of_blanks_may_end_a_line_but_is_not_held_in_memory() {
    let blanks = " ".repeat(2 << 20);
    assert_eq!(read(&format!(">a\nAC{blanks}\nGT\n"), 1 << 16).unwrap()[0][1], "ACGT");
    assert!(read(&format!(">a\nAC{blanks}GT\n"), 1 << 16).unwrap_err().contains("blanks in a row"));
}
