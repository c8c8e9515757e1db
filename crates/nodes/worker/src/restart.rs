//! Replacing the worker's process with a new one, which carries on with the same arguments.

use std::{env, io, path::Path, process::Command};

/// Set in the new process.
const RESTARTED: &str = "ASSAY_WORKER_RESTARTED";

/// Runs `program` in place of this process, and returns only if that fails.
pub fn exec(program: &Path) -> io::Error {
    replace_with(Command::new(program).args(env::args_os().skip(1)).env(RESTARTED, "2"))
}

/// Whether this process took over from another. The limits and the invitation among its flags were saved then, and
/// the owner may have changed them since, so they must not be applied again.
pub fn has_happened() -> bool {
    env::var_os(RESTARTED).is_some()
}

/// Keeps the process id, so a terminal or a service manager notices nothing.
#[cfg(unix)]
fn replace_with(successor: &mut Command) -> io::Error {
    std::os::unix::process::CommandExt::exec(successor)
}

#[cfg(not(unix))]
fn replace_with(successor: &mut Command) -> io::Error {
    match successor.spawn() {
        Ok(_) => std::process::exit(0),
        Err(error) => error,
    }
}
