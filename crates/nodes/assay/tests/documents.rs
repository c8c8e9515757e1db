//! The documents name commands, flags, tests and files. Each of them must exist.

#![cfg(feature = "lab")]

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use assay_lab::{Assay, RunToEnd};
use walkdir::WalkDir;

const REPO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

fn assay() -> Assay {
    Assay::at(env!("CARGO_BIN_EXE_assay"))
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(Path::new(REPO).join(path)).unwrap()
}

fn files(folder: &str, extension: &str) -> impl Iterator<Item = PathBuf> {
    let paths =
        WalkDir::new(Path::new(REPO).join(folder)).into_iter().map(|entry| entry.unwrap().into_path());
    paths.filter(move |path| path.extension().is_some_and(|found| found == extension))
}

/// Those that describe the program as it is. The journal also tells how it was.
fn guides() -> impl Iterator<Item = PathBuf> {
    let others = ["README.md", "ARCHITECTURE.md", "CHANGELOG.md", "tests/promises.md"]
        .map(|name| Path::new(REPO).join(name));
    files("docs", "md").chain(files("contributing", "md")).chain(others)
}

/// What stands between pairs of `mark`, outside fenced blocks.
fn marked(text: &str, mark: &str) -> Vec<String> {
    let prose: String = text.split("```").step_by(2).collect();
    prose.split(mark).skip(1).step_by(2).map(str::to_owned).collect()
}

/// Code spans and indented lines. A comment after a command counts as a quotation of its own.
fn quotations(text: &str) -> Vec<String> {
    let indented = text.lines().filter_map(|line| line.strip_prefix("    "));
    let parts = indented.flat_map(|line| line.split(['#', ':'])).map(|part| part.trim().to_owned());
    parts.chain(marked(text, "`")).collect()
}

/// The help of every command, by the words that name it.
struct Manual(BTreeMap<Vec<String>, String>);

impl Manual {
    fn read() -> Self {
        let (mut pages, mut unread) = (BTreeMap::new(), vec![Vec::new()]);
        while let Some(words) = unread.pop() {
            let page = assay().command(&words).arg("--help").succeed().unwrap();
            let listed = page.lines().skip_while(|line| *line != "Commands:").skip(1);
            let names = listed.map_while(|line| line.strip_prefix("  ")?.split(' ').next());
            let names = names.filter(|name| !["", "help"].contains(name));
            unread.extend(names.map(|name| [&words[..], &[name.to_owned()]].concat()));
            pages.insert(words, page);
        }
        Self(pages)
    }

    /// The page of the command that `words` begin with, unless they go on to a subcommand that it lacks.
    fn page(&self, words: &[String]) -> Option<&String> {
        let (known, page) = (0..=words.len()).rev().find_map(|at| Some((at, self.0.get(&words[..at])?)))?;
        let goes_on = words.get(known).is_some_and(|word| word.starts_with(char::is_lowercase));
        (!goes_on || !page.contains("\nCommands:")).then_some(page)
    }
}

fn mentions(page: &str, name: &str) -> bool {
    page.split(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter)).any(|word| word == name)
}

#[test]
fn every_command_flag_and_variable_that_is_quoted_exists() {
    let (manual, mut commands) = (Manual::read(), 0);
    let any_page: String =
        manual.0.values().cloned().chain([read("crates/nodes/deploy/src/install.sh")]).collect();
    for quoted in guides().flat_map(|guide| quotations(&read(guide))) {
        let words: Vec<_> =
            quoted.split([' ', '\n', '=']).filter(|word| !word.is_empty()).map(String::from).collect();
        let page = match words.first().map_or("", String::as_str) {
            "assay" | "./run" | "target/release/assay" => {
                commands += 1;
                manual.page(&words[1..]).unwrap_or_else(|| panic!("`{quoted}` is no command"))
            }
            first if first == "export" || first.starts_with("--") => &any_page,
            _ => continue,
        };
        for name in words.iter().filter(|word| word.starts_with("--") || word.starts_with("ASSAY_")) {
            assert!(mentions(page, name), "`{quoted}`: there is no {name}");
        }
    }
    assert!(commands > 30, "only {commands} commands were found");
}

#[test]
fn a_volunteers_default_limits_are_those_in_the_table() {
    let (help, table) =
        (assay().command(["worker", "run", "-h"]).succeed().unwrap(), read("docs/volunteering.md"));
    let default = |flag: &str| {
        let (_, after) = help.split_once(&format!("  {flag} <")).unwrap();
        after.split_once("[default: ").unwrap().1.split_once(']').unwrap().0
    };
    for row in [
        format!("| `--disk` | {} |", default("--disk")),
        format!("| `--upload`, `--download` | {}, {} Mbit/s |", default("--upload"), default("--download")),
        format!("| `--memory` | {} for each core |", default("--memory")),
        format!("| `--priority` | {} |", default("--priority")),
    ] {
        assert!(table.contains(&row), "{row}");
    }
}

#[test]
fn the_operators_example_of_a_bucket_reaches_the_notaries() {
    let dir = tempfile::tempdir().unwrap();
    let run = |line: &str| assay().command(line.split(' ')).current_dir(&dir).succeed().unwrap();
    let guide = read("docs/settings.md");
    let example = guide.split("\n\n").find(|block| block.starts_with("    [store]")).unwrap();

    run("init 192.0.2.1 192.0.2.2 192.0.2.3");
    let settings = dir.path().join("grid/grid.toml");
    let imports = example.replace("[store]", "[[imports]]");
    fs::write(&settings, format!("{}\n{example}\n{imports}\n", read(&settings))).unwrap();
    run("reconfigure --forget-store");
    assert_eq!(read(dir.path().join("grid/192.0.2.3/notary.toml")).matches("s3.example.org").count(), 2);
}

#[test]
fn every_guard_of_a_promise_exists() {
    let (promises, sources) =
        (read("tests/promises.md"), files("crates", "rs").map(read).collect::<String>());
    let after_attributes = sources.split("#[test]").chain(sources.split("#[tokio::test"));
    let tests: Vec<_> =
        after_attributes.filter_map(|after| after.split_once("fn ")?.1.split('(').next()).collect();
    let is_test_name =
        |name: &String| name.contains('_') && !name.contains(|letter: char| "/ .".contains(letter));
    let (named, others): (Vec<_>, Vec<_>) = marked(&promises, "`").into_iter().partition(is_test_name);
    assert!(named.len() > 100);
    for name in named {
        assert!(tests.contains(&name.as_str()), "there is no test {name}");
    }
    for path in others.iter().filter(|quoted| quoted.starts_with("crates/")) {
        assert!(Path::new(REPO).join(path).exists(), "there is no {path}");
    }

    let checker = read("crates/testing/torture/src/check.rs").to_lowercase();
    for rule in marked(&promises, "**").iter().filter(|rule| rule.contains('-')) {
        assert!(checker.contains(&format!("\n    {},", rule.replace('-', ""))), "there is no rule {rule}");
    }
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    for document in guides().chain(files("journal", "md")) {
        let text = read(&document);
        let links = text.split("](").skip(1).filter_map(|after| Some(after.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            let is_there =
                target.exists() && (anchor.is_empty() || anchors(&read(target)).any(|it| it == anchor));
            assert!(is_there, "{} links to {link}", document.display());
        }
    }
}

fn anchors(text: &str) -> impl Iterator<Item = String> {
    text.lines().filter(|line| line.starts_with('#')).map(|heading| {
        let words = heading.replace(|letter: char| !letter.is_alphanumeric() && !" -".contains(letter), "");
        words.trim().replace(' ', "-").to_lowercase()
    })
}
