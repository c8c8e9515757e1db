//! Running a cluster on an older build, which a benchmark compares with through `--binary` or `--against`.
//!
//! The lab writes flags and settings as this build knows them, and an older build refuses those that it does not
//! know. So the lab asks the executable, and leaves them out or gives them their former names.

use std::{fs, path::Path};

use anyhow::Result;

use crate::{Assay, RunToEnd};

/// A lab's workers must keep working on an unplugged laptop, and hundreds of them must not each serve a web page.
const HEADLESS_FLAGS: [&str; 2] = ["--pause-on-battery=no", "--no-page"];
/// A setting of the coordinators, and the name that older builds have for it.
const RENAMED_SETTING: (&str, &str) = ("raft_peers", "council");

/// Those of [`HEADLESS_FLAGS`] that `assay` accepts. A build without a flag lacks the feature too.
pub(super) fn headless_flags(assay: &Assay) -> Result<String> {
    let help = assay.command(["worker", "run", "--help"]).succeed()?;
    let is_listed = |flag: &&str| flag.split('=').next().is_some_and(|name| help.contains(name));
    Ok(HEADLESS_FLAGS.into_iter().filter(is_listed).collect::<Vec<_>>().join(" "))
}

/// Has `assay` format a coordinator's disk. If it refuses [`RENAMED_SETTING`], `config` is rewritten for it.
pub(super) fn format_coordinator(assay: &Assay, config: &Path) -> Result<()> {
    let format = || assay.command(["coordinator", "format", "--config"]).arg(config).succeed().map(drop);
    let (name, former_name) = RENAMED_SETTING;
    match format() {
        Err(refusal) if refusal.to_string().contains(&format!("unknown field `{name}`")) => {
            let settings = fs::read_to_string(config)?;
            fs::write(config, settings.replace(&format!("\n{name} ="), &format!("\n{former_name} =")))?;
            format()
        }
        outcome => outcome,
    }
}
