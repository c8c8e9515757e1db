//! Compiling modules, once each.
//!
//! A module can take some 30 s for each MiB. Only its own tasks wait for the result. Compiling cannot be
//! paused, so on a notary those tasks give up their cores meanwhile, and the operating system shares out the time. It can be
//! [stopped](stop).

mod heap;
mod stop;

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, TryLockError},
    thread,
    time::Duration,
};

use assay_commitment::{Piece, PieceRef};
use assay_program::{Fault, Preemptor, TooLargeToCompile};
use wasmtime::{Config, Engine, InstancePre, Linker, Module, WasmFeatures};

pub use self::heap::CountingAllocator;
use self::stop::Checkpoints;
use crate::{
    abi::{self, HostState},
    admit::{self, Exports, Rules},
    compiling_cost::{MODULE_BYTES_MAX, cost_to_compile},
    fault::{local, rejected},
    rewrite, wasi,
};

/// Stack for the host's own frames, below and above the module's.
const HOST_STACK_BYTES: usize = 2 << 20;
/// Every kernel and seal of the longest pipeline.
const CACHED_MODULES_MAX: usize = 2 * assay_dataflow::STAGES_MAX;
/// The largest kernel and its seal. Compiled, they take a few times as much.
const CACHED_BYTES_MAX: u64 = 2 * MODULE_BYTES_MAX;
/// What any compilation may take, besides the cost that its stage declares. It is as much as a seal may have.
const COMPILING_BYTES_ALLOWED: u64 = 256 << 20;
/// How often a task that waits for another's compilation looks whether that has ended, or it is to stop.
const WAITING_CHECK_PERIOD: Duration = Duration::from_millis(5);

/// A module that is ready to be instantiated.
pub struct CompiledModule {
    pub code: InstancePre<HostState>,
    pub exports: Exports,
}

/// Compiles modules and caches them. It starts wasmtime only when a module is first asked for, so other jobs never pay
/// for that.
#[derive(Default)]
pub struct Compiler(Mutex<ModuleCache>);

#[derive(Default)]
struct ModuleCache {
    engine: Option<Engine>,
    /// The most recently used is last.
    modules: VecDeque<((PieceRef, Rules), Arc<CacheSlot>)>,
}

/// One module's place in the cache.
#[derive(Default)]
struct CacheSlot {
    /// Held while the module compiles, so that tasks which start together share one compilation.
    compiling: Mutex<()>,
    compiled: OnceLock<Result<Arc<CompiledModule>, TooLargeToCompile>>,
}

impl Compiler {
    /// The module, if it is ready. This never waits for a compilation.
    pub fn cached(&self, module: &Piece, rules: Rules) -> Option<Arc<CompiledModule>> {
        lock(&self.0).slot((module.name(), rules)).compiled.get()?.clone().ok()
    }

    /// If `preemptor` stops it, that is a local fault, and the next caller begins again.
    pub fn compile(
        &self,
        module: &Piece,
        rules: Rules,
        preemptor: Option<&Arc<dyn Preemptor>>,
    ) -> Result<Arc<CompiledModule>, Fault> {
        self.once((module.name(), rules), preemptor, |engine| {
            let bytes_max = COMPILING_BYTES_ALLOWED + cost_to_compile(module.name().bytes).memory_bytes;
            Checkpoints::new(preemptor.cloned(), bytes_max).run(|| compile(engine, module, rules))
        })
    }

    fn once(
        &self,
        name: (PieceRef, Rules),
        preemptor: Option<&Arc<dyn Preemptor>>,
        compile: impl FnOnce(&Engine) -> Result<CompiledModule, Fault>,
    ) -> Result<Arc<CompiledModule>, Fault> {
        let engine = lock(&self.0).engine()?;
        let slot = lock(&self.0).slot(name);
        // The compilation may be another job's, which goes on when this one is stopped.
        let _compiling = loop {
            preemptor.map_or(Ok(()), |preemptor| preemptor.check_compiling())?;
            match slot.compiling.try_lock() {
                Ok(compiling) => break compiling,
                Err(TryLockError::Poisoned(compiling)) => break compiling.into_inner(),
                Err(TryLockError::WouldBlock) => thread::sleep(WAITING_CHECK_PERIOD),
            }
        };
        if let Some(compiled) = slot.compiled.get() {
            return Ok(compiled.clone()?);
        }
        let compiled = match compile(&engine) {
            Err(Fault::Local(error)) => Err(TooLargeToCompile::within(&error).ok_or(error)?),
            compiled => Ok(Arc::new(compiled?)),
        };
        Ok(slot.compiled.get_or_init(|| compiled).clone()?)
    }
}

/// A compiler that panics leaves nothing half done.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl ModuleCache {
    fn slot(&mut self, name: (PieceRef, Rules)) -> Arc<CacheSlot> {
        let known = self.modules.iter().position(|(known, _)| *known == name);
        let slot = known.and_then(|at| self.modules.remove(at)).map(|(_, slot)| slot).unwrap_or_default();
        self.modules.push_back((name, Arc::clone(&slot)));
        while self.modules.len() > CACHED_MODULES_MAX
            || self.modules.iter().map(|((name, _), _)| name.bytes).sum::<u64>() > CACHED_BYTES_MAX
        {
            self.modules.pop_front();
        }
        slot
    }

    fn engine(&mut self) -> Result<Engine, Fault> {
        if let Some(engine) = &self.engine {
            return Ok(engine.clone());
        }
        Ok(self.engine.insert(engine()?).clone())
    }
}

pub fn engine() -> Result<Engine, Fault> {
    let mut config = Config::new();
    config
        .wasm_features(WasmFeatures::all(), false)
        .wasm_features(admit::FEATURES - WasmFeatures::FLOATS, true)
        .consume_fuel(true)
        // Otherwise two bytes of data, 16 MiB apart, are cached as 16 MiB, twice over.
        .memory_guaranteed_dense_image_size(0)
        .max_wasm_stack(rewrite::NATIVE_STACK_BYTES)
        .async_stack_size(rewrite::NATIVE_STACK_BYTES + HOST_STACK_BYTES)
        .wasm_backtrace_max_frames(None);
    crate::address_space::fit(&mut config);
    Engine::new(&config).map_err(local)
}

fn compile(engine: &Engine, module: &Piece, rules: Rules) -> Result<CompiledModule, Fault> {
    let wasm = admit::read(module)?;
    let admitted = admit::admit(&wasm, rules).map_err(rejected)?;
    // An admitted module is valid, so a failure from here on is this machine's: another might succeed.
    let module =
        Module::from_binary(engine, &rewrite::rewrite(admitted.wasm, admitted.counts).map_err(local)?)
            .map_err(local)?;
    let code = linker(engine, &module).and_then(|linker| linker.instantiate_pre(&module)).map_err(local)?;
    Ok(CompiledModule { code, exports: admitted.exports })
}

/// Defines all that `module` can import.
fn linker(engine: &Engine, module: &Module) -> wasmtime::Result<Linker<HostState>> {
    let mut linker = abi::linker(engine)?;
    wasi::link(&mut linker, module)?;
    Ok(linker)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn sparse_data_takes_no_more_room_in_the_cache_than_in_the_module() {
        let text = r#"(module (memory (export "memory") 256) (data (i32.const 0) "a") (data (i32.const 16700000) "b"))"#;
        let compiled = Compiler::default()
            .compile(&Piece::from_bytes(wat::parse_str(text).unwrap()), Rules::Current, None)
            .unwrap();
        let image = compiled.code.module().image_range();
        assert!(image.end.addr() - image.start.addr() < 1 << 20);
    }

    #[test]
    fn a_module_that_is_slow_to_compile_holds_up_no_other_and_is_compiled_once() {
        let (compiler, module) =
            (&Compiler::default(), &Piece::from_bytes(&include_bytes!("self_test/mix.wasm")[..]));
        let (slow, (other_is_done, done)) =
            ((Piece::from_bytes(Vec::new()).name(), Rules::Current), mpsc::channel());
        thread::scope(|scope| {
            let outlasting_another = |engine: &Engine| {
                scope.spawn(move || {
                    other_is_done.send(compiler.compile(module, Rules::Current, None).is_ok())
                });
                assert_eq!(done.recv_timeout(Duration::from_secs(60)), Ok(true), "the other has to wait");
                compile(engine, module, Rules::Current)
            };
            compiler.once(slow, None, outlasting_another).unwrap();
        });
        compiler.once(slow, None, |_| panic!("it is compiled again")).unwrap();
    }
}
