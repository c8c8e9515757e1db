//! Holding local files to the checksums that lie beside them, or in the folder above.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use assay_program::{ChecksumList, InputFile, StatedChecksum, shown_name};

const ADVICE: &str = "Get the file again. If that checksum is out of date, give --ignore-checksum-files";
/// A list of a million files is no longer.
const LIST_BYTES_MAX: u64 = 256 << 20;

/// For each file, its checksums and the lists that state them.
type Statements = BTreeMap<PathBuf, Vec<(String, StatedChecksum)>>;

/// A sheet has a job for each of thousands of samples, whose files share a folder.
static FOLDERS: Mutex<BTreeMap<PathBuf, Arc<Statements>>> = Mutex::new(BTreeMap::new());

/// The same file, which is malformed unless it has every checksum that lies beside it. A workflow links its inputs into a folder of
/// its own, so those beside a link's target count too.
pub fn held_to_checksum_files(mut file: InputFile) -> InputFile {
    let given = Path::new(&file.name);
    let in_real_folder =
        || Some(Path::new(".").join(given).parent()?.canonicalize().ok()?.join(given.file_name()?));
    let mut held = Vec::new();
    for path in BTreeSet::from_iter(in_real_folder().into_iter().chain(given.canonicalize().ok())) {
        let own = ChecksumList::ENDINGS.map(|ending| path.with_added_extension(ending));
        let shared = path.ancestors().skip(1).take(2).map(shared_in);
        for statements in shared.chain([Arc::new(read(own.into_iter()))]) {
            for (list, stated) in statements.get(&path).into_iter().flatten() {
                if !held.contains(stated) {
                    file = file.held_to_that_of(list, stated, ADVICE);
                    held.push(stated.clone());
                }
            }
        }
    }
    file
}

/// What the lists in a folder state, other than those of one file each.
fn shared_in(folder: &Path) -> Arc<Statements> {
    let look = || {
        let all =
            BTreeSet::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()));
        let is_of_one_file = |path: &Path| {
            ChecksumList::ENDINGS.iter().any(|&it| path.extension() == Some(it.as_ref()))
                && all.get(&path.with_extension("")).is_some_and(|file| file.is_file())
        };
        let lists = all.iter().filter(|path| ChecksumList::may_be_named(path) && !is_of_one_file(path));
        Arc::new(read(lists.cloned()))
    };
    FOLDERS.lock().unwrap().entry(folder.into()).or_insert_with(look).clone()
}

/// What is not there, or is somebody else's to read, states nothing.
fn read(lists: impl Iterator<Item = PathBuf>) -> Statements {
    let mut statements = Statements::new();
    for path in
        lists.filter(|path| fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() <= LIST_BYTES_MAX))
    {
        let (list, name) = (
            ChecksumList::parse(&path, &fs::read(&path).unwrap_or_default()),
            shown_name(&path.to_string_lossy()),
        );
        for (file, stated) in list.files(Path::is_file) {
            statements.entry(file).or_default().push((name.clone(), stated.clone()));
        }
    }
    statements
}
