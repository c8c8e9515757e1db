//! A job's input, and the one place where its kinds are told apart.
//!
//! [`names`] knows how each kind is spelled. An [`InputSource`] is checked before anything is asked of the grid, and a
//! [`MeasuredInput`] has its sizes. Other code need only know whether this machine reads it, or the notaries import it.

mod beside;
mod command;
mod doubts;
pub(crate) mod earlier;
mod kept;
mod measured;
pub(crate) mod names;
mod streamed;

use std::{
    collections::BTreeMap,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use assay_api::DatasetContents;
use assay_program::{InputFile, StatedChecksum, advice, read_saved_text, refused_name, shown_name};
use indicatif::ProgressBar;

pub use self::command::InputCommand;
use self::names::{STDIN, is_remote, is_url};
pub(crate) use self::{doubts::Waivers, measured::MeasuredInput};

/// The checksums that a sample sheet gives its files.
pub type StatedChecksums = BTreeMap<PathBuf, StatedChecksum>;

/// Where a job's input comes from. It has files or URLs, and never both.
#[derive(Clone)]
pub struct InputSource {
    /// Files and pipes, which this machine reads and uploads.
    pub(crate) files: Vec<LocalFile>,
    /// Objects in a bucket, and files on an archive or in results. Notaries read them, so they never pass through this machine.
    pub(crate) urls: Vec<String>,
    waivers: Waivers,
    /// The names of the files that a sheet calls mates.
    mates: Vec<[PathBuf; 2]>,
}

/// A file or a pipe on this machine.
#[derive(Clone)]
pub struct LocalFile {
    file: InputFile,
    /// Its size, or `None` for a pipe.
    pub bytes: Option<u64>,
    /// The first byte, which tells a planner the format.
    pub head: Vec<u8>,
    origin: Origin,
}

/// Where a [`LocalFile`]'s bytes come from.
#[derive(Clone)]
enum Origin {
    ThisMachine,
    Command { _process: Arc<command::Process> },
    Result,
    Dataset(Arc<DatasetContents>),
}

impl InputSource {
    /// Checks the names on a command line. `-` is the standard input, and `@LIST` stands for the names in the file
    /// `LIST`, one a line.
    pub fn inspect(names: &[PathBuf]) -> anyhow::Result<Self> {
        Self::of_names(&expand_lists(names)?, &[], |_| None)
    }

    /// The input that has exactly these names and then these commands, in this order. `streamed` gives the file of a name that stands for stored bytes.
    ///
    /// The notaries read an input that is all URLs and results. Any other is read here, since one part may hold records of two files.
    pub(crate) fn of_names(
        names: &[PathBuf],
        commands: &[InputCommand],
        streamed: impl Fn(&Path) -> Option<LocalFile>,
    ) -> anyhow::Result<Self> {
        ensure!(
            names.iter().filter(|name| **name == *STDIN).count() < 2,
            "the standard input can be read only once"
        );
        if commands.is_empty() && names.iter().all(|name| is_remote(name)) {
            return Ok(Self {
                files: Vec::new(),
                urls: names.iter().map(|name| name.display().to_string()).collect(),
                waivers: Waivers::default(),
                mates: Vec::new(),
            });
        }
        ensure!(
            !names.iter().any(|name| is_url(name)),
            "local files and URLs cannot be mixed, nor commands and URLs; give each to its own source of `assay job open`"
        );
        let file = |name: &PathBuf| streamed(name).map_or_else(|| LocalFile::inspect(name), Ok);
        let outputs = (1..).zip(commands).map(|(number, command)| Ok(command.output(number)));
        Ok(Self {
            files: names.iter().map(file).chain(outputs).collect::<Result<_, _>>()?,
            urls: Vec::new(),
            waivers: Waivers::default(),
            mates: Vec::new(),
        })
    }

    /// What messages and the receipt call each file.
    pub fn names(&self) -> Vec<String> {
        self.files
            .iter()
            .flat_map(LocalFile::names)
            .chain(self.urls.iter().map(|url| shown_name(url)))
            .collect()
    }

    /// Its files, for a command that has no grid. Otherwise it fails with `refusal`.
    pub(crate) fn only_local(self, refusal: &'static str) -> anyhow::Result<Vec<LocalFile>> {
        ensure!(self.urls.is_empty(), refusal);
        Ok(self.files)
    }

    /// Whether some of it is gone once it has been read.
    pub(crate) fn has_pipes(&self) -> bool {
        self.files.iter().any(|file| file.bytes.is_none())
    }

    /// Notes the pairs that its files are in, of all those that a sheet has.
    pub(crate) fn note_mates(&mut self, mates: &BTreeMap<PathBuf, PathBuf>) {
        let names = self.files.iter().map(|local| &local.file.name).chain(&self.urls);
        let names = std::collections::BTreeSet::from_iter(names.map(Path::new));
        let pairs = mates.iter().filter(|(file, mate)| names.contains(&***file) || names.contains(&***mate));
        self.mates = pairs.map(|(file, mate)| [file.clone(), mate.clone()]).collect();
    }

    /// The name of a pipe whose writer's failure would go unseen, if it has one.
    fn unwatched_pipe(&self) -> Option<&str> {
        let pipe = self.files.iter().find(|local| local.file.has_writer())?;
        Some(if pipe.file.name == STDIN { "the standard input" } else { &pipe.file.name })
    }

    /// Whether this machine can read all of it more than once. A download may be paid for.
    pub(crate) fn can_be_reread(&self) -> bool {
        self.urls.is_empty() && !self.has_pipes()
    }
}

/// These names, with those of each `@LIST` in its place. No list is left among them.
pub(crate) fn expand_lists(names: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
    expand_lists_from(names, &|line| line.into())
}

/// The same, where `resolve` says what a line of a list names.
pub(crate) fn expand_lists_from(
    names: &[PathBuf],
    resolve: &dyn Fn(&str) -> PathBuf,
) -> anyhow::Result<Vec<PathBuf>> {
    let mut expanded = Vec::new();
    names.iter().try_for_each(|name| spell_out(name, resolve, &[], &mut expanded)).map(|()| expanded)
}

/// `within` has the lists that lead to `name`.
fn spell_out(
    name: &Path,
    resolve: &dyn Fn(&str) -> PathBuf,
    within: &[&str],
    expanded: &mut Vec<PathBuf>,
) -> anyhow::Result<()> {
    let Some(list) = name.to_str().and_then(|name| name.strip_prefix('@')) else {
        check_password(&name.to_string_lossy())?;
        expanded.push(name.into());
        return Ok(());
    };
    ensure!(!within.contains(&list), "the list {list} names itself");
    let text = read_saved_text(list.as_ref())
        .with_context(|| format!("cannot read the list {}", refused_name(list)))?;
    ensure!(!text.trim().is_empty(), "the list {list} names no file");
    let within = [within, &[list]].concat();
    let mut lines = text.split(['\n', '\r']).map(str::trim).filter(|line| !line.is_empty());
    lines.try_for_each(|line| spell_out(&resolve(line), resolve, &within, expanded))
}

/// A URL cannot be named in a message if there is no telling where its password ends.
fn check_password(name: &str) -> anyhow::Result<()> {
    let may_have_one =
        ["https://", "http://", "ftp://"].iter().any(|scheme| name.starts_with(scheme)) && name.contains('@');
    ensure!(
        !may_have_one || reqwest::Url::parse(name).is_ok(),
        "a URL with a user or password is malformed. In those, write / as %2F, ? as %3F, # as %23 and @ as %40"
    );
    Ok(())
}

impl LocalFile {
    /// Checks that the file can be read, and notes its size and first byte. Nothing is read from a pipe.
    pub fn inspect(path: &Path) -> anyhow::Result<Self> {
        if path == STDIN {
            return Ok(Self {
                file: InputFile::stdin(STDIN),
                bytes: None,
                head: Vec::new(),
                origin: Origin::ThisMachine,
            });
        }
        let name = refused_name(&path.to_string_lossy());
        if !path.exists()
            && let Some(advice) = advice_on_remote(&name)
        {
            bail!("cannot read {name}: {advice}");
        }
        let unreadable = || format!("cannot read {name}");
        ensure!(
            !path.is_dir(),
            "{name} is a folder; name the files in it, as in {}/*",
            assay_program::shell_word(&name)
        );
        let (file, mut head) = (InputFile::at(path).with_context(unreadable)?, Vec::new());
        // What is read from a pipe is gone, so a pipe is left alone until its turn.
        if file.bytes().is_some() {
            file.open().and_then(|file| file.take(1).read_to_end(&mut head)).with_context(unreadable)?;
        }
        // Most archives hold compressed files, so a planner is to take them for gzip.
        if file.is_bare_archive() {
            head = vec![0x1f];
        }
        Ok(Self { bytes: file.bytes(), file, head, origin: Origin::ThisMachine })
    }

    /// Whether it comes from the grid's store, where every read of it costs a notary a read of all of it.
    pub(crate) fn is_streamed(&self) -> bool {
        matches!(self.origin, Origin::Result | Origin::Dataset(_))
    }

    pub(crate) fn input_file(&self) -> &InputFile {
        &self.file
    }

    /// The [same](Self::counted), held to its checksum if that is `stated`.
    pub(crate) fn checked(&self, progress: &ProgressBar, stated: &StatedChecksums) -> InputFile {
        self.counted(progress).held_to(stated.get(Path::new(&self.file.name)))
    }

    /// The file as a program reads it, advancing `progress` as it does.
    pub fn counted(&self, progress: &ProgressBar) -> InputFile {
        let (reading, warning) = (progress.clone(), progress.clone());
        self.file
            .clone()
            .on_progress(move |bytes| reading.inc(bytes))
            .on_warning(move |text| warn(&warning, &text))
    }
}

/// Refuses a checksum that no file would be held to, since its name is not among those that are `read`.
pub(crate) fn check_all_are_read<'a>(
    stated: &StatedChecksums,
    read: impl Iterator<Item = &'a (impl AsRef<str> + ?Sized + 'a)>,
) -> anyhow::Result<()> {
    let read: std::collections::BTreeSet<_> = read.map(|name| Path::new(name.as_ref())).collect();
    match stated.keys().find(|name| !read.contains(name.as_path())) {
        None => Ok(()),
        Some(name) => bail!(
            "the sheet gives {} a checksum, but that is not the full name of one file. Give each file a cell, or remove the checksum",
            shown_name(&name.to_string_lossy())
        ),
    }
}

/// How to read what is named like a download or an SRA run, neither of which assay fetches itself.
fn advice_on_remote(name: &str) -> Option<String> {
    if name.starts_with("ftp://") {
        return Some(format!(
            "assay does not speak FTP. Try the same address with https://, or {}",
            advice::DOWNLOAD
        ));
    }
    let digits = ["SRR", "ERR", "DRR"].iter().find_map(|archive| name.strip_prefix(archive))?;
    let is_run = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit());
    is_run.then(|| "there is no such file. For an SRA run, give the addresses of its FASTQ files at ENA, or make those with SRA Toolkit".into())
}

/// Gives a bar the size of the input, or has it count without one if there is a pipe.
pub(crate) fn set_length(progress: &ProgressBar, sizes: impl Iterator<Item = Option<u64>>) {
    match sizes.sum() {
        Some(bytes) => progress.set_length(bytes),
        None => {
            progress.unset_length();
            let style = progress.style().template("{prefix:>10} {bytes}  {bytes_per_sec}  {msg}");
            progress.set_style(style.expect("our own template"));
        }
    }
}

/// Shows a warning about the input, without tearing the progress bar.
pub(crate) fn warn(progress: &ProgressBar, warning: &str) {
    progress.suspend(|| eprintln!("warning: {}", assay_program::without_url_secrets(warning)));
}

/// How an input is read.
#[derive(Clone)]
pub struct ReadOptions {
    /// How many threads read local files. The result does not depend on it.
    pub threads: usize,
    /// Whether the receipt is to have each input file's SHA-256.
    pub checksums: bool,
    /// Whether a file may be given more than once, and count each time.
    pub allow_repeats: bool,
    /// Whether a k-mer job's reads are grouped. The result does not depend on it.
    pub grouping: crate::GroupReads,
    /// The checksums that some of the files or URLs must have, by their names.
    pub stated: StatedChecksums,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_names_the_same_files_however_an_editor_saved_it() {
        let list = tempfile::NamedTempFile::new().unwrap();
        let expand = |bytes: &[u8]| {
            std::fs::write(&list, bytes).unwrap();
            expand_lists(&[format!("@{}", list.path().display()).into()])
                .map_err(|error| format!("{error:#}"))
        };
        for saved in ["\u{feff}a b\r\nc\r\n", " a b \n \n\tc\t", "a b\r\r\nc\r\r\n", "a b\rc\r"] {
            assert_eq!(expand(saved.as_bytes()).unwrap(), ["a b", "c"].map(PathBuf::from));
        }
        assert!(expand(b"\xff\xfea\0").unwrap_err().ends_with("it is not text in UTF-8; save it as that"));
    }

    #[test]
    fn a_password_that_is_not_escaped_is_refused_unshown() {
        for url in
            ["https://ann:secret/x@host/a.fq", "http://ann:secret#x@host/a.fq", "ftp://ann:secret?x@host/a"]
        {
            let said = format!("{:#}", InputSource::inspect(&[url.into()]).err().unwrap());
            assert!(said.contains("%2F") && !said.contains("secret"), "{said}");
        }
        assert!(InputSource::inspect(&["https://ann:secret%2Fx@host:8443/a@b.fq".into()]).is_ok());
    }

    #[test]
    fn lists_within_lists_are_spelled_out_in_place_unless_one_names_itself() {
        let dir = tempfile::tempdir().unwrap();
        let list = |name: &str, text: String| {
            std::fs::write(dir.path().join(name), text).unwrap();
            format!("@{}/{name}", dir.path().display())
        };
        let middle = list("middle", format!("{}\nc", list("inner", "b".into())));
        let outer = list("outer", format!("a\n{middle}\nd"));
        assert_eq!(expand_lists(&[outer.clone().into()]).unwrap(), ["a", "b", "c", "d"].map(PathBuf::from));
        list("inner", outer.clone());
        assert!(expand_lists(&[outer.into()]).unwrap_err().to_string().ends_with("outer names itself"));
    }
}
