//! Data on stdout, and progress bars on stderr. Bars show only on a terminal.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::anyhow;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tabwriter::TabWriter;

#[derive(Clone, Copy, clap::Args)]
pub struct Printer {
    /// Print one JSON value
    #[arg(long, global = true)]
    pub(super) json: bool,
}

impl Printer {
    /// Prints `value`, or else `text` with its tab-separated cells lined up.
    pub(super) fn print(self, value: &impl Serialize, text: impl AsRef<str>) -> anyhow::Result<()> {
        if self.json {
            return unless_reader_left(writeln!(io::stdout(), "{}", serde_json::to_string(value)?));
        }
        // The text may come from a stranger, as in a receipt with no pinned key, and must not be able to control the
        // terminal.
        let is_terminal_control = |letter: char| letter.is_control() && !"\t\n".contains(letter);
        let mut aligned = TabWriter::new(io::stdout());
        let written = writeln!(aligned, "{}", text.as_ref().trim_end().replace(is_terminal_control, " "));
        unless_reader_left(written.and_then(|()| aligned.flush()))
    }
}

/// A reader that stops early, as `head` does, is no failure. Nor is it a success: the command goes on to its verdict.
pub(super) fn unless_reader_left(written: io::Result<()>) -> anyhow::Result<()> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}

pub(super) fn bytes_bar(verb: &'static str) -> ProgressBar {
    let bar =
        bar("{prefix:>10} {bar:32.cyan/dim} {bytes}/{total_bytes}  {bytes_per_sec}  {eta} left  {msg}", 0);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar.with_prefix(verb)
}

pub(super) fn bar(template: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("our own template").progress_chars("━╸─");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// On Ctrl-C, drops `work`, which then cleans up after itself, and fails with `advice`.
pub(super) async fn interruptible<T>(
    work: impl Future<Output = anyhow::Result<T>>,
    advice: impl AsRef<str>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        Ok(()) = tokio::signal::ctrl_c() => Err(anyhow!("interrupted. {}", advice.as_ref())),
        outcome = work => outcome,
    }
}

pub fn count(amount: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(amount), if amount == 1 { "" } else { "s" })
}
