//! Listing the objects on a notary's disk from outside its process, for tests and fault checks.

use std::{collections::BTreeSet, fs, path::Path, str::FromStr};

use crate::{Key, Kind, pack::Pack};

/// Every object in the folder that a store was given, packed or not. What cannot be read is not there.
pub fn inventory(dir: &Path) -> BTreeSet<Key> {
    let mut keys = BTreeSet::new();
    for job in entries(dir) {
        for kind in Kind::ALL {
            let mut names = entries(&dir.join(kind.prefix(job).as_ref()));
            names.extend(Pack::read(dir, job, kind).iter().flat_map(Pack::names));
            keys.extend(names.into_iter().map(|name| kind.key(job, name)));
        }
    }
    keys
}

fn entries<T: FromStr>(dir: &Path) -> Vec<T> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}
