//! What clients do: submit, retry, cancel, poll every coordinator, and fetch. They only record.
//!
//! The k-mer jobs are the operator's. Two more owners run pipelines, and each tries to cancel all jobs but its own.

mod datasets;
mod slow_upload;
mod studies;

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    grid::{COMMAND_WAIT_MAX, GridClient, until},
    inputs::{self, Files, JobInput},
    options::{LoadOptions, Stream},
    record::{Phase, RecordedEvent, Reply, Status},
};

const OWNERS: [&str; 2] = ["torture-ada", "torture-bob"];
const OPERATOR_POLL_PAUSE: Duration = Duration::from_secs(4);
const FOREIGN_CANCEL_PAUSE: Duration = Duration::from_millis(200);
const FINAL_CHECKS_AT_ONCE: usize = 8;

/// A job that a client wants run.
pub struct JobOrder {
    token: String,
    key: String,
    args: Vec<String>,
    files: Files,
    keeps_input: bool,
}

pub struct Clients<'a> {
    grid: &'a GridClient,
    reads: Vec<JobInput>,
    pipelines: Vec<JobInput>,
    /// The tokens of [`OWNERS`].
    owners: Vec<String>,
    /// The owners have an RNG of their own, so that a seed's k-mer jobs and faults do not depend on them.
    owners_rng: RefCell<StdRng>,
    /// So has the client that uploads slowly. It submits the first of these reads, and sometimes begins with the other.
    slow_rng: RefCell<StdRng>,
    piped_reads: [JobInput; 2],
    /// And so has the client that keeps its input. These are one file, at two values of k.
    datasets_rng: RefCell<StdRng>,
    kept_reads: [JobInput; 2],
    /// Whether that client leaves its datasets in the store.
    pub keeps_datasets: bool,
    /// And the client whose reads crowd one bucket.
    buckets_rng: RefCell<StdRng>,
    large_bucket: JobInput,
    /// Reads that are enough to be grouped, and to be kept: as `kept_reads` are, but whatever `--bases` is.
    grouped_reads: [JobInput; 2],
    pub studies: studies::Studies,
    /// Each acknowledged job, oldest first.
    jobs: RefCell<Vec<AcknowledgedJob>>,
    /// How many of those no client is busy with any more.
    jobs_left_behind: Cell<usize>,
}

struct AcknowledgedJob {
    id: String,
    token: String,
    files: Files,
    keeps_input: bool,
}

impl<'a> Clients<'a> {
    /// Makes the inputs and the owners, and begins the record.
    pub async fn prepare(
        grid: &'a GridClient,
        load: &LoadOptions,
        liars: usize,
        rng: &mut StdRng,
    ) -> Result<Self> {
        let mut owners_rng = StdRng::seed_from_u64(!load.seed);
        let reads = inputs::reads(grid, load.bases, rng).await?;
        let pipelines = inputs::pipelines(grid, liars, &mut owners_rng).await?;
        let mut slow_rng = load.stream(Stream::SlowUploads);
        let piped_reads = inputs::piped_reads(grid, &mut slow_rng).await?;
        let mut datasets_rng = load.stream(Stream::Datasets);
        let kept_reads = inputs::kept_reads(grid, load.bases, &mut datasets_rng).await?;
        let owners =
            timeout(grid.recovery_timeout, join_all(OWNERS.map(|name| grid.new_submitter(name)))).await;
        let owners = owners.context("the grid issues no tokens; is ours an admin's?")?;
        let studies = studies::Studies::prepare(grid, load).await?;
        let large_bucket = inputs::large_bucket(grid).await?;
        let grouped_reads = inputs::grouped_reads(grid, load.seed).await?;

        let reply = grid.list(0).await;
        let older = reply.ok().with_context(|| format!("the grid is not ready: {reply:?}"))?;
        let jobs = older.iter().map(|status| status.id.clone()).collect();
        grid.record.note(RecordedEvent::Began { coordinators: grid.coordinators(), jobs });
        Ok(Self {
            grid,
            reads,
            pipelines,
            owners,
            owners_rng: owners_rng.into(),
            slow_rng: slow_rng.into(),
            piped_reads,
            datasets_rng: datasets_rng.into(),
            kept_reads,
            keeps_datasets: false,
            buckets_rng: load.stream(Stream::LargeBuckets).into(),
            large_bucket,
            grouped_reads,
            studies,
            jobs: RefCell::default(),
            jobs_left_behind: Cell::default(),
        })
    }

    /// Gives the owners pipelines whose second stage feeds a shuffle too.
    pub async fn add_double_shuffles(&mut self, liars: usize) -> Result<()> {
        self.pipelines.extend(inputs::double_shuffles(self.grid, liars, self.owners_rng.get_mut()).await?);
        Ok(())
    }

    fn any_coordinator(&self, rng: &mut StdRng) -> usize {
        rng.random_range(0..self.grid.coordinators())
    }

    /// One client, which starts jobs until `end` and waits for the last one to end.
    pub async fn work(&self, end: Instant, mut rng: StdRng) {
        while Instant::now() < end {
            self.run_to_end(self.order(&mut rng), &mut rng).await;
        }
    }

    /// The same for each owner.
    async fn run_pipelines(&self, end: Instant) {
        let owner = async |token: &String| {
            let rng = &mut StdRng::from_rng(&mut *self.owners_rng.borrow_mut());
            while Instant::now() < end {
                self.run_to_end(self.intend(token, &self.pipelines, rng), rng).await;
            }
        };
        join_all(self.owners.iter().map(owner)).await;
    }

    /// The clients that each do one thing of their own.
    pub async fn run_specialists(&self, ends: impl Iterator<Item = Instant> + Clone) {
        async fn each(ends: impl Iterator<Item = Instant>, work: impl AsyncFn(Instant)) {
            for end in ends {
                work(end).await;
            }
        }
        tokio::join!(
            each(ends.clone(), async |end| self.run_pipelines(end).await),
            each(ends.clone(), async |end| self.upload_slowly(end).await),
            each(ends.clone(), async |end| self.reread_dataset(end).await),
            each(ends.clone(), async |end| self.make_studies(end).await),
            each(ends, async |end| self.count_large_buckets(end).await),
        );
    }

    async fn count_large_buckets(&self, end: Instant) {
        let rng = &mut StdRng::from_rng(&mut *self.buckets_rng.borrow_mut());
        while Instant::now() < end {
            let order = self.intend(self.grid.token(), std::slice::from_ref(&self.large_bucket), rng);
            self.run_to_end(order, rng).await;
        }
    }

    /// A k-mer job.
    pub fn order(&self, rng: &mut StdRng) -> JobOrder {
        let mut order = self.intend(self.grid.token(), &self.reads, rng);
        if rng.random_bool(0.8) {
            let reducers = rng.random_range(1..=12);
            order.args.push(format!("--mappers={}", rng.random_range(1..=12)));
            order.args.push(format!("--reducers={reducers}"));
            order.args.push(format!("--graph-tasks={}", reducers * rng.random_range(1..=3)));
        }
        order
    }

    fn intend(&self, token: &str, inputs: &[JobInput], rng: &mut StdRng) -> JobOrder {
        let input = inputs.choose(rng).expect("there are inputs");
        // The time keeps a second run with the same seed from resuming the first one's jobs.
        let key = format!("{:08x}-{}", rng.random::<u32>(), self.grid.record.now());
        let keeps_input = input.args.iter().any(|arg| arg == inputs::KEEP_INPUT);
        self.grid.record.note(RecordedEvent::Intent {
            key: key.clone(),
            root: input.root.clone(),
            terms: input.terms,
            keeps_input,
        });
        JobOrder {
            token: token.into(),
            key,
            args: input.args.clone(),
            files: input.files.clone(),
            keeps_input,
        }
    }

    pub async fn try_submit(&self, order: &JobOrder, via: usize, wait_max: Duration) -> Option<String> {
        self.grid.submit(&order.token, via, &order.key, &order.args, wait_max).await.ok().cloned()
    }

    pub async fn run_to_end(&self, order: JobOrder, rng: &mut StdRng) {
        let job = self.submit(&order, rng).await;
        self.note_acknowledged(&job, &order);

        let via = self.any_coordinator(rng);
        let (choice, delay) = (rng.random_range(0..10), Duration::from_millis(rng.random_range(0..3_000)));
        let cancel_or_resubmit = async {
            match choice {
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
        let (status, ()) = tokio::join!(self.watch(&job, rng), cancel_or_resubmit);
        if status.is_some_and(|status| status.phase == Phase::Finalized) {
            // At once, since an early finalization shows best now. If this fails, the final check fetches it again.
            self.grid.fetch(via, &job, &order.files).await;
        }
    }

    async fn fetch_if_finalized(&self, status: &Status, order: &JobOrder, rng: &mut StdRng) {
        if status.phase == Phase::Finalized {
            self.grid.fetch(self.any_coordinator(rng), &status.id, &order.files).await;
        }
    }

    fn note_acknowledged(&self, job: &str, order: &JobOrder) {
        let (token, files) = (order.token.clone(), order.files.clone());
        self.jobs.borrow_mut().push(AcknowledgedJob {
            id: job.into(),
            token,
            files,
            keeps_input: order.keeps_input,
        });
    }

    /// Tries until acknowledged. Some tries are killed part-way, and some race a twin with the same key.
    async fn submit(&self, order: &JobOrder, rng: &mut StdRng) -> String {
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
    async fn watch(&self, job: &str, rng: &mut StdRng) -> Option<Status> {
        let poll = |via| {
            let pause = Duration::from_millis(rng.random_range(100..400));
            Box::pin(async move {
                loop {
                    match self.grid.status(via, job).await {
                        Reply::Ok(status) if status.phase.is_final() => return Some(status),
                        Reply::Missing => return None,
                        _ => sleep(pause).await,
                    }
                }
            })
        };
        futures::future::select_all((0..self.grid.coordinators()).map(poll)).await.0
    }

    /// Returns once every job has ended, or is denied. Those that are denied are not asked after again.
    pub async fn await_every_job(&self) {
        let jobs: Vec<_> = self.jobs.borrow().iter().map(|job| job.id.clone()).collect();
        for job in &jobs {
            let has_ended = || async {
                let reply = self.grid.status(0, job).await;
                if matches!(reply, Reply::Missing) {
                    self.jobs.borrow_mut().retain(|it| it.id != *job);
                }
                matches!(reply, Reply::Missing) || reply.ok().is_some_and(|status| status.phase.is_final())
            };
            until(has_ended).await;
        }
    }

    /// No client may be at work.
    pub fn begin_round(&self) {
        self.jobs_left_behind.set(self.jobs.borrow().len());
    }

    /// Only those whose deletion must leave nothing in the store.
    pub fn jobs_of_earlier_rounds(&self) -> Vec<String> {
        let jobs = self.jobs.borrow();
        jobs[..self.jobs_left_behind.get()]
            .iter()
            .filter(|job| !job.keeps_input && !self.is_in_a_study(&job.token))
            .map(|job| job.id.clone())
            .collect()
    }

    /// Polls every coordinator for ever about the newest job, whatever has become of it. So a coordinator that is cut
    /// off or has just restarted is always being asked, and gets every chance to give a stale answer.
    pub async fn keep_polling(&self) {
        let poller = async |via| {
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
                tokio::join!(
                    self.grid.list(via),
                    self.grid.convictions(via),
                    self.grid.list_with_bad_token(via)
                );
                sleep(OPERATOR_POLL_PAUSE).await;
            }
        };
        let strangers = join_all(self.owners.iter().map(|token| self.cancel_as_stranger(token)));
        tokio::join!(join_all((0..self.grid.coordinators()).map(poller)), operator, strangers);
    }

    /// Keeps trying to cancel the newest job of the other owner, and that of the operator, at every coordinator.
    async fn cancel_as_stranger(&self, token: &str) {
        let victims = self.owners.iter().map(String::as_str).chain([self.grid.token()]);
        for via in (0..self.grid.coordinators()).cycle() {
            for victim in victims.clone().filter(|victim| *victim != token) {
                let newest =
                    self.jobs.borrow().iter().rfind(|job| job.token == victim).map(|job| job.id.clone());
                if let Some(job) = newest {
                    self.grid.cancel_as_stranger(token, via, &job).await;
                }
            }
            sleep(FOREIGN_CANCEL_PAUSE).await;
        }
    }

    /// With every fault healed, asks every coordinator about every job, and fetches every result again.
    pub async fn final_check(&self) {
        let grid = self.grid;
        grid.record.note(RecordedEvent::Settled);
        let coordinators = || 0..grid.coordinators();
        let look = async |(index, AcknowledgedJob { id: job, files, .. }): (usize, AcknowledgedJob)| {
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
        let looks =
            stream::iter(jobs.into_iter().enumerate()).map(|job| timeout(grid.recovery_timeout, look(job)));
        looks.buffer_unordered(FINAL_CHECKS_AT_ONCE).all(async |look| look.is_ok()).await;
        self.look_at_every_study().await;
        join_all(coordinators().map(async |via| tokio::join!(grid.list(via), grid.convictions(via)))).await;
    }
}
