# The swarm: how far real processes got

**The full-size `swarm` has not finalized.** 25,000 workers join and run the mappers, but no run got through the
shuffle of 2,000 by 2,000. The largest size that has finalized is 5,000 workers, 80,079 tasks and 160,000 pieces.

Every figure is from a single run. "Quiet" is a machine with 32 cores and 128 GB that ran nothing else. "Busy" is
one like it, at a load of 25 to 100. Runs marked * kept all disks in memory (`TMPDIR=/dev/shm`), so fsync was free.

## Dispatch
Quiet, on 8 cores, three coordinators with fsync: **26,131 tasks a second**, and 25,596 with `--slots 256`. A task costs
the coordinators 158 µs and its worker 121 µs. That was before every change below.

## Every run of the swarm

| Run | Workers | Leg | What happened |
|---|---|---|---|
| 1, quiet | 5,000 | calm | Stopped after 90 s, at 69,382 of 79,200 graph tasks. 1,100 tasks a second. |
| 2, quiet | 25,000 | calm | All joined within a minute; mappers done at 41 s. Stopped at 264 s with no reducer done and every core busy. Coordinators 1.1 GB each, the machine 52 GB. |
| 3*, busy | 2,000 | all | The reference root in all three: 60 s calm, 23 s rough (the load had fallen), 33 s storm. Status p99 59 ms, failover 3.8 s, `storm_ratio` 1.06, coordinators 307 MB. |
| 4*, quiet | 25,000 | rough | **Failed** a little over 30 s into the job: "the grid is unavailable". Every core busy, coordinators up to 1.7 GB, the machine 96 GB. |
| 5*, quiet | 5,000 | all | Calm finalized in 45 s, and rough in 46 s, with 219 lies, 53 convictions and 1,447 outputs regenerated. Status p99 37 and 61 ms, failover 4.6 s, coordinators 685 MB. Stopped during the storm, so the verdict on the roots was never printed. |

Between runs 2 and 3, two more (busy, 2,000 workers, 20 mappers) compared the second fix below. Run 3's calm leg
ran under heavier load than the others, so its `storm_ratio` is rough.

## What run 2 showed, and the fixes
1. **A reducer's fetch plan was quadratic.** Each order read all 2,000 needs to fill a batch, and five times a second
   it looked up each one's holders for something to complain of. Iterators and hashing led the profile. Needs are now
   indexed by holder. The gain was not measured alone.
2. **A graph task cost two new connections**, one to its reducer and one from its notary, at 3 ms each, to move tens of
   bytes. In a stage of very many tiny tasks, the scheduler now gives a task to whoever is fetching for the one before
   it from the same holder. The graph stage of 31,680 tasks was committed at 11.5 s instead of 33.6 s, and the job took
   24 s instead of 35 s. What is left is the store, which then saved about 1,500 small shards a second on one shared disk.
3. **A slow stage was made slower.** With no reducer finished, 200 got a second attempt, and those a third and a
   fourth. Until a task of the stage finishes, one in a hundred is now hedged, not one in ten.

Runs 1 and 5 differ by these, by [cheaper connections](transport-cpu.md), and by the disk.

## What stands in the way
- **Four million dials on one machine.** Each pair of mapper and reducer is a connection, and at 3 ms that is 12,000
  CPU-seconds, or over six minutes with all 32 cores full. On 25,000 PCs it is a few seconds each.
- **Run 4's failure is not explained.** Its logs were not kept. The coordinators share those full cores with 400
  threads of workers, so the likely cause is a lost leader, and a harness that gives up when it cannot get an
  invitation for a replacement worker. It may equally be a fault of the grid. Next: keep the logs (`ASSAY_LAB_KEEP=1`),
  and give the trusted nodes cores of their own.
- **Memory.** Early in the job, run 4 used about 90 GB where run 2 used under 30. Between them came mimalloc, liars, and
  disks in memory. The allocator is the suspect: see the next section.

Not measured with real processes: the growth of the ledger and of messages with a hundred times the pieces. Finalizing
400,000 tasks is known to stall the ledger for a few hundred milliseconds, and that is not fixed.

## One large job, and a long life
Both on 8 cores of the busy machine, with 8 workers. Every root was the reference's.

`assay lab bench memory`*, 5 Gbases, peak resident MB. No process, the client included, came near 2 GB.

| Reads | Allocator | Worker | Notary | Coordinator | Seconds |
|---|---|---|---|---|---|
| genome | glibc | 911 | 427 | 42 | 62 |
| `--shape hot` | glibc | 654 | 352 | 42 | 46 |
| `--gzip` | glibc | 942 | 421 | 43 | 130, of which upload 76 |
| genome | mimalloc | 757 | 453 | 47 | 35 (less load) |

`assay lab bench life`, jobs of 20 Mbases: resident MB of each role's largest node, after 0, 1, 50 and 100 jobs.

| Allocator | Coordinator | Notary | Worker |
|---|---|---|---|
| glibc | 40, 41, 48, 50 | 37, 55, 80, 83 | 33, 42, 46, 46 |
| mimalloc | 43, 45, 51, 54 | 41, 73, 182, **222** | 42, 63, 82, 84 |

Disks come back: results apart, a coordinator ends with under 0.1 MB, a worker with 16 kB, and a notary with 4 kB for each
job. Memory levels off under glibc. Under mimalloc a notary ends at three times its size after one job, and is still
growing. That is not worth 3% of the CPU, so mimalloc was taken out again.
Without it, the largest coordinator, notary and worker went from 40, 39 and 43 MB to 51, 89 and 56 MB.
The last two now [give more back](trusted-cpu.md).
