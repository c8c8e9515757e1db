//! The marks of a disk that may be [a new one](crate::Config::REFILLING), or [an old one](crate::Config::CATCHING_UP). No backup saves a
//! disk that has either.
//!
//! A full disk never gets its share, and the others stand in for it. They copy only once they know that, and may have been saved by
//! then. So a disk goes without its share only if its notary has run on it since before the open backup: it has then lost nothing
//! that it had when that began.

use std::path::PathBuf;

use assay_protocol::{Ask, Reply};
use assay_store::ShareHealth;
use tokio::time::timeout;

use crate::{
    health::{ASK_TIMEOUT, RECONSIDER_EVERY},
    notary::Notary,
};

impl Notary {
    /// Removes each mark when its time has come. Both are set again whenever the store's folder is replaced. It never returns.
    pub async fn keep_marking(&self, refilling: PathBuf, catching_up: PathBuf) {
        let (marks, mut are_set, mut disk) = ([refilling, catching_up], [true; 2], Disk::default());
        loop {
            let share = self.store.health();
            disk.was_surveyed |= share.is_checked;
            let are_done = [disk.is_refilled(&share), disk.has_share(&share)];
            for ((mark, is_done), is_set) in marks.iter().zip(are_done).zip(&mut are_set) {
                if *is_set && is_done {
                    tokio::fs::remove_file(mark).await.ok();
                    *is_set = false;
                }
            }
            if are_set.contains(&true)
                && disk.asks_about_backup(&share)
                && let Ok(Ok(Reply::Backup(open))) = timeout(ASK_TIMEOUT, self.asker.ask(&Ask::Backup)).await
            {
                disk.note_open_backup(open.map(|open| open.id));
            }
            if timeout(RECONSIDER_EVERY, self.store.until_replaced()).await.is_ok() {
                for mark in &marks {
                    tokio::fs::File::create(mark).await.ok();
                }
                (are_set, disk) = ([true; 2], Disk::default());
            }
        }
    }
}

/// What has been learned since the notary started, or its store was last replaced.
#[derive(Default)]
struct Disk {
    /// Until then, what the share's health says may be of the disk before.
    was_surveyed: bool,
    age: Age,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Age {
    #[default]
    Unknown,
    /// It may have been emptied or restored during the backup with this id.
    OfBackup(u64),
    OlderThanAnyOpenBackup,
}

impl Disk {
    fn is_refilled(&self, share: &ShareHealth) -> bool {
        // If data is lost, the real disk may only be unmounted.
        (share.is_caught_up() || self.has_what_fits(share)) && share.lost.is_empty()
    }

    fn has_share(&self, share: &ShareHealth) -> bool {
        share.is_caught_up() && !share.may_lack_for_backup || self.has_what_fits(share)
    }

    fn has_what_fits(&self, share: &ShareHealth) -> bool {
        self.was_surveyed && is_full(share) && self.age == Age::OlderThanAnyOpenBackup
    }

    fn asks_about_backup(&self, share: &ShareHealth) -> bool {
        match self.age {
            Age::Unknown => true,
            Age::OfBackup(_) => is_full(share),
            Age::OlderThanAnyOpenBackup => false,
        }
    }

    fn note_open_backup(&mut self, open: Option<u64>) {
        self.age = match open.map(Age::OfBackup) {
            Some(age) if self.age == Age::Unknown || self.age == age => age,
            _ => Age::OlderThanAnyOpenBackup,
        };
    }
}

fn is_full(share: &ShareHealth) -> bool {
    share.obstacle == Some(assay_store::Error::Full)
}

#[test]
fn a_full_disk_counts_as_refilled_only_if_it_is_older_than_the_backup_and_nothing_is_lost() {
    let full =
        ShareHealth { missing_objects: 1, obstacle: Some(assay_store::Error::Full), ..Default::default() };
    let after = |was_surveyed, answers: &[Option<u64>]| {
        let mut disk = Disk { was_surveyed, ..Disk::default() };
        answers.iter().for_each(|&open| disk.note_open_backup(open));
        disk
    };
    for (answers, is_refilled) in [
        (&[][..], false),
        (&[Some(1), Some(1)], false),
        (&[None, Some(1)], true),
        (&[Some(1), None], true),
        (&[Some(1), Some(2), Some(2)], true),
    ] {
        assert_eq!(after(true, answers).is_refilled(&full), is_refilled, "{answers:?}");
        assert_eq!(after(true, answers).has_share(&full), is_refilled, "{answers:?}");
    }
    assert!(!after(false, &[None]).is_refilled(&full));
    assert!(!after(true, &[None]).is_refilled(&ShareHealth { obstacle: None, ..full.clone() }));
    let lost = [(assay_dataflow::JobId(1), 1)].into();
    assert!(!after(true, &[None]).is_refilled(&ShareHealth { lost, ..full }));
}
