//! The whole of assay in one program. Every role and every tool is a subcommand, and lives in its own crate.
//!
//! Exit 0 is success, 1 a refusal or failure, 2 bad usage, and 3 a wait that timed out.

use std::{io, process::ExitCode, sync::Arc};

use assay_client::cli::{TimedOut, UsageError};
use assay_program::Catalog;
use assay_startup::{catalog, logging, self_test, version, was_double_clicked};
use clap::{CommandFactory, Parser, Subcommand};

/// A volunteer compute grid whose answers can be trusted, though its machines cannot.
#[derive(Parser)]
#[command(name = "assay", version, long_version = version::long())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How to write logs. ASSAY_LOG says which, as in `debug` or `assay_notary=trace`
    #[arg(long, global = true, env = "ASSAY_LOG_FORMAT", default_value = "text", hide_short_help = true)]
    log_format: logging::LogFormat,
    /// Where a lab's process leaves its pid, so that `lab down` finds it whoever started it
    #[cfg(feature = "lab")]
    #[arg(long, global = true, hide = true)]
    lab_pids: Option<std::path::PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(Box<assay_client::cli::Command>),
    /// Lend this PC to a grid. By itself, this opens the worker's page in your browser
    Worker(assay_worker::cli::Cli),
    #[command(flatten)]
    Setup(assay_deploy::cli::Command),
    /// Run a coordinator, which keeps the ledger and hands out work
    #[command(subcommand)]
    Coordinator(assay_coordinator::cli::Command),
    /// Run a notary: it takes in input, checks seals, settles disputes and keeps results
    #[command(subcommand)]
    Notary(assay_notary::cli::Command),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(Box<assay_lab::cli::Command>),
    #[cfg(not(feature = "lab"))]
    #[command(hide = true, alias = "demo", disable_help_flag = true)]
    Lab {
        #[arg(allow_hyphen_values = true)]
        _ignored: Vec<std::ffi::OsString>,
    },
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

async fn run(command: Command) -> anyhow::Result<()> {
    let catalog = catalog::BuiltInCatalog::default();
    #[cfg(feature = "lab")]
    let catalog = assay_lab::WithEmpty(catalog);
    let catalog: Arc<dyn Catalog> = Arc::new(catalog);
    if let Command::Coordinator(assay_coordinator::cli::Command::Run(assay_coordinator::cli::ConfigFile {
        config,
    }))
    | Command::Notary(assay_notary::cli::Command::Run { config }) = &command
    {
        assay_deploy::check_start(config)?;
    }
    match command {
        Command::Client(command) => assay_client::cli::run(*command, catalog).await,
        Command::Worker(command) => assay_worker::cli::run(command, catalog, self_test::known_answers).await,
        Command::Coordinator(command) => assay_coordinator::cli::run(command, catalog).await,
        Command::Setup(command) => assay_deploy::cli::run(command).await,
        Command::Notary(command) => assay_notary::cli::run(command, catalog).await,
        #[cfg(feature = "lab")]
        Command::Lab(command) => assay_lab::cli::run(*command, catalog).await,
        #[cfg(not(feature = "lab"))]
        Command::Lab { .. } => anyhow::bail!(UsageError(
            "this build has no practice grid. On Linux, use the release's assay-with-lab, or build assay from its source"
                .into()
        )),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    // The generator panics on a closed pipe, so it writes to memory first.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "assay", &mut script);
    match io::Write::write_all(&mut io::stdout(), &script) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}

impl Command {
    fn worker(&self) -> Option<&assay_worker::cli::RunArgs> {
        match self {
            Self::Worker(assay_worker::cli::Cli {
                command: Some(assay_worker::cli::Command::Run(worker)),
                ..
            }) => Some(worker),
            #[cfg(feature = "lab")]
            Self::Lab(command) => command.worker(),
            _ => None,
        }
    }
}

fn main() -> ExitCode {
    let cli = if was_double_clicked() { Cli::parse_from(["assay", "worker"]) } else { Cli::parse() };
    #[cfg(feature = "lab")]
    if let Some(Err(error)) = cli.lab_pids.as_deref().map(assay_lab::register) {
        return report(error.into());
    }
    logging::start(cli.log_format);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if matches!(cli.command, Command::Notary(_)) || assay_sandbox::address_limit().is_some() {
        assay_limits::heap::limit_arenas(assay_sandbox::address_limit());
    }
    let runtime = cli.command.worker().map_or_else(tokio::runtime::Runtime::new, |worker| worker.runtime());
    let long_lived =
        cli.command.worker().is_some() || matches!(cli.command, Command::Notary(_) | Command::Coordinator(_));
    assay_startup::run(runtime, long_lived, run(cli.command)).map_or_else(report, |()| ExitCode::SUCCESS)
}

fn report(error: anyhow::Error) -> ExitCode {
    let code = match &error {
        error if error.is::<UsageError>() => 2,
        error if error.is::<TimedOut>() => 3,
        _ => 1,
    };
    assay_startup::report(&error, code)
}
