//! `local`: what the grid costs where it has no advantage, against the best counter for one machine.

use std::{fs, process::Command};

use anyhow::{Context, Result};
use assay_tidewater::lab::Shape;
use serde_json::{Value, json};

use super::{
    confine,
    timed::{Timed, Widths},
    workload::{Cost, Workload},
};
use crate::{
    Assay, Cluster, ScratchDir, Spec,
    reads::{BaseCount, Recipe, WorkShare},
};

const CORES: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "450M")]
    bases: String,
    /// With `hot`, even reads are run as well, for `time_vs_even`
    #[arg(long, default_value = "genome", value_parser = ["genome", "metagenome", "hot", "natural"])]
    shape: String,
    /// The size of the natural reads on which `trusted_share` is measured
    #[arg(long, default_value = "2G")]
    share_bases: BaseCount,
    /// Measure only one of the two
    #[arg(long)]
    only: Option<Measurement>,
    #[command(flatten)]
    widths: Widths,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Measurement {
    /// The whole grid against KMC
    Kmc,
    /// The trusted machines and the client against `assay reference`
    TrustedShare,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let cores = confine(CORES)?;
    let mut figures = match options.only {
        Some(Measurement::TrustedShare) => json!({"profile": "local", "correct": true, "simulated": false}),
        _ => against_kmc(assay, seed, options)?,
    };
    figures["cores"] = cores.into();
    if options.only != Some(Measurement::Kmc) {
        let [plain, gzip] = ["reads.fq", "reads.fq.gz"].map(|name| trusted_share(assay, seed, options, name));
        let (plain, gzip) = (plain?, gzip?);
        figures["correct"] = [&figures, &plain, &gzip].iter().all(|part| part["correct"] == true).into();
        let shares = [&plain, &gzip].map(|part| part["trusted_share"].as_f64());
        figures["trusted_share"] = shares.into_iter().flatten().reduce(f64::max).into();
        (figures["plain"], figures["gzip"]) = (plain, gzip);
    }
    Ok(figures)
}

/// The CPU of all that is not a volunteer's, over that of computing the answer without them. At 1, they save nothing.
fn trusted_share(assay: &Assay, seed: u64, options: &Options, name: &str) -> Result<Value> {
    let scratch = ScratchDir::new(assay)?;
    let reads = scratch.path().join(name);
    let recipe = Recipe { bases: options.share_bases, seed, shape: Shape::Natural };
    recipe.write(WorkShare::WHOLE, std::slice::from_ref(&reads), false)?;
    let workload = Workload::of(assay, reads, scratch)?;
    let grid = on_the_grid(assay, seed, &workload, &options.widths)?;
    let Cost { wall, cpu } = workload.reference;
    Ok(json!({
        "correct": grid.gives(&workload),
        "trusted_share": (grid.cpu.trusted() + grid.cpu.client) / cpu.as_secs_f64(),
        "file_bytes": fs::metadata(&workload.reads)?.len(),
        "grid": grid.figures(),
        "reference": {"seconds": wall.as_secs_f64(), "cpu_seconds": cpu.as_secs_f64()},
    }))
}

fn against_kmc(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let workload = Workload::make(assay, &options.bases, &options.shape, seed)?;
    let kmc = kmc(&workload).context("KMC is needed for this profile; Debian's package is `kmc`")?;
    let grid = on_the_grid(assay, seed, &workload, &options.widths)?;
    let (kmc_wall, kmc_cpu) = (kmc.wall.as_secs_f64(), kmc.cpu.as_secs_f64());
    let reference = workload.reference;
    let mut figures = json!({
        "profile": "local",
        "correct": grid.gives(&workload),
        "simulated": false,
        "wall_vs_kmc": grid.seconds / kmc_wall,
        "cpu_vs_kmc": grid.cpu.total() / kmc_cpu,
        "trusted_cpu_vs_kmc": grid.cpu.trusted() / kmc_cpu,
        "reference_cpu_vs_kmc": reference.cpu.as_secs_f64() / kmc_cpu,
        "seconds": grid.seconds,
        "grid": grid.figures(),
        "kmc": {"seconds": kmc_wall, "cpu_seconds": kmc_cpu},
        "reference": {"seconds": reference.wall.as_secs_f64(), "cpu_seconds": reference.cpu.as_secs_f64()},
    });
    if options.shape == "hot" {
        let even_reads = Workload::make(assay, &options.bases, "genome", seed)?;
        let even = on_the_grid(assay, seed, &even_reads, &options.widths)?;
        figures["correct"] = (grid.gives(&workload) && even.gives(&even_reads)).into();
        figures["time_vs_even"] = (grid.seconds / even.seconds).into();
    }
    Ok(figures)
}

fn on_the_grid(assay: &Assay, seed: u64, workload: &Workload, widths: &Widths) -> Result<Timed> {
    let spec: Spec = format!("--workers {CORES} --seed {seed}").parse()?;
    Timed::run(&mut Cluster::start(assay, &spec)?, &workload.reads, widths, |_, _| Ok(()))
}

fn kmc(workload: &Workload) -> Result<Cost> {
    let work = tempfile::tempdir_in(workload.scratch.path())?;
    let mut kmc = Command::new("kmc");
    kmc.args(["-k31", "-ci2", "-cs65535", "-t8", "-m2"]).arg(&workload.reads);
    Ok(Cost::of(kmc.arg(work.path().join("counts")).arg(work.path()), work.path())?.0)
}
