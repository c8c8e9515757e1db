//! Linux: a systemd user unit, or an XDG autostart entry where the user has no systemd.

use std::{fs, io, path::PathBuf, process::Command};

use assay_web_client::proxy_variables;

use crate::folder::{save, unless_absent};

const UNIT: &str = "assay-worker.service";

pub fn enable(program: &str, dir: &str) -> io::Result<()> {
    disable()?;
    if systemctl(&["show-environment"]).is_err() {
        return save(&desktop_file()?, desktop_entry(program, dir).as_bytes(), true);
    }
    save(&unit_file()?, unit(program, dir, proxy_variables()).as_bytes(), true)?;
    let enabled = systemctl(&["daemon-reload"]).and_then(|()| systemctl(&["enable", UNIT]));
    enabled.inspect_err(|_| drop(disable()))
}

pub fn disable() -> io::Result<()> {
    if unit_file()?.exists() {
        // Without its file the unit cannot start, whatever systemd says to this.
        let _ = systemctl(&["disable", UNIT]);
        fs::remove_file(unit_file()?)?;
    }
    unless_absent(fs::remove_file(desktop_file()?))
}

pub fn registered_dir() -> Option<String> {
    let argument = |file: io::Result<PathBuf>| {
        let entry = fs::read_to_string(file.ok()?).ok()?;
        Some(entry.split_once(" --dir \"")?.1.split_once("\"\n")?.0.to_owned())
    };
    match argument(unit_file()) {
        Some(dir) => Some(unescape(&dir, r"\%$")),
        None => Some(unescape(&unescape(&argument(desktop_file())?, r"\%"), r"\")),
    }
}

pub fn start() -> bool {
    unit_file().is_ok_and(|file| file.exists()) && systemctl(&["start", UNIT]).is_ok()
}

/// A service does not inherit the `variables` of the shell that installed it.
fn unit(program: &str, dir: &str, variables: impl Iterator<Item = (&'static str, String)>) -> String {
    // systemd expands no variable in the program's name or in an assignment, so a dollar sign there must not be doubled.
    let literal = |text: &str| unit_argument(text).replace("$$", "$");
    let (program, dir) = (literal(program), unit_argument(dir));
    let assign =
        |(name, value)| format!("Environment={}\n", literal(&format!("{name}={value}")).replace('\n', r"\n"));
    let environment: String = variables.map(assign).collect();
    format!(
        "[Unit]\nDescription=assay worker, which lends this PC to a research grid\n\n\
         [Service]\nExecStart={program} worker run --keep-running --dir {dir}\n{environment}Restart=on-failure\nRestartSec=60\n\n\
         [Install]\nWantedBy=default.target\n"
    )
}

/// GLib looks for the first word before it unescapes percent signs, so that word is not our own path.
fn desktop_entry(program: &str, dir: &str) -> String {
    let [program, dir] = [program, dir].map(desktop_argument);
    format!(
        "[Desktop Entry]\nType=Application\nName=assay worker\nComment=Lends this PC to a research grid\n\
         Exec=nohup {program} worker start --dir {dir}\nTerminal=false\n"
    )
}

/// See systemd.service(5), "Command lines".
fn unit_argument(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"").replace('%', "%%").replace('$', "$$"))
}

/// See the Desktop Entry Specification, "The Exec key". The line is unescaped once as a string, and once as a command.
fn desktop_argument(text: &str) -> String {
    let quoted =
        ['\\', '"', '`', '$'].iter().fold(text.to_owned(), |text, it| text.replace(*it, &format!("\\{it}")));
    format!("\"{}\"", quoted.replace('\\', r"\\").replace('%', "%%"))
}

/// Each of `escapes` stands for the character after it.
fn unescape(text: &str, escapes: &str) -> String {
    let mut rest = text.chars();
    std::iter::from_fn(|| {
        rest.next().and_then(|it| if escapes.contains(it) { rest.next() } else { Some(it) })
    })
    .collect()
}

fn unit_file() -> io::Result<PathBuf> {
    Ok(config_dir()?.join("systemd/user").join(UNIT))
}

fn desktop_file() -> io::Result<PathBuf> {
    Ok(config_dir()?.join("autostart/assay-worker.desktop"))
}

fn config_dir() -> io::Result<PathBuf> {
    dirs::config_dir().ok_or_else(|| io::Error::other("you have no home folder"))
}

fn systemctl(args: &[&str]) -> io::Result<()> {
    let output = Command::new("systemctl").arg("--user").args(args).output()?;
    let why = || format!("systemctl {}: {}", args.join(" "), String::from_utf8_lossy(&output.stderr).trim());
    if output.status.success() { Ok(()) } else { Err(io::Error::other(why())) }
}
