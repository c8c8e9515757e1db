//! A server's own [`Incarnation`]. It is kept in the server's folder, and goes with the requests that it makes of the others.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use assay_protocol::Incarnation;
use hyper::HeaderMap;

pub(crate) const HEADER: &str = "assay-incarnation";
const DRAFT_NAME: &str = "INCARNATION.draft";
/// A folder with no name is of the first incarnation, so the loss of one file must not leave it without.
const SPARE_NAME: &str = "INCARNATION.spare";

/// The incarnation of one folder. An empty folder has none until it joins one, and it never changes after that. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct OwnIncarnation {
    dir: PathBuf,
    name: Arc<OnceLock<Incarnation>>,
}

impl OwnIncarnation {
    /// The file that holds the name: twice, so that damage does not look like another name.
    pub const FILE_NAME: &str = "INCARNATION";

    /// A folder that names none is of the [first](Incarnation::first), unless it `is_empty`.
    pub fn of(dir: &Path, is_empty: bool) -> io::Result<Self> {
        let name = Self::read(dir)?.or((!is_empty).then(Incarnation::first));
        Ok(Self { dir: dir.into(), name: Arc::new(name.map(OnceLock::from).unwrap_or_default()) })
    }

    /// Its name, if it has one yet.
    pub fn get(&self) -> Option<&Incarnation> {
        self.name.get()
    }

    /// Whether a server of the incarnation `theirs` must be refused.
    pub fn excludes(&self, theirs: &Incarnation) -> bool {
        self.get().is_some_and(|ours| ours != theirs)
    }

    /// Takes this name, unless it has one. It waits for the disk.
    pub fn join(&self, name: &Incarnation) -> io::Result<()> {
        if self.get().is_none() {
            Self::write(&self.dir, name)?;
            self.name.get_or_init(|| name.clone());
        }
        Ok(())
    }

    /// Takes the first incarnation, unless it has one. That needs no file, once the folder has data.
    pub fn found(&self) {
        self.name.get_or_init(Incarnation::first);
    }

    /// The name in this folder's file, or if that has none, in its spare.
    pub fn read(dir: &Path) -> io::Result<Option<Incarnation>> {
        match name_in(&dir.join(Self::FILE_NAME))? {
            None => name_in(&dir.join(SPARE_NAME)),
            name => Ok(name),
        }
    }

    /// Writes both files again unless they agree. A server calls it as it starts, and starts even if its disk is full.
    pub fn renew_spare(dir: &Path) {
        let Ok(Some(name)) = Self::read(dir) else { return };
        let has_it = |file| name_in(&dir.join(file)).is_ok_and(|found| found.as_ref() == Some(&name));
        if ![Self::FILE_NAME, SPARE_NAME].into_iter().all(has_it) {
            Self::write(dir, &name).ok();
        }
    }

    /// Whether this folder has a file that names no incarnation, and may have named another than the first.
    pub fn is_lost(dir: &Path) -> io::Result<bool> {
        let file = dir.join(Self::FILE_NAME);
        Ok(file.try_exists()?
            && Self::read(dir)?.is_none()
            && !String::from_utf8_lossy(&fs::read(file)?).contains(&Incarnation::first().to_string()))
    }

    /// Replaces this folder's file, and its spare.
    pub fn write(dir: &Path, name: &Incarnation) -> io::Result<()> {
        for file in [Self::FILE_NAME, SPARE_NAME] {
            let mut draft = File::create(dir.join(DRAFT_NAME))?;
            draft.write_all(format!("{name}\n{name}\n").as_bytes())?;
            draft.sync_all()?;
            fs::rename(dir.join(DRAFT_NAME), dir.join(file))?;
        }
        // Windows cannot open a folder, and journals names by itself.
        if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
    }
}

/// A file that is missing, empty or damaged has none.
fn name_in(file: &Path) -> io::Result<Option<Incarnation>> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let lines = str::from_utf8(&bytes).ok().and_then(|text| text.trim().split_once('\n'));
    Ok(lines.filter(|(name, again)| name == again).and_then(|(name, _)| name.parse().ok()))
}

/// The incarnation of the server that sent these headers, if it has one.
pub fn incarnation_of(headers: &HeaderMap) -> Option<Incarnation> {
    headers.get(HEADER)?.to_str().ok()?.parse().ok()
}
