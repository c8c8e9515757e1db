//! Reading a pipeline file. Every mistake that can be found before a job runs is reported here, with its place and cause.

mod meaning;

use std::{
    collections::BTreeMap,
    fs,
    io::Read,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use assay_commitment::{Hash, Piece};
use assay_dataflow::{Budget, Edge, Extra, Pipeline, ProofMethod, Risk, Stage};
use assay_program::{ProgramFile, Sha256};
use serde::Deserialize;
use toml::Spanned;

use crate::{
    admit::{self, Exports},
    compiling_cost::MODULE_BYTES_MAX,
    params::{
        CommandLine, EntryPoint, FUEL_PER_SECOND, InputSettings, KernelParams, RecordSplit, SandboxParams,
        SealCode, SealKind,
    },
    samples::{
        self, SampleTable,
        sheet::{SampleSheet, Samples},
    },
    side,
};

/// What the first stage names in `from`.
const INPUT: &str = "input";
const DEFAULT_FUEL: u64 = 5 * FUEL_PER_SECOND;
const DEFAULT_MEMORY_MIB: u32 = 64;
pub(crate) const DEFAULT_OUTPUT_MIB: u32 = 256;

/// A checked pipeline file, with its modules.
pub struct UserPipeline {
    /// The pipeline. Its `parts` is 0, as the input is not cut yet.
    pub draft: Pipeline,
    /// The draft's attachments: its modules, and the pieces of its side inputs.
    pub attachments: Vec<Piece>,
    /// The side inputs that the grid has. Their attachments are [elsewhere](Piece::elsewhere).
    pub stored_sides: Vec<side::StoredSide>,
    /// The files that those were read from, for the receipt.
    pub program_files: Vec<ProgramFile>,
    /// The size of the parts that the input is to be cut into.
    pub part_bytes: usize,
    /// How many accounts must repeat each task that has no seal, to bring the job under its risk.
    pub auditors: u8,
    /// For each stage, the kernels that lie on purpose. Only `assay pipeline check` runs them.
    pub(crate) cheats: Vec<Vec<EntryPoint>>,
    /// False for a pipeline that reads no files, such as a sweep of parameters.
    pub has_input: bool,
    /// Whether each task of the first stage reads one sample's parts.
    reads_by_sample: bool,
}

/// A mistake in a pipeline file, or in a module or side input that it names.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{place}: {cause}")]
pub struct PipelineFileError {
    /// The pipeline file's path, and the line if that is known.
    pub place: String,
    /// What is wrong, and what to try.
    pub cause: String,
}

/// A pipeline file as it is written. `docs/pipelines.md` describes each key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PipelineDocument {
    input: Option<Spanned<InputSettings>>,
    /// For the stages that have none of their own.
    #[serde(default)]
    params: String,
    /// The sheet's columns that kernels and seals read. Volunteers get only these, the names, and those that a command names.
    #[serde(default)]
    columns: Vec<String>,
    stage: Vec<Spanned<StageEntry>>,
}

impl PipelineDocument {
    fn has_samples(&self) -> bool {
        self.input.as_ref().is_some_and(|input| input.get_ref().samples)
            || self.stage.iter().any(|entry| entry.get_ref().is_per_sample())
    }
}

/// How many tasks a stage has.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number of tasks, or \"samples\"")]
enum Width {
    Tasks(u32),
    OneForEach(Each),
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Each {
    Samples,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StageEntry {
    name: String,
    /// The stage that this one reads: by default, the one above it.
    from: Option<String>,
    edge: Option<Edge>,
    tasks: Width,
    /// A stage has either this or `command`.
    module: Option<PathBuf>,
    /// A WASI command's module, and then its arguments.
    #[serde(default)]
    command: Vec<String>,
    /// Words in braces that are meant for the command itself, such as awk's `{print}`.
    #[serde(default)]
    verbatim: Vec<String>,
    /// If given, a module with any other hash is refused.
    blake3: Option<Hash>,
    /// By default, the stage's name.
    function: Option<String>,
    params: Option<String>,
    #[serde(default)]
    files: Vec<String>,
    fuel: Option<u64>,
    memory_mib: Option<u32>,
    output_mib: Option<u32>,
    #[serde(default)]
    scratch_mib: u32,
    /// Files that every task of the stage can read.
    #[serde(default)]
    side_inputs: Vec<PathBuf>,
    /// Without one, the stage is fully audited.
    seal: Option<SealKind>,
    /// By default, `module`.
    seal_module: Option<PathBuf>,
    /// Fuel for the seal, besides what it earns by reading.
    seal_fuel: Option<u64>,
    /// Whether the kernel has one more output, which only its seal reads.
    #[serde(default)]
    witness: bool,
    /// Kernels that the seal must refuse, in `module` or `seal_module`.
    #[serde(default)]
    cheats: Vec<String>,
}

/// What a pipeline's stages need besides the input, each only once.
#[derive(Default)]
struct Attachments {
    pieces: Vec<Piece>,
    sides: BTreeMap<PathBuf, Range<usize>>,
    files: Vec<ProgramFile>,
    stored: BTreeMap<PathBuf, side::StoredSide>,
}

impl UserPipeline {
    /// Reads and checks the pipeline file at `path`, and the modules and side inputs that it names. `risk` decides how
    /// many auditors a stage with no seal gets.
    pub fn read(path: &Path, risk: Risk) -> Result<Self, PipelineFileError> {
        Self::read_for(path, risk, Samples::Files(&[]))
    }

    /// As [`read`](Self::read), for a pipeline that may have samples.
    pub fn read_for(path: &Path, risk: Risk, samples: Samples) -> Result<Self, PipelineFileError> {
        Self::read_with(path, risk, samples, BTreeMap::new())
    }

    /// The side inputs of the form `job:ID/PATH`, each with whether it is decompressed. A file that cannot be parsed has none.
    pub fn results_named_in(path: &Path) -> BTreeMap<String, bool> {
        let Some(PipelineDocument { input, stage, .. }) = Self::document(path) else {
            return BTreeMap::new();
        };
        let inflate = input.map(Spanned::into_inner).unwrap_or_default().inflate;
        let sides =
            stage.iter().flat_map(|entry| &entry.get_ref().side_inputs).filter_map(|side| side.to_str());
        sides.filter(|side| side.starts_with("job:")).map(|side| (side.into(), inflate)).collect()
    }

    /// Whether it makes a sample of each of its files. A file that cannot be parsed does not.
    pub fn reads_samples(path: &Path) -> bool {
        Self::document(path).is_some_and(|document| document.has_samples())
    }

    fn document(path: &Path) -> Option<PipelineDocument> {
        toml::from_str(&fs::read_to_string(path).ok()?).ok()
    }

    /// As [`read_for`](Self::read_for), with what the grid has said of the [results that it names](Self::results_named_in).
    pub fn read_with(
        path: &Path,
        risk: Risk,
        samples: Samples,
        stored: BTreeMap<PathBuf, side::StoredSide>,
    ) -> Result<Self, PipelineFileError> {
        let text =
            fs::read_to_string(path).map_err(|error| PipelineParser { path, text: "" }.refuse(error))?;
        PipelineParser { path, text: &text }.parse(risk, samples, stored)
    }

    /// The pipeline for an input that was cut into parts of these sizes.
    pub fn with_parts(&self, sizes: &[u64]) -> Pipeline {
        let ends = samples::sample_ends(sizes, self.part_bytes);
        // If each sample is one part, equal shares say the same, for any number of samples.
        let is_unequal = self.reads_by_sample && ends.len() < sizes.len();
        let input_ends = if is_unequal { ends } else { Vec::new() };
        Pipeline { parts: sizes.len().try_into().unwrap_or(u32::MAX), input_ends, ..self.draft.clone() }
    }
}

/// A pipeline file's path and text, which errors refer to.
struct PipelineParser<'a> {
    path: &'a Path,
    text: &'a str,
}

impl PipelineParser<'_> {
    fn parse(
        &self,
        risk: Risk,
        samples: Samples,
        stored: BTreeMap<PathBuf, side::StoredSide>,
    ) -> Result<UserPipeline, PipelineFileError> {
        let document: PipelineDocument = toml::from_str(self.text)
            .map_err(|error| self.refuse_at(error.span().unwrap_or_default(), error.message()))?;
        let entries = self.chain(&document.stage)?;
        let (input, table) = self.input(&document, &entries, samples)?;
        let input = &input;
        let sample_count = table.as_ref().map_or(0, |table| table.samples.len() as u32);

        let columns = table.as_ref().map_or(&[][..], |table| &table.columns);
        let stages: Vec<_> = entries.iter().map(|entry| entry.get_ref()).collect();
        for (at, entry) in entries.iter().enumerate() {
            meaning::check(&stages[..at], entry.get_ref(), input.split != RecordSplit::None, columns)
                .map_err(|cause| self.refuse_stage(entry, cause))?;
        }

        let shared =
            meaning::shared_columns(&document.columns, &stages, columns).map_err(|it| self.refuse(it))?;
        if let Samples::Sheet(sheet) = samples {
            sheet.check_columns(&shared)?;
        }
        let table = table.map(|table| table.with_only(&shared));

        let mut attachments = Attachments { stored, ..Attachments::default() };
        let kernel = |(at, entry): (usize, &&Spanned<StageEntry>)| {
            let chooses_samples = stages.get(at + 1).is_some_and(|next| {
                meaning::chooses_samples(&stages[..=at], next, input.split != RecordSplit::None)
            });
            self.kernel(entry.get_ref(), chooses_samples, (input, &document.params), &mut attachments)
                .map_err(|cause| self.refuse_stage(entry, cause))
        };
        let (kernels, cheats) = entries.iter().enumerate().map(kernel).collect::<Result<_, _>>()?;
        let Attachments { pieces: mut attachments, files: program_files, stored, .. } = attachments;
        let params = SandboxParams {
            input: input.clone(),
            samples: table.as_ref().map(|_| attachments.len()),
            kernels,
        };
        attachments
            .extend(table.as_ref().map(SampleTable::encode).transpose().map_err(|cause| self.refuse(cause))?);
        let program = params.program(attachments.iter().map(Piece::name).collect());

        let unsealed = entries.iter().map(|entry| entry.get_ref()).filter(|entry| entry.seal.is_none());
        let tasks = unsealed.map(|entry| u64::from(entry.tasks(sample_count))).sum();
        let too_strict =
            "no number of audits reaches this --risk at this --hostile-share; raise one or lower the other";
        let auditors = risk.auditors(tasks).ok_or_else(|| self.refuse(too_strict))?;
        let stages = entries
            .iter()
            .zip(&params.kernels)
            .map(|(entry, kernel)| {
                entry.get_ref().stage(
                    sample_count,
                    kernel.budget(&program.attachments, program.version),
                    auditors,
                )
            })
            .collect();
        let draft = Pipeline { program, parts: 0, input_ends: Vec::new(), stages, risk };
        draft.validate().map_err(|invalid| {
            let is_named = |name: &str| invalid.place == format!("stage \"{name}\"");
            match entries.iter().find(|entry| is_named(&entry.get_ref().name)) {
                Some(entry) => self.refuse_stage(entry, invalid.cause),
                None => self.refuse(invalid),
            }
        })?;
        let has_input = input.split != RecordSplit::None;
        let reads_by_sample = has_input && entries[0].get_ref().is_per_sample();
        for (at, entry) in (0..).zip(entries) {
            params.check_proof_method(&draft, at).map_err(|cause| self.refuse_stage(entry, cause))?;
        }
        Ok(UserPipeline {
            draft,
            attachments,
            stored_sides: stored.into_values().collect(),
            program_files,
            part_bytes: input.part_bytes as usize,
            auditors,
            cheats,
            has_input,
            reads_by_sample,
        })
    }

    /// How the files are cut, and the job's samples if it has any.
    fn input(
        &self,
        document: &PipelineDocument,
        entries: &[&Spanned<StageEntry>],
        samples: Samples,
    ) -> Result<(InputSettings, Option<SampleTable>), PipelineFileError> {
        let refuse =
            |cause: String| self.refuse_at(document.input.as_ref().map_or(0..0, Spanned::span), cause);
        let mut input = document.input.clone().map(Spanned::into_inner).unwrap_or_default();
        input.check().map_err(refuse)?;
        input.samples = document.has_samples();
        if input.split == RecordSplit::File
            && !entries.first().is_some_and(|first| first.get_ref().is_per_sample())
        {
            return Err(refuse("split = \"file\" needs tasks = \"samples\" in the first stage".into()));
        }
        let is_paired = input.split == RecordSplit::FastqPairs;
        let sheet = match samples {
            Samples::Files(_) if !input.samples => return Ok((input, None)),
            Samples::Sheet(_) if !input.samples => {
                return Err(refuse(
                    "it would mix the sheet's samples; add `samples = true` to its input".into(),
                ));
            }
            Samples::Files([]) => {
                return Err(refuse("it needs samples: give files, or --samples SHEET".into()));
            }
            Samples::Files(names) => &SampleSheet::of_files(names, is_paired).map_err(refuse)?,
            Samples::Sheet(sheet) => sheet,
        };
        if let Some(line) = sheet.unpaired_line.filter(|_| is_paired) {
            return Err(refuse(format!("it reads pairs, but line {line} of the sheet has no mate")));
        }
        let stages: Vec<_> = entries.iter().map(|entry| entry.get_ref()).collect();
        meaning::check_no_file_is_left_out(sheet, &stages).map_err(refuse)?;
        Ok((input, Some(sheet.table())))
    }

    /// Puts the stages in the order that data flows through them.
    fn chain<'e>(
        &self,
        entries: &'e [Spanned<StageEntry>],
    ) -> Result<Vec<&'e Spanned<StageEntry>>, PipelineFileError> {
        let name = |at: usize| entries[at].get_ref().name.as_str();
        let above = |at: usize| at.checked_sub(1).map_or(INPUT, name);
        let from = |at: usize| entries[at].get_ref().from.as_deref().unwrap_or(above(at));
        let named = |wanted: &str| (0..entries.len()).find(|&at| name(at) == wanted);
        let reader_of = |producer: &str| (0..entries.len()).find(|&at| from(at) == producer);

        for (at, entry) in entries.iter().enumerate() {
            let upstream = std::iter::successors(named(from(at)), |&at| named(from(at)));
            let cause = if name(at) == INPUT || named(name(at)) != Some(at) {
                "that name is taken".into()
            } else if from(at) != INPUT && named(from(at)).is_none() {
                format!("reads from \"{}\", but there is no such stage", from(at))
            } else if upstream.take(entries.len()).any(|stage| stage == at) {
                format!("is in a cycle: it reads from \"{}\", which depends on it", from(at))
            } else {
                continue;
            };
            return Err(self.refuse_stage(entry, cause));
        }
        if let Some(at) = (0..entries.len()).find(|&at| reader_of(from(at)) != Some(at)) {
            let cause = format!("another stage already reads from \"{}\"; stages form one chain", from(at));
            return Err(self.refuse_stage(&entries[at], cause));
        }
        Ok(std::iter::successors(reader_of(INPUT), |&at| reader_of(name(at)))
            .map(|at| &entries[at])
            .collect())
    }

    /// Checks a stage's modules, and adds them and its side inputs to `attachments`. Also returns its cheats.
    fn kernel(
        &self,
        entry: &StageEntry,
        chooses_samples: bool,
        (input, params): (&InputSettings, &str),
        attachments: &mut Attachments,
    ) -> Result<(KernelParams, Vec<EntryPoint>), String> {
        if entry.seal.is_none() && (entry.seal_module.is_some() || entry.seal_fuel.is_some() || entry.witness)
        {
            return Err("seal_module, seal_fuel and witness need a seal".into());
        }
        if entry.seal.is_none() && !entry.cheats.is_empty() {
            return Err("has cheats, but no seal to try them on".into());
        }
        if entry.seal == Some(SealKind::Next) && entry.witness {
            return Err("nothing would read its witness".into());
        }
        let path = match (&entry.module, entry.command.first()) {
            (Some(module), None) => module,
            (None, Some(command)) => Path::new(command),
            _ => return Err("needs either `module` or `command`".into()),
        };
        let seal_path = entry.seal_module.as_deref().unwrap_or(path);
        let (module, exports) = self.module(path, entry.blake3, attachments)?;
        let (seal_module, seal_exports) = self.module(seal_path, None, attachments)?;
        let sides = entry.side_inputs.iter().map(|path| self.side_input(path, input, attachments));
        let kernel = KernelParams {
            module,
            function: entry.function.as_ref().unwrap_or(&entry.name).clone(),
            command: entry.command_line().map(Arc::new),
            chooses_samples,
            params: entry.params.as_deref().unwrap_or(params).into(),
            fuel: entry.fuel.unwrap_or(DEFAULT_FUEL),
            memory_bytes: u64::from(entry.memory_mib.unwrap_or(DEFAULT_MEMORY_MIB)) << 20,
            scratch_bytes: u64::from(entry.scratch_mib) << 20,
            sides: sides.collect::<Result<_, _>>()?,
            seal: entry.seal.map(|kind| SealCode {
                kind,
                module: seal_module,
                fuel: entry.seal_fuel.unwrap_or(0),
            }),
        };
        kernel.check(&attachments.pieces.iter().map(Piece::name).collect::<Vec<_>>(), crate::VERSION)?;
        for called in kernel.entries() {
            let (path, exports) =
                if called.module == module { (path, &exports) } else { (seal_path, &seal_exports) };
            exports.check(&called).map_err(|cause| format!("{}: {cause}", path.display()))?;
        }
        let cheat = |function: &String| {
            let at = |module| EntryPoint { module, function: function.clone(), ..kernel.entry() };
            let in_seal_module = || seal_exports.check(&at(seal_module)).map(|()| at(seal_module));
            let found = exports.check(&at(module)).map(|()| at(module)).or_else(|_| in_seal_module());
            found.map_err(|cause| format!("{}: {cause}", seal_path.display()))
        };
        let cheats = entry.cheats.iter().map(cheat).collect::<Result<_, _>>()?;
        Ok((kernel, cheats))
    }

    /// Admits a module. Returns its place among the attachments.
    fn module(
        &self,
        path: &Path,
        pinned: Option<Hash>,
        Attachments { pieces, files, .. }: &mut Attachments,
    ) -> Result<(usize, Exports), String> {
        let in_module = |cause| format!("{}: {cause}", path.display());
        let wasm = read_module(&self.path.with_file_name(path)).map_err(in_module)?;
        let exports =
            admit::admit(&wasm, admit::Rules::Current).map_err(explain_mismatch).map_err(in_module)?.exports;
        if exports.is_reactor {
            return Err(in_module(
                "is a WASI reactor, whose constructors would not run, and whose buffered output would be lost; link it \
                 with -nostartfiles -Wl,--no-entry, in place of -mexec-model=reactor".into(),
            ));
        }
        let (sha256, module) = (Sha256::of(&wasm), Piece::from_bytes(wasm));
        let hash = module.name().hash;
        if pinned.is_some_and(|pinned| pinned != hash) {
            return Err(in_module(format!("has hash {hash}, which is not the one pinned by `blake3`")));
        }
        let place = pieces.iter().position(|known| known.name().hash == hash).unwrap_or_else(|| {
            let (name, attachments) = (path.display().to_string(), pieces.len()..pieces.len() + 1);
            files.push(ProgramFile { name, sha256, attachments });
            pieces.push(module);
            pieces.len() - 1
        });
        Ok((place, exports))
    }

    /// Adds a side input to `attachments` unless it is there, and returns the attachments that it is cut into.
    fn side_input(
        &self,
        path: &Path,
        input: &InputSettings,
        attachments: &mut Attachments,
    ) -> Result<Range<usize>, String> {
        let Attachments { pieces, sides, files, stored } = attachments;
        if !sides.contains_key(path) {
            let name = stored.get(path).map_or_else(|| path.display().to_string(), |side| side.name.clone());
            let (cut, sha256) = match stored.get(path) {
                Some(side) => (side.pieces.iter().copied().map(Piece::elsewhere).collect(), side.sha256),
                None if name.starts_with("job:") => {
                    return Err(format!("only a grid can read {name}; fetch it, and name its file"));
                }
                None => {
                    side::cut(self.path.with_file_name(path), input.inflate).map_err(|why| why.to_string())?
                }
            };
            let places = pieces.len()..pieces.len() + cut.len();
            pieces.extend(cut);
            files.push(ProgramFile { name, sha256, attachments: places.clone() });
            sides.insert(path.into(), places);
        }
        Ok(sides[path].clone())
    }

    fn refuse(&self, cause: impl ToString) -> PipelineFileError {
        PipelineFileError { place: self.path.display().to_string(), cause: cause.to_string() }
    }

    fn refuse_at(&self, span: Range<usize>, cause: impl ToString) -> PipelineFileError {
        let line = 1 + self.text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
        PipelineFileError { place: format!("{}:{line}", self.path.display()), cause: cause.to_string() }
    }

    fn refuse_stage(&self, entry: &Spanned<StageEntry>, cause: String) -> PipelineFileError {
        self.refuse_at(entry.span(), format!("stage \"{}\": {cause}", entry.get_ref().name))
    }
}

/// Reads one byte more than admission allows, so that a huge file is refused without being loaded.
fn read_module(path: &Path) -> Result<Vec<u8>, String> {
    let mut wasm = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take(MODULE_BYTES_MAX + 1).read_to_end(&mut wasm))
        .map_err(|error| format!("{error}; build it first"))?;
    Ok(wasm)
}

impl StageEntry {
    fn is_per_sample(&self) -> bool {
        self.tasks == Width::OneForEach(Each::Samples)
    }

    fn tasks(&self, samples: u32) -> u32 {
        if let Width::Tasks(tasks) = self.tasks { tasks } else { samples }
    }

    fn command_line(&self) -> Option<CommandLine> {
        let (module, rest) = self.command.split_first()?;
        // As a shell would have it. Some programs go by the name under which they are started.
        let name = Path::new(module).file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let side_paths = self.side_inputs.iter().map(|path| path.to_string_lossy().into_owned()).collect();
        Some(CommandLine {
            arguments: [&[name], rest].concat(),
            side_paths,
            is_per_sample: self.is_per_sample(),
        })
    }

    fn stage(&self, samples: u32, budget: Budget, auditors: u8) -> Stage {
        Stage {
            name: self.name.clone(),
            tasks: self.tasks(samples),
            edge: self.edge.unwrap_or(Edge::FanIn),
            extras: self
                .files
                .iter()
                .cloned()
                .map(Extra::File)
                .chain(self.witness.then_some(Extra::Witness))
                .collect(),
            output_bytes_max: u64::from(self.output_mib.unwrap_or(DEFAULT_OUTPUT_MIB)) << 20,
            budget: Some(budget),
            proof_method: self.seal.map_or(ProofMethod::FullAudit(auditors), SealKind::proof_method),
        }
    }
}

/// A linker takes a kernel for the library's function of the same name, and then builds a module whose types do not match.
fn explain_mismatch(cause: String) -> String {
    let advice =
        ". If a kernel has the name of a function of C's library, such as log, exp or round, rename it";
    if cause.contains("type mismatch") { cause + advice } else { cause }
}
