//! Reads for the long benchmarks, which can be kept from one run to the next along with their root.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use assay_api::{JobStatus, Phase};
use assay_commitment::Hash;
use assay_tidewater::lab::{Encoding, Shape};

use super::workload::reference;
use crate::{
    Assay, ScratchDir,
    reads::{BaseCount, Recipe, WorkShare},
};

/// As many as the lanes of a sequencer's run.
const FILES: usize = 8;

/// Reads in several gzip files of FASTQ, and the root that they must give.
pub struct Dataset {
    pub files: Vec<PathBuf>,
    /// What the reference cost, unless its root came from a cache.
    pub reference_cpu: Option<Duration>,
    /// The build whose `assay reference` gives the expected root.
    assay: Assay,
    dir: PathBuf,
    _scratch: Option<ScratchDir>,
}

impl Dataset {
    /// Makes `natural` reads and their root, unless `cache` has them. Runs that share a cache may start at once.
    pub fn get(assay: &Assay, bases: BaseCount, seed: u64, cache: Option<&Path>) -> Result<Self> {
        Self::of(assay, Recipe { bases, seed, shape: Shape::Natural }, cache)
    }

    /// The same for any shape.
    pub fn of(assay: &Assay, recipe: Recipe, cache: Option<&Path>) -> Result<Self> {
        let Recipe { bases, seed, shape } = recipe;
        let (dir, scratch) = match cache {
            Some(cache) => (cache.join(format!("{shape}-{bases}-{seed}-{}", fingerprint(recipe)?)), None),
            None => ScratchDir::new(assay).map(|scratch| (scratch.path().to_owned(), Some(scratch)))?,
        };
        fs::create_dir_all(&dir)?;
        let files: Vec<_> = (0..FILES).map(|number| dir.join(format!("reads-{number}.fq.gz"))).collect();
        let mut dataset = Self { files, reference_cpu: None, assay: assay.clone(), dir, _scratch: scratch };
        let _lock = dataset.lock()?;
        // A root is written last, so it also says that the files are whole.
        if dataset.known_roots().is_empty() {
            eprintln!("making {bases} bases of {shape} reads, and their root");
            recipe.write(WorkShare::WHOLE, &dataset.files, false)?;
            dataset.reference_cpu = Some(dataset.run_reference()?.1);
        }
        Ok(dataset)
    }

    /// Whether the job ended with the reference's root. A root that was kept may be that of a build with other
    /// formats, so the reference is run again before the answer is no.
    pub fn is_answered_by(&self, status: &JobStatus) -> Result<bool> {
        let (Phase::Finalized, Some(root)) = (status.phase, status.root) else { return Ok(false) };
        let _lock = self.lock()?;
        Ok(self.known_roots().contains(&root) || self.run_reference()?.0 == root)
    }

    fn known_roots(&self) -> Vec<Hash> {
        let roots = fs::read_to_string(self.dir.join("roots")).unwrap_or_default();
        roots.lines().filter_map(|line| line.parse().ok()).collect()
    }

    fn run_reference(&self) -> Result<(Hash, Duration)> {
        let (root, cost) = reference(&self.assay, &self.files, &self.dir)?;
        let roots = self.known_roots().into_iter().chain([root]).map(|root| format!("{root}\n"));
        fs::write(self.dir.join("roots"), roots.collect::<String>())?;
        Ok((root, cost.cpu))
    }

    fn lock(&self) -> Result<File> {
        let file = File::create(self.dir.join("lock"))?;
        file.lock()?;
        Ok(file)
    }
}

/// Changes when the generator does, so that a cache never hands out the reads of an older one.
fn fingerprint(recipe: Recipe) -> Result<String> {
    let mut text = Vec::new();
    recipe.reads().write(0..1_000, Encoding::default(), 1.try_into()?, &mut text)?;
    Ok(Hash::of(&text).to_string()[..8].to_owned())
}
