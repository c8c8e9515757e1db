//! The file of `--row-names`.

use std::{
    fs::File,
    io::{self, Write},
    path::{self, Path, PathBuf},
};

use anyhow::ensure;

/// What a k-mer result or a study has at the top of its folder.
const RESULT_NAMES: [&str; 7] =
    ["receipt.json", "origin.json", "summary.json", "spectrum.histo", "graph", "study.json", "samples"];

/// It is emptied only once there is something to write, so an export that is refused leaves it as it was.
pub struct RowNames {
    path: PathBuf,
    file: Option<File>,
}

impl RowNames {
    /// Refuses a path that is part of one of the `results`.
    pub fn beside(results: &[PathBuf], path: &Path) -> anyhow::Result<Self> {
        let whole = path::absolute(path)?;
        let existing = whole.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        for dir in results {
            let mut own = RESULT_NAMES.iter().filter_map(|name| dir.join(name).canonicalize().ok());
            ensure!(
                !own.any(|it| existing.starts_with(it)),
                "{} would be part of the result in {}; give --row-names another name",
                path.display(),
                dir.display()
            );
        }
        Ok(Self { path: path.into(), file: None })
    }

    /// The error has no kind, since a broken pipe would be taken for a reader of the matrix that has had enough.
    fn with_file<T>(&mut self, act: impl FnOnce(&mut File) -> io::Result<T>) -> io::Result<T> {
        let file = self.file.take().map_or_else(|| File::create(&self.path), Ok);
        let outcome = file.and_then(|file| act(self.file.insert(file)));
        outcome.map_err(|error| io::Error::other(format!("cannot write {}: {error}", self.path.display())))
    }
}

impl Write for RowNames {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.with_file(|file| file.write_all(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.with_file(File::flush)
    }
}
