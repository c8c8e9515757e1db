# What the k-mer seals check

## One encoding, by writing it again

A table of paths, variants and Rice codes has many ways to be not quite canonical: a k-mer twice, a path cut short, a
worse model, a slack bit. A checker with a rule for each would be a second implementation to keep in step. Instead
the seal decodes an output, hands its k-mers to the writer that honest tasks use, and compares bytes. Spectra,
degrees and hashes are checked by the same comparison.

The seal never sees a task's inputs, but it does repeat the last part of its work: 1.9 s against the shuffle's 2.7,
and as long again as the graph stage. I estimated that a direct checker would save a quarter of that, and did not
build one. These kernels are so light that sealing the graph is no cheaper than running it; a heavier one would gain.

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
| No comparison of bytes | `of_all_tables_with_the_right_tally_only_one_is_accepted` |
| Trailing bytes allowed | `no_bit_is_slack` |
| The spectrum not tallied | `a_graph_task_cannot_touch_its_digest` |
| Counts that wrap | `counts_that_overflow_are_rejected_in_any_order_and_any_room` |
| No limit on spilled k-mers | `a_flood_of_kmers_is_rejected_before_it_fills_the_disk` |
| Gaps between shards | `any_changed_missing_or_added_byte_shows` |
| Ties or branches ignored | `any_plan_gives_the_result_of_a_naive_counter` |
| Paths through a junction that straddles two blocks | none at first; `a_bucket_of_many_blocks_is_still_right` now has such junctions |

## Bugs found

- A cycle made only of boundary k-mers was missing from the GFA export. The naive counter found it.
- A dozen bits of a hostile table can stand for 21 k-mers, which take 336 bytes when spilled. Spilling is now bounded
  by the size of the job's input.
- A first count that wrapped to zero panicked the decoder. A review found it, after thousands of randomly damaged
  pieces had not: it takes 127 particular bits. A second fuzzer now builds frames from extreme numbers, and finds it.
