//! `dispatch`: how fast tasks pass through the coordinators when they cost nothing to run.
//!
//! Each task is assigned with a signed fetch capability, answered with a signed commitment, checked, and logged with fsync on
//! three coordinators. Nothing is audited or proven. The clock runs from the submission to the finalization.

use std::time::Instant;

use anyhow::Result;
use assay_api::{NewUpload, Submission};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use serde_json::{Value, json};

use super::{confine, empty, swarm::kill_leader};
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
    /// Kill the leader when this share of the tasks has been committed
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    kill_leader_at: Option<u8>,
    /// Submit so many more jobs of the same size behind it. They are not waited for
    #[arg(long, value_name = "JOBS", default_value_t = 0)]
    queued: u32,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let &Options { tasks, workers, slots, kill_leader_at, queued } = options;
    let cores = confine(CORES)?;
    let spec = format!("--workers {workers} --cores {slots} --seed {seed} --assurance none").parse()?;
    let mut cluster = Cluster::start(assay, &spec)?;
    let cpu =
        |cluster: &Cluster| [Role::Coordinator, Role::Worker].map(|role| cluster.cpu(role).as_secs_f64());

    let (began, cpu_before) = (Instant::now(), cpu(&cluster));
    let id = submit(&cluster, tasks, 0)?;
    (1..=queued).try_for_each(|number| submit(&cluster, tasks, number).map(drop))?;
    let (mut rss_bytes, mut failover) = (0, None);
    if let Some(percent) = kill_leader_at {
        cluster.wait_until(id, |it| 100 * it.progress.committed >= u64::from(percent) * it.progress.tasks)?;
        rss_bytes = cluster.peak_rss_bytes(Role::Coordinator);
        failover = Some(kill_leader(&mut cluster)?.join().expect("the watcher does not panic")?);
    }
    let status = cluster.wait(id)?;
    let (seconds, cpu_after) = (began.elapsed().as_secs_f64(), cpu(&cluster));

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
        "queued_tasks": u64::from(queued) * status.progress.tasks,
        "coordinator_rss_mb": rss_bytes.max(cluster.peak_rss_bytes(Role::Coordinator)) as f64 / 1e6,
        "failover_s": failover.map(|time| time.as_secs_f64()),
        "cpu_us_per_task": {"coordinators": cpu_us_per_task(0), "workers": cpu_us_per_task(1)},
    }))
}

fn submit(cluster: &Cluster, tasks: u32, number: u32) -> Result<JobId> {
    let (pipeline, client) = (empty::pipeline(tasks), cluster.client());
    let upload = NewUpload {
        room: Default::default(),
        key: format!("dispatch-{number}"),
        fingerprint: Hash::of(&[]),
        draft: pipeline.clone(),
        expected_bytes: 0,
        sources: 0,
    };
    let id = block_on(client.open_upload(&upload))?.id;
    let (parts, attachments, inputs) = Default::default();
    block_on(client.submit_upload(&Submission {
        content_sum: None,
        order: Vec::new(),
        program_files: Vec::new(),
        id,
        pipeline,
        parts,
        attachments,
        inputs,
        name: None,
    }))?;
    Ok(id)
}
