//! A finished result: its root, and reading it back from a folder.

mod export;
mod join;
pub mod junctions;
mod machine;
mod matrix;
mod merge;
pub mod query;
mod sections;
mod text;
pub mod tree;
mod unitigs;

use std::{
    fs::{self, File},
    io::Read,
    path::{Path, PathBuf},
};

use assay_commitment::Hash;
use assay_program::{Fault, Workspace};
#[cfg(feature = "lab")]
pub use export::export_shard;
pub use export::{Export, export};
pub use machine::Machine;
pub use matrix::Matrix;
pub use merge::{Merge, MergeRule};

use self::{
    machine::{Backlog, OrderedSender},
    sections::{Extent, Section},
    tree::{Leaf, MerkleForest},
};
use crate::{
    Error, Params, RESULT_FORMAT,
    format::{frame::FrameReader, malformed},
    kmer::BUCKETS,
    plan::{SHARD_FOLDER, SPECTRUM_FILE, SUMMARY_FILE},
    seal::check_shard,
};

/// For one thread that checks a result.
const THREAD_BYTES: usize = 32 << 20;
/// A summary is some thirty numbers.
const SUMMARY_BYTES_MAX: u64 = 4096;

/// The result's Merkle root: a hash of its two text files and of the tree over its graph.
pub fn root(spectrum: Hash, summary: Hash, graph: MerkleForest) -> Hash {
    let graph = graph.finish().pop().map(|(_, hash)| hash);
    Hash::of_value("assay tidewater result", &(RESULT_FORMAT, spectrum, summary, graph))
}

/// Computes the root of the result in a folder, and checks that every shard is in canonical form. A changed,
/// missing or added byte in the spectrum, the summary or `graph/` gives an error or another root.
pub fn root_of(result: &Path) -> Result<Hash, Error> {
    root_from(result, &Machine::default(), |extent, room| {
        let Extent { params, buckets, .. } = extent.clone();
        Ok(check_shard(extent.frames()?, params, buckets, u64::MAX, room, |_| Ok(()))?.forest)
    })
}

/// The same root as [`root_of`], as a name for the result. It decodes nothing, so it is many times quicker.
pub fn unchecked_root_of(result: &Path, machine: &Machine) -> Result<Hash, Error> {
    root_from(result, machine, |extent, _| {
        let mut forest = MerkleForest::new(extent.buckets.clone());
        let mut frames = FrameReader::new(extent.frames()?, extent.buckets.clone());
        let mut next = frames.advance()?;
        while let Some(bucket) = next {
            let mut leaf = Leaf::new(bucket);
            while next == Some(bucket) {
                leaf.add_block(frames.payload());
                next = frames.advance()?;
            }
            forest.push(bucket, leaf.hash);
        }
        frames.finish().map(|()| forest)
    })
}

fn root_from(
    result: &Path,
    machine: &Machine,
    forest_of: impl Fn(&Extent, &Workspace) -> Result<MerkleForest, Fault> + Sync,
) -> Result<Hash, Error> {
    let sections = ResultFolder::open(result)?.whole_graph()?.sections();
    let mut pool = machine.pool(THREAD_BYTES);
    pool.thread_bytes = THREAD_BYTES;
    let hash_section = |section: Section, sender: &OrderedSender<Vec<MerkleForest>>| {
        let forests = section.iter().map(|extent| at(&extent.path, |_| forest_of(extent, &pool.workspace())));
        sender.send(forests.collect::<Result<_, _>>()?);
        Ok(())
    };
    let mut whole = MerkleForest::new(0..BUCKETS);
    let append = |forests: Vec<MerkleForest>| {
        forests
            .into_iter()
            .flat_map(MerkleForest::finish)
            .for_each(|(bucket, hash)| whole.push(bucket, hash));
        Ok(())
    };
    pool.run_in_order("hashing", sections, Backlog::DIGESTS, || hash_section, append)?;
    let hash = |name| {
        at(&result.join(name), |path| Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize()))
    };
    Ok(root(hash(SPECTRUM_FILE)?.into(), hash(SUMMARY_FILE)?.into(), whole))
}

/// A result on disk whose summary has been read.
struct ResultFolder {
    params: Params,
    graph: PathBuf,
}

impl ResultFolder {
    fn open(result: &Path) -> Result<Self, Error> {
        let params = at(&result.join(SUMMARY_FILE), |path| {
            let mut summary = String::new();
            File::open(path)?.take(SUMMARY_BYTES_MAX).read_to_string(&mut summary)?;
            Params::from_json(&summary).map_err(|cause| malformed(&cause.to_string()))
        })?;
        Ok(Self { params, graph: result.join(SHARD_FOLDER) })
    }

    /// The shards' files, in the order of their buckets.
    fn shards(&self) -> Result<Vec<PathBuf>, Error> {
        let list = |folder: &Path| fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect();
        let mut shards: Vec<PathBuf> = at(&self.graph, list)?;
        shards.sort();
        Ok(shards)
    }
}

/// Room for one thread of work outside the grid.
#[cfg(feature = "lab")]
pub fn local_workspace(scratch: &Path) -> Workspace {
    Workspace { memory_bytes: 192 << 20, scratch: assay_program::Scratch::unlimited(scratch) }
}

/// Does something with a file, and names the file if that fails.
pub fn at<T>(path: &Path, work: impl FnOnce(&Path) -> Result<T, Fault>) -> Result<T, Error> {
    work(path).map_err(|cause| Error::File { path: path.into(), cause })
}
