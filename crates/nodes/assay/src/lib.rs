//! How a process starts and ends: what the two programs of this package share.
//!
//! `assay` has every role and every tool. `assay-worker` is for volunteers, and has only the `worker` command. In both,
//! data goes to stdout, and all else to stderr.

pub mod catalog;
pub mod logging;
pub mod self_test;
pub mod version;

use std::{env, io, path::Path, process::ExitCode};

use tokio::runtime::Runtime;

/// It lets the sandbox limit the memory of a compilation.
#[global_allocator]
static ALLOCATOR: assay_sandbox::CountingAllocator = assay_sandbox::CountingAllocator;

/// Runs a command to its end. A `long_lived` one gives the memory that it has freed back to the system.
pub fn run(
    runtime: io::Result<Runtime>,
    long_lived: bool,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds everywhere without cmake"
    )]
    rustls::crypto::ring::default_provider().install_default().expect("nothing has chosen a provider yet");
    let runtime = runtime.expect("the system lets us start threads");
    if long_lived {
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        runtime.spawn(assay_limits::heap::keep_releasing());
    }
    let outcome = runtime.block_on(command);
    // A kernel or a file reader may still be running on a blocking thread, and nobody wants its output.
    runtime.shutdown_background();
    outcome
}

/// Whether a file manager started the program, which only a volunteer would do. It gives the whole path and no
/// arguments, while somebody who types `assay` in a shell gets the help.
pub fn was_double_clicked() -> bool {
    let has_desktop = !cfg!(target_os = "linux")
        || ["DISPLAY", "WAYLAND_DISPLAY"].iter().any(|name| env::var_os(name).is_some());
    has_desktop
        && matches!(&env::args_os().collect::<Vec<_>>()[..], [program] if Path::new(program).is_absolute())
}

/// Prints the error with which a command ended, and returns `code`.
pub fn report(error: &anyhow::Error, code: u8) -> ExitCode {
    // The code must get out even if the message cannot.
    let message = assay_program::without_url_secrets(&format!("error: {error:#}\n"));
    _ = io::Write::write_all(&mut io::stderr(), message.as_bytes());
    if cfg!(windows) && was_double_clicked() {
        // The window closes when the program ends.
        eprintln!("Press Enter to close this window.");
        let _ = io::stdin().read_line(&mut String::new());
    }
    code.into()
}
