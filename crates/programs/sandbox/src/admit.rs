//! Admission: deciding which modules may run.
//!
//! The decision depends only on the module's bytes and the job's version. The client checks first, so that it can refuse a job with a good
//! message. Runners check again, since anyone with a token can bypass the client.
//!
//! An admitted module still goes through `rewrite` before it is compiled.

use std::collections::BTreeSet;

use assay_commitment::Piece;
use assay_program::Fault;
use wasmparser::{
    BinaryReaderError, ElementItems, ElementSectionReader, FuncValidator, FunctionBody, Operator, Parser,
    Payload, ValType, ValidPayload, Validator, ValidatorResources, WasmFeatures,
    types::{EntityType, TypesRef},
};

use crate::{
    abi,
    compiling_cost::{MODULE_BYTES_MAX, size_in_mib},
    fault::rejected,
    floats,
    params::{EntryPoint, START},
    rewrite::{self, Counts},
    wasi,
};

/// The WebAssembly features that a module may use: what today's C and Rust compilers emit, which is the standard set
/// called Lime1, with bulk memory and SIMD. Without reference types no table can grow. Without tail calls or exceptions
/// every call returns to its caller, which the stack counter relies on. Arithmetic in constants is left out because no
/// function's limits would bound it, and only shared libraries have any.
pub const FEATURES: WasmFeatures = WasmFeatures::LIME1
    .union(WasmFeatures::BULK_MEMORY)
    .union(WasmFeatures::SIMD)
    .difference(WasmFeatures::GC_TYPES.union(WasmFeatures::EXTENDED_CONST));

/// Which version's rules a module is held to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rules {
    /// No function or block yields several values, and no block takes any, which C and Rust compilers never ask for. Two
    /// bytes of code could then make 64 values, and both the compiler's cost and a frame's weight count on at most one a byte.
    Current,
    /// For acknowledged jobs of [`LENIENT_VERSION`](crate::params::LENIENT_VERSION): multi-value is admitted, and only
    /// declared locals count as live values.
    Lenient,
}

// Compiling burns no fuel, so these bound what it can cost a volunteer. Some limits grow with the module, and its stage
// then declares the cost: see `cost_to_compile`.
/// Even an empty function takes 6 kB of memory to compile.
const FUNCTIONS_PER_MIB: u32 = 8192;
/// The compiler's work on a function grows as its basic blocks times the values that are live across them. This bounds the
/// sum over a module, and so its time. Real programs have up to two thirds as much.
const COMPLEXITY_PER_MIB: u64 = 1 << 26;
/// This bounds one function, and so the compiler's memory. The least limit is that of 2 MiB, which allows 4,000 blocks.
const FUNCTION_COMPLEXITY_PER_MIB: u64 = 1 << 23;
/// An operation on floats becomes a call, which is compiled in 14 microseconds.
const FLOAT_COMPLEXITY: u64 = 128;
/// A byte of a function can take the compiler 3 kB. The least limit is that of 4 MiB.
const FUNCTION_BYTES_PER_MIB: usize = 16 << 10;
/// One short instruction can push a whole signature's worth of values.
const SIGNATURE_VALUES_MAX: usize = 64;
const TABLE_ELEMENTS_MAX: u64 = 1 << 16;
// Globals and segments are compiled too, all into one function that sets the module up. A linker emits a few.
const GLOBALS_MAX: u32 = 1024;
const SEGMENTS_MAX: u32 = 512;

/// A module that is safe to compile, and once rewritten gives the same outcome everywhere.
pub struct Admitted<'a> {
    pub wasm: &'a [u8],
    pub counts: Counts,
    pub exports: Exports,
}

/// The functions of a module that a stage could call, and the memory that it starts with.
#[derive(Clone)]
pub struct Exports {
    /// Every export that has a kernel's signature. A seal's functions have it too.
    kernels: BTreeSet<String>,
    is_command: bool,
    /// Whether it expects a host to call `_initialize` first, which this one never does.
    pub is_reactor: bool,
    initial_memory_bytes: u64,
}

/// Reads a module, unless it is too large to be admitted.
pub fn read(module: &Piece) -> Result<Vec<u8>, Fault> {
    check_size(module.name().bytes).map_err(rejected)?;
    Ok(module.to_bytes()?.into())
}

/// Checks a module against every rule. The error is a phrase whose subject is the module.
pub fn admit(wasm: &[u8], rules: Rules) -> Result<Admitted<'_>, String> {
    check_size(wasm.len() as u64)?;
    if !Parser::is_core_wasm(wasm) {
        return Err("is not a WebAssembly module; build it with `clang --target=wasm32`".into());
    }
    let types = validator(rules).validate_all(wasm).map_err(describe)?;
    let types = types.as_ref();
    check_imports(types, rules)?;
    let mib = size_in_mib(wasm.len() as u64);
    check_shape(types, mib * FUNCTIONS_PER_MIB)?;
    check_code(wasm, mib, rules)?;
    Ok(Admitted { wasm, counts: Counts::of(types), exports: Exports::of(types)? })
}

fn validator(rules: Rules) -> Validator {
    Validator::new_with_features(match rules {
        Rules::Current => FEATURES - WasmFeatures::MULTI_VALUE,
        Rules::Lenient => FEATURES,
    })
}

fn check_size(bytes: u64) -> Result<(), String> {
    if bytes > MODULE_BYTES_MAX {
        return Err(format!("is over the limit of {} MiB; link it with --strip-all", MODULE_BYTES_MAX >> 20));
    }
    Ok(())
}

fn describe(error: BinaryReaderError) -> String {
    format!("at byte {:#x}: {}", error.offset(), error.message())
}

fn has_signature(types: TypesRef, entity: EntityType, params: &[ValType], results: &[ValType]) -> bool {
    let EntityType::Func(id) = entity else { return false };
    let function = types[id].unwrap_func();
    (function.params(), function.results()) == (params, results)
}

fn check_imports(types: TypesRef, rules: Rules) -> Result<(), String> {
    let mut from_wasi = BTreeSet::new();
    for (module, name, entity) in types.core_imports().into_iter().flatten() {
        if let (wasi::MODULE, EntityType::Func(id)) = (module, entity) {
            let function = types[id].unwrap_func();
            // Each is defined with the type that it asks for, and one name can have only one type.
            if from_wasi.insert(name) && wasi::has_type(name, function.params(), function.results()) {
                continue;
            }
            return Err(format!("imports {module}.{name} twice, or with the wrong type"));
        }
        let mut offered = abi::IMPORTS.iter().chain((rules == Rules::Current).then_some(&abi::STACK_MARK));
        let Some(import) = offered.find(|import| (module, name) == (abi::MODULE, import.name)) else {
            let names = abi::IMPORTS.map(|import| import.name).join(", ");
            return Err(format!(
                "imports {module}.{name}, but the sandbox offers only WASI and assay.{{{names}}}"
            ));
        };
        if !has_signature(types, entity, import.params, import.results) {
            return Err(format!("imports {module}.{name} with the wrong type; declare it as assay.h does"));
        }
    }
    Ok(())
}

fn check_shape(types: TypesRef, functions_max: u32) -> Result<(), String> {
    if types.function_count().max(types.core_type_count_in_module()) > functions_max {
        return Err(format!("has over {functions_max} functions or types"));
    }
    if types.global_count() > GLOBALS_MAX {
        return Err(format!("has over {GLOBALS_MAX} globals"));
    }
    if (0..types.table_count()).any(|table| types.table_at(table).initial > TABLE_ELEMENTS_MAX) {
        return Err(format!("has a table of over {TABLE_ELEMENTS_MAX} functions"));
    }
    for index in 0..types.core_type_count_in_module() {
        let function = types[types.core_type_at_in_module(index)].unwrap_func();
        if function.params().len() + function.results().len() > SIGNATURE_VALUES_MAX {
            return Err(format!("type {index} has over {SIGNATURE_VALUES_MAX} parameters and results"));
        }
    }
    Ok(())
}

fn check_code(wasm: &[u8], mib: u32, rules: Rules) -> Result<(), String> {
    let (mut complexity, mut validator) = (0, validator(rules));
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload.map_err(describe)?;
        let valid = validator.payload(&payload).map_err(describe)?;
        match payload {
            // It would run during instantiation, whose cost in fuel may depend on the operating system.
            Payload::StartSection { .. } => {
                return Err("has a start function; call it from the kernel".into());
            }
            Payload::DataSection(segments) => check_segments(segments.count())?,
            Payload::ElementSection(segments) => {
                check_elements(segments, TABLE_ELEMENTS_MAX.min((mib * FUNCTIONS_PER_MIB).into()) as u32)?
            }
            Payload::CodeSectionEntry(body) => {
                let ValidPayload::Func(function, _) = valid else { unreachable!("a body is a function's") };
                let function = function.into_validator(Default::default());
                let own = complexity_of(&body, function, rules).map_err(describe)?;
                complexity += own;
                if body.range().len() > FUNCTION_BYTES_PER_MIB * mib.max(4) as usize
                    || own > FUNCTION_COMPLEXITY_PER_MIB * u64::from(mib.max(2))
                    || complexity > COMPLEXITY_PER_MIB * u64::from(mib)
                {
                    let at = body.range().start;
                    return Err(format!("at byte {at:#x}: too complex to compile safely; inline less"));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn check_segments(count: u32) -> Result<(), String> {
    if count > SEGMENTS_MAX { Err(format!("has over {SEGMENTS_MAX} segments of one kind")) } else { Ok(()) }
}

fn check_elements(segments: ElementSectionReader, most: u32) -> Result<(), String> {
    check_segments(segments.count())?;
    let length = |items| match items {
        ElementItems::Functions(functions) => functions.count(),
        ElementItems::Expressions(_, expressions) => expressions.count(),
    };
    let lengths = segments.into_iter().map(|segment| Ok(length(segment?.items)));
    if lengths.sum::<wasmparser::Result<u32>>().map_err(describe)? > most {
        return Err(format!("lists over {most} elements for its table"));
    }
    Ok(())
}

fn complexity_of(
    body: &FunctionBody,
    mut function: FuncValidator<ValidatorResources>,
    rules: Rules,
) -> wasmparser::Result<u64> {
    function.read_locals(&mut body.get_binary_reader())?;
    // Values on the operand stack are live across a block or a call just as locals are.
    let (mut blocks, mut float_operations, mut live_operands) = (1, 0, 0);
    for operator in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = operator?;
        function.op(offset, &operator)?;
        let is_float = u64::from(floats::computes(&operator));
        let ended = match operator {
            Operator::BrTable { targets } => 1 + u64::from(targets.len()),
            // Each of these ends a basic block, if only to check the fuel or the depth.
            Operator::End | Operator::Else | Operator::Loop { .. } | Operator::BrIf { .. } => 1,
            Operator::Call { .. } | Operator::CallIndirect { .. } => 1,
            Operator::MemoryCopy { .. } | Operator::MemoryFill { .. } | Operator::MemoryInit { .. } => 1,
            Operator::MemoryGrow { .. } | Operator::TableCopy { .. } | Operator::TableInit { .. } => 1,
            _ => 0,
        };
        (blocks, float_operations) = (blocks + ended, float_operations + is_float);
        live_operands += (8 * ended + is_float) * u64::from(function.operand_stack_height());
    }
    let (locals, live_operands) = match rules {
        Rules::Current => (u64::from(function.len_locals()), live_operands),
        Rules::Lenient => (u64::from(rewrite::locals(body)?), 0),
    };
    Ok(blocks * (blocks + 8 * locals) + float_operations * (FLOAT_COMPLEXITY + locals) + live_operands)
}

impl Exports {
    fn of(types: TypesRef) -> Result<Self, String> {
        let mut kernels = BTreeSet::new();
        let (mut pages, mut is_command, mut is_reactor) = (None, false, false);
        for (name, entity) in types.core_exports().into_iter().flatten() {
            match entity {
                _ if name == rewrite::STACK_COUNTER_EXPORT => {
                    return Err(format!("exports the reserved name {name}"));
                }
                EntityType::Memory(memory) if name == abi::MEMORY => pages = Some(memory.initial),
                _ if name == "_initialize" => is_reactor = true,
                _ if name == START => is_command = has_signature(types, entity, &[], &[]),
                _ if has_signature(types, entity, &[ValType::I32; abi::KERNEL_PARAMS], &[]) => {
                    kernels.insert(name.into());
                }
                _ => {}
            }
        }
        let pages = pages.ok_or("does not export its memory as \"memory\"")?;
        Ok(Self { kernels, is_command, is_reactor, initial_memory_bytes: pages << 16 })
    }

    pub fn check(&self, entry: &EntryPoint) -> Result<(), String> {
        if entry.function == START {
            if !self.is_command {
                return Err(
                    "is not a WASI command, since it exports no _start(); build it with sdk/wasi/cc".into()
                );
            }
        } else if !self.kernels.contains(&entry.function) {
            let advice = if self.is_command { "; it is a WASI command, so name it in `command`" } else { "" };
            return Err(format!(
                "exports no function {}(task, tasks, inputs, consumers){advice}",
                entry.function
            ));
        }
        if self.initial_memory_bytes > entry.memory_bytes {
            let (mib, limit) = (self.initial_memory_bytes.div_ceil(1 << 20), entry.memory_bytes >> 20);
            return Err(format!(
                "starts with {mib} MiB of memory, but {} may use {limit}; see memory_mib",
                entry.function
            ));
        }
        Ok(())
    }
}
