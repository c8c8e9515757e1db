//! Whole pipelines on one machine.

use std::io::Cursor;

use assay_commitment::PieceRef;
use assay_program::InputFile;
use assay_sandbox::{ReferenceError, reference};

use super::*;

const THREE_EDGES: &str = r#"
input = { split = "lines", part_bytes = 1 }
stage = [
    { name = "a", module = "m.wasm", function = "run", tasks = 2 },
    { name = "b", module = "m.wasm", function = "run", tasks = 3, edge = "all-to-all" },
    { name = "c", module = "m.wasm", function = "run", tasks = 4, edge = "fan-out" },
    { name = "d", module = "m.wasm", function = "run", tasks = 2, files = ["out/{}"] },
]"#;

fn run_whole(wasm: &[u8], out: &std::path::Path) -> Result<assay_dataflow::Listing, ReferenceError> {
    let user = read(THREE_EDGES, wasm).unwrap();
    let file = InputFile::new("in", || Ok(Box::new(Cursor::new("x\ny\n"))));
    reference(&Sandbox::default(), &user, &[file], out, 2).map(|(listing, _)| listing)
}

#[test]
fn every_piece_reaches_its_consumer_in_order() {
    // Sends all its inputs, then its own index as a digit, to each consumer, or else to its file.
    let relay = "
        (loop $inputs
            (local.set $n (i32.add (local.get $n) (call $read (local.get 1) (local.get $n) (i32.const 99))))
            (br_if $inputs (i32.lt_u (local.tee 1 (i32.add (local.get 1) (i32.const 1))) (local.get 2))))
        (i32.store8 (local.get $n) (i32.add (local.get 0) (i32.const 48)))
        (local.set 1 (i32.const 0))
        (loop $outputs
            (call $write (local.get 1) (i32.const 0) (i32.add (local.get $n) (i32.const 1)))
            (br_if $outputs (i32.lt_u (local.tee 1 (i32.add (local.get 1) (i32.const 1))) (local.get 3))))";
    let out = tempfile::tempdir().unwrap();
    let listing =
        run_whole(&module(&format!("(local.set 1 (i32.const 0)) {relay}"), ""), out.path()).unwrap();

    let shuffled = "x\n0y\n1";
    let expected = [format!("{shuffled}00{shuffled}110"), format!("{shuffled}22{shuffled}231")];
    assert_eq!(listing.files().len(), 2);
    for (file, expected) in listing.files().iter().zip(expected) {
        assert_eq!(fs::read_to_string(out.path().join(&file.path)).unwrap(), expected);
        assert_eq!(file.piece, PieceRef::of(expected.as_bytes()));
    }
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 1, "the scratch folder is gone");
}

#[test]
fn a_trap_names_its_task_and_leaves_nothing_behind() {
    let out = tempfile::tempdir().unwrap();
    let fourth_traps = module("(if (i32.eq (local.get 0) (i32.const 3)) (then unreachable))", "");
    let error = run_whole(&fourth_traps, out.path()).unwrap_err().to_string();
    assert!(error.starts_with("stage \"c\", task 3: the module trapped"), "{error}");
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
}
