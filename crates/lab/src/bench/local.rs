//! `local`: what the grid costs where it has no advantage, against the best counter for one machine.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{
    confine,
    timed::{Timed, Widths},
    workload::{Cost, Workload},
};
use crate::{Assay, Cluster, Spec};

const CORES: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "450M")]
    bases: String,
    /// With `hot`, even reads are run as well, for `time_vs_even`
    #[arg(long, default_value = "genome", value_parser = ["genome", "metagenome", "hot"])]
    shape: String,
    #[command(flatten)]
    widths: Widths,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let cores = confine(CORES)?;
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
        "cores": cores,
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
