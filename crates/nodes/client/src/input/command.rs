//! `--from-command`: a program's output as an input.
//!
//! A pipe ends in the same way whether its writer has finished or failed. So we run the program, and its output ends in an error
//! unless it exits with 0. No shell stands between, since that would hide a failure again. The arguments may be secret, so nothing
//! here shows them.

use std::{
    ffi::OsStr,
    io::{self, Read},
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use assay_program::{InputFile, shown_name, widened};

use super::{LocalFile, Origin};

/// How often we look whether a program that has closed its output has exited. To wait on it would keep it from being killed.
const EXIT_CHECK_PERIOD: Duration = Duration::from_millis(5);

/// A program and its arguments. It has no `Debug`, so that no log can have them.
#[derive(Clone)]
pub struct InputCommand {
    program: String,
    arguments: Vec<String>,
}

impl InputCommand {
    /// Splits `line` into words as a shell does, and refuses whatever else a shell would do with it.
    pub fn parse(line: &str) -> Result<Self, String> {
        if let Some(sign) = shell_sign(line) {
            return Err(format!(
                "--from-command runs one program and no shell, so it cannot take {sign:?}. If that is part of an argument, put it in \
                 single quotes. For several steps, name a script that has `set -eo pipefail`"
            ));
        }
        let mut words =
            shlex::split(line).ok_or("--from-command has a quote that is not closed")?.into_iter();
        match words.next() {
            Some(first) if first.contains('=') => Err(
                "--from-command must begin with a program. Set variables before assay, or begin with `env`"
                    .into(),
            ),
            Some(program) if !program.is_empty() => Ok(Self { program, arguments: words.collect() }),
            _ => Err("--from-command names no program".into()),
        }
    }

    /// The output of the command that has this number, from 1. The program starts when that is first read.
    pub(super) fn output(&self, number: usize) -> LocalFile {
        let program = Path::new(&self.program).file_name().and_then(OsStr::to_str).unwrap_or_default();
        // If the whole line was quoted once too often, this word has the arguments too.
        let program = if self.program.contains(char::is_whitespace) && !Path::new(&self.program).is_file() {
            "its first word has a space"
        } else {
            program
        };
        let name = format!("command {number} ({})", shown_name(program));
        let (command, process) = (self.clone(), Arc::new(Process::default()));
        let running = Arc::downgrade(&process);
        let file = InputFile::new(name, move || Ok(Box::new(command.start(running.clone())?)));
        LocalFile { file, bytes: None, head: Vec::new(), origin: Origin::Command { _process: process } }
    }

    fn start(&self, process: Weak<Process>) -> io::Result<Output> {
        let running = process.upgrade().ok_or_else(unwanted)?;
        // Our own standard input may be another of the job's files.
        let child = Command::new(&self.program)
            .args(&self.arguments)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .spawn();
        let mut child = child.map_err(|cause| io::Error::other(format!("cannot run it: {cause}")))?;
        let stdout = widened(child.stdout.take().expect("it is piped"));
        *running.0.lock().unwrap() = Some(child);
        Ok(Output { stdout, process, has_printed: false })
    }
}

/// The first character to which a shell would give a meaning, other than quoting.
fn shell_sign(line: &str) -> Option<char> {
    let (mut letters, mut quote, mut is_word_start) = (line.trim().chars(), None, true);
    while let Some(letter) = letters.next() {
        match (quote, letter) {
            (Some(open), _) if letter == open => quote = None,
            (Some('\''), _) => {}
            (_, '\\') => drop(letters.next()),
            (_, '$' | '`') | (None, '|' | '&' | ';' | '<' | '>' | '(' | ')' | '*' | '\n') => {
                return Some(letter);
            }
            (None, '#' | '~') if is_word_start => return Some(letter),
            (None, '\'' | '"') => quote = Some(letter),
            _ => {}
        }
        is_word_start = letter.is_whitespace();
    }
    None
}

/// The program, once it runs. It is killed when its [`LocalFile`] is dropped, since the thread that reads it may never end.
#[derive(Default)]
pub(super) struct Process(Mutex<Option<Child>>);

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(Some(child)) = self.0.get_mut() {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

struct Output {
    stdout: ChildStdout,
    process: Weak<Process>,
    has_printed: bool,
}

impl Output {
    fn require_success(&self) -> io::Result<()> {
        loop {
            let process = self.process.upgrade().ok_or_else(unwanted)?;
            let status = process.0.lock().unwrap().as_mut().expect("it was started").try_wait()?;
            drop(process);
            let cause = match status {
                None => {
                    thread::sleep(EXIT_CHECK_PERIOD);
                    continue;
                }
                Some(status) if !status.success() => {
                    format!("it failed ({status}), so its output does not count")
                }
                Some(_) if !self.has_printed => {
                    "it printed nothing. It must write to its standard output, and not to a file".into()
                }
                Some(_) => return Ok(()),
            };
            return Err(io::Error::other(cause));
        }
    }
}

impl Read for Output {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.stdout.read(into)?;
        self.has_printed |= bytes > 0;
        if bytes == 0 && !into.is_empty() {
            self.require_success()?;
        }
        Ok(bytes)
    }
}

fn unwanted() -> io::Error {
    io::Error::other("it is no longer wanted")
}

#[test]
fn a_line_is_split_as_by_a_shell_or_else_refused_unshown() {
    let command = InputCommand::parse(r#" tool 'a | $b' "c; 'd'" e\ \&f https://h/x?y=1#z "\$" "#).unwrap();
    assert_eq!(command.program, "tool");
    assert_eq!(command.arguments, ["a | $b", "c; 'd'", "e &f", "https://h/x?y=1#z", "$"]);
    let signs = [
        "| b", "> b", "<b", "&& b", "; b", "\nb", "$b", "\"$(b)\"", "`b`", "*.cram", "~/b", "#b", "'b", "\\",
    ];
    for line in signs
        .map(|sign| format!("tool secret {sign}"))
        .into_iter()
        .chain(["A=secret tool".into(), " ".into()])
    {
        let refusal = InputCommand::parse(&line).err().expect(&line);
        assert!(refusal.starts_with("--from-command") && !refusal.contains("secret"), "{refusal}");
    }
}
