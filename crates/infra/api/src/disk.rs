//! The disk gauges that coordinators and notaries both export.

use std::path::Path;

/// The name, help text and value of each gauge for the file system that holds `dir`. There are none if the system
/// cannot say, since a false zero would raise an alert.
pub fn gauges(dir: &Path) -> impl Iterator<Item = (&'static str, &'static str, u64)> + use<> {
    fs4::statvfs(dir).into_iter().flat_map(|disk| {
        [
            ("disk_available_bytes", "Space left on the disk of this node's folder", disk.available_space()),
            ("disk_size_bytes", "The size of that disk", disk.total_space()),
        ]
    })
}
