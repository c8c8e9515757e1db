//! One harness for every test of the whole job: a grid in memory, with a notary's view of each sealed task.

mod attacks;
mod coded;
mod forms;
mod hostile;
mod hostile_numbers;
mod idle_cores;
mod input;
mod joint;
mod limits;
mod lookups;
mod merging;
mod naive;
mod other_tools;
mod packed;
mod packing;
mod plans;
mod quality;
mod respellings;
mod result;
mod trimming;
mod unitigs;

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use assay_commitment::{Hash, Piece};
use assay_dataflow::{Extra, ProofMethod, ResultFile, TaskId};
use assay_program::{
    CutOptions, Fault, InputFile, Program, Scratch, Seal, Tally, TallyKey, Workspace, collect_parts,
};
use tempfile::TempDir;

use crate::{
    Export, Machine, Params, VERSION, export,
    job::{KmerJob, Witnesses},
    lab::{Shape, forge::DecodedOutput, write_reads},
    plan::{self, FleetSize, Overrides, SHUFFLE},
    stage::summarize::{ROOT_PIECE, SPECTRUM_PIECE, SUMMARY_PIECE},
};

const SECRET: [u8; 16] = [42; 16];

/// A whole job that runs in memory, and the outputs of its tasks so far.
#[derive(Clone)]
struct TestJob {
    job: Arc<KmerJob>,
    parts: Vec<Piece>,
    workspace: Workspace,
    scratch: Arc<TempDir>,
    outputs: BTreeMap<TaskId, Vec<Piece>>,
}

/// What a notary would find of a sealed task's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SealOutcome {
    Proven,
    /// It is well formed, but its tally is wrong.
    Broken,
    Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WitnessForm {
    Plain,
    Packed,
}

impl TestJob {
    /// Plans a job with these widths of mappers, reducers and graph tasks, and runs it honestly.
    fn run(text: &[u8], params: Params, widths: [u32; 3]) -> Self {
        Self::plan(text, params, widths, 1000).finished()
    }

    fn plan(text: &[u8], params: Params, widths: [u32; 3], part_bytes: usize) -> Self {
        Self::of_parts(cut(text, params, part_bytes), VERSION, params, widths)
    }

    fn of_parts(parts: Vec<Vec<u8>>, version: u32, params: Params, widths: [u32; 3]) -> Self {
        let [mappers, reducers, graph_tasks] = widths.map(Some);
        let overrides = Overrides { mappers, reducers, graph_tasks };
        let sizes: Vec<_> = parts.iter().map(|part| part.len() as u64).collect();
        let mut draft = plan::draft(params, 0, FleetSize::default(), overrides);
        draft.pipeline.program.version = version;
        let mut pipeline = plan::finish(&draft.pipeline, overrides, &sizes);
        plan::set_witnesses(&mut pipeline, Witnesses::OfReducers);
        let job = KmerJob::new(&pipeline).unwrap().into();
        let scratch = Arc::new(tempfile::tempdir().unwrap());
        let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(scratch.path()) };
        Self { job, parts: pieces(parts), workspace, scratch, outputs: BTreeMap::new() }
    }

    /// The same job with one seal for each table and its shards, where the others have a seal for each. Only its mappers have run.
    fn sealed_jointly(&self) -> Self {
        let (mut grid, mut pipeline) = (self.clone(), self.job.pipeline.clone());
        plan::set_witnesses(&mut pipeline, Witnesses::OfGraphTasks);
        grid.job = KmerJob::new(&pipeline).unwrap().into();
        grid.outputs.retain(|task, _| task.stage < SHUFFLE);
        grid
    }

    /// Likewise, with witnesses of this form whatever the size of its buckets.
    fn sealed_with(&self, form: WitnessForm) -> Self {
        let mut grid = self.sealed_jointly();
        if form == WitnessForm::Packed {
            let mut pipeline = grid.job.pipeline.clone();
            pipeline.program.version = VERSION;
            plan::allow_packed_witnesses(&mut pipeline);
            grid.job = KmerJob { packs_always: true, ..KmerJob::new(&pipeline).unwrap() }.into();
        }
        grid
    }

    fn with_memory(mut self, bytes: usize) -> Self {
        self.workspace.memory_bytes = bytes;
        self
    }

    /// Runs every task that has no output yet.
    fn finished(mut self) -> Self {
        for task in self.job.clone().pipeline.tasks() {
            if !self.outputs.contains_key(&task) {
                self.outputs.insert(task, pieces(self.attempt(task, &self.inputs(task)).unwrap()));
            }
        }
        self
    }

    fn attempt(&self, task: TaskId, inputs: &[Piece]) -> Result<Vec<Vec<u8>>, Fault> {
        let mut output = vec![Vec::new(); self.job.pipeline.pieces(task) as usize];
        self.job.run(task, inputs, &mut output, &self.workspace)?;
        assert!(output.concat().len() as u64 <= self.job.pipeline.stage(task.stage).output_bytes_max);
        Ok(output)
    }

    fn inputs(&self, task: TaskId) -> Vec<Piece> {
        let reads = self.job.pipeline.reads(task);
        let piece = |from| match task.stage {
            0 => self.parts[from as usize].clone(),
            stage => self.outputs[&TaskId::new(stage - 1, from)][reads.piece as usize].clone(),
        };
        reads.producers.map(piece).collect()
    }

    /// The same grid, had `task` written `output`. Later stages are yet to run.
    fn with_output(&self, task: TaskId, output: Vec<Vec<u8>>) -> Self {
        let mut grid = self.clone();
        grid.outputs.retain(|other, _| other.stage <= task.stage);
        grid.outputs.insert(task, pieces(output));
        grid
    }

    fn output(&self, task: TaskId) -> Vec<Vec<u8>> {
        self.outputs[&task].iter().map(|piece| piece.to_bytes().unwrap().to_vec()).collect()
    }

    /// What the parts, or the tables that it read, imply for a sealed task.
    fn expected(&self, task: TaskId, key: &TallyKey) -> Tally {
        let reads = self.job.pipeline.reads(task);
        if task.stage == SHUFFLE {
            return self
                .parts
                .iter()
                .map(|part| self.job.tally_part(key, part).unwrap()[task.index as usize])
                .sum();
        }
        let of_table =
            |table| self.job.tally_output(key, table, &self.outputs[&table], &self.workspace).unwrap();
        self.job.pipeline.producers(task).map(|table| of_table(table).implied[reads.piece as usize]).sum()
    }

    fn verdict(&self, task: TaskId) -> SealOutcome {
        let key = TallyKey::new(SECRET);
        match self.tally(task, &self.outputs[&task]) {
            Some(tally) if tally == self.expected(task, &key) => SealOutcome::Proven,
            Some(_) => SealOutcome::Broken,
            None => SealOutcome::Malformed,
        }
    }

    fn is_well_formed(&self, task: TaskId, output: &[Piece]) -> bool {
        self.tally(task, output).is_some()
    }

    /// `None` if the seal refuses the form. It must do so exactly if writing the output again changes it.
    fn tally(&self, task: TaskId, output: &[Piece]) -> Option<Tally> {
        let tally = match self.job.tally_output(&TallyKey::new(SECRET), task, output, &self.workspace) {
            Ok(tallied) => Some(tallied.tally),
            Err(Fault::Rejected(_)) => None,
            Err(Fault::Local(cause)) => panic!("{cause}"),
        };
        let is_rewritten = crate::lab::rewrite(&self.job.pipeline, task, output)
            .is_some_and(|again| pieces(again).iter().map(Piece::name).eq(output.iter().map(Piece::name)));
        assert_eq!(tally.is_some(), is_rewritten, "the seal, and writing it again");
        tally
    }

    fn unproven(&self) -> Vec<TaskId> {
        let sealed = |task: &TaskId| self.job.pipeline.stage(task.stage).proof_method == ProofMethod::Seal;
        self.outputs
            .keys()
            .copied()
            .filter(sealed)
            .filter(|&task| self.verdict(task) != SealOutcome::Proven)
            .collect()
    }

    fn last_piece(&self, piece: u32) -> Vec<u8> {
        self.output(*self.outputs.keys().last().unwrap()).swap_remove(piece as usize)
    }

    fn root(&self) -> Hash {
        Hash(self.last_piece(ROOT_PIECE).try_into().unwrap())
    }

    fn spectrum(&self) -> String {
        String::from_utf8(self.last_piece(SPECTRUM_PIECE)).unwrap()
    }

    fn summary(&self) -> String {
        String::from_utf8(self.last_piece(SUMMARY_PIECE)).unwrap()
    }

    /// The result, as a client would fetch it.
    fn fetch(&self) -> TempDir {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join(plan::SHARD_FOLDER)).unwrap();
        for (task, output) in &self.outputs {
            for (index, extra) in self.job.pipeline.extras(*task) {
                if let (Extra::File(template), piece) = (extra, &output[index as usize]) {
                    let path = ResultFile::new(template, task.index, piece.name()).path;
                    fs::write(folder.path().join(path), piece.to_bytes().unwrap()).unwrap();
                }
            }
        }
        folder
    }
}

fn pieces(output: Vec<Vec<u8>>) -> Vec<Piece> {
    output.into_iter().map(Piece::from_bytes).collect()
}

fn file(text: &[u8]) -> InputFile {
    InputFile::in_memory("reads", text)
}

/// A job that has no parts yet.
fn cutter(version: u32, params: Params) -> KmerJob {
    let mut draft = plan::draft(params, 0, FleetSize::default(), Overrides::default()).pipeline;
    draft.program.version = version;
    KmerJob::new(&draft).unwrap()
}

fn cut(text: &[u8], params: Params, part_bytes: usize) -> Vec<Vec<u8>> {
    collect_parts(|emit| cutter(VERSION, params).cut(&[file(text)], &CutOptions::new(part_bytes), emit))
        .unwrap()
}

fn reads(shape: Shape, bases: u64) -> Vec<u8> {
    let mut text = Vec::new();
    write_reads(shape, bases, 7, &mut text).unwrap();
    text
}

fn fasta(sequences: &[String]) -> Vec<u8> {
    sequences.iter().flat_map(|sequence| format!(">\n{sequence}\n").into_bytes()).collect()
}

fn exported(what: Export, result: &Path) -> Vec<String> {
    let mut text = Vec::new();
    export(what, result, &Machine::default(), &mut text).unwrap();
    sorted_lines(&text)
}

fn sorted_lines(text: &[u8]) -> Vec<String> {
    let mut lines: Vec<_> = str::from_utf8(text).unwrap().lines().map(String::from).collect();
    lines.sort();
    lines
}
