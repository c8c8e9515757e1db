//! A sheet whose samples are counted in a job each. Whatever the grid would refuse in it is refused here, before any upload.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use assay_api::NewSample;
use assay_program::refused_name;
use assay_sandbox::{SampleSheet, SheetOptions, flag_to_ignore};

use super::{dataset, expand_cells};

/// Only a study keeps the sheet's fields.
pub fn read(path: &Path, options: &SheetOptions, is_of_a_study: bool) -> anyhow::Result<SampleSheet> {
    let sheet = SampleSheet::read_with(path, options)?;
    let in_sheet = || path.display().to_string();
    check_files(&sheet).with_context(in_sheet)?;
    if is_of_a_study {
        sheet.check_can_be_shared()?;
        sheet.samples().try_for_each(|(sample, _)| check_size(&sheet, sample)).with_context(in_sheet)?;
    }
    Ok(sheet)
}

/// The files that one sample's cells stand for. If this fails, a study's other samples go on.
pub fn files_of(
    sheet: &SampleSheet,
    path: &Path,
    (sample, cells): (&str, &[PathBuf]),
) -> anyhow::Result<Vec<PathBuf>> {
    // A study stores the refusal, so it does not name the sheet's folder.
    ensure!(sheet.check_has_files(sample).is_ok(), "the report lists no files for one of its runs");
    let files = expand_cells(path, cells)?;
    dataset::refuse_among(&files).map(|()| files)
}

fn check_files(sheet: &SampleSheet) -> anyhow::Result<()> {
    if sheet.files().is_empty() {
        sheet.samples().try_for_each(|(sample, _)| sheet.check_has_files(sample))?;
        bail!("it needs a column \"file\"");
    }
    if let Some((column, file)) = sheet.unread_files().next() {
        bail!(
            "its column \"{column}\" names {}, which would not be counted. If that has reads, call the column \"mate\" or \
             \"long_reads\", or give its files rows of their own. Otherwise give {}",
            refused_name(&file.to_string_lossy()),
            flag_to_ignore(column)
        );
    }
    dataset::refuse_among(&sheet.files())
}

fn check_size(sheet: &SampleSheet, sample: &str) -> anyhow::Result<()> {
    let fields = sheet.fields(sample);
    let bytes: usize = fields.iter().map(|(column, field)| column.len() + field.len()).sum();
    match fields.iter().max_by_key(|(_, field)| field.len()) {
        Some((longest, _)) if bytes > NewSample::FIELDS_BYTES_MAX => bail!(
            "the fields of sample {sample} have {bytes} bytes, and a study keeps {} at most. To leave the longest out, give \
             {}",
            NewSample::FIELDS_BYTES_MAX,
            flag_to_ignore(longest)
        ),
        _ => Ok(()),
    }
}
