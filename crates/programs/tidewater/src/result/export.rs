//! The graph as text.

use std::{
    io::{self, BufWriter, Write},
    path::Path,
};

use assay_program::Fault;

use super::{
    ResultFolder,
    gfa::{BYTES_PER_FRAGMENT, Fragments},
    junctions::{Junction, Junctions},
    local_workspace,
};
use crate::{
    Error,
    format::block::{BlockReader, KmerClass},
    kmer::{Geometry, Paths, Side, dna},
};

/// A text format for the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Export {
    /// A line for each junction: its bases, the four counts on its left, and the four on its right.
    Graph,
    /// A line for each solid k-mer, as `kmc_dump` prints it.
    Kmers,
    /// Unitigs and their links, as GFA 1. Unlike the others this holds the graph in memory, at about 10 bytes for
    /// each solid k-mer, so it writes nothing if that would take more than is allowed.
    Gfa {
        /// The most memory that the graph may take.
        memory_bytes_max: u64,
    },
}

/// Writes the result in a folder as text. The order of the lines does not depend on how the job was planned.
pub fn export(what: Export, result: &Path, to: &mut dyn Write) -> Result<(), Error> {
    let folder = ResultFolder::open(result)?;
    let geometry = Geometry::new(folder.params.k);
    let mut to = BufWriter::with_capacity(64 << 10, to);
    match what {
        Export::Graph => write_graph(&folder, geometry, &mut to)?,
        Export::Kmers => folder.each_block(|bucket, paths| write_kmers(bucket, paths, geometry, &mut to))?,
        Export::Gfa { memory_bytes_max } => write_gfa(&folder, geometry, memory_bytes_max, &mut to)?,
    }
    to.flush().map_err(Error::Output)
}

/// [`Export::Kmers`] for one shard alone, so that a huge result can be searched on many cores or machines.
#[cfg(feature = "lab")]
pub fn export_shard(shard: &Path, to: &mut impl Write) -> Result<(), Error> {
    super::at(shard, |path| {
        let mut file = io::BufReader::new(std::fs::File::open(path)?);
        let header = crate::format::shard::ShardHeader::read(&mut file)?;
        let geometry = Geometry::new(header.params.k);
        let mut blocks = BlockReader::new(file, header.buckets, header.params, KmerClass::Solid)?;
        while let Some(block) = blocks.next(&[])? {
            write_kmers(block.bucket, &block.paths, geometry, to)?;
        }
        Ok(to.flush()?)
    })
}

impl ResultFolder {
    /// An error from `each` is the output's, and not the shard's.
    fn each_block(&self, mut each: impl FnMut(u32, &Paths) -> io::Result<()>) -> Result<(), Error> {
        let mut failed_to_write = false;
        let read = self.each_shard(|header, blocks| {
            let mut blocks = BlockReader::new(blocks, header.buckets, header.params, KmerClass::Solid)?;
            while let Some(block) = blocks.next(&[])? {
                each(block.bucket, &block.paths).inspect_err(|_| failed_to_write = true)?;
            }
            blocks.finish()
        });
        match read {
            Err(Error::File { cause: Fault::Local(cause), .. }) if failed_to_write => {
                Err(Error::Output(cause))
            }
            read => read,
        }
    }
}

fn write_kmers(bucket: u32, paths: &Paths, geometry: Geometry, to: &mut impl Write) -> io::Result<()> {
    for (kmer, count) in paths.paths.iter().flat_map(|path| path.kmers(geometry)).zip(&paths.counts) {
        let bases = kmer.bases(bucket, geometry);
        let canonical = dna::canonical(bases, geometry.k);
        // Of two copies, print the one that has the canonical strand's left junction.
        if !kmer.is_foreign(if bases == canonical { Side::Left } else { Side::Right }) {
            dna::write(canonical, geometry.k, to)?;
            writeln!(to, "\t{count}")?;
        }
    }
    Ok(())
}

fn write_gfa(
    folder: &ResultFolder,
    geometry: Geometry,
    bytes_max: u64,
    to: &mut impl Write,
) -> Result<(), Error> {
    let (mut fragments, mut bytes) = (Fragments::new(geometry), 0);
    folder.each_block(|_, paths| {
        bytes += paths.paths.len() as u64 * BYTES_PER_FRAGMENT;
        // Past the bound it only counts, to say how much would do.
        if bytes <= bytes_max {
            paths.iter().for_each(|(path, counts)| fragments.add(path, counts));
        }
        Ok(())
    })?;
    if bytes > bytes_max {
        return Err(Error::TooLarge { bytes });
    }
    fragments.write(to).map_err(Error::Output)
}

fn write_graph(folder: &ResultFolder, geometry: Geometry, to: &mut impl Write) -> Result<(), Error> {
    let room = local_workspace(&std::env::temp_dir());
    let (mut ends, mut last_bucket) = (Junctions::new(geometry, &room), 0);
    let mut write = |junction: Junction| {
        let [[a, c, g, t], right] = junction.counts;
        dna::write(junction.bases, geometry.k - 1, to)?;
        writeln!(to, "\t{a},{c},{g},{t}\t{},{},{},{}", right[0], right[1], right[2], right[3])
    };
    let as_io = |fault| match fault {
        Fault::Local(cause) => cause,
        Fault::Rejected(why) => io::Error::other(why),
    };
    folder.each_block(|bucket, paths| {
        if std::mem::replace(&mut last_bucket, bucket) != bucket {
            ends.drain(|junction| Ok(write(junction)?)).map_err(as_io)?;
        }
        paths.iter().try_for_each(|(path, counts)| {
            let kmer = |index: u32| (path.kmer(index, geometry), counts[index as usize]);
            (1..path.len())
                .try_for_each(|at| write(Junction::between(kmer(at - 1), kmer(at), bucket, geometry)))?;
            ends.add_ends(path, counts).map_err(as_io)
        })
    })?;
    ends.drain(|junction| Ok(write(junction)?)).map_err(|fault| Error::Output(as_io(fault)))
}
