# Where the time goes

- **Question.** The first user's job had only been simulated, and our real benchmark has a twentieth of her link. Where does the time go at full size, and on a real 1 Gbit/s?
- **Answer.** In the operator's inbound link. The job takes 1.15 to 1.21 times the least that its bytes need there, and the volunteers mostly wait for it. Only fewer bytes can gain more than a sixth.
- **Status.** Current. **The full size is simulated.** It takes over six hours, and we cannot rent 25,000 machines. The largest real run on such a link has [a twentieth of the reads](#one-terabyte-behind-routers), on the whole link. With faults it took 1.46 times that least.

## The table
All runs have `ocean` reads, 2% liars and churn. The **limit** is the bytes that must come in, over the link's rate: the upload, and then what the seals read. Neither can overlap the other, since both use that link.
Times are seconds from the start of `job submit`. A machine runs many tasks, so we count tasks.

| | Simulated, 20 TB | Real, 0.5 TB | Real, 1 TB, before reads were grouped |
|---|---|---|---|
| Commit | 733be283 | cc2b0c89 | cae4e77b, with the recorder of these tables |
| Workers; notaries; link | 25,000; at one site; 1 Gbit/s | 400; 12; 950 Mbit/s | 1,250; 24; 950 Mbit/s |
| A tenth of the workers is replaced every | Hour | 180 s | 180 s |
| **It took** | **23,412** (6.5 h) | **714** | Stopped at 1,939, with no reducer done |
| **The limit** | 20,357, with packets' headers | 591, for 36.2 and 33.9 GB | About 1,960, for 125 and 108 GB |
| Over the limit | 1.15 | 1.21 | |
| Acknowledged | 9,959 | 358 | 1,613 |
| Mappers done: half, 90%, all | 5,310; 9,290; by 10,920 | 170; 296; 356 | 797; 1,501; never |
| Reducers done | 15,780; 20,880; by 22,430 | 393; 430; 466 | |
| Graph tasks done | As the reducers | 437; 468; 505 | |
| Sealed | 16,610; 21,650; 23,410 | 548; 664; 707 | |
| The tail: from 90% sealed to the end | 1,760, of which 490 with an idle link | 50, of which 29 with an idle link | |
| Times that the input was sent | 1.15 | 1.20 | 1.8 by then |
| Outputs made again | 10,766 of 416,551 | 1,218 of 13,203 | 1,527 of 3,990 mappers |
| A request for the status: median; slowest 1% | | 44; 62 ms, of which 40 are the round trip | |

Two more simulated seeds took 23,916 and 24,030 s. The simulated milestones are interpolated between rows that are 960 s apart.
The real result agrees with an independent count: the total of 188,484,703,559 k-mers, and 862,100 sampled ones. Seven workers lied, and those seven were convicted.

### What the machines did, in the real run of 0.5 TB
These are measured every three seconds on each host. Sending and receiving are the time that the bytes would take at the line's full rate. A worker can do several things at once, so its shares need not add up.

| Until | s | The link in; out, Mbit/s | Notaries' hosts: cores; waiting for disk | Workers: computing; sending; receiving | Waiting with a task; with none | Workers' hosts: cores; waiting for disk |
|---|---|---|---|---|---|---|
| 90% of the mappers were done | 296 | **929**; 867 | 32%; 0.6% | 7%; 28%; 9% | 29%; 9% | 45%; 0.1% |
| The acknowledgement | 357 | 665; 777 | 39%; 1.7% | 6%; 23%; 8% | 36%; 0% | 43%; 0.2% |
| 90% of the reducers were done | 430 | 469; 191 | 28%; 0.3% | 23%; 37%; 8% | 8%; 0% | **96%**; 0.5% |
| 90% were sealed | 664 | **950**; 108 | 47%; 0.4% | 7%; 18%; 1% | 21%; 61% | 37%; 0.1% |
| The end | 714 | 399; 62 | 32%; 0.7% | 2%; 10%; 1% | 24%; 74% | 17%; 0.1% |

A worker that waits with a task is mostly a reducer whose mappers' input has yet to be uploaded. One with none waits for the notaries to take what has been made.

| Seconds: median, slowest 1% | Queueing | Fetching | Computing | Waiting for its check |
|---|---|---|---|---|
| Mappers, the first 90% | 0.2, 1.2 | 1.7, 6.2 | 1.3, 3.4 | 0.5, 19 |
| Mappers, the last tenth | 0.2, 15 | 7.0, 24 | 1.8, 4.5 | 0.7, 458 |
| Reducers, the first 90% | 46, 384 | 321, 347 | 7.9, 17 | 137, 265 |
| Reducers, the last tenth | 106, 406 | 274, 346 | 7.3, 16 | 270, 308 |
| Graph tasks, the first 90% | 38, 75 | 0 | 2.0, 5.8 | 91, 224 |
| Graph tasks, the last tenth | 38, 88 | 0 | 1.5, 5.0 | 225, 270 |

![The run of 0.5 TB](where-time-goes.svg)

### Why the last were last
**They waited for others.** The last tenth of the reducers computed no longer than the rest, and only 3% had been run twice. They stood at the back of the queue for the link.
The last mappers were late because their parts were uploaded last, and then shared a full outbound link.

The 123 s over the limit are these:

| s | |
|---|---|
| 7 | The upload used 98% of the link. |
| 18 | The end of the upload, in which the notaries read every part again. |
| 37 | No reducer can finish before the acknowledgement, and then all computed at once. Ten workers shared three cores, so real PCs would be quicker. |
| 29 | The last seals, the notaries' runs of broken ones, and the summary. |
| 33 | 3.9 GB that came in twice, or for audits, timings and the notaries' own runs. |

In the simulation the link is 93% full, which is all that headers leave, from the first minute until a quarter of an hour before the end. It has 2,405 s of further bytes, and is idle for 650 s.

## One terabyte, behind routers
[This run](runs/first-users-terms.md#1-tb-it-ended) is later than those above: commit 3ebdbf4f, 1,000 workers, and a link of 950 Mbit/s that routers enforce. Trusted machines failed between 994 and 1,234 s. It took 1,768 s, and its limit is 1,213.
With the same mends, [the simulated 20 TB](runs/the-links-last-tenth.md) take 6.2 hours.

| Until | s | Payload in; out, Mbit/s | Notaries' hosts: cores; waiting for disk | Workers: computing; sending; receiving | Waiting with a task; with none | Workers' hosts: cores |
|---|---|---|---|---|---|---|
| 90% of the mappers were done | 683 | **882**; 856 | 62%; 0.8% | 4%; 12%; 4% | 35%; 42% | 41% |
| The acknowledgement | 850 | 482; 735 | 60%; 1.7% | 5%; 18%; 5% | 42%; 25% | 51% |
| 90% of the reducers were done | 1,431 | 599; 206 | 74%; 0.7% | 10%; 25%; 5% | 25%; 19% | 75% |
| 90% were sealed | 1,651 | 779; 176 | **90%**; 0.8% | 6%; 18%; 3% | 26%; 47% | 52% |
| The end | 1,768 | 383; 45 | 69%; 2.3% | 4%; 19%; 3% | 9%; 72% | 43% |

| Seconds: median, slowest 1% | Queueing | Fetching | Computing | Waiting for its check |
|---|---|---|---|---|
| Mappers, the first 90% | 15, 43 | 35, 102 | 2.5, 8.9 | 2.5, 46 |
| Mappers, the last tenth | 1.1, 155 | 71, 165 | 7.3, 29 | 3.2, 156 |
| Reducers, the first 90% | 89, 854 | 152, 903 | 4.6, 27 | 47, 280 |
| Reducers, the last tenth | 97, 471 | 155, 415 | 4.6, 23 | 285, 398 |
| Graph tasks, the first 90% | 8.5, 64 | 0 | 2.0, 11 | 40, 271 |
| Graph tasks, the last tenth | 7.6, 289 | 0 | 1.5, 9.2 | 265, 375 |

Again the last waited for the notaries, and computed no longer than the rest.

## With no limit on the link
On 500 small machines, [a try of 20 TB](runs/twenty-terabytes-unaided.md#the-second-try-the-disks-filled) has its own table. This one is of the 4 TB that ended, at commit ce325aed, on disks that hold a third of the shuffle at a time.

| Until, s | For | What the job waited for |
|---|---|---|
| 440 | 440 | 96% of the upload, at 1.1 GB/s, with the first pass's mappers beside it |
| 607 | 167 | The last 4% of the upload, and the close |
| 945 | 338 | The first pass's reducers, graph tasks and seals |
| about 1,620 | 675 | The second pass, half of it in mapping again |
| 2,345 | 725 | The third pass likewise, and the summary |

So three fifths of the time go to passes that a fleet with ample disks would not need, and mapping again is half of that.

## What stands in the way
1. **The upload, 43% of the wait.** In one window, grouped reads take 0.099 bytes a base. This run's took 0.151, since its client had 17 GB of scratch space for 66 GB, and sent plain parts while it read.
   With room for one window, the limit here would be nearer 490 s. [A second anchor](read-coder.md) would save another tenth.
2. **What the seals read, 0.141 bytes a base,** as [predicted](packed-witness.md). [A seal with no witness](runs/seal-without-witness.md) would take 27% off the simulated wait, for more of the notaries' CPU.
3. **The trusted side's CPU.** Here the client took 5.4 ns a base, the notaries 22 and the coordinators 2, on virtual machines. `assay reference` takes 12 to 16 on ours. The link hides that at 1 Gbit/s, but 10 Gbit/s would need about 75 such cores for the notaries.
4. **Reducers were not [paced](paced-reducers.md) here.** All 1,920 ran at once, and their outputs then waited for minutes on PCs that leave. That cost the volunteers 9% more runs, and the job little.

## The run that was stopped
We wanted the table of the older build first, at twice the size. It measured our hosts more than the grid: 25 workers shared two cores, which were 92 to 97% busy, and the workers got only half of that. The rest went to the virtual network, or was stolen. So **it is no baseline.** It still showed these:

- The planner chose 3,990 mappers and 4,000 reducers, so a piece had 18 kB. Every worker held reducers from the first minute. Each took about 330 MB and 3.5% of a core, in packets of 700 bytes, while its uplink was 5% busy. The widths still follow that rule.
- The outbound link was full from the third minute on. A split of 31 MB took a median of 67 s to fetch, so some 260 mappers ran at once, and outputs were lost nearly as fast as they were made. [Copies of the input](split-copies.md) and [the governor's mend](site-queue.md) came after it.
- The upload reached only about 700 Mbit/s, and closing it took two to three minutes. Its notaries had one core each, of which up to half was stolen by their hosts.

For its first six minutes, the virtual network also held the site to 1 Gbit/s. That limit is shared evenly among hosts, so the one client got too little, and we took it off. In both real runs, then, **the link and the lines are the program's own limits,** with round trips of 40 ms and no NAT.

## How to make it again
[measuring.md](../contributing/measuring.md#terabytes-on-many-machines) has the commands. `lab hosts timeline` prints the real tables. The real run had 3 coordinators' hosts of 2 cores, 12 notaries' of 3, 40 workers' of 3, and a client of 8, which also made the reads.

    assay lab hosts plan --two-copies ... -- --workers 400 --link 100/20 --link-spread 0.5 --disk 3500MB --notary-link 950 --sites 1 --seed 82 \
        --liars always=2,once@count=2,once@shuffle=2,once@graph=2 --churn 10/180
    assay lab hosts run ... --shape ocean --seed 82 --bases 240G --check -- --input-size 500GB --result-size 25GB
    cargo run --release -p assay-sim --example profile -- tidewater-1g 201

The root is ff284eb0. Fetching the result of 19.2 GB took 164 s, which is 98% of the link. The two real runs cost 127 core-hours, of which 79 went on the one that was stopped.
