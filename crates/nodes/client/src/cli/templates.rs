//! `assay pipeline new`. The templates and the SDK are part of this program, so their users need no copy of its source.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};

/// Files of one folder of the repository, each as its path in that folder and its bytes.
macro_rules! embedded {
    ($folder:literal: $($path:literal),+) => {
        &[$(($path, include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../", $folder, "/", $path)))),+]
    };
}

type Files = &'static [(&'static str, &'static [u8])];

const SDK: Files = embedded!(".": "sdk/rust/Cargo.toml", "sdk/rust/src/lib.rs", "sdk/c/assay.h");
const BARCODES: Files = embedded!("sdk/rust/template": "pipeline.toml", "barcodes.txt", "Cargo.toml", ".cargo/config.toml", "src/lib.rs");
const DISTANCES: Files = embedded!("examples/distances": "README.md", "pipeline.toml", "distances.wasm", "Cargo.toml",
    ".cargo/config.toml", "src/lib.rs", "src/sketches.rs", "src/pairs.rs");
const ASSEMBLE: Files =
    embedded!("examples/assemble": "README.md", "pipeline.toml", "isolates.toml", "build");
/// What a recipe needs to build a WASI command from Debian's source.
const WASI_SDK: Files = embedded!(".": "scripts/needs.sh", "sdk/wasi/cc", "sdk/wasi/debian.sh", "sdk/wasi/bin/wasm-opt",
    "sdk/wasi/getopt.c", "sdk/wasi/mman.c", "sdk/wasi/stdlib.c", "sdk/wasi/temp.c", "sdk/wasi/include/pthread.h",
    "sdk/wasi/include/stdio.h", "sdk/wasi/include/stdlib.h", "sdk/wasi/include/unistd.h");

#[derive(clap::Args)]
pub struct NewArgs {
    /// A new or empty folder
    dir: PathBuf,
    /// What to put in it
    #[arg(long, value_enum, default_value_t = Template::Barcodes)]
    template: Template,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Template {
    /// A small sealed pipeline in Rust, to change into your own
    Barcodes,
    /// Distances between all samples of FASTQ or FASTA. It is ready to run, and needs no compiler
    Distances,
    /// Contigs of each isolate or small sample, by fermi-lite. It builds that from source, on Debian
    Assemble,
}

impl NewArgs {
    pub fn run(self) -> anyhow::Result<()> {
        let dir = self.dir.display();
        let is_free = fs::read_dir(&self.dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_free, "{dir} is not empty; name a new folder");
        let (files, sdk, next_steps) = match self.template {
            Template::Barcodes => (
                BARCODES,
                SDK,
                "rustup target add wasm32-unknown-unknown\n    cargo build --release\n    \
                 assay pipeline check pipeline.toml READS.fq",
            ),
            Template::Distances => {
                (DISTANCES, SDK, "assay job submit --pipeline pipeline.toml --samples SHEET.tsv")
            }
            Template::Assemble => (
                ASSEMBLE,
                WASI_SDK,
                "./build\n    assay job submit --pipeline pipeline.toml --samples SHEET.tsv",
            ),
        };
        for &(name, bytes) in files.iter().chain(sdk) {
            let bytes =
                if matches!(name, "Cargo.toml" | "build") { with_sdk_inside(bytes) } else { bytes.into() };
            let path = self.dir.join(name);
            write(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
        }
        eprintln!("The pipeline is in {dir}. Next:\n\n    cd {dir}\n    {next_steps}");
        Ok(())
    }
}

/// A script is made executable.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let mut options = fs::File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(
        &mut options,
        if bytes.starts_with(b"#!/") { 0o777 } else { 0o666 },
    );
    options.write(true).create_new(true).open(path)?.write_all(bytes)
}

/// In the repository, a template's manifest or recipe names the SDK where it lies there.
fn with_sdk_inside(manifest: &[u8]) -> Vec<u8> {
    let relocate = |line| match line {
        "[workspace]" => "[workspace]\nexclude = [\"sdk\"]",
        _ if line.starts_with("assay-sdk") => "assay-sdk = { path = \"sdk/rust\" }",
        _ if line.ends_with("/debian.sh\"") => ". \"$here/sdk/wasi/debian.sh\"",
        _ => line,
    };
    let text = String::from_utf8_lossy(manifest);
    text.lines().map(|line| format!("{}\n", relocate(line))).collect::<String>().into()
}
