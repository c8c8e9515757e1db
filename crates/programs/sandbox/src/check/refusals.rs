//! Listing the refusals that a seal has, so that those which no trial reached can be named.
//!
//! The SDKs put [`MARK`] before the text of each refusal, in the module's data. A refusal belongs to a seal if the seal's
//! function, or one that it can call, has an address within that text as a constant. That leaves out the kernels' own
//! reasons to reject, which are in the same module. A reason that is put together while the seal runs is not found.

use std::{collections::BTreeSet, ops::Range};

use wasmparser::{DataKind, ElementItems, FunctionBody, Operator, Parser, Payload, Result, TypeRef};

use crate::log::printable;

/// As in `sdk/c/assay.h` and `sdk/rust`. The text ends at a zero byte.
const MARK: &[u8] = b"assay-refusal:";

/// The text of each refusal that the export `function` of an admitted module can reach.
pub fn reachable(wasm: &[u8], function: &str) -> Result<BTreeSet<String>> {
    let module = Outline::read(wasm, function)?;
    let (mut seen, mut waiting, mut found) = (BTreeSet::new(), Vec::from_iter(module.start), BTreeSet::new());
    while let Some(function) = waiting.pop() {
        let body = function.checked_sub(module.imports).and_then(|at| module.bodies.get(at as usize));
        let Some(body) = body.filter(|_| seen.insert(function)) else { continue };
        for operator in body.get_operators_reader()? {
            match operator? {
                Operator::Call { function_index } => waiting.push(function_index),
                Operator::CallIndirect { .. } => waiting.extend(&module.table),
                Operator::I32Const { value } => found.extend(module.refusal_at(value as u32)),
                _ => {}
            }
        }
    }
    Ok(found)
}

/// As much of a module as that takes.
#[derive(Default)]
struct Outline<'a> {
    start: Option<u32>,
    /// How many functions it imports. Its own are numbered from there.
    imports: u32,
    bodies: Vec<FunctionBody<'a>>,
    /// The functions that an indirect call may reach.
    table: Vec<u32>,
    /// Each with its addresses in memory.
    refusals: Vec<(Range<u64>, String)>,
}

impl<'a> Outline<'a> {
    fn read(wasm: &'a [u8], function: &str) -> Result<Self> {
        let mut module = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::ImportSection(imports) => {
                    for import in imports.into_imports() {
                        module.imports += u32::from(matches!(import?.ty, TypeRef::Func(_)));
                    }
                }
                Payload::ExportSection(exports) => {
                    module.start =
                        exports.into_iter().flatten().find(|it| it.name == function).map(|it| it.index);
                }
                Payload::ElementSection(segments) => {
                    for segment in segments {
                        if let ElementItems::Functions(functions) = segment?.items {
                            module.table.extend(functions.into_iter().flatten());
                        }
                    }
                }
                Payload::DataSection(segments) => {
                    for segment in segments.into_iter().flatten() {
                        if let DataKind::Active { offset_expr, .. } = segment.kind
                            && let Operator::I32Const { value } = offset_expr.get_operators_reader().read()?
                        {
                            module.find_refusals(segment.data, value as u32);
                        }
                    }
                }
                Payload::CodeSectionEntry(body) => module.bodies.push(body),
                _ => {}
            }
        }
        Ok(module)
    }

    fn find_refusals(&mut self, data: &[u8], address: u32) {
        for at in (0..data.len()).filter(|&at| data[at..].starts_with(MARK)) {
            let text = data[at + MARK.len()..].split(|&byte| byte == 0).next().unwrap_or_default();
            let start = u64::from(address) + at as u64;
            self.refusals.push((start..start + (MARK.len() + text.len()) as u64, printable(text)));
        }
    }

    fn refusal_at(&self, address: u32) -> Option<String> {
        self.refusals
            .iter()
            .find(|(addresses, _)| addresses.contains(&address.into()))
            .map(|(_, text)| text.clone())
    }
}
