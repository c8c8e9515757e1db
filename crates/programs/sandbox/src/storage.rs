//! What a pipeline asks of the store: room for its result, and inputs that were kept by earlier jobs.

use assay_commitment::PieceRef;
use assay_dataflow::{Pipeline, ProgramRef, ResultSize};
use assay_program::InputUse;

use crate::{SampleSheet, file::DEFAULT_OUTPUT_MIB, params::SandboxParams};

/// The guess for a task that declares no `output_mib`, and the most that is guessed for a stage. The default limit says nothing of a
/// result, and claiming it would have sweeps of many small tasks wait for each other.
const GUESSED_TASK_BYTES: u64 = 16 << 20;
const GUESSED_STAGE_BYTES_MAX: u64 = 1 << 30;

/// The declared limits of the stages whose outputs are stored. One that declares none is taken to write as much as the input, and more.
pub fn result_size(pipeline: &Pipeline) -> ResultSize {
    let mut bytes = 0u64;
    let mut percent_of_input = 0;
    for (_, stage) in (0..).zip(&pipeline.stages).filter(|&(at, _)| pipeline.must_store(at)) {
        let tasks = u64::from(stage.tasks);
        if stage.output_bytes_max == u64::from(DEFAULT_OUTPUT_MIB) << 20 {
            bytes = bytes.saturating_add(GUESSED_STAGE_BYTES_MAX.min(tasks * GUESSED_TASK_BYTES));
            percent_of_input = 100;
        } else {
            bytes = bytes.saturating_add(stage.output_bytes_max.saturating_mul(tasks));
        }
    }
    ResultSize::Estimated { bytes, percent_of_input }
}

/// A kernel can see how its input was cut, and where each sample ends. So a dataset serves only the pipelines that cut alike.
pub fn can_read(reader: &ProgramRef, packed_by: &ProgramRef, used: InputUse) -> Result<(), String> {
    let (Some((wanted, samples)), Some((cut, cut_samples))) = (cutting(reader), cutting(packed_by)) else {
        return Err("it was packed for counting k-mers, which keeps neither names nor qualities".into());
    };
    if wanted != cut {
        return Err(format!("it was cut for a pipeline whose `input` is {cut}, and this one's is {wanted}"));
    }
    let has_its_samples = used == InputUse::AloneWithItsSamples && samples.is_some() && cut_samples.is_some();
    if samples != cut_samples && !has_its_samples || samples.is_some() && used == InputUse::WithOthers {
        return Err(
            "it holds samples, so it can only be read alone, and with the sample sheet that it had".into()
        );
    }
    // Files share parts, but a dataset has ended its last one.
    if used == InputUse::WithOthers {
        return Err("beside other input, a pipeline's dataset must be cut again; update the client".into());
    }
    Ok(())
}

/// Whether an input that was `packed_by` this program has the sheet's samples, whichever of its columns that pipeline used.
pub fn was_cut_for(packed_by: &ProgramRef, sheet: &SampleSheet) -> bool {
    cutting(packed_by).and_then(|(_, samples)| samples).is_some_and(|kept| sheet.table().narrows_to(kept))
}

/// A pipeline's `input`, and the name of its table of samples.
fn cutting(program: &ProgramRef) -> Option<(String, Option<PieceRef>)> {
    let params: SandboxParams = serde_json::from_str(&program.params).ok()?;
    let samples = params.samples.and_then(|at| program.attachments.get(at).copied());
    Some((serde_json::to_string(&params.input).ok()?, samples))
}
