//! The sandbox, driven as a user would drive it: by a pipeline file, and modules beside it.

mod cutting;
mod hostile;
mod reference;
mod refusals;

use std::{fs, path::PathBuf, sync::Arc};

use assay_commit::Piece;
use assay_dataflow::{Risk, TaskId};
use assay_kernel::{Catalog, Fault, Program, Room, Scratch};
use assay_sandbox::{Refusal, Sandbox, UserPipeline};

const ONE_STAGE: &str = r#"
[input]
split = "lines"

[[stage]]
name = "run"
module = "m.wasm"
tasks = 1
files = ["out"]
"#;

/// A module whose kernel `run` does `body`, with `more` beside it.
fn module(body: &str, more: &str) -> Vec<u8> {
    let text = format!(
        r#"(module
            (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
            (import "assay" "write" (func $write (param i32 i32 i32)))
            (import "assay" "params" (func $params (param i32 i32) (result i32)))
            (import "assay" "reject" (func $reject (param i32 i32)))
            {more}
            (memory (export "memory") 16)
            (func (export "run") (param i32 i32 i32 i32) (local $n i32) {body}))"#
    );
    wat::parse_str(text).unwrap()
}

fn read(toml: &str, wasm: &[u8]) -> Result<UserPipeline, Refusal> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("p.toml"), toml).unwrap();
    fs::write(dir.path().join("m.wasm"), wasm).unwrap();
    UserPipeline::read(&dir.path().join("p.toml"), Risk::default())
}

fn load(user: &UserPipeline) -> Arc<dyn Program> {
    Sandbox::default().load(&user.draft, &user.modules).unwrap()
}

/// Runs the first task on a machine that spares `memory_bytes`.
fn run_in(memory_bytes: usize, mut user: UserPipeline, inputs: &[&[u8]]) -> Result<Vec<u8>, Fault> {
    user.draft.parts = inputs.len() as u32;
    let inputs: Vec<_> = inputs.iter().map(|input| Piece::from_bytes(input.to_vec())).collect();
    let mut output = vec![Vec::new()];
    Sandbox::default().load(&user.draft, &user.modules)?.run(
        TaskId::new(0, 0),
        &inputs,
        &mut output,
        &Room { memory_bytes, scratch: Scratch::unlimited(PathBuf::new()) },
    )?;
    Ok(output.remove(0))
}

/// Runs a stage that has the extra `keys`.
fn run(keys: &str, wasm: &[u8], inputs: &[&[u8]]) -> Result<Vec<u8>, Fault> {
    run_in(1 << 30, read(&format!("{ONE_STAGE}{keys}"), wasm).unwrap(), inputs)
}

#[track_caller]
fn assert_rejected(outcome: Result<Vec<u8>, Fault>, cause: &str) {
    match outcome {
        Err(Fault::Rejected(reason)) => assert!(reason.contains(cause), "{reason:?} lacks {cause:?}"),
        other => panic!("expected a rejection, got {:?}", other.map(|output| output.len())),
    }
}

#[test]
fn each_input_is_read_on_from_where_it_was_left() {
    let copy = |input, bytes| {
        format!(
            "(call $write (i32.const 0) (i32.const 0)
                (call $read (i32.const {input}) (i32.const 0) (i32.const {bytes})))"
        )
    };
    let body = [copy(0, 2), copy(1, 1), copy(0, 99), copy(0, 99), copy(1, 99)].concat();
    assert_eq!(run("", &module(&body, ""), &[b"abcde", b"XYZ"]).unwrap(), b"abXcdeYZ");
}

#[test]
fn streams_far_more_than_the_modules_memory() {
    let copy = "(loop $more
        (call $write (i32.const 0) (i32.const 0)
            (local.tee $n (call $read (i32.const 0) (i32.const 0) (i32.const 700001))))
        (br_if $more (local.get $n)))";
    let input: Vec<u8> = (0..20_000_000u32).map(|at| (at % 251) as u8).collect();
    assert!(run("memory_mib = 1", &module(copy, ""), &[&input]).unwrap() == input);
}

#[test]
fn a_module_reads_its_stages_parameters() {
    let echo = "(call $write (i32.const 0) (i32.const 0) (call $params (i32.const 0) (i32.const 3)))";
    assert_eq!(run("params = 'hello'", &module(echo, ""), &[]).unwrap(), b"hel\0\0");
}

/// If this fails, old and new builds would convict each other: raise `VERSION`, then the figure.
#[test]
fn fuel_is_counted_to_the_unit_as_this_version_always_has() {
    let body = "(memory.fill (i32.const 0) (i32.const 7) (i32.const 5000))
        (loop $again
            (drop (call $read (i32.and (local.get $n) (i32.const 1)) (i32.const 0) (i32.const 10)))
            (br_if $again (i32.ne (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 4))))
        (call $write (i32.const 0) (i32.const 0) (i32.const 1))";
    let with = |fuel: u64| run(&format!("fuel = {fuel}"), &module(body, ""), &[&[1; 15], &[2; 100]]);
    const ENOUGH: u64 = 807_653;
    assert_eq!(assay_sandbox::VERSION, 2);
    assert_eq!(with(ENOUGH).unwrap(), [2]);
    assert_rejected(with(ENOUGH - 1), "fuel");
}
