//! Refusing a pipeline's compressed files before their upload, if they are too large only once unpacked.
//!
//! No format tells that size reliably, and no guess may refuse an input. So files that seem too large are cut once, to find out.

use std::{cmp::Reverse, io, io::Read, sync::Arc};

use assay_api::Fleet;
use assay_dataflow::{PARTS_MAX, Pipeline};
use assay_program::{InputFile, Program, text::InputContents};
use indicatif::ProgressBar;

use crate::{
    JobRequest, LocalFile,
    input::{MeasuredInput, ReadOptions, warn},
    plan::{check_parts, check_size},
    upload::Cutter,
};

/// It holds a whole block of bzip2.
const SAMPLE_BYTES: u64 = 1 << 20;
const UNPACKED_SAMPLE_BYTES_MAX: u64 = 256 << 20;
/// The rest of the input may be this much more compressible than the sample.
const MARGIN: u64 = 2;

pub(crate) async fn check(
    (request, input): (&JobRequest, &MeasuredInput<'_>),
    (draft, fleet): (&Pipeline, Fleet),
    program: Arc<dyn Program>,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let stores_text = request.plan.bytes_despite_declaration(u64::MAX) > 0;
    if !stores_text || input.may_break_off() {
        return Ok(());
    }
    let cutting = request.cutting(draft, input);
    let may_not_fit = |guess: &u64| check_size(draft, cutting, guess.saturating_mul(MARGIN), fleet).is_err();
    let Some(guess) = guess_bytes(input.files).filter(may_not_fit) else { return Ok(()) };
    warn(
        progress,
        "once unpacked, the input may be too large for this pipeline. It is read first, to find out",
    );
    let options = ReadOptions { checksums: false, ..request.options.clone() };
    let cutter = Cutter::start(program, input.files, cutting, &options, &ProgressBar::hidden());
    let (parts, bytes) = cutter.count_up_to(PARTS_MAX as usize).await?;
    // If the counting has stopped short, the guess gives the better advice.
    let bytes = if parts > PARTS_MAX.into() { bytes.max(guess) } else { bytes };
    check_parts(draft, cutting, (parts, bytes), fleet)
}

/// The files' size if all unpack as the start of the largest compressed one does. `None` if none is compressed.
fn guess_bytes(files: &[LocalFile]) -> Option<u64> {
    let mut by_size = Vec::from_iter(files.iter().map(LocalFile::input_file));
    by_size.sort_by_key(|file| Reverse(file.bytes()));
    let head = by_size.iter().find(|file| file.compressor().is_some())?.head(SAMPLE_BYTES);
    let sample = InputFile::in_memory("sample", &head);
    let mut contents = InputContents::open(&sample).ok()?;
    let mut text = contents.reader().take(UNPACKED_SAMPLE_BYTES_MAX);
    // A sample that is not the whole file ends in an error.
    _ = io::copy(&mut text, &mut io::sink());
    let ratio = (UNPACKED_SAMPLE_BYTES_MAX - text.limit()) as f64 / head.len() as f64;
    Some(
        (by_size.iter().filter_map(|file| file.bytes()).map(|bytes| bytes as f64).sum::<f64>() * ratio)
            as u64,
    )
}
