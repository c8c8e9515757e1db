//! What a module says to its author.
//!
//! On the author's own machine every line is shown at once. On the grid only the last few are kept, and they come
//! back with a rejection: a notary repeats every run that fails, so they are the words of an honest run.

use std::{collections::VecDeque, sync::Arc};

pub const MESSAGE_BYTES_MAX: usize = 500;
/// These and a reason fit in what the ledger keeps of a failure.
const LINES_KEPT: usize = 3;

/// Shows a line to a pipeline's author.
pub type LogHandler = Arc<dyn Fn(&str) + Send + Sync>;

/// The lines that one run of a module has logged.
pub struct GuestLog {
    /// On the author's machine: where each line goes, and the words to put before it.
    shown: Option<(LogHandler, String)>,
    last_lines: VecDeque<String>,
    /// The start of a line that has been written in part.
    unfinished: Vec<u8>,
}

impl GuestLog {
    pub fn new(show: Option<&LogHandler>, prefix: impl FnOnce() -> String) -> Self {
        Self {
            shown: show.map(|show| (show.clone(), prefix())),
            last_lines: VecDeque::new(),
            unfinished: Vec::new(),
        }
    }

    pub fn add(&mut self, line: String) {
        if let Some((show, prefix)) = &self.shown {
            return show(&format!("{prefix}: {line}"));
        }
        if self.last_lines.len() == LINES_KEPT {
            self.last_lines.pop_front();
        }
        self.last_lines.push_back(line);
    }

    /// Takes text in which lines may end anywhere, as a standard error has it.
    pub fn write(&mut self, text: &[u8]) {
        for part in text.split_inclusive(|&byte| byte == b'\n') {
            let line = part.strip_suffix(b"\n");
            self.unfinished
                .extend(line.unwrap_or(part).iter().take(MESSAGE_BYTES_MAX - self.unfinished.len()));
            if line.is_some() {
                self.end_line();
            }
        }
    }

    pub fn end_line(&mut self) {
        let line = std::mem::take(&mut self.unfinished);
        if !line.is_empty() {
            self.add(printable(&line));
        }
    }

    /// The reason for a rejection, with the lines that led up to it.
    pub fn append_to(&self, reason: String) -> String {
        if self.last_lines.is_empty() {
            return reason;
        }
        format!("{reason} (its log ends: {})", Vec::from(self.last_lines.clone()).join(" | "))
    }
}

/// A module's messages end up on terminals, so control characters are removed.
pub fn printable(text: &[u8]) -> String {
    String::from_utf8_lossy(&text[..text.len().min(MESSAGE_BYTES_MAX)]).replace(char::is_control, " ")
}
