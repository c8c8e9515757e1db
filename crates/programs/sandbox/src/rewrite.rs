//! Two changes to a module before it is compiled, each of which hides a difference between processors.
//!
//! **A stack limit.** How deep a module can recurse natively depends on the processor and the register allocator. Left alone, a
//! module that recurses just deep enough would finish on one honest PC and trap on another. So before it is
//! compiled it is rewritten to keep count: around each call it takes its frame's weight from a counter and puts
//! it back, and it traps when the counter runs out. The native stack is made far larger than the counter allows.
//!
//! **No floats.** They become integers, as [`floats`] describes. Its functions never recurse, so calls to them are not counted.

use std::{collections::BTreeSet, convert::Infallible};

use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, ExportKind, ExportSection, FunctionSection, GlobalSection, GlobalType,
    ImportSection, Instruction, Module, SectionId, TypeSection, ValType,
    reencode::{self, Reencode},
};
use wasmparser::{
    CodeSectionReader, CustomSectionReader, ExportSectionReader, FunctionBody, FunctionSectionReader,
    GlobalSectionReader, ImportSectionReader, Operator, Parser, TypeSectionReader, types::TypesRef,
};

use crate::{
    abi,
    floats::{self, FloatFunctions},
};

/// The name under which the stack counter is exported. It is negative after a trap only if it caused the trap.
pub const STACK_COUNTER_EXPORT: &str = "assay.stack";
/// A frame weighs 64, plus its locals, plus its bytes of code: about 10,000 calls of a small function.
const WEIGHT_MAX: i32 = 1 << 20;
const FRAME_WEIGHT: u32 = 64;
/// A local or a byte of code makes at most about one 16-byte value, and this allows four. Should the native
/// stack overflow even so, that is a local fault. It is address space: only what is used becomes memory.
pub const NATIVE_STACK_BYTES: usize = 64 * WEIGHT_MAX as usize;

type Rewritten = Result<(), reencode::Error>;

/// Rewrites an admitted module.
pub fn rewrite(wasm: &[u8], counts: Counts) -> Result<Vec<u8>, reencode::Error> {
    let floats = FloatFunctions::for_module(wasm, counts.functions, counts.types)?;
    let mut module = Module::new();
    let mut rewriter = Rewriter { floats, counter: counts.globals, declared: false, marks: BTreeSet::new() };
    rewriter.parse_core_module(&mut module, Parser::new(0), wasm)?;
    Ok(module.finish())
}

pub fn locals(body: &FunctionBody) -> wasmparser::Result<u32> {
    body.get_locals_reader()?.into_iter().map(|group| Ok(group?.0)).sum()
}

struct Rewriter {
    floats: FloatFunctions,
    /// It comes after the module's own globals, so no valid instruction of the module can name it.
    counter: u32,
    declared: bool,
    /// The functions that are imports of [`abi::STACK_MARK`].
    marks: BTreeSet<u32>,
}

impl Rewriter {
    fn declare(&mut self, globals: &mut GlobalSection) {
        let counter = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
        globals.global(counter, &ConstExpr::i32_const(WEIGHT_MAX));
        self.declared = true;
    }
}

impl Reencode for Rewriter {
    type Error = Infallible;

    fn val_type(&mut self, of: wasmparser::ValType) -> Result<ValType, reencode::Error> {
        reencode::utils::val_type(self, floats::integer_type(of))
    }

    fn instruction<'a>(&mut self, operator: Operator<'a>) -> Result<Instruction<'a>, reencode::Error> {
        self.floats.replace(&operator).map_or_else(|| reencode::utils::instruction(self, operator), Ok)
    }

    fn parse_type_section(&mut self, types: &mut TypeSection, section: TypeSectionReader) -> Rewritten {
        reencode::utils::parse_type_section(self, types, section)?;
        self.floats.add_types(types)
    }

    /// An admitted module imports only functions.
    fn parse_import_section(
        &mut self,
        imports: &mut ImportSection,
        section: ImportSectionReader,
    ) -> Rewritten {
        for (function, import) in (0..).zip(section.clone().into_imports()) {
            let import = import?;
            if (import.module, import.name) == (abi::MODULE, abi::STACK_MARK.name) {
                self.marks.insert(function);
            }
        }
        reencode::utils::parse_import_section(self, imports, section)
    }

    fn parse_function_section(
        &mut self,
        functions: &mut FunctionSection,
        section: FunctionSectionReader,
    ) -> Rewritten {
        reencode::utils::parse_function_section(self, functions, section)?;
        self.floats.add_signatures(functions);
        Ok(())
    }

    fn parse_code_section(&mut self, code: &mut CodeSection, section: CodeSectionReader) -> Rewritten {
        reencode::utils::parse_code_section(self, code, section)?;
        self.floats.add_bodies(code)
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody) -> Rewritten {
        let weight = (FRAME_WEIGHT + locals(&body)? + body.range().len() as u32) as i32;
        let counter = self.counter;
        let mut function = self.new_function_with_parsed_locals(&body)?;
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            if matches!(operator, Operator::Call { function_index } if self.marks.contains(&function_index)) {
                function.instructions().global_get(counter);
                continue;
            }
            let calls = matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. });
            if calls {
                let mut code = function.instructions();
                code.global_get(counter).i32_const(weight).i32_sub().global_set(counter);
                code.global_get(counter).i32_const(0).i32_lt_s().if_(BlockType::Empty).unreachable().end();
            }
            function.instruction(&self.instruction(operator)?);
            if calls {
                function.instructions().global_get(counter).i32_const(weight).i32_add().global_set(counter);
            }
        }
        code.function(&function);
        Ok(())
    }

    fn parse_global_section(
        &mut self,
        globals: &mut GlobalSection,
        section: GlobalSectionReader,
    ) -> Rewritten {
        reencode::utils::parse_global_section(self, globals, section)?;
        self.declare(globals);
        Ok(())
    }

    /// Gives a module that has no globals a section for ours. Every admitted module has exports.
    fn intersperse_section_hook(
        &mut self,
        module: &mut Module,
        _after: Option<SectionId>,
        before: Option<SectionId>,
    ) -> Rewritten {
        if before == Some(SectionId::Export) && !self.declared {
            let mut globals = GlobalSection::new();
            self.declare(&mut globals);
            module.section(&globals);
        }
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: ExportSectionReader,
    ) -> Rewritten {
        exports.export(STACK_COUNTER_EXPORT, ExportKind::Global, self.counter);
        reencode::utils::parse_export_section(self, exports, section)
    }

    /// Validation does not look inside custom sections, so nothing after it may either.
    fn parse_custom_section(&mut self, _: &mut Module, _: CustomSectionReader) -> Rewritten {
        Ok(())
    }
}

/// How many of each a module has. What `rewrite` adds is numbered from there.
#[derive(Clone, Copy)]
pub struct Counts {
    pub functions: u32,
    pub types: u32,
    pub globals: u32,
}

impl Counts {
    pub fn of(types: TypesRef) -> Self {
        Self {
            functions: types.function_count(),
            types: types.core_type_count_in_module(),
            globals: types.global_count(),
        }
    }
}
