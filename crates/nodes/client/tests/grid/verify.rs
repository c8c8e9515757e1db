use std::{fs, io, path::Path};

use assay_api::SignedReceipt;
use assay_client::verify;
use assay_commitment::{Hash, PieceRef, SecretKey};
use proptest::prelude::*;

use crate::fake::{grid_key, receipt, write_result};

fn rejection_after(tamper: impl FnOnce(&Path) -> io::Result<()>) -> String {
    let dir = tempfile::tempdir().unwrap();
    write_result(dir.path(), receipt(&grid_key()));
    verify(dir.path(), Some(grid_key().id())).unwrap();
    tamper(dir.path()).unwrap();
    verify(dir.path(), Some(grid_key().id())).unwrap_err().to_string()
}

fn genuine_receipt() -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    write_result(dir.path(), receipt(&grid_key()));
    fs::read(dir.path().join("receipt.json")).unwrap()
}

#[test]
fn every_change_to_the_files_is_named() {
    let write = |path: &str, text: &str| rejection_after(|dir| fs::write(dir.join(path), text));
    assert_eq!(write("out/1.txt", "One\n"), "out/1.txt was changed");
    assert_eq!(write("out/1.txt", "one"), "out/1.txt was changed");
    assert_eq!(write("empty", "\0"), "empty was changed");
    assert_eq!(write("out/2.txt", ""), "out/2.txt is not part of the result");
    assert_eq!(write(".hidden", ""), ".hidden is not part of the result");
    assert_eq!(rejection_after(|dir| fs::create_dir(dir.join("more"))), "more is not part of the result");
    assert_eq!(rejection_after(|dir| fs::remove_file(dir.join("empty"))), "empty is missing");
    assert!(
        rejection_after(|dir| fs::remove_file(dir.join("receipt.json"))).starts_with("there is no receipt")
    );
}

#[cfg(unix)]
#[test]
fn a_link_to_the_right_bytes_is_refused() {
    let elsewhere = tempfile::NamedTempFile::new().unwrap();
    let rejection = rejection_after(|dir| {
        fs::remove_file(dir.join("empty"))?;
        std::os::unix::fs::symlink(elsewhere.path(), dir.join("empty"))
    });
    assert_eq!(rejection, "empty is not part of the result");
}

/// Flipping bit 5 changes a hexadecimal digit's case, and so keeps its value. So does added white space.
#[test]
fn no_byte_of_the_receipt_can_be_changed_removed_or_added() {
    let genuine = genuine_receipt();
    SignedReceipt::decode(&genuine, None).unwrap();
    for at in 0..genuine.len() {
        let (before, byte, after) = (&genuine[..at], genuine[at], &genuine[at + 1..]);
        for instead in [&[byte ^ 1][..], &[byte ^ 0x20], &[], &[byte, b' ']] {
            let edited = [before, instead, after].concat();
            assert!(SignedReceipt::decode(&edited, None).is_err(), "{}", String::from_utf8_lossy(&edited));
        }
    }
}

#[test]
fn a_changed_file_cannot_be_covered_up_in_the_receipt() {
    let rejection = rejection_after(|dir| {
        let mut signed = SignedReceipt::decode(&genuine_receipt(), None).unwrap();
        signed.files[0].piece = PieceRef::of(b"forged");
        fs::write(dir.join(&signed.files[0].path), "forged")?;
        fs::write(dir.join("receipt.json"), signed.encode())
    });
    assert_eq!(rejection, "receipt.json is not genuine: it was edited after it was fetched");
}

#[test]
fn only_a_pinned_key_tells_a_forgers_receipt_from_the_grids() {
    let dir = tempfile::tempdir().unwrap();
    write_result(dir.path(), receipt(&SecretKey::from_bytes([2; 32])));
    verify(dir.path(), None).unwrap();
    let rejection = verify(dir.path(), Some(grid_key().id())).unwrap_err().to_string();
    assert!(rejection.contains("not by the pinned key"), "{rejection}");
}

#[test]
fn a_signed_root_that_the_files_do_not_have_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let mut wrong = receipt(&grid_key()).receipt;
    wrong.root = Hash::of(b"another result");
    write_result(dir.path(), SignedReceipt::sign(wrong, &grid_key()));
    assert!(verify(dir.path(), None).unwrap_err().to_string().starts_with("the files have root"));
}

proptest! {
    #[test]
    fn spliced_receipts_are_refused_without_panic(
        at in any::<prop::sample::Index>(),
        cut in 0..80usize,
        patch in prop::collection::vec(any::<u8>(), 0..40),
    ) {
        let genuine = genuine_receipt();
        let at = at.index(genuine.len());
        let edited = [&genuine[..at], &patch, &genuine[genuine.len().min(at + cut)..]].concat();
        prop_assert_eq!(SignedReceipt::decode(&edited, None).is_ok(), edited == genuine);
    }
}
