//! Fails the tests when a message or a stored type changes in a way that an earlier release could not follow.
//!
//! Our encoding, postcard, has no field names or tags: a field that is added, removed or moved makes the other end
//! misread everything after it. So the [`Schema`] of every boundary is recorded at each release, in
//! `tests/formats/RELEASE/`, and each crate that owns a boundary has a test that compares today's with those:
//!
//! | Change | Verdict |
//! |---|---|
//! | A type, field or variant is renamed | Passes, since no byte changes. Two siblings of one shape must be listed in `compare::RENAMES`. |
//! | A variant is added at the end of an enum | Passes only if the boundary's version number was raised. |
//! | Anything else | Fails. Make it a new variant instead. |
//!
//! `contributing/compatibility.md` has the rules, and a worked example.

#![warn(missing_docs)]

mod compare;
mod schema;
mod trace;

use std::{env, fs, path::Path};

use assay_protocol::{FORMATS, OLDEST_SUPPORTED_RELEASE, PROTOCOLS, RELEASE, Versions};

pub use crate::schema::Schema;

/// Where each release has a folder.
pub const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/formats");

/// Which version number must be raised when a boundary gains a variant.
#[derive(Clone, Copy, Debug)]
pub enum VersionedBy {
    /// The session protocol's, for whatever a worker sends, receives or keeps.
    Protocol,
    /// The grid's format, for whatever stays among the trusted nodes.
    Format,
    /// Either, for what workers and notaries share, where it depends on who uses the new variant.
    Either,
}

impl VersionedBy {
    fn numbers(self) -> Vec<(&'static str, Versions)> {
        let (protocols, formats) = (("PROTOCOLS", PROTOCOLS), ("FORMATS", FORMATS));
        match self {
            Self::Protocol => vec![protocols],
            Self::Format => vec![formats],
            Self::Either => vec![protocols, formats],
        }
    }
}

/// Whether the tests are being run by `tests/formats/record`, to write this release's fixtures.
pub fn is_recording() -> bool {
    env::var_os("ASSAY_RECORD_FORMATS").is_some()
}

/// Whether the oldest release that this one must mix with has yet to be made. Until then, only results are fixed.
pub fn is_before_first_release() -> bool {
    !Path::new(FIXTURES).join(OLDEST_SUPPORTED_RELEASE).exists()
}

/// The folder of each release that has been recorded.
pub fn recorded_releases() -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(FIXTURES).expect("tests/formats exists").map(|entry| entry.unwrap().path());
    let releases: Vec<_> = entries.filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty(), "no release has been recorded");
    releases
}

impl Schema {
    /// Panics unless every recorded release can work with this schema. `boundary` names the file that it is recorded in.
    #[track_caller]
    pub fn check(&self, boundary: &str, versioned_by: VersionedBy) {
        let (file_name, numbers) = (format!("{boundary}.schema"), versioned_by.numbers());
        if is_recording() {
            let header: String = numbers.iter().map(|(name, it)| format!("{name} {}\n", it.newest)).collect();
            fs::write(Path::new(FIXTURES).join(RELEASE).join(&file_name), format!("{header}\n{self}"))
                .unwrap();
        }
        let files = recorded_releases().into_iter().map(|release| release.join(&file_name));
        let files: Vec<_> = files.filter(|file| file.exists()).collect();
        assert!(!files.is_empty() || is_before_first_release(), "no release has a {file_name}");
        for file in files {
            if let Err(problem) = self.check_against(&fs::read_to_string(&file).unwrap(), &numbers) {
                panic!(
                    "{problem}\nThat release's schema is {}. See contributing/compatibility.md.",
                    file.display()
                );
            }
        }
    }

    fn check_against(&self, recorded: &str, numbers: &[(&str, Versions)]) -> Result<(), String> {
        let (header, schema) = recorded.split_once("\n\n").expect("a schema's file starts with its versions");
        let is_unraised =
            |(name, now): &(&str, Versions)| header.lines().any(|it| it == format!("{name} {}", now.newest));
        let added = compare::added_variants(&Self::parse(schema), self)
            .map_err(|change| format!("{change}, which an earlier release would misread."))?;
        match (added.first(), numbers.iter().all(is_unraised)) {
            (Some(variant), true) => Err(format!(
                "{variant} is new, and an earlier release cannot read it. Raise {}, and use the variant only where \
                 that version is in force.",
                numbers.iter().map(|&(name, _)| name).collect::<Vec<_>>().join(" or ")
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "the types are only traced")]
mod tests {
    use serde::de::DeserializeOwned;

    use super::*;

    /// Declares a release's types, of which `Message` is the root.
    macro_rules! release {
        ($name:ident { $($item:item)* }) => {
            mod $name { $(#[derive(serde::Deserialize)] $item)* }
        };
    }

    release!(old {
        pub enum Message { Ping, Work(Vec<Option<Task>>) }
        pub struct Task { job: u64, index: u64, state: State }
        pub enum State { Queued, Done { root: [u8; 4] } }
    });

    fn verdict<New: DeserializeOwned>(newest: u32) -> Result<(), String> {
        let recorded = format!("FORMATS 1\n\n{}", Schema::default().with::<old::Message>("message"));
        let numbers = [("FORMATS", Versions { newest, oldest: 1 })];
        Schema::default().with::<New>("message").check_against(&recorded, &numbers)
    }

    #[test]
    fn renaming_changes_nothing() {
        release!(new {
            pub enum Request { Heartbeat, Work(Vec<Option<Unit>>) }
            pub struct Unit { job: Job, number: u64, state: State }
            pub struct Job(u64);
            pub enum State { Queued, Done { hash: [u8; 4] } }
        });
        assert_eq!((verdict::<old::Message>(1), verdict::<new::Request>(1)), (Ok(()), Ok(())));
    }

    #[test]
    fn a_new_variant_needs_a_new_version_however_deep_it_lies() {
        release!(new {
            pub enum Message { Ping, Work(Vec<Option<Task>>) }
            pub struct Task { job: u64, index: u64, state: State }
            pub enum State { Queued, Done { root: [u8; 4] }, Failed(String) }
        });
        assert!(verdict::<new::Message>(1).unwrap_err().contains("State::Failed is new"));
        assert_eq!(verdict::<new::Message>(2), Ok(()));
    }

    #[test]
    fn no_version_number_excuses_any_other_change() {
        macro_rules! refuses {
            ($complaint:literal: Task $task:tt State $state:tt) => {{
                release!(new {
                    pub enum Message { Ping, Work(Vec<Option<Task>>) }
                    pub struct Task $task
                    pub enum State $state
                });
                let problem = verdict::<new::Message>(2).unwrap_err();
                assert!(problem.contains($complaint), "{problem}");
            }};
        }
        refuses!("has 4": Task { job: u64, index: u64, state: State, more: u8 } State { Queued, Done { root: [u8; 4] } });
        refuses!("has moved": Task { index: u64, job: u64, state: State } State { Queued, Done { root: [u8; 4] } });
        refuses!("may have moved": Task { number: u64, id: u64, state: State } State { Queued, Done { root: [u8; 4] } });
        refuses!("is now u32": Task { job: u32, index: u64, state: State } State { Queued, Done { root: [u8; 4] } });
        refuses!("has moved": Task { job: u64, index: u64, state: State } State { New, Queued, Done { root: [u8; 4] } });
        refuses!("has 1": Task { job: u64, index: u64, state: State } State { Queued });
        refuses!("is now array 5": Task { job: u64, index: u64, state: State } State { Queued, Done { root: [u8; 5] } });
    }
}
