//! Dividing a pipeline's input among machines.
//!
//! A user's kernels may depend on the order of the records, and on where parts end. Only samples never share a part, so a share
//! is a run of whole samples, and the shares' parts end to end are those of the whole input.

use std::io;

use assay_program::{CutError, InputFile, InputShare, InputSummary};

use crate::{
    cut::cut,
    params::InputSettings,
    samples::{LABEL_BYTES, SampleTable},
};

/// An input without samples is all in the first share.
pub fn cut_share(
    input: &InputSettings,
    table: Option<&SampleTable>,
    files: &[InputFile],
    share: InputShare,
    emit: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
) -> Result<Vec<InputSummary>, CutError> {
    let files_before =
        |table: &SampleTable, sample: usize| table.samples[..sample].iter().map(|it| it.files as usize).sum();
    let mut summaries: Vec<_> = files.iter().map(InputSummary::unread).collect();
    let is_divisible =
        |table: &&SampleTable| share.count > 1 && files.len() == files_before(table, table.samples.len());
    let Some(table) = table.filter(is_divisible) else {
        return if share.index == 0 { cut(input, table, files, emit) } else { Ok(summaries) };
    };
    let bound = |index: usize| table.samples.len() * index / usize::from(share.count);
    let samples = bound(share.index.into())..bound(usize::from(share.index) + 1);
    let ours = files_before(table, samples.start)..files_before(table, samples.end);
    let mut relabel = |mut part: Vec<u8>| {
        let label = part.first_chunk_mut::<LABEL_BYTES>().expect("a sample's part has its label");
        *label = (u32::from_le_bytes(*label) + samples.start as u32).to_le_bytes();
        emit(part)
    };
    let table = SampleTable { columns: Vec::new(), samples: table.samples[samples.clone()].into() };
    let read = cut(input, Some(&table), &files[ours.clone()], &mut relabel)?;
    summaries[ours].iter_mut().zip(&read).for_each(|(summary, read)| summary.add(read));
    Ok(summaries)
}
