//! One simulated run of a [`Profile`]: its fleet, its faults, and its figures.

use std::{collections::BTreeSet, time::Duration};

use assay_dataflow::JobId;
use assay_ledger::JobProgress;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde::Serialize;

use crate::{
    Behaviour, EtaErrors, MachineModel, NodeIndex, Sim, Spread, TimelineRow, WireOverhead,
    profile::{Liars, Pace, Profile, Start, tidewater_job},
    roofline::{Demand, Links, Roofline, SERVER_OVERHEAD},
};

/// The most harmful lie. A wider one is nearly sure to fail its spot check, and a narrower one spoils fewer reducers.
const WORST_LIE: Spread = Spread::Pieces(63);
/// A timeline has about this many lines for as long as the floor.
const SAMPLES_PER_FLOOR: f64 = 16.0;
/// Each must span many chunks, or the links would seem to stop and go.
const LINK_SAMPLES_PER_FLOOR: f64 = 32.0;
/// The ETA is looked at this often in as long as the floor.
const ETAS_PER_FLOOR: f64 = 200.0;
/// How long a PC sleeps.
const SLEEP_DURATION: Duration = Duration::from_secs(60);
/// The bases in a megabyte of FASTQ.
const SMALL_JOB_BASES: f64 = 5e5;
/// A run that has not ended after a hundred times its floor, and a day more, is taken to be stuck.
const FLOORS_MAX: f64 = 100.0;
const DAY_SECONDS: f64 = 24.0 * 3600.0;

/// The figures of one simulated run.
#[derive(Clone, Debug, Serialize)]
pub struct RunReport {
    /// Whether the job was finalized with the right result.
    pub correct: bool,
    /// From the start of the upload to the end of the job.
    pub seconds: f64,
    /// The part of `seconds` that the upload took.
    pub upload_seconds: f64,
    /// What the links of this run's fleet allow.
    pub floor_seconds: f64,
    /// What its bytes need, and where the other seconds went.
    pub roofline: Roofline,
    /// When each stage had first committed all its tasks, counted from the end of the upload.
    pub stage_seconds: Vec<f64>,
    /// How long the small job took, if there was one and it ended first.
    pub small_job_seconds: Option<f64>,
    /// The longest time in which no further table was proven, between the first seal's verdict and the last table's proof.
    pub standstill_seconds: f64,
    /// For each stage: restorations that were begun although a worker that had signed the output still held it.
    pub copies: Vec<u64>,
    /// How good the scheduler's ETAs were.
    pub eta_errors: EtaErrors,
    /// The ledger's counts for the job, at its end.
    pub progress: JobProgress,
    /// How many attempts were given to hostile workers.
    pub hostile_attempts: u64,
    /// Attempts that the backstop added.
    pub rescues: u32,
    /// False outputs that workers made up.
    pub lies: u64,
    /// Workers that the ledger convicted.
    pub convictions: usize,
    /// Pieces that arrived whole, repeats included.
    pub pieces_fetched: u64,
    /// Payload that workers sent to workers.
    pub bytes_between_workers: u64,
    /// All that left the workers' lines.
    pub wire_bytes_from_workers: f64,
    /// Payload that workers sent to notaries, for workers who could not reach them.
    pub bytes_forwarded: u64,
    /// All that left the workers' lines, over one copy of the outputs.
    pub wire_over_payload: f64,
    /// All payload that the notaries sent to workers, over one copy of the input.
    pub operator_sent_times: f64,
    /// Payload that notaries sent to workers.
    pub bytes_from_notaries: u64,
    /// Payload that workers sent to notaries.
    pub bytes_to_notaries: u64,
    /// Copies that notaries sent to other sites.
    pub bytes_between_sites: u64,
    /// How many times over the notaries sent the job's input.
    pub input_sent_times: f64,
    /// The notaries' share of all runs of kernels, by the tasks' input bytes.
    pub notary_run_share: f64,
    /// How many times over the workers sent it to each other.
    pub input_shared_times: f64,
    /// Attempts that were given up because a disk was full.
    pub full_disks: u64,
    /// The mappers' runs, over those that the job's passes and real losses needed. The budget is 1.1.
    pub mapper_runs_over_needed: f64,
    /// The most that any worker had to keep on its disk.
    pub disk_bytes_max: u64,
    /// Seconds of one core spent on kernels and seals, by all runners.
    pub cpu_seconds: f64,
    /// Kernel time spent on outputs whose holders had gone or were slow, over the time of running each task once.
    pub redone_for_churn: f64,
    /// The same for outputs that were false, or were made from false inputs.
    pub redone_for_lies: f64,
    /// Inventories and reports. Heartbeats are not modelled.
    pub messages_to_coordinators: u64,
    /// The encoded size of the commands that the scheduler proposed.
    pub log_bytes: u64,
    /// In real time: the longest that one conviction held up the ledger.
    pub longest_conviction_ms: f64,
}

impl RunReport {
    /// The time as a multiple of the least that the links allow.
    pub fn time_vs_floor(&self) -> f64 {
        self.seconds / self.floor_seconds
    }

    /// The time as a multiple of the least that its bytes need.
    pub fn time_vs_roofline(&self) -> f64 {
        self.seconds / self.roofline.seconds
    }
}

/// How often a client tells the coordinators of the parts that it has saved.
const TOLD_EVERY: Duration = Duration::from_secs(1);

/// A run that is under way.
struct Running<'a> {
    profile: &'a Profile,
    seed: u64,
    grid: Sim,
    rng: StdRng,
    workers: Vec<NodeIndex>,
    hostile: Vec<NodeIndex>,
    replaced: u32,
    /// Those who have left in the exodus, once that has come, until they are back.
    away: Option<Vec<NodeIndex>>,
    /// How long the upload takes if nothing else is on the link.
    upload_seconds: f64,
    /// What the links had carried, at regular times since the upload began.
    carried: Vec<(f64, Links)>,
    sample_every_s: f64,
    /// The faults that are yet to strike the workers' lines, the last first, in seconds after the submission.
    line_faults: Vec<(f64, NodeIndex, LineFault)>,
    /// Of liars who take turns: those who wait, and the one whose turn it is.
    dormant_liars: Vec<NodeIndex>,
    active_liar: Option<NodeIndex>,
}

#[derive(Clone, Copy)]
enum LineFault {
    RateHalves,
    Sleeps(Duration),
}

impl Profile {
    /// Simulates the job to its end.
    pub fn run(&self, seed: u64) -> RunReport {
        self.watch(seed, |_| {})
    }

    /// Like [`run`](Self::run), and shows how the job stands at regular intervals. Times during the upload are negative.
    pub fn watch(&self, seed: u64, mut show: impl FnMut(TimelineRow)) -> RunReport {
        let mut run = Running::new(self, seed);
        let (job, began, floor) = (run.upload(&mut show), run.grid.now(), self.floor_seconds(seed));
        let (mut seconds, mut stage_seconds, mut sampled) =
            (0.0, Vec::new(), (0.0, run.grid.totals().clone()));
        let (mut small_job, mut small_job_seconds) = (None, None);
        let (mut last_proof, mut standstill_seconds) = (None, 0.0_f64);
        let mut etas = Vec::<(f64, Option<u64>)>::new();
        while run.grid.job(job).ending.is_none() && seconds < FLOORS_MAX * floor + DAY_SECONDS {
            run.grid.step();
            seconds = (run.grid.now() - began).as_secs_f64();
            run.inject_faults(job, seconds);
            run.sample_links(1.0);

            let grid = &mut run.grid;
            if let Some(at) = self.small_job_at.filter(|&at| seconds >= at && small_job_seconds.is_none()) {
                let small =
                    *small_job.get_or_insert_with(|| grid.submit(tidewater_job(SMALL_JOB_BASES, 1, 1, 1)));
                small_job_seconds = grid.is_right(small).then_some(seconds - at);
            }
            let tables = grid.job(job).counts(1);
            if let Some((at, _)) = last_proof.filter(|&(_, proven)| proven < self.job.stages[1].tasks) {
                standstill_seconds = standstill_seconds.max(seconds - at);
            }
            if last_proof.map_or(tables.proven + tables.broken > 0, |(_, proven)| proven < tables.proven) {
                last_proof = Some((seconds, tables.proven));
            }
            if etas.last().is_none_or(|&(at, _)| seconds >= at + floor / ETAS_PER_FLOOR) {
                etas.push((seconds, grid.activity().jobs.get(&job).and_then(|job| job.forecast?.eta_s)));
            }
            let interval = (floor / SAMPLES_PER_FLOOR).max(seconds / (4.0 * SAMPLES_PER_FLOOR));
            if seconds >= sampled.0 + interval || grid.job(job).ending.is_some() {
                show(TimelineRow::take(grid, job, seconds, seconds - sampled.0, &sampled.1));
                sampled = (seconds, grid.totals().clone());
            }
            let mut stages = grid.job(job).stages.iter().zip(&self.job.stages).skip(stage_seconds.len());
            stage_seconds
                .extend(stages.next().filter(|(counts, of)| counts.committed == of.tasks).map(|_| seconds));
        }
        let hostile: BTreeSet<_> = run.hostile.iter().collect();
        let hostile_attempts =
            run.grid.assigned().iter().filter(|it| hostile.contains(&it.who)).count() as u64;
        RunReport {
            floor_seconds: floor,
            roofline: run.roofline(),
            stage_seconds,
            small_job_seconds,
            hostile_attempts,
            standstill_seconds,
            eta_errors: EtaErrors::of(&etas, seconds),
            ..self.measure(&run.grid, job, seconds)
        }
    }

    fn measure(&self, grid: &Sim, id: JobId, seconds: f64) -> RunReport {
        let (job, totals, upload_seconds) = (grid.job(id), grid.totals(), grid.now().as_secs_f64() - seconds);
        let once: f64 = self.job.stages.iter().map(|stage| stage.run_cpu_s).sum();
        let stages = self.job.stages.iter().zip(&job.stages);
        let for_lies: f64 = stages
            .map(|(of, counts)| of.run_cpu_s * f64::from(counts.recomputed) / f64::from(of.tasks))
            .sum();
        // A joint seal's members read their input where it was made.
        let sent = (0..).zip(&self.job.stages).filter(|&(at, _)| !job.pipeline.has_joint_seals(at));
        let payload: u64 = sent.map(|(_, stage)| stage.written_bytes()).sum();
        let runs = grid.mapper_runs(id);
        RunReport {
            correct: grid.is_right(id),
            seconds: upload_seconds + seconds,
            upload_seconds,
            floor_seconds: 0.0,
            roofline: Roofline::default(),
            stage_seconds: Vec::new(),
            small_job_seconds: None,
            standstill_seconds: 0.0,
            copies: (0..job.stages.len() as u8)
                .map(|at| totals.copies.get(&at).copied().unwrap_or(0))
                .collect(),
            eta_errors: EtaErrors::default(),
            progress: job.progress,
            hostile_attempts: 0,
            rescues: totals.rescues,
            lies: totals.lies,
            convictions: grid.ledger().convictions().len(),
            pieces_fetched: totals.pieces_fetched,
            bytes_between_workers: totals.bytes_between_workers,
            wire_bytes_from_workers: totals.wire_bytes_from_workers,
            bytes_forwarded: totals.bytes_forwarded,
            wire_over_payload: totals.wire_bytes_from_workers / payload as f64,
            operator_sent_times: totals.bytes_from_notaries as f64 / self.job.input_bytes as f64,
            bytes_from_notaries: totals.bytes_from_notaries,
            bytes_to_notaries: totals.bytes_to_notaries,
            bytes_between_sites: totals.bytes_between_sites,
            input_sent_times: totals.input_bytes_from_notaries as f64 / self.job.input_bytes as f64,
            input_shared_times: totals.input_bytes_between_workers as f64 / self.job.input_bytes as f64,
            notary_run_share: totals.notary_run_input_bytes / totals.run_input_bytes,
            full_disks: totals.full_disks,
            mapper_runs_over_needed: runs.made as f64 / runs.needed as f64,
            disk_bytes_max: totals.disk_bytes_max,
            cpu_seconds: totals.cpu_s,
            redone_for_churn: (totals.making_cpu_s - once - for_lies).max(0.0) / once,
            redone_for_lies: for_lies / once,
            messages_to_coordinators: totals.messages_to_coordinators,
            log_bytes: totals.log_bytes,
            longest_conviction_ms: grid.leader.longest_conviction.as_secs_f64() * 1e3,
        }
    }
}

impl<'a> Running<'a> {
    fn new(profile: &'a Profile, seed: u64) -> Self {
        let (grid, rng) = (Sim::new(seed, profile.timing), StdRng::seed_from_u64(seed));
        let (workers, hostile, line_faults, dormant_liars) = Default::default();
        let mut run = Self {
            profile,
            seed,
            grid,
            rng,
            workers,
            hostile,
            replaced: 0,
            away: None,
            upload_seconds: 0.0,
            carried: Vec::new(),
            sample_every_s: profile.floor_seconds(seed) / LINK_SAMPLES_PER_FLOOR,
            line_faults,
            dormant_liars,
            active_liar: None,
        };
        (0..profile.notaries).for_each(|_| _ = run.grid.add_notary(profile.notary));
        run.grid.sites = profile.sites;
        run.plan_line_faults();
        let mut behaviours = profile.liars.behaviours(&mut run.rng);
        behaviours.resize(profile.workers, Behaviour::Honest);
        behaviours.shuffle(&mut run.rng);
        for (number, behaviour) in (0..).zip(behaviours) {
            let machine = profile.hostile_machine.filter(|_| behaviour != Behaviour::Honest);
            let who = run.grid.add_worker(machine.unwrap_or(profile.machine(seed, number)), behaviour);
            run.workers.push(who);
            run.hostile.extend((behaviour != Behaviour::Honest).then_some(who));
        }
        run.dormant_liars = run.hostile.clone();
        run.grid.step();
        let [line, core_speed] = [profile.slow_notary, profile.slow_notary_cores].map(|it| it.unwrap_or(1.0));
        run.grid.set_machine(0, MachineModel { core_speed, ..profile.notary.with_links_times(line) });
        run
    }

    /// Uploads the job at the profile's pace, while workers come and go. Its client has the mappers begin as the real one does.
    fn upload(&mut self, show: &mut impl FnMut(TimelineRow)) -> JobId {
        let has_size = self.profile.start != Start::AsForPipes;
        let (job, began) =
            (self.grid.open_upload_as("", self.profile.job.clone(), has_size), self.grid.now());
        let (parts, saved_at) = (self.profile.job.parts, self.profile.parts_saved_at());
        let upload_s = saved_at[saved_at.len() - 1].max(self.profile.upload_seconds());
        self.upload_seconds = upload_s;
        let (mut told, mut last_told) = (0, began);
        let (interval, mut sampled) =
            (self.profile.floor_seconds(self.seed) / SAMPLES_PER_FLOOR, (0.0, self.grid.totals().clone()));
        for saved in 0..parts {
            let due = began + Duration::from_secs_f64(saved_at[saved as usize]);
            let share = f64::from(saved + 1) / f64::from(parts);
            while self.grid.now() + self.profile.timing.tick
                <= (due + self.delay_by_timings()).max(began + self.link_time(share))
            {
                self.grid.step();
                let (now, seconds) = (self.grid.now(), (self.grid.now() - began).as_secs_f64());
                self.replace_workers(seconds);
                self.sample_links(f64::from(saved) / f64::from(parts));
                if now >= last_told + TOLD_EVERY
                    && saved > told
                    && let Some(sizes) = self.profile.early_sizes(seconds, upload_s - seconds, saved)
                {
                    self.grid.extend(job, told..saved, sizes);
                    (told, last_told) = (saved, now);
                }
                if seconds >= sampled.0 + interval && self.grid.ledger().early_job(job).is_some() {
                    show(TimelineRow::take(
                        &self.grid,
                        job,
                        seconds - upload_s,
                        seconds - sampled.0,
                        &sampled.1,
                    ));
                    sampled = (seconds, self.grid.totals().clone());
                }
            }
            self.grid.copy_part(self.grid.part_name(job, saved));
        }
        self.grid.acknowledge(job);
        job
    }

    /// `uploaded` is the share of the input that has been sent.
    fn sample_links(&mut self, uploaded: f64) {
        let (now, last) = (self.grid.now().as_secs_f64(), self.carried.last().map_or(0.0, |&(at, _)| at));
        if now >= last + self.sample_every_s {
            self.carried.push((now, self.carried_now(uploaded)));
        }
    }

    fn carried_now(&self, uploaded: f64) -> Links {
        let totals = self.grid.totals();
        let from_workers =
            (totals.bytes_to_notaries + totals.timing_bytes + totals.result_bytes_between_sites) as f64
                * self.grid.wire_factor();
        let input = if self.profile.is_upload_capped {
            uploaded * self.profile.capped_upload_bytes()
        } else {
            totals.input_bytes_from_notaries.min(self.profile.job.input_bytes) as f64
        };
        Links {
            uplinks: totals.wire_bytes_from_workers,
            notaries: input * (1.0 + SERVER_OVERHEAD) + from_workers,
        }
    }

    /// Call it when the job has ended.
    fn roofline(&mut self) -> Roofline {
        let Profile { job, workers, notaries, notary, timing, .. } = self.profile;
        let extras = job.stages.iter().flat_map(|stage| stage.extras());
        let solid = if job.pipeline().has_joint_seals(1) { 0 } else { job.stages[1].forward_bytes };
        let result = job.stages[2].extra.as_ref().map_or(0, |(_, bytes)| *bytes);
        // An input from within the site must still leave over the link before any table can come in.
        let input = self.profile.capped_upload_bytes().max(job.input_bytes as f64);
        let demand = Demand {
            upload: input + result as f64 * (self.profile.times_taken_in() - 1.0),
            shuffle: job.stages[0].forward_bytes as f64,
            sealed: (extras.map(|(_, bytes)| bytes).sum::<u64>() + solid) as f64,
            workers: (*workers).min(job.stages[0].tasks as usize),
        };
        let uplink = |worker| self.profile.machine(self.seed, worker).up_bytes_per_s();
        let rates = Links {
            uplinks: (0..*workers as u64).map(uplink).sum(),
            notaries: *notaries as f64 * notary.down_bytes_per_s(),
        };
        let bare = WireOverhead { overhead: 0.0, dial_bytes: 0, ..WireOverhead::MEASURED };
        self.carried.push((self.grid.now().as_secs_f64(), self.carried_now(1.0)));
        Roofline::of(demand, rates, timing.wire.unwrap_or(bare), &self.carried)
    }

    /// The least time in which the link carries this share of a windowed upload, beside the spot checks and all else that workers have sent.
    fn link_time(&self, uploaded: f64) -> Duration {
        let link = self.profile.notaries as f64 * self.profile.notary.down_bytes_per_s();
        let is_windowed = matches!(self.profile.pace, Pace::Windowed { .. });
        Duration::from_secs_f64(if is_windowed { self.carried_now(uploaded).notaries / link } else { 0.0 })
    }

    /// How much of the notaries' inbound link the timing of uplinks has taken from the upload.
    fn delay_by_timings(&self) -> Duration {
        let link = self.profile.notaries as f64 * self.profile.notary.down_bytes_per_s();
        let bytes = if self.profile.is_upload_capped { self.grid.totals().timing_bytes } else { 0 };
        Duration::from_secs_f64(bytes as f64 / link)
    }

    /// The churn that is due, this long after the upload began.
    fn replace_workers(&mut self, seconds: f64) {
        let Profile { churn_per_hour, workers, .. } = *self.profile;
        while f64::from(self.replaced + 1) <= churn_per_hour * workers as f64 * seconds / 3600.0 {
            let slot = self.rng.random_range(0..workers);
            let machine = self.profile.machine(self.seed, workers as u64 + u64::from(self.replaced));
            self.grid.power_off(self.workers[slot], true);
            self.workers[slot] = self.grid.add_worker(machine, Behaviour::Honest);
            self.replaced += 1;
        }
        let Some(exodus) = self.profile.exodus.filter(|it| seconds >= it.at_s) else { return };
        let Self { away, grid, workers, rng, .. } = self;
        let away = away.get_or_insert_with(|| {
            let leavers =
                workers.iter().copied().filter(|&it| grid.nodes[it].is_up && rng.random_bool(exodus.share));
            let leavers: Vec<_> = leavers.collect();
            leavers.iter().for_each(|&it| grid.power_off(it, false));
            leavers
        });
        if exodus.for_s.is_some_and(|for_s| seconds >= exodus.at_s + for_s) {
            away.drain(..).filter(|it| workers.contains(it)).for_each(|it| grid.restart(it));
        }
    }

    /// At some moment before the job could end, a quarter of the lines halve their rates, and a tenth of the PCs sleep.
    fn plan_line_faults(&mut self) {
        let (floor, first) = (self.profile.floor_seconds(self.seed), self.profile.notaries);
        for who in (first..first + self.profile.workers).filter(|_| self.profile.has_failing_lines) {
            let fault = match self.rng.random_range(0..20) {
                0..5 => LineFault::RateHalves,
                5..7 => LineFault::Sleeps(SLEEP_DURATION),
                _ => continue,
            };
            self.line_faults.push((self.rng.random_range(0.0..floor), who, fault));
        }
        self.line_faults.sort_by(|one, other| other.0.total_cmp(&one.0));
    }

    /// Injects every fault and attack that is due, this long after the job was submitted.
    fn inject_faults(&mut self, job: JobId, seconds: f64) {
        let timing = self.profile.timing;
        self.replace_workers(self.upload_seconds + seconds);
        while let Some((_, who, fault)) = self.line_faults.pop_if(|(due, ..)| *due <= seconds) {
            match fault {
                LineFault::RateHalves => {
                    self.grid.set_machine(who, self.grid.nodes[who].machine.with_links_times(0.5))
                }
                LineFault::Sleeps(span) => self.grid.suspend(who, span),
            }
        }
        let is_time =
            |every: Duration| self.grid.now().as_millis() % every.as_millis() < timing.tick.as_millis();
        let rejoins = self.profile.liars_rejoin_every.is_some_and(is_time);
        for &who in &self.hostile {
            self.grid.reveal_lie_when_costly(who, job);
            if rejoins && self.grid.nodes[who].is_up && self.grid.nodes[who].attempts.is_empty() {
                self.grid.rejoin(who);
            }
        }
        if matches!(self.profile.liars, Liars::InTurn(_))
            && self.active_liar.is_none_or(|who| self.has_had_its_turn(who))
        {
            self.active_liar = self.activate_next_liar();
        }
    }

    /// The active liar's turn ends when it is gone, or has no work to spoil.
    fn has_had_its_turn(&self, who: NodeIndex) -> bool {
        let node = &self.grid.nodes[who];
        !node.is_up || (!node.has_lied && node.attempts.is_empty())
    }

    /// Activates the liar that can do the most harm now: the one with work in the earliest stage.
    fn activate_next_liar(&mut self) -> Option<NodeIndex> {
        let Self { grid, dormant_liars, .. } = self;
        if let Some(last) = self.active_liar.filter(|&last| grid.nodes[last].is_up) {
            grid.set_behaviour(last, Behaviour::Colludes);
            dormant_liars.push(last);
        }
        let earliest = |at: usize| {
            let running =
                grid.nodes[dormant_liars[at]].attempts.values().filter(|attempt| attempt.report.is_none());
            Some((running.map(|attempt| attempt.assignment.task.stage).min()?, at))
        };
        let who = dormant_liars.swap_remove((0..dormant_liars.len()).filter_map(earliest).min()?.1);
        grid.set_behaviour(who, Behaviour::Lies(1.0, WORST_LIE));
        Some(who)
    }
}

impl Liars {
    fn behaviours(&self, rng: &mut StdRng) -> Vec<Behaviour> {
        match self {
            Self::Listed(behaviours) => behaviours.clone(),
            Self::EachOnce(count) => {
                (0..*count).map(|_| Behaviour::LiesOnce(rng.random_range(0..3), WORST_LIE)).collect()
            }
            Self::InTurn(count) => vec![Behaviour::Colludes; *count],
        }
    }
}
