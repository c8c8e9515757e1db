//! Keeping the nodes' logs of a test that fails, in the folder that `./test` names.

use std::{env, fs, path::Path, process::Command, thread};

/// Copies the logs of the cluster in `dir` to `$ASSAY_TEST_LOGS/TEST/CLUSTER`. A command such as `lab bench` cannot know whether the
/// test that runs it will pass, so it always does, under `main`.
pub(super) fn keep(dir: &Path) {
    let thread = thread::current();
    let (test, Some(kept)) = (thread.name().unwrap_or("unnamed"), env::var_os("ASSAY_TEST_LOGS")) else {
        return;
    };
    let to = Path::new(&kept).join(test.replace("::", "-")).join(dir.file_name().unwrap_or_default());
    if (thread::panicking() || test == "main") && fs::create_dir_all(&to).is_ok() {
        let _ = Command::new("cp").arg("-r").arg(dir.join("logs/.")).arg(to).status();
    }
}
