//! Logs go to stderr, as text for people or as JSON lines for collectors.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

/// Our own crates say what they do; libraries speak only of errors. The relay's counts every hang-up as one, and
/// iroh's socket any exit that skips the goodbyes, which would bury the reason for that exit.
const DEFAULT_FILTER: &str =
    "error,assay=info,iroh::socket=off,iroh_relay::server::http_server=off,rustls_platform_verifier=off";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Text,
    Json,
}

pub fn start(format: Format) {
    let filter = EnvFilter::try_from_env("ASSAY_LOG").unwrap_or_else(|_| EnvFilter::new(DEFAULT_FILTER));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    match format {
        Format::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        Format::Json => logs.json().init(),
    }
}
