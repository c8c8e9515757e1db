//! Every command that assay or its manual advises for reading an input.
//!
//! `--from-command` sees only an exit status, and many tools exit with 0 on a file that is cut short or damaged. So a command is advised
//! only from this table, and a test runs each entry on damaged files. `journal/advised-commands.md` lists those that failed it.

use std::fmt;

/// A command that prints a file's contents. It is shown as the words that advise it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advice {
    /// What the user must run first, for damage that `command` passes over.
    pub check: Option<&'static str>,
    /// Its words in capitals are for the user to fill in.
    pub command: &'static str,
}

macro_rules! table {
    ($($name:ident = $command:literal $(after $check:literal)?;)*) => {
        $(#[doc = concat!("`", $command, "`")]
        pub const $name: Advice = Advice { check: table!(@check $($check)?), command: $command };)*
        /// All of them.
        pub const ALL: &[Advice] = &[$($name),*];
    };
    (@check) => { None };
    (@check $check:literal) => { Some($check) };
}

table! {
    GZIP = "gzip -dc FILE";
    BZIP2 = "bzip2 -dc FILE";
    XZ = "xz -dc FILE";
    ZSTD = "zstd -dc FILE";
    ZSTD_LONG = "zstd -dc --long=31 FILE";
    ZSTD_DICTIONARY = "zstd -dc -D DICTIONARY FILE";
    ZLIB = "pigz -dc FILE";
    LZ4 = "lz4 -dc FILE";
    LZIP = "lzip -dc FILE";
    LZOP = "lzop -dc FILE";
    UTF_16 = "iconv -f UTF-16 -t UTF-8 FILE";
    UTF_32 = "iconv -f UTF-32 -t UTF-8 FILE";
    CARRIAGE_RETURNS = "perl -pe 'tr/\\r/\\n/' FILE";
    CRAM = "samtools fastq FILE" after "samtools quickcheck -u FILE";
    DOWNLOAD = "curl -fsSL URL";
    DOWNLOAD_WITH_COOKIES = "curl -fsSL --cookie \"\" URL";
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(check) = self.check {
            write!(f, "see that `{check}` finds it whole, and then ")?;
        }
        let quote = if self.command.contains('\'') { '"' } else { '\'' };
        write!(f, "read it with --from-command {quote}{}{quote}", self.command)
    }
}
