//! What `assay-fuzz` needs of this crate's private code. Each function takes an empty folder to work in.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use assay_commitment::Hash;
use assay_dataflow::JobId;
use bytes::Bytes;

use crate::{
    Kind,
    pack::{FILE_NAME, Pack},
};

const JOB: JobId = JobId(1);

/// The file of a pack that holds one object.
pub fn write_pack(dir: &Path, object: &[u8]) -> Vec<u8> {
    let objects = BTreeMap::from([(Hash::of(object), Bytes::copy_from_slice(object))]);
    Pack::open(dir, JOB, Kind::Result).unwrap().add(objects).unwrap();
    fs::read(folder(dir).join(FILE_NAME)).unwrap()
}

/// Every object that a notary finds in a pack's file, by name.
pub fn read_pack(dir: &Path, file: &[u8]) -> BTreeMap<Hash, Bytes> {
    fs::create_dir_all(folder(dir)).unwrap();
    fs::write(folder(dir).join(FILE_NAME), file).unwrap();
    let pack = Pack::read(dir, JOB, Kind::Result).unwrap();
    pack.names().map(|name| (name, pack.get(name).unwrap().unwrap())).collect()
}

fn folder(dir: &Path) -> PathBuf {
    dir.join(Kind::Result.prefix(JOB).as_ref())
}
