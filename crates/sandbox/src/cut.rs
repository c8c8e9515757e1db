//! Cutting files into parts of whole records. The parts depend on the files' bytes and order, and nothing else.

use std::{
    io::{self, BufRead, BufReader, Read},
    mem,
};

use assay_kernel::{CutError, InputFile, InputSummary};

use crate::params::{Input, PART_BYTES_MAX, Split};

/// A part ends with the first record that brings it to `part_bytes`. Small files share a part.
pub fn cut(
    input: Input,
    files: &[InputFile],
    emit: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<Vec<InputSummary>, CutError> {
    let mut part = Vec::new();
    let mut summaries = Vec::new();
    for file in files {
        let mut records = Records::open(file, input.split)?;
        while records.append_next(&mut part)? {
            if part.len() as u64 >= input.part_bytes {
                emit(mem::take(&mut part)).map_err(CutError::Emit)?;
            }
        }
        summaries.push(records.read);
    }
    if !part.is_empty() {
        emit(part).map_err(CutError::Emit)?;
    }
    Ok(summaries)
}

struct Records {
    file: BufReader<Box<dyn Read + Send>>,
    split: Split,
    read: InputSummary,
}

impl Records {
    fn open(file: &InputFile, split: Split) -> Result<Self, CutError> {
        let reader =
            (file.open)().map_err(|cause| CutError::Unreadable { file: file.name.clone(), cause })?;
        let read = InputSummary { name: file.name.clone(), bytes: 0, records: 0 };
        Ok(Self { file: BufReader::with_capacity(256 << 10, reader), split, read })
    }

    /// Returns false at the end of the file.
    fn append_next(&mut self, part: &mut Vec<u8>) -> Result<bool, CutError> {
        let appended = match self.split {
            Split::Lines => (&mut self.file).take(PART_BYTES_MAX).read_until(b'\n', part),
            Split::RecordBytes(bytes) => (&mut self.file).take(bytes.into()).read_to_end(part),
        };
        let bytes =
            appended.map_err(|cause| CutError::Unreadable { file: self.read.name.clone(), cause })? as u64;
        match self.split {
            _ if bytes == 0 => return Ok(false),
            Split::Lines if part.ends_with(b"\n") => {}
            // Otherwise a file's last line would run into the next file's first.
            Split::Lines if bytes < PART_BYTES_MAX => part.push(b'\n'),
            Split::Lines => {
                return Err(self.malformed("line", format!("is over {PART_BYTES_MAX} bytes long")));
            }
            Split::RecordBytes(whole) if bytes == u64::from(whole) => {}
            Split::RecordBytes(whole) => {
                return Err(self.malformed("record", format!("ends after {bytes} of its {whole} bytes")));
            }
        }
        self.read.bytes += bytes;
        self.read.records += 1;
        Ok(true)
    }

    fn malformed(&self, unit: &str, cause: String) -> CutError {
        let place = format!("{unit} {}", self.read.records + 1);
        CutError::Malformed { file: self.read.name.clone(), place, cause }
    }
}
