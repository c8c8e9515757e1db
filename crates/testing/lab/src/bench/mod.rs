//! `lab bench`: each profile prints one JSON object, and its progress on stderr.
//!
//! Every run makes new reads from its seed, and holds every root against the reference's. CPU figures count
//! every process, the killed ones and the client too, from the start of `job submit` until the job is final.

mod attacks;
mod crowd;
mod dataset;
mod dispatch;
pub mod empty;
mod gauges;
mod homes;
pub(crate) mod host;
mod idle;
mod leg;
mod local;
mod simulated;
mod surge;
mod swarm;
mod timed;
mod timeline;
mod upload;
mod volume;
mod workload;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub(crate) use gauges::operator_bytes;
pub(crate) use leg::Payload;
use serde_json::Value;
pub(crate) use timed::{JobToTime, Timed, Widths};
pub(crate) use upload::{Source, Upload};

use crate::{Assay, cluster::cores::confine};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    profile: BenchProfile,
    /// Decides the reads, the lies and who leaves
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Print the figures on one line
    #[arg(long, global = true)]
    json: bool,
    /// Measure another build: its nodes, client and reference. Except in `homes` and `commons`, it must read this build's configuration files
    #[arg(long, global = true, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum BenchProfile {
    /// The whole checked grid on 8 cores, against KMC on the same 8
    Local(local::Options),
    /// Where volunteers live: 5 Gbases on 150 PCs behind NATs, on lines that the kernel shapes. It needs root
    Homes(homes::Options),
    /// A citizen group's job: 4 Gbases of an ocean on 125 PCs, with eight notaries behind 50 Mbit/s. It needs root
    Commons(homes::commons::Options),
    /// A young grid, short of uplink: 6 Gbases on 60 uneven lines, unchecked, calm, and with liars and churn
    Pilot(volume::Options),
    /// The full-size job's proportions, short of the notaries' link: 4 Gbases on 125 uneven lines, in the same legs
    Miniature(volume::Options),
    /// The longest that 2% of the workers can make a job of a second take, and one of ten minutes
    Attacks(attacks::Options),
    /// 1,000 workers ask one notary, on one core, for a part at the same moment
    Crowd(crowd::Options),
    /// How many empty tasks a second are assigned, signed and replicated, on 8 cores
    Dispatch(dispatch::Options),
    /// 25,000 real workers, 400,000 tasks and 4 million pieces
    Swarm(swarm::Options),
    /// What 15,000 workers with no work cost one coordinator, what each moves in a month, and a tiny job among them
    Idle(idle::Options),
    /// Jobs on a full grid of 3,000 workers, before and after 30,000 more try to join
    Surge(surge::Options),
    /// Simulated: 20 TB on 25,000 home PCs, with the real ledger and scheduler
    Tidewater(simulated::Options),
    /// Simulated: four times that
    #[command(name = "tidewater-4x")]
    Tidewater4x(simulated::Options),
    /// Simulated: 20 TB of an ocean's reads on 25,000 home PCs, behind an operator's link of 1 Gbit/s
    #[command(name = "tidewater-1g")]
    Tidewater1g(simulated::FirstUserOptions),
    /// Simulated: 100 TB of no declared size on 100,000 home PCs, behind that link
    #[command(name = "tidewater-100")]
    Tidewater100(simulated::FirstUserOptions),
}

pub fn run(assay: &Assay, Args { profile, seed, json, binary }: Args) -> Result<()> {
    let find = |path: PathBuf| path.canonicalize().with_context(|| format!("there is no {}", path.display()));
    let assay = &binary.map(find).transpose()?.map_or_else(|| assay.clone(), Assay::at);
    let mut figures = match profile {
        BenchProfile::Local(options) => local::run(assay, seed, &options),
        BenchProfile::Homes(options) => homes::run(assay, seed, &options),
        BenchProfile::Commons(options) => homes::commons::run(assay, seed, &options),
        BenchProfile::Pilot(options) => volume::run(assay, seed, volume::PILOT, &options),
        BenchProfile::Miniature(options) => volume::run(assay, seed, volume::MINIATURE, &options),
        BenchProfile::Attacks(options) => attacks::run(assay, seed, &options),
        BenchProfile::Crowd(options) => crowd::run(assay, seed, &options),
        BenchProfile::Dispatch(options) => dispatch::run(assay, seed, &options),
        BenchProfile::Swarm(options) => swarm::run(assay, seed, &options),
        BenchProfile::Idle(options) => idle::run(assay, seed, &options),
        BenchProfile::Surge(options) => surge::run(assay, seed, &options),
        BenchProfile::Tidewater(options) => Ok(simulated::tidewater(1, seed, &options)),
        BenchProfile::Tidewater4x(options) => Ok(simulated::tidewater(4, seed, &options)),
        BenchProfile::Tidewater1g(options) => {
            Ok(options.run("tidewater-1g", assay_sim::profile::Profile::tidewater_1g, seed))
        }
        BenchProfile::Tidewater100(options) => {
            Ok(options.run("tidewater-100", assay_sim::profile::Profile::tidewater_100, seed))
        }
    }?;
    figures["seed"] = seed.into();
    round(&mut figures);
    println!("{}", if json { figures.to_string() } else { format!("{figures:#}") });
    ensure!(!figures["correct"].is_null(), "a job was stopped before its end");
    ensure!(
        figures["correct"] == true,
        "a job did not end with the reference's root, so the figures are void"
    );
    Ok(())
}

/// No figure here is good to more than three decimals.
fn round(figures: &mut Value) {
    match figures {
        Value::Object(figures) => figures.values_mut().for_each(round),
        Value::Array(figures) => figures.iter_mut().for_each(round),
        _ if figures.is_f64() => *figures = figures.as_f64().map(|it| (it * 1e3).round() / 1e3).into(),
        _ => {}
    }
}
