//! Trying a pipeline's seals before the grid relies on them.
//!
//! A seal must accept the kernel's output and nothing else. The first half can be tested outright. The second cannot,
//! so this does what a liar might, and reports any lie that passes. Finding none proves nothing.
//!
//! Lies come from two sources. *Mutations* are small blind changes to an honest output. They almost never fit together as
//! a wrong answer with a matching witness does, so the author can also supply *cheats*: kernels that lie on purpose. A
//! stage with a witness does not pass without one.

mod mutation;
mod refusals;

use std::{
    collections::BTreeSet,
    io::BufReader,
    time::{Duration, Instant},
};

use assay_commitment::Piece;
use assay_dataflow::{Extra, ProofMethod, TaskId};
use assay_program::{Fault, InputFile, Seal, Tally, TallyKey, in_parallel};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;

use self::mutation::mutate;
use crate::{
    ReferenceError, Sandbox, UserPipeline,
    cut::first_record,
    fault::{OUT_OF_FUEL, local},
    params::{EntryPoint, SandboxParams, SealFunction, in_seconds},
    program::LoadedPipeline,
    reference::LocalRun,
};

/// The outcome of trying one stage's seal.
#[derive(Debug, Serialize)]
pub struct StageReport {
    /// The stage's name.
    pub stage: String,
    /// False if the stage has no seal, and so was only run.
    pub sealed: bool,
    /// The time that its kernels took, summed over its tasks.
    pub kernel_seconds: f64,
    /// The most fuel that one of its tasks used, in seconds of a desktop core.
    pub fuel_seconds: Share,
    /// The most memory that one of its tasks used.
    pub memory_mib: Share,
    /// The most room that one of its tasks had in scratch files.
    pub scratch_mib: Share,
    /// The time that notaries would spend in its seal, summed likewise.
    pub seal_seconds: f64,
    /// How many mutated outputs the seal refused.
    pub mutations_refused: u32,
    /// How many false outputs of the stage's cheats it refused.
    pub cheats_refused: u32,
    /// The seal's reasons to refuse that no lie made it give. Those of its tests could be wrong, and nothing would show.
    pub refusals_unreached: Vec<String>,
    /// The first sign that the seal is unsound.
    pub flaw: Option<SealFlaw>,
    /// Why the seal refuses an input part of one record, if it does. Any input may end in so short a part, and a short
    /// part earns little fuel. This is no [`SealFlaw`], since an author may know that their inputs never do.
    pub short_part_refusal: Option<String>,
}

/// How much of a limit was used.
#[derive(Debug, Serialize)]
pub struct Share {
    /// In the limit's units.
    pub used: f64,
    /// What the pipeline file allows.
    pub limit: f64,
}

/// Evidence that a seal is unsound, cannot finish, or was not put to the test.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum SealFlaw {
    /// The seal refuses a right output, so every job would fail.
    #[error("the seal refuses the kernel's own output of task {task}: {cause}")]
    RefusesHonest {
        /// The task's index in its stage.
        task: u32,
        /// The seal's reason.
        cause: String,
    },
    /// The seal may be sound, but has too little fuel for a right output.
    #[error("the seal cannot finish task {task}: {cause}. Give the stage more with seal_fuel")]
    OutOfFuel {
        /// The task's index in its stage.
        task: u32,
        /// Which function ran out, and how much it had.
        cause: String,
    },
    /// The seal accepts a wrong output, so a liar could change the result.
    #[error("the seal accepts a false output of task {task}: {mutation}")]
    AcceptsFalse {
        /// The task's index in its stage.
        task: u32,
        /// How the output was changed, or by which cheat, with the bytes around the change.
        mutation: String,
    },
    /// No mutation makes a witness fit a wrong answer, so the seal could check nothing and refuse them all.
    #[error(
        "its seal reads a witness, and random changes cannot test that. Write a kernel that gives a wrong answer with a \
         witness to match, and name it in the stage's `cheats`"
    )]
    NeedsCheat,
    /// A cheat that does not lie tests nothing.
    #[error("the cheat {cheat} told no lie on this input: {cause}")]
    IdleCheat {
        /// Its name.
        cheat: String,
        /// What it did instead.
        cause: String,
    },
    #[error(
        "the next stage's `implies` accepts a false output of task {task}, which spoils its reader: {mutation}"
    )]
    /// A mapper's wrong piece passes its check and changes its reader's output. So a liar could make the job fail, and
    /// not be found.
    HidesLiar {
        /// The task's index in its stage.
        task: u32,
        /// How the output was changed, with the bytes around the change.
        mutation: String,
    },
}

/// Runs a pipeline on `files`, which should be small, and tries each seal on every honest output and on `mutations`
/// false ones, and on what its cheats write. The same `seed` gives the same key and mutations.
pub fn check(
    sandbox: &Sandbox,
    user: &UserPipeline,
    files: &[InputFile],
    (mutations, seed): (u32, u64),
    threads: usize,
) -> Result<Vec<StageReport>, ReferenceError> {
    let folder = tempfile::tempdir()?;
    let run = LocalRun::start(sandbox, user, files, folder.path())?;
    // Otherwise the first kernel's time would include this, and on a small sample any seal would look light.
    sandbox.compile_all(user)?;
    let (kernels, mut reports) =
        (SandboxParams::of(&run.pipeline).map_err(Fault::Rejected)?.kernels, Vec::new());
    for (at, stage) in (0..).zip(&run.pipeline.stages) {
        let times = run.each_task(at, threads, |task| timed(|| run.execute(task)).map(|(_, took)| took))?;
        let (peak, kernel) = (sandbox.peak(at), &kernels[usize::from(at)]);
        let in_mib = |bytes| bytes as f64 / f64::from(1 << 20);
        reports.push(StageReport {
            fuel_seconds: Share { used: in_seconds(peak.fuel), limit: in_seconds(kernel.fuel) },
            memory_mib: Share { used: in_mib(peak.memory_bytes), limit: in_mib(kernel.memory_bytes) },
            scratch_mib: Share { used: in_mib(peak.scratch_bytes), limit: in_mib(kernel.scratch_bytes) },
            stage: stage.name.clone(),
            sealed: matches!(stage.proof_method, ProofMethod::NextSeal | ProofMethod::Seal),
            kernel_seconds: times.iter().sum::<Duration>().as_secs_f64(),
            seal_seconds: 0.0,
            mutations_refused: 0,
            cheats_refused: 0,
            refusals_unreached: Vec::new(),
            flaw: None,
            short_part_refusal: None,
        });
    }
    let Some(seal) = run.program.seal() else { return Ok(reports) };
    let key = TallyKey::new(StdRng::seed_from_u64(seed).random());
    let modules = sandbox.load_pipeline(&run.pipeline, &user.attachments)?;
    let mut trial = Trial { run: &run, user, modules, seal, key, threads, seed, implied: Vec::new() };
    for (at, report) in (0..).zip(&mut reports).filter(|(_, report)| report.sealed) {
        match trial.stage(at, mutations, report) {
            Ok(()) => {}
            // Later seals are checked against what this one implies.
            Err(TrialError::SealFlaw(flaw)) => {
                report.flaw = Some(flaw);
                break;
            }
            Err(TrialError::Failed(fault)) => return Err(fault.into()),
        }
    }
    Ok(reports)
}

fn timed<T, E>(work: impl FnOnce() -> Result<T, E>) -> Result<(T, Duration), E> {
    let start = Instant::now();
    Ok((work()?, start.elapsed()))
}

/// One test of a pipeline's seals. It does what the notaries would, with honest outputs and with false ones.
struct Trial<'a> {
    run: &'a LocalRun<'a>,
    user: &'a UserPipeline,
    modules: LoadedPipeline,
    seal: &'a dyn Seal,
    key: TallyKey,
    threads: usize,
    seed: u64,
    /// What each task of the stage that was tried last implies for each of its consumers.
    implied: Vec<Vec<Tally>>,
}

/// Why a trial ends early.
enum TrialError {
    SealFlaw(SealFlaw),
    Failed(Fault),
}

impl<E: Into<Fault>> From<E> for TrialError {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// A task's true inputs and output, and what the seal should find in that output.
struct HonestTask {
    task: TaskId,
    inputs: Vec<Piece>,
    output: Vec<Piece>,
    /// For a sealed task, its own tally. For one that is sealed by the next stage, that of each piece.
    expected: Vec<Tally>,
}

impl Trial<'_> {
    fn stage(&mut self, stage: u8, mutations: u32, report: &mut StageReport) -> Result<(), TrialError> {
        let tasks = self.run.pipeline.stage(stage).tasks;
        let accepted = in_parallel(tasks, self.threads, |index| self.accept(TaskId::new(stage, index)))?;
        report.seal_seconds = accepted.iter().map(|(_, _, took)| took.as_secs_f64()).sum();
        let (honest, implied): (Vec<_>, _) =
            accepted.into_iter().map(|(task, implied, _)| (task, implied)).unzip();
        let mutated = in_parallel(mutations, self.threads, |number| self.try_mutation(&honest, number))?;
        let mut reasons: Vec<_> = mutated.into_iter().flatten().collect();
        report.mutations_refused = reasons.len() as u32;
        let cheats = &self.user.cheats[usize::from(stage)];
        for cheat in cheats {
            reasons.extend(self.try_cheat(&honest, cheat)?);
        }
        report.cheats_refused = reasons.len() as u32 - report.mutations_refused;
        if cheats.is_empty() && self.run.pipeline.stage(stage).extras.contains(&Extra::Witness) {
            return Err(TrialError::SealFlaw(SealFlaw::NeedsCheat));
        }
        let is_unreached =
            |refusal: &String| !reasons.iter().any(|reason| reason.ends_with(&format!(": {refusal}")));
        report.refusals_unreached = self.refusals(stage)?.into_iter().filter(is_unreached).collect();
        report.short_part_refusal = self.refusal_of_short_part(&honest)?;
        self.implied = implied;
        Ok(())
    }

    /// The refusals of the function that judges this stage's outputs.
    fn refusals(&self, stage: u8) -> Result<BTreeSet<String>, Fault> {
        let own = |function| self.modules.kernel(stage).seal_entry(function);
        let next = || {
            self.modules.kernel(self.run.pipeline.consumer_stage(stage)?).seal_entry(SealFunction::Implies)
        };
        let judge =
            own(SealFunction::Check).or(own(SealFunction::Tally)).or_else(next).expect("the stage is sealed");
        refusals::reachable(&self.user.attachments[judge.module].to_bytes()?, &judge.function).map_err(local)
    }

    /// If notaries tally this stage's input during the upload, shows the seal the first record as a part of its own.
    fn refusal_of_short_part(&self, tasks: &[HonestTask]) -> Result<Option<String>, Fault> {
        let pipeline = &self.run.pipeline;
        let is_tallied_in_upload = |honest: &&HonestTask| {
            honest.task.stage == pipeline.input_stage() && !self.seal.reads_inputs(honest.task.stage)
        };
        let Some(part) = tasks.iter().filter(is_tallied_in_upload).find_map(|honest| honest.inputs.first())
        else {
            return Ok(None);
        };
        let input = SandboxParams::of(pipeline).map_err(Fault::Rejected)?.input;
        let record = first_record(&input, BufReader::new(part.reader()))?;
        match self.seal.tally_part(&self.key, &Piece::from_bytes(record)) {
            Err(Fault::Rejected(cause)) => Ok(Some(cause)),
            tallied => tallied.map(|_| None),
        }
    }

    /// The seal must accept an honest task. Also returns what that implies for its consumers, and the notary's time.
    fn accept(&self, task: TaskId) -> Result<(HonestTask, Vec<Tally>, Duration), TrialError> {
        let flaw = |fault| match fault {
            Fault::Rejected(cause) if cause.contains(OUT_OF_FUEL) => {
                TrialError::SealFlaw(SealFlaw::OutOfFuel { task: task.index, cause })
            }
            Fault::Rejected(cause) => {
                TrialError::SealFlaw(SealFlaw::RefusesHonest { task: task.index, cause })
            }
            local => TrialError::Failed(local),
        };
        let (inputs, output) = (self.run.inputs(task)?, self.run.output(task)?);
        let (expected, at_intake) = timed(|| self.expected(task, &inputs)).map_err(flaw)?;
        let honest = HonestTask { task, inputs, output, expected };
        let (implied, took) = timed(|| self.examine(&honest, &honest.output, |_| true)).map_err(flaw)?;
        // Of a stage that is sealed by the next, notaries read only a few pieces.
        let took = at_intake + if self.is_sealed_by_next(task) { Duration::ZERO } else { took };
        Ok((honest, implied, took))
    }

    fn is_sealed_by_next(&self, task: TaskId) -> bool {
        self.run.pipeline.stage(task.stage).proof_method == ProofMethod::NextSeal
    }

    fn expected(&self, task: TaskId, inputs: &[Piece]) -> Result<Vec<Tally>, Fault> {
        let pipeline = &self.run.pipeline;
        if self.seal.reads_inputs(task.stage) {
            return Ok(Vec::new());
        }
        if pipeline.producer_stage(task.stage).is_some() {
            let piece = pipeline.reads(task).piece as usize;
            let implied =
                pipeline.producers(task).map(|producer| self.implied[producer.index as usize][piece]);
            return Ok(vec![implied.sum()]);
        }
        let width = if self.is_sealed_by_next(task) { pipeline.consumers(task).len() } else { 1 };
        inputs.iter().try_fold(vec![Tally::default(); width], |sums, part| {
            Ok(sums.into_iter().zip(self.seal.tally_part(&self.key, part)?).map(|(a, b)| a + b).collect())
        })
    }

    /// Does what a notary would with `output`, and returns what it implies. Of a stage that is sealed by the next,
    /// only the pieces that are `chosen` are tallied.
    fn examine(
        &self,
        honest: &HonestTask,
        output: &[Piece],
        chosen: impl Fn(usize) -> bool,
    ) -> Result<Vec<Tally>, Fault> {
        let HonestTask { task, inputs, expected, .. } = honest;
        let differ =
            |what: String| Err(Fault::Rejected(format!("{what} does not tally with what the input implies")));
        if self.is_sealed_by_next(*task) {
            for (at, consumer) in self.run.pipeline.consumers(*task).enumerate().filter(|&(at, _)| chosen(at))
            {
                if self.seal.tally_input(&self.key, consumer, &output[at])? != expected[at] {
                    return differ(format!("its piece for task {at} of the next stage"));
                }
            }
            return Ok(expected.clone());
        }
        if self.seal.reads_inputs(task.stage) {
            return self.seal.check(&self.key, *task, inputs, output);
        }
        let tallied = self.seal.tally_output(&self.key, *task, output, &self.run.workspace())?;
        if tallied.tally == expected[0] { Ok(tallied.implied) } else { differ("it".into()) }
    }

    /// Makes up a lie, and returns why the seal refused it. `None` if the lie turned out to be harmless, or none at all.
    fn try_mutation(&self, all: &[HonestTask], number: u32) -> Result<Option<String>, TrialError> {
        let rng = &mut StdRng::seed_from_u64(self.seed ^ u64::from(number) << 32);
        let (honest, other) = (&all[rng.random_range(..all.len())], &all[rng.random_range(..all.len())]);
        let (task, pipeline) = (honest.task, &self.run.pipeline);
        let vouched_for =
            (0..pipeline.pieces(task)).filter(|&piece| !pipeline.is_witness(task, piece)).count();
        let Some((lie, mutation)) = mutate(&honest.output, vouched_for, &other.output, number, rng)? else {
            return Ok(None);
        };
        self.refuse(honest, &lie, mutation)
    }

    /// Runs a cheat in place of each task's kernel, and returns why the seal refused each lie that it told.
    fn try_cheat(&self, all: &[HonestTask], cheat: &EntryPoint) -> Result<Vec<String>, TrialError> {
        let outputs = in_parallel(all.len() as u32, self.threads, |index| {
            let HonestTask { task, inputs, output, .. } = &all[index as usize];
            let mut written = vec![Vec::new(); output.len()];
            match self.modules.run_as(cheat, *task, inputs, &mut written, &self.run.workspace()) {
                Ok(()) => Ok(Ok(written.into_iter().map(Piece::from_bytes).collect::<Vec<_>>())),
                Err(Fault::Rejected(cause)) => Ok(Err(cause)),
                Err(local) => Err(local),
            }
        })?;
        let (mut reasons, mut cause) = (Vec::new(), "it wrote what the kernel does, or as good".to_owned());
        for (honest, output) in all.iter().zip(outputs) {
            let Ok(lie) = output.map_err(|failure| cause = failure) else { continue };
            if let Some(change) = self.first_change(honest, &lie)? {
                reasons.extend(self.refuse(
                    honest,
                    &lie,
                    format!("the cheat {} wrote it, and {change}", cheat.function),
                )?);
            }
        }
        if reasons.is_empty() {
            return Err(TrialError::SealFlaw(SealFlaw::IdleCheat { cheat: cheat.function.clone(), cause }));
        }
        Ok(reasons)
    }

    /// Another witness for the right answer is no change.
    fn first_change(&self, honest: &HonestTask, lie: &[Piece]) -> Result<Option<String>, Fault> {
        for (at, (honest_piece, piece)) in (0..).zip(honest.output.iter().zip(lie)) {
            if honest_piece.name() != piece.name() && !self.run.pipeline.is_witness(honest.task, at) {
                let difference = mutation::difference(&honest_piece.to_bytes()?, &piece.to_bytes()?);
                return Ok(Some(format!("output {at} differs\n{difference}")));
            }
        }
        Ok(None)
    }

    /// Shows the seal a lie, and returns why it refused. `None` if the lie was a mapper's, and changes nothing.
    fn refuse(
        &self,
        honest: &HonestTask,
        lie: &[Piece],
        mutation: String,
    ) -> Result<Option<String>, TrialError> {
        let (task, pipeline) = (honest.task, &self.run.pipeline);
        let is_changed = |at: usize| lie[at].name() != honest.output[at].name();
        match self.examine(honest, lie, is_changed) {
            Err(Fault::Rejected(reason)) => Ok(Some(reason)),
            Err(local) => Err(local.into()),
            Ok(_) if !self.is_sealed_by_next(task) => {
                Err(TrialError::SealFlaw(SealFlaw::AcceptsFalse { task: task.index, mutation }))
            }
            Ok(_) => {
                for (at, consumer) in pipeline.consumers(task).enumerate().filter(|&(at, _)| is_changed(at)) {
                    if !self.is_harmless(consumer, task.index as usize, &lie[at])? {
                        return Err(TrialError::SealFlaw(SealFlaw::HidesLiar { task: task.index, mutation }));
                    }
                }
                Ok(None)
            }
        }
    }

    /// Whether a task writes the same with `piece` as its input number `place`.
    fn is_harmless(&self, task: TaskId, place: usize, piece: &Piece) -> Result<bool, Fault> {
        let (mut inputs, honest) = (self.run.inputs(task)?, self.run.output(task)?);
        inputs[place] = piece.clone();
        let mut written = vec![Vec::new(); honest.len()];
        match self.run.program.run(task, &inputs, &mut written, &self.run.workspace()) {
            Err(Fault::Rejected(_)) => return Ok(false),
            ran => ran?,
        }
        let is_same = |(at, (written, honest)): (u32, (Vec<u8>, Piece))| {
            self.run.pipeline.is_witness(task, at) || Piece::from_bytes(written).name() == honest.name()
        };
        Ok((0..).zip(written.into_iter().zip(honest)).all(is_same))
    }
}
