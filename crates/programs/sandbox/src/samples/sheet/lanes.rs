//! In which columns two rows of one sample may differ.
//!
//! Rows of one name are added up as lanes. If they differ in a `patient` or a `replicate`, that would pool two organisms' reads.
//! Nobody can list all such columns, so the list is of the others: those that describe a file, or how it was sequenced.

use super::{checksums, columns::words_of, unread::NOTES};

/// A column with one of these words is a lane's own.
const OF_A_LANE: [&str; 45] = [
    "filesize",
    "lane",
    "lanes",
    "run",
    "runid",
    "flowcell",
    "fcid",
    "library",
    "lib",
    "barcode",
    "index",
    "instrument",
    "platform",
    "sequencer",
    "sequencing",
    "seq",
    "read",
    "reads",
    "readgroup",
    "rg",
    "bases",
    "bytes",
    "layout",
    "paired",
    "single",
    "strandedness",
    "file",
    "files",
    "filename",
    "path",
    "url",
    "fastq",
    "fasta",
    "fast",
    "bam",
    "bai",
    "cram",
    "crai",
    "sra",
    "submitted",
    "ftp",
    "aspera",
    "galaxy",
    "chemistry",
    "basecaller",
];
/// Beside one of those, these words say that the column is the sample's after all, as in `patient_index`.
const OF_A_SAMPLE: [&str; 12] = [
    "type",
    "source",
    "strategy",
    "sample",
    "patient",
    "subject",
    "donor",
    "individual",
    "replicate",
    "rep",
    "cell",
    "cells",
];
/// The further columns in which the runs of one sample differ at ENA.
const OF_A_RUN_AT_ENA: [&str; 9] = [
    "experiment_",
    "submission_",
    "base_count",
    "nominal_",
    "first_created",
    "first_public",
    "last_updated",
    "center_name",
    "tag",
];

/// Whether a sample's lanes may differ in this column. `is_of_ena` says that the sheet was made from one of ENA's reports.
pub fn may_differ(column: &str, is_of_ena: bool) -> bool {
    let words = words_of(column).join(" ").replace("flow cell", "flowcell");
    let has = |wanted: &[&str]| words.split(' ').any(|word| wanted.contains(&word));
    (has(&OF_A_LANE) || has(&NOTES)) && !has(&OF_A_SAMPLE)
        || checksums::may_have_checksums(column)
        || is_of_ena && OF_A_RUN_AT_ENA.iter().any(|start| column.to_lowercase().starts_with(start))
}
