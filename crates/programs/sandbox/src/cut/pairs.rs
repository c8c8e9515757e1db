//! Read pairs: two FASTQ files, whose records are taken in turn. A part then never separates a read from its mate.

use std::{
    io,
    ops::Range,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
};

use assay_program::{CutError, InputFile, InputSummary, text::SequenceFormat};

use super::PartCutter;
use crate::params::InputSettings;

const BATCH_BYTES: usize = 32 << 10;
/// 64 MiB. One program may be writing to both pipes, and would stop if that of the longer reads were not read on while a
/// batch of the shorter ones fills.
const PIPE_BATCHES_AHEAD: usize = 2048;
const FILE_BATCHES_AHEAD: usize = 16;

impl PartCutter<'_> {
    /// The parser reads a file to its end, so each of the two has a thread.
    pub(super) fn add_pairs(
        &mut self,
        input: &InputSettings,
        files: &[InputFile; 2],
    ) -> Result<[InputSummary; 2], CutError> {
        thread::scope(|scope| {
            let start = |file| {
                let is_pipe = InputFile::bytes(file).is_none();
                let (to, batches) =
                    mpsc::sync_channel(if is_pipe { PIPE_BATCHES_AHEAD } else { FILE_BATCHES_AHEAD });
                (
                    scope.spawn(move || parse(input, file, &to)),
                    Reads { batches, batch: Vec::new(), record: 0..0 },
                )
            };
            let [(first, reads), (second, mates)] = files.each_ref().map(start);
            let paired = self.interleave(files, reads, mates);
            match [first, second].map(|parser| parser.join().expect("the parser does not panic")) {
                [Ok(first), Ok(second)] => paired.map(|()| [first, second]),
                // A malformed file seems to end early, and its own error says why.
                [Err(error), _] | [_, Err(error)] if !matches!(error, CutError::Emit(_)) => Err(error),
                _ => Err(paired.expect_err("a parser is stopped only by a failure here")),
            }
        })
    }

    fn interleave(
        &mut self,
        [first, second]: &[InputFile; 2],
        mut reads: Reads,
        mut mates: Reads,
    ) -> Result<(), CutError> {
        for number in 1u64.. {
            let (file, cause) = match (reads.next(), mates.next()) {
                (None, None) => break,
                (Some(read), Some(mate)) if are_mates(name(read), name(mate)) => {
                    self.part.extend_from_slice(read);
                    self.part.extend_from_slice(mate);
                    self.end_record().map_err(CutError::Emit)?;
                    continue;
                }
                (Some(read), Some(mate)) => {
                    let [read, mate] = [read, mate].map(|record| name(record).escape_ascii());
                    (second, format!("{mate} is not the mate of {read} in {}", first.name))
                }
                (Some(_), None) => (second, format!("the file ends, but {} has more reads", first.name)),
                (None, Some(_)) => (first, format!("the file ends, but {} has more reads", second.name)),
            };
            return Err(file.malformed(format!("read {number}"), cause));
        }
        Ok(())
    }
}

fn parse(
    input: &InputSettings,
    file: &InputFile,
    to: &SyncSender<Vec<u8>>,
) -> Result<InputSummary, CutError> {
    let mut send = |batch| to.send(batch).map_err(|_| io::ErrorKind::BrokenPipe.into());
    let mut batches = PartCutter::new(BATCH_BYTES, None, &mut send);
    let summary = batches.add_sequences(input, file, SequenceFormat::Fastq)?;
    batches.finish().map(|()| summary)
}

/// The records of one file, each of exactly four lines.
struct Reads {
    batches: Receiver<Vec<u8>>,
    batch: Vec<u8>,
    record: Range<usize>,
}

impl Reads {
    fn next(&mut self) -> Option<&[u8]> {
        if self.record.end == self.batch.len() {
            (self.batch, self.record) = (self.batches.recv().ok()?, 0..0);
        }
        let start = self.record.end;
        self.record = start..start + memchr::memchr_iter(b'\n', &self.batch[start..]).nth(3)? + 1;
        Some(&self.batch[self.record.clone()])
    }
}

/// A record's name, without the `/1` or `/2` by which older instruments tell mates apart.
fn name(record: &[u8]) -> &[u8] {
    match record.split(u8::is_ascii_whitespace).next().unwrap_or_default() {
        [name @ .., b'/', b'1' | b'2'] | name => name,
    }
}

/// `fastq-dump --readids` names a pair `RUN.SPOT.1` and `RUN.SPOT.2`, or with higher numbers if the spot has barcodes. But
/// `RUN.1` and `RUN.2` are two spots.
fn are_mates(read: &[u8], mate: &[u8]) -> bool {
    read == mate || spot(read).is_some_and(|own| spot(mate) == Some(own))
}

fn spot(name: &[u8]) -> Option<&[u8]> {
    let [spot @ .., b'.', b'1'..=b'9'] = name else { return None };
    spot.contains(&b'.').then_some(spot)
}
