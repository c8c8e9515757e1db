//! A tiny job that shows whether this machine's sandbox computes, and counts fuel, as every other does.

use assay_commitment::Piece;
use assay_dataflow::{Edge, Extra, Pipeline, ProofMethod, Risk, Stage};

use crate::params::{InputSettings, KernelParams, RecordSplit, SandboxParams};

const MODULE: &[u8] = include_bytes!("self_test/mix.wasm");
const PART_BYTES: u64 = 4096;
/// Exactly how much fuel the module uses.
const FUEL: u64 = 307_810;

/// A job of two tasks that run the same module. The first has exactly enough fuel. The second has one unit less, and is
/// rejected.
pub struct SelfTestJob {
    /// Two stages of one task each.
    pub pipeline: Pipeline,
    /// The pipeline's only attachment.
    pub module: Piece,
    /// The input for both tasks.
    pub part: Piece,
}

/// Builds the job. It is the same on every machine.
pub fn self_test_job() -> SelfTestJob {
    let module = Piece::from_bytes(MODULE.to_vec());
    let kernel = |fuel| KernelParams {
        chooses_samples: false,
        scratch_bytes: 0,
        module: 0,
        function: "mix".into(),
        command: None,
        params: String::new(),
        fuel,
        memory_bytes: 1 << 20,
        sides: Vec::new(),
        seal: None,
    };
    let params = SandboxParams {
        input: InputSettings {
            split: RecordSplit::RecordBytes(8),
            part_bytes: PART_BYTES,
            header: Vec::new(),
            inflate: false,
            samples: false,
        },
        samples: None,
        kernels: vec![kernel(FUEL), kernel(FUEL - 1)],
    };
    let stage = |name: &str, extras| Stage {
        name: name.into(),
        tasks: 1,
        edge: Edge::FanIn,
        extras,
        output_bytes_max: PART_BYTES,
        budget: Some(kernel(FUEL).budget(&[module.name()], crate::VERSION)),
        proof_method: ProofMethod::FullAudit(1),
    };
    let stages = vec![stage("fed", Vec::new()), stage("starved", vec![Extra::File("never".into())])];
    let program = params.program(vec![module.name()]);
    let pipeline = Pipeline { program, parts: 1, input_ends: Vec::new(), stages, risk: Risk::default() };
    let part = Piece::from_bytes((0..PART_BYTES).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    SelfTestJob { pipeline, module, part }
}

#[cfg(test)]
mod tests {
    use std::slice;

    use assay_dataflow::TaskId;
    use assay_program::{Catalog, Fault, Scratch, Workspace};

    use super::*;
    use crate::Sandbox;

    #[test]
    fn the_module_is_its_source_assembled() {
        assert_eq!(wat::parse_str(include_str!("self_test/mix.wat")).unwrap(), MODULE);
    }

    #[test]
    fn one_unit_of_fuel_parts_the_two_stages() {
        let SelfTestJob { pipeline, module, part } = self_test_job();
        let program = Sandbox::default().load(&pipeline, &[module]).unwrap();
        let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
        let run = |stage| {
            program.run(TaskId::new(stage, 0), slice::from_ref(&part), &mut vec![Vec::new()], &workspace)
        };
        run(0).unwrap();
        assert!(matches!(run(1), Err(Fault::Rejected(why)) if why.contains("fuel")));
    }
}
