//! Which releases can work together.
//!
//! A grid is upgraded one machine at a time, and volunteers upgrade when they please, so nodes of this release and of the
//! previous one must mix. What decides is never the release's name, but three kinds of version that each [`Build`] declares:
//!
//! | Version | Covers | The one in use is |
//! |---|---|---|
//! | [protocol](PROTOCOLS) | What a runner says to a coordinator | the newest that both ends of a session speak |
//! | [format](FORMATS) | What trusted nodes store, and say to each other | the one that the operator has activated |
//! | [program](ProgramVersion) | Every byte that a kernel writes | the one that the job was submitted with |
//!
//! Every release must be able to read the types in this file, so they never change. `contributing/compatibility.md` has the
//! rules for changing any other.

use std::fmt;

use assay_dataflow::ProgramRef;
use serde::{Deserialize, Serialize};

/// The name of this release.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The versions of the session protocol that this release speaks.
pub const PROTOCOLS: Versions = Versions { newest: 10, oldest: 8 };

/// The first protocol in which a worker can be assigned a [`Prefetch`](crate::AttemptKind::Prefetch) of a mapper's input.
pub const SPLIT_COPIES_SINCE: u32 = 9;

/// The first release that had [`OLDEST_WRITTEN_FORMAT`]. Nodes from before it are told to upgrade.
pub const OLDEST_SUPPORTED_RELEASE: &str = "0.8.0";

/// The versions of the grid's format that this release can read.
pub const FORMATS: Versions = Versions { newest: 9, oldest: 2 };

/// The oldest format in which this release runs a grid. A disk of an earlier one is read, and is migrated before anything is
/// added to it.
pub const OLDEST_WRITTEN_FORMAT: u32 = 7;

/// A range of version numbers, including both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The highest.
    pub newest: u32,
    /// The lowest.
    pub oldest: u32,
}

impl Versions {
    /// Whether `version` is in the range.
    pub fn contains(self, version: u32) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The newest version that is in both ranges.
    pub fn newest_in_common(self, other: Self) -> Option<u32> {
        Some(self.newest.min(other.newest))
            .filter(|&version| self.contains(version) && other.contains(version))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { newest, oldest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}

/// One version of one program. Two versions may write different bytes for the same task, and both be right.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProgramVersion {
    /// As in [`ProgramRef::name`].
    pub name: String,
    /// As in [`ProgramRef::version`].
    pub version: u32,
}

impl From<&ProgramRef> for ProgramVersion {
    fn from(program: &ProgramRef) -> Self {
        Self { name: program.name.clone(), version: program.version }
    }
}

impl fmt::Display for ProgramVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.name, self.version)
    }
}

/// What a node's binary is, and what it can do. A worker's is only a claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The session protocols that it speaks.
    pub protocols: Versions,
    /// The formats in which it runs a grid.
    pub formats: Versions,
    /// Such as `0.3.0`. It is for people, and decides nothing.
    pub release: String,
    /// Its operating system and processor, as Rust names them: `linux-x86_64`.
    pub platform: String,
    /// The programs that it can run.
    pub programs: Vec<ProgramVersion>,
}

impl Build {
    const NAME_BYTES_MAX: usize = 64;
    const PROGRAMS_MAX: usize = 32;

    /// This binary, given the names and versions of the programs in its catalog.
    pub fn current(programs: impl IntoIterator<Item = (&'static str, u32)>) -> Self {
        let program = |(name, version): (&str, u32)| ProgramVersion { name: name.to_owned(), version };
        Self {
            protocols: PROTOCOLS,
            formats: Versions { oldest: OLDEST_WRITTEN_FORMAT, ..FORMATS },
            release: RELEASE.to_owned(),
            platform: format!("{}-{}", std::env::consts::OS, std::env::consts::ARCH),
            programs: programs.into_iter().map(program).collect(),
        }
    }

    /// Whether it has exactly this version of the program.
    pub fn runs(&self, program: &ProgramRef) -> bool {
        self.programs.iter().any(|own| own.version == program.version && own.name == program.name)
    }

    /// Whether all its text is short, and safe to show in a terminal or on a page.
    pub fn is_well_formed(&self) -> bool {
        let is_plain = |name: &String| {
            name.len() <= Self::NAME_BYTES_MAX
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._+-".contains(&byte))
        };
        let programs = self.programs.iter().map(|program| &program.name);
        programs.len() <= Self::PROGRAMS_MAX && programs.chain([&self.release, &self.platform]).all(is_plain)
    }
}

/// Why a coordinator cannot work with a runner's release. An upgrade of one or the other mends it, so the runner waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Incompatible {
    /// The runner must be upgraded.
    #[error(
        "this release of assay, {RELEASE}, is too old for the grid: the oldest supported is {oldest_release}, and \
         the grid runs {grid_release}"
    )]
    TooOld {
        /// The oldest release that the coordinator would admit.
        oldest_release: String,
        /// The coordinator's own release.
        grid_release: String,
    },
    /// The grid must be upgraded, or the runner go back.
    #[error("this release of assay, {RELEASE}, is too new for the grid, which runs {grid_release}")]
    TooNew {
        /// The coordinator's own release.
        grid_release: String,
    },
}

impl Incompatible {
    /// The protocol in which this release talks to a runner of this build, or why there is none.
    pub fn negotiate(theirs: &Build) -> Result<u32, Self> {
        let grid_release = RELEASE.to_owned();
        // Releases that are no longer supported may speak the same protocol.
        if theirs.protocols.newest < PROTOCOLS.oldest || theirs.formats.newest < OLDEST_WRITTEN_FORMAT {
            return Err(Self::TooOld { oldest_release: OLDEST_SUPPORTED_RELEASE.to_owned(), grid_release });
        }
        PROTOCOLS.newest_in_common(theirs.protocols).ok_or(Self::TooNew { grid_release })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_takes_the_newest_protocol_that_both_ends_speak() {
        let Versions { newest, oldest } = PROTOCOLS;
        let negotiate = |oldest, newest| {
            Incompatible::negotiate(&Build { protocols: Versions { newest, oldest }, ..Build::current([]) })
        };
        assert_eq!(negotiate(oldest, newest + 1), Ok(newest));
        assert_eq!(negotiate(oldest - 1, oldest), Ok(oldest));
        assert!(matches!(negotiate(oldest - 2, oldest - 1), Err(Incompatible::TooOld { .. })));
        assert!(matches!(negotiate(newest + 1, newest + 2), Err(Incompatible::TooNew { .. })));
    }

    #[test]
    fn a_runner_is_too_old_if_it_lacks_the_oldest_format_that_a_grid_runs() {
        let negotiate = |newest| {
            Incompatible::negotiate(&Build { formats: Versions { newest, oldest: 2 }, ..Build::current([]) })
        };
        assert!(negotiate(OLDEST_WRITTEN_FORMAT).is_ok());
        assert!(matches!(negotiate(OLDEST_WRITTEN_FORMAT - 1), Err(Incompatible::TooOld { .. })));
    }

    #[test]
    fn a_build_cannot_smuggle_markup_or_escape_codes_to_an_operator() {
        let honest = Build::current([("tidewater", 5)]);
        assert!(honest.is_well_formed());
        for release in ["\x1b[2J", "<b>", &"9".repeat(65)] {
            assert!(!Build { release: release.into(), ..honest.clone() }.is_well_formed());
        }
    }
}
