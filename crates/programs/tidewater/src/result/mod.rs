//! A finished result: its root, and reading it back from a folder.

mod export;
mod gfa;
pub mod junctions;
pub mod query;
pub mod tree;

use std::{
    fs::{self, File},
    io::{BufReader, Read},
    path::{Path, PathBuf},
};

use assay_commitment::Hash;
use assay_program::{Fault, Scratch, Workspace};
#[cfg(feature = "lab")]
pub use export::export_shard;
pub use export::{Export, export};

use self::tree::MerkleForest;
use crate::{
    Error, Params, RESULT_FORMAT,
    format::{digest::Digest, malformed, require, shard::ShardHeader},
    kmer::BUCKETS,
    plan::{SHARD_FOLDER, SPECTRUM_FILE, SUMMARY_FILE},
    seal::check_shard,
};

/// For one thread of work outside the grid.
const MEMORY_BYTES: usize = 192 << 20;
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
    let folder = ResultFolder::open(result)?;
    let mut whole = Digest::new(0..BUCKETS);
    let workspace = local_workspace(&std::env::temp_dir());
    folder.each_shard(|header, blocks| {
        let digest = check_shard(blocks, header.params, header.buckets, u64::MAX, &workspace, |_| ())?;
        whole.absorb(&digest.encode()[..])
    })?;
    let hash = |name| {
        at(&result.join(name), |path| Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize()))
    };
    Ok(root(hash(SPECTRUM_FILE)?.into(), hash(SUMMARY_FILE)?.into(), whole.forest))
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

    /// Visits the shards in order, each opened past its header. Together they must hold every bucket once.
    fn each_shard(
        &self,
        mut each: impl FnMut(ShardHeader, BufReader<File>) -> Result<(), Fault>,
    ) -> Result<(), Error> {
        let mut covered = 0;
        for shard in self.shards()? {
            at(&shard, |path| {
                let mut blocks = BufReader::new(File::open(path)?);
                let header = ShardHeader::read(&mut blocks)?;
                require(header.params == self.params, "its parameters are not the summary's")?;
                require(header.buckets.start == covered, "it does not start where the previous shard ends")?;
                covered = header.buckets.end;
                each(header, blocks)
            })?;
        }
        at(&self.graph, |_| require(covered == BUCKETS, "the last shards are missing"))
    }
}

pub fn local_workspace(scratch: &Path) -> Workspace {
    Workspace { memory_bytes: MEMORY_BYTES, scratch: Scratch::unlimited(scratch) }
}

/// Does something with a file, and names the file if that fails.
pub fn at<T>(path: &Path, work: impl FnOnce(&Path) -> Result<T, Fault>) -> Result<T, Error> {
    work(path).map_err(|cause| Error::File { path: path.into(), cause })
}
