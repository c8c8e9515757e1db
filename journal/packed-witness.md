# The packed witness

- **Problem.** Witnesses and shards are what comes back over the operator's link: 0.24 bytes a base for ocean-like reads at 20 TB, which is five hours at 1 Gbit/s.
- **Decision.** A graph task of large buckets sends all its k-mers, solid and weak, as whole paths with entropy coding. The notary does not fetch the shard. It writes it from those k-mers, and checks the hash that the worker signed.
- **Result.** 0.140 bytes a base, against an aim of 0.155. That is 2.1 hours less of that link. The joint seal takes nearly twice the CPU for such tasks. Small jobs send and cost what they did.
- **Status.** Current, since version 7 of the kernel. Shards, and the result's root, are unchanged.

## Why the bytes were there

A bucket of more than 65,536 k-mers is cut into slices, in an order that keeps memory bounded. That order puts the left and the right half of nearly every path into different slices, and each half pays for a window of 20 bases.
A shard's paths also end at every branch. A path whose count falls from 2 to 1 ends too, and goes on in the witness. A review's prototype added up code lengths for whole paths of each class, and got 0.095 for the witness and 0.057 for the shard.

## The design

[`format/packed`](../crates/programs/tidewater/src/format/packed/mod.rs) has the layout. A locus is one path through both classes, with its errors and strains as one-base *variants*.
[`stage/packed_witness`](../crates/programs/tidewater/src/stage/packed_witness.rs) brings those together with two external sorts, so its memory is bounded and its bytes do not depend on that bound.

**The seal trusts nothing of the form.** Whatever the bytes decode to goes through the reducer's own counter, which gives each k-mer once. ([A cheaper sorter](path-sorter.md) has since taken its place, and the times below are from before that.) Then:

1. As many k-mers must come out as went in, so none occurred twice.
2. Those that come out are tallied. If the tally holds, they are the true k-mers with their whole counts.
3. The solid ones go to the graph task's own writer, which has one output for a set of k-mers. Its shard and digest must have the hashes that the worker signed.

So the shard's canonical form is made, and not checked, and a mistake in the packed format can cost time but cannot pass a wrong shard.

A graph task has two pieces for a witness, and leaves one empty. A notary sees from the table of pieces which it is, before it fetches anything. Four pieces still fit in the ledger's own record of an output, which grows by 40 bytes for each graph task.

## What it gains and costs

    cargo run --release -p assay-tidewater --example full_buckets -- 9500000000000 64 512 50 ocean

Bytes are those that a notary fetches, for each base. Times are nanoseconds of CPU for each base, and the mean of two runs at 20 TB. The machine had four times as many threads as cores, and two runs differed by up to a third.

| Reads | Bytes: plain | Packed | Seal: plain | Packed | Graph task: plain | Packed |
|---|---|---|---|---|---|---|
| `natural`, 20 TB | 0.114 | **0.063** | 2.7 | 4.8 | 4.3 | 11 |
| `genome`, 20 TB | 0.137 | **0.078** | 2.7 | 5.6 | 3.8 | 14 |
| `ocean`, 20 TB | 0.240 | **0.140** | 5.3 | 9.4 | 8.2 | 22 |
| `soil`, 20 TB | 0.423 | **0.252** | 7.6 | 16 | 13 | 33 |
| `ocean`, 100 TB, in 128 MiB | 0.248 | **0.134** | 5.7 | 12 | 8.5 | 25 |
| `ocean`, 1 Tbase | 0.226 | **0.143** | 4.1 | 10 | 6.5 | 19 |
| `ocean`, 100 Gbases | 0.208 | **0.150** | 3.6 | 9.1 | 4.8 | 19 |

The design was not tuned to any of them: these are its first figures. All are synthetic, with no repeats and no indels. We have no real reads that fill a bucket.

**The seal's CPU is a miss.** It should have grown little. For `ocean` the rise is 11 core-hours in all, which is 1.5 cores through a job of seven hours, and 18 cores through one of 0.6 hours.
Of the 9.4 ns, decoding takes 1.8, sorting 2.8, counting 1.5, and writing the shard 2.4. It began at 13.4: a table of symbols in place of a vector search saved 1.5, and passing the counter's seams to the linker 0.7, on a machine whose load varied.

**Small buckets are not packed.** Their paths are whole already. These rows force it:

| Reads | Bytes: plain | Packed | Seal: plain | Packed |
|---|---|---|---|---|
| `natural`, 4 Gbases | 0.103 | 0.084 | 1.3 | 3.9 |
| `genome`, 4 Gbases | 0.118 | 0.103 | 2.2 | 3.4 |
| `soil`, 4 Gbases | 0.365 | 0.334 | 4.2 | 10 |
| `ocean`, 30 Gbases | 0.184 | 0.158 | 3.7 | 8.0 |

That is 80 to 200 ns of a notary for each byte saved, against about 40 at 20 TB, and it would raise the trusted share of a small job by a tenth or so. So a task packs only if cut buckets have three quarters of its table.
An operator with a slow link and idle cores would still gain 8 to 18% of these bytes. That is not built.

### What each part gains

For `ocean` at 20 TB, with one part taken out:

| Without | Bytes a base |
|---|---|
| Nothing | 0.140 |
| The steps that variants explain | 0.143 |
| Sending a variant to its original's block, if its error is next to the minimizer | 0.151 |
| The first sort, which also joins the halves | 0.181 |

Of the 0.140, the originals' bases and keys take 0.100, their ends 0.014, all counts 0.012, and the variants 0.015. Those bases cannot be predicted within a reducer. They are loci that nothing else there overlaps, and minimizers that an error made.

### On a real grid

Six workers and three notaries on loopback counted the 216 MB of `lab::reads_of_busiest_bucket` for `ocean` at 20 TB, in 12 reducers and 48 graph tasks. A client of 0.8.0 submitted version 6, and this one version 7. Each is one run, and all four had the reference's root.

| MB that notaries took from workers | Version 6 | Version 7 |
|---|---|---|
| No liars, no audits | 57.3 | 49.4 |
| Four liars, all convicted | 123.6 | 86.3 |

The one large bucket's shard has 6.2 MB, and was restored. The rest is spot checks, and the small buckets that get the other copies of these reads' end k-mers, so the saving is a far smaller share than in a real job. With liars, most of the difference is chance.

## Not on a fast link

Packing spends a notary's core to spare its link. With `ocean`, a plain witness takes 0.24 bytes a base of the link, and a packed one 9 to 11 ns of a core. So packing ends the job sooner only if less than 22 to 26 MB/s can reach each of the notaries' cores.
`natural` gives 20 to 26. Above **30 MB/s,** which errs towards packing, the client now leaves the second piece out of the final plan. For `natural` that saves notaries about 2 ns a base, and workers 7.

The leader works that rate out, as the lesser of the notaries' links and the workers' timed uplinks, over the notaries' cores. The first user has 8 MB/s with 16 cores.

| Choice | Why |
|---|---|
| A link whose rate is not stated counts as one typical worker's timed line. | Elsewhere it counts as a gigabit for each notary. Twelve notaries of three cores behind one unstated gigabit would then not pack, and lose two hours. |
| It uses timings, and not what readers have got. | Readers get only what they ask for, so that figure sinks whenever cores are the limit. |
| With no timing, or a leader of 0.8.0, the job packs. | A wrong "plain" costs hours of the link, and a wrong "packed" minutes of CPU. |
| The plan decides, and not the worker. | Two honest runs of a task must write the same bytes. |

On real processes with one-core notaries, the rate was 375 MB/s on loopback and 1.5 behind a link of 100 Mbit/s. Only the second grid restored a shard, and both gave one root. No large job has been timed both ways.

## The attacks

Nine of the [joint seal's attacks](joint-seal.md#the-attacks-and-their-tests) run against both forms, as do the random damage and every comparison with the naive counter. These are new, in `tests/packed.rs`:

| Attack | Outcome | Test |
|---|---|---|
| Split a count, with the true shard and the true tally | Malformed | `a_count_cannot_be_split_within_a_block_or_across_a_large_bucket` |
| Leave a k-mer out of the shard, with counts that wrap, or are zero | Malformed | `a_kmer_cannot_hide_from_the_shard` |
| Sign another shard than the witness gives | Malformed | `the_seal_restores_the_shard_from_its_name_alone_and_leaves_no_file` |
| Send both forms | Malformed | `the_tasks_of_one_seal_may_differ_in_form_but_none_has_both` |
| Repeat or drop a block | Malformed | `a_block_cannot_be_repeated_dropped_or_followed_by_anything` |
| Unpack a few bytes to many k-mers | Malformed | `a_few_bytes_cannot_unpack_to_many_kmers` |

The last is what entropy coding invites: a likely symbol takes a hundredth of a bit. So a block must have a byte for each 16 k-mers, and half a byte for each run of equal counts. A writer pads one that is shorter, which changes no figure above.
The first bound allowed over three times as many runs. A liar can still have a notary sort over 100 bytes on disk for each that it sends, within the limit on an output's length. An independent check reached 111 with counts of 4,096, and 70 while the sorter still added up equal runs first.

**We first wrote that seals which keep failing send the tasks to a notary, and that was false.** The same check showed that a full disk counted as an outage, so such a seal was tried for ever. Now it counts, if a worker's packed witness is among what it read
(`a_joint_seal_that_keeps_filling_the_disk_has_its_tasks_run_by_a_notary`). Each of the twelve tries before that may still clear other jobs' copies from a notary's disk.
And a disk that stays full for three minutes for another reason now sends honest tasks to notaries too. That costs only time. A limit on the sort's size would not end it, since a disk may have less room than any limit.

An independent check drew 330 jobs of awkward reads at every k, and respelled their witnesses at random. Each restored the one true shard. `tests/respellings.rs` keeps 22 such jobs.

The lab's liars pack with every second seed, so the small grids of other tests meet this seal too. The fuzz target `kmer-packed` ran 4.6 million inputs, and `kmer-joint-table`, which now holds the two forms against each other, 1.0 million. Neither found anything.

## What the scheduler sees

A packing task's output is its shard and its witness, and only the second crosses the link. The scheduler learns that share from the outputs that it has seen sealed, and applies it to its pacing and its forecast.
Until the first seal after an election it overestimates by up to 60%. The simulator does not model a restored piece, so only a unit test covers this.

## Other options

| Option | Why not |
|---|---|
| Recode the witness and the shard apart | It is the prototype's design, at 0.152. Paths still end where counts change class, and a notary needs two decoders. |
| Find models in a hash table of the whole bucket, as the prototype did | A bucket has millions of paths at 20 TB, and no bound. |
| Decode the shard, and then run the old seal on it | It writes the shard and then checks its form, which costs as much again. |
| Always restore the shard, and carry small buckets as they are | Every small job would hold and hash its shards twice. |
| Choose the form for a whole job, by its size | No test on a small grid would ever meet it. |
| Work out a path's foreign ends from its bases | At most 0.014, for a minimizer scan of every path on the notary. Not tried. |
| A library's range coder | The coder is 150 lines, and must give the same bytes for as long as this version runs. |
| Sort halves with their steps packed in, and look for repeats without counting | We estimate 1.5 ns of the 9.4, for a second counter on which the result would rest. Not tried. |
