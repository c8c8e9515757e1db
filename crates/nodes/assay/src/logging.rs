//! Logs go to stderr, as text for people or as JSON lines for collectors.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

/// Our own crates log at `info`, and libraries only at `error`. One is silenced because its errors are routine, and are
/// reported by its callers.
const DEFAULT_FILTER: &str = "error,assay=info,rustls_platform_verifier=off";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn start(format: LogFormat) {
    let filter = EnvFilter::try_from_env("ASSAY_LOG").unwrap_or_else(|_| EnvFilter::new(DEFAULT_FILTER));
    // A line that cannot be written is dropped. The default is to complain with `eprintln!`, which then panics.
    let logs =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(io::stderr);
    match format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().init(),
    }
}
