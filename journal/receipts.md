# Receipts that no byte can slip past

- **Problem.** `assay result verify` must reject any changed, missing or added byte, in a result or in its receipt, without asking the grid.
- **Decision.** The grid signs a binary encoding of the receipt, which includes the hash of the result's listing. The verifier demands the one canonical JSON
  form of it, checks every file, and computes the root again.
- **Result.** The tests change, remove and add a byte at every position of a receipt, and each is refused. A receipt costs about 170 bytes a file.
- **Status.** Current. [rotation.md](rotation.md) explains how receipts stay valid when the signing key changes.

`result verify` has to reject any changed, missing or added byte, in the receipt as much as in the data.

**The signature is over postcard, and the file has one spelling.** Signing JSON text would make the receipt a string
inside a string. Signing the parsed value leaves white space, the case of hexadecimal digits, unknown keys and
`1e-6` against `0.000001` free to change. So the value is signed, and the verifier writes it out again and demands the
same bytes. That needs floats to survive the round trip exactly, hence serde_json's `float_roundtrip`.

**The receipt spells out the listing.** The signed part holds only the listing's hash, because coordinators never see
job data. That is enough to reject a folder, but not to say which of 400,000 files is wrong. The client adds the
list when it fetches, and the verifier checks it against the signed hash. It costs about 170 bytes a file.

**The root is worked out again.** The listing already pins every byte, but it depends on the plan. Recomputing the
root from the files shows that it means what a root from `assay reference` means. It costs a second pass.

**Nothing is stored.** A receipt is a function of facts that the ledger has frozen, and Ed25519 is deterministic, so
any coordinator makes the same one at any time. A later pardon does not show in it.

**An unpinned key proves little.** Anybody can sign a receipt with a key of their own. The command still succeeds,
since it does catch damage, but it warns, and `--json` says `"pinned": false`.

The tests change, remove and add a byte at every position of a receipt. They failed, as they should, with these checks
removed: the one spelling, the listing's hash, the pinned key, the folder's names, the root, and the hash of each file
as it is fetched.
