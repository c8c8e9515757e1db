//! The sandbox as the engine sees it: one more [`Program`].

use std::{io, sync::Arc};

use assay_commit::Piece;
use assay_dataflow::{Pipeline, TaskId};
use assay_kernel::{Catalog, CutError, Fault, InputFile, InputSummary, Program, Room, Sink};

use crate::{
    admit, cut,
    engine::Compiler,
    fault::rejected,
    guest::Guest,
    params::{Kernel, NAME, Params, VERSION},
};

/// Loads users' pipelines. A process needs only one, and its jobs then share compiled modules.
#[derive(Clone, Default)]
pub struct Sandbox(Arc<Compiler>);

impl Catalog for Sandbox {
    fn load(&self, pipeline: &Pipeline, attachments: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        let params = params_of(pipeline)?;
        if !attachments.iter().map(Piece::name).eq(pipeline.program.attachments.iter().copied()) {
            return Err(io::Error::other("these are not the modules that the job pins").into());
        }
        Ok(Arc::new(Modules {
            compiler: self.0.clone(),
            params,
            pipeline: pipeline.clone(),
            modules: attachments.to_vec(),
        }))
    }

    fn vet(&self, pipeline: &Pipeline, at_hand: &[Piece]) -> Result<(), Fault> {
        let kernels = params_of(pipeline)?.kernels;
        for module in at_hand {
            let wasm = admit::read(module)?;
            let exports = admit::admit(&wasm).map_err(rejected)?.exports;
            let is_its_own = |kernel: &&Kernel| pipeline.program.attachments[kernel.module] == module.name();
            kernels
                .iter()
                .filter(is_its_own)
                .try_for_each(|kernel| exports.check(kernel))
                .map_err(rejected)?;
        }
        Ok(())
    }
}

struct Modules {
    compiler: Arc<Compiler>,
    params: Params,
    pipeline: Pipeline,
    modules: Vec<Piece>,
}

fn params_of(pipeline: &Pipeline) -> Result<Params, Fault> {
    let program = &pipeline.program;
    if (program.name.as_str(), program.version) != (NAME, VERSION) {
        let cause = format!("this build lacks {} version {}; upgrade it", program.name, program.version);
        return Err(io::Error::other(cause).into());
    }
    parse_params(pipeline).map_err(|cause| Fault::Rejected(format!("the parameters are unfit: {cause}")))
}

fn parse_params(pipeline: &Pipeline) -> Result<Params, String> {
    let params: Params = serde_json::from_str(&pipeline.program.params).map_err(|error| error.to_string())?;
    params.input.check()?;
    params.kernels.iter().try_for_each(Kernel::check)?;
    let has_module = |kernel: &Kernel| kernel.module < pipeline.program.attachments.len();
    if params.kernels.len() != pipeline.stages.len() || !params.kernels.iter().all(has_module) {
        return Err("each stage needs one module".into());
    }
    Ok(params)
}

impl Program for Modules {
    /// The pipeline's own part size is used, so that the grid and the reference cut alike.
    fn cut(
        &self,
        files: &[InputFile],
        _part_bytes: usize,
        emit: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<Vec<InputSummary>, CutError> {
        cut::cut(self.params.input, files, emit)
    }

    fn run(&self, task: TaskId, inputs: &[Piece], output: &mut dyn Sink, room: &Room) -> Result<(), Fault> {
        let kernel = &self.params.kernels[usize::from(task.stage)];
        let module = self.compiler.compile(&self.modules[kernel.module])?;
        module.exports.check(kernel).map_err(rejected)?;
        Guest { module: &module, kernel, pipeline: &self.pipeline, task }.run(inputs, output, room)
    }
}
