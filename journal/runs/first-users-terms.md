# Terabytes on the first user's terms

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

### Workers at their limit of memory
Of 2,079 workers, one restarted, at 1.5 GB. It was a liar of the lab's that forges a reducer's output, and it did so as the first reducers finished. No honest worker passed 1,140 MB.
The earlier runs had about as many restarts as liars, so that may be their cause too. We did not record who restarted then.
