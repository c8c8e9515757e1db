//! `dispatch`: how fast tasks pass through the coordinators when they cost nothing to run.
//!
//! Each task is assigned with a signed fetch capability, answered with a signed commitment, checked, and logged with fsync on
//! three coordinators. Nothing is audited or proven. The clock runs from the submission to the finalization.

use std::time::Instant;

use anyhow::Result;
use assay_api::{NewUpload, Submission};
use assay_commitment::Hash;
use serde_json::{Value, json};

use super::{confine, empty};
use crate::{Assay, Cluster, Role, waiting::block_on};

const CORES: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    tasks: u32,
    #[arg(long, default_value_t = 8)]
    workers: usize,
    /// How many tasks each worker takes at once. Empty tasks wait only for the log, so it takes many to fill it
    #[arg(long, default_value_t = 64)]
    slots: u32,
}

pub fn run(assay: &Assay, seed: u64, &Options { tasks, workers, slots }: &Options) -> Result<Value> {
    let cores = confine(CORES)?;
    let spec = format!("--workers {workers} --cores {slots} --seed {seed} --assurance none").parse()?;
    let cluster = Cluster::start(assay, &spec)?;
    let cpu = || [Role::Coordinator, Role::Worker].map(|role| cluster.cpu(role).as_secs_f64());
    let (pipeline, client) = (empty::pipeline(tasks), cluster.client());

    let (began, cpu_before) = (Instant::now(), cpu());
    let upload = NewUpload {
        room: Default::default(),
        key: "dispatch".into(),
        fingerprint: Hash::of(&[]),
        draft: pipeline.clone(),
        expected_bytes: 0,
        sources: 0,
    };
    let id = block_on(client.open_upload(&upload))?.id;
    let (parts, attachments, inputs) = Default::default();
    block_on(client.submit_upload(&Submission {
        order: Vec::new(),
        program_files: Vec::new(),
        id,
        pipeline,
        parts,
        attachments,
        inputs,
        name: None,
    }))?;
    let status = cluster.wait(id)?;
    let (seconds, cpu_after) = (began.elapsed().as_secs_f64(), cpu());

    let committed = status.progress.committed as f64;
    let cpu_us_per_task = |at: usize| (cpu_after[at] - cpu_before[at]) * 1e6 / committed;
    Ok(json!({
        "profile": "dispatch",
        "correct": status.root == Some(empty::reference_root()),
        "simulated": false,
        "tasks_per_s": committed / seconds,
        "tasks": status.progress.committed,
        "seconds": seconds,
        "cores": cores,
        "cpu_us_per_task": {"coordinators": cpu_us_per_task(0), "workers": cpu_us_per_task(1)},
    }))
}
