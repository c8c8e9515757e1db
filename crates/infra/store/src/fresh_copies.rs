//! The input parts that this process has lately written to its disk, and need not read again to confirm them.
//!
//! Closing an upload confirms every part. Reading both copies of each took a quarter as long as the upload itself.
//! A copy that rots in so short a time, with no sign in the file system, is found by its first reader.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use moka::future::Cache;

use crate::{
    Key, Kind,
    folders::{FileState, is_at_rest, state},
};

/// 100 TB are uploaded in three hours on 10 Gbit/s.
const FRESH_FOR: Duration = Duration::from_secs(6 * 3600);
/// All the parts of the largest job.
const COPIES_MAX: u64 = 1 << 18;

pub(crate) struct FreshCopies(Cache<Key, FileState>);

impl Default for FreshCopies {
    fn default() -> Self {
        Self(Cache::builder().max_capacity(COPIES_MAX).time_to_live(FRESH_FOR).build())
    }
}

impl FreshCopies {
    /// Notes a copy of verified bytes, which is on the disk with its folders.
    pub async fn note(&self, key: Key, file: PathBuf) {
        if key.kind == Kind::Input
            && let Some(written) = look_at(file).await
        {
            self.0.insert(key, written).await;
        }
    }

    /// The size of a fresh copy, if its file is still the one that was written.
    pub async fn untouched_bytes(&self, key: Key, file: PathBuf) -> Option<u64> {
        let written = self.0.get(&key).await.filter(|it| is_at_rest(it, SystemTime::now()))?;
        let (.., bytes) = written;
        (look_at(file).await? == written).then_some(bytes)
    }
}

async fn look_at(file: PathBuf) -> Option<FileState> {
    tokio::task::spawn_blocking(move || state(&fs::metadata(file).ok()?)).await.ok()?
}

#[cfg(test)]
mod tests {
    use assay_commitment::Hash;
    use assay_dataflow::JobId;

    use super::*;
    use crate::folders::TICK_MAX;

    #[tokio::test]
    async fn a_copy_is_vouched_for_until_its_file_is_changed_replaced_or_removed() {
        let (dir, fresh) = (tempfile::tempdir().unwrap(), FreshCopies::default());
        let names = ["kept", "changed", "replaced", "removed"];
        let key = |name: &str| Kind::Input.key(JobId(1), Hash::of(name.as_bytes()));
        let file = |name| dir.path().join(name);
        for name in names {
            fs::write(file(name), "good").unwrap();
            fresh.note(key(name), file(name)).await;
        }
        tokio::time::sleep(TICK_MAX + TICK_MAX / 10).await;
        fs::write(file("changed"), "evil").unwrap();
        fs::write(file("other"), "evil").unwrap();
        fs::rename(file("other"), file("replaced")).unwrap();
        fs::remove_file(file("removed")).unwrap();
        for name in names {
            assert_eq!(fresh.untouched_bytes(key(name), file(name)).await, (name == "kept").then_some(4));
        }
        assert_eq!(FreshCopies::default().untouched_bytes(key("kept"), file("kept")).await, None);
    }
}
