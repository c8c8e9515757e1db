//! The sandbox, driven as a user would drive it: by a pipeline file, and modules beside it.

mod commands;
mod cutting;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod getopt;
mod hostile;
mod live_values;
mod meaning;
mod reference;
mod refusals;
mod rust_sdk;
mod samples;
mod scratch;
mod seals;
mod sheets;

use std::{fs, path::PathBuf, sync::Arc};

use assay_commitment::Piece;
use assay_dataflow::{Risk, TaskId};
use assay_program::{Catalog, Fault, Program, Scratch, Workspace};
use assay_sandbox::{PipelineFileError, Sandbox, UserPipeline};

#[global_allocator]
static ALLOCATOR: assay_sandbox::CountingAllocator = assay_sandbox::CountingAllocator;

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

fn read(toml: &str, wasm: &[u8]) -> Result<UserPipeline, PipelineFileError> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("p.toml"), toml).unwrap();
    fs::write(dir.path().join("m.wasm"), wasm).unwrap();
    UserPipeline::read(&dir.path().join("p.toml"), Risk::default())
}

fn load(user: &UserPipeline) -> Arc<dyn Program> {
    Sandbox::default().load(&user.draft, &user.attachments).unwrap()
}

/// Runs the first task on a machine that spares `memory_bytes`.
fn run_in(memory_bytes: usize, mut user: UserPipeline, inputs: &[&[u8]]) -> Result<Vec<u8>, Fault> {
    user.draft.parts = inputs.len() as u32;
    let inputs: Vec<_> = inputs.iter().map(|input| Piece::from_bytes(input.to_vec())).collect();
    let mut output = vec![Vec::new()];
    Sandbox::default().load(&user.draft, &user.attachments)?.run(
        TaskId::new(0, 0),
        &inputs,
        &mut output,
        &Workspace { memory_bytes, scratch: Scratch::unlimited(std::env::temp_dir()) },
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
    assert_eq!(assay_sandbox::PLAIN_VERSION, 7);
    assert_eq!(with(ENOUGH).unwrap(), [2]);
    assert_rejected(with(ENOUGH - 1), "fuel");
}

#[test]
fn a_nan_keeps_its_bits_when_it_is_carried_and_is_canonical_when_it_is_computed() {
    let body = "(f32.store (i32.const 0) (call $carry (global.get $odd)))
        (f32.store (i32.const 4) (f32.add (global.get $odd) (f32.const 1)))
        (f32.store (i32.const 8) (f32.div (f32.const 0) (f32.const 0)))
        (call $write (i32.const 0) (i32.const 0) (i32.const 12))";
    let more =
        "(global $odd f32 (f32.const -nan:0x200001)) (func $carry (param f32) (result f32) (local.get 0))";
    let expected = [0xffa0_0001u32, 0x7fc0_0000, 0x7fc0_0000].map(u32::to_le_bytes).concat();
    assert_eq!(run("", &module(body, more), &[]).unwrap(), expected);
}

#[test]
fn a_rejection_brings_the_last_lines_of_the_log() {
    let more = r#"(import "assay" "log" (func $log (param i32 i32))) (data (i32.const 0) "abcd")"#;
    let lines: String = (0..4).map(|at| format!("(call $log (i32.const {at}) (i32.const 1))")).collect();
    assert_rejected(
        run("", &module(&format!("{lines} unreachable"), more), &[]),
        "(its log ends: b | c | d)",
    );
}

#[test]
fn a_side_input_of_several_attachments_is_read_from_anywhere() {
    const CHUNK: u64 = 64 << 20;
    let more = r#"(import "assay" "side_bytes" (func $size (param i32) (result i64)))
        (import "assay" "read_side" (func $side (param i32 i64 i32 i32) (result i32)))"#;
    let copy = |side, offset: &str| {
        format!(
            "(call $write (i32.const 0) (i32.const 0) (call $side (i32.const {side}) {offset} (i32.const 0) (i32.const 4)))"
        )
    };
    let near_the_end = "(i64.sub (call $size (i32.const 0)) (i64.const 1))";
    let across = format!("(i64.const {})", CHUNK - 2);
    let body = [copy(0, &across), copy(1, "(i64.const 1)"), copy(0, near_the_end), copy(0, "(i64.const -1)")];

    let dir = tempfile::tempdir().unwrap();
    let (large, small) = (dir.path().join("large"), dir.path().join("small"));
    fs::write(&large, [&vec![0; CHUNK as usize - 2][..], b"abcdef"].concat()).unwrap();
    fs::write(&small, "XYZ").unwrap();
    let keys = format!("side_inputs = [{large:?}, {small:?}]");
    assert_eq!(run(&keys, &module(&body.concat(), more), &[]).unwrap(), b"abcdYZf");
    assert_rejected(run(&keys, &module(&copy(2, &across), more), &[]), "side input 2, but has only 2");
}

/// A module is paused every 2^18 units, which must not show in where it runs out.
#[test]
fn pauses_neither_cost_nor_give_fuel() {
    let least_fuel = |iterations: u64| {
        let body = format!(
            "(loop $again (br_if $again (i32.ne (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const {iterations}))))"
        );
        let is_enough = |fuel: u64| run(&format!("fuel = {fuel}"), &module(&body, ""), &[]).is_ok();
        (7 * iterations - 8..7 * iterations + 8).find(|&fuel| is_enough(fuel)).unwrap()
    };
    assert_eq!(least_fuel(10_000_000) - least_fuel(10), 7 * (10_000_000 - 10));
}
