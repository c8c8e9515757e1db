//! Modules that try to harm their host, or to make honest hosts disagree.

use std::{io, thread};

use assay_program::Sink;

use super::*;

#[test]
fn every_trap_is_a_rejection_with_its_reason() {
    let cases = [
        ("unreachable", "unreachable"),
        ("(drop (i32.div_u (i32.const 1) (local.get 0)))", "divide by zero"),
        ("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", "overflow"),
        ("(drop (i32.load (i32.const -4)))", "out of bounds memory"),
        ("(call_indirect (i32.const 9))", "out of bounds table"),
        ("(call_indirect (i32.const 1))", "uninitialized element"),
        ("(call_indirect (i32.const 0))", "type mismatch"),
        ("(call $write (i32.const 0) (i32.const -1) (i32.const 2))", "out of bounds memory"),
        ("(call $write (i32.const 1) (i32.const 0) (i32.const 1))", "wrote output 1, but has only 1"),
        ("(drop (call $read (i32.const -1) (i32.const 0) (i32.const 1)))", "but has only 0"),
        ("(call $reject (i32.const 0) (i32.const 9))", "rejected its input: no  [2Jgo"),
    ];
    let more = r#"(table 2 funcref) (elem (i32.const 0) $write) (data (i32.const 0) "no\n\1b[2Jgo")"#;
    for (body, cause) in cases {
        assert_rejected(run("", &module(body, more), &[]), cause);
    }
    assert_rejected(run("", &module("", r#"(data (i32.const -1) "x")"#), &[]), "out of bounds memory");
}

#[test]
fn endless_loops_run_out_of_fuel_whatever_they_call() {
    for work in [
        "",
        "(memory.fill (i32.const 0) (i32.const 0) (i32.const 1000000))",
        "(call $write (i32.const 0) (i32.const 0) (i32.const 0))",
        "(drop (call $read (local.tee $n (i32.eqz (local.get $n))) (i32.const 0) (i32.const 1)))",
    ] {
        let wasm = module(&format!("(loop $ever {work} (br $ever))"), "");
        assert_rejected(
            run("fuel = 100_000_000", &wasm, &[b"a", b"b"]),
            "ran out of fuel: it had 100000000 units, or about 0.03 s",
        );
    }
}

#[test]
fn output_may_reach_its_limit_and_no_further() {
    let mebibyte = "(call $write (i32.const 0) (i32.const 0) (i32.const 1048576))";
    assert_eq!(run("output_mib = 1", &module(mebibyte, ""), &[]).unwrap().len(), 1 << 20);
    let one_more = format!("{mebibyte} (call $write (i32.const 0) (i32.const 0) (i32.const 1))");
    assert_rejected(run("output_mib = 1", &module(&one_more, ""), &[]), "wrote over 1048576 bytes");
}

#[test]
fn the_jobs_memory_limit_rejects_but_the_machines_is_never_signed() {
    let grow_to = |mib: u32, machine_mib: usize| {
        let wasm = module(&format!("(drop (memory.grow (i32.const {})))", (mib - 1) * 16), "");
        run_in(machine_mib << 20, read(&format!("{ONE_STAGE}memory_mib = 8"), &wasm).unwrap(), &[])
    };
    assert!(grow_to(8, 8).is_ok());
    assert!(matches!(grow_to(8, 7), Err(Fault::Local(_))));
    assert!(matches!(grow_to(1, 0), Err(Fault::Local(_))));
    assert_rejected(grow_to(9, 1024), "memory_mib");
    assert_rejected(grow_to(9, 7), "memory_mib");
    assert_rejected(grow_to(200_000, 1024), "memory_mib");
}

/// Recurses `depth` times, keeping `live` vectors across each call, so that native frames are as fat as can be.
fn recursion(depth: i32, live: usize) -> Vec<u8> {
    let load = "(v128.load (local.get 0))(i32.store8 (local.get 0) (local.get 0))".repeat(live);
    let fold = "v128.xor ".repeat(live);
    let down = format!(
        "(func $down (param i32) (result v128)
            (if (i32.eqz (local.get 0)) (then (return (v128.const i64x2 0 0))))
            {load} (call $down (i32.sub (local.get 0) (i32.const 1))) {fold})"
    );
    module(&format!("(drop (call $down (i32.const {depth})))"), &down)
}

#[test]
fn the_stack_ends_at_an_exact_depth_that_the_host_has_no_say_in() {
    let on_a_small_stack = thread::Builder::new().stack_size(1 << 20).spawn(|| {
        const DEEPEST: i32 = 10_698;
        assert!(run("", &recursion(DEEPEST, 0), &[]).is_ok());
        assert_rejected(run("", &recursion(DEEPEST + 1, 0), &[]), "too deeply");
        assert_rejected(run("", &recursion(1_000_000, 500), &[]), "too deeply");
    });
    on_a_small_stack.unwrap().join().unwrap();
}

#[test]
fn recursion_through_a_table_is_counted_too() {
    let more = "(table funcref (elem $again)) (func $again (call_indirect (i32.const 0)))";
    assert_rejected(run("", &module("(call $again)", more), &[]), "too deeply");
}

#[test]
fn a_full_disk_stops_the_module_and_is_not_its_fault() {
    struct Full;
    impl Sink for Full {
        fn write(&mut self, _: u32, _: &[u8]) -> Result<(), Fault> {
            Err(io::Error::from(io::ErrorKind::StorageFull).into())
        }
    }
    let flood = "(loop $ever (call $write (i32.const 0) (i32.const 0) (i32.const 9999)) (br $ever))";
    let program = load(&read(ONE_STAGE, &module(flood, "")).unwrap());
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(PathBuf::new()) };
    let outcome = program.run(TaskId::new(0, 0), &[], &mut Full, &workspace);
    assert!(matches!(outcome, Err(Fault::Local(error)) if error.kind() == io::ErrorKind::StorageFull));
}

/// A job that never went through our client.
fn bypass_client(wasm: Vec<u8>) -> UserPipeline {
    let mut user = read(ONE_STAGE, &module("", "")).unwrap();
    user.attachments = vec![Piece::from_bytes(wasm)];
    user.draft.program.attachments = vec![user.attachments[0].name()];
    user
}

#[test]
fn runners_reject_what_the_client_would_have_refused() {
    assert_rejected(
        run_in(1 << 30, bypass_client(module("(drop (i32.atomic.load (i32.const 0)))", "")), &[]),
        "threads",
    );
    let mut greedy = bypass_client(module("", ""));
    greedy.draft.program.params = greedy.draft.program.params.replace("20000000000", "20000000000000000");
    assert_rejected(run_in(1 << 30, greedy, &[]), "fuel is over");
    let mut modest = bypass_client(module("", ""));
    modest.draft.stages[0].budget = None;
    assert_rejected(run_in(1 << 30, modest, &[]), "must declare");
}

#[test]
fn another_version_is_this_machines_problem() {
    let mut user = bypass_client(module("", ""));
    user.draft.program.version = assay_sandbox::VERSION + 1;
    assert!(matches!(Sandbox::default().load(&user.draft, &user.attachments), Err(Fault::Local(_))));
}

proptest::proptest! {
    /// A local fault here would mean a module that is admitted, and that no machine can run.
    #[test]
    fn a_mangled_module_runs_or_is_rejected(at: proptest::sample::Index, byte: u8) {
        let mut wasm = recursion(9, 2);
        *at.get_mut(&mut wasm) = byte;
        let outcome = run_in(1 << 30, bypass_client(wasm), &[]);
        assert!(!matches!(outcome, Err(Fault::Local(_))), "{outcome:?}");
    }

    #[test]
    fn mangled_parameters_run_or_are_rejected(at: proptest::sample::Index, byte in 32..127u8) {
        let mut user = bypass_client(module("", ""));
        let mut params = user.draft.program.params.into_bytes();
        *at.get_mut(&mut params) = byte;
        user.draft.program.params = String::from_utf8(params).unwrap();
        let outcome = run_in(1 << 30, user, &[]);
        assert!(!matches!(outcome, Err(Fault::Local(_))), "{outcome:?}");
    }
}

/// An attempt that ends once its module has written something.
struct EndsAfterFirstWrite(bool);

impl Sink for EndsAfterFirstWrite {
    fn write(&mut self, _: u32, _: &[u8]) -> Result<(), Fault> {
        self.0 = false;
        Ok(())
    }

    fn is_wanted(&self) -> bool {
        self.0
    }
}

/// Left alone, the first would spin for ten minutes. The second shares its engine.
#[test]
fn a_silent_module_stops_when_its_attempt_ends_and_no_other_notices() {
    let write = "(call $write (i32.const 0) (i32.const 0) (i32.const 262144))";
    let (sandbox, workspace) = (
        Sandbox::default(),
        Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(PathBuf::new()) },
    );
    let [endless, finite] =
        ["(i32.const 1)", "(local.tee $n (i32.add (local.get $n) (i32.const 16)))"].map(|goes_on| {
            let wasm = module(&format!("{write} (loop $again (br_if $again {goes_on}))"), "");
            let user = read(&format!("{ONE_STAGE}fuel = 2_000_000_000_000"), &wasm).unwrap();
            sandbox.load(&user.draft, &user.attachments).unwrap()
        });
    thread::scope(|scope| {
        let bystander = scope.spawn(|| finite.run(TaskId::new(0, 0), &[], &mut vec![Vec::new()], &workspace));
        for _ in 0..20 {
            let outcome = endless.run(TaskId::new(0, 0), &[], &mut EndsAfterFirstWrite(true), &workspace);
            assert!(matches!(outcome, Err(Fault::Local(_))), "{outcome:?}");
        }
        bystander.join().unwrap().unwrap();
    });
}

/// Left alone, it too would spin for ten minutes, and it never runs long enough between two calls to pause.
#[test]
fn a_module_that_only_calls_the_host_stops_when_its_attempt_ends() {
    let write = "(call $write (i32.const 0) (i32.const 0) (i32.const 262144))";
    let wasm = module(
        &format!("{write} (loop $ever (drop (call $params (i32.const 0) (i32.const 0))) (br $ever))"),
        "",
    );
    let program = load(&read(&format!("{ONE_STAGE}fuel = 2_000_000_000_000"), &wasm).unwrap());
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(PathBuf::new()) };
    assert!(matches!(
        program.run(TaskId::new(0, 0), &[], &mut EndsAfterFirstWrite(true), &workspace),
        Err(Fault::Local(_))
    ));
}
