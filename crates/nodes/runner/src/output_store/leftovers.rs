//! Files on the shelf that a disk error has kept from being deleted, or from being read at the start.
//!
//! They hold no output that anybody knows of, so no job's end would remove them.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use super::record;

/// Clones share the list.
#[derive(Clone, Default)]
pub struct Leftovers(Arc<Mutex<Vec<PathBuf>>>);

impl Leftovers {
    pub fn add(&self, path: PathBuf) {
        self.0.lock().unwrap().push(path);
    }

    /// Deletes a file of ours, now or in a later [`sweep`](Self::sweep). Blocks.
    pub fn delete(&self, path: &Path) {
        if fs::remove_file(path).is_err_and(|error| error.kind() != ErrorKind::NotFound) {
            self.add(path.into());
        }
    }

    /// Tries each of them again. Blocks.
    pub fn sweep(&self) {
        let paths = std::mem::take(&mut *self.0.lock().unwrap());
        for path in paths {
            match record::may_be_ours(&path) {
                Ok(true) => self.delete(&path),
                Err(error) if error.kind() != ErrorKind::NotFound => self.add(path),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use assay_commitment::Piece;
    use assay_dataflow::{JobId, TaskId};

    use super::*;
    use crate::{Limits, output_store::OutputStore};

    #[tokio::test]
    async fn a_file_that_could_not_be_deleted_goes_when_a_later_job_ends() {
        let dir = tempfile::tempdir().unwrap();
        let store = OutputStore::open(dir.path(), &Limits::worker()).unwrap();
        let pieces = vec![Piece::from_bytes(vec![1; 1 << 20])];
        let output = store.put(&store.job_outputs(JobId(1)), TaskId::new(0, 0), None, pieces).unwrap();
        let [shelf, aside] = ["shelf", "aside"].map(|name| dir.path().join(name));
        fs::rename(&shelf, &aside).and_then(|()| fs::write(&shelf, "no folder")).unwrap();
        assert!(store.discard(&output));
        drop(output);
        fs::remove_file(&shelf).and_then(|()| fs::rename(&aside, &shelf)).unwrap();
        assert_eq!(fs::read_dir(&shelf).unwrap().count(), 1);

        store.forget(JobId(2));
        let emptied = async {
            while fs::read_dir(&shelf).unwrap().count() > 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), emptied).await.expect("the file stays");
    }
}
