//! The disk gauges that coordinators and notaries both export.

use std::path::Path;

/// The name, help text and value of each gauge, for the fullest of the file systems that hold these folders. There are none if the
/// system cannot say, since a false zero would raise an alert.
pub fn gauges<'a>(dirs: impl IntoIterator<Item = &'a Path>) -> Vec<(&'static str, &'static str, u64)> {
    let share_left = |disk: &fs4::FsStats| disk.available_space() as f64 / disk.total_space() as f64;
    let disks = dirs.into_iter().flat_map(fs4::statvfs).filter(|disk| disk.total_space() > 0);
    let Some(disk) = disks.min_by(|one, other| share_left(one).total_cmp(&share_left(other))) else {
        return Vec::new();
    };
    vec![
        ("disk_available_bytes", "Space left on the fullest of this node's disks", disk.available_space()),
        ("disk_size_bytes", "The size of that disk", disk.total_space()),
    ]
}
