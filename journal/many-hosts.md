# A grid on many hosts, and checking what it made

- **Problem.** The one run of a terabyte found more faults than 40,000 simulated seeds, but it took scripts that nobody kept. Its
  check covered only the first 20,000 k-mers of the export.
- **Decision.** One plan file, from which each host works out its own part. Reads that are a function of their number, so that they can be
  streamed, and made again for the check. A check that picks k-mers by hash on both sides, and demands that the two sets be equal.
- **Result.** Rehearsed on one machine only: seven hosts, 12 workers, liars, churn, halved lines and a relay. 500 Mbases gave the exact total, 31,732
  picked k-mers with equal counts and 77,135 rightly absent, from all 72 shards.
- **Status.** Current. The commands are in [contributing/measuring.md](../contributing/measuring.md).

## Starting the hosts

| Option | Why not, or why |
|---|---|
| A driver that uses ssh | Batch systems and many clouds offer only "run this command on every machine". |
| An agent on each host that takes orders | That is a remote shell, with all that it would have to get right. |
| `assay init` and its folders | It puts a coordinator and a notary on every host, under systemd. A benchmark wants 3 and 32, and no root. |
| **One plan, and the same command everywhere** | Chosen. It is `lab up`'s own supervisor, given a part of a grid in place of all of it. |

Nothing coordinates the hosts, so whatever they must agree on follows from the plan. A worker's line, and whether it is relayed, come from
the seed and its number. For churn, every host keeps the same schedule and a hash says whose worker each departure is. Giving each host its share of the rate
would have failed in two ways: 10% an hour of four workers rounds to none for an hour, and then all hosts lose one at once.

Liars collude through a folder, so only within one host. Workers are dealt to hosts in blocks, with the liars last, which keeps them together.

## The check

Looking up some k-mers of the export in the reads cannot find one that is missing. Looking up some from the reads cannot find one that was invented.
Picking by hash does both with one rule: the picked k-mers of the reads that are solid must be exactly the picked k-mers of the result. The absent ones come free, as seven
in ten picked k-mers are sequencing errors. Counts add, so the reads can be split at will, and so can the shards.

| Costs, in a development build on a busy machine | CPU |
|---|---|
| Making `natural` reads as FASTA | 1.3 ns a base |
| Making them again and counting | 4 ns a base |
| Exporting and searching the result | 250 ns a solid k-mer, or 8 ns a base |

The result's side goes through the export's text on purpose. It is the slower half, but it checks what a user would read.

The check finds faults that touch one k-mer in some thousands, or any that change the total. It does not find one wrong count, and so says nothing about seals.
`every_kind_of_difference_is_seen` gives the comparison each kind of fault, and `a_planned_grid_runs_a_streamed_job_which_an_independent_count_checks` shows
that a real result fails against reads of which half are from another seed.

## Not done

- `lab hosts run --check` fetches the whole result to one machine: about 0.035 bytes a base. `lab check result` accepts a folder with only some shards, but
  dealing them out is left to the user.
- Delay and loss are the network's to provide. Killing the leader, or a notary's disk, is done by hand.
