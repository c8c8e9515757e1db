# No room to pad an output, or to spell it in another way

- **Problem.** Two workers of 100 could stretch a job of 0.26 s to 3,158 s, by padding a table with 66 MB and sending it slowly.
  A mapper could also write its true k-mers in another way. That broke no seal, so it was never convicted unless it chose to be,
  and by confessing as the reducers finished it had up to 60 of 100 redone.
- **Decision.** Each tally carries two more sums: the bits that its segments take, and a fingerprint of how the k-mers were grouped into
  segments. Notaries hold every claimed length to the first before they fetch a byte, and spot checks compare the second.
- **Result.** A mapper's piece has a proven limit, 1.3 to 1.5 times its true length where reads do not repeat. A table's limit is
  about twice the pieces that it read. A piece that is spot-checked must be the honest bytes.
- **Status.** Current.

## How we knew

An independent attack found both. The only limit was the planner's: 64 bytes for each base of the *whole job*, for each table, since
skew can put all k-mers in one reducer. A client plans before it has seen the reads, so it cannot do better. A notary can, because it
cuts every read into segments as it tallies them, and so knows each reducer's true share.

## Limits

| Output | Options | Chosen |
|---|---|---|
| A mapper's piece | The sum of its segments' longest codes, and a bound on the gaps between buckets. [The proof](../crates/programs/tidewater/src/format/super_kmers.rs) is five lines. | Yes |
| A table | A proven limit. Reads can be contrived in which nearly every k-mer needs a path of its own, at 8 bytes. That is 11 times the pieces read and 60 times a table of 30x reads, by arithmetic, so it would have stopped little. | No |
| | A limit that is tight but not proven, beyond which a notary runs the task. If its run agrees, the output is fetched and sealed as usual. | Yes |
| | The number of distinct k-mers, from a HyperLogLog sketch at intake. It would be tight at any coverage, but costs a memory access for each k-mer, on the machines that we most want to spare. | No |
| A shard | As for a table: four times the proven piece that it read. | Yes |

We set out to prove all three limits, and that was the wrong aim. What must never happen is that an honest worker is convicted or a
job fails, and neither follows from a limit that only calls in a notary. `honest_outputs_keep_within_their_limits` tries poly-A,
tandem repeats, 2x coverage, all-distinct reads, reads of one k-mer and of 10,000 bases, and every k. None exceeds any limit.

What is left: at 30x a table is a fifth of its pieces, so a liar can still make one about ten times too long, which is twice the bytes
that it fetched. Where a mapper's reads repeat, equal segments merge, and its limit is loose by the same factor. There the
older rule still helps: a piece four times the size of those drawn is always read.

## One spelling

1. **Let the ledger spare the readers.** A table that its seal will prove need not be redone because a piece was replaced. But reducers
   that have not yet committed would still fetch and merge again, so a mapper that confessed a moment sooner would cost as much. And after a
   real lie, notaries would have to read each spoiled table before it could be redone. Rejected on paper.
2. **Run the mapper on a notary, and compare hashes.** That is the whole stage on the trusted side.
3. **Make the spot check exact.** Chosen. A piece must be in strict order, and writing its segments again must give its hash. That
   leaves the freedom to split or join segments, which the k-mers do not show. A second cipher block for each segment would close it, for 8% more
   blocks. It is cheaper to add up the *square* of each segment's sum, which the tally has anyway: one multiplication. The square has a term
   for each pair of k-mers in a segment, and those pairs fix the segments, since a segment follows from its first and last k-mers.

A spot check still reads only one piece in 64. A mapper that respells a few pieces may pass, exactly as one that lies in a few may, and can then
cost those few reducers a merge each, [at most 3% of them](spot-checks.md) one time in three. Respelling now buys nothing that lying does not.
No seal rests on either new sum: equality of tallies is still equality of the AES sums alone.
