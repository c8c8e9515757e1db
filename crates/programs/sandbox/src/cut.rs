//! Cutting files into parts of whole records. The parts depend on the files' bytes and order, and nothing else.

use std::{
    io::{self, BufRead, Read},
    mem,
};

use assay_program::{
    CutError, InputFile, InputSummary,
    text::{InputContents, Line, Records, SequenceFormat, StopReading, read_records},
};

use crate::params::{InputSettings, PART_BYTES_MAX, RecordSplit};

/// A part ends with the first record that brings it to `part_bytes`. Small files share a part.
pub fn cut(
    input: &InputSettings,
    files: &[InputFile],
    emit: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<Vec<InputSummary>, CutError> {
    let mut parts = PartCutter { part: Vec::new(), part_bytes: input.part_bytes as usize, emit };
    let read = |file| {
        let mut contents =
            if input.inflate { InputContents::open(file) } else { InputContents::open_verbatim(file) }?;
        skip_header(file, &mut contents, &input.header)?;
        match input.split {
            RecordSplit::Lines => parts.add_lines(file, contents),
            RecordSplit::RecordBytes(bytes) => parts.add_fixed(file, contents, bytes.into()),
            RecordSplit::Fasta => parts.add_sequences(contents, SequenceFormat::Fasta),
            RecordSplit::Fastq => parts.add_sequences(contents, SequenceFormat::Fastq),
        }
    };
    let summaries = files.iter().map(read).collect::<Result<_, _>>()?;
    if !parts.part.is_empty() {
        (parts.emit)(parts.part).map_err(CutError::Emit)?;
    }
    Ok(summaries)
}

/// The first record of a part that [`cut`] made.
pub fn first_record(split: RecordSplit, mut part: impl BufRead) -> io::Result<Vec<u8>> {
    let mut record = Vec::new();
    let lines = match split {
        RecordSplit::RecordBytes(bytes) => {
            return part.take(bytes.into()).read_to_end(&mut record).map(|_| record);
        }
        RecordSplit::Lines => 1,
        RecordSplit::Fasta => 2,
        RecordSplit::Fastq => 4,
    };
    for _ in 0..lines {
        part.read_until(b'\n', &mut record)?;
    }
    Ok(record)
}

fn skip_header(file: &InputFile, contents: &mut InputContents, header: &[u8]) -> Result<(), CutError> {
    let mut found = Vec::new();
    let read = contents.reader().take(header.len() as u64).read_to_end(&mut found);
    read.map_err(|cause| contents.explain("byte 0".into(), cause))?;
    if found == header {
        return Ok(());
    }
    Err(file.malformed("byte 0", format!("begins with {found:02x?}, and not with the header {header:02x?}")))
}

struct PartCutter<'a> {
    part: Vec<u8>,
    part_bytes: usize,
    emit: &'a mut dyn FnMut(Vec<u8>) -> io::Result<()>,
}

impl PartCutter<'_> {
    fn end_record(&mut self) -> io::Result<()> {
        if self.part.len() >= self.part_bytes { (self.emit)(mem::take(&mut self.part)) } else { Ok(()) }
    }

    fn add_lines(&mut self, file: &InputFile, mut contents: InputContents) -> Result<InputSummary, CutError> {
        let (mut lines, mut first_bytes) = (0, Vec::new());
        loop {
            let (place, start) = (|| format!("line {}", lines + 1), self.part.len());
            let read = contents.reader().take(PART_BYTES_MAX).read_until(b'\n', &mut self.part);
            match read.map_err(|cause| contents.explain(place(), cause))? as u64 {
                0 => return Ok(contents.summary(lines)),
                _ if self.part.ends_with(b"\n") => {}
                PART_BYTES_MAX => {
                    return Err(file.malformed(place(), format!("is over {PART_BYTES_MAX} bytes long")));
                }
                // Otherwise a file's last line would run into the next file's first.
                _ => self.part.push(b'\n'),
            }
            if lines < 3 {
                first_bytes.push(self.part[start]);
                warn_if_sequences(file, &first_bytes);
            }
            lines += 1;
            self.end_record().map_err(CutError::Emit)?;
        }
    }

    fn add_fixed(
        &mut self,
        file: &InputFile,
        mut contents: InputContents,
        record_bytes: u64,
    ) -> Result<InputSummary, CutError> {
        let mut records = 0;
        loop {
            let place = |records| format!("record {}", records + 1);
            let wanted = ((self.part_bytes - self.part.len()) as u64).next_multiple_of(record_bytes);
            let read = contents.reader().take(wanted).read_to_end(&mut self.part);
            let bytes = read.map_err(|cause| contents.explain(place(records), cause))? as u64;
            records += bytes / record_bytes;
            match (bytes, bytes % record_bytes) {
                (0, _) => return Ok(contents.summary(records)),
                (_, 0) => self.end_record().map_err(CutError::Emit)?,
                (_, torn) => {
                    let cause = format!("ends after {torn} of its {record_bytes} bytes");
                    return Err(file.malformed(place(records), cause));
                }
            }
        }
    }

    fn add_sequences(
        &mut self,
        contents: InputContents,
        format: SequenceFormat,
    ) -> Result<InputSummary, CutError> {
        let last = if format == SequenceFormat::Fasta { Line::Sequence } else { Line::Qualities };
        let mut sequences = SequenceNormalizer { parts: self, last, at: Line::Header, record_bytes: 0 };
        read_records(contents, Some(format), &mut sequences)
    }
}

/// `first_bytes` holds the first byte of each of a file's lines so far.
fn warn_if_sequences(file: &InputFile, first_bytes: &[u8]) {
    let (format, split) = match first_bytes {
        [b'@', _, b'+'] => ("FASTQ", "fastq"),
        [b'>', letter] if letter.is_ascii_alphabetic() => ("FASTA", "fasta"),
        _ => return,
    };
    file.warn(&format!(
        "it looks like {format}, which split = \"lines\" cuts in mid-record; use split = \"{split}\""
    ));
}

/// Rewrites FASTA and FASTQ so that kernels meet one form only: two or four lines a record, each ended by LF.
struct SequenceNormalizer<'a, 'p> {
    parts: &'a mut PartCutter<'p>,
    /// A record's last line, and the one being written.
    last: Line,
    at: Line,
    record_bytes: u64,
}

impl SequenceNormalizer<'_, '_> {
    /// Ends the lines before `line`. The parser says nothing of an empty line at the end of a file.
    fn advance_to(&mut self, line: Line) {
        let ends = line as usize - self.at as usize;
        self.parts.part.extend(std::iter::repeat_n(b'\n', ends));
        self.at = line;
    }
}

impl Records for SequenceNormalizer<'_, '_> {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        self.record_bytes += text.len() as u64;
        if self.record_bytes > PART_BYTES_MAX {
            return Err(StopReading::Refused(format!("the record is over {PART_BYTES_MAX} bytes long")));
        }
        self.advance_to(line);
        self.parts.part.extend_from_slice(text);
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.advance_to(self.last);
        self.parts.part.push(b'\n');
        (self.at, self.record_bytes) = (Line::Header, 0);
        self.parts.end_record().map_err(StopReading::Emit)
    }
}
