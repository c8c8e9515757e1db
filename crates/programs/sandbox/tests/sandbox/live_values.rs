//! Modules that make far more values than their size suggests.

use super::*;

fn refusal(wasm: &[u8]) -> String {
    read(ONE_STAGE, wasm).err().expect("it is admitted").to_string()
}

#[test]
fn a_module_that_multiplies_values_is_refused_before_it_is_compiled_or_run() {
    let values = "i64 ".repeat(32);
    let loops = format!("(loop (param {values}) (result {values}))").repeat(2040);
    let costly_to_compile = module(&["(i64.const 1)".repeat(32), loops, "(drop)".repeat(32)].concat(), "");
    let many = format!("(func $many (result {}) unreachable)", "v128 ".repeat(64));
    let deep = format!("{many} (func $deep {} (call $deep) unreachable)", "(call $many)".repeat(500));
    for wasm in [costly_to_compile, module("(call $deep)", &deep)] {
        assert!(refusal(&wasm).contains("multi-value"), "{}", refusal(&wasm));
    }
}

#[test]
fn values_on_the_operand_stack_count_towards_complexity() {
    let (push, calls) = ("(memory.size)".repeat(8000), "(call $nothing)".repeat(2000));
    let wasm = module(&[push, calls, "(drop)".repeat(8000)].concat(), "(func $nothing)");
    assert!(refusal(&wasm).contains("too complex"));
}

#[test]
fn an_acknowledged_job_of_version_6_still_runs_with_multi_value_but_no_new_one_is_taken() {
    let three = "(func $three (result i32 i32 i32) (i32.const 0) (i32.const 0) (i32.const 2))";
    let mut user = read(ONE_STAGE, &module("", "")).unwrap();
    user.attachments = vec![Piece::from_bytes(module("(call $three) (call $write)", three))];
    user.draft.program.attachments = vec![user.attachments[0].name()];
    let (sandbox, scratch) = (Sandbox::default(), Scratch::unlimited(PathBuf::new()));
    let workspace = Workspace { memory_bytes: 1 << 30, scratch };
    let mut run_as = |version| {
        user.draft.program.version = version;
        assert!(matches!(sandbox.validate(&user.draft, &user.attachments), Err(Fault::Rejected(_))));
        let (program, mut output) = (sandbox.load(&user.draft, &user.attachments)?, vec![Vec::new()]);
        program.run(TaskId::new(0, 0), &[], &mut output, &workspace).map(|()| output.remove(0))
    };
    assert_eq!(run_as(6).unwrap(), [0, 0]);
    assert_rejected(run_as(7), "multi-value");
}

/// Each function is admitted, and so is their sum. But the compiler keeps far more for a call than admission reckons with.
#[test]
fn a_compilation_is_stopped_at_its_limit_of_memory_with_a_fault_that_is_never_signed() {
    let calling = "(func (call $run) (call $run) (call $run) (call $run))".repeat(8000);
    let largest = format!("(func (param f32) (result f32) local.get 0 {})", "f32.sqrt ".repeat(65_000));
    let user = read(ONE_STAGE, &module("", &format!("(func $run) {calling} {largest}"))).unwrap();
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
    let (program, preemptor) = (load(&user), Arc::new(seals::CountingPreemptor::default()));
    // The preemptor would stop a second compilation long before the limit.
    for program in [program.clone(), program.preemptible(preemptor).unwrap()] {
        let ran = program.run(TaskId::new(0, 0), &[], &mut vec![Vec::new()], &workspace);
        assert!(
            matches!(&ran, Err(Fault::Local(why)) if why.to_string().contains("takes over 256 MiB")),
            "{ran:?}"
        );
    }
}
