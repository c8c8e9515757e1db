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

#[test]
fn what_only_a_buffer_has_read_is_still_unread() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("m.rs"), SOURCE).unwrap();
    for args in [
        &["--crate-type=rlib", "--crate-name=assay_sdk", SDK][..],
        &["--crate-type=cdylib", "--extern=assay_sdk=libassay_sdk.rlib", "m.rs"],
    ] {
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "-O", "-Cstrip=symbols", "--target=wasm32-unknown-unknown"]);
        assert!(rustc.args(args).current_dir(&dir).status().unwrap().success());
    }
    let wasm = fs::read(dir.path().join("m.wasm")).unwrap();
    let program = load(&read(&format!("{ONE_STAGE}seal = 'tally'"), &wasm).unwrap());
    let holds = |output: &[u8]| {
        let workspace = Workspace { memory_bytes: 0, scratch: Scratch::unlimited(PathBuf::new()) };
        let (key, output) = (TallyKey::new([0; 16]), [Piece::from_bytes(output.to_vec())]);
        program.seal().unwrap().tally_output(&key, TaskId::new(0, 0), &output, &workspace).is_ok()
    };
    assert!(holds(b"four") && !holds(b"four and padding"));
    assert_eq!(run("", &wasm, &[b"abcdef"]).unwrap(), b"cdef");
}
