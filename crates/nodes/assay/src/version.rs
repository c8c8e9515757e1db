//! What `assay --version` prints.

use std::sync::LazyLock;

use assay_program::Catalog;
use assay_protocol::Build;

use crate::catalog::BuiltInCatalog;

/// The release, and then the versions that decide which other releases it can work with.
pub fn long() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let Build { protocols, formats, release, platform, programs } =
            Build::current(BuiltInCatalog::default().programs());
        let programs = programs.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        format!(
            "{release}\nplatform  {platform}\nprotocol  {protocols}\nformat    {formats}\nprograms  {programs}"
        )
    });
    &TEXT
}
