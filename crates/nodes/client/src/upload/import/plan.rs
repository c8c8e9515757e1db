//! Dividing a list of files into tasks. It depends only on their sizes, so a resumed import asks for the same tasks.

use std::{cmp::Reverse, ops::Range};

use assay_api::notary::RemoteFile;
use assay_dataflow::PARTS_MAX;

/// Enough to keep a few notaries busy to the end. Each task ends in a short part, so there should not be many more.
const TASKS_WANTED: u64 = 48;
const TASK_BYTES_MIN: u64 = 256 << 10;
/// What a failure may cost. It makes about two of the largest parts.
const TASK_BYTES_COMFORTABLE: u64 = 1 << 30;
/// Beyond this tasks grow, so that their short parts leave room for the full ones.
const TASKS_MAX: u64 = PARTS_MAX as u64 / 16;
/// Finding where a share begins and ends takes several requests.
const SHARE_BYTES_MIN: u64 = 4 << 20;

pub struct Plan<'a> {
    files: &'a [RemoteFile],
    task_bytes: u64,
}

impl<'a> Plan<'a> {
    pub fn new(files: &'a [RemoteFile]) -> Self {
        let total_bytes = bytes_of(files);
        let task_bytes = (total_bytes / TASKS_WANTED).clamp(TASK_BYTES_MIN, TASK_BYTES_COMFORTABLE);
        Self { files, task_bytes: task_bytes.max(total_bytes / TASKS_MAX) }
    }

    /// Runs of files that are read as one task each. The largest come first, so that no notary is left with one at the end.
    pub fn groups(&self) -> Vec<Range<usize>> {
        // A small file costs its requests, and not its bytes.
        let weight_min = self.task_bytes / (self.files.len() as u64).div_ceil(TASKS_WANTED).max(1);
        let mut groups: Vec<Range<usize>> = Vec::new();
        let mut room = 0;
        for (at, file) in self.files.iter().enumerate() {
            let weight = file.bytes.unwrap_or(u64::MAX).max(weight_min);
            match groups.last_mut() {
                Some(group) if weight <= room => group.end += 1,
                _ => {
                    groups.push(at..at + 1);
                    room = self.task_bytes;
                }
            }
            room = room.saturating_sub(weight);
        }
        groups.sort_by_cached_key(|group| Reverse(bytes_of(&self.files[group.clone()])));
        groups
    }

    /// Into how many shares a group is divided, if its format and its server allow that.
    pub fn shares(&self, group: &[RemoteFile]) -> u16 {
        (bytes_of(group) / self.task_bytes.max(SHARE_BYTES_MIN)).clamp(1, TASKS_MAX) as u16
    }
}

/// Into how many shares the input of a program that keeps its order is divided. Each share's task names all the files.
pub fn ordered_shares(files: &[RemoteFile]) -> u16 {
    const NAMES_MAX: usize = 500_000;
    files.len().min(NAMES_MAX / files.len().max(1)).clamp(1, TASKS_WANTED as usize) as u16
}

fn bytes_of(files: &[RemoteFile]) -> u64 {
    files.iter().filter_map(|file| file.bytes).fold(0, u64::saturating_add)
}

#[test]
fn every_file_is_in_one_group_and_only_a_lone_one_is_divided() {
    let sizes = [Some(0), None, Some(5), Some(1 << 44), Some(1 << 20)];
    let sizes = sizes.into_iter().chain(std::iter::repeat_n(Some(1000), 100_000));
    let files: Vec<_> =
        sizes.map(|bytes| RemoteFile { url: "".into(), bytes, version: Default::default() }).collect();
    let plan = Plan::new(&files);
    let mut groups = plan.groups();
    assert_eq!(groups[0], 3..4);
    assert!(groups.contains(&(1..2)) && groups.len() < 2 * TASKS_WANTED as usize);
    assert!(groups.iter().all(|group| (plan.shares(&files[group.clone()]) > 1) == (*group == (3..4))));
    groups.sort_by_key(|group| group.start);
    assert!(groups.into_iter().flatten().eq(0..files.len()));
}
