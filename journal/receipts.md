# Receipts that no byte can slip past

- **Problem.** `assay result verify` must reject any changed, missing or added byte, in a result or in its receipt, without asking the grid.
- **Decision.** The grid signs a binary encoding of the receipt, which includes the hash of the result's listing. The verifier demands the one canonical JSON
  form of it, checks every file, and computes the root again.
- **Result.** The tests change, remove and add a byte at every position of a receipt, and each is refused. A receipt costs about 170 bytes a file.
- **Status.** Current, in [a second format](#the-second-format). [rotation.md](rotation.md) explains how receipts stay valid when the signing key changes.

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

## The second format

A newcomer found two faults in the first. It named the account of each convicted worker, in a file that is published and cannot be edited, although bad memory looks just like a lie.
And it had no checksum of an input file, so a reader could not tie a result to an archive without computing it again.

**The evidence stays, and the name goes.** The two signed answers show that the conviction was just. They hold the worker's key, which only a holder of a token can tie to a name.

**The first format keeps its own types.** Optional fields that are left out of the signed bytes would have let one type serve both. But then two receipts can have one encoding, which a signature must never allow.
So the first format is a frozen file that only reads, and the second signs under another domain.

**SHA-256 cannot be split,** and the client reads one plain or bgzip file on every core.

| Option | Why not |
|---|---|
| BLAKE3, which can be split | Hardly anybody has `b3sum`, and archives publish MD5 or SHA-256. |
| Hash the slices in order as they are read | Up to 64 MiB for each thread would wait in memory, and the slowest slice would hold up all. |
| **Hash a whole file as it passes, and read a split one again on a thread of its own** | Chosen. Pipes and compressed files cost no second read. |

These are three runs each of `assay job submit`, in a development build on a busy machine, with the client and one notary on two cores that have SHA instructions. The files were in memory.

| Input | Without: seconds, and the client's CPU | With |
|---|---|---|
| One plain FASTQ of 1.05 GB | 2.40 to 2.53; 0.58 to 0.67 | 2.72 to 2.92; 1.34 to 1.51 |
| One gzip of 65 MB | 0.94 to 1.16; 0.44 to 0.45 | 0.88 to 1.25; 0.43 to 0.47 |

So hashing doubles the client's CPU for plain text, which it otherwise barely touches, and is lost in the noise for gzip. One core hashes about 1.3 GB a second, which is 1.25 Gbit/s of packed reads.
A single plain file on a faster line waits for its checksum, and so does a single huge object in a bucket, which one notary reads again as one stream. `--no-checksums` is for those. Many files are hashed side by side.
