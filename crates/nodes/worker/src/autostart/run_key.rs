//! Windows: a value under the user's `Run` key. It shows in Task Manager's list of startup apps.

use std::io;

use windows_registry::CURRENT_USER;

const KEY: &str = r"Software\Microsoft\Windows\CurrentVersion\Run";
const NAME: &str = "assay worker";

/// `worker start` exits at once, so its console window does not stay open.
pub fn enable(program: &str, dir: &str) -> io::Result<()> {
    let command = format!("\"{program}\" worker start --dir {}", argument(dir));
    CURRENT_USER.create(KEY).and_then(|key| key.set_string(NAME, command)).map_err(io::Error::other)
}

pub fn disable() -> io::Result<()> {
    CURRENT_USER.create(KEY).and_then(|key| key.remove_value(NAME)).map_err(io::Error::other)
}

pub fn registered_dir() -> Option<String> {
    let command = CURRENT_USER.open(KEY).and_then(|key| key.get_string(NAME)).ok()?;
    Some(command.strip_suffix('"')?.rsplit_once('"')?.1.to_owned())
}

/// Windows has no service manager for a user without administrator's rights.
pub fn start() -> bool {
    false
}

/// A path has no quotes, but a last backslash would escape the closing one.
fn argument(path: &str) -> String {
    format!("\"{path}{}\"", if path.ends_with('\\') { "\\" } else { "" })
}
