//! `pieces`: two jobs with the same reads and as many tasks, of which one has a hundred times the pieces.
//!
//! The mappers are the same in both, since each is audited and fewer would flatter the larger job. That one has a
//! hundred times the reducers, and fewer graph tasks to make up for them.

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    host::Swarm,
    timed::{Timed, Widths},
    workload::Workload,
};
use crate::{Assay, Cluster, Metrics, Spec, traffic::WorkerTraffic};

const FACTOR: u32 = 100;
const GRAPH_TASKS_PER_MAPPER: u32 = 20;
/// As in `swarm`.
const BASES_PER_PIECE: u64 = 80;
const ATTEMPTS_AT_ONCE: u32 = 64;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1000)]
    workers: usize,
    /// The smaller job's. There are a hundred times as many mappers
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=20))]
    reducers: u32,
}

/// What one job has cost the coordinators.
#[derive(Clone, Copy, Default, Serialize)]
struct CoordinatorLoad {
    /// The largest snapshot that was seen.
    ledger_bytes: f64,
    log_bytes: f64,
    messages: f64,
    /// Heartbeats grow with a job's time, whatever it does.
    #[serde(rename = "messages_without_beats")]
    messages_without_heartbeats: f64,
}

pub fn run(assay: &Assay, seed: u64, &Options { workers, reducers }: &Options) -> Result<Value> {
    let mappers = reducers * FACTOR;
    let bases = u64::from(mappers).pow(2) * BASES_PER_PIECE;
    let workload = Workload::make(assay, &bases.to_string(), "genome", seed)?;
    let leg = |reducers: u32| -> Result<_> {
        let graph_tasks = mappers * (GRAPH_TASKS_PER_MAPPER + 1) - reducers;
        let widths =
            Widths { mappers: Some(mappers), reducers: Some(reducers), graph_tasks: Some(graph_tasks) };
        let spec = format!("--workers 0 --seed {seed}").parse()?;
        let mut cluster = Cluster::start(assay, &Spec { cores_apart: true, ..spec })?;
        let _swarm = Swarm::start(&mut cluster, &vec![None; workers], ATTEMPTS_AT_ONCE)?;
        let (timed, load) = measure(&mut cluster, &workload, &widths)?;
        let mut figures = timed.figures();
        figures["pieces"] = (mappers * reducers).into();
        figures["shuffle_pieces_fetched"] = WorkerTraffic::read(cluster.dir())?.pieces_fetched(1).into();
        figures["coordinators"] = json!(load);
        Ok((timed.gives(&workload), load, figures))
    };
    let ((is_few_right, few, few_figures), (is_many_right, many, many_figures)) =
        (leg(reducers)?, leg(mappers)?);
    Ok(json!({
        "profile": "pieces",
        "correct": is_few_right && is_many_right,
        "simulated": false,
        "ledger_bytes_ratio": many.ledger_bytes / few.ledger_bytes,
        "log_bytes_ratio": many.log_bytes / few.log_bytes,
        "messages_ratio": many.messages / few.messages,
        "messages_without_beats_ratio": many.messages_without_heartbeats / few.messages_without_heartbeats,
        "legs": {"few": few_figures, "many": many_figures},
    }))
}

fn measure(cluster: &mut Cluster, workload: &Workload, widths: &Widths) -> Result<(Timed, CoordinatorLoad)> {
    let api = cluster.manifest().api.clone();
    let first = api.first().context("a cluster has a coordinator")?;
    let (before, mut ledger_bytes) = (totals(&api)?, 0.0_f64);
    let timed = Timed::run(cluster, &workload.reads, widths, |_, _| {
        ledger_bytes = ledger_bytes.max(Metrics::scrape(first)?.get("assay_ledger_bytes")?);
        Ok(())
    })?;
    let after = totals(&api)?;
    let [log_bytes, messages, heartbeats] = std::array::from_fn(|at| after[at] - before[at]);
    Ok((
        timed,
        CoordinatorLoad {
            ledger_bytes,
            log_bytes,
            messages,
            messages_without_heartbeats: messages - heartbeats,
        },
    ))
}

/// The log's bytes, the messages, and the heartbeats among those, over all coordinators so far.
fn totals(api: &[String]) -> Result<[f64; 3]> {
    let mut totals = [0.0; 3];
    for url in api {
        let metrics = Metrics::scrape(url)?;
        totals[0] += metrics.get("assay_proposal_bytes_total")?;
        totals[1] += metrics.get("assay_runner_messages_total")? + metrics.get("assay_asks_total")?;
        totals[2] += metrics.get("assay_runner_beats_total")?;
    }
    Ok(totals)
}
