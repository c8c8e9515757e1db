//! What the ending of a file's name says of its format.

use assay_program::shown_name;

pub const COMPRESSIONS: [&str; 5] = ["gz", "bgz", "zst", "xz", "bz2"];
pub const FASTQ: [&str; 2] = ["fq", "fastq"];
/// Besides FASTQ, these hold nothing but reads.
pub const OTHER_READS: [&str; 5] = ["bam", "ubam", "sam", "cram", "sra"];
/// These may hold reads, or something else, such as a reference.
pub const PERHAPS_READS: [&str; 4] = ["fa", "tar", "tgz", "zip"];

/// `runs/ann.FNA.2.gz` has the format `fa`.
pub fn format_of(file: &str) -> Option<String> {
    let name = shown_name(file).rsplit('/').next()?.to_lowercase();
    let is_format = |end: &&str| !COMPRESSIONS.contains(end) && end.contains(char::is_alphabetic);
    let ending = name.split_once('.')?.1.rsplit('.').find(is_format)?;
    Some(if ["fasta", "fna", "fas"].contains(&ending) { "fa" } else { ending }.into())
}

pub fn has_format(file: &str, formats: &[&str]) -> bool {
    format_of(file).is_some_and(|format| formats.contains(&&*format))
}

pub fn is_sequence_file(file: &str) -> bool {
    has_format(file, &FASTQ) || has_format(file, &OTHER_READS) || has_format(file, &["fa"])
}
