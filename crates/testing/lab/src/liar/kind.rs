//! The ways to lie, and how the command line names them.

use std::{fmt, num::NonZero, str::FromStr};

use clap::{ValueEnum, builder::PossibleValue};
use serde::{Deserialize, Serialize};

const SLOW_BYTES_PER_SECOND: u32 = 140;
const BOAST_SUFFIX: &str = "+boast";
const RECONNECT_SUFFIX: &str = "+reconnect";
const SUFFIXES_HELP: &str =
    "A kind may be followed by these, in this order, as in pad@shuffle:21000+reconnect:
  @STAGE      It misbehaves only in that stage
  :RATE       It sends that stage's outputs to each reader at so many bytes a second
  +boast      It claims 64 cores, and its line has no limit
  +reconnect  It reconnects whenever it has had work and is idle, to clear its record";

/// What a liar does. The comment on each variant is its line in `assay lab worker --help`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LiarKind {
    /// Forges every output that it produces.
    Always,
    /// Forges one: well-formed, and with its totals kept.
    Once,
    /// Forges one output, in which a single number is off by one.
    Nudge,
    /// Forges one table or shard, in which a k-mer's count is split into a solid part and a weak one. Its tally is right.
    Split,
    /// Forges one table, and writes the shards of the true one, so that their seal holds.
    Hide,
    /// Forges one output, in three of its pieces, and produces nothing in later stages.
    Three,
    /// Forges one output, in every piece, and produces nothing in later stages.
    Everywhere,
    /// As a mapper, writes the true k-mers in other segments, or a user's lines in reverse. In the graph, respells a witness. No seal breaks.
    Respell,
    /// Forges one output that is well-formed and many times too long.
    Pad,
    /// Forges one table, which calls a piece empty under the hash of other bytes. A mapper does so with every piece.
    Phantom,
    /// Forges every output, and signs it for other inputs, as if those had been replaced while it ran.
    Backdate,
    /// Behaves for its first dozen tasks, then forges one output.
    Sleeper,
    /// Produces honestly, and only repeats its accomplices' lies when it audits them.
    Voucher,
    /// Answers audits without computing.
    Lazy,
    /// Accuses honest producers: dissents in every audit, and reports that no holder has served it.
    Accuser,
    /// Commits to the truth, and serves other bytes.
    Corrupt,
    /// Commits to the truth, and serves nothing.
    Withhold,
    /// Commits to the truth, and leaves hanging whoever fetches it. Never answers an audit.
    Stall,
    /// Commits to the truth, and sends it to each reader at 140 bytes a second, or at the rate given.
    Slow,
    /// Takes tasks, and neither fetches nor answers.
    Silent,
    /// Takes tasks and fetches all their inputs, but never answers.
    Sink,
    /// Holds back the true answers of the tasks that read its own outputs, and sends 32 whenever a rival wins one.
    Hoard,
    /// Works honestly, and then reconnects, in the hope of being first in line as a newcomer.
    Reconnect,
    /// Respells a mapper's output, and gets itself convicted only when most reducers have read it.
    Confess,
    /// Commits to an output that is not in canonical form.
    Malformed,
    /// Claims an output as large as its stage allows, or far larger.
    Huge,
    /// Claims that the kernel rejected its input.
    Reject,
    /// Forges one output, and is gone soon after.
    Leave,
    /// Forges every output, under several identities at once, and comes back under new ones.
    Sybil,
}

impl LiarKind {
    /// Whether it signs a false root for a task's real inputs. The others can only delay a job, and nothing can be proven against them.
    pub fn is_provable(self) -> bool {
        use LiarKind::{Backdate, Corrupt, Hoard, Reconnect, Silent, Sink, Slow, Stall, Withhold};
        !matches!(self, Corrupt | Withhold | Stall | Slow | Silent | Sink | Hoard | Reconnect | Backdate)
    }

    pub(crate) fn help() -> String {
        let kinds = Self::value_variants().iter().filter_map(Self::to_possible_value);
        let line = |kind: PossibleValue| {
            format!("  {:12}{}\n", kind.get_name(), kind.get_help().unwrap_or_default())
        };
        format!("Kinds of liar:\n{}\n{SUFFIXES_HELP}", kinds.map(line).collect::<String>())
    }

    /// How many workers it shows the grid at once, all under one account.
    pub fn identities(self) -> usize {
        if self == Self::Sybil { 4 } else { 1 }
    }
}

/// How one worker misbehaves. It is written `KIND[@STAGE][:RATE][+boast][+reconnect]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Liar {
    /// What it does.
    pub kind: LiarKind,
    /// The only stage in which it starts a lie.
    pub stage: Option<String>,
    /// Whether it claims many cores, and has a line far faster than the others'.
    pub boasts: bool,
    bytes_per_second: Option<u32>,
    reconnects: bool,
}

impl Liar {
    /// A liar of this kind, which sends at full speed and stays connected.
    pub fn new(kind: LiarKind, stage: Option<String>) -> Self {
        Self { kind, stage, boasts: false, bytes_per_second: None, reconnects: false }
    }

    /// The rate at which it sends to each reader, if it holds that down.
    pub fn bytes_per_second(&self) -> Option<u32> {
        self.bytes_per_second.or((self.kind == LiarKind::Slow).then_some(SLOW_BYTES_PER_SECOND))
    }

    /// Whether it leaves the grid and joins again whenever it has had work and is idle.
    pub fn reconnects(&self) -> bool {
        self.reconnects || self.kind == LiarKind::Reconnect
    }
}

/// `KIND[@STAGE]=N`: so many liars alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiarGroup {
    /// How each of them misbehaves.
    pub liar: Liar,
    /// How many workers do so.
    pub count: usize,
}

impl FromStr for Liar {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        fn split(text: &str, at: char) -> (&str, Option<&str>) {
            text.split_once(at).map_or((text, None), |(before, after)| (before, Some(after)))
        }
        let reconnects = text.ends_with(RECONNECT_SUFFIX);
        let rest = text.trim_end_matches(RECONNECT_SUFFIX);
        let boasts = rest.ends_with(BOAST_SUFFIX);
        let (rest, rate) = split(rest.trim_end_matches(BOAST_SUFFIX), ':');
        let (name, stage) = split(rest, '@');
        let bytes_per_second = rate.map(|rate| rate.parse().map(NonZero::get)).transpose();
        let bytes_per_second = bytes_per_second
            .map_err(|_| format!("\"{text}\" lacks a rate in bytes a second, as in {name}:140"))?;
        let kind = LiarKind::from_str(name, false).map_err(|_| {
            let kinds: Vec<_> = LiarKind::value_variants().iter().map(LiarKind::to_string).collect();
            format!("\"{name}\" is no kind of liar; the kinds are {}", kinds.join(", "))
        })?;
        if stage == Some("") {
            return Err(format!("\"{text}\" lacks a stage, as in {name}@count"));
        }
        Ok(Self { kind, stage: stage.map(String::from), boasts, bytes_per_second, reconnects })
    }
}

impl FromStr for LiarGroup {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let usage = || format!("\"{text}\" is not KIND[@STAGE]=N, such as once@count=2");
        let (liar, count) = text.split_once('=').ok_or_else(usage)?;
        Ok(Self { liar: liar.parse()?, count: count.parse().map_err(|_| usage())? })
    }
}

impl fmt::Display for LiarKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for Liar {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.kind)?;
        self.stage.iter().try_for_each(|stage| write!(f, "@{stage}"))?;
        self.bytes_per_second.iter().try_for_each(|rate| write!(f, ":{rate}"))?;
        f.write_str(if self.boasts { BOAST_SUFFIX } else { "" })?;
        f.write_str(if self.reconnects { RECONNECT_SUFFIX } else { "" })
    }
}

impl fmt::Display for LiarGroup {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.liar, self.count)
    }
}

impl From<Liar> for String {
    fn from(liar: Liar) -> Self {
        liar.to_string()
    }
}

impl TryFrom<String> for Liar {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
