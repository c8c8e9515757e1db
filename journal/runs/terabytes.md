# Terabytes on separate machines

- **Problem.** Each time that the grid has grown tenfold, it has shown faults that nothing smaller had.
- **Result.** A terabyte on 800 workers takes 497 s, of which 338 are the upload. Release 0.2.0 took 878 s there, and 1,184 s on 160 workers. **Nothing larger than a terabyte has finished.**
- **Status.** The first section is current. The others are of 0.2.0 and before. Every figure is from one run, with [a harness that is kept](../many-hosts.md).
  All traffic went through tunnels that use the machines' own cores, so packets cost several times what they would on a real network.

## 800 workers
The terabyte is the same in every column: seed 303, through eight pipes from one machine of 8 cores. The workers' lines are 100/20 Mbit/s with a spread of 0.5, 80 ms from each other and 50 ms from 40 notaries of two cores, on 10 Gbit/s in all.
Sixteen workers are set to lie, and 10% leave each hour. No loss was added, and there was no NAT. Every run gave the root 78c2806f…, and 383,841,090,085 k-mers, of which 50,717,429,654 are distinct and 14,750,215,786 solid.

```sh
assay lab hosts plan --out plan.toml --coordinators c{1..3} --notaries n{1..40} --workers w{1..80} -- --seed 303 --workers 800 --link 100/20 \
    --link-spread 0.5 --disk 5500MB --notary-link 10000 --liars always=4,once@count=4,once@shuffle=4,once@graph=4 --churn 10/3600
assay lab hosts run DIR --plan plan.toml --bases 480G --seed 303
```

| | 4d8dca2, no checks | 4d8dca2 | 0.3.0, first run | 0.3.0, 0e1fb6fa | Aim |
|---|---|---|---|---|---|
| Workers on each machine of 4 cores | 4 | 4 | 10 | 10 | |
| Whole time, s; the floor is 125 to 131 | 781 | 878 | 663 | **497** | |
| The upload | 236 | 245 | 293 | **338, missed** | 245 |
| After the upload | 545 | 633 | 370 | 159 | 160 |
| Sent by workers, GB; their payload is 309 to 322 | 577 | 703 | 430 | **433, missed** | 400 |
| Notaries' CPU, s | 6,200 | 13,600 | 13,200 | 8,540 | 9,000 |
| Workers' CPU, s | 83,000 | 96,900 | 52,200 | 39,500 | |
| Regenerated; run by notaries | 143; 0 | 567; 34 | 2,380; 57 | 1,228; 134 | |
| Times that the input was sent | | | 1.52 | 1.21 | |
| Liars convicted | | 11, of 11 that lied | 16 | 13, of 13 that lied | |

The runs of 4d8dca2 were made by an independent review. The first run of 0.3.0 had the work during the upload, as it first landed.
**The slow upload flatters the 159 s,** since the shuffle had 93 s more in which to keep up. Processors differ between machines by up to a factor of two, so the two uploads of 0.3.0 may differ for that reason alone.
In the first, the client's machine was 90% busy. SHA-256 for the receipt, which is new, is about 43 s of it by estimate.

![Time against the number of workers](workers.svg)

### What the first run showed
| Seconds | What was wrong | Mend |
|---|---|---|
| 313 to 359 | No table was sealed, because each notary loaded the tallies of every part. | [They are added up once](../tally-groups.md). The wait is now 9 s. |
| To 500 | Reducers finished at a steady ten a second. Each could wait at only 256 holders, and slow lines got mappers late. | [Both are mended](../early-work.md). |
| 376 to 398, 486 to 530 | A few redone reducers began to read everything, their holders were blamed, and 1,000 mappers were made again each time. | [A lone reader gets time](../balance.md). It only halved the count. |
| 510 to 660 | Mappers' lies that only a seal could find were repaired one after another. | Diagnoses load a thirteenth as much. |

Two workers restarted at their limit of memory. Both were liars, whose forging took a second copy of a table.

### What is left in the second
![The second run](terabyte-800.svg)

- The links would allow about 60 s after the upload, for 58 GB of tables and shards. It took 159 s, during which the workers sent about 135 GB: the rest of the shuffle, and repairs.
- Over 1,100 outputs were made again in the last 80 s, and notaries ran 134 tasks.
- A profile of a worker's machine during the upload is flat: allocation, QUIC's handshakes and the kernel. The k-mer kernels are a small part of it.
- The ETA was within a quarter of the time left for only 36% of the run.
- The simulator gave 143 s after an upload of 245 s. It has not been held to this run's upload or timeline.

### The same with faults
On the same machines and code, all during the upload, while the shuffle ran:

| Second | Fault | What followed |
|---|---|---|
| 150 | The leader is killed, and starts again after 10 s. | Another led 1.3 s later. |
| 170 | A notary is killed and its disk wiped. | It came back after 11 s, and set about restoring 5 GB. |
| 190 to 250 | A third of the workers are cut off. | About 1,800 mappers were made again by the close, for this and the next. |
| 280 | A tenth of the workers are destroyed. | |

**It took 546 s, with the same root.** The aim was the calm time and a third more, plus the outages, which is over 720 s. The upload took 311 s, and the input was sent 1.57 times.
The status took 24 ms at p99 after the acknowledgement, against 19 without faults. The coordinators got about 2,200 messages a second before the faults, and no more during them,
though the restarted one's share is undercounted. The most was 3,100, near the end, where the run without faults had 4,500.

Fourteen workers signed a lie, and **thirteen were convicted.** The other forged a table. The ends of the notaries' logs show no broken seal for that task, so probably another run's answer won, and nobody read the lie. We did not confirm that.

### A rehearsal
Before these, 80 workers on lines of 50/10 Mbit/s counted 30 Gbases on 14 machines, with 80 ms, 0.1% loss, two liars and an eighth of the workers without UDP. That was d61f2f9, which did no work during the upload.
It took 304 s, of which the upload was 51, or 2.2 times its floor. An independent count passed, and both liars were convicted.

## One terabyte

480 Gbases of `natural` reads, which would be a terabyte as FASTQ, are streamed through eight pipes. There are 160 workers with 100/20 Mbit/s and 5.5 GB of disk, four to a machine,
80 ms from each other and 50 ms from 32 notaries of two cores each. Four workers are set to lie, and 5% are replaced every 1,400 s.
[measuring.md](../../contributing/measuring.md) has the commands.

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

### Where the time goes now
The picture and these notes are of the middle column.
- **The upload, 235 s.** The client's machine is 90% busy, about half of it making the reads. The workers do nothing meanwhile, since a job starts only once it is acknowledged.
- **The uplinks, 1,000 s.** They carry 360 MB/s of a possible 400. Of their 370 GB the floor counts 278. The rest is tables on their way to be sealed, audits, repairs and packet headers.
- So the next gain is in starting mappers during the upload, and after that only in fewer bytes.

### What surprised us
- Only three of the four liars were convicted, because the fourth never signed a lie. It was to forge a reducer's table. It reached its 1.5 GB of memory during its first reducers,
  restarted, and forged nothing afterwards. One other liar did the same, and no honest worker. So **this run does not test a forged table**.
- The liar that forges every mapper signed 13 before it was caught. Each lie was in one piece of 1,920, so spot checks missed them, and it took the first broken seal.

### The simulator against it
After the upload, three simulated seeds take 1,070 to 1,077 s, where the run on equal lines took 1,061. That flatters the model, whose reads make a tenth more bytes: over the floor it is 8% too fast.
It regenerates 54 to 62 outputs, against 166. Its upload takes 60 s and not 235, since it gives the client 16 cores and no reads to make. The whole time is 13% too short.

## Three terabytes: a collapse
1,440 Gbases on 177 machines, with commit 2f36686. There were 400 workers on uneven lines, a fifth of them behind the relay, 8 liars, 10% churn an hour, and 0.3% packet loss.
To save machines, each of the 64 notaries had **one** core, and we did not rehearse that. A second job of 20 Gbases, with four mappers and four reducers, ran on eight more workers with default limits.

The upload went well: 365 GB in 769 s, bound by the client. The second job's tasks of 5 Gbases had all been committed by the time that we looked. But **no mapper of the large job finished in the next 30 minutes,** and we stopped the run.
The job neither failed nor gave a wrong answer. It said that it was waiting for an outage to end, and the outage was of its own making.
The figures below are one notary's. The steps at 1 and 10 s are what the code does under such a delay, and were not traced.

| Seconds after the acknowledgement | At each notary |
|---|---|
| 0 | 800 mappers start, each with about 25 parts on as many notaries. All 400 workers dial it, by two paths each. Its core is full, and it sends no part for about 15 s. |
| 1 | No request has been acknowledged, so each is hedged at another notary, and a second later at a third. Only acknowledged requests counted towards the limit of two. |
| 10 | Requests time out. Their connections are dropped, with all that they carried, and dialled again. |
| 20 | It begins to serve everybody at once. Many requests are now for parts that it must first fetch from another notary. It has a gigabyte in flight, its socket overflows, and its heartbeats wait behind seconds of acknowledgements. |
| From then on | Other notaries and the coordinators take it for dead. The mappers run late and get rivals, until there are 2,005 attempts. In half an hour it read 128 GB from its disk, for an input of which its share was 6 GB. |

This is a metastable failure: the retries cost more than the first tries, so the overload outlives its cause. Restarting the notaries with a limit of 100 Mbit/s did not end it.
We had built the rule that redoing must not feed itself into the scheduler, and not into the fetcher. The simulator could not show it, because packets and dials cost it no CPU, and it never asks a notary that lacks the part.

| Mend | Why |
|---|---|
| An attempt has at most four requests open with notaries, answered or not. | Silent requests used to take no slot, so that hostile workers could not use them up. Notaries are not hostile, and their silence means overload. |
| A notary opens two objects at a time for each core, and fetches as many. | The first requests are served soon, and those that are cancelled while they wait cost nothing. |
| A notary's buffers are 64 MB for each core, and not 4 GB. | When the CPU is the bottleneck no data packet is lost, so congestion control never backs off, and only this bounds the queue. |
| A notary that lacks a part is asked only after those that have it. | A holder with one queued request counted as slow, so its other parts went to the rest. |

We then did the rehearsal that should have come first: the same 400 workers, 16 notaries of one core, and 60 Gbases. It is harsher, since such a machine can handle only about 8,000 packets, or 5 MB, a second.

| | 2f36686 | With the first three mends, and prefetching |
|---|---|---|
| Mappers committed 70 s after the acknowledgement | 0 | 154 |
| After 155 s | not watched | 285 of 1,200 |
| Notaries reported as not ready, after about a minute | 15 of 16 | 8 of 16 |
| A notary's memory | 1.8 GB, on 3 TB | 0.16 GB |

So an overloaded notary now makes progress, but still drops out and comes back. We stopped this run too, to keep the machines' time for a real one. The fourth mend came from it:
by the bytes copied, about a third of its requests still went to notaries without the part. That one has a unit test, and is in all the runs below.

## The relay, and notaries' heartbeats
Two more rehearsals followed, with two cores for each notary, 0.3% loss and a fifth of the workers behind the relay.

**The first** had 160 workers on 16 machines and four notaries, whose sessions with the coordinators now had [a socket of their own](../../crates/nodes/notary/src/node.rs).
No notary lost its session, although each served 40 workers. But the workers' machines and the relay's were full, the job crawled, and we stopped it.

Reading iroh's code showed one reason. It keeps a path through the relay open beside every direct one, and pings it from both ends every five seconds. So the relay's load grows with the number of
connections, whether or not they need it: by our count about 10,000 frames a second with 160 workers, and 80,000 with 400. Now a dial tries the relay only after 250 ms of silence.
Peers behind NAT pay 300 ms for each dial, and still keep the second path, since iroh offers no way to close it. We did not measure this mend by itself.

**The second** had 64 workers on uneven lines, four to a machine, eight notaries and 60 Gbases. The leader was killed and a notary's disk wiped while the last mappers ran.

| | |
|---|---|
| Whole time; upload; floor | 416 s; 71 s; 179 s. That is **2.3 times the floor**, against an aim of 1.65 |
| Regenerated; run by notaries; input sent | 42 of 3,843 tasks; 6; 1.16 times |
| Liars | 2 of 2 convicted, one for a forged table |
| Status at p99 | 14 ms |
| Independent count | Passed: the exact total, 7,064 k-mers equal and 17,088 rightly absent |

The relay's machine was full at 50 to 60 MB/s, because each machine's tunnel has one thread, which moves about 25,000 packets a second. A fifth of 400 workers would need 400 MB/s.
So the runs below have only 2% of the workers behind the relay.

## Four hundred workers again
Both runs had 400 workers on 100 machines of two cores, uneven lines, 0.3% loss, 8 liars and 10% churn an hour. We stopped each once it could no longer finish within our budget of machine time.

| | 3 TB | 0.8 TB |
|---|---|---|
| Code | f92696b's two mends, on slightly older code | b340b92 |
| Notaries | 50, with no limit on their link | 24, on 4 Gbit/s in all |
| Mappers and reducers | 2,000 and 1,920 | 1,200 and 800, set by hand to keep the pieces large |
| Upload | 910 s, bound by the client | 167 s |
| Mappers committed when we stopped | 815, after 390 s | 635, after 280 s |
| Of those, run by notaries | about 260 | over 200 |
| Fewest workers online | 239 | 208 |
| Sessions that workers lost | 1,062 | 1,954 |
| Largest notary and worker, GB of memory | 1.15, 0.88 | 0.89, 1.10 |

The start of each was healthy: in the first, notaries sent 2.6 GB/s with 27 of their 100 cores. Then this happened:

1. Some 800 reducers start while every worker is mapping. The workers' machines are full, with half a core for each worker, of which the tunnels take about half.
2. Workers miss four heartbeats, and lose their sessions. **The scheduler ends all their attempts,** and does not take them back when they return seconds later.
3. Those tasks start again elsewhere, and fetch everything again. In the second run workers went on sending 550 MB/s, while their disks grew by only 100.
4. Each loss counts as a failure of the task, and after five a notary runs it. Now the notaries are full as well, and serve at a fraction of their earlier rate.

After the first run we blamed step 3's placement. A retry counted as a repair, which may be pressed on a full worker, and some one-core workers had seven mappers.
[That is mended](../../crates/core/scheduler/src/policy/needs.rs), and in the second run the attempts fell instead of doubling. **But it was the wrong guess at the cause:** the run collapsed all the same.
Step 2 is what turns overload into waste. It was a fixed timeout that overrode [the rule for slowness](../slowness.md), and has since [been replaced](../replaced/silent-workers.md).

A volunteer's PC has several times this much CPU and pays far less for a packet, so these machines are harsher than a real fleet. But a congested line at the operator's end would silence many workers in the same way.

Smaller findings:
- Coordinators with one core could not keep up with the start of a piped upload, whose first parts are tiny and each cost a question to a coordinator. We restarted the first run with four cores.
- Prefetching did almost nothing. In a fleet this small it takes one part for each mapper, and with pipes those are the tiny first ones.
- A second job had four mappers of 5 Gbases, on workers that we had limited to 10 GB of disk, half the default. They hit that limit 18 times, and then filled notaries' disks.
  So the scheduler underestimates such a mapper's scratch space. At the default limit, in the earlier run, they committed.
- Each notary that misses a ping makes the others survey the store, and while they do, `job status` calls all of them "not ready".

## A mapper of full size
One job of 5 Gbases of `natural` reads ran with `--mappers 1` on one machine. Its four workers had one core each, the default 20 GB of disk and 1 GB of memory, and no limits on their rates.
Each column is one run, and each gave the root of `assay reference`. Disk was sampled about ten times a second, with the files that have no name.

| The worker that ran the mapper | Before, release build | Before, debug build | After, debug build | Default limit |
|---|---|---|---|---|
| Peak disk, GB | 11.7 | 11.8 | **3.0** | 20 |
| Peak memory, GB | 0.57 | 0.46 | 0.47 | 1.5 |
| CPU over the whole job, s | 116 | 115 | 149 | |

The input is 1.3 GB, and the scheduler allows six times that until a mapper has finished. But a super-k-mer takes 16 bytes while it is sorted, against about 3 in the input, so the sorted runs came to about 6 GB.
The sorter then merged the first 32 runs into one, and held both copies until it had finished.

Now [a mapper whose runs would pass four times its kernel's memory scans its input in passes](../../crates/programs/tidewater/src/stage/count.rs), each for one range of buckets. This one takes four, and no longer merges twice.
No byte of its output changes. With the default memory, a mapper of under about 1.4 Gbases still makes one pass. The price is about 30% more CPU, on a task whose output takes far longer to send than to make.

These reads repeat so much that the output is only 0.44 GB. In a job of 20 TB it would be about 2.5 GB, and an output is on disk twice while its pieces are put in order. By arithmetic the peak would then be 6.3 GB.
That is under the scheduler's first estimate of 7.6, but over the 5.1 that it uses once it knows the outputs' size. We did not run that case.

## The cost of each pair
Too little machine time was left for another run of terabytes. So these runs keep the 400 workers, and make the lines a tenth as fast: 10/2 Mbit/s, with a spread of 0.5.
The notaries share 1 Gbit/s. Except in the third column, a twentieth of the workers are behind the relay, eight lie, and 10% leave each hour.
On separate machines there are twelve workers on each of 34 machines of two cores, with 80 ms between them and 0.3% loss. The widths were set by hand. Each column is one run, and the third had debug logging on.

| | 45 machines, b7ff150 | One machine, 15 cores, b7ff150 | One machine, 28 shared cores, b7ff150 | 45 machines, 08be23d |
|---|---|---|---|---|
| Workers; Gbases | 400; 60 | 400; 20 | 300; 11 | 400; 24 |
| Mappers and reducers | 1,200 and 800 | 800 and 400 | 600 and 300 | 800 and **100** |
| A piece, kB | about 30 | about 30 | 31 | 154 |
| The workers' cores | Full | Full | Full | Two thirds used |
| Outcome | **Stopped** after 330 s, at 7% | **Stopped** after 250 s, at 15% | Right, in 435 s | Right, in 816 s |
| Over the floor | | | **6.4** | **6.9** |
| Regenerated; run by notaries | 74; 13 | 7; 3 | 123; 1 | 479; 8 |
| Fewest workers online, failover aside | 282 | 264 | 283 | 393 |

```sh
assay lab hosts plan --out plan.toml --coordinators c{1..3} --notaries n{1..6} --relay r --workers w{1..34} -- --seed 78 --workers 400 \
    --link 10/2 --link-spread 0.5 --notary-link 1000 --relayed 5 --churn 10/3600 --liars always=2,once@count=2,once@shuffle=2,once@graph=2
assay lab hosts run DIR --plan plan.toml --bases 24G --seed 78 --mappers 800 --reducers 100 --check
```

**Overload no longer sends hundreds of tasks to the notaries, but a wide shuffle of small pieces crawls.** In the first column the workers sent 34 GB, which filled their uplinks. Going by the forecast's 7%, only about 3 GB of that were pieces.
Each worker sent about 440 packets a second of under 100 bytes, and 160 large ones. We did not account for all the large ones. What we did see:

- **Every reducer has a connection to every holder,** and iroh pings each connection from both ends every five seconds. That interval cannot be made longer. Each dial also probes every address of the peer.
- **Connections are made more than once.** In the third column 82,600 ended, among 44,850 pairs. A worker keeps 256 unused ones, for 25 s.
- **A slow dial falls back to the relay,** and keeps that path. So the relay's machine was full although only 20 workers needed it.
- **A worker's session shares a socket with its transfers.** Up to an eighth of a machine's packets were dropped at full sockets, and a quarter of the workers could not get back in.
- All this takes about a tenth of a core for each worker, in a profile with no peak. A volunteer's PC has that, and our machines did not. But the bytes would be the same on a real line.

The last column tests that explanation with an eighth of the first's reducers, and there the workers stayed online. In mid-shuffle we killed the leader, and wiped one notary's disk. All but two workers were back within 15 s,
and the store had all its copies again before the job ended. Seven of the eight liars were convicted. We did not keep the logs that would show whether the eighth had lied.
An independent count found the exact total of 19,192,051,555 k-mers, 30,564 sampled ones equal and 75,842 rightly absent. Status took 12 ms at p99. The largest notary took 0.45 GB of memory, and the largest worker 1.25.

That run is slow for another reason. With only 100 reducers, three quarters of the lines have nothing to send once the shuffle is over, and most of the time went in waiting for the rest to send their tables and shards.
The input was sent 1.9 times. The ETA was off by up to half of the job's time. We have not held the simulator to this run.

## What stood between 0.2.0 and 20 TB
1. **Three terabytes have to finish.** The mends for silent workers came after the last large run, so we do not know whether they are enough. The simulator has not been held to such a run.
2. **The cost of each pair has to fall.** At full size a piece is about a megabyte, so it matters less there than above. But a young grid of some hundred slow lines is exactly this case. We would try, in this order:
   a planner that makes fewer and larger pieces, closing a connection as soon as nothing more is wanted from it, and a shuffle in two levels.
3. **A worker's session needs a socket of its own,** as a notary's has, and a timeout that stays long after a reconnection. Today each new session starts again at 1.6 s.
4. **Every worker dials every notary,** because a mapper's parts are scattered by hash. With 25,000 workers and ten notaries, that is 25,000 connections each. The notaries' pings to each other still share a socket with that traffic.
5. **One client uploads 370 to 500 MB/s here,** so the upload alone is as long as the floor. An import from a bucket is shared among the notaries, but has not been run at this size.
6. **There is one relay.** It takes about 5 ns of CPU a byte on loopback, and at full size, simulated, it carries 2 TB. It also carries the pings of every connection between two peers behind NAT. The scheduler does not prefer workers that need none.
7. **An idle fleet's uplinks are unknown,** so some of the largest tasks go to the slowest lines. Simulated, the last 1% of the tables takes up to 1,400 s.
