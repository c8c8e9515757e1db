//! Measuring a running job, for its [forecast](crate::forecast).

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::Job;
use assay_liveness::LEASE;

use crate::{
    forecast::{LastReads, Resource, ResourceNeeds},
    params::{DOWNLINK_WIDTH, FRESH_ATTEMPT_MIN, GROWTH_ASSUMED, SPECULATION_MARGIN},
    policy::{
        estimate, pace,
        redo::{notaries, outputs},
        seals,
    },
    state::{SlotPool, State},
};

/// The share of an output that is taken to be for the next stage, until one has shown it.
const SHARE_FORWARDED_ASSUMED: f64 = 0.5;

impl ResourceNeeds {
    /// Measures a running job.
    pub fn of(state: &State, job: &Job) -> Self {
        let links = state.throughput.fleet();
        let [cores, notary_cores] = [state.cores.workers, state.cores.notaries].map(|it| it as f64);
        let mut workload =
            Self::with_capacities([links.measured_rate, 0.0, links.notary_rate, cores, notary_cores]);
        workload.notary_cpu_s = state.jobs[&job.id].notary_cpu.as_secs_f64();
        (workload.slowest_line_s, workload.departures) = (slowest_line_s(state, job), state.fleet.departures);
        let (mut read, mut share_held_up) = (job.input.bytes as f64, 0.0);
        let mut core_s_per_byte = 0.0;
        for stage in (0..job.stages.len() as u8).map(|stage| StageProgress { state, job, stage }) {
            let bytes = stage.bytes(read);
            // Whatever holds a task up, holds up its readers too.
            share_held_up = stage.share_waiting().max(share_held_up);
            workload.add_transfers(&stage, bytes, share_held_up);
            core_s_per_byte = workload.add_computing(&stage, core_s_per_byte * read) / read.max(1.0);
            workload.add_last_task(&stage, bytes);
            workload.passes = stage.passes().or(workload.passes);
            read = bytes.forwarded;
        }
        let sealed_bytes = workload.items(Resource::NotariesInbound).iter().map(|it| it.size).sum();
        workload.last_reads = last_reads(state, job, sealed_bytes);
        workload
    }

    fn add_transfers(
        &mut self,
        stage: &StageProgress,
        StageBytes { read, written, forwarded }: StageBytes,
        share_held_up: f64,
    ) {
        let plan = stage.job.pipeline.stage(stage.stage);
        let mut transfer = |links: &[Resource], bytes: f64, share_done: f64, share_held_up: f64| {
            links.iter().for_each(|&link| self.add(link, bytes, share_done, share_held_up));
            self.bytes_moved += bytes * share_done;
        };
        match stage.job.pipeline.producer_stage(stage.stage) {
            None => transfer(&[Resource::NotariesOutbound], read * stage.runs(), stage.share_run(), 0.0),
            Some(producers) => {
                transfer(&[Resource::WorkerUplinks], read, stage.share_fetched(producers), 0.0)
            }
        }
        let to_notaries = match plan.proof_method {
            _ if seals::is_read(stage.job, stage.stage) => {
                written * estimate::share_fetched_by_seals(stage.state, stage.job, stage.stage)
            }
            // A notary makes its own copy of such an output.
            ProofMethod::NotaryRun => 0.0,
            _ if plan.writes_result() => written - forwarded,
            _ => 0.0,
        };
        transfer(
            &[Resource::WorkerUplinks, Resource::NotariesInbound],
            to_notaries,
            stage.share_at_notaries(),
            share_held_up,
        );
    }

    /// The first stage is left out, since it is never the last to use the uplinks.
    fn add_last_task(&mut self, stage: &StageProgress, StageBytes { read, written, .. }: StageBytes) {
        let StageProgress { state, job, stage: at } = *stage;
        let (plan, counts) = (job.pipeline.stage(at), job.counts(at));
        if job.pipeline.producer_stage(at).is_none() || job.stage_proven(at) {
            return;
        }
        let compute_s = state.stage(job.id, at).shortest_time.unwrap_or_default().as_secs_f64();
        if plan.proof_method == ProofMethod::NotaryRun {
            self.tail_s += compute_s.max(FRESH_ATTEMPT_MIN.as_secs_f64() / 2.0);
            return;
        }
        let each_s = |bytes: f64| bytes / f64::from(plan.tasks) / state.throughput.fleet().typical_rate;
        // Until the stage has an output, its size is a guess, and one that errs on the large side.
        self.tail_s += if counts.current > 0 { each_s(written) + compute_s / 2.0 } else { 0.0 };
        // Even a few unproven tasks are nearly as likely to meet with a loss as many, since each takes longer than the usual.
        let exposure = stage.share(plan.tasks - counts.proven).powf(0.25);
        let fetched =
            if job.pipeline.shuffled_from(at).is_some() { read / DOWNLINK_WIDTH as f64 } else { 0.0 };
        self.repair_s += exposure * (each_s(fetched + written) + compute_s + FRESH_ATTEMPT_MIN.as_secs_f64());
    }

    /// Returns the seconds of one run of all the stage's tasks. Until one has finished, those are `assumed_s`.
    fn add_computing(&mut self, stage: &StageProgress, assumed_s: f64) -> f64 {
        let StageProgress { state, job, stage: at } = *stage;
        let (plan, counts) = (job.pipeline.stage(at), job.counts(at));
        let soft = state.stage(job.id, at);
        // Runners say nothing of tasks that take next to no time.
        let (computed, runs) = soft.computed;
        let each = if computed.is_zero() { soft.shortest_time } else { Some(computed / runs) };
        // One stage of a user's says nothing of the next.
        let assumed_s = if state.jobs[&job.id].has_user_kernels { 0.0 } else { assumed_s };
        let all_s = each.map_or(assumed_s, |each| f64::from(plan.tasks) * each.as_secs_f64());
        self.add(Resource::WorkerCores, all_s * stage.runs(), stage.share_run(), 0.0);
        if let ProofMethod::FullAudit(auditors) = plan.proof_method {
            self.add(Resource::WorkerCores, all_s * f64::from(auditors), stage.share(counts.proven), 0.0);
        }
        all_s
    }
}

/// The bytes of all a stage's tasks together.
#[derive(Clone, Copy)]
struct StageBytes {
    read: f64,
    written: f64,
    /// The part of `written` that the next stage reads. The rest is result files and witnesses for seals.
    forwarded: f64,
}

/// How far one stage has come, counting the transfers that are under way.
#[derive(Clone, Copy)]
struct StageProgress<'a> {
    state: &'a State,
    job: &'a Job,
    stage: u8,
}

impl StageProgress<'_> {
    /// Sizes come from the outputs so far. While there is none, they are the scheduler's own assumption.
    fn bytes(&self, read: f64) -> StageBytes {
        let (counts, tasks) = (self.job.counts(self.stage), self.job.pipeline.stage(self.stage).tasks);
        let has_large_tasks =
            (0..=self.stage).any(|it| self.state.stage(self.job.id, it).skew.large().next().is_some());
        let written = match counts.current {
            0 if self.job.pipeline.producer_stage(self.stage).is_none() => read * GROWTH_ASSUMED as f64,
            0 => read / GROWTH_ASSUMED as f64,
            // A large task's output is made on a notary, and would only mislead about the others.
            _ if has_large_tasks => self
                .state
                .stage(self.job.id, self.stage)
                .output_bytes
                .get()
                .map_or(read / GROWTH_ASSUMED as f64, |each| each as f64 * f64::from(tasks)),
            current => counts.bytes as f64 / f64::from(current) * f64::from(tasks),
        };
        StageBytes { read, written, forwarded: written * self.share_forwarded() }
    }

    /// The share of an output that is for the next stage.
    fn share_forwarded(&self) -> f64 {
        let (pipeline, plan) = (&self.job.pipeline, self.job.pipeline.stage(self.stage));
        let soft = self.state.stage(self.job.id, self.stage);
        let measured = soft.forwarded_bytes.get().zip(soft.output_bytes.get());
        match pipeline.consumer_stage(self.stage) {
            None => 0.0,
            Some(_) if plan.extras.is_empty() => 1.0,
            Some(_) => measured
                .map_or(SHARE_FORWARDED_ASSUMED, |(part, all)| part as f64 / all.max(part).max(1) as f64),
        }
    }

    fn passes(&self) -> Option<[f64; 2]> {
        let pass = Some(&self.state.stage(self.job.id, self.stage).pass).filter(|it| it.is_partial())?;
        let reducers = self.job.pipeline.consumers(TaskId::new(self.stage, 0)).len() as u32;
        let present = pass.reducers.among(reducers);
        Some([present.end, reducers - present.end].map(|it| f64::from(it) / present.len().max(1) as f64))
    }

    /// How often each of its tasks is run: a mapper once for each pass.
    fn runs(&self) -> f64 {
        self.passes().map_or(1.0, |[begun, left]| begun + left)
    }

    /// The share of all those runs that is over.
    fn share_run(&self) -> f64 {
        let unmade = self.state.stage(self.job.id, self.stage).pass.unmade.len() as u32;
        let present = self.share(self.job.counts(self.stage).current.saturating_sub(unmade));
        self.passes().map_or(present, |[begun, left]| (begun - 1.0 + present) / (begun + left))
    }

    fn share(&self, tasks: impl Into<f64>) -> f64 {
        (tasks.into() / f64::from(self.job.pipeline.stage(self.stage).tasks)).min(1.0)
    }

    /// The share of its inputs that has arrived. Each running attempt is credited with the average of all readers.
    fn share_fetched(&self, producers: u8) -> f64 {
        let Self { state, job, stage } = *self;
        let demand = &state.stage(job.id, producers).demand;
        let pieces =
            f64::from(demand.readers) * job.pipeline.reads(TaskId::new(stage, 0)).producers.len() as f64;
        let arrived = if pieces > 0.0 { (1.0 - demand.pieces_lacking as f64 / pieces).max(0.0) } else { 0.0 };
        let (soft, tasks) = (state.stage(job.id, stage), job.pipeline.stage(stage).tasks);
        let usual = self.share(f64::from(job.counts(stage).current) + f64::from(soft.making) * arrived);
        let beyond_usual = |index| {
            let id = TaskId::new(stage, index);
            let sources = job.pipeline.producers(id).count() as f64;
            let lacking =
                state.attempts_at(job.id, id).filter_map(|it| Some(it.reading.as_ref()?.lacking().count()));
            let arrived = lacking.min().map_or(0.0, |lacking| 1.0 - lacking as f64 / sources);
            soft.skew.share(index, tasks)
                * (if job.task(id).output.is_some() { 1.0 } else { arrived } - usual)
        };
        usual + soft.skew.large().filter(|&index| index < tasks).map(beyond_usual).sum::<f64>()
    }

    /// The share of its outputs that has reached the notaries, to be sealed or stored.
    fn share_at_notaries(&self) -> f64 {
        let Self { state, job, stage } = *self;
        let (counts, soft) = (job.counts(stage), state.stage(job.id, stage));
        let finished = if job.pipeline.stage(stage).proof_method == ProofMethod::Seal {
            counts.proven
        } else {
            counts.stored
        };
        // A joint seal is an attempt at its sealer's stage, and reads all that one's members.
        let sealer = job.pipeline.joint_sealer(TaskId::new(stage, 0));
        let readers = sealer.map_or(soft, |sealer| state.stage(job.id, sealer.stage));
        let outputs_each = sealer.map_or(1, |sealer| job.pipeline.consumers(sealer).len() as u32);
        let being_read = readers.running.saturating_sub(readers.making).saturating_mul(outputs_each);
        let being_read = being_read.min(counts.current.saturating_sub(finished));
        let awaited: f64 = soft.demand.active().map(|output| soft.demand.of(output).claimed()).sum();
        self.share(f64::from(finished) + (f64::from(being_read) - awaited).max(0.0))
    }

    /// The share of its tasks that are running, and waiting for the same slow line. The more have finished, the less likely
    /// it is that the others all wait for one.
    fn share_waiting(&self) -> f64 {
        let Self { state, job, stage } = *self;
        if job.pipeline.producer_stage(stage).is_none() {
            return 0.0;
        }
        let unmade = job.pipeline.stage(stage).tasks - job.counts(stage).current;
        self.share(state.stage(job.id, stage).making.min(unmade)) * self.share(unmade)
    }
}

/// How long the worker that is furthest behind needs to send what it holds of this job.
fn slowest_line_s(state: &State, job: &Job) -> f64 {
    let (soft, rate_min) =
        (state.throughput.job(job.id), state.throughput.fleet().typical_rate / SPECULATION_MARGIN);
    let seconds = soft.backlogs.iter().filter_map(|(&worker, backlog)| {
        Some(backlog.unsent_bytes / state.fleet.get(worker)?.uplink.rate().max(rate_min))
    });
    // Among many busy lines, the rate of the slowest is mostly noise. So all that are about as far behind are averaged.
    let most = seconds.clone().fold(0.0, f64::max);
    let behind: Vec<_> = seconds.filter(|&it| it >= most / 2.0).collect();
    behind.iter().sum::<f64>() / behind.len().max(1) as f64 * soft.sharing.jobs
}

/// `None` unless the job has a shuffle, and the notaries' links are scarce.
fn last_reads(state: &State, job: &Job, sealed_bytes: f64) -> Option<LastReads> {
    let reducers = (0..job.stages.len() as u8).rfind(|&stage| job.pipeline.shuffled_from(stage).is_some());
    let reducers = reducers.filter(|_| state.throughput.fleet().is_notary_link_scarce())?;
    let tasks = job.pipeline.stage(reducers).tasks;
    let read_s = sealed_bytes / f64::from(tasks) / state.throughput.fleet().line_rate;
    let seals = state.fleet.notaries().flat_map(|it| &it.attempts).map(|id| &state.attempts[id]);
    let seals = seals.filter(|it| (it.job, it.task.stage) == (job.id, reducers));
    let left_s: Vec<_> = seals.filter_map(|it| notaries::seal_left_s(state, job, it)).collect();
    let is_guess = job.counts(reducers).committed == 0 && !state.jobs[&job.id].has_user_kernels;
    let are_all_begun = left_s.len() >= (tasks - job.counts(reducers).proven) as usize;
    let longest_s = left_s.into_iter().fold(0.0, f64::max).min(SPECULATION_MARGIN * read_s);
    let workers = state.fleet.iter().len().max(1) as f64;
    let awaited = f64::from(state.stage(job.id, reducers).running).clamp(1.0, workers);
    let silence = outputs::patience(state, job, reducers) - outputs::unnoticed_time(state);
    Some(LastReads {
        are_queued: !state.jobs[&job.id].queues[SlotPool::Notary as usize].is_empty(),
        guessed_s: if is_guess { pace::link_s_each(state, job, reducers) * f64::from(tasks) } else { 0.0 },
        last_s: if are_all_begun { longest_s } else { read_s },
        notice_s: (silence.min(LEASE) + state.rate_window()).as_secs_f64(),
        losses_per_s: awaited / workers * state.fleet.silent_departures as f64
            / state.now.as_secs_f64().max(1.0),
    })
}
