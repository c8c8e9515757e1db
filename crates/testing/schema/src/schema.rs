//! The shape of a set of types, and how it is written in a file.

use std::{collections::BTreeMap, fmt};

/// The definition that lists the types with which messages or files begin.
pub(crate) const ROOTS: &str = "roots";

/// Every struct and enum that can be reached from some root types, by name.
#[derive(Debug, Default)]
pub struct Schema(pub(crate) BTreeMap<String, Definition>);

#[derive(Debug, Default)]
pub(crate) struct Definition {
    pub is_enum: bool,
    /// Its fields or variants, in order.
    pub members: Vec<Member>,
}

#[derive(Debug)]
pub(crate) struct Member {
    pub name: String,
    /// Its type, as words in prefix order: `map str seq u64`. A word may name a definition. It is empty for a variant
    /// that has not been traced yet.
    pub shape: String,
}

impl Schema {
    /// Reads what [`Display`](fmt::Display) wrote.
    pub(crate) fn parse(text: &str) -> Self {
        let member = |line: &str| {
            let (name, shape) = line.trim().split_once(": ")?;
            Some(Member { name: name.into(), shape: shape.into() })
        };
        let definition = |paragraph: &str| {
            let mut lines = paragraph.lines();
            let (kind, name) = lines.next()?.split_once(' ')?;
            let members = lines.map(member).collect::<Option<_>>()?;
            Some((name.to_owned(), Definition { is_enum: kind == "enum", members }))
        };
        Self(
            text.trim()
                .split("\n\n")
                .map(definition)
                .collect::<Option<_>>()
                .expect("the schema is well-formed"),
        )
    }
}

impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (at, (name, Definition { is_enum, members })) in self.0.iter().enumerate() {
            let (gap, kind) = (if at == 0 { "" } else { "\n" }, if *is_enum { "enum" } else { "struct" });
            writeln!(f, "{gap}{kind} {name}")?;
            members.iter().try_for_each(|Member { name, shape }| writeln!(f, "    {name}: {shape}"))?;
        }
        Ok(())
    }
}
