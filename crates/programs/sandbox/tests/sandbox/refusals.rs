//! What never becomes a job.

use assay_dataflow::{Budget, ProofMethod};

use super::*;

#[track_caller]
fn assert_refused(toml: &str, wasm: &[u8], line: u32, cause: &str) {
    let refusal = read(toml, wasm).err().expect("it was accepted");
    assert!(refusal.place.ends_with(&format!("p.toml:{line}")) && refusal.cause.contains(cause), "{refusal}");
}

/// Stages with these names and keys. The `n`th starts on line `3 + 6n`, if each has two lines of keys.
fn stages(stages: &[(&str, &str)]) -> String {
    let stage = |(name, keys): &(&str, &str)| {
        format!("[[stage]]\nname = '{name}'\nmodule = 'm.wasm'\nfunction = 'run'\n{keys}\n")
    };
    format!("[input]\nsplit = 'lines'\n{}", stages.iter().map(stage).collect::<String>())
}

#[test]
fn unfit_modules_are_refused() {
    let tangle = format!("(func (local {}) {})", "i32 ".repeat(2000), "(block) ".repeat(1000));
    let cases = [
        (
            module("(drop (i8x16.relaxed_swizzle (v128.const i64x2 0 0) (v128.const i64x2 0 0)))", ""),
            "relaxed",
        ),
        (module("(drop (i32.atomic.load (i32.const 0)))", ""), "threads"),
        (module("(return_call $f)", "(func $f)"), "tail calls"),
        (module("(drop (table.grow (ref.null func) (i32.const 1)))", "(table 1 funcref)"), "reference types"),
        (module("", r#"(import "wasi" "clock" (func))"#), "imports wasi.clock"),
        (module("", r#"(import "assay" "read" (global i32))"#), "wrong type"),
        (module("", r#"(import "wasi_snapshot_preview1" "fd_close" (func (result i32)))"#), "wrong type"),
        (module("", "(func $f) (start $f)"), "start function"),
        (module("", "(table 1000000 funcref)"), "table of over"),
        (module("", r#"(func (export "assay.stack"))"#), "reserved"),
        (module("", &tangle), "too complex"),
        (module(&"(loop) ".repeat(3000), ""), "too complex"),
        (module("", &"(func)".repeat(9000)), "over 8192 functions"),
        (vec![0; (64 << 20) + 1], "over the limit of 64 MiB"),
        (wat::parse_str("(module)").unwrap(), "export its memory"),
        (wat::parse_str(r#"(module (memory (export "memory") 1))"#).unwrap(), "no function run("),
        (b"\x7fELF".to_vec(), "not a WebAssembly module"),
    ];
    for (wasm, cause) in cases {
        assert_refused(ONE_STAGE, &wasm, 5, "stage \"run\": m.wasm: ");
        assert_refused(ONE_STAGE, &wasm, 5, cause);
    }
}

/// Each kind took the compiler gigabytes or minutes when a module was filled with it, or made it panic.
#[test]
fn what_sets_a_module_up_is_bounded_like_its_code() {
    let cases = [
        (module("", &r#"(data (i32.const 0) "x")"#.repeat(2000)), "segments"),
        (module("", &"(elem func $read)".repeat(2000)), "segments"),
        (module("", &format!("(elem func {})", "$read ".repeat(5000)).repeat(2)), "elements"),
        (module("", &"(global i32 (i32.const 0))".repeat(2000)), "globals"),
        (module("", "(global i32 (i32.add (i32.const 1) (i32.const 1)))"), "non-constant"),
        (module(&format!("i32.const 0 {} drop", "memory.grow ".repeat(5000)), ""), "too complex"),
    ];
    let is_admitted = |(wasm, cause): &&(Vec<u8>, &str)| {
        read(ONE_STAGE, wasm).err().is_none_or(|refusal| !refusal.cause.contains(cause))
    };
    assert_eq!(cases.iter().filter(is_admitted).map(|case| case.1).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn unfit_keys_are_refused() {
    let wasm = module("", "");
    let with = |keys: &str| format!("{ONE_STAGE}{keys}");
    assert_refused(&with("fule = 1"), &wasm, 10, "unknown field `fule`");
    assert_refused(&with("command = ['m.wasm']"), &wasm, 5, "either `module` or `command`");
    assert_refused(
        &ONE_STAGE.replace("module = \"m.wasm\"", "command = ['m.wasm']"),
        &wasm,
        5,
        "not a WASI command",
    );
    assert_refused(&with("memory_mib = 0"), &wasm, 5, "starts with 1 MiB");
    assert_refused(&with("memory_mib = 4097"), &wasm, 5, "memory_mib is over");
    assert_refused(&with(&format!("blake3 = '{}'", "0".repeat(64))), &wasm, 5, "not the one pinned");
    assert_refused(&ONE_STAGE.replace("m.wasm", "absent.wasm"), &wasm, 5, "build it first");
    assert_refused(&ONE_STAGE.replace("\"out\"", "'../out'"), &wasm, 5, "not a plain relative path");
    assert_refused(&ONE_STAGE.replace("\"lines\"", "{ record_bytes = 0 }"), &wasm, 2, "record_bytes");
}

#[test]
fn a_stage_declares_its_fuel_in_seconds_and_what_a_large_module_takes_to_compile() {
    let budget = |keys: &str, wasm: &[u8]| read(&format!("{ONE_STAGE}{keys}"), wasm).unwrap().draft.budget();
    let (small, large) = (module("", ""), module("", &format!(r#"(data "{}")"#, "x".repeat(2 << 20))));
    assert_eq!(budget("", &small), Budget { kernel_seconds: 5, seal_seconds: 0, memory_bytes: 64 << 20 });
    assert_eq!(budget("", &large), Budget { kernel_seconds: 95, seal_seconds: 0, memory_bytes: 192 << 20 });
    let most = "fuel = 14_400_000_000_000\nmemory_mib = 4096";
    assert_eq!(budget(most, &small), Budget { seal_seconds: 0, ..Budget::MAX });
    assert_refused(&format!("{ONE_STAGE}{most}"), &large, 5, "It would last 3690 s");
}

#[test]
fn unfit_shapes_are_refused() {
    let wasm = module("", "");
    let first = ("a", "tasks = 2\n");
    let refused =
        |rest: &[_], line, cause| assert_refused(&stages(&[&[first], rest].concat()), &wasm, line, cause);
    refused(&[("b", "tasks = 1\nfrom = 'c'"), ("c", "tasks = 1\n")], 9, "\"b\": is in a cycle");
    refused(&[("b", "tasks = 1\nfrom = 'b'")], 9, "\"b\": is in a cycle");
    refused(&[("b", "tasks = 1\nfrom = 'z'")], 9, "no such stage");
    refused(&[("a", "tasks = 1\n")], 9, "name is taken");
    refused(&[("b", "tasks = 1\n"), ("c", "tasks = 1\nfrom = 'a'")], 15, "already reads from \"a\"");
    refused(&[("b", "tasks = 3\nfiles = ['{}']")], 9, "cannot fan in from 2 tasks to 3");
    refused(&[("b", "tasks = 1\nfiles = ['x']\nedge = 'fan-out'")], 9, "cannot fan out from 2 tasks to 1");
}

#[test]
fn stages_run_in_the_order_of_their_data_and_are_fully_audited() {
    let toml = stages(&[("b", "tasks = 1\nfrom = 'a'\nfiles = ['x']"), ("a", "tasks = 999\nfrom = 'input'")]);
    let user = read(&toml, &module("", "")).unwrap();
    // 2 * 1,000 tasks * 7 * 0.02^6 / 0.98^2 is just under one in a million.
    let stages: Vec<_> =
        user.draft.stages.iter().map(|stage| (stage.name.as_str(), stage.proof_method)).collect();
    assert_eq!(stages, [("a", ProofMethod::FullAudit(6)), ("b", ProofMethod::FullAudit(6))]);
    assert_eq!(user.attachments.len(), 1);
}

proptest::proptest! {
    #[test]
    fn a_mangled_pipeline_file_is_refused_or_valid(at: proptest::sample::Index, other in "[ -~\n\u{e9}]{0,2}|[0-9]{1,20}") {
        let mut toml = stages(&[("a", "tasks = 2\nfuel = 1\nmemory_mib = 9"), ("b", "tasks = 1\noutput_mib = 1\nfiles = ['x']")]);
        let at = at.index(toml.len());
        toml.replace_range(at..=at, &other);
        assert!(read(&toml, &module("", "")).ok().is_none_or(|user| user.draft.validate().is_ok()));
    }
}

#[test]
fn anybody_may_seal_with_a_module_of_seven_mib() {
    let more =
        format!(r#"(func (export "run_check") (param i32 i32 i32 i32)) (data "{}")"#, "x".repeat(13 << 19));
    let mut user = read(&format!("{ONE_STAGE}seal = 'check'"), &module("", &more)).unwrap();
    let Budget { kernel_seconds, seal_seconds, memory_bytes } = user.draft.budget();
    assert!(seal_seconds <= Budget::ORDINARY.seal_seconds && memory_bytes <= Budget::ORDINARY.memory_bytes);
    assert_eq!(kernel_seconds, 5 + 7 * 30);

    // As release 0.3.0 declared it, for jobs that run across the upgrade.
    user.draft.program.version = 6;
    user.draft.stages[0].budget.as_mut().unwrap().seal_seconds += 7 * 30;
    load(&user);
}
