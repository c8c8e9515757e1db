//! macOS: a launch agent. launchd loads every file in the user's `LaunchAgents` folder at login.

use std::{fs, io, path::PathBuf, process::Command};

use crate::folder::{save, unless_absent};

const LABEL: &str = "org.assay.worker";

pub fn enable(program: &str, dir: &str) -> io::Result<()> {
    let arguments = [program, "worker", "run", "--keep-running", "--dir", dir].map(string).concat();
    let (label, log) = (string(LABEL), string(&format!("{dir}/worker.log")));
    // An agent does not inherit the variables of the shell that installed it.
    let variable = |(name, value): (_, String)| format!("<key>{name}</key>{}", string(&value));
    let environment: String = assay_web_client::proxy_variables().map(variable).collect();
    let plist = format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0"><dict>
  <key>Label</key>{label}
  <key>ProgramArguments</key><array>{arguments}</array>
  <key>EnvironmentVariables</key><dict>{environment}</dict>
  <key>RunAtLoad</key><true/>
  <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
  <key>ThrottleInterval</key><integer>60</integer>
  <key>ExitTimeOut</key><integer>70</integer>
  <key>StandardErrorPath</key>{log}
</dict></plist>
"#
    );
    save(&plist_file()?, plist.as_bytes(), true)
}

pub fn disable() -> io::Result<()> {
    unless_absent(fs::remove_file(plist_file()?))
}

pub fn registered_dir() -> Option<String> {
    let plist = fs::read_to_string(plist_file().ok()?).ok()?;
    let (dir, _) = plist.split_once("<string>--dir</string><string>")?.1.split_once("</string>")?;
    Some(dir.replace("&gt;", ">").replace("&lt;", "<").replace("&amp;", "&"))
}

pub fn start() -> bool {
    let Ok(file) = plist_file() else { return false };
    let launchctl = |verb| Command::new("launchctl").arg(verb).arg(&file).output();
    // An agent that has stopped is still loaded, with the arguments that it had then.
    let _ = launchctl("unload");
    // `launchctl load` reports most failures only in words.
    launchctl("load").is_ok_and(|output| output.status.success() && output.stderr.is_empty())
}

fn string(text: &str) -> String {
    format!("<string>{}</string>", text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"))
}

fn plist_file() -> io::Result<PathBuf> {
    let home = dirs::home_dir().ok_or_else(|| io::Error::other("you have no folder folder"))?;
    Ok(home.join(format!("Library/LaunchAgents/{LABEL}.plist")))
}
