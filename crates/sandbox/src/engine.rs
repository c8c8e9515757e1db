//! Compiling modules, once each.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, PoisonError},
};

use assay_commit::{Hash, Piece};
use assay_kernel::Fault;
use wasmtime::{Config, Engine, InstancePre, Module, WasmFeatures};

use crate::{
    abi::{self, Host},
    admit::{self, Exports},
    depth,
    fault::{local, rejected},
};

/// Every stage of the longest pipeline.
const CACHED_MODULES_MAX: usize = assay_dataflow::STAGES_MAX;

pub struct Compiled {
    pub code: InstancePre<Host>,
    pub exports: Exports,
}

/// It costs nothing until a module is asked for, so jobs that bring none never pay for wasmtime.
#[derive(Default)]
pub struct Compiler(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    engine: Option<Engine>,
    /// The most recently used is last.
    modules: VecDeque<(Hash, Arc<Compiled>)>,
}

impl Compiler {
    /// The lock is held throughout, so that tasks which start together share one compilation and its memory.
    pub fn compile(&self, module: &Piece) -> Result<Arc<Compiled>, Fault> {
        let mut cache = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let hash = module.name().hash;
        let known = cache.modules.iter().position(|(known, _)| *known == hash);
        let compiled = match known.and_then(|at| cache.modules.remove(at)) {
            Some((_, compiled)) => compiled,
            None => Arc::new(compile(&cache.engine()?, module)?),
        };
        if cache.modules.len() == CACHED_MODULES_MAX {
            cache.modules.pop_front();
        }
        cache.modules.push_back((hash, compiled.clone()));
        Ok(compiled)
    }
}

impl Cache {
    fn engine(&mut self) -> Result<Engine, Fault> {
        if let Some(engine) = &self.engine {
            return Ok(engine.clone());
        }
        let mut config = Config::new();
        config
            .wasm_features(WasmFeatures::all(), false)
            .wasm_features(admit::FEATURES, true)
            .consume_fuel(true)
            .epoch_interruption(true)
            .max_wasm_stack(depth::NATIVE_STACK_BYTES)
            .async_stack_size(depth::NATIVE_STACK_BYTES)
            .wasm_backtrace_max_frames(None);
        Ok(self.engine.insert(Engine::new(&config).map_err(local)?).clone())
    }
}

fn compile(engine: &Engine, module: &Piece) -> Result<Compiled, Fault> {
    let wasm = admit::read(module)?;
    let admitted = admit::admit(&wasm).map_err(rejected)?;
    // An admitted module is valid, so a failure from here on is this machine's: another might succeed.
    let module = Module::from_binary(engine, &depth::limit(admitted.wasm, admitted.globals).map_err(local)?)
        .map_err(local)?;
    let code = abi::linker(engine).and_then(|linker| linker.instantiate_pre(&module)).map_err(local)?;
    Ok(Compiled { code, exports: admitted.exports })
}
