//! The doubts about an input that only its submitter can settle. Each is a refusal, which names the flag that settles it.

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use assay_program::{InputFile, InputSummary, Observed, text::InputContents};
use clap::builder::FalseyValueParser;

use super::{InputSource, Origin, beside::held_to_checksum_files};

const AS_IS: &str = "If the file is as you meant it, give --as-is";

// What a submitter has stated about an input. Clap would show a doc comment as its commands' own.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Waivers {
    /// Read pipes, which end in the same way whether their writer has finished or failed. The receipt records that you vouch for them
    #[arg(long, env = "ASSAY_TRUST_PIPE", value_parser = FalseyValueParser::new())]
    pub(super) trust_pipe: bool,
    /// Read files of mates that have unequal numbers of reads, as after each was filtered by itself
    #[arg(long)]
    allow_unequal_mates: bool,
    /// Do not compare a file with a checksum that lies beside it, as in FILE.md5 or MD5SUMS
    #[arg(long)]
    ignore_checksum_files: bool,
    /// Read a file as it is, though it seems not to be what was meant: RNA, sequences with spaces, or a web page
    #[arg(long)]
    as_is: bool,
    /// Whether the files' names come through a trusted pipe.
    #[arg(skip)]
    pub(super) has_piped_list: bool,
}

impl Waivers {
    /// Refuses what is in doubt before anything is read, and holds each file to the checksums beside it.
    ///
    /// That a pipe's data is compressed proves nothing, since `tool | gzip` ends well when `tool` fails.
    pub(crate) fn apply(self, input: &mut InputSource) -> anyhow::Result<()> {
        if let Some(pipe) = input.unwatched_pipe().filter(|_| !self.trust_pipe) {
            bail!(
                "{pipe} is a pipe. If its writer failed, part of the input would pass for all of it. Give the writer as \
                 --from-command 'TOOL ARGS', whose failure is seen. Or give --trust-pipe, which a receipt will record"
            );
        }
        input.waivers = self;
        for local in &mut input.files {
            if !self.ignore_checksum_files
                && local.bytes.is_some()
                && matches!(local.origin, Origin::ThisMachine)
            {
                local.file = held_to_checksum_files(local.file.clone());
            }
        }
        Ok(())
    }

    /// Refuses a list among `files`, or a `sheet`, that is a pipe. Call it before either is read.
    pub(crate) fn check_lists(&mut self, files: &[PathBuf], sheet: Option<&Path>) -> anyhow::Result<()> {
        let lists = files.iter().filter_map(|name| Some(Path::new(name.to_str()?.strip_prefix('@')?)));
        let Some(pipe) = lists.chain(sheet).find(|list| is_pipe(list)) else { return Ok(()) };
        ensure!(
            self.trust_pipe,
            "{} is a pipe. If its writer failed, some of the files would pass for all. Write it to a file first. Or give --trust-pipe, \
             which a receipt will record",
            pipe.display()
        );
        self.has_piped_list = true;
        Ok(())
    }

    /// Refuses what is in doubt once all has been `read`. A sheet has called some of those files `mates`.
    pub(crate) fn check_read<'a>(
        self,
        read: &'a [InputSummary],
        mates: impl IntoIterator<Item = [&'a InputSummary; 2]>,
    ) -> anyhow::Result<()> {
        let observed = || read.iter().map(|file| &file.observed);
        if let Some(doubt) = observed().find_map(|it| it.doubt.as_ref()).filter(|_| !self.as_is) {
            bail!("{doubt}. {AS_IS}");
        }
        let stated = mates.into_iter().find(|[one, other]| one.records != other.records);
        let stated = stated.map(|pair| pair.map(|file| (&*file.name, file.records)));
        match stated.or_else(|| Observed::unequal_mates(observed())).filter(|_| !self.allow_unequal_mates) {
            Some([(one, reads), (other, mates)]) => bail!(
                "{one} has {reads} reads, but its mate {other} has {mates}, so one seems to be cut short. If each was filtered by \
                 itself, give --allow-unequal-mates"
            ),
            None => Ok(()),
        }
    }
}

impl InputSource {
    /// Refuses a module or a side input of its pipeline for what would be refused in the input itself.
    pub(crate) fn check_program_file(&self, path: &Path) -> anyhow::Result<()> {
        ensure!(
            !is_pipe(path),
            "{} is a pipe, whose writer's failure would not show. Write it to a file first",
            path.display()
        );
        // One that lies in an earlier result has been proven.
        let Ok(file) = InputFile::at(path) else { return Ok(()) };
        if let Some(sign) =
            InputContents::open_verbatim(&file)?.sign_of_error_page()?.filter(|_| !self.waivers.as_is)
        {
            bail!("{}: {sign}. {AS_IS}", file.name);
        }
        let held = held_to_checksum_files(file);
        if held.has_stated_checksum() && !self.waivers.ignore_checksum_files {
            held.sha256()?;
        }
        Ok(())
    }
}

fn is_pipe(path: &Path) -> bool {
    InputFile::at(path).is_ok_and(|file| file.has_writer())
}
