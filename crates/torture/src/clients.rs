//! What clients do: submit, retry, cancel, poll every coordinator, and fetch. They judge nothing.

use std::{cell::RefCell, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    grid::{COMMAND_WAIT_MAX, Grid, assay, field, output, until},
    record::{Event, Phase, Reply},
};

/// Shape, share of `--bases`, k and least count.
const INPUTS: [(&str, f64, u32, u32); 5] = [
    ("genome", 1.0, 31, 2),
    ("genome", 0.3, 21, 1),
    ("metagenome", 0.5, 27, 2),
    ("hot", 0.5, 31, 3),
    ("genome", 0.02, 11, 2),
];
const BROWSE_PAUSE: Duration = Duration::from_secs(4);
const LAST_LOOKS_AT_ONCE: usize = 8;

/// Reads, and what one honest machine makes of them.
struct Input {
    args: Vec<String>,
    reference: PathBuf,
    root: String,
}

/// A job that a client wants run.
pub struct Order {
    key: String,
    args: Vec<String>,
    reference: PathBuf,
}

pub struct Clients<'a> {
    grid: &'a Grid,
    inputs: Vec<Input>,
    /// Each acknowledged job, and the folder of its reference.
    jobs: RefCell<Vec<(String, PathBuf)>>,
}

impl Input {
    async fn make(grid: &Grid, index: usize, bases: u64, seed: u64) -> Result<Self> {
        let (shape, share, k, min_count) = INPUTS[index];
        let reads = grid.scratch.join(format!("reads-{index}.fq"));
        let reference = grid.scratch.join(format!("reference-{index}"));
        let bases = (bases as f64 * share) as u64;
        output(assay(&format!("lab reads --bases {bases} --seed {seed} --shape {shape} --out")).arg(&reads))
            .await?;

        let args = vec![format!("--k={k}"), format!("--min-count={min_count}"), reads.display().to_string()];
        let mut command = assay("reference --json --threads 2 --out");
        let reply = field(command.arg(&reference).args(&args), "root", grid.patience).await;
        let root = reply.ok().with_context(|| format!("the reference failed: {reply:?}"))?.clone();
        Ok(Self { args, reference, root })
    }
}

impl<'a> Clients<'a> {
    /// Makes the inputs, and begins the record.
    pub async fn prepare(grid: &'a Grid, bases: u64, rng: &mut StdRng) -> Result<Self> {
        let mut inputs = Vec::new();
        for index in 0..INPUTS.len() {
            inputs.push(Input::make(grid, index, bases, rng.random()).await?);
        }
        let reply = grid.list(0).await;
        let older = reply.ok().with_context(|| format!("the grid is not ready: {reply:?}"))?;
        let jobs = older.iter().map(|status| status.id.clone()).collect();
        grid.record.note(Event::Began { coordinators: grid.coordinators(), jobs });
        Ok(Self { grid, inputs, jobs: RefCell::default() })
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

    pub fn order(&self, rng: &mut StdRng) -> Order {
        let input = self.inputs.choose(rng).expect("there are inputs");
        // The time keeps a second run with the same seed from resuming the first one's jobs.
        let key = format!("{:08x}-{}", rng.random::<u32>(), self.grid.record.now());
        let mut args = input.args.clone();
        if rng.random_bool(0.8) {
            let reducers = rng.random_range(1..=12);
            args.push(format!("--mappers={}", rng.random_range(1..=12)));
            args.push(format!("--reducers={reducers}"));
            args.push(format!("--graph-tasks={}", reducers * rng.random_range(1..=3)));
        }
        self.grid.record.note(Event::Intent { key: key.clone(), root: input.root.clone() });
        Order { key, args, reference: input.reference.clone() }
    }

    pub async fn try_submit(&self, order: &Order, via: usize, wait_max: Duration) -> Option<String> {
        self.grid.submit(via, &order.key, &order.args, wait_max).await.ok().cloned()
    }

    pub async fn see_through(&self, order: Order, rng: &mut StdRng) {
        let job = self.submit(&order, rng).await;
        self.jobs.borrow_mut().push((job.clone(), order.reference.clone()));

        let via = self.any_coordinator(rng);
        let (whim, delay) = (rng.random_range(0..10), Duration::from_millis(rng.random_range(0..3_000)));
        let meddle = async {
            match whim {
                0 => {
                    sleep(delay).await;
                    self.grid.cancel(via, &job).await;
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
            self.grid.fetch(via, &job, &order.reference).await;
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
                let newest = self.jobs.borrow().last().map(|(job, _)| job.clone());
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
        tokio::join!(join_all((0..self.grid.coordinators()).map(onlooker)), operator);
    }

    /// With every fault healed, asks every coordinator about every job, and fetches every result again.
    pub async fn last_look(&self) {
        let grid = self.grid;
        grid.record.note(Event::Settled);
        let coordinators = || 0..grid.coordinators();
        let look = async |(index, (job, reference)): (usize, (String, PathBuf))| {
            let answered = |via| {
                let job = &job;
                until(
                    move || async move { matches!(grid.status(via, job).await, Reply::Ok(_) | Reply::Missing) },
                )
            };
            join_all(coordinators().map(answered)).await;
            let via = index % grid.coordinators();
            if grid.status(via, &job).await.ok().is_none_or(|status| status.phase == Phase::Finalized) {
                grid.fetch(via, &job, &reference).await;
            }
        };
        let jobs = self.jobs.take();
        // The checker reports whatever is missing, so one look that times out is reason enough to stop.
        let looks = stream::iter(jobs.into_iter().enumerate()).map(|job| timeout(grid.patience, look(job)));
        looks.buffer_unordered(LAST_LOOKS_AT_ONCE).all(async |look| look.is_ok()).await;
        join_all(coordinators().map(async |via| tokio::join!(grid.list(via), grid.convictions(via)))).await;
    }
}
