//! Floating-point instructions, carried out by integer code.
//!
//! Processors differ in their NaNs, and a library that a PC's owner has installed can change the rounding of a whole
//! process. So no result is left to the floating-point unit. Before a module is compiled, each float becomes the integer
//! that has its bits, and each instruction that computes becomes a call to a function that is copied into the module. The
//! compiler then has floats switched off, and would refuse a module in which one was left.
//!
//! The functions are in `floats/`, and are Berkeley SoftFloat compiled to WebAssembly. They give the results of IEEE 754,
//! and every NaN that they compute is the canonical one. They use fuel as any other code does: about 50 units an operation.

use std::{collections::BTreeMap, convert::Infallible, sync::LazyLock};

use wasm_encoder::{
    CodeSection, FunctionSection, Instruction, TypeSection,
    reencode::{self, Reencode},
};
use wasmparser::{FuncType, FunctionBody, Operator, Parser, Payload, ValType};

static LIBRARY: LazyLock<Library> =
    LazyLock::new(|| Library::parse(include_bytes!("../floats/floats.wasm")).expect("the library is valid"));

/// The module `floats.wasm`, which has nothing but functions.
#[derive(Default)]
struct Library {
    types: Vec<FuncType>,
    /// The type of each function.
    signatures: Vec<u32>,
    bodies: Vec<FunctionBody<'static>>,
    /// The function for each instruction, by the instruction's name.
    exports: BTreeMap<&'static str, u32>,
}

impl Library {
    fn parse(wasm: &'static [u8]) -> wasmparser::Result<Self> {
        let mut library = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::TypeSection(types) => {
                    library.types = types.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                }
                Payload::FunctionSection(types) => {
                    library.signatures = types.into_iter().collect::<Result<_, _>>()?;
                }
                Payload::ExportSection(exports) => {
                    let named = exports.into_iter().map(|export| export.map(|it| (it.name, it.index)));
                    library.exports = named.collect::<Result<_, _>>()?;
                }
                Payload::CodeSectionEntry(body) => library.bodies.push(body),
                _ => {}
            }
        }
        Ok(library)
    }
}

/// The functions of the library that one module needs. They come after its own, and their types after its types.
pub struct FloatFunctions {
    first_type: u32,
    /// For each, its index in the library and its index in the module.
    places: BTreeMap<u32, u32>,
}

impl FloatFunctions {
    /// Finds what `wasm` needs, which has so many functions and types.
    pub fn for_module(wasm: &[u8], functions: u32, types: u32) -> wasmparser::Result<Self> {
        let mut places = BTreeMap::new();
        for payload in Parser::new(0).parse_all(wasm) {
            let Payload::CodeSectionEntry(body) = payload? else { continue };
            for operator in body.get_operators_reader()? {
                if let Some(function) = function_for(&operator?) {
                    add_with_callees(function, &mut places)?;
                }
            }
        }
        places.values_mut().zip(functions..).for_each(|(place, index)| *place = index);
        Ok(Self { first_type: types, places })
    }

    /// The integer instruction that does what `operator` does, or `None` if that touches no float.
    pub fn replace<'a>(&self, operator: &Operator<'a>) -> Option<Instruction<'a>> {
        if let Some(function) = function_for(operator) {
            return Some(Instruction::Call(self.places[&function]));
        }
        let address = |memarg| reencode::RoundtripReencoder.mem_arg(memarg).expect("it is only copied");
        Some(match *operator {
            Operator::F32Const { value } => Instruction::I32Const(value.bits() as i32),
            Operator::F64Const { value } => Instruction::I64Const(value.bits() as i64),
            Operator::F32Load { memarg } => Instruction::I32Load(address(memarg)),
            Operator::F64Load { memarg } => Instruction::I64Load(address(memarg)),
            Operator::F32Store { memarg } => Instruction::I32Store(address(memarg)),
            Operator::F64Store { memarg } => Instruction::I64Store(address(memarg)),
            Operator::F32x4Splat => Instruction::I32x4Splat,
            Operator::F64x2Splat => Instruction::I64x2Splat,
            Operator::F32x4ExtractLane { lane } => Instruction::I32x4ExtractLane(lane),
            Operator::F64x2ExtractLane { lane } => Instruction::I64x2ExtractLane(lane),
            Operator::F32x4ReplaceLane { lane } => Instruction::I32x4ReplaceLane(lane),
            Operator::F64x2ReplaceLane { lane } => Instruction::I64x2ReplaceLane(lane),
            Operator::F32ReinterpretI32
            | Operator::F64ReinterpretI64
            | Operator::I32ReinterpretF32
            | Operator::I64ReinterpretF64 => Instruction::Nop,
            _ => return None,
        })
    }

    pub fn add_types(&mut self, types: &mut TypeSection) -> Result<(), reencode::Error> {
        for function in LIBRARY.types.iter().take(if self.places.is_empty() { 0 } else { usize::MAX }) {
            types.ty().func_type(&self.func_type(function.clone())?);
        }
        Ok(())
    }

    pub fn add_signatures(&self, functions: &mut FunctionSection) {
        for &function in self.places.keys() {
            functions.function(self.first_type + LIBRARY.signatures[function as usize]);
        }
    }

    pub fn add_bodies(&mut self, code: &mut CodeSection) -> Result<(), reencode::Error> {
        let bodies: Vec<_> = self.places.keys().map(|&function| &LIBRARY.bodies[function as usize]).collect();
        bodies.into_iter().try_for_each(|body| self.parse_function_body(code, body.clone()))
    }
}

/// Copies the library's code, with the indices that its functions and types have in the module.
impl Reencode for FloatFunctions {
    type Error = Infallible;

    fn function_index(&mut self, function: u32) -> Result<u32, reencode::Error> {
        Ok(self.places[&function])
    }

    fn type_index(&mut self, index: u32) -> Result<u32, reencode::Error> {
        Ok(self.first_type + index)
    }
}

fn add_with_callees(function: u32, places: &mut BTreeMap<u32, u32>) -> wasmparser::Result<()> {
    if places.insert(function, 0).is_none() {
        for operator in LIBRARY.bodies[function as usize].get_operators_reader()? {
            if let Operator::Call { function_index } = operator? {
                add_with_callees(function_index, places)?;
            }
        }
    }
    Ok(())
}

/// The integer type that holds the bits of a value.
pub fn integer_type(of: ValType) -> ValType {
    match of {
        ValType::F32 => ValType::I32,
        ValType::F64 => ValType::I64,
        other => other,
    }
}

/// Whether the instruction becomes a call.
pub fn computes(operator: &Operator) -> bool {
    function_for(operator).is_some()
}

fn function_for(operator: &Operator) -> Option<u32> {
    macro_rules! name_of {
        ($(@$proposal:ident $name:ident $({ $($field:tt)* })? => $visit:ident ($($arity:tt)*))*) => {
            match operator {
                $(Operator::$name { .. } => stringify!($name),)*
                _ => unreachable!("the macro lists every operator"),
            }
        };
    }
    LIBRARY.exports.get(wasmparser::for_each_operator!(name_of)).copied()
}

#[cfg(test)]
mod spec_tests;
