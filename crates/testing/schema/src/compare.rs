//! Comparing two schemas as the encoding sees them: by position, and not by name.

use std::collections::BTreeSet;

use crate::schema::{Member, ROOTS, Schema};

/// Fields and variants that were renamed together with a sibling of the same shape, as (old name, new name). Only this
/// list can tell two such renames from a swap. No other rename needs an entry.
const RENAMES: &[(&str, &str)] = &[];

/// The variants that `new` has added at the ends of enums, or else the first change that is not of that kind.
pub(crate) fn added_variants(old: &Schema, new: &Schema) -> Result<Vec<String>, String> {
    let mut comparison = Comparison { old, new, seen: BTreeSet::new(), added: Vec::new() };
    for root in &old.0[ROOTS].members {
        let same = new.0[ROOTS].members.iter().find(|it| it.name == root.name);
        comparison.members(ROOTS, root, same.ok_or_else(|| format!("The root {} is gone", root.name))?)?;
    }
    Ok(comparison.added)
}

struct Comparison<'a> {
    old: &'a Schema,
    new: &'a Schema,
    /// The pairs of definitions that have been compared.
    seen: BTreeSet<(&'a str, &'a str)>,
    added: Vec<String>,
}

impl<'a> Comparison<'a> {
    fn definitions(&mut self, old_name: &'a str, name: &'a str) -> Result<(), String> {
        if !self.seen.insert((old_name, name)) {
            return Ok(());
        }
        let (old, new) = (&self.old.0[old_name], &self.new.0[name]);
        let (before, now) = (old.members.len(), new.members.len());
        if old.is_enum != new.is_enum || now < before || now > before && !new.is_enum {
            return Err(format!("{name} had {before} fields or variants, and has {now}"));
        }
        // Two fields of one type can change places without changing the shape. Only their names show it.
        for (at, member) in old.members.iter().enumerate() {
            if new.members.iter().position(|it| it.name == member.name).is_some_and(|now| now != at) {
                return Err(format!("{name}::{} has moved", member.name));
            }
        }
        let is_same =
            |old: &Member, new: &Member| old.name == new.name || RENAMES.contains(&(&old.name, &new.name));
        let mut renamed_shapes = BTreeSet::new();
        for (old, _) in old.members.iter().zip(&new.members).filter(|(old, new)| !is_same(old, new)) {
            if !renamed_shapes.insert(&old.shape) {
                return Err(format!(
                    "{name}::{} may have moved (if it was only renamed, add it to RENAMES)",
                    old.name
                ));
            }
        }
        self.added.extend(new.members[before..].iter().map(|variant| format!("{name}::{}", variant.name)));
        old.members.iter().zip(&new.members).try_for_each(|(old, new)| self.members(name, old, new))
    }

    fn members(&mut self, owner: &str, old: &'a Member, new: &'a Member) -> Result<(), String> {
        let changed = || format!("{owner}::{} was {}, and is now {}", new.name, old.shape, new.shape);
        // An option is encoded as an enum of two variants, so it may become one that has more.
        if let (Some(inner), Some(wider)) = (old.shape.strip_prefix("option "), self.new.0.get(&new.shape))
            && let [none, some, more @ ..] = &wider.members[..]
            && (wider.is_enum, &*none.shape, &*some.shape) == (true, "unit", inner)
        {
            self.added.extend(more.iter().map(|variant| format!("{}::{}", new.shape, variant.name)));
            return Ok(());
        }
        if old.shape.split(' ').count() != new.shape.split(' ').count() {
            return Err(changed());
        }
        for (before, now) in old.shape.split(' ').zip(new.shape.split(' ')) {
            if self.old.0.contains_key(before) && self.new.0.contains_key(now) {
                self.definitions(before, now)?;
            } else if before != now {
                return Err(changed());
            }
        }
        Ok(())
    }
}
