//! The Rust SDK's readers have buffers, which must neither hide bytes from a seal's rule nor lose them.

use std::process::Command;

use assay_program::TallyKey;

use super::*;

const SDK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/rust/src/lib.rs");
const SOURCE: &str = "
    use std::io::{Read, copy};
    use assay_sdk::{Kernel, Result, Seal};
    assay_sdk::kernels!(run);
    assay_sdk::seals!(run_implies, run_tally);
    fn run(kernel: &Kernel) -> Result {
        kernel.input(0).read_exact(&mut [0; 2])?;
        Ok(copy(&mut kernel.input(0), &mut kernel.output(0)).map(drop)?)
    }
    fn run_implies(_: &Seal) -> Result { Ok(()) }
    fn run_tally(seal: &Seal) -> Result { Ok(seal.output(0).read_exact(&mut [0; 4])?) }";

fn build(source: &str) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("m.rs"), source).unwrap();
    for args in [
        &["--crate-type=rlib", "--crate-name=assay_sdk", SDK][..],
        &["--crate-type=cdylib", "--extern=assay_sdk=libassay_sdk.rlib", "m.rs"],
    ] {
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "-O", "-Cstrip=symbols", "--target=wasm32-unknown-unknown"]);
        assert!(rustc.args(args).current_dir(&dir).status().unwrap().success());
    }
    fs::read(dir.path().join("m.wasm")).unwrap()
}

#[test]
fn a_kernel_that_has_taken_the_place_of_a_logarithm_is_refused_with_that_cause() {
    let named_log = |number| {
        let body = format!(r#"Ok(assay_sdk::log!("{{}}", {number} as u32))"#);
        let source = format!(
            "assay_sdk::kernels!(log); fn log(kernel: &assay_sdk::Kernel) -> assay_sdk::Result {{ {body} }}"
        );
        read(&format!("{ONE_STAGE}function = 'log'"), &build(&source))
    };
    assert!(named_log("f64::from(kernel.tasks)").is_ok());
    let said = named_log("f64::from(kernel.tasks).ln()").err().unwrap().to_string();
    assert!(said.contains("such as log, exp or round, rename it"), "{said}");
}

#[test]
fn what_only_a_buffer_has_read_is_still_unread() {
    let wasm = build(SOURCE);
    let program = load(&read(&format!("{ONE_STAGE}seal = 'tally'"), &wasm).unwrap());
    let holds = |output: &[u8]| {
        let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited(PathBuf::new()) };
        let (key, output) = (TallyKey::new([0; 16]), [Piece::from_bytes(output.to_vec())]);
        program.seal().unwrap().tally_output(&key, TaskId::new(0, 0), &output, &workspace).is_ok()
    };
    assert!(holds(b"four") && !holds(b"four and padding"));
    assert_eq!(run("", &wasm, &[b"abcdef"]).unwrap(), b"cdef");
}
