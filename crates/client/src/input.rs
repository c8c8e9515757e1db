//! A job's input, looked at before anything is asked of the grid.

use std::{
    fs::{self, File},
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use assay_kernel::InputFile;
use indicatif::ProgressBar;

const BUCKET_SCHEME: &str = "s3://";
/// A pipe has no size to plan by. Too high a guess costs a few idle tasks; too low, a part for every kilobyte.
const PIPE_BYTES_GUESS: u64 = 1 << 30;

#[derive(Clone, Debug)]
pub enum Input {
    Files(Vec<LocalFile>),
    /// `s3://` URLs. A notary reads them, so they never pass through this machine.
    Bucket(Vec<String>),
}

#[derive(Clone, Debug)]
pub struct LocalFile {
    pub path: PathBuf,
    /// For a pipe, a guess.
    pub bytes: u64,
    /// The first byte, which tells a planner the format.
    pub head: Vec<u8>,
}

impl Input {
    pub fn inspect(names: &[PathBuf]) -> anyhow::Result<Self> {
        let urls = names.iter().flat_map(|name| name.to_str()).filter(|name| name.starts_with(BUCKET_SCHEME));
        let urls: Vec<String> = urls.map(String::from).collect();
        match urls.len() {
            0 => names.iter().map(|path| LocalFile::inspect(path)).collect::<Result<_, _>>().map(Self::Files),
            all if all == names.len() => Ok(Self::Bucket(urls)),
            _ => {
                bail!("a job reads either local files or {BUCKET_SCHEME} URLs; copy the files to the bucket")
            }
        }
    }
}

impl LocalFile {
    pub fn inspect(path: &Path) -> anyhow::Result<Self> {
        let unreadable = || format!("cannot read {}", path.display());
        let metadata = fs::metadata(path).with_context(unreadable)?;
        ensure!(!metadata.is_dir(), "{0} is a folder; name the files in it, as in {0}/*", path.display());
        let mut head = Vec::new();
        // What is read from a pipe is gone, so a pipe is left alone until its turn.
        if metadata.is_file() {
            File::open(path).and_then(|file| file.take(1).read_to_end(&mut head)).with_context(unreadable)?;
        }
        Ok(Self {
            path: path.into(),
            bytes: if metadata.is_file() { metadata.len() } else { PIPE_BYTES_GUESS },
            head,
        })
    }

    /// The file as a program reads it, advancing `progress` as it does.
    pub fn counted(&self, progress: &ProgressBar) -> InputFile {
        let (path, reading, progress) = (self.path.clone(), progress.clone(), progress.clone());
        let open = move || Ok(Box::new(reading.wrap_read(File::open(&path)?)) as Box<dyn Read + Send>);
        InputFile::new(self.path.display().to_string(), open).on_warning(move |text| warn(&progress, &text))
    }
}

/// Shows a warning about the input, without tearing the progress bar.
pub(crate) fn warn(progress: &ProgressBar, warning: &str) {
    progress.suspend(|| eprintln!("warning: {warning}"));
}
