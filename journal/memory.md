# Memory over thousands of jobs

- **Problem:** an independent check saw a notary's memory still rising, by about 2 MB a minute, after 1,000 jobs.
- **Decision:** it is no leak, but free memory spread over glibc's arenas. A notary now has one arena for every two cores, not eight for each.
- **Result:** on four cores, 25 to 30 MB from job 1,000 to job 5,000, and 39 MB at the worst, where it used to climb to 63 MB. No CPU cost was measurable.
- **Status:** current.

## How we knew

Six clients submitted, awaited and fetched jobs of 0.2 to 10 Mbases without a pause, while a quarter of the workers were replaced every
second. A notary rose from 49 to 67 MB between job 100 and job 1,000, which is 2.4 MB a minute. Then it was left idle, and `heaptrack` said what
was still allocated:

| After 1,000 jobs and 2,000 workers | Resident, without code | Allocated | Of which |
|---|---|---|---|
| Notary | 48 MB | 7 MB | 3 MB of QUIC's receive buffers, 1 MB of empty cache tables |
| Coordinator | 46 MB | 36 MB | 21 MB of Raft log and its page cache, 6 MB of receive buffers, 3 MB of ledger |

So six sevenths of the notary were in no use at all. Its `/proc/PID/smaps` showed some 30 arenas: four of 3 to 5 MB, and the rest of 0.4 MB each.
Every file operation runs on a short-lived thread, each thread takes the next arena, and what is freed in one cannot be used in
another. `malloc_trim` returns only pages that are wholly free.

## Options

Five notaries of one grid, each with another allocator, so that all had the same load. Four cores, development build, one run.

| Resident MB after this many jobs | 500 | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | then idle | CPU, s |
|---|---|---|---|---|---|---|---|---|
| glibc as it comes, 32 arenas | 45 | 51 | 61 | 56 | 62 | 63 | 51 | 121 |
| **2 arenas** | 22 | 25 | 29 | 29 | 27 | 29 | 24 | 120 |
| 4 arenas | 25 | 29 | 30 | 30 | 41 | 39 | 27 | 123 |
| jemalloc, with its background thread | 40 | 51 | 52 | 53 | 54 | 57 | 23 | 122 |
| mimalloc | 50 | 64 | 61 | 62 | 60 | 58 | 50 | 120 |

The two libraries were preloaded. Neither was smaller under load, and either would also replace the workers' allocator, under their hard memory ceiling.
A fixed two arenas would make a notary of many cores queue for them: on eight cores that [once cost 5%](trusted-cpu.md#a-notarys-memory). Hence one for every two cores.
That has been measured on four cores only.

The same load on the finished program, with three notaries. The third took a step of 10 MB, which it gave back when idle; we did not find out why.

| Resident MB after this many jobs | 500 | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | then idle |
|---|---|---|---|---|---|---|---|
| Notaries | 21, 20, 21 | 26, 26, 25 | 28, 25, 28 | 28, 27, 28 | 29, 27, 36 | 30, 27, 36 | 24, 23, 26 |
| Largest coordinator | 24 | 37 | 63 | 62 | 70 | 69 | 66 |
| Largest worker | 37 | 40 | 42 | 39 | 44 | 46 | 31 |

## Wrong guesses

- The caches, which keep an entry for an hour or a day. They are emptied when a job ends, and the profile showed it.
- The free space at the top of each arena, which `malloc_trim` leaves alone. A low, fixed `M_TRIM_THRESHOLD` made it worse: 44 MB against 35 after 500 jobs.

## The other roles

Workers hold 30 to 48 MB under this load. A coordinator rises by 25 kB a job for the first 2,500 jobs, which looks far more like a leak than the notary did. It is the Raft log, which is
kept in memory and compacted at 16 MB of entries. From there on it stood at 75 to 82 MB, before the change. Coordinators now call `malloc_trim` too, as in the table above, and move between 50 and 75 MB.

Two things do grow for good. The ledger keeps about 2.5 kB for every job, since a status never goes away. And iroh keeps about 100 bytes for every peer that a
node has ever met.

`assay lab bench life --jobs 5000 --bases 500k` reports every role's memory at each thousandth job. (That benchmark has since been removed. Commit 4cc601d has it.)
It runs one small job at a time, and counts the program's code too. A notary went from 39 MB after the first job to 51 after 1,000, and stood at 53 or 54 from
job 2,000 to job 5,000. Before the change it stood at 66. A coordinator ended at 69 MB, against 86.
