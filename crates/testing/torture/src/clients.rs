//! What clients do: submit, retry, cancel, poll every coordinator, and fetch. They judge nothing.
//!
//! The k-mer jobs are the operator's. Two more owners run pipelines, and each tries to cancel all jobs but its own.

use std::{cell::RefCell, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    grid::{COMMAND_WAIT_MAX, Grid, until},
    inputs::{self, Files, Input},
    options::Load,
    record::{Event, Phase, Reply},
};

const OWNERS: [&str; 2] = ["torture-ada", "torture-bob"];
const BROWSE_PAUSE: Duration = Duration::from_secs(4);
const SABOTAGE_PAUSE: Duration = Duration::from_millis(200);
const LAST_LOOKS_AT_ONCE: usize = 8;

/// A job that a client wants run.
pub struct Order {
    token: String,
    key: String,
    args: Vec<String>,
    files: Files,
}

pub struct Clients<'a> {
    grid: &'a Grid,
    reads: Vec<Input>,
    pipelines: Vec<Input>,
    /// The tokens of [`OWNERS`].
    owners: Vec<String>,
    /// The owners have dice of their own, so that a seed's k-mer jobs and faults do not depend on them.
    owners_rng: RefCell<StdRng>,
    /// Each acknowledged job, oldest first.
    jobs: RefCell<Vec<Job>>,
}

struct Job {
    id: String,
    token: String,
    files: Files,
}

impl<'a> Clients<'a> {
    /// Makes the inputs and the owners, and begins the record.
    pub async fn prepare(grid: &'a Grid, load: &Load, liars: usize, rng: &mut StdRng) -> Result<Self> {
        let mut owners_rng = StdRng::seed_from_u64(!load.seed);
        let reads = inputs::reads(grid, load.bases, rng).await?;
        let pipelines = inputs::pipelines(grid, liars, &mut owners_rng).await?;
        let owners = timeout(grid.patience, join_all(OWNERS.map(|name| grid.new_submitter(name)))).await;
        let owners = owners.context("the grid issues no tokens; is ours an admin's?")?;

        let reply = grid.list(0).await;
        let older = reply.ok().with_context(|| format!("the grid is not ready: {reply:?}"))?;
        let jobs = older.iter().map(|status| status.id.clone()).collect();
        grid.record.note(Event::Began { coordinators: grid.coordinators(), jobs });
        Ok(Self { grid, reads, pipelines, owners, owners_rng: owners_rng.into(), jobs: RefCell::default() })
    }

    fn any_coordinator(&self, rng: &mut StdRng) -> usize {
        rng.random_range(0..self.grid.coordinators())
    }

    /// One client, which starts jobs until `end` and sees the last one through.
    pub async fn work(&self, end: Instant, mut rng: StdRng) {
        while Instant::now() < end {
            self.see_through(self.order(&mut rng), &mut rng).await;
        }
    }

    /// The same for each owner.
    pub async fn run_pipelines(&self, end: Instant) {
        let owner = async |token: &String| {
            let rng = &mut StdRng::from_rng(&mut *self.owners_rng.borrow_mut());
            while Instant::now() < end {
                self.see_through(self.intend(token, &self.pipelines, rng), rng).await;
            }
        };
        join_all(self.owners.iter().map(owner)).await;
    }

    /// A k-mer job.
    pub fn order(&self, rng: &mut StdRng) -> Order {
        let mut order = self.intend(self.grid.token(), &self.reads, rng);
        if rng.random_bool(0.8) {
            let reducers = rng.random_range(1..=12);
            order.args.push(format!("--mappers={}", rng.random_range(1..=12)));
            order.args.push(format!("--reducers={reducers}"));
            order.args.push(format!("--graph-tasks={}", reducers * rng.random_range(1..=3)));
        }
        order
    }

    fn intend(&self, token: &str, inputs: &[Input], rng: &mut StdRng) -> Order {
        let input = inputs.choose(rng).expect("there are inputs");
        // The time keeps a second run with the same seed from resuming the first one's jobs.
        let key = format!("{:08x}-{}", rng.random::<u32>(), self.grid.record.now());
        self.grid.record.note(Event::Intent {
            key: key.clone(),
            root: input.root.clone(),
            terms: input.terms,
        });
        Order { token: token.into(), key, args: input.args.clone(), files: input.files.clone() }
    }

    pub async fn try_submit(&self, order: &Order, via: usize, wait_max: Duration) -> Option<String> {
        self.grid.submit(&order.token, via, &order.key, &order.args, wait_max).await.ok().cloned()
    }

    pub async fn see_through(&self, order: Order, rng: &mut StdRng) {
        let job = self.submit(&order, rng).await;
        let (token, files) = (order.token.clone(), order.files.clone());
        self.jobs.borrow_mut().push(Job { id: job.clone(), token, files });

        let via = self.any_coordinator(rng);
        let (whim, delay) = (rng.random_range(0..10), Duration::from_millis(rng.random_range(0..3_000)));
        let meddle = async {
            match whim {
                0 => {
                    sleep(delay).await;
                    self.grid.cancel(&order.token, via, &job).await;
                }
                1 => {
                    sleep(delay).await;
                    self.try_submit(&order, via, COMMAND_WAIT_MAX).await;
                }
                _ => {}
            }
        };
        let (phase, ()) = tokio::join!(self.watch(&job, rng), meddle);
        if phase == Some(Phase::Finalized) {
            // At once, since an early finalization shows best now. The last look insists on success.
            self.grid.fetch(via, &job, &order.files).await;
        }
    }

    /// Tries until acknowledged. Some tries are killed part-way, and some race a twin with the same key.
    async fn submit(&self, order: &Order, rng: &mut StdRng) -> String {
        loop {
            let short = Duration::from_millis(rng.random_range(10..300));
            let wait_max = if rng.random_bool(0.15) { short } else { COMMAND_WAIT_MAX };
            let tries = if rng.random_bool(0.15) { 2 } else { 1 };
            let tries = (0..tries).map(|_| self.try_submit(order, self.any_coordinator(rng), wait_max));
            if let Some(job) = join_all(tries).await.into_iter().flatten().next() {
                return job;
            }
            sleep(short).await;
        }
    }

    /// Polls every coordinator at once, until one says that the job has ended, or denies it.
    async fn watch(&self, job: &str, rng: &mut StdRng) -> Option<Phase> {
        let poll = |via| {
            let pause = Duration::from_millis(rng.random_range(100..400));
            Box::pin(async move {
                loop {
                    match self.grid.status(via, job).await {
                        Reply::Ok(status) if status.phase.is_final() => return Some(status.phase),
                        Reply::Missing => return None,
                        _ => sleep(pause).await,
                    }
                }
            })
        };
        futures::future::select_all((0..self.grid.coordinators()).map(poll)).await.0
    }

    /// An onlooker at each coordinator. It keeps asking about the newest job, whatever has become of it, so that a
    /// coordinator that is cut off or just back always has a question before it.
    pub async fn browse(&self) {
        let onlooker = async |via| {
            loop {
                let newest = self.jobs.borrow().last().map(|job| job.id.clone());
                if let Some(job) = newest {
                    self.grid.status(via, &job).await;
                }
                sleep(Duration::from_millis(150)).await;
            }
        };
        let operator = async {
            for via in (0..self.grid.coordinators()).cycle() {
                tokio::join!(self.grid.list(via), self.grid.convictions(via), self.grid.trespass(via));
                sleep(BROWSE_PAUSE).await;
            }
        };
        let saboteurs = join_all(self.owners.iter().map(|token| self.sabotage(token)));
        tokio::join!(join_all((0..self.grid.coordinators()).map(onlooker)), operator, saboteurs);
    }

    /// Keeps trying to cancel the newest job of the other owner, and that of the operator, at every coordinator.
    async fn sabotage(&self, token: &str) {
        let victims = self.owners.iter().map(String::as_str).chain([self.grid.token()]);
        for via in (0..self.grid.coordinators()).cycle() {
            for victim in victims.clone().filter(|victim| *victim != token) {
                let newest =
                    self.jobs.borrow().iter().rfind(|job| job.token == victim).map(|job| job.id.clone());
                if let Some(job) = newest {
                    self.grid.sabotage(token, via, &job).await;
                }
            }
            sleep(SABOTAGE_PAUSE).await;
        }
    }

    /// With every fault healed, asks every coordinator about every job, and fetches every result again.
    pub async fn last_look(&self) {
        let grid = self.grid;
        grid.record.note(Event::Settled);
        let coordinators = || 0..grid.coordinators();
        let look = async |(index, Job { id: job, files, .. }): (usize, Job)| {
            let answered = |via| {
                let job = &job;
                until(
                    move || async move { matches!(grid.status(via, job).await, Reply::Ok(_) | Reply::Missing) },
                )
            };
            join_all(coordinators().map(answered)).await;
            let via = index % grid.coordinators();
            if grid.status(via, &job).await.ok().is_none_or(|status| status.phase == Phase::Finalized) {
                grid.fetch(via, &job, &files).await;
            }
        };
        let jobs = self.jobs.take();
        // The checker reports whatever is missing, so one look that times out is reason enough to stop.
        let looks = stream::iter(jobs.into_iter().enumerate()).map(|job| timeout(grid.patience, look(job)));
        looks.buffer_unordered(LAST_LOOKS_AT_ONCE).all(async |look| look.is_ok()).await;
        join_all(coordinators().map(async |via| tokio::join!(grid.list(via), grid.convictions(via)))).await;
    }
}
