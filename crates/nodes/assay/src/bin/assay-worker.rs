//! The program that volunteers download. It has no server and no client in it, and is about 23 MB.
//!
//! It takes the same arguments as `assay worker`, that word included, so that either program can be replaced by the other
//! in a service file or by an update.

use std::{process::ExitCode, sync::Arc};

use assay_startup::{catalog::BuiltInCatalog, logging, self_test, version};
use assay_worker::cli;
use clap::{Parser, Subcommand};

/// Lend this PC to a volunteer compute grid.
#[derive(Parser)]
#[command(name = "assay", version, long_version = version::long())]
struct Cli {
    /// Without one, it opens the worker's page in your browser
    #[command(subcommand)]
    command: Option<Command>,
    /// How to write logs. ASSAY_LOG says which, as in `debug`
    #[arg(long, global = true, env = "ASSAY_LOG_FORMAT", default_value = "text", hide_short_help = true)]
    log_format: logging::LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Lend this PC to a grid. By itself, this opens the worker's page in your browser
    Worker(cli::Cli),
}

fn main() -> ExitCode {
    let Cli { command, log_format } = Cli::parse();
    let Command::Worker(worker) = command.unwrap_or_else(|| {
        Cli::parse_from(["assay", "worker"]).command.expect("these arguments name a command")
    });
    logging::start(log_format);
    let (runtime, long_lived) = match &worker.command {
        Some(cli::Command::Run(arguments)) => (arguments.runtime(), true),
        _ => (tokio::runtime::Runtime::new(), false),
    };
    let command = cli::run(worker, Arc::new(BuiltInCatalog::default()), self_test::known_answers);
    assay_startup::run(runtime, long_lived, command)
        .map_or_else(|error| assay_startup::report(&error, 1), |()| ExitCode::SUCCESS)
}
