//! The k-mer job's formats, each through the kernel and the seal that read it.
//!
//! The first byte of an input chooses k and the least solid count. Jobs here have one task a stage.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use assay_commitment::{Hash, Piece};
use assay_dataflow::{Extra, Pipeline, ProofMethod, TaskId};
use assay_program::{CutOptions, InputFile, Program, Seal, Tallied, Tally, TallyKey, collect_parts};
use assay_tidewater::{
    Export, Machine, Matrix, Merge, MergeRule, Params, export,
    lab::{self, Shape},
    plan::{self, FleetSize, Overrides},
    query, root_of,
};

use crate::{FuzzTarget, TempFolder, piece, unless_rejected, workspace};

const MAPPER: TaskId = TaskId::new(0, 0);
const REDUCER: TaskId = TaskId::new(1, 0);
const GRAPH: TaskId = TaskId::new(2, 0);
const SUMMARY: TaskId = TaskId::new(3, 0);
const MEMORY_BYTES: usize = 16 << 20;

/// Packed reads from a submitter. A notary and a mapper must agree on whether they are valid, and if they are, every
/// honest task must pass its seal.
pub const PART: FuzzTarget = FuzzTarget {
    name: "kmer-part",
    seeds: || {
        [seeds(|job| job.part.clone()), seeds(|job| [job.part.clone(), coded_part(6)].concat())].concat()
    },
    run: |input| {
        let (job, part) = SmallJob::choose(input);
        let (implied, output) = (job.tally_part(part), job.run(MAPPER, part));
        assert_eq!(implied.is_some(), output.is_some(), "the notary and the mapper disagree");
        let (Some(implied), Some(output)) = (implied, output) else { return false };
        let tally = job.spot_check(&output[0]).expect("a spot check refuses an honest mapper");
        assert!(tally.has_same_runs(implied), "an honest mapper fails its spot check");
        assert!(output[0].len() as u64 <= job.seal().input_bytes_max(REDUCER, implied));
        job.assert_is_proven(&job.run(REDUCER, &output[0]).unwrap(), Some(implied));
        assert!(
            job.tally_jointly(&job.run_jointly(&output[0]).unwrap()) == Some(implied),
            "an honest joint seal breaks"
        );
        true
    },
};

/// The decoder of parts by itself, which is a hundred times as fast as a whole job. No part may unpack beyond its bounds.
pub const CODED_PART: FuzzTarget = FuzzTarget {
    name: "kmer-coded-part",
    seeds: || [3, 10, 60].map(coded_part).into(),
    run: |part| unless_rejected(lab::unpack(part)).is_some(),
};

/// A user's reads, in groups. The parts that they are coded into must hold just those reads.
pub const PART_CODER: FuzzTarget = FuzzTarget {
    name: "kmer-part-coder",
    seeds: || [3, 10, 60].map(recipe).into(),
    run: |recipe| !lab::code_and_check(&recipe[..recipe.len().min(1024)]).is_empty(),
};

/// Describes so many sequences, in one part.
fn recipe(sequences: u32) -> Vec<u8> {
    let record = |number: u32| *Hash::of(&number.to_le_bytes()).0.first_chunk::<8>().unwrap();
    [20].into_iter().chain((0..sequences).flat_map(record)).collect()
}

fn coded_part(sequences: u32) -> Vec<u8> {
    lab::code_and_check(&recipe(sequences)).concat()
}

/// A mapper's piece. No piece may make an honest reducer's table look malformed, and only the honest piece may pass a
/// spot check.
pub const PIECE: FuzzTarget = FuzzTarget {
    name: "kmer-piece",
    seeds: || seeds(|job| job.honest[0][0].clone()),
    run: |input| {
        let (job, bytes) = SmallJob::choose(input);
        let tally = job.spot_check(bytes);
        let passes = tally.is_some_and(|tally| tally.has_same_runs(job.tally_part(&job.part).unwrap()));
        assert_eq!(passes, bytes == job.honest[0][0], "the spot check");
        if let Some(output) = job.run_jointly(bytes) {
            let sealed = job.tally_jointly(&output).expect("a joint seal refuses honest shards");
            assert!(tally.is_none_or(|tally| tally == sealed), "an honest joint seal breaks");
        }
        job.run(REDUCER, bytes).inspect(|table| job.assert_is_proven(table, tally)).is_some()
    },
};

/// A reducer's table and its witness. The graph task reads the table before it is sealed, so it gets any bytes too.
pub const TABLE: FuzzTarget = FuzzTarget {
    name: "kmer-table",
    seeds: || seeds(|job| join(&job.honest[1])),
    run: |input| {
        let (job, bytes) = SmallJob::choose(input);
        let table = split(bytes);
        let is_well_formed = job.check_form(REDUCER, &table);
        if is_well_formed {
            job.assert_is_proven(&table, None);
        } else {
            job.run(GRAPH, &table[0]);
        }
        is_well_formed
    },
};

/// A graph task's digest and shard.
pub const SHARD: FuzzTarget = FuzzTarget {
    name: "kmer-shard",
    seeds: || seeds(|job| join(&job.honest[2])),
    run: |input| {
        let (job, bytes) = SmallJob::choose(input);
        job.check_form(GRAPH, &split(bytes))
    },
};

/// A table that holds both classes of k-mers. No seal sees it, so its graph task gets any bytes.
pub const JOINT_TABLE: FuzzTarget = FuzzTarget {
    name: "kmer-joint-table",
    seeds: || seeds(|job| job.run_joint_task(REDUCER, &job.honest[0][0], 1).unwrap().remove(0)),
    run: |input| {
        let (job, table) = SmallJob::choose(input);
        let Some(output) = job.run_joint_task(GRAPH, table, 4).filter(|it| job.seals_jointly(it)) else {
            return false;
        };
        let packed = lab::repack(&job.joint_pipeline, GRAPH, &pieces(&output)).expect("it cannot be packed");
        assert!(job.tally_jointly(&packed) == job.tally_jointly(&output), "the two forms of witness differ");
        true
    },
};

/// A graph task's digest, shard and witness, under a joint seal.
pub const JOINT: FuzzTarget = FuzzTarget {
    name: "kmer-joint",
    seeds: || seeds(|job| join(&job.run_jointly(&job.honest[0][0]).unwrap()[..3].to_vec())),
    run: |input| {
        let (job, bytes) = SmallJob::choose(input);
        let mut output = split(bytes);
        let rest = output.remove(1);
        output.extend(split(&rest));
        output.push(Vec::new());
        job.seals_jointly(&output)
    },
};

/// A packed witness. The seal decodes it, counts it and makes a shard of it before it can know that any of that is false.
pub const PACKED: FuzzTarget = FuzzTarget {
    name: "kmer-packed",
    seeds: || {
        seeds(|job| {
            let plain = pieces(&job.run_jointly(&job.honest[0][0]).unwrap());
            lab::repack(&job.joint_pipeline, GRAPH, &plain).unwrap().remove(3)
        })
    },
    run: |input| {
        let (job, packed) = SmallJob::choose(input);
        job.seals_jointly(&[job.honest[2].clone(), vec![Vec::new(), packed.to_vec()]].concat())
    },
};

/// A digest, as a summarize task reads it before it is sealed.
pub const DIGEST: FuzzTarget = FuzzTarget {
    name: "kmer-digest",
    seeds: || seeds(|job| job.honest[2][0].clone()),
    run: |input| {
        let (job, digest) = SmallJob::choose(input);
        job.run(SUMMARY, digest).is_some()
    },
};

/// A downloaded result's summary and shard. Only the honest files may have the honest root.
pub const RESULT: FuzzTarget = FuzzTarget {
    name: "kmer-result",
    seeds: || seeds(|job| join(&job.result_files())),
    run: |input| {
        let (job, bytes) = SmallJob::choose(input);
        let (files, folder) = (split(bytes), TempFolder::new());
        folder.write("spectrum.histo", &job.honest[3][0]);
        folder.write("summary.json", &files[0]);
        folder.write("graph/0000000.shard", &files[1]);
        for what in [Export::Kmers, Export::Graph, Export::Gfa, Export::Unitigs] {
            let _ = export(what, folder.path(), &Machine::default(), &mut io::sink());
        }
        let _ = Matrix::default().write(&[folder.path(); 2], &Machine::default(), &mut io::sink());
        let _ = Merge::new(MergeRule::Intersect, &[folder.path(); 2], 1)
            .and_then(|merge| merge.write(&Machine::default(), TempFolder::new().path()));
        let _ = query(folder.path(), &[&"GATTACAGGCCATGACGTTCATTGACCGTAA"[..job.k]]);
        let root = root_of(folder.path()).ok();
        let honest_root = Hash(job.honest[3][2][..].try_into().unwrap());
        assert_eq!(root == Some(honest_root), files == job.result_files(), "the root");
        root.is_some()
    },
};

type Pieces = Vec<Vec<u8>>;

/// A small job, and what an honest run of it gives.
pub struct SmallJob {
    k: usize,
    /// It seals the table and the shard apart, as jobs of unusual widths do.
    pipeline: Pipeline,
    pub program: Arc<dyn Program>,
    /// The same job with one seal for both.
    joint: Arc<dyn Program>,
    joint_pipeline: Pipeline,
    part: Vec<u8>,
    /// The output of each stage's one task.
    honest: Vec<Pieces>,
}

/// Short k-mers overlap by chance, and so make branches and palindromes.
pub static JOBS: LazyLock<[SmallJob; 3]> =
    LazyLock::new(|| [SmallJob::new(31, 2), SmallJob::new(11, 3), SmallJob::new(17, 1)]);

impl SmallJob {
    fn new(k: u32, min_count: u64) -> Self {
        let mut reads = Vec::new();
        lab::write_reads(Shape::Hot, 750, 1, &mut reads).unwrap();
        let widths = Overrides { mappers: Some(1), reducers: Some(1), graph_tasks: Some(1) };
        let draft = plan::draft(Params::new(k, min_count).unwrap(), 0, FleetSize::default(), widths);
        // So large a part that no input of the fuzzer's exceeds the job's limits.
        let mut pipeline = plan::finish(&draft.pipeline, widths, &[1 << 20]);
        let (joint, joint_pipeline) = (assay_tidewater::load(&pipeline).unwrap(), pipeline.clone());
        pipeline.stages[1].extras.push(Extra::Witness);
        pipeline.stages[2].extras.retain(|extra| *extra != Extra::Witness);
        pipeline.stages[2].proof_method = ProofMethod::Seal;
        let program = assay_tidewater::load(&pipeline).unwrap();
        let files = [InputFile::in_memory("reads", &reads)];
        let part =
            collect_parts(|emit| program.cut(&files, &CutOptions::new(1 << 20), emit)).unwrap().concat();
        let mut job =
            Self { k: k as usize, pipeline, program, joint, joint_pipeline, part, honest: Vec::new() };
        for task in [MAPPER, REDUCER, GRAPH, SUMMARY] {
            let output = job.run(task, job.honest.last().map_or(&job.part, |output| &output[0]));
            job.honest.push(output.unwrap());
        }
        job
    }

    fn choose(input: &[u8]) -> (&'static Self, &[u8]) {
        let (&choice, rest) = input.split_first().unwrap_or((&0, &[]));
        (&JOBS[usize::from(choice) % JOBS.len()], rest)
    }

    fn result_files(&self) -> Pieces {
        vec![self.honest[3][1].clone(), self.honest[2][1].clone()]
    }

    /// Runs a task twice, the second time with no memory to spare. If the two runs differed, a liar could have an
    /// honest worker convicted by feeding it this input.
    fn run(&self, task: TaskId, input: &[u8]) -> Option<Pieces> {
        let [roomy, cramped] = [MEMORY_BYTES, 0].map(|memory_bytes| {
            let mut output = vec![Vec::new(); self.pipeline.pieces(task) as usize];
            unless_rejected(self.program.run(task, &[piece(input)], &mut output, &workspace(memory_bytes)))?;
            Some(output)
        });
        assert!(roomy == cramped, "two runs of {task:?} differ");
        roomy
    }

    fn run_joint_task(&self, task: TaskId, input: &[u8], pieces: usize) -> Option<Pieces> {
        let mut output = vec![Vec::new(); pieces];
        unless_rejected(self.joint.run(task, &[piece(input)], &mut output, &workspace(MEMORY_BYTES)))?;
        Some(output)
    }

    /// What an honest reducer and graph task make of a mapper's piece, for a joint seal.
    fn run_jointly(&self, mapped: &[u8]) -> Option<Pieces> {
        let table = self.run_joint_task(REDUCER, mapped, 1)?;
        Some(self.run_joint_task(GRAPH, &table[0], 4).expect("a graph task refuses an honest table"))
    }

    fn tally_jointly(&self, output: &Pieces) -> Option<Tally> {
        let seal = self.joint.seal().unwrap();
        unless_rejected(seal.tally_jointly(
            &tally_key(),
            REDUCER,
            &mut pieces(output),
            &workspace(MEMORY_BYTES),
        ))
    }

    /// Whether a joint seal finds an output well formed. Only the honest digest and shard may have the input's tally.
    fn seals_jointly(&self, output: &Pieces) -> bool {
        let tally = self.tally_jointly(output);
        assert!(tally != self.tally_part(&self.part) || output[..2] == self.honest[2], "the tally");
        tally.is_some()
    }

    fn seal(&self) -> &dyn Seal {
        self.program.seal().unwrap()
    }

    pub fn tally_part(&self, part: &[u8]) -> Option<Tally> {
        unless_rejected(self.seal().tally_part(&tally_key(), &piece(part))).map(|tallies| tallies[0])
    }

    fn spot_check(&self, bytes: &[u8]) -> Option<Tally> {
        unless_rejected(self.seal().tally_input(&tally_key(), REDUCER, &piece(bytes)))
    }

    fn tally_output(&self, task: TaskId, output: &Pieces) -> Option<Tallied> {
        unless_rejected(self.seal().tally_output(
            &tally_key(),
            task,
            &pieces(output),
            &workspace(MEMORY_BYTES),
        ))
    }

    /// Asserts that a table is well formed, with the `expected` tally if one is given, and that the shard which an
    /// honest worker makes of it passes its seal.
    fn assert_is_proven(&self, table: &Pieces, expected: Option<Tally>) {
        let tallied = self.tally_output(REDUCER, table).expect("the seal refuses an honest table");
        assert!(expected.is_none_or(|expected| expected == tallied.tally), "an honest table breaks its seal");
        let shard = self.run(GRAPH, &table[0]).expect("a graph task refuses a well-formed table");
        let shard = self.tally_output(GRAPH, &shard).expect("the seal refuses an honest shard");
        assert!(shard.tally == tallied.implied[0], "an honest shard breaks its seal");
    }

    /// Whether the seal finds an output well formed. By definition it must do so exactly if decoding the output and
    /// writing it again gives the same bytes. And only the honest output may have the honest tally.
    fn check_form(&self, task: TaskId, output: &Pieces) -> bool {
        let tallied = self.tally_output(task, output);
        let rewritten = lab::rewrite(&self.pipeline, task, &pieces(output));
        assert_eq!(tallied.is_some(), rewritten.as_ref() == Some(output), "the seal, and writing it again");
        let Some(tallied) = tallied else { return false };
        let honest = &self.honest[usize::from(task.stage)];
        assert_eq!(
            tallied.tally == self.tally_output(task, honest).unwrap().tally,
            output == honest,
            "the tally"
        );
        true
    }
}

fn tally_key() -> TallyKey {
    TallyKey::new([7; 16])
}

fn pieces(output: &Pieces) -> Vec<Piece> {
    output.iter().map(|bytes| piece(bytes)).collect()
}

fn seeds(of_job: fn(&SmallJob) -> Vec<u8>) -> Vec<Vec<u8>> {
    (0..).zip(&*JOBS).map(|(choice, job)| [vec![choice], of_job(job)].concat()).collect()
}

/// Stands between the pieces of an input. Unlike a length, it lets the fuzzer insert bytes into the first.
const SEPARATOR: &[u8; 4] = b"\xfe--\xfe";

fn join(pieces: &Pieces) -> Vec<u8> {
    pieces.join(&SEPARATOR[..])
}

fn split(bytes: &[u8]) -> Pieces {
    match bytes.array_windows().position(|window| window == SEPARATOR) {
        Some(at) => vec![bytes[..at].to_vec(), bytes[at + SEPARATOR.len()..].to_vec()],
        None => vec![bytes.to_vec(), Vec::new()],
    }
}
