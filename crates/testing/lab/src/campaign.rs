//! `lab liars`: runs many real jobs against every kind of liar in every stage, and checks each root and conviction.
//!
//! A conviction suspends an account for good, so each trial gets a cluster of its own. A job in which the liars
//! were given no task to lie about is checked like the others, but does not count.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use assay_api::JobStatus;
use clap::ValueEnum;
use serde::Serialize;

use crate::{Assay, Cluster, Liar, LiarKind, LoggedLie, Spec, waiting::pause};

const STAGES: [&str; 4] = ["count", "shuffle", "graph", "summarize"];
const WORKERS: usize = 8;
const BASES: &str = "1M";
/// Twice as wide as the fleet, so that every worker gets a task of each stage but the last.
const WIDTHS: [&str; 3] = ["--mappers=16", "--reducers=16", "--graph-tasks=32"];
/// The last stage has one task, which goes to a liar in about three jobs of eight.
const JOBS_PER_TRIAL_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// How many jobs must have had a lie told in them
    #[arg(long, default_value_t = 300)]
    jobs: usize,
    /// How many clusters run at once. By default, one for every four cores
    #[arg(long)]
    parallel: Option<usize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the summary on one line
    #[arg(long)]
    json: bool,
}

/// One job with liars in it, which finalized with the reference's root and convicted no honest worker.
pub struct LiarTrial {
    /// The final status of the last job.
    pub status: JobStatus,
    /// The lies told in that job. Empty if the liars were never given a task to lie about.
    pub lies: Vec<LoggedLie>,
    /// How many jobs it took to get one with a lie in it, that one included.
    pub jobs_run: usize,
    /// False if nobody may ever ask these liars for anything. Such a trial runs one job.
    expects_lie: bool,
}

impl LiarTrial {
    /// Runs jobs on a new cluster until a lie is told in one. A broken promise is an error.
    fn run(assay: &Assay, spec: &Spec, kind: LiarKind, expects_lie: bool) -> Result<Self> {
        let cluster = Cluster::start(assay, spec)?;
        let reads = cluster.dir().join("reads.fq");
        assay.reads(BASES, "genome", spec.seed, &reads)?;
        let reference = assay.reference([&reads])?;
        let mut jobs_run = 0;
        loop {
            let job = cluster.submit(WIDTHS.iter().map(AsRef::as_ref).chain([reads.as_os_str()]))?;
            let status = cluster.wait(job)?;
            jobs_run += 1;
            ensure!(status.failure.is_none(), "job {job} failed: {}", status.failure.unwrap_or_default());
            ensure!(status.root == Some(reference), "job {job} finalized with a wrong root");
            let wrongly_convicted = cluster.wrongly_convicted()?;
            ensure!(wrongly_convicted.is_empty(), "honest workers were convicted: {wrongly_convicted:?}");
            ensure!(cluster.panicked().is_empty(), "these nodes panicked: {:?}", cluster.panicked());

            let counts = |lie: &LoggedLie| lie.job == job && lie.signed == kind.is_provable();
            let lies: Vec<_> = cluster.lies()?.into_iter().filter(counts).collect();
            if !lies.is_empty() || !expects_lie || jobs_run == JOBS_PER_TRIAL_MAX {
                return Ok(Self { status, lies, jobs_run, expects_lie });
            }
        }
    }

    /// Runs a trial with liars of one kind. Kinds that lie only as auditors get every task audited, and a voucher also
    /// gets forgers to vouch for.
    pub fn of(assay: &Assay, liar: &Liar, seed: u64) -> Result<Self> {
        let stage = liar.stage.as_deref().unwrap_or_default();
        let count = if stage == "summarize" { 3 } else { 1 + seed as usize % 2 };
        // Only an auditor is sure to read a table from another PC. These liars take turns at rate 0, the default and rate 1.
        let needs_auditor =
            stage == "shuffle" && matches!(liar.kind, LiarKind::Withhold | LiarKind::Slow | LiarKind::Stall);
        let expects_lie = !needs_auditor || seed % 3 == 2;
        let liar_flags = match liar.kind {
            LiarKind::Voucher => format!("--liars {liar}=3,always@{stage}=2 --audit-rate 1"),
            LiarKind::Lazy | LiarKind::Accuser => format!("--liars {liar}={count} --audit-rate 1"),
            _ if needs_auditor && expects_lie => {
                format!("--liars {liar}={count} --audit-rate 1")
            }
            _ if seed.is_multiple_of(3) => format!("--liars {liar}={count} --audit-rate 0"),
            _ => format!("--liars {liar}={count}"),
        };
        let spec = format!("--workers {WORKERS} --seed {seed} {liar_flags}").parse()?;
        Self::run(assay, &spec, liar.kind, expects_lie)
    }
}

#[derive(Default, Serialize)]
struct CampaignSummary {
    /// The jobs in which a lie was told.
    jobs: usize,
    jobs_without_a_lie: usize,
    lies: usize,
    convictions: usize,
    jobs_by_liar: BTreeMap<String, usize>,
    /// Liars that were given no task to lie about in a whole trial, and were not tried again.
    never_lied: BTreeSet<String>,
    violations: Vec<String>,
}

pub fn run(assay: &Assay, args: &Args) -> Result<()> {
    let in_stage = |stage: &str| {
        let stage = Some(stage.to_owned());
        LiarKind::value_variants().iter().map(move |&kind| Liar::new(kind, stage.clone()))
    };
    let liars: Vec<_> = STAGES.into_iter().flat_map(in_stage).collect();
    let (summary, trials) = (Mutex::new(CampaignSummary::default()), AtomicU64::new(0));
    let keep_trying = || {
        while pause(Duration::ZERO).is_ok() && !summary.lock().unwrap().is_enough(args.jobs, liars.len()) {
            let number = trials.fetch_add(1, Relaxed);
            let (pass, index) = (number / liars.len() as u64, number % liars.len() as u64);
            // The seed modulo 2 and 3 varies a trial. Neither divides this step, so each liar gets every variant in turn.
            let (liar, seed) = (&liars[index as usize], args.seed.wrapping_add(index + pass * 1_000_003));
            if !summary.lock().unwrap().never_lied.contains(&liar.to_string()) {
                let trial = LiarTrial::of(assay, liar, seed);
                summary.lock().unwrap().add(liar, seed, trial);
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        (0..args.parallel.unwrap_or(cores / 4).max(1)).for_each(|_| drop(scope.spawn(keep_trying)))
    });

    let summary = summary.into_inner().unwrap();
    println!(
        "{}",
        if args.json { serde_json::to_string(&summary) } else { serde_json::to_string_pretty(&summary) }?
    );
    ensure!(summary.violations.is_empty(), "{} trials broke a promise", summary.violations.len());
    ensure!(summary.jobs >= args.jobs, "only {} jobs had a lie told in them", summary.jobs);
    Ok(())
}

impl CampaignSummary {
    fn is_enough(&self, jobs: usize, liars: usize) -> bool {
        self.jobs + self.violations.len() >= jobs || self.never_lied.len() == liars
    }

    fn add(&mut self, liar: &Liar, seed: u64, trial: Result<LiarTrial>) {
        match trial {
            Err(error) => {
                eprintln!("VIOLATION {liar}, seed {seed}: {error:#}");
                self.violations.push(format!("{liar}, seed {seed}: {error:#}"));
            }
            Ok(LiarTrial { lies, jobs_run, expects_lie, .. }) if lies.is_empty() => {
                self.jobs_without_a_lie += jobs_run;
                if expects_lie {
                    self.never_lied.insert(liar.to_string());
                }
            }
            Ok(LiarTrial { status, lies, jobs_run, .. }) => {
                self.jobs += 1;
                self.jobs_without_a_lie += jobs_run - 1;
                self.lies += lies.len();
                self.convictions += status.convicted.len();
                *self.jobs_by_liar.entry(liar.to_string()).or_default() += 1;
                eprintln!(
                    "{:4} {liar}: {} lies, {} convicted",
                    self.jobs,
                    lies.len(),
                    status.convicted.len()
                );
            }
        }
    }
}
