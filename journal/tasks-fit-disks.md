# Tasks that fit the disks when the size is missing or wrong

- **Problem.** An independent review gave 2,500 workers disks that held a shuffle 13 times. Its mappers seemed too large, so they ran one at a time. And an `--input-size` that was a hundred times too low made a job 5.5 times as long.
  By arithmetic, 100 TB through a pipe would end with mappers that fit no default disk.
- **Decision.** Believe a size only as far as the saved parts bear it out. Cap splits by the median disk. Try a mapper without scratch space before narrowing its pass, and count only disks that take a whole output.
- **Status.** Current. **The aim of 1.3 times is missed in some cases,** which are marked below.

## Mappers that seem too large
Simulated: `profile tenth 1 --leg calm --mappers 400 --reducers 1200 --disk-mb N`. A mapper reads 0.6 GB and writes 1.4. It was charged 3.4, with scratch space.

| Disks | Mappers done near the upload's end: before | Now | The job, now | Input sent |
|---|---|---|---|---|
| 20 GB | 350 | 350 | 3,432 s | 1.01 |
| 3 GB | 29 | 348 | 3,413 s | 1.01 |
| 1.8 GB | 4 | 346 | 5,591 s, in two passes | 2.01 |

| Change | With it alone taken out |
|---|---|
| Where the median disk has no room for scratch, a mapper is charged none. | 29 done on 3 GB. |
| A full disk halves a pass during the upload too, if no output is lost by it. | 4 done on 1.8 GB. |
| A pass is no wider than lets enough disks take a whole output. | Nothing here. With 6 large disks among 66, a small job has 9 of its 20 mappers done in a minute, and not all. |

The review proposed to narrow the pass until the estimate fits. On 3 GB that would send the input twice, for mappers that fit all along. We did not build it.
We expected to change the rule that tries such mappers one at a time. It stays, and now lasts only until the first output shows their size, or a full disk has halved the pass.

The simulator charges a mapper no scratch at all. A real one that has filled its disk with scratch may find no room for its first pieces. We have not looked for the sizes at which that happens.

## A size that is missing or wrong
Simulated with the real planner, calm, on one seed: 400 Mbases through a pipe to 30 workers, as in the simulator's `sizes` tests. All parts of a run have one size there. Each cell has the seconds before, and now.

| What is scarce | Disks | Declared rightly | Not declared | 100 times too low | 100 times too high |
|---|---|---|---|---|---|
| The notaries' link | Ample | 79, 79 | 87, 87 | 93, 88 | 113, 84 |
| The same | 12 MB | 79, 79 | 147, 87 | 248, **103** | 84, 84 |
| The uplinks | Ample | 72, 73 | 85, 85 | 167, 89 | 243, **102** |
| The same | 40 MB | 72, 73 | 91, 84 | 260, 92 | 125, **125** |
| Disks, in several passes | 5 MB | 247, 247 | 816, 177 | 823, 284 | 254, 254 |
| The same, with soil | 5 MB | 363, 363 | 1,044, 316 | 702, **484** | 399, 399 |

Those in bold take over 1.3 times as long as with the right size. One that is too high still cuts parts for a hundred times the input, plans too many reducers, and may be given passes.

| Change | With it alone taken out |
|---|---|
| A guessed split is capped by the disk. Its floor, of 16,000 bases for each reducer, had made mappers larger than the disks. | 787 s on 5 MB, with no size. |
| A declared size's splits begin small, as for ten times what has come. | 243 s for one that is too high, on scarce uplinks. |
| The scheduler is told to expect of a pipe only what it has brought. The guess, of four minutes' worth, had cut passes that were not needed. | 141 s on 12 MB, with no size, and the input was sent twice. |
| A declared size is dropped once twice as much has come. | A size that is too low gets no work during the upload. Not timed. |
| No work begins on a declared size that is too small for two reducers a worker. | Nothing here, where it is dropped within the first second. It is for slower starts. |

Tried and dropped:
- **Expecting only what has come of a declared size too.** A right one then took 125 s on 12 MB, with 158 full disks.
- **Reducers half as large on small disks.** With the right size, 5 MB took 138 s and not 247. But a guess then got twice too many, and took 247 s and not 188. It would suit measured inputs alone, and is not built.
- **No floor for a declared size's splits.** Too high a size took 109 s on 40 MB, but 157 on 12 MB.

### On real processes
Once each, with 400 Mbases through a pipe to 30 workers, on two cores of an overloaded machine. **So the seconds say little.** Every root was right.

| | Seconds | Mappers by reducers | Input sent |
|---|---|---|---|
| Scarce uplinks, 40 MB disks, 100 times too low. The review had 479 s, with three reducers. | 71 | 70 by 120 | 1.7 |
| The same, declared rightly. Tests ran beside it, and the upload took 52 s and not 6. | 124 | 201 by 120 | 1.1 |
| Soil with no size, 5 MB disks, churn, sleepers and three liars: before | 405 | 42 by 640 | 4.4 |
| The same, now | 361 | 414 by 640 | 4.5 |

The review stopped its soil job at 800 s, but did not record its faults. Ours replace the fleet once in 500 s, and must be milder. **This run shows little gain,** far less than the simulator's calm one: the disks hold under two thirds of the shuffle, so the passes remain.

## A hundred terabytes
The ledger makes splits grow once half of a job's ceiling of mappers is used, and then as the square of the input. So the cap by itself is not enough: the small splits on the way up must not use up the ceiling.
This is the last mapper's disk, with its scratch, by the real planner and a copy of the ledger's rule, for 100,000 workers on 1 Gbit/s. The default disk has 20 GB. Without scratch, a mapper needs three fifths as much.

| GB | Not declared | 100 times too low |
|---|---|---|
| Before | 119 | 1,062 |
| The cap by the disk | 149 | |
| A ceiling of 16,000, and not 10,000 | 50 | |
| Both | 25 | 30 |
| And growing splits are a 1,000th of the guess, unless the notaries' link needs up to 2,000 | **14** | **21** |

The last rule makes a long pipe's last mappers up to twice as large, until they reach the cap: by a third on 10 Gbit/s. We have not timed that. No job of 100 TB was simulated to its end with these rules.

## Other constants, at a thousand times the benchmarks' size
Mended: reducers that were fixed early could get more graph tasks than share a seal. These are left:

| Constant | Where it fails |
|---|---|
| A pipe is taken to last 240 s, and gets at most 3,840 reducers, or two for each worker if its rate asks for fewer. | Reducers cannot be added later. With 1,920 or fewer, those of 100 TB outgrow the default disk, and notaries run them. That needs under about 1,000 workers online at the start. |
| The client asks for the fleet once. | An upload of a day is planned for the disks of its first minute. |
| 8,000 mappers and 6,400 reducers, from the ledger's 64 million pieces | At the largest input, 260 TB, a soil's reducers fill the default disk. |
| Two bytes of disk for each base of a reducer | A soil's takes over half of the disk, so a job in passes has more of them. |
| A declared size fixes the size of the parts. | One that is far too high leaves too few to share out. Cutting otherwise would change the parts that a key is compared with. |
| Parts of up to 128 MiB | A mapper reads at least one, so disks of under about 500 MB cannot help with a large input. |
| Two bases for each byte of gzip | It is up to three times off. Splits are then too small or too large for the fleet, but stay within the disks. |

## Saying how long the link needs
`job submit` prints the link's least time. The fleet's report counts a gigabit for a notary that has no limit, and has no field to say so. So the client stays silent if the sum is exactly a gigabit for each notary.
That is needlessly silent for such a grid, and too hopeful for one in which only some notaries have a limit, or whose upload must reach two sites.
