//! Reading a host's backup: a tar file of `assay backup-host`, or of a stopped host's folders.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tar::EntryType;

const BUFFER_BYTES: usize = 1 << 20;
const BLOCK_BYTES: usize = 512;
const CUT_SHORT: &str = "it is cut short";

/// Writes each entry to its `destination`, if it has one, and returns how many files that were.
pub(super) fn unpack(file: &Path, destination: impl Fn(&Path) -> Option<PathBuf>) -> Result<u64> {
    let unpacked = if file == Path::new("-") {
        unpack_from(io::stdin(), destination)
    } else {
        File::open(file).map_err(Into::into).and_then(|file| unpack_from(file, destination))
    };
    unpacked.with_context(|| format!("cannot unpack {}", file.display()))
}

fn unpack_from(bytes: impl Read, destination: impl Fn(&Path) -> Option<PathBuf>) -> Result<u64> {
    let mut archive = tar::Archive::new(BufReader::with_capacity(BUFFER_BYTES, bytes));
    let mut files = 0;
    for entry in archive.entries()? {
        // The library's message quotes whatever bytes it took for a header.
        let mut entry = match entry {
            Err(error) if error.raw_os_error().is_none() => {
                bail!("it is damaged, cut short, compressed, or no tar file")
            }
            entry => entry?,
        };
        let name = plain_name(&entry.path()?)?;
        let Some(path) = destination(&name) else { continue };
        fs::create_dir_all(path.parent().expect("it lies in a draft"))?;
        match entry.header().entry_type() {
            EntryType::Directory => fs::create_dir_all(path)?,
            EntryType::Regular | EntryType::GNUSparse => {
                let written = io::copy(&mut entry, &mut File::create(path)?)?;
                ensure!(written == entry.size(), CUT_SHORT);
                files += 1;
            }
            EntryType::Link => {
                let first = destination(&plain_name(&entry.link_name()?.unwrap_or_default())?);
                fs::hard_link(
                    first.with_context(|| format!("it lacks the contents of {}", name.display()))?,
                    path,
                )?;
            }
            _ => {
                bail!("{} is saved as a link, without its contents. A backup takes `tar -h`", name.display())
            }
        }
    }
    // A tar file ends with two empty blocks. The library stops at the first, or where the bytes do.
    let mut padding_bytes = 0;
    for byte in archive.into_inner().bytes() {
        ensure!(byte? == 0, "it is damaged: it goes on after an empty block");
        padding_bytes += 1;
    }
    ensure!(padding_bytes >= BLOCK_BYTES, CUT_SHORT);
    Ok(files)
}

/// The name from the node's folder on. The runbook of release 0.3 saved the folder above those.
fn plain_name(name: &Path) -> Result<PathBuf> {
    ensure!(name.components().all(|part| part != Component::ParentDir), "{name:?} leads out of its folder");
    let name: PathBuf = name.components().filter(|part| matches!(part, Component::Normal(_))).collect();
    Ok(name.strip_prefix("assay").unwrap_or(&name).into())
}
