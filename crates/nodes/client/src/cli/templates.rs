//! `assay pipeline new`. The templates and the SDK are part of this program, so their users need no copy of its source.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};

/// Files of one folder of the repository, each as its path in that folder and its bytes.
macro_rules! embedded {
    ($folder:literal: $($path:literal),+) => {
        &[$(($path, include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../", $folder, "/", $path)))),+]
    };
}

type Files = &'static [(&'static str, &'static [u8])];

const SDK: Files = embedded!("sdk": "rust/Cargo.toml", "rust/src/lib.rs", "c/assay.h");
const BARCODES: Files = embedded!("sdk/rust/template": "pipeline.toml", "barcodes.txt", "Cargo.toml", ".cargo/config.toml", "src/lib.rs");
const DISTANCES: Files = embedded!("examples/distances": "README.md", "pipeline.toml", "distances.wasm", "Cargo.toml",
    ".cargo/config.toml", "src/lib.rs", "src/sketches.rs", "src/pairs.rs");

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
}

impl NewArgs {
    pub fn run(self) -> anyhow::Result<()> {
        let dir = self.dir.display();
        let is_free = fs::read_dir(&self.dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_free, "{dir} is not empty; name a new folder");
        let (files, next_steps) = match self.template {
            Template::Barcodes => (
                BARCODES,
                "rustup target add wasm32-unknown-unknown\n    cargo build --release\n    \
                 assay pipeline check pipeline.toml READS.fq",
            ),
            Template::Distances => {
                (DISTANCES, "assay job submit --pipeline pipeline.toml --samples SHEET.tsv")
            }
        };
        let sdk = SDK.iter().map(|&(path, bytes)| (self.dir.join("sdk").join(path), bytes));
        for (path, bytes) in files.iter().map(|&(path, bytes)| (self.dir.join(path), bytes)).chain(sdk) {
            let bytes =
                if path == self.dir.join("Cargo.toml") { with_sdk_inside(bytes) } else { bytes.into() };
            fs::create_dir_all(path.parent().unwrap_or(&self.dir))
                .and_then(|()| fs::write(&path, bytes))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        eprintln!("The pipeline is in {dir}. Next:\n\n    cd {dir}\n    {next_steps}");
        Ok(())
    }
}

/// In the repository, a template's manifest names the SDK where it lies there.
fn with_sdk_inside(manifest: &[u8]) -> Vec<u8> {
    let relocate = |line| match line {
        "[workspace]" => "[workspace]\nexclude = [\"sdk\"]",
        _ if line.starts_with("assay-sdk") => "assay-sdk = { path = \"sdk/rust\" }",
        _ => line,
    };
    let text = String::from_utf8_lossy(manifest);
    text.lines().map(|line| format!("{}\n", relocate(line))).collect::<String>().into()
}
