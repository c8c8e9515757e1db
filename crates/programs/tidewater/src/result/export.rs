//! The graph as text.

use std::{io::Write, path::Path};

use assay_program::Workspace;

use super::{
    ResultFolder,
    junctions::{Junction, Junctions},
    machine::Machine,
    sections::{Blocks, Section},
    text::Text,
    unitigs::{self, UnitigFormat},
};
use crate::{
    Error,
    kmer::{Geometry, Kmer, Side, dna},
};

/// The largest block, decoded, takes half of this.
const THREAD_BYTES_MIN: usize = 16 << 20;

/// A text format for the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Export {
    /// A line for each junction: its bases, the four counts on its left, and the four on its right.
    Graph,
    /// A line for each solid k-mer, as `kmc_dump` prints it.
    Kmers,
    /// Unitigs and their links, as GFA 1.
    Gfa,
    /// The same unitigs as FASTA, with abundances and links as BCALM writes them.
    Unitigs,
}

/// Writes the result in a folder as text. No byte of it depends on how the job was planned, or on the machine.
pub fn export(what: Export, result: &Path, machine: &Machine, to: &mut dyn Write) -> Result<(), Error> {
    let folder = ResultFolder::open(result)?;
    let geometry = Geometry::new(folder.params.k);
    let pool = machine.pool(THREAD_BYTES_MIN);
    match what {
        Export::Graph => pool.print("printing", folder.whole_graph()?.sections(), to, || {
            |section, text: &mut Text| print_graph(section, geometry, &pool.workspace(), text)
        }),
        Export::Kmers => pool.print("printing", folder.whole_graph()?.sections(), to, || {
            |section, text: &mut Text| print_kmers(section, geometry, text)
        }),
        Export::Gfa => unitigs::export(UnitigFormat::Gfa, &folder, machine, to),
        Export::Unitigs => unitigs::export(UnitigFormat::Fasta, &folder, machine, to),
    }?;
    to.flush().map_err(Error::Output)
}

/// [`Export::Kmers`] for one shard alone, so that a huge result can be searched on many cores or machines.
#[cfg(feature = "lab")]
pub fn export_shard(shard: &Path, to: &mut impl Write) -> Result<(), Error> {
    use crate::format::block::{BlockReader, KmerClass};
    super::at(shard, |path| {
        let mut file = std::io::BufReader::new(std::fs::File::open(path)?);
        let header = crate::format::shard::ShardHeader::read(&mut file)?;
        let geometry = Geometry::new(header.params.k);
        let mut blocks = BlockReader::new(file, header.buckets, header.params, KmerClass::Solid)?;
        while let Some(block) = blocks.next(&[])? {
            for (kmer, count) in block.iter() {
                if let Some(bases) = printed_bases(kmer, block.bucket, geometry) {
                    dna::write(bases, geometry.k, to)?;
                    writeln!(to, "\t{count}")?;
                }
            }
        }
        Ok(to.flush()?)
    })
}

/// A k-mer's canonical strand. Of two copies, only the one that has that strand's left junction is printed.
#[inline(always)]
pub fn printed_bases(kmer: Kmer, bucket: u32, geometry: Geometry) -> Option<u64> {
    let bases = kmer.bases(bucket, geometry);
    let canonical = dna::canonical(bases, geometry.k);
    (!kmer.is_foreign(if bases == canonical { Side::Left } else { Side::Right })).then_some(canonical)
}

fn print_kmers(section: Section, geometry: Geometry, text: &mut Text) -> Result<(), Error> {
    let mut blocks = Blocks::new(section);
    while let Some(block) = blocks.next()? {
        for (&kmer, &count) in block.kmers.iter().zip(&block.paths.counts) {
            if let Some(bases) = printed_bases(kmer, block.bucket, geometry) {
                text.bases(bases, geometry.k).push("\t").number(count).push("\n");
            }
        }
    }
    Ok(())
}

fn print_graph(section: Section, geometry: Geometry, room: &Workspace, text: &mut Text) -> Result<(), Error> {
    let mut print = |junction: Junction| {
        text.bases(junction.bases, geometry.k - 1);
        for [a, c, g, t] in junction.counts {
            text.push("\t").number(a).push(",").number(c).push(",").number(g).push(",").number(t);
        }
        text.push("\n");
        Ok(())
    };
    let mut ends = Junctions::new(geometry, room);
    let mut last_bucket = 0;
    let mut blocks = Blocks::new(section);
    while let Some(block) = blocks.next()? {
        if std::mem::replace(&mut last_bucket, block.bucket) != block.bucket {
            ends.drain(&mut print)?;
        }
        for (path, counts) in block.paths.iter() {
            let kmer = |index: u32| (path.kmer(index, geometry), counts[index as usize]);
            for at in 1..path.len() {
                print(Junction::between(kmer(at - 1), kmer(at), block.bucket, geometry))?;
            }
            ends.add_ends(path, counts)?;
        }
    }
    Ok(ends.drain(print)?)
}
