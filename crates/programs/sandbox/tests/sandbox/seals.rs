//! Seals that try to leak what they see, to wear a notary out, or to vouch for what they have not read.

use std::{
    io::{self, Cursor},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use assay_dataflow::ProofMethod;
use assay_program::{InputFile, Preemptor, Tally, TallyKey};
use assay_sandbox::{SealFlaw, check};

use super::*;

const TASK: TaskId = TaskId::new(0, 0);
const READ_OUTPUT: &str = "(drop (call $read (i32.const 0) (i32.const 100) (i32.const 99)))";

/// A stage whose kernel does `kernel`, and whose seal does `tally` with the output.
fn sealed(keys: &str, kernel: &str, tally: &str) -> UserPipeline {
    let more = format!(
        r#"(import "assay" "log" (func $log (param i32 i32)))
        (import "assay" "item" (func $item (param i32 i32 i32 i64)))
        (import "assay" "random" (func $random (param i64 i32 i32)))
        (import "assay" "add_products" (func $products (param i32 i32 i32 i32 i64)))
        (func (export "run_implies") (param i32 i32 i32 i32))
        (func (export "run_tally") (param i32 i32 i32 i32) {tally})"#
    );
    read(&format!("{ONE_STAGE}seal = 'tally'\n{keys}"), &module(kernel, &more)).unwrap()
}

fn tally_in(sandbox: &Sandbox, user: &UserPipeline, secret: u8, output: &[&[u8]]) -> Result<Tally, Fault> {
    let output: Vec<_> = output.iter().map(|piece| Piece::from_bytes(piece.to_vec())).collect();
    let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited(PathBuf::new()) };
    let program = sandbox.load(&user.draft, &user.attachments)?;
    Ok(program.seal().unwrap().tally_output(&TallyKey::new([secret; 16]), TASK, &output, &workspace)?.tally)
}

fn tally(seal: &str, secret: u8) -> Tally {
    tally_in(&Sandbox::default(), &sealed("", "", seal), secret, &[b""]).unwrap()
}

/// Why the seal refuses, as its author would be told.
fn refusal(keys: &str, seal: &str, output: &[&[u8]]) -> String {
    match tally_in(&Sandbox::for_author(|_| {}), &sealed(keys, "", seal), 0, output) {
        Err(Fault::Rejected(why)) => why,
        other => panic!("expected a refusal, got {:?}", other.map(drop)),
    }
}

#[test]
fn every_way_for_a_seal_to_fail_looks_the_same_on_a_notary() {
    let secret = "(call $random (i64.const 0) (i32.const 0) (i32.const 2))";
    let number = "(i32.or (i32.load (i32.const 0)) (i32.const 9999))";
    let leaks = [
        "(call $reject (i32.const 0) (i32.const 16))".into(),
        "(call $log (i32.const 0) (i32.const 16)) unreachable".into(),
        "(call $write (i32.const 0) (i32.const 0) (i32.const 16))".into(),
        format!("(drop (call $read {number} (i32.const 0) (i32.const 1)))"),
        format!("(call $item {number} (i32.const 0) (i32.const 1) (i64.const 1))"),
        format!("(drop (memory.grow {number}))"),
        "(drop (i32.div_u (i32.const 1) (i32.const 0)))".into(),
        "(loop $ever (br $ever))".into(),
    ];
    for leak in leaks.map(|leak: String| format!("{secret} {leak}")) {
        let told = tally_in(&Sandbox::default(), &sealed("", "", &leak), 0, &[b""]).map(drop).unwrap_err();
        assert_eq!(told.to_string(), "the pipeline's seal refused it; `assay pipeline check` shows why");
        assert!(refusal("", &leak, &[b""]).starts_with("in run_tally, the module "), "{leak}");
    }
}

#[test]
fn a_kernel_can_reach_no_secret() {
    for call in [
        "(call $random (i64.const 0) (i32.const 0) (i32.const 1))",
        "(call $item (i32.const 0) (i32.const 0) (i32.const 1) (i64.const 1))",
        "(call $products (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1) (i64.const 1))",
    ] {
        assert_rejected(run_in(1 << 30, sealed("", call, ""), &[]), "only a seal can");
    }
}

#[test]
fn a_seal_gets_no_fuel_or_memory_that_its_stage_has_not_declared_for_it() {
    let generous = "fuel = 2_000_000_000_000\nmemory_mib = 1024";
    let fuel = |keys: &str, output: &[u8]| {
        let refusal = refusal(keys, "(loop $ever (br $ever))", &[output]);
        refusal.split(' ').find_map(|word| word.parse::<u64>().ok()).unwrap()
    };
    let least = fuel(generous, b"");
    assert!(least < 300_000_000);
    assert_eq!(fuel(generous, &[0; 1000]) - least, 1_000_000);
    assert_eq!(fuel("seal_fuel = 123_456", b"") - least, 123_456);
    assert_eq!(
        fuel(&format!("side_inputs = [{:?}]", concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml")), b""),
        least
    );
    assert!(
        refusal(generous, "(drop (memory.grow (i32.const 4096)))", &[b""]).contains("over 268435456 bytes")
    );
}

/// A shuffle of `width` by `width` between two sealed stages, whose `implies` does `implies`.
fn sealed_shuffle(width: u32, implies: &str) -> UserPipeline {
    let stage = |name, keys| {
        format!(
            "[[stage]]\nname = '{name}'\nmodule = 'm.wasm'\nfunction = 'run'\ntasks = {width}\nseal = 'tally'\n{keys}\n"
        )
    };
    let stages = stage("map", "") + &stage("reduce", "edge = 'all-to-all'\nfiles = ['{}']");
    let seal = format!(
        r#"(func (export "run_implies") (param i32 i32 i32 i32) (local $n i32) {implies})
        (func (export "run_tally") (param i32 i32 i32 i32))"#
    );
    read(&format!("[input]\nsplit = 'lines'\n{stages}"), &module("", &seal)).unwrap()
}

/// Each task and each piece once had a fixed amount, so 2,000 by 2,000 empty pieces bought 2 x 10^13 units, or two hours.
#[test]
fn widening_a_job_buys_its_seal_no_more_fuel() {
    let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited(PathBuf::new()) };
    // Whether one mapper's seal can burn about this much on each of its empty pieces.
    let can_burn = |width: u32, fuel: u64| {
        let count_down = "(loop $again (br_if $again (local.tee $n (i32.sub (local.get $n) (i32.const 1)))))";
        let burn = format!("(local.set $n (i32.const {})) {count_down}", fuel / 5);
        let output = vec![Piece::from_bytes(Vec::new()); width as usize];
        let program = load(&sealed_shuffle(width, &burn));
        program.seal().unwrap().tally_output(&TallyKey::new([0; 16]), TASK, &output, &workspace).is_ok()
    };
    assert!(can_burn(100, 4_000_000), "a job of modest width may have empty pieces");
    for width in [300, 2000] {
        assert!(!can_burn(width, (1 << 38) / u64::from(width * width)), "{width}");
    }
}

/// Counts what a program tells it, and stops the program at its thousandth yield point.
#[derive(Default)]
pub struct CountingPreemptor {
    yield_points: AtomicU64,
    releases: AtomicU64,
    compiling_checks: AtomicU64,
}

impl Preemptor for CountingPreemptor {
    fn yield_point(&self) -> io::Result<()> {
        if self.yield_points.fetch_add(1, Relaxed) < 1000 { Ok(()) } else { Err(io::Error::other("stop")) }
    }

    fn release_core(&self) {
        self.releases.fetch_add(1, Relaxed);
    }

    fn check_compiling(&self) -> io::Result<()> {
        if self.compiling_checks.fetch_add(1, Relaxed) < 1000 {
            Ok(())
        } else {
            Err(io::Error::other("stop"))
        }
    }
}

/// Each run has fuel for a few thousand yield points, so one that passed too few would run out, and be rejected.
#[test]
fn a_seal_or_kernel_yields_often_whatever_it_calls_and_being_stopped_is_no_finding() {
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited(PathBuf::new()) };
    for work in [
        "",
        "(drop (call $read (i32.const 0) (i32.const 0) (i32.const 0)))",
        "(memory.fill (i32.const 0) (i32.const 0) (i32.const 60000))",
    ] {
        let endless = format!("(loop $ever {work} (br $ever))");
        let (user, pieces) =
            (sealed("fuel = 800_000_000", &endless, &endless), [Piece::from_bytes(vec![0; 500_000])]);
        let preemptible = || load(&user).preemptible(Arc::new(CountingPreemptor::default())).unwrap();
        let sealed = preemptible()
            .seal()
            .unwrap()
            .tally_output(&TallyKey::new([0; 16]), TASK, &pieces, &workspace)
            .map(drop);
        assert!(matches!(sealed, Err(Fault::Local(_))), "{work}: {sealed:?}");
        let ran = preemptible().run(TASK, &pieces, &mut vec![Vec::new()], &workspace);
        assert!(matches!(ran, Err(Fault::Local(_))), "{work}: {ran:?}");
    }
}

#[test]
fn a_module_gives_up_its_core_while_it_is_compiled_and_only_then() {
    let preemptor = Arc::new(CountingPreemptor::default());
    let program = load(&sealed("", "", "")).preemptible(preemptor.clone()).unwrap();
    for _ in 0..3 {
        program.seal().unwrap().tally_part(&TallyKey::new([0; 16]), &Piece::from_bytes(Vec::new())).unwrap();
        assert_eq!(preemptor.releases.load(Relaxed), 1);
    }
}

#[test]
fn a_compilation_stops_at_any_pass_with_a_fault_that_is_never_signed_and_can_be_begun_again() {
    let (program, part) = (load(&sealed("", "", "")), Piece::from_bytes(Vec::new()));
    let is_stopped_after = |checks: &u64| {
        let preemptor = CountingPreemptor { compiling_checks: (1000 - checks).into(), ..Default::default() };
        let program = program.preemptible(Arc::new(preemptor)).unwrap();
        let tallied = program.seal().unwrap().tally_part(&TallyKey::new([0; 16]), &part).map(drop);
        assert!(matches!(tallied, Ok(()) | Err(Fault::Local(_))), "{tallied:?}");
        tallied.is_err()
    };
    let stops = (0..1000).take_while(is_stopped_after).count();
    assert!(stops > 10, "it was compiled to the end, though it was told to stop");
    assert!(stops < 1000, "it could not be compiled again");
}

#[test]
fn a_seal_vouches_for_no_byte_that_it_has_not_read() {
    let (sandbox, user) = (Sandbox::default(), sealed("witness = true", "", READ_OUTPUT));
    assert!(tally_in(&sandbox, &user, 0, &[&[0; 99], b"a witness may go unread"]).is_ok());
    assert!(refusal("", READ_OUTPUT, &[&[0; 100]]).contains("did not read input 0 to its end"));
    let part = Piece::from_bytes(b"unread".to_vec());
    assert!(load(&user).seal().unwrap().tally_part(&TallyKey::new([0; 16]), &part).is_err());
}

#[test]
fn tallies_depend_on_the_key_and_do_not_wrap_at_64_bits() {
    let item = |byte: u8, weight: u64| {
        format!(
            "(i32.store8 (i32.const 0) (i32.const {byte}))
            (call $item (i32.const 0) (i32.const 0) (i32.const 1) (i64.const {weight}))"
        )
    };
    assert!(tally(&item(1, 3), 0) == tally(&[item(1, 1), item(1, 2)].concat(), 0));
    assert!(tally(&item(1, 1), 0) != tally(&item(1, 1), 1));
    assert!(tally(&[item(0, 1), item(3, 1)].concat(), 0) != tally(&[item(1, 1), item(2, 1)].concat(), 0));
    assert!(tally(&item(1, 1 << 63).repeat(2), 0) != Tally::default());

    let square = |factor: i64| {
        format!(
            "(call $products (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1) (i64.const {factor}))"
        )
    };
    let largest = u128::from(u64::MAX);
    let of_largest = format!("(i64.store (i32.const 0) (i64.const -1)) {}", square(-3));
    assert!(tally(&of_largest, 0) == Tally::of_sum((largest * largest).wrapping_mul(3).wrapping_neg()));
    let of_random =
        |word| format!("(call $random (i64.const {word}) (i32.const 0) (i32.const 1)) {}", square(1));
    assert!(tally(&of_random(5), 0) == tally(&of_random(5), 0));
    assert!(
        tally(&of_random(5), 0) != tally(&of_random(5), 1)
            && tally(&of_random(5), 0) != tally(&of_random(6), 0)
    );
}

/// A client that bypasses ours must not get a receipt that speaks of the grid's own seals, or of none.
#[test]
fn a_pipeline_can_neither_hide_its_seal_nor_claim_one_that_it_lacks() {
    let validate = |user: &UserPipeline| Sandbox::default().validate(&user.draft, &user.attachments);
    let mut hiding = sealed("", "", "");
    validate(&hiding).unwrap();
    hiding.draft.program.seals.clear();
    assert!(validate(&hiding).unwrap_err().to_string().contains("does not name its seals"));

    let mut claiming = read(ONE_STAGE, &module("", "")).unwrap();
    claiming.draft.stages[0].proof_method = ProofMethod::Seal;
    assert!(validate(&claiming).unwrap_err().to_string().contains("has no such seal"));
    claiming.draft.stages[0].proof_method = ProofMethod::NotaryRun;
    assert!(validate(&claiming).unwrap_err().to_string().contains("cannot ask the notaries"));
    let lacking = read(&format!("{ONE_STAGE}seal = 'check'"), &module("", "")).err().unwrap();
    assert!(lacking.cause.contains("exports no function run_check("), "{lacking}");
}

/// Notaries save what a sealed output implies once for each task. If an audited stage above it is overturned, a second
/// output passes that task's seal, and the saved tallies would go on vouching for what was made from the first.
#[test]
fn no_seal_below_an_audited_stage_relies_on_saved_tallies() {
    let reads_inputs = |first_seal: &str| {
        let stage = |name, keys| {
            format!("[[stage]]\nname = '{name}'\nmodule = 'm.wasm'\nfunction = 'run'\ntasks = 1\n{keys}\n")
        };
        let stages = [
            stage("a", first_seal),
            stage("b", "seal = 'tally'"),
            stage("c", "seal = 'tally'\nfiles = ['out']"),
        ];
        let seal = r#"(func (export "run_implies") (export "run_tally") (param i32 i32 i32 i32))"#;
        let program = load(
            &read(&format!("[input]\nsplit = 'lines'\n{}", stages.concat()), &module("", seal)).unwrap(),
        );
        [1, 2].map(|stage| program.seal().unwrap().reads_inputs(stage))
    };
    assert_eq!(reads_inputs(""), [true, true]);
    assert_eq!(reads_inputs("seal = 'tally'"), [false, false]);
}

/// A seal that works through a large side input passes on a sample of full parts, and fails at the end of a real upload.
#[test]
fn check_tells_of_a_seal_that_has_too_little_fuel_for_a_short_last_part() {
    let short_part_refusal = |iterations: u32| {
        let read = "(drop (call $read (i32.const 0) (i32.const 0) (i32.const 1000000)))";
        let count_down = "(loop $again (br_if $again (local.tee $n (i32.sub (local.get $n) (i32.const 1)))))";
        let seal = format!(
            r#"(func (export "run_implies") (param i32 i32 i32 i32) (local $n i32)
                {read} (local.set $n (i32.const {iterations})) {count_down})
            (func (export "run_tally") (param i32 i32 i32 i32) {read})"#
        );
        let user = super::read(&format!("{ONE_STAGE}seal = 'tally'"), &module("", &seal)).unwrap();
        let lines = InputFile::new("lines", || Ok(Box::new(Cursor::new("a\n".repeat(400_000)))));
        let report = check(&Sandbox::for_author(|_| {}), &user, &[lines], (0, 0), 1).unwrap().remove(0);
        assert!(report.flaw.is_none(), "{report:?}");
        report.short_part_refusal
    };
    assert_eq!(short_part_refusal(1000), None);
    assert!(short_part_refusal(100_000_000).unwrap().contains("ran out of fuel"));
}

#[test]
fn check_does_not_call_a_seal_unsound_for_want_of_fuel_and_the_stage_can_give_it_more() {
    let flaw = |keys: &str| {
        let count_down = "(loop $again (br_if $again (local.tee $n (i32.sub (local.get $n) (i32.const 1)))))";
        let seal = format!(
            r#"(func (export "run_check") (param i32 i32 i32 i32) (local $n i32)
                (local.set $n (i32.const 100_000_000)) {count_down})"#
        );
        let user = super::read(&format!("{ONE_STAGE}seal = 'check'\n{keys}"), &module("", &seal)).unwrap();
        let lines = InputFile::new("lines", || Ok(Box::new(Cursor::new("a\n"))));
        check(&Sandbox::for_author(|_| {}), &user, &[lines], (0, 0), 1).unwrap().remove(0).flaw
    };
    assert!(matches!(flaw(""), Some(SealFlaw::OutOfFuel { .. })));
    assert!(flaw("seal_fuel = 400_000_000").is_none());
}
