# One seal for a table and its shards

- **Problem.** Notaries read each solid k-mer twice: in a reducer's table, and again in a graph task's shard. Their inbound link is what is scarce at full size.
- **Decision.** One seal reads all of a reducer's shards, each with a *witness* of the weak k-mers, and holds them against the input's tally. No notary reads the table.
- **Result.** Simulated, notaries take in 15% less after the upload, and a job whose scarce link is theirs ends 4% sooner. Where uplinks are scarce it gains 1%.
- **Status.** Current. [kmer-seals.md](kmer-seals.md) has the tally and the check of form, which it reuses. Large buckets now have a [packed witness](packed-witness.md), from which the seal makes the shard.

A k-mer is *solid* if its count reaches `min_count`, and *weak* otherwise. Shards hold only the solid ones, but the input's tally covers all. So a reducer now
hands its weak k-mers to its graph tasks too, and each of those writes them into a witness, as variants of its own shard's paths. Graph tasks run where their table is,
so the table never leaves that PC, unless an auditor asks for a piece. In the code the reducer is the *sealer*, and its graph tasks are the seal's *members*.

## Why only one result passes

For one reducer, the seal checks these things.

1. **The tally** of all shards and witnesses together is the one that the input implies for that reducer. So they hold each (bucket, k-mer) as often as the reads do, but for a chance of 2^-64.
2. **Each list has only its own task's buckets.** So no graph task can take a k-mer from another.
3. **No k-mer occurs twice:** not in a shard, not in a witness, and not in both. So each entry has its k-mer's whole count. Without this, 7 could be a solid 6 and a weak 1, and 2 could be two weak ones, which takes a k-mer out of the graph.
4. **A shard's counts are at least `min_count`, and a witness's are less.** The codes for counts can express nothing else. With 1 to 3, each shard then has exactly the true solid k-mers of its buckets.
5. **Each shard is in canonical form,** as before, so those k-mers have one encoding.
6. **Each digest is worked out again,** with the spectrum of both lists, and compared byte for byte.

So shards and digests are unique, and nothing else reaches the result. The third check is the new one. A bucket can be too large for memory, so it comes in slices. A witness's blocks must ascend without
overlap, and each is compared with the one slice of the shard that it may overlap (`seal/witness.rs`).

Two things are **not** unique, and neither is in a result:

- **A witness** may have any paths and models. Only its k-mers are checked.
- **The table** is never read. A reducer can sign a false one, and then write the shards of the true one.

So the ledger proves a member only by a finding that names the roots of all the members. A sealed table is "needed no more", and not "right": a notary's run of a graph task proves nothing, since its input is unproven.
If any member's root changes, that member loses its proof, and the group is sealed again.

## Whom a broken seal accuses

Nobody. The lie may be a mapper's, the reducer's or any graph task's, and an honest graph task that reads a false table writes a false shard. Notaries find out from the top down:

1. A notary runs the reducer on the mappers' signed pieces, and tallies each piece. A reducer that signed another root is convicted.
2. Mappers whose pieces do not tally are run, and convicted if they differ. Whatever read a changed piece is redone.
3. If neither has changed anything, a notary runs each graph task, on the table that it has just made, and convicts whoever signed another root.
4. If notaries made everything and the seal still breaks, the input is tallied once more under a new key. After that the job fails, and convicts nobody.

Each conviction is for two different roots from the same signed inputs, as ever. An honest graph task is safe because its kernel gives the same bytes in every run on *any* table, a malformed one included.
A graph task that rejects its table breaks the seal without anybody reading it.

## The attacks, and their tests

| Attack | Outcome | Test |
|---|---|---|
| Split a count between the lists, within one, or across slices | Malformed | `a_count_cannot_be_split`, `a_count_cannot_be_split_across_the_blocks_of_a_cut_bucket`; the liar `split` |
| Put a solid k-mer in the witness | Malformed | `a_solid_kmer_cannot_hide_in_the_witness` |
| Drop a k-mer, or list it in both | Broken, or malformed | `a_kmer_cannot_be_in_both_lists_or_in_neither` |
| Trade k-mers or outputs between graph tasks | Malformed | `graph_tasks_cannot_trade_kmers_or_outputs` |
| The right k-mers with other links, or another spectrum | Malformed | `a_shard_must_have_the_links_of_the_graph`, `the_spectrum_cannot_be_changed_by_the_reducer_or_by_a_graph_task` |
| Damage any byte of a table, shard, witness or digest | Only the true shard and digest pass | `whatever_is_damaged_only_the_true_shard_and_digest_pass` |
| Frame a graph task with a false or disordered table | Only the reducer is convicted | `a_broken_seal_convicts_a_lying_reducer_and_not_the_graph_task_that_believed_it`, `a_cut_table_with_its_slices_repeated_or_out_of_order_gives_the_same_output_in_every_run` |
| A false table with true shards, so that a notary's run replaces a proven shard with a false one | The proof is withdrawn, the seal breaks, and the table is run | `a_notarys_run_on_a_false_table_takes_the_proof_away_and_finalizes_nothing`; the liar `hide` |
| Respell a witness | It passes, with the same root. An audit convicts. | `a_witness_may_be_spelled_in_any_way_and_changes_no_root`; the liar `respell@graph` |
| Pad a witness | It is not fetched | `outputs_that_are_too_long_are_read_only_once_notaries_have_made_them_all` |
| Use a finding about the table, one shard, or earlier shards | Stale | `only_a_finding_about_all_the_present_shards_proves_them` |
| Reject a true table | Convicted, and the job goes on | `a_false_rejection_breaks_the_seal_and_fails_no_job` |

`every_promise_holds_with_joint_seals` mixes such liars with crashes in the simulator, and `lab torture` recruits them.

## What it gains

**Simulated,** with liars and churn, on seeds 11, 12 and 13. Nothing but the seal differs between the columns.

    cargo run --release -p assay-sim --example profile -- tenth 11

| | Separate seals | One seal |
|---|---|---|
| `tenth`: time over the floor | 1.83, 1.85, 1.93 | 1.75, 1.73, 1.85 |
| GB that its notaries took from workers | 204, 206, 222 | 173, 169, 190 |
| Tasks that they ran, of 40,440 | 65, 76, 69 | 1,758, 1,234, 1,138 |
| `homes`: time over the floor | 1.91, 1.89, 1.95 | 1.89, 1.87, 1.83 |
| GB that its notaries took from workers | 1.22, 1.07, 1.11 | 1.08, 0.93, 0.96 |

We had expected 0.18 of the floor on `tenth`, from a model in which shards simply cost nothing. It is 0.09. That model left out the costs below.

## What went wrong

- **Withholders hid behind their graph tasks.** A worker on probation got no new tasks, so its table's graph tasks went to others, who waited for that table. One worker's complaint is not believed,
  so it took 190 s to find out, where a notary's read had taken 80. With two withholders a job of 457 s took 730 to 816, over its bound. Now graph tasks stay with their table's holder even on probation, and go to a notary
  if it fails at them: 664 s, against 652 with separate seals. Sending them to a notary at once was as quick, but under that attack a third of the honest workers were on probation too, and notaries ran a third of the stage.
- **The earlier version's bytes moved.** The planner gave joint seals to jobs of that version too, and the workers' self-test refused to let any join.

## What it costs

- **A lying graph task is dearer.** It used to cost a notary one small run. Now it costs the reducer's inputs and all its graph tasks, as a lying reducer does. So a reducer's graph tasks stay on its own worker, which gives no more accounts a turn, and a seal has at most 1,024 members. That was 512, until we saw that the planner itself gives a table up to 800, on few PCs with large disks.
- **A lost PC loses more.** Nothing of a reducer is safe until all its shards have arrived.
- **The older seals stay,** for jobs that began before 0.5.0, jobs on reads that were packed for one k, and widths with under one or over 1,024 graph tasks for each reducer.

## Other options

| Option | Why not |
|---|---|
| Reducers write the shards | Far simpler, but there would be no graph stage. |
| The seal reads the reducer's own witness beside the shards | A weak k-mer is written as a variant of a solid path. The table's paths are not the shards', so the notary would have to link every k-mer again to decode it. |
| A canonical witness | The seal would have to choose every weak path's model again, to protect bytes that are thrown away. |
