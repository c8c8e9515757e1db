# Adding up the input's tallies once

- **Problem.** On [a terabyte with 40 notaries](runs/terabytes.md), the first table was sealed 46 s after it was committed. Meanwhile the notaries' cores were full, and 200 GB passed between them.
- **Cause.** A part has a tally of 40 bytes for each of 1,920 reducers, and the job's parts together had 5 GB. Every notary loaded all of them for its first seal, and again for each broken seal that it diagnosed.
  The work grew with the input times the notaries, so more notaries did not help. With four notaries and 30 Gbases it took a few seconds, and nobody saw it.
- **Decision.** Mappers are taken in groups of 32. Whoever first adds up a group saves its rows and their sum, encrypted like any other tallies ([`tally_groups`](../crates/nodes/notary/src/tally_groups.rs)).
- **Result.** In the next run the first seal came 9 s after the first table. By arithmetic, for its first seal each notary loads about 140 MB in place of 5 GB, and for a diagnosis 370 MB.
- **Status.** Current.

| Option | Why not |
|---|---|
| One notary adds up everything, and the others wait. | It takes as long as before, and all depend on one machine. |
| The leader deals out the groups. | A new kind of attempt, with its own deadline. A random order costs only the few groups that two notaries begin at once. |
| Keep a running sum during the upload. | It is the quickest, but a sum over "the parts so far" is just what must never be mistaken for the whole input. |
| Save only the sums. | A diagnosis needs each mapper's tally, and the end of that job was eight diagnoses, one after another. |
