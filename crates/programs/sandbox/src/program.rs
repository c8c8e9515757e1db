//! The sandbox as the rest of the grid sees it: a [`Catalog`] with one [`Program`].

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, OnceLock, mpsc},
};

use assay_commitment::Piece;
use assay_dataflow::{Pipeline, TaskId};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Preemptor, Program, Seal, Sink,
    Workspace, in_order,
};

use crate::{
    UserPipeline,
    abi::{GuestRole, HostState},
    admit::{self, Rules},
    compiler::{CompiledModule, Compiler},
    fault::{OUT_OF_FUEL, rejected},
    guest::Guest,
    interrupt::Interrupts,
    log::{GuestLog, LogHandler},
    memory::GuestMemoryLimit,
    params::{EntryPoint, KernelParams, LENIENT_VERSION, NAME, PLAIN_VERSION, START, SandboxParams, VERSION},
    process::Process,
    samples::{LABEL_BYTES, SampleTable},
    scratch::ScratchFiles,
    shares::cut_share,
    streams::{Inputs, Outputs, Tail, total_bytes},
};

const BATCHES_QUEUED_MAX: usize = 4;

/// Loads users' pipelines. A process needs only one, and its jobs then share compiled modules.
#[derive(Clone, Default)]
pub struct Sandbox {
    compiler: Arc<Compiler>,
    author: Option<LogHandler>,
    /// On the author's machine: the most that a task of each stage has used.
    peaks: Arc<Mutex<BTreeMap<u8, Usage>>>,
}

/// What a kernel used.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub fuel: u64,
    pub memory_bytes: u64,
    pub scratch_bytes: u64,
}

impl Sandbox {
    /// A sandbox for the author's own machine. It passes every line that a module logs to `show`, and says why a seal
    /// refuses something. **A notary must never use it**, since a seal could then tell its secrets.
    pub fn for_author(show: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { author: Some(Arc::new(show)), ..Self::default() }
    }

    pub(crate) fn load_pipeline(
        &self,
        pipeline: &Pipeline,
        attachments: &[Piece],
    ) -> Result<LoadedPipeline, Fault> {
        let params = params_of(pipeline)?;
        if !attachments.iter().map(Piece::name).eq(pipeline.program.attachments.iter().copied()) {
            return Err(io::Error::other("these are not the modules that the job pins").into());
        }
        Ok(LoadedPipeline {
            sandbox: self.clone(),
            params: Arc::new(params),
            pipeline: Arc::new(pipeline.clone()),
            attachments: attachments.into(),
            samples: Arc::default(),
            preemptor: None,
        })
    }

    pub(crate) fn peak(&self, stage: u8) -> Usage {
        self.peaks.lock().unwrap().get(&stage).copied().unwrap_or_default()
    }

    /// Compiles each of a pipeline's modules now, instead of in the first task that needs it.
    pub(crate) fn compile_all(&self, user: &UserPipeline) -> Result<(), Fault> {
        let kernels = params_of(&user.draft)?.kernels;
        let mut entries = kernels.iter().flat_map(KernelParams::entries);
        entries.try_for_each(|entry| {
            self.compiler.compile(&user.attachments[entry.module], Rules::Current, None).map(drop)
        })
    }
}

impl Catalog for Sandbox {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        vec![(NAME, LENIENT_VERSION), (NAME, PLAIN_VERSION), (NAME, VERSION)]
    }

    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Ok(Arc::new(self.load_pipeline(pipeline, attachments)?))
    }

    fn validate(&self, pipeline: &Pipeline, at_hand: &[Piece]) -> Result<(), Fault> {
        let kernels = params_of(pipeline)?.kernels;
        for piece in at_hand {
            let is_in_it = |entry: &EntryPoint| pipeline.program.attachments[entry.module] == piece.name();
            let entries: Vec<_> = kernels.iter().flat_map(KernelParams::entries).filter(is_in_it).collect();
            if !entries.is_empty() {
                // Whatever version a new job names, or naming the old one would get round the rules.
                let exports = admit::admit(&admit::read(piece)?, Rules::Current).map_err(rejected)?.exports;
                entries.iter().try_for_each(|entry| exports.check(entry)).map_err(rejected)?;
            }
        }
        Ok(())
    }
}

/// One user's pipeline, with its modules and side inputs. It is both the job's [`Program`] and its [`Seal`].
#[derive(Clone)]
pub struct LoadedPipeline {
    sandbox: Sandbox,
    params: Arc<SandboxParams>,
    pub pipeline: Arc<Pipeline>,
    attachments: Arc<[Piece]>,
    /// Read when it is first needed.
    samples: Arc<OnceLock<Arc<SampleTable>>>,
    /// `None` where nothing else wants the core, as in a reference run.
    preemptor: Option<Arc<dyn Preemptor>>,
}

fn params_of(pipeline: &Pipeline) -> Result<SandboxParams, Fault> {
    let program = &pipeline.program;
    if program.name != NAME || ![LENIENT_VERSION, PLAIN_VERSION, VERSION].contains(&program.version) {
        let cause = format!("this build lacks {} version {}; upgrade it", program.name, program.version);
        return Err(io::Error::other(cause).into());
    }
    SandboxParams::of(pipeline).map_err(|cause| Fault::Rejected(format!("the parameters are unfit: {cause}")))
}

impl LoadedPipeline {
    pub fn kernel(&self, stage: u8) -> &KernelParams {
        &self.params.kernels[usize::from(stage)]
    }

    pub fn is_on_authors_machine(&self) -> bool {
        self.sandbox.author.is_some()
    }

    /// A stage's side inputs, each as the pieces that it is cut into.
    fn sides(&self, stage: u8) -> impl Iterator<Item = impl Iterator<Item = Tail>> {
        self.kernel(stage).sides.iter().map(|side| self.attachments[side.clone()].iter().map(Tail::whole))
    }

    fn samples(&self) -> Result<Option<Arc<SampleTable>>, Fault> {
        if let (Some(table), None) = (self.params.samples, self.samples.get()) {
            _ = self.samples.set(Arc::new(SampleTable::decode(&self.attachments[table])?));
        }
        Ok(self.samples.get().cloned())
    }

    pub fn compile(&self, entry: &EntryPoint) -> Result<Arc<CompiledModule>, Fault> {
        let (compiler, wasm) = (&self.sandbox.compiler, &self.attachments[entry.module]);
        let rules =
            if self.pipeline.program.version == LENIENT_VERSION { Rules::Lenient } else { Rules::Current };
        let module = match compiler.cached(wasm, rules) {
            Some(module) => module,
            None => {
                self.preemptor.iter().for_each(|preemptor| preemptor.release_core());
                compiler.compile(wasm, rules, self.preemptor.as_ref())?
            }
        };
        module.exports.check(entry).map_err(rejected)?;
        Ok(module)
    }

    /// Runs `entry` as the kernel of `task`.
    pub fn run_as(
        &self,
        entry: &EntryPoint,
        task: TaskId,
        inputs: &[Piece],
        output: &mut dyn Sink,
        workspace: &Workspace,
    ) -> Result<(), Fault> {
        let (kernel, bytes_max) = (self.kernel(task.stage), self.pipeline.stage(task.stage).output_bytes_max);
        let (to_sink, batches) = mpsc::sync_channel(BATCHES_QUEUED_MAX);
        let role = GuestRole::Kernel(Outputs::new(self.pipeline.pieces(task), bytes_max, to_sink));
        let (module, arguments) = (&*self.compile(entry)?, self.arguments(task, inputs.len()));
        let guest = Guest { module, function: &entry.function, arguments, fuel: kernel.fuel };
        let mut host = self.host(entry, (task, arguments), inputs, role, workspace.memory_bytes)?;
        if kernel.scratch_bytes > 0 {
            let side_paths = kernel.command.as_ref().map_or(&[][..], |command| &command.side_paths);
            host.process.scratch =
                Some(ScratchFiles::new(&workspace.scratch, kernel.scratch_bytes, side_paths)?);
        }
        let finished = guest.run_kernel(host, batches, output).map_err(|fault| match fault {
            Fault::Rejected(why) if why.contains(OUT_OF_FUEL) => Fault::Rejected(format!(
                "{why}. Raise `fuel`, or give a task less than its {} bytes of input, with more `tasks` and smaller `part_bytes`",
                total_bytes(inputs)
            )),
            other => other,
        })?;
        output.note_fuel(std::time::Duration::from_secs_f64(crate::params::in_seconds(
            kernel.fuel - finished.fuel_left,
        )));
        if self.is_on_authors_machine() {
            let mut peaks = self.sandbox.peaks.lock().unwrap();
            let Usage { fuel, memory_bytes, scratch_bytes } = peaks.entry(task.stage).or_default();
            *fuel = (kernel.fuel - finished.fuel_left).max(*fuel);
            *memory_bytes = finished.memory_bytes.max(*memory_bytes);
            *scratch_bytes = finished.scratch_bytes.max(*scratch_bytes);
        }
        Ok(())
    }

    /// What `entry` sees when it is called for `task`, with these [arguments](Self::arguments).
    pub fn host(
        &self,
        entry: &EntryPoint,
        (task, (index, tasks, own_inputs, _)): (TaskId, (u32, u32, u32, u32)),
        inputs: &[Piece],
        role: GuestRole,
        machine_bytes: usize,
    ) -> Result<HostState, Fault> {
        let kernel = self.kernel(task.stage);
        let command = kernel.command.as_ref().filter(|_| entry.function == START);
        let name = if command.is_some() { &kernel.function } else { &entry.function };
        let samples = self.samples()?;
        // A seal reads the task's output as further inputs, which have no labels.
        let has_labels = samples.is_some() && task.stage == self.pipeline.input_stage();
        let (labelled, plain) = inputs.split_at(if has_labels { own_inputs as usize } else { 0 });
        let past_label = |part: &Piece| Tail { piece: part.clone(), skipped: LABEL_BYTES as u64 };
        let tails: Vec<_> = labelled.iter().map(past_label).chain(plain.iter().map(Tail::whole)).collect();
        let mut process = Process::new(command.cloned(), (index, tasks), samples.as_deref(), tails.clone());
        process.may_print = !kernel.chooses_samples;
        process.rewrites.are_ignored = self.pipeline.program.version == LENIENT_VERSION;
        Ok(HostState {
            memory: None,
            memory_limit: GuestMemoryLimit { job: entry.memory_bytes, machine: machine_bytes },
            params: kernel.params.clone(),
            output_count: self.pipeline.pieces(task),
            inputs: Inputs::new("input", tails.into_iter().map(|tail| [tail])),
            sides: Inputs::new("side input", self.sides(task.stage)),
            process,
            samples,
            labelled: labelled.into(),
            log: GuestLog::new(self.sandbox.author.as_ref(), || format!("{name} {}", task.index)),
            role,
            interrupts: Interrupts::new(self.preemptor.clone()),
            next_check_at_fuel: u64::MAX,
        })
    }

    /// The `task`, `tasks`, `inputs` and `consumers` of a function that is given so many inputs.
    pub fn arguments(&self, task: TaskId, inputs: usize) -> (u32, u32, u32, u32) {
        let (tasks, consumers) = (self.pipeline.stage(task.stage).tasks, self.pipeline.consumers(task).len());
        (task.index, tasks, inputs as u32, consumers as u32)
    }
}

impl Program for LoadedPipeline {
    /// The pipeline's own part size is used, so that the grid and the reference cut alike.
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError> {
        let samples = self.samples().map_err(|fault| CutError::Emit(io::Error::other(fault)))?;
        let mut read =
            cut_share(&self.params.input, samples.as_deref(), files, cutting.share, &mut in_order(emit))?;
        // A pipeline may well compare reads with their trimmed copies.
        InputSummary::shrink_samples(&mut read, 0);
        Ok(read)
    }

    fn run(
        &self,
        task: TaskId,
        inputs: &[Piece],
        output: &mut dyn Sink,
        workspace: &Workspace,
    ) -> Result<(), Fault> {
        self.run_as(&self.kernel(task.stage).entry(), task, inputs, output, workspace)
    }

    fn seal(&self) -> Option<&dyn Seal> {
        self.pipeline.has_user_seals().then_some(self)
    }

    fn preemptible(&self, preemptor: Arc<dyn Preemptor>) -> Option<Arc<dyn Program>> {
        Some(Arc::new(Self { preemptor: Some(preemptor), ..self.clone() }))
    }
}
