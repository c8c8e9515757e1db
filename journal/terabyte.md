# A terabyte on 76 machines

- **Problem.** The first run of a terabyte was right, but took 2,997 s, made 6,109 outputs again and filled the volunteers' disks. Nothing smaller had shown that.
- **Decision.** Run the same grid again after [the rule for slowness](slowness.md), [parallel intake](intake.md) and [two copies](copies.md), with [a harness that is kept](many-hosts.md).
- **Result.** 1,296 s with 166 outputs made again, and on uneven lines 1,184 s with 49. The volunteers' uplinks are full from the end of the upload to the last 40 s.
- **Status.** Current. Each column below is one run. Three terabytes have not been tried.

480 Gbases of `natural` reads, which would be a terabyte as FASTQ, are streamed through eight pipes. There are 160 workers with 100/20 Mbit/s and 5.5 GB of disk, four to a machine,
80 ms from each other and 50 ms from 32 notaries of two cores each. Four workers are set to lie, and 5% are replaced every 1,400 s.
[measuring.md](../docs/measuring.md) has the commands.

| | 658607a | e516188 | aa80d72, other reads, uneven lines |
|---|---|---|---|
| Whole time, s | 2,997 | **1,296** | **1,184** |
| Its floor | 833 | 694 | 624 |
| Upload | 909 | 235 | 216 |
| Outputs regenerated | 6,109 | 166 | 49 |
| Tasks run by notaries; 20 of the later runs' are their own | 524 | 25 | 25 |
| Times that the input was sent to workers | 3.2 | 1.40 | 1.34 |
| Bytes between notaries, GB | about 790 | 260 | 254 |
| Notaries' CPU, s, with the emulated network's share | 19,150 | 10,400 | 10,400 |
| Client's and coordinators' CPU, s | | 606 and 848 | 560 and 814 |
| Shuffle, tables and result, GB | 312, 69, 21 | 261, 41, 17 | 251, 41, 17 |
| Fullest worker's disk, GB | 5.5, full | 2.4 | 4.7 |
| Largest notary and worker, GB of memory | 1.95, 1.35 | 0.80, 1.44 | 0.86, 1.48 |

The last column's lines are log-normal with a spread of 0.5, which gives a little more bandwidth in all. Its four liars all lied, and were all convicted.
Its result passed an independent count: the exact total of 383,841,274,314 k-mers, 224,822 sampled ones equal and 549,484 rightly absent.
The middle column's result passed an independent count: the exact total of 383,841,360,869 k-mers, 226,041 sampled k-mers with equal counts and 549,440 rightly absent,
from 19,137 of its 19,200 shards. The first column's reads came from another generator of the same kind, so its bytes are not quite comparable.

![Cores, bytes and tasks over the run](terabyte.svg)

## Where the time goes now
The picture and these notes are of the middle column.
- **The upload, 235 s.** The client's machine is 90% busy, about half of it making the reads. The workers do nothing meanwhile, since a job starts only once it is acknowledged.
- **The uplinks, 1,000 s.** They carry 360 MB/s of a possible 400. Of their 370 GB the floor counts 278. The rest is tables on their way to be sealed, audits, repairs and packet headers.
- So the next gain is in starting mappers during the upload, and after that only in fewer bytes.

## What surprised us
- Only three of the four liars were convicted, because the fourth never signed a lie. It was to forge a reducer's table. It reached its 1.5 GB of memory during its first reducers,
  restarted, and forged nothing afterwards. One other liar did the same, and no honest worker. So **this run does not test a forged table**.
- The liar that forges every mapper signed 13 before it was caught. Each lie was in one piece of 1,920, so spot checks missed them, and it took the first broken seal.
