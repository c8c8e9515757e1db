//! What goes into the program that volunteers and operators are given: `cargo build --no-default-features`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

/// How far below its `#[cfg(unix)]` a use of Unix may stand.
const GUARD_LINES: usize = 3;

/// Our own crates in that build, each with its folder and its features.
fn shipped_crates() -> Vec<(PathBuf, String)> {
    let tree =
        "tree --offline --package assay --no-default-features --edges normal --prefix none --format {p}|{f}";
    let tree = Command::new(env!("CARGO")).args(tree.split(' ')).output().unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let parse = |line: &str| {
        let (folder, features) = line.strip_prefix("assay")?.split_once(" (")?.1.split_once(")|")?;
        Some((folder.into(), features.to_owned()))
    };
    let crates: Vec<(PathBuf, _)> = String::from_utf8_lossy(&tree.stdout).lines().filter_map(parse).collect();
    assert!(crates.iter().any(|(folder, _)| folder.ends_with("worker")));
    crates
}

fn sources(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|name| name == "tests") => Vec::new(),
        Ok(entries) => entries.flatten().flat_map(|entry| sources(&entry.path())).collect(),
        Err(_) => {
            path.extension().filter(|kind| *kind == "rs").map(|_| path.to_owned()).into_iter().collect()
        }
    }
}

fn is_guard(line: &str) -> bool {
    line.contains("#[cfg(") && (line.contains("unix") || line.contains("target_os")) && !line.contains("not(")
}

/// Whether the file beside it that declares it does so under a guard.
fn is_guarded_module(file: &Path) -> bool {
    let declaration = format!("mod {};", file.file_stem().unwrap().display());
    let parents = ["main.rs", "lib.rs", "mod.rs"].map(|name| fs::read_to_string(file.with_file_name(name)));
    parents.iter().flatten().any(|text| {
        text.lines().zip(text.lines().skip(1)).any(|(above, line)| is_guard(above) && line == declaration)
    })
}

#[test]
fn no_liar_or_weakened_assurance_is_compiled_in() {
    for (folder, features) in shipped_crates() {
        assert!(!["lab", "sim", "torture"].iter().any(|name| folder.ends_with(name)), "{folder:?}");
        assert!(!features.contains("lab"), "{folder:?} is built with {features}");
    }
}

/// It stands in for a compiler for Windows, which few machines have.
#[test]
fn unix_is_used_only_where_there_is_another_way() {
    for file in shipped_crates().iter().flat_map(|(folder, _)| sources(&folder.join("src"))) {
        if is_guarded_module(&file) {
            continue;
        }
        let text = fs::read_to_string(&file).unwrap();
        let lines: Vec<_> = text.lines().take_while(|line| *line != "mod tests {").collect();
        for (at, line) in lines.iter().enumerate() {
            let is_unix =
                ["nix::", "os::fd", "os::linux", "libc::", "rustix::"].iter().any(|word| line.contains(word));
            let is_guarded = lines[at.saturating_sub(GUARD_LINES)..at].iter().any(|line| is_guard(line));
            assert!(!is_unix || is_guarded, "{}:{} needs Unix", file.display(), at + 1);
        }
    }
}
