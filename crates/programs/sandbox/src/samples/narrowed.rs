//! Recognising a sheet by the table of samples that an earlier job made of it.
//!
//! A dataset has only that table's hash and length, and the table had only the columns that its pipeline used. Each column adds
//! a length of its own, so few choices of columns have the right one, and only those are hashed.

use std::collections::BTreeSet;

use assay_commitment::PieceRef;

use super::SampleTable;

/// Dozens of columns of one length could be chosen in billions of ways. A choice costs 1, and a table's bytes if it is hashed.
const WORK_MAX: u64 = 1 << 26;

struct Search<'a> {
    table: &'a SampleTable,
    wanted: PieceRef,
    chosen: BTreeSet<&'a str>,
    work: u64,
}

impl SampleTable {
    /// Whether this table, without some of its further columns, is the `wanted` one.
    pub fn narrows_to(&self, wanted: PieceRef) -> bool {
        let mut search = Search { table: self, wanted, chosen: [&*self.columns[0]].into(), work: 0 };
        let bytes_with =
            |column: &str| self.with_only(&[&*self.columns[0], column].into()).to_json().len() as u64;
        let least = bytes_with(&self.columns[0]);
        let further = Vec::from_iter(self.columns[1..].iter().map(|it| (&**it, bytes_with(it) - least)));
        // Most pipelines use few columns, and those of release 0.8.0 got all.
        let mut counts = [further.len()].into_iter().chain(0..further.len());
        wanted
            .bytes
            .checked_sub(least)
            .is_some_and(|bytes| counts.any(|count| search.finds(&further, count, bytes)))
    }
}

impl<'a> Search<'a> {
    /// Whether `count` of these columns, which must add so many `bytes`, complete the wanted table.
    fn finds(&mut self, columns: &[(&'a str, u64)], count: usize, bytes: u64) -> bool {
        self.work += 1;
        if self.work > WORK_MAX || count > columns.len() {
            return false;
        }
        if count == 0 {
            self.work += if bytes == 0 { self.wanted.bytes } else { 0 };
            return bytes == 0 && PieceRef::of(&self.table.with_only(&self.chosen).to_json()) == self.wanted;
        }
        let ((column, adds), rest) = (columns[0], &columns[1..]);
        if adds <= bytes {
            self.chosen.insert(column);
            if self.finds(rest, count - 1, bytes - adds) {
                return true;
            }
            self.chosen.remove(column);
        }
        self.finds(rest, count, bytes)
    }
}

#[test]
fn a_table_is_known_by_any_of_its_columns_but_not_with_other_samples() {
    let table = |name: &str, files| SampleTable {
        columns: Vec::from_iter((0..40).map(|at| format!("c{at:02}"))),
        samples: vec![super::Sample { fields: vec![name.into(); 40], files }],
    };
    let (own, all) = (table("ann", 1), table("ann", 1).columns);
    for used in [vec!["c00"], vec!["c00", "c07", "c31", "c39"], all.iter().map(String::as_str).collect()] {
        let kept = own.with_only(&used.iter().copied().collect()).encode().unwrap().name();
        assert!(own.narrows_to(kept));
        assert!(!table("bob", 1).narrows_to(kept) && !table("ann", 2).narrows_to(kept));
    }
}
