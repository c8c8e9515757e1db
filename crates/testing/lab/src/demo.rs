//! `assay demo`: a grid on this machine, some liars in it, and the story of what became of them.

use std::{
    collections::BTreeSet,
    io::{self, IsTerminal},
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use assay_api::JobStatus;
use assay_commitment::NodeId;
use assay_dataflow::JobId;

use crate::{
    Assay, Cluster, LoggedLie, Role, RunToEnd,
    waiting::{POLL, block_on, pause},
};

const WORKERS: usize = 12;
const LIARS: &str = "once@count=1,once@shuffle=1,once@graph=1";

#[derive(clap::Args)]
pub struct Args {
    /// How much to count
    #[arg(long, default_value = "60M")]
    bases: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Leave the grid up afterwards until Enter is pressed, to look at the dashboard. The default on a terminal
    #[arg(long)]
    stay: Option<bool>,
}

pub fn run(assay: &Assay, args: &Args) -> Result<()> {
    println!(
        "Starting a grid on this machine: 3 coordinators, 3 notaries and {WORKERS} workers, each a process."
    );
    println!(
        "Three of the workers collude. Each will forge one output, and the grid is not told who they are."
    );
    let spec = format!("--workers {WORKERS} --liars {LIARS} --seed {}", args.seed).parse()?;
    let cluster = Cluster::start(assay, &spec)?;
    let dashboard = format!("{}/#token={}", cluster.manifest().api[0], cluster.manifest().token);
    println!("Dashboard: {dashboard}\n");

    let reads = cluster.dir().join("reads.fq");
    assay.reads(&args.bases, "genome", args.seed, &reads)?;
    let began = Instant::now();
    let job = cluster.submit([&reads])?;
    let mut story = Story { cluster: &cluster, job, began, told: BTreeSet::new() };
    story.tell(format!("job {job} is acknowledged: {} bases of synthetic reads", args.bases));
    let status = story.follow()?;
    let root = status
        .root
        .with_context(|| format!("the job failed: {}", status.failure.clone().unwrap_or_default()))?;
    story.sum_up(&status)?;

    let result = cluster.dir().join("result");
    cluster.command(["job", "fetch", &job.to_string(), "--out"]).arg(&result).succeed()?;
    cluster.command(["result", "verify"]).arg(&result).succeed()?;
    println!("\nThe result is fetched, and verified against its signed receipt.");
    let reference = assay.reference([&reads])?;
    println!("  the grid's root:     {root}\n  one honest process:  {reference}");
    ensure!(root == reference, "the roots differ. That must never happen: please report it");
    ensure!(cluster.wrongly_convicted()?.is_empty(), "an honest worker was convicted: please report it");
    println!("The root equals the reference, and no honest worker was convicted.");

    if args.stay.unwrap_or(io::stdin().is_terminal() && io::stdout().is_terminal()) {
        println!("\nThe grid is still up at {dashboard}\nPress Enter to stop it and remove its files.");
        await_enter();
    }
    Ok(())
}

struct Story<'a> {
    cluster: &'a Cluster,
    job: JobId,
    began: Instant,
    told: BTreeSet<String>,
}

impl Story<'_> {
    fn follow(&mut self) -> Result<JobStatus> {
        loop {
            let status = self.cluster.status(self.job);
            for lie in self.cluster.lies()? {
                self.tell(self.describe(&lie));
            }
            match status {
                Ok(status) if self.report(&status) => return Ok(status),
                _ => pause(POLL)?,
            }
        }
    }

    /// Returns whether the job has ended.
    fn report(&mut self, status: &JobStatus) -> bool {
        for &worker in &status.convicted {
            self.tell(format!("{} is convicted", self.name(worker)));
        }
        for stage in status.stages.iter().filter(|stage| stage.committed == stage.tasks) {
            self.tell(format!("{}: {} of {} tasks are committed", stage.name, stage.committed, stage.tasks));
        }
        if status.phase.is_final() {
            self.tell(format!("the job is {}", status.phase.name()));
        }
        status.phase.is_final()
    }

    fn describe(&self, lie: &LoggedLie) -> String {
        let LoggedLie { worker, stage, task, .. } = lie;
        let lies = self.cluster.lies().unwrap_or_default();
        let first = lies.iter().find(|other| (&other.stage, other.task) == (stage, *task));
        let deed = if first == Some(lie) { "forges" } else { "vouches for its accomplice's forgery of" };
        format!("(in secret) {} {deed} {stage} task {task}", self.name(*worker))
    }

    fn sum_up(&self, status: &JobStatus) -> Result<()> {
        println!("\nHow the liars were caught:");
        for taint in block_on(self.cluster.client().explain(self.job))?.convictions {
            println!("  {}", taint.story.replace('\n', "\n    "));
        }
        let progress = status.progress;
        let redone = status.stages.iter().map(|stage| format!("{} {}", stage.recomputed, stage.name));
        let redone = redone.collect::<Vec<_>>().join(", ");
        println!("Of {} tasks, {} had to be redone ({redone}).", progress.tasks, progress.recomputed);
        println!("Workers made {} audits, and notaries ran {} tasks.", progress.audits, progress.notary_runs);
        Ok(())
    }

    fn name(&self, worker: NodeId) -> String {
        let node = self.cluster.nodes(Role::Worker).find(|node| node.id == worker);
        node.map_or_else(|| worker.to_string(), |node| node.name.clone())
    }

    /// Prints a line, unless it was printed before.
    fn tell(&mut self, line: String) {
        if self.told.insert(line.clone()) {
            println!("{:5.1} s  {line}", self.began.elapsed().as_secs_f64());
        }
    }
}

/// Ctrl-C does as well.
fn await_enter() {
    let reader = thread::spawn(|| io::stdin().read_line(&mut String::new()));
    while !reader.is_finished() && pause(POLL).is_ok() {}
}
