//! The ways to lie, and how the command line names them.

use std::{fmt, str::FromStr};

use clap::{ValueEnum, builder::PossibleValue};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// Forges every output that it produces.
    Always,
    /// Forges one: well-formed, and with its totals kept.
    Once,
    /// Forges one output, in three of its pieces, and produces nothing in later stages.
    Three,
    /// Forges one output, in every piece, and produces nothing in later stages.
    Everywhere,
    /// As a mapper, writes the true k-mers in other segments, so that no seal breaks.
    Respell,
    /// Forges one output that is well-formed and many times too long.
    Pad,
    /// Behaves until it has some honest runs to its name, then forges one output.
    Sleeper,
    /// Produces honestly, and only repeats its friends' lies when it audits them.
    Voucher,
    /// Answers audits without computing.
    Lazy,
    /// Accuses honest producers: dissents in every audit, and complains about every holder.
    Accuser,
    /// Commits to the truth, and serves other bytes.
    Corrupt,
    /// Commits to the truth, and serves nothing.
    Withhold,
    /// Commits to the truth, and leaves hanging whoever fetches it. Never answers an audit.
    Stall,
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

impl Kind {
    /// Whether it signs a false root. The others can only delay a job, and nothing can be proven against them.
    pub fn is_provable(self) -> bool {
        !matches!(self, Self::Corrupt | Self::Withhold | Self::Stall)
    }

    pub(crate) fn help() -> String {
        let kinds = Self::value_variants().iter().filter_map(Self::to_possible_value);
        let line = |kind: PossibleValue| {
            format!("  {:12}{}\n", kind.get_name(), kind.get_help().unwrap_or_default())
        };
        format!("Kinds of liar:\n{}", kinds.map(line).collect::<String>())
    }

    /// How many workers it shows the grid at once, all under one account.
    pub fn identities(self) -> usize {
        if self == Self::Sybil { 4 } else { 1 }
    }
}

/// `KIND` or `KIND@STAGE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Liar {
    pub kind: Kind,
    /// The only stage in which it starts a lie.
    pub stage: Option<String>,
}

/// `KIND[@STAGE]=N`: so many liars alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Liars {
    pub liar: Liar,
    pub count: usize,
}

impl FromStr for Liar {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, stage) = text.split_once('@').map_or((text, None), |(name, stage)| (name, Some(stage)));
        let kind = Kind::from_str(name, false).map_err(|_| {
            let kinds: Vec<_> = Kind::value_variants().iter().map(Kind::to_string).collect();
            format!("\"{name}\" is no kind of liar; the kinds are {}", kinds.join(", "))
        })?;
        if stage == Some("") {
            return Err(format!("\"{text}\" lacks a stage, as in {name}@count"));
        }
        Ok(Self { kind, stage: stage.map(String::from) })
    }
}

impl FromStr for Liars {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let usage = || format!("\"{text}\" is not KIND[@STAGE]=N, such as once@count=2");
        let (liar, count) = text.split_once('=').ok_or_else(usage)?;
        Ok(Self { liar: liar.parse()?, count: count.parse().map_err(|_| usage())? })
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for Liar {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.stage {
            Some(stage) => write!(f, "{}@{stage}", self.kind),
            None => self.kind.fmt(f),
        }
    }
}

impl fmt::Display for Liars {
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
