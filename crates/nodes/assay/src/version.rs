//! What `assay --version` prints.

use std::sync::LazyLock;

use assay_program::Catalog;
use assay_protocol::Build;

use crate::catalog::BuiltInCatalog;

/// A build with the lab has workers that lie and settings that weaken the checks, so it must not pass for a release.
const LAB: &str =
    if cfg!(feature = "lab") { "included, for testing; releases leave it out" } else { "left out" };

/// The release, the versions that decide which other releases it can work with, and whether it has the lab.
pub fn long() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let Build { protocols, formats, release, platform, programs } =
            Build::current(BuiltInCatalog::default().programs());
        let programs = programs.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        format!(
            "{release}\nplatform  {platform}\nprotocol  {protocols}\nformat    {formats}\nprograms  {programs}\nlab       {LAB}"
        )
    });
    &TEXT
}
