# Terabytes on the first user's terms

- **Result.** The first run, of 2 TB, **collapsed** after its upload. With its causes mended, **1 TB ended in 29 minutes with no help,** through a killed leader, a slow notary and two losses of power.
  That is 1.46 times the least that its bytes need on the link, and half as long again as the simulator said.
- **Not shown.** 2 TB was not run again, and **20 TB is still owed.**

Each question was written before its run.

| Run | Question | We predict | Stop it if |
|---|---|---|---|
| One machine | Do the scripts work, with routers that shape the link, and one notary whose disk is a third of the others'? | | |
| Ten machines | Can a virtual machine route 1 Gbit/s through one queue? One machine cannot show what its tunnels cost. | Yes, with packets of 9 kB | |
| 2 TB | Does the simulator's time hold with 1,000 workers, behind a link that is shaped outside the program? Do the promises hold when trusted machines fail at the peak? | 3,200 s, and 350 core-hours | Nothing is saved, committed or proven for five minutes |
| 1 TB | With that run's faults mended, does such a job end? Do the promises hold when the same machines fail while the seals fill the link? It is half the size so that 20 TB can still be tried twice. | 1,850 s, and 190 core-hours | The same |
| 20 TB | Does one build run the brief's job with liars, churn and a killed leader, and with no help? | 1,500 s, and 450 core-hours | The same. It starts only if the run before it held. |

## The setting
Every packet between the operator's site and the rest passes a router, through VXLAN, where `tc tbf` holds it to 950 Mbit/s with 60 ms of buffer. The notaries are told 1,000. Round trips take 40 ms.
One router passed 865 Mbit/s, and only 674 beside 18,000 small packets a second. So **each direction has four, with a quarter of the link each,** and packets of 16 kB. That is harsher than one queue: a few flows cannot fill it, and probes meet different waits.
The workers' lines, of 100/20 Mbit/s, are the program's own limits. No worker is behind a NAT, and each has one core, of a host whose two cores seven or eight of them share.
The client makes the reads and has only 21 GB of scratch space, so its parts take 0.18 bytes a base, where one window gives 0.10.

On one machine, jobs of 3 and 2.4 Gbases ended with these scripts, one with a full notary. Their tasks had the full size, but their fleet of 12 showed none of what follows.

## 2 TB: it collapsed
Commit c5922bff, with 1,001 workers on 143 hosts, 20 liars, 40 notaries of one core, and a tenth of the workers replaced every 270 s. **It is a miss,** and cost 335 core-hours. The simulator gave 2,504 s and no storm.

| Seconds | What happened |
|---|---|
| to 660 | The upload used 746 Mbit/s, which is 79% of the link. |
| 670 to 1,170 | We cut one notary's line to 5 Mbit/s for six minutes, killed the leader for 40 s, and cut the power of a notary and a coordinator. The upload went on at 646 Mbit/s. **Traffic between workers fell from 300 MB/s to 23.** |
| | Those two stayed off for 330 s and not 45, since our script read a file that the lab had not synced. Both then caught up within seconds. |
| to 2,395 | The upload ended, at 650 Mbit/s on average. It was acknowledged at 2,503. By then 2,935 mappers had been run again, and the input had left 1.4 times. |
| 2,560 to 2,630 | The first 200 reducers finished. Notaries ran 460 tasks, which was far too many. |
| 2,633 | **The notary with the small disk had no room to run a mapper, and the leader halved the pass.** That deletes every mapper's output. 2,500 mappers began at once. |
| from 2,660 | They turned to the notaries. The outbound link carried 100,000 packets a second, of 1.7 kB, and the virtual routers began to lose some. Workers lost their sessions, and 327 took themselves to be behind a NAT. |
| 2,840 to 3,020 | We raised the limit to 1,200 Mbit/s, which did not help, and then cancelled the job. It had proven 26 reducers of 4,000. |

| Cause | Mend | By itself |
|---|---|---|
| A notary's full disk halved a pass, because "after the notaries there is nobody else to turn to". There were 39 others. | Others are tried first. [An independent check](check-of-pipelines.md) found that our first mend tried them without end. | A simulated job with one full notary of four has no passes, where it had three. |
| [The window on mappers](../work-in-time.md) left out all whose split some worker had. But if that worker is slow, they ask a notary. | Runs that fetch a worker's copy have a window of their own. | After a halving, 36 such runs begin at once, and not 275. In a tenth of this job, halved by force, the input leaves 1.02 times, and not 1.07. |
| With one of the three probed notaries off, the governor believed the slower of the other two. | It believes the quicker. | On the modelled line, with one of those two busy, a worker uses over 70%, and not 5%. |
| [Probes](../probe-rounds.md) filled three notaries' cores. | Workers that trickle rest. | It changes little below 4,000 workers. |
| Those three were slow, one of them was the site's only lender, and [the upload's window](../upload-past-slow-notaries.md) took their delays for a full link. | Two lenders, and a window that counts only the parts on the link. | See there. |
| Graph tasks that waited for their worker's core counted as late, and went to notaries. | They may wait. | 200 such runs fell to none, in a simulated test. |

The first cause is certain, from that notary's log. The second and third are inferred, and then shown in models. **The simulator does not collapse even when we force the halving.** It has no governor, no packets and no sessions on the link, so there 3,000 downloads only share it.

**A wrong guess.** We first tested the new window by killing holders, and the test passed without it: repairs go to a worker that has the split, however busy that is. Only a new pass spills over.

### What clients saw
An independent check held the clients' record against nine promises. **Eight held.** All 152 small jobs equalled the reference, and all 441 fetched results verified. No job was lost or doubled, and no status went backward. All 8 convicted workers had lied.

**"Every job ends" did not hold:** the main job collapsed and was cancelled, so its answer is unchecked. Two of ten liars, both in it, were still unconvicted. During the collapse no coordinator answered for 42 s, against 6 s at most during the faults. While one notary was slow, up to 31 of 40 were not ready. The power loss emptied two hosts' `cluster.json`; neither host had workers.

| Submitted | Small jobs | Median, s | Slowest, s |
|---|--:|--:|--:|
| Before the faults | 37 | 10 | 33 |
| Slow notary, leader killed, power lost | 18 | 23 | 59 |
| Two hosts still off | 7 | 32 | 69 |
| After their restart | 70 | 13 | 31 |
| From a minute before the collapse | 20 | 145 | 354 |

## 1 TB: it ended
Commit 3ebdbf4f, with 1,000 workers on 125 hosts, 20 liars, and 24 notaries with 27 cores. A tenth of the workers was replaced every 170 s, so 1,048 left during the job. It took **1,768 s,** and the run cost 226 core-hours with its check.
The result agrees with an independent count: the total of 376,968,320,206 k-mers, and 429,661 sampled ones. Its root is 1f0f3bba, with seed 76.

| Seconds | What happened | The link in; out, Mbit/s |
|---|---|---|
| to 780 | The upload of 77 GB. **It used 97% of the link,** where the last run's used 79% before its faults. | 922; 889 |
| to 950 | The notaries read every part again, and acknowledged at 851. The last mappers ended at 908, and no reducer could finish before them. | **116**; 362 |
| to 1,234 | The seals began. We cut one notary's line to 8 Mbit/s for 240 s, killed the leader for 40 s, and cut the power of a notary and a coordinator for 45 s. | 811; 381 |
| to 1,720 | The rest of the seals. The notaries' hosts were 75 to 90% busy, so their cores may have been the limit. | 751; 217 |
| to 1,768 | The last seals, and the summary. | 113; 18 |

| | Real | Simulated |
|---|---|---|
| Seconds; of those, until it was acknowledged | 1,768; 851 | 1,152; 480 |
| The least for its 77 GB of input and 67 GB for the seals, at 950 Mbit/s | 1,213 | |
| Times that the input was sent | **1.39** | 1.10 |
| Outputs made again; tasks run by notaries | 6,452; 101 | 1,856; 111 |
| ETAs within a quarter of the time left | 52% | 23% |
| A request for the status: median; slowest 1% | 56; 238 ms | |

**The simulator's error is -35%,** and 371 of those 616 s are in the upload. We told it 0.17 bytes a base, but its upload is quicker than the link allows for that, so it was probably not given this job's link or bytes. We did not settle which. After the acknowledgement the error is -27%, with none of the faults simulated.

    profile tidewater-1g 1 --workers 1000 --cores 1 --notaries 24 --notary-cores 1 --upload-cores 8 --bases 480000000000 --disk-mb 2900 --churn 2.1 --link-mbit 666 --lie-in 0 --nats 0 0 --assume-bytes 0.17 0.44 0.083 0.057

![The run of 1 TB](first-users-terms.svg)

[Where the time goes](../where-time-goes.md) has its tables. These are still to be mended:

- **The inbound link idles for 170 s around the close.** [We found no small mend](#why-the-close-stays-as-it-is).
- **It had 2,126 mappers and 3,840 reducers,** although `--input-size` was given. [The new widths](../widths.md) should have made about a sixth as many pieces. [One of the two causes](../widths.md#a-declared-size) is mended since.
- About 3,500 outputs were made again in two bursts, around 1,350 and 1,660 s, while few mappers ran. [They were reducers and their graph tasks](#the-two-bursts).
- The notary with the small disk was full from 15 s after its restart, and was still given work. It gave up 144 attempts.
- An interrupted `job fetch --only` began again from nothing. Every fetch did, since it cleared its hidden folder. It now keeps the files there that have the right hash, so only those that were under way come again. After a cut at 56 of 85 MB on a line of 200 Mbit/s, the rest took 1.5 s, and not 3.6.

### Why the close stays as it is
We had read the 170 s as the notaries' reading, and then the last mappers. The job's profile shows that the two overlapped. Seconds count from the acknowledgement.

| Seconds | What happened |
|---|---|
| -71 to 0 | The notaries read every part. Meanwhile about 130 mappers ended. Most of the last ones had needed 40 to 100 s to fetch their splits, since the outbound link was full until the upload ended. |
| 0 to 48 | Ten stragglers ended. Each had queued or fetched for 70 to 230 s. |
| 58 | The last split's mapper ended. It began after the acknowledgement, and fetched for 46 s, with the link mostly idle. We do not know why. |
| 67 to 86 | The first 500 reducers ended. |

| Option | What it could gain | Why not |
|---|---|---|
| Skip the reading | Under 71 s, since the mappers needed most of that time anyway | [It once acknowledged a job without its input](twenty-terabytes.md#closing-the-upload). |
| Deal the last split before the reading | 10 s, until the next straggler | The upload would need a state between open and acknowledged, in the ledger. |
| Race the stragglers as eagerly from the upload's end as after the acknowledgement | At most 58 s, with the row above | It needs that state too. And the races would download while the outbound link is busiest. |

That is at most 3% of this job. None of it was tried.

### The two bursts
They were not bursts of losses. **Reducers whose outputs had been lost before their seals were made again over minutes, and ended together.** Each counts six times, with its five graph tasks. This is inferred from the job's status and the workers' samples, since no log names a restored output.

| Seconds | Reducers made and not sealed | Seals queued | Reducers running on workers; never yet made | Outputs made again in the next 110 s |
|---|--:|--:|---|--:|
| 1,317 | 347 | 0 | 1,880; 1,693 | 1,650 |
| 1,612 | 577 | 53 | 472; 87 | 2,250 |

At both moments the notaries had run out of seals, with hundreds of reducers unsealed. In the second, up to 385 of the running reducers had been made before, and six times that is 2,310.
A reducer that is made again needs a piece of every mapper. The workers with the slowest lines, of 4 to 6 Mbit/s, sent at their limits throughout, while most used under 60%. Reducers ended in waves for the whole job, first runs too, probably whenever the last such holder's output had been sent or replaced.

The cause is the wait for a seal: up to 800 were queued, for about 150 s each, while a tenth of the workers left every 170 s. That is twenty times the brief's churn. **It explains only about 250 of the 600 or more reducers.** The rest may have been redone for slow holders, or after the two changes of leader, and the record cannot tell. We changed nothing.

The slow notary withdrew and rejoined 31 times in its four minutes, mostly within seconds. No other withdrew.

### What clients saw of it
An independent check held the clients' record against nine promises. **All nine held.** All 91 small jobs equalled the reference, and all 265 fetched results verified. No job was lost or doubled, and no status went backward. All 17 convicted workers had lied. The coordinators were silent for 7 s at most.

The main job finalized, but this check has no reference for it. One of 18 liars, with one lie in it, was not convicted. During the faults up to 21 of 24 notaries were not ready. The one that lost power stayed unready: its disk was full.

| Submitted | Small jobs | Median, s | Slowest, s |
|---|--:|--:|--:|
| During the main upload | 45 | 11 | 25 |
| After it, before the faults | 7 | 9 | 50 |
| Slow notary, leader killed, power lost | 12 | 22 | 53 |
| After the faults | 27 | 13 | 28 |

## Workers at their limit of memory
At 2 TB one of 2,079 workers restarted, at 1.5 GB. It was one of the lab's liars, and it did so as the first reducers finished. At 1 TB none restarted, and the only three that passed 1.1 GB were liars too.
The earlier runs had about as many restarts as liars, so forging may be their cause as well. We did not record who restarted then.

## What the mends cost `commons`
**It got 3% slower,** all of it in the upload. We have not found which change did that. These are `lab bench commons --legs hostile --seed 11`, in turn on a machine that ran nothing else. The last run was cut off for want of time.

| | Seconds | Of those, the upload | Over the roofline | Input sent, times |
|---|---|---|---|---|
| Before, ff67251d | 255, 243, 251 | 100, 100, 102 | 1.29, 1.23, 1.26 | 1.18, 1.15, 1.16 |
| After, e1b8dcd9 | 261, 258 | 108, 110 | 1.32, 1.30 | 1.15, 1.12 |

## For 20 TB
On one machine, 18 Gbases from eight sources ended in two passes and 47 s, on disks that held three quarters of the shuffle. Its sources need `--no-grouping` if they run on the notaries' machines, whose disks the scratch files would share.
A notary with 24 GB free gives 6.9 GB of the room that `cluster status` counts, and the job needs about 2,260 GB. So 330 such notaries can take it, or 322 if it declares 19 TB.
