# What the k-mer seals check

- **Problem.** A tally shows that an output holds the right k-mers, but not that it is the one right string of bytes. Checking that by writing the output again
  cost as much as running the graph task.
- **Decision.** The seal checks directly that each step of the writer would give the bytes that it sees. Writing the output again remains in the tests, as the
  reference for that check.
- **Result.** Sealing takes 57% less CPU for tables and 46% less for shards. The two checks agreed on a million random outputs and over 100,000 damaged ones.
- **Status.** Current. Read [why-seals.md](why-seals.md) first. [output-limits.md](output-limits.md) adds limits on an output's length.

## One encoding

A table of paths, variants and Rice codes has many ways to be not quite canonical: a k-mer twice, a path cut short, a
worse model, a slack bit. At first the seal decoded an output, handed its k-mers to the writer that honest tasks use,
and compared bytes. That needs no list of rules, but sealing the graph cost as much as running it. I estimated that a
direct checker would save a quarter. Built (f54bbf6), it saves [57% on tables and 46% on shards](kmer-speed.md), and
it needs no scratch file for a large bucket.

**Why it is sound.** The writer is a function of the multiset, in four steps. Suppose that some bytes pass. Each check
shows that one step, applied to what the bytes hold, gives what the bytes say. So they are the writer's bytes.

| The writer | The check | Why that is enough |
|---|---|---|
| Counts each k-mer once, and cuts a bucket into [slices](full-buckets.md) in a fixed order. | No k-mer stands twice in a slice's solid block and its weak one together. Counts are of their class. Slices ascend without overlap, and all but the last are full. | Two equal k-mers leave the same junction, so they meet in a table of junctions. Two slices cannot share a k-mer, as their spans in that order are disjoint. |
| Links k-mers at each junction, by a rule. | Wherever two visits of one class meet, the linker's own `Meeting` is asked, and exactly the path that it picks goes through. | Paths are determined by their links. A junction with one visit has at most one k-mer on each side, and every rule agrees with it. (In part of a large shard's bucket some are closed, which is checked apart.) |
| Gives each path a model. | The writer's own `Models` gives the same list. | That choice no longer depends on the order of the paths, which is the one change to the format. |
| Spells the block in bits. | The reader takes one spelling: ascending paths and substitutions, shortest shapes and numbers, no empty block, zero padding. | Every field is then a one-to-one code. |

The table's hash is secret and only finds candidates, which are compared in full. So it adds no chance of error.
Spectra, degrees and hashes are derived again and compared as bytes. The tally is as it was: the same items, AES and
128-bit sums. Only the order of the additions changed.

**Writing it again is now the oracle.** The tests' harness asks both about every table and shard that it judges, and fails if they
differ. Random damage seldom makes a table that is subtly wrong, so one fuzzer writes random paths that differ from
a run of `A` in a few bases, and so meet and overlap. A million such drafts and over 100,000 damaged outputs showed no
disagreement. Buckets of several blocks are too large to fuzz, and have attacks made by hand.

## The items

An item is (bucket, place, bases, which junctions are foreign), weighted by its count. Shards use the same item,
rather than one for each slot of a junction: a copy fixes both of its slots, the form check allows it once, and a
palindrome's mirrored slots are derived and not stored. So the tally that a table implies for a shard is free. The
spectrum passes through the graph stage as items of its own.

## Breaking each guard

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

Then 27 rules of the direct check and the new tally were broken, one at a time. The tests in `tests/forms.rs`, `no_bit_is_slack` and
the flood caught 22. The other five got tests, which fail as they should:

| Broken on purpose | The test that it took |
|---|---|
| Originals in any order | `paths_that_meet_…` now leaves paths with the same first bases unsorted |
| An empty block | `an_empty_block_is_refused` |
| Substitutions in any order; or twice, or outside the path | `a_variant_lists_its_substitutions_in_one_way` |
| No last carry in a lane's sum | `lanes_carry_as_wide_sums_do`. Random values need it about once in a billion sums. |

## Bugs found

- A cycle made only of boundary k-mers was missing from the GFA export. The naive counter found it.
- A dozen bits of a hostile table can stand for 21 k-mers, which take 336 bytes when spilled. Spilling, and what a seal
  reads, are now bounded by the size of the job's input.
- A first count that wrapped to zero panicked the decoder. A review found it, after thousands of randomly damaged
  pieces had not: it takes 127 particular bits. A second fuzzer now builds frames from extreme numbers, and finds it.
