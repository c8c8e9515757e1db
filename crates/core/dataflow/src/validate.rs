//! Validation of a pipeline. The rest of the grid relies on these limits and rules without checking them again.

use assay_commitment::Hash;

use crate::{Edge, Extra, Pipeline, ProofMethod, Stage, paths};

/// The most stages that a pipeline may have.
pub const STAGES_MAX: usize = 32;
/// Ten times as many as the k-mer job has for 20 TB of reads.
const TASKS_MAX: u64 = 4_000_000;
/// The most parts that a job's input may have. For comparison, 2.4 TB of packed reads make 36,000 parts of 64 MiB.
pub const PARTS_MAX: u32 = 262_144;
/// The most pieces that a task may read or write. At 40 bytes each, a piece table stays under 2.7 MB.
pub const PIECES_PER_TASK_MAX: u32 = 65_536;
/// The most tasks among which the parts may be divided unequally. Every assignment lists the ends, at 3 bytes each.
const INPUT_ENDS_MAX: usize = 16_384;
/// Every assignment lists them, at 40 bytes each. In chunks of 64 MiB, this is 64 GiB of side inputs.
const ATTACHMENTS_MAX: usize = 1024;
const PARAMS_BYTES_MAX: usize = 16 * 1024;
const NAME_BYTES_MAX: usize = 128;
const EXTRAS_MAX: usize = 16;

/// Why a pipeline cannot be run, in words for its submitter.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {cause}")]
pub struct InvalidPipeline {
    /// `pipeline`, or `stage "NAME"`.
    pub place: String,
    /// What is wrong there.
    pub cause: String,
}

fn require(holds: bool, cause: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(cause.into()) }
}

impl Pipeline {
    /// Checks the pipeline's limits, edges, proof methods and result paths. It does not look inside the program.
    pub fn validate(&self) -> Result<(), InvalidPipeline> {
        let as_a_whole = |cause| InvalidPipeline { place: "pipeline".into(), cause };
        self.check_whole().and_then(|()| self.check_input_ends()).map_err(as_a_whole)?;
        self.stages.iter().enumerate().try_for_each(|(at, stage)| {
            let checked = self.check_edge(at, stage).and_then(|()| self.check_proof_method(at, stage));
            checked
                .and_then(|()| check_extras(stage))
                .map_err(|cause| InvalidPipeline { place: format!("stage \"{}\"", stage.name), cause })
        })?;
        self.check_result().map_err(as_a_whole)
    }

    fn check_whole(&self) -> Result<(), String> {
        let program = &self.program;
        require((1..=STAGES_MAX).contains(&self.stages.len()), format!("needs 1 to {STAGES_MAX} stages"))?;
        require(self.task_count() <= TASKS_MAX, format!("has more than {TASKS_MAX} tasks"))?;
        require(self.parts <= PARTS_MAX, format!("the input has more than {PARTS_MAX} parts"))?;
        require(program.name.len() <= NAME_BYTES_MAX, "the program's name is too long")?;
        require(
            program.params.len() <= PARAMS_BYTES_MAX,
            "the parameters are over 16 KiB; pass large data as a side input",
        )?;
        require(program.attachments.len() <= ATTACHMENTS_MAX, "its modules and side inputs are too large")?;
        let is_attached = |seal: &Hash| program.attachments.iter().any(|attachment| attachment.hash == *seal);
        require(
            program.seals.len() <= STAGES_MAX && program.seals.iter().all(is_attached),
            "names a seal that is not attached",
        )?;
        let is_fraction = |value: f64| value > 0.0 && value < 1.0;
        require(
            is_fraction(self.risk.accepted) && is_fraction(self.risk.hostile_share),
            "the risk and the hostile share must lie between 0 and 1",
        )?;
        // Other people's terminals show them.
        let is_printable = |stage: &Stage| !stage.name.contains(char::is_control);
        require(self.stages.iter().all(is_printable), "a stage's name has control characters")?;
        require(self.stages.last().is_some_and(Stage::writes_result), "the last stage writes no result")
    }

    fn check_input_ends(&self) -> Result<(), String> {
        let ends = &self.input_ends;
        let Some(&last) = ends.last() else { return Ok(()) };
        require(
            ends.len() <= INPUT_ENDS_MAX,
            format!("divides its input unequally among over {INPUT_ENDS_MAX} tasks"),
        )?;
        require(
            ends.len() == self.stages[0].tasks as usize && ends.is_sorted() && last == self.parts,
            "does not give each part of its input to one task",
        )?;
        require(
            ends.iter().zip([0].iter().chain(ends)).all(|(end, start)| end - start <= PIECES_PER_TASK_MAX),
            format!("gives a task over {PIECES_PER_TASK_MAX} parts"),
        )
    }

    fn check_result(&self) -> Result<(), String> {
        let extras = || self.stages.iter().flat_map(|stage| &stage.extras);
        require(extras().filter(|extra| **extra == Extra::Root).count() <= 1, "writes two roots")?;
        let files =
            extras().filter_map(|extra| if let Extra::File(path) = extra { Some(&**path) } else { None });
        match paths::clash(files) {
            Some((one, other)) => {
                Err(format!("\"{one}\" and \"{other}\" could take each other's place; rename one"))
            }
            None => Ok(()),
        }
    }

    fn check_edge(&self, at: usize, stage: &Stage) -> Result<(), String> {
        require(stage.name.len() <= NAME_BYTES_MAX, "the name is too long")?;
        require(stage.tasks > 0, "has no tasks")?;
        require(at > 0 || stage.edge == Edge::FanIn, "the first stage must read the input by fan-in")?;
        let before = self.producer_count(at as u8);
        let widths = format!("from {before} tasks to {}", stage.tasks);
        let widest = match stage.edge {
            Edge::AllToAll => before.max(stage.tasks),
            Edge::FanOut => {
                require(stage.tasks >= before, format!("cannot fan out {widths}"))?;
                stage.tasks.div_ceil(before)
            }
            Edge::FanIn => {
                require(at == 0 || stage.tasks <= before, format!("cannot fan in {widths}"))?;
                before.div_ceil(stage.tasks)
            }
        };
        require(
            widest <= PIECES_PER_TASK_MAX,
            format!("{widths} takes over {PIECES_PER_TASK_MAX} pieces a task"),
        )
    }

    fn check_proof_method(&self, at: usize, stage: &Stage) -> Result<(), String> {
        match stage.proof_method {
            ProofMethod::NextSeal => {
                let sealed =
                    |next: &Stage| next.proof_method == ProofMethod::Seal && next.edge == Edge::AllToAll;
                require(
                    at == 0 && !stage.writes_result() && self.stages.get(1).is_some_and(sealed),
                    "only a first stage that feeds a sealed shuffle, and no result, may go without proof",
                )
            }
            ProofMethod::JointSeal => {
                let follows_a_sealed_shuffle = at == 2
                    && self.stages[0].proof_method == ProofMethod::NextSeal
                    && !self.stages[1].writes_result();
                let is_run_again = |next: &Stage| next.proof_method == ProofMethod::NotaryRun;
                require(
                    follows_a_sealed_shuffle
                        && stage.edge == Edge::FanOut
                        && self.stages.get(at + 1).is_none_or(is_run_again)
                        && !self.has_user_seals(),
                    "only a built-in stage that fans out from a sealed shuffle may share its seals",
                )
            }
            ProofMethod::Seal | ProofMethod::NotaryRun | ProofMethod::FullAudit(_) => Ok(()),
        }
    }
}

fn check_extras(stage: &Stage) -> Result<(), String> {
    require(stage.extras.len() <= EXTRAS_MAX, "writes too many files")?;
    stage.extras.iter().try_for_each(|extra| match extra {
        Extra::Witness => Ok(()),
        Extra::Root => require(stage.tasks == 1, "only a stage of one task can write the root"),
        Extra::File(path) => {
            require(paths::is_plain(path), format!("\"{path}\" is not a plain relative path"))?;
            require(
                stage.tasks == 1 || path.contains("{}"),
                format!("\"{path}\" needs {{}} for the task's index"),
            )
        }
    })
}
