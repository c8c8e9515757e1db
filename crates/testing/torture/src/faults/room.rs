//! Notaries' disks that are unequal and always well filled, and the check that the ledger's account of them is true.
//!
//! Every result of a run is kept to its end, so the disks grow with what the ledger keeps. They never grow for anything else.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use assay_store::Kind;
use tokio::{process::Command, time::sleep};

use super::{Faults, notaries::stored};
use crate::{
    grid::{output, until},
    lab::{Node, mount_in_memory},
    record::Recovery,
};

/// What `docs/storage.md` says that a notary leaves to the ledger.
const RESERVE_BYTES: u64 = 24 << 20;
/// Room for the largest job of the default load, and not for all its jobs at once.
const WORKING_BYTES: u64 = 16 << 20;
/// The disks' sizes beyond the reserve, in turn, in percent of what is kept and worked on. Each can hold its share, since a disk
/// is replaced only once every object has all its copies.
const PERCENTS: [u64; 3] = [125, 180, 110];
const BLOCK_BYTES: u64 = 4096;
const GROW_EVERY: Duration = Duration::from_secs(2);

/// A file system in memory at `path`, which is also mounted on a notary's folder until this is dropped.
pub(super) struct TightDisk {
    path: PathBuf,
    notary_dir: PathBuf,
    percent: u64,
    bytes: u64,
}

impl TightDisk {
    fn bytes_for(percent: u64, kept_bytes: u64) -> u64 {
        RESERVE_BYTES + (kept_bytes + WORKING_BYTES) * percent / 100
    }

    /// The command that gives it the size for `kept_bytes`, unless it is larger already.
    fn growth(&mut self, kept_bytes: u64) -> Command {
        self.bytes = self.bytes.max(Self::bytes_for(self.percent, kept_bytes));
        let mut remount = Command::new("mount");
        remount.arg("-o").arg(format!("remount,size={}", self.bytes)).arg(&self.path);
        remount
    }
}

impl Drop for TightDisk {
    fn drop(&mut self) {
        std::process::Command::new("umount").arg("--lazy").args([&self.notary_dir, &self.path]).output().ok();
    }
}

impl Faults<'_> {
    /// Moves each notary of the lab in `lab` that is not on a tight disk yet to one.
    pub async fn tighten_disks(&self, lab: &Path) -> Result<()> {
        for node in &mut self.notaries.lock().await.nodes {
            if self.tight_disks.borrow().iter().any(|disk| disk.notary_dir == node.dir) {
                continue;
            }
            let percent = PERCENTS[self.tight_disks.borrow().len() % PERCENTS.len()];
            let bytes = TightDisk::bytes_for(percent, disk_bytes(node));
            let path = lab.join(format!("disk-of-{}", node.name));
            fs::create_dir(&path)?;
            output(mount_in_memory(bytes).arg(&path)).await?;
            let disk = TightDisk { path, notary_dir: node.dir.clone(), percent, bytes };
            node.move_for_good(&disk.path).await?;
            self.tight_disks.borrow_mut().push(disk);
        }
        Ok(())
    }

    /// It returns only if a disk cannot be resized.
    pub async fn keep_growing_disks(&self) -> Result<Infallible> {
        loop {
            sleep(GROW_EVERY).await;
            let Some(kept_bytes) = self.room("kept_bytes").await else { continue };
            let remounts =
                Vec::from_iter(self.tight_disks.borrow_mut().iter_mut().map(|disk| disk.growth(kept_bytes)));
            for mut remount in remounts {
                output(&mut remount).await?;
            }
        }
    }

    /// Waits until the disks bear the ledger out, and returns whether they did. No job may be running.
    pub async fn expect_true_account(&self) -> bool {
        let is_true = || async { self.flaw_in_account().await.is_none() };
        let done = self.grid.expect(Recovery::Account, until(is_true)).await;
        if !done && let Some(flaw) = self.flaw_in_account().await {
            eprintln!("The ledger's account of the disks is wrong: {flaw}");
        }
        done
    }

    async fn flaw_in_account(&self) -> Option<String> {
        let Some(free_bytes) = self.room("free_bytes").await else { return Some("there is none".into()) };
        let nodes = &self.notaries.lock().await.nodes;
        let input_copies = if nodes.len() >= 5 { 3 } else { nodes.len().min(2) };
        let mut copies = BTreeMap::<_, usize>::new();
        nodes.iter().flat_map(stored).for_each(|key| *copies.entry(key).or_default() += 1);
        let surplus = copies.into_iter().find(|&(key, copies)| match key.kind {
            Kind::Input => copies > input_copies,
            Kind::Result => copies > 3,
            Kind::Table | Kind::Tally => false,
        });
        if let Some((key, copies)) = surplus {
            return Some(format!("{key} has {copies} copies"));
        }
        let disks = self.tight_disks.borrow();
        let unused = |node: &Node| {
            let disk = disks.iter().find(|disk| disk.notary_dir == node.dir)?;
            Some(disk.bytes.saturating_sub(RESERVE_BYTES + disk_bytes(node)))
        };
        let unused = Vec::from_iter(nodes.iter().filter_map(unused));
        (!fits(free_bytes, input_copies as u64, &unused))
            .then(|| format!("it would grant {free_bytes} bytes, and the disks have {unused:?}"))
    }

    /// One of the figures of the ledger's room. One below zero counts as none.
    async fn room(&self, figure: &str) -> Option<u64> {
        Some(self.grid.cluster_status().await?["room"][figure].as_i64()?.max(0) as u64)
    }
}

/// Whether so many bytes can be saved, with each of their `copies` on another disk.
fn fits(bytes: u64, copies: u64, unused: &[u64]) -> bool {
    unused.iter().map(|&unused| unused.min(bytes)).sum::<u64>() >= copies * bytes
}

fn disk_bytes(node: &Node) -> u64 {
    let files = node.files().into_iter().flat_map(|file| node.dir.join(file).metadata());
    files.map(|file| file.len().next_multiple_of(BLOCK_BYTES)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_on_one_disk_is_no_room_for_two_copies() {
        assert!(fits(10, 2, &[10, 5, 5]) && !fits(10, 2, &[100, 5, 4]));
    }
}
