//! Cutting files into parts of whole records. The parts depend on the files' bytes and order, and nothing else.

mod pairs;

use std::{
    io::{self, BufRead, Read},
    mem,
};

use assay_program::{
    CutError, Fingerprinter, InputFile, InputSummary,
    text::{InputContents, Line, Records, SequenceFormat, StopReading, read_records},
};

use crate::{
    params::{InputSettings, RECORD_BYTES_MAX, RecordSplit},
    samples::{LABEL_BYTES, SampleTable},
};

/// A line may have any bytes, but a whole disk sector of zeros is one that was never written.
const HOLE: [u8; 512] = [0; 512];

/// A part ends with the first record that brings it to `part_bytes`. Small files share a part, but samples do not.
pub fn cut(
    input: &InputSettings,
    table: Option<&SampleTable>,
    files: &[InputFile],
    emit: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<Vec<InputSummary>, CutError> {
    let part_bytes = input.part_bytes as usize;
    let Some(table) = table else { return PartCutter::new(part_bytes, None, emit).add_all(input, files) };
    let expected: u64 = table.samples.iter().map(|sample| u64::from(sample.files)).sum();
    if expected != files.len() as u64 {
        let cause =
            format!("they name {expected} files, which stand for {}; give each file's own name", files.len());
        return Err(CutError::Malformed { file: "the input".into(), place: "its samples".into(), cause });
    }
    let (mut summaries, mut rest) = (Vec::new(), files);
    for (number, sample) in (0..).zip(&table.samples).filter(|_| input.split != RecordSplit::None) {
        let files = rest.split_off(..sample.files as usize).expect("they were counted");
        summaries.extend(PartCutter::new(part_bytes, Some(number), emit).add_all(input, files)?);
    }
    Ok(summaries)
}

/// A part that [`cut`] made, up to the end of its first record.
pub fn first_record(input: &InputSettings, mut part: impl BufRead) -> io::Result<Vec<u8>> {
    let mut record = Vec::new();
    let (bytes, lines) = record_shape(input.split);
    let label_bytes = if input.samples { LABEL_BYTES as u64 } else { 0 };
    part.by_ref().take(label_bytes + bytes).read_to_end(&mut record)?;
    for _ in 0..lines {
        part.read_until(b'\n', &mut record)?;
    }
    Ok(record)
}

/// How many bytes a record of a part has, or else how many lines.
fn record_shape(split: RecordSplit) -> (u64, usize) {
    match split {
        RecordSplit::None | RecordSplit::File => (1, 0),
        RecordSplit::RecordBytes(bytes) => (bytes.into(), 0),
        RecordSplit::Lines => (0, 1),
        RecordSplit::Fasta => (0, 2),
        RecordSplit::Fastq => (0, 4),
        RecordSplit::FastqPairs => (0, 8),
    }
}

/// Opens a file, and reads past its header.
fn open<'a>(input: &InputSettings, file: &'a InputFile) -> Result<InputContents<'a>, CutError> {
    let mut contents =
        if input.inflate { InputContents::open(file) } else { InputContents::open_verbatim(file) }?;
    if input.inflate && input.split == RecordSplit::Lines && input.header.is_empty() {
        contents.require_decoded_text()?;
    }
    let (header, mut found) = (&input.header, Vec::new());
    let read = contents.reader().take(header.len() as u64).read_to_end(&mut found);
    read.map_err(|cause| contents.explain("byte 0".into(), cause))?;
    if found == *header {
        return Ok(contents);
    }
    Err(file.malformed("byte 0", format!("begins with {found:02x?}, and not with the header {header:02x?}")))
}

/// Has `read` read a file in which any bytes are legal, so that nothing else would refuse an error page.
fn any_text(
    input: &InputSettings,
    file: &InputFile,
    read: impl FnOnce(InputContents) -> Result<InputSummary, CutError>,
) -> Result<InputSummary, CutError> {
    let mut contents = open(input, file)?;
    let sign = if input.header.is_empty() { contents.sign_of_error_page()? } else { None };
    let summary = read(contents)?;
    Ok(summary.doubted(sign.map(|sign| file.doubt(sign))))
}

/// Cuts one sample, or all of an input that has none.
struct PartCutter<'a> {
    /// What every part begins with.
    label: Vec<u8>,
    part: Vec<u8>,
    /// The size of a full part, with its label.
    part_bytes: usize,
    emit: &'a mut dyn FnMut(Vec<u8>) -> io::Result<()>,
}

impl<'a> PartCutter<'a> {
    fn new(
        part_bytes: usize,
        sample: Option<u32>,
        emit: &'a mut dyn FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Self {
        let label: Vec<_> = sample.into_iter().flat_map(u32::to_le_bytes).collect();
        Self { part: label.clone(), part_bytes: label.len() + part_bytes, label, emit }
    }

    fn add_all(
        mut self,
        input: &InputSettings,
        mut files: &[InputFile],
    ) -> Result<Vec<InputSummary>, CutError> {
        let mut summaries = Vec::new();
        while let Some(file) = files.first() {
            let read = match input.split {
                RecordSplit::None => return Err(file.malformed("byte 0", "the pipeline has no `input`")),
                _ if file.is_cut => vec![self.add_cut(file, input.split)?],
                RecordSplit::FastqPairs => {
                    let alone = || file.malformed("line 1", "it has no mate; give the files two by two");
                    let pair = files.first_chunk().filter(|[_, mate]| !mate.is_cut);
                    self.add_pairs(input, pair.ok_or_else(alone)?)?.into()
                }
                RecordSplit::File => {
                    vec![InputSummary {
                        records: 1,
                        ..any_text(input, file, |it| self.add_fixed(file, it, 1))?
                    }]
                }
                RecordSplit::RecordBytes(bytes) => {
                    vec![any_text(input, file, |it| self.add_fixed(file, it, bytes.into()))?]
                }
                RecordSplit::Lines => vec![any_text(input, file, |it| self.add_lines(file, it))?],
                RecordSplit::Fasta => vec![self.add_sequences(input, file, SequenceFormat::Fasta)?],
                RecordSplit::Fastq => vec![self.add_sequences(input, file, SequenceFormat::Fastq)?],
            };
            files = &files[read.len()..];
            summaries.extend(read);
        }
        self.finish().map(|()| summaries)
    }

    fn end_record(&mut self) -> io::Result<()> {
        if self.part.len() < self.part_bytes {
            return Ok(());
        }
        (self.emit)(mem::replace(&mut self.part, self.label.clone()))
    }

    /// A sample always ends in a short part, if only of its label.
    fn finish(self) -> Result<(), CutError> {
        if self.part.is_empty() { Ok(()) } else { (self.emit)(self.part).map_err(CutError::Emit) }
    }

    /// Adds records that [`cut`] has put in parts before. They then end parts where their own files' records would.
    fn add_cut(&mut self, file: &InputFile, split: RecordSplit) -> Result<InputSummary, CutError> {
        let (mut contents, (bytes, lines)) = (InputContents::open_verbatim(file)?, record_shape(split));
        if lines == 0 {
            return self.add_fixed(file, contents, bytes);
        }
        let mut records = 0;
        loop {
            for _ in 0..lines {
                let read = contents.reader().read_until(b'\n', &mut self.part);
                if read.map_err(|cause| file.unreadable(cause))? == 0 {
                    return Ok(contents.summary(records));
                }
            }
            records += 1;
            self.end_record().map_err(CutError::Emit)?;
        }
    }

    fn add_lines(&mut self, file: &InputFile, mut contents: InputContents) -> Result<InputSummary, CutError> {
        let (mut lines, mut first_bytes, mut fingerprint) = (0, Vec::new(), Fingerprinter::default());
        let mut doubt = None;
        loop {
            let (place, start) = (|| format!("line {}", lines + 1), self.part.len());
            let read = contents.reader().take(RECORD_BYTES_MAX).read_until(b'\n', &mut self.part);
            match read.map_err(|cause| contents.explain(place(), cause))? as u64 {
                0 => return Ok(contents.summary(lines).fingerprinted(fingerprint).doubted(doubt)),
                _ if self.part.ends_with(b"\n") => {}
                RECORD_BYTES_MAX => {
                    return Err(file.malformed(place(), format!("is over {RECORD_BYTES_MAX} bytes long")));
                }
                // Otherwise a file's last line would run into the next file's first.
                _ => contents.accept_unended_line(lines + 1).map(|()| self.part.push(b'\n'))?,
            }
            let line = &self.part[start..];
            fingerprint.update(line);
            if line.len() > HOLE.len() && memchr::memmem::find(line, &HOLE).is_some() {
                return Err(
                    file.malformed(place(), "it has a block of zeros: the file is unfinished or damaged")
                );
            }
            if lines < 3 {
                first_bytes.push(self.part[start]);
                doubt = doubt.or_else(|| doubt_if_sequences(file, &first_bytes));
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
        let (mut records, mut fingerprint) = (0, Fingerprinter::default());
        loop {
            let place = |records| format!("record {}", records + 1);
            let wanted = ((self.part_bytes - self.part.len()) as u64).next_multiple_of(record_bytes);
            let read = contents.reader().take(wanted).read_to_end(&mut self.part);
            let bytes = read.map_err(|cause| contents.explain(place(records), cause))? as u64;
            fingerprint.update(&self.part[self.part.len() - bytes as usize..]);
            records += bytes / record_bytes;
            match (bytes, bytes % record_bytes) {
                (0, _) => return Ok(contents.summary(records).fingerprinted(fingerprint)),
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
        input: &InputSettings,
        file: &InputFile,
        format: SequenceFormat,
    ) -> Result<InputSummary, CutError> {
        let last = if format == SequenceFormat::Fasta { Line::Sequence } else { Line::Qualities };
        let mut sequences = SequenceNormalizer { parts: self, last, at: Line::Header, record_bytes: 0 };
        let mut read = |contents: InputContents| read_records(contents, Some(format), &mut sequences);
        if input.inflate && input.header.is_empty() {
            InputContents::read_sequences(file, read)
        } else {
            read(open(input, file)?)
        }
    }
}

/// `first_bytes` holds the first byte of each of a file's lines so far.
fn doubt_if_sequences(file: &InputFile, first_bytes: &[u8]) -> Option<String> {
    let (format, split) = match first_bytes {
        [b'@', _, b'+'] => ("FASTQ", "fastq"),
        [b'>', letter] if letter.is_ascii_alphabetic() => ("FASTA", "fasta"),
        _ => return None,
    };
    Some(file.doubt(&format!(
        "it looks like {format}, which split = \"lines\" cuts in mid-record; use split = \"{split}\""
    )))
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
        if self.record_bytes > RECORD_BYTES_MAX {
            return Err(StopReading::Refused(format!("the record is over {RECORD_BYTES_MAX} bytes long")));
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
