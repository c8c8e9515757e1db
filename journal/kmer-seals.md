# What the k-mer seals check

- **Problem.** A tally shows that an output holds the right k-mers, but not that it is the one right string of bytes. Checking that by writing the output again
  cost as much as running the graph task.
- **Decision.** The seal checks directly that each step of the writer would give the bytes that it sees. Writing the output again remains in the tests, as the
  reference for that check.
- **Result.** Sealing takes 57% less CPU for tables and 46% less for shards. The two checks agreed on a million random outputs and over 100,000 damaged ones.
- **Status.** Current, but most jobs now check a table and its shards in [one seal](joint-seal.md). Read [why-seals.md](why-seals.md) first. [output-limits.md](output-limits.md) adds limits on an output's length.

A reducer's output is a *table* of counted k-mers, and a graph task's is a *shard* of the de Bruijn graph. A notary proves each with a seal that has two halves.
The **tally** shows that the output holds the right k-mers. The check of **form** shows that it writes them in the one permitted way.
[kmer-formats.md](kmer-formats.md) explains the words for the formats: bucket, junction, path, model, solid and weak.

## The tally: what is added up

The tally is a keyed multiset hash: the sum of a secret AES value for each item, times the item's count. An item is one stored copy of a k-mer, and has four
fields: its bucket, its position relative to the minimizer, its other bases, and which of its two junctions lie in another bucket. Leave out a field, and a liar
could change that field unseen. For example, without the bucket it could move a k-mer to the wrong one, which would cut the graph there.

- **For a table,** the notary gets the expected tally from the reads, as they are uploaded.
- **For a shard,** it gets it from the table, while sealing that. Shards use the same items as tables, so this costs nothing more.

A shard's junctions need no items of their own. A k-mer's copy determines its entries at both of its junctions, and the form allows each copy only once. The second
side of a palindromic junction is derived and not stored, so nobody can make the two sides differ. The histogram of counts also passes through the graph
task, and it covers weak k-mers that the shard lacks. So each of its lines is an item too.

## The form: one encoding

The same k-mers can be written in many slightly wrong ways: a k-mer twice with its count split, a path cut in two, a worse model, a stray bit of padding. Each has the
right tally, and would give the result another root than an honest machine's.

At first the seal decoded an output, gave its k-mers to the writer that honest tasks use, and compared the bytes. That is right by construction, but sealing a shard then
cost as much as running its task. I estimated that checking the rules directly would save a quarter. Built (f54bbf6), it saves
[57% on tables and 46% on shards](kmer-speed.md), and needs no scratch file for a large bucket.

**Why the direct check is sound.** The writer is a function of the counted k-mers, in four steps. For each step, the seal checks that the output is what
that step would make of the output's own k-mers. If all four pass, the bytes are the writer's.

| The writer | The seal checks that | Why that is enough |
|---|---|---|
| 1. Counts each k-mer once, and cuts a large bucket into [slices](full-buckets.md) of 65,536 k-mers, in a fixed order. | No k-mer occurs twice in a slice, as solid or as weak. Solid k-mers have solid counts, and weak ones weak. Slices ascend without overlap, and all but the last are full. | Two equal k-mers start at the same junction, so a hash table of junctions brings them together. Two slices cannot share a k-mer, since their ranges are disjoint. |
| 2. Joins k-mers into paths. At each junction, a rule picks at most one pair to join. | At every junction that paths touch more than once, the writer's own rule (`LinkCandidates`) picks exactly the pair that is joined there. | The joins determine the paths. A junction that is touched once has at most one k-mer on each side, so there is nothing to choose. In a shard, paths must also end where a junction could continue in another slice, and that is checked separately. |
| 3. Chooses a model for each path. | The writer's own `ModelChooser` gives the same models. | The choice does not depend on the order of the paths. Making that so was the one change to the format. |
| 4. Encodes the block in bits. | Paths and substitutions ascend, numbers have their shortest form, no block is empty, and padding is zero. | Every field is then a one-to-one code. |

The hash table only finds candidates, which are then compared in full, so it adds no chance of error. Its hash is secret, so that a liar cannot make it slow.
Histograms, degrees and Merkle hashes are computed again, and compared as bytes.

**The first design is now the tests' reference.** For every table and shard that they judge, the tests run both the direct check and the rewriting, and fail if the two disagree.
Random damage seldom makes a table that is only subtly wrong. So one property test writes random paths that differ from a run of `A` in a few bases, and therefore
meet and overlap. A million of those, and over 100,000 damaged outputs, showed no disagreement. [The fuzzers](runs/fuzzing.md) make the same comparison.
Buckets of several slices are too large for either, and have attacks that were made by hand.

## Breaking each guard

To show that the tests can fail, each condition of the seal was removed in turn.

| Broken on purpose | A test that failed |
|---|---|
| No bucket in the item | `the_item_leaves_no_freedom` |
| No foreign sides in the item | the same, and `a_palindromes_kmer_cannot_change_sides` |
| Sums modulo 2^64 | `sums_do_not_wrap` |
| No cipher, and so no key | `a_move_that_a_linear_hash_would_miss_shows`, and both tests of another key |
| Trailing bytes allowed | `no_bit_is_slack` |
| The spectrum not tallied | `a_graph_task_cannot_touch_its_digest` |
| Counts that wrap | `counts_that_overflow_are_rejected_in_any_order_and_any_room` |
| No limit on spilled k-mers | `a_flood_of_kmers_is_rejected_before_it_fills_the_disk` |
| Gaps between shards | `any_changed_missing_or_added_byte_shows` |
| Ties or branches ignored | `any_plan_gives_the_result_of_a_naive_counter` |
| Paths through a junction that straddles two blocks | none at first; `a_bucket_of_many_blocks_is_still_right` now has such junctions |

Later, 27 rules of the direct check and of the faster tally were broken, one at a time. The existing tests caught 22. The other five got tests, which now fail as they should:

| Broken on purpose | The test that it took |
|---|---|
| Originals in any order | `paths_that_meet_…` now leaves paths with the same first bases unsorted |
| An empty block | `an_empty_block_is_refused` |
| Substitutions in any order; or twice, or outside the path | `a_variant_lists_its_substitutions_in_one_way` |
| No last carry in a lane's sum | `lanes_carry_as_wide_sums_do`. Random values need it about once in a billion sums. |

## Bugs found

- The GFA export left out a cycle that consisted only of k-mers stored in two buckets. The comparison with a naive counter found it.
- A hostile table could fill a disk: a dozen of its bits can stand for 21 k-mers, which take 336 bytes in a scratch file. The k-mers that a task or a seal will decode
  are now limited by the size of the job's input.
- A count that wrapped around to zero made the decoder panic. A review found it. Thousands of randomly damaged pieces had not, since it takes 127 particular bits.
  A property test now builds its frames from extreme numbers, and finds it.
