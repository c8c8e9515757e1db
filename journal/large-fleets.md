# A fleet of 100,000, and ten million tasks in the queue

- **Problem.** An independent check found that a tiny job took 1.7 s among 60,000 idle workers and 0.24 s among four, that a failover took 9.7 s with 2 million tasks, and that
  a grid could accept only 3 million tasks. The benchmark for idle fleets had stopped working, and no test had noticed.
- **Decision.** The leader's cost follows the work, and not the fleet or the queue. It keeps the fleet's figures as workers change, and visits only the busy. A job that waits has no state for
  its tasks. A new leader begins with the unproven ones. A full grid gives each newcomer its own time to return.
- **Result.** A tiny job among 100,000 workers takes 0.29 s, and that failover 2.6 s, with 10 million tasks queued in 3 GB. [100,000 workers finalize 1.6 million tasks in 335 s](#on-a-quiet-machine). **[A surge still slows a job 1.5 times](#on-a-quiet-machine) while it arrives.** See [the figures](#figures).
- **Status.** Current. The code is `state/census`, `state/task_room` and `state/takeover` in the scheduler, and `gateway/capacity` in the coordinator.

## Idle workers

A tick went through every runner about a dozen times: for leases, disks, the limits of accounts, uplinks and their medians. The view for people did so five times a second. Each job ranked the fleet afresh, worked out
quotas over all of it, and had its end sent to everybody, which alone was 75,000 packets.

| Option | Why, or why not |
|---|---|
| Tick less often, as before | The tick grew to 2 s at 100,000 workers, and every wait of a small job with it. |
| Medians from a sample of neighbouring keys | Not built. Anybody can make keys that are neighbours, and so be the whole sample. |
| Medians from a histogram | Not built. It would have changed every simulated run a little, and hidden mistakes of ours among those changes. |
| **Exact figures, kept as workers change** | A two-level multiset gives any quantile in about a thousand steps. |
| **Review the busy, and 512 of the others in turn** | An idle worker's assumed rate and its limits follow the medians, so it needs a look now and then. At 100,000 that is every 10 s. |

A fleet of up to 512 is reviewed whole, as before. A simulated attack on 100 workers took 751.4 s with and without the change, with the same assignments counted.

A job's end now goes to the notaries, and to the workers that were given any of it or listed any of it. We feared for a worker that has only a cached input when the leader changes, since the new one never learns of that.
But a worker already drops, at each inventory, all that belongs to jobs which it does not list. Its idle connections time out.

These still visit the whole fleet: the first job of a program (two rankings outlive their jobs), the note of accounts for the next leader (every 100 s at this size), a draw of auditors that meets accounts without the
job's program, and a placement that no worker suits. We left the draw alone because results rest on it.

## Queued tasks

The ledger refused a job for which the leader had no memory. It now accepts 15 million tasks, and the old limit decides which jobs are active. Others begin in order, so a stream of middling jobs cannot starve a large one.
Each submitter has 100,000 tasks beside that, so a tiny job passes. The ledger keeps a stage's tasks only as far as the last that anything has happened to.

Our test expected a waiting job to add nothing for its tasks to a snapshot. It adds one byte for each task of its first stage, which says where its input ends. We left that.

One cost remains. An upload that was mapped early, and turns out at its close not to fit, loses its mappers' outputs, and they are made again in its turn. Before, it was refused.

A result kept 16 bytes for each contributor. We meant to move those lists to the store, and then found that their only reader shows the first hundred and two sums. So that is what is kept.

## The takeover

"Skip the proven tasks" was not enough, as reading the code showed. Every unfinished task wakes those of its inputs that have no holder, which under a new leader is all of them, and each then came up again at every tick.
And inventories of 200,000 outputs were read in one turn of the loop. So in a stage of over 25,000 tasks, a proven one is looked at when its holder is heard, or once all have been. Further pages of inventories
are read 25 a step, and nothing is restored while any is unread.

## A surge

A worker that found every coordinator full tried them all again four seconds later. A million such workers are 750,000 handshakes a second.

| Option | Why, or why not |
|---|---|
| A longer fixed pause | Not built. A pause that suits a million leaves places empty for an hour when ten wait. |
| A pause that doubles at the worker | Not built. The newest would try most often, and get the places. |
| **The coordinator books a time for each, 20 ms apart** | Fifty tries a second, whether 1,000 wait or 180,000. Beyond that they share an hour. |

A worker whose account was at work just before is not put in that line. Otherwise the restart of one coordinator would keep holders of outputs away for an hour.

Our first benchmark made coordinators small by giving them 128 open files. The newcomers' handshakes then took every file, and the API stopped answering. A deployed coordinator keeps 4,096 back, so the lab now limits the sessions themselves.

## Figures

Commit 4d78032f, as a release build on one quiet machine of 32 cores and 128 GB. **Each figure is one run, and none was run in turn with the old code.** The earlier figures are the independent check's, on four to six busy cores,
so part of each gain is the machine, and we do not know what each change gains by itself. A process there may open 20,000 files, so 100,000 workers need seven coordinators, which shared six cores.

| `idle --workers 100000 --coordinators 7 --watch 15` | Before, with 60,000 | Now | Aim |
|---|---|---|---|
| A job of 1 Mbase, median (worst) of ten, s | 1.67 | 0.29 (0.58) | 0.5 |
| The leader's scheduler; all of the leader, in cores | 0.15; 0.41 | 0.05; 0.42 | |
| The leader's peak, MB | 420 | 615 | 700 |
| From its death to a new leader; to all being back, s | 1.5; 12.2 | 3.1; 12.1 | 15 for all |

The dead leader is restarted after two seconds, as its service would be. The leader had a seventh of the sessions. At 18 kB each, a third would add 340 MB, and miss the aim.

`dispatch --tasks 1990000 --queued 5 --kill-leader-at 90`, on 8 of the cores: work resumed **2.6 s** after the leader's death, from 9.7. With 9.96 million tasks queued behind that job, the largest coordinator took
**2.95 GB,** where the job alone had taken 2.87. It ran 13,300 tasks a second, the failover included.

### The surge misses its aim while the newcomers arrive

`surge` has 2,997 workers in, and 29,970 come at up to 5,000 a second. It ran on the other 24 cores, and shared a disk with that `dispatch`.

| | Three jobs before | The first after | The second | The third |
|---|---|---|---|---|
| Seconds | 11.0, 12.0, 12.1 | **45.7** | **19.5** | 10.3 |
| The coordinators' CPU-seconds | 24 to 26 | 114 | 38 | 24 |
| Workers put off, each second | 0 | 680 | 750 | 410 |

Waiting workers cost the jobs nothing. Their arrival does: a new account, and a handshake with each coordinator, which nothing puts behind the sessions' messages. The newcomers also create their folders on the disk of
the coordinators' logs, which is the lab's doing. We have not told those causes apart.

### The swarm of 100,000 did not finish

`swarm --workers 100000 --coordinators 7 --legs rough --t 600` has 1.6 million tasks and a shuffle of 4,000 by 4,000. All workers were in after 91 s, and all mappers were done 60 s later. Then the workers' 20 cores were full.
Five minutes into the job, 794 reducers had finished, 19 were proven, and 5,700 outputs had been made again. The machine's memory had gone from 15 to 122 GB, and the lab ended, presumably for want of more.
The leader kept its term, and its scheduler was busy for 27 to 80% of the time. We did not find out what held the memory. Connections that are kept for the whole job are our first guess.

That guess was only a part. These runs had 12 to 20 cores of a busy machine, and none finished.

| Run | What it showed |
|---|---|
| 20,000 workers, 4,000 by 4,000 | Reducers of tiny pieces had no window, so all 4,000 began at once, ran late and got rivals. 15 were done after 110 s. |
| The same, with the usual window | 696 were done after 60 s. The exception dated from when connections were not kept, and is gone. |
| 100,000 workers | 693 reducers were done 170 s in. Memory had grown by 77 GB since the job began, and we stopped it. |
| 100,000 workers, 2,000 by 2,000, and 1.6 million tasks | The shuffle was proven after 61 s, in 40 GB. Graph tasks then ran at 1,400 a second, with seven coordinators on three cores. They were sealed at only 200 a second: a table with over 512 shards has no joint seal. |

A heap profile of 250 workers has no single culprit. Connections hold about a quarter of what the job adds, and the records of fetched pieces a fifth.

## Later tries at the surge and at 100 TB
A newcomer that is told to wait over 30 s now tries no other coordinator, which should save two handshakes of three. It is timed [below](#the-surge-again).

A tenth of the 100 TB job, with tasks of the full size, simulates at 1.95 times its floor on 4 Gbit/s, and 2.38 on 1 Gbit/s (`profile tenth 61 --bases 4.76e12 --workers 10000 --mappers 800 --reducers 500 --graph-tasks 50000`).
80 TB on 100,000 PCs takes 2.76 with that seed. There the operator's link idles for about 1,000 s after the last mapper, which is what one home line needs for a mapper's 2.8 GB. Smaller mappers at the end of an upload should shorten that. They are not built.

## The swarm finishes

`swarm --workers 100000 --coordinators 7 --legs rough --t 600` now finalizes 1,601,561 tasks in **422 s**, with the reference's root. **Its shuffle is now 1,000 by 4,000.** We did not make pieces cheaper: 4 million take the workers about 15 GB,
so 4,000 by 4,000 would still not fit. Each row is one run of a release build with that shuffle, on a machine whose other cores were busy. The changes were not run apart, so the only figures for one by itself are shares of a profile.

| Build | Cores (coordinators') | What happened |
|---|---|---|
| 83f7fabc | 20 (3) | Up to 2,300 shards a second until 90 s, and then about 150. Stopped at 172 s, with 7% proven. |
| The allowance, sealers and reviews | 28 (5), five of them shared with compilers | 1,400 to 4,400 a second. After the leader's death every session was lost. Stopped 100 s later. |
| And the greeting, more attempts, and the lab's addresses | 20 (3) | **678 s,** right root. Status p99 154 ms, failover 13.9 s, largest coordinator 4.9 GB. The coordinators' cores were full, and scheduling stopped twice more, at least once by an election. We profiled it as it ran. |
| And one full coordinator a round | 23 (4) | **422 s,** right root. Status p99 96 ms, failover **7.7 s,** largest coordinator 3.1 GB, all processes 72 GB. 11 convictions. About 6,000 shards a second. |

- **The backstop attacked a healthy job.** Its allowance counted the PCs' time and not the leader's, so it was about a minute for a stage that takes six to hand out. It made 104,481 rescues of tasks that only stood in line.
  Those go to random accounts, so a joint seal's members were on hundreds of workers, and liars broke the seals: 732 lies by 172 s, against 11 in the whole last run. An allowance now has a second more for each 1,000 tasks of the job.
  That lengthens the promised bound: a stall that only the backstop finds costs this job 28 minutes. Our first guesses were the summarizing tasks' dials, and rivals of late attempts. `assay_rescues_total` settled it.
- **A sealer was reconsidered after each of its members,** and each look visited all 400. That was about a tenth of the leader's CPU. It now gets one look after them all.
- **Gateways checked every session's admission every second,** for 9% of the coordinators' CPU. With 2,000 a second it is 2%. The leader still refuses a suspended worker at once.
- **A slow start of a new leader shed the fleet.** Gateways were linked 10 s after the election, since the greeting waited for the scheduler to be built. They give up after five. Now the greeting comes first.
  Building still takes 2.8 to 4.2 s with 1.2 million tasks unproven, which is a large part of why this failover misses 4 s.
- **4,096 tiny attempts are ten workers** when 400 share a seal and a core. No role's cores were full, so joint seals now get 16,384. We tried no other number.
- **The lab ran short of ports.** With over 14,000 connections from one address to a server, `connect` took up to two thirds of the workers' CPU. Hosted workers now dial from their own addresses.
- **Six coordinators with 20,000 files each hold only 95,424 sessions,** and the killed leader is not restarted. So three quarters of the job run with that many. The 4,600 left outside tried all six in every round, for over a quarter of the
  coordinators' CPU. A round now asks only one of those that were full.

A joint seal may now have 1,024 members, which covers a shuffle of 2,000 by 2,000 at this size. That shape has not been run again.

## The surge again

`surge`, on 20 cores, of which the three coordinators share two. One run each. The first job is the one during which the newcomers arrive.

| | Calm job, s | First, s | Second, s | Coordinators' CPU-seconds: calm, first |
|---|---|---|---|---|
| 83f7fabc | 12.1 | 29.7 | 28.6 | 20, 56 |
| Newcomers are put off before the handshake, once 1,500 wait | 12.3 | 25.8 | 12.6 | 16, 49 |
| Instead, beyond 200 at once and 50 a second | 13.2 | 23.1 | 12.1 | 15, 43 |
| The same, with all folders in memory | 10.0 | 18.1 | 11.6 | 14, 36 |
| **And their first question about the roster is put off too** | 9.1 | **11.9** | 10.1 | 12, 21 |
| The same, with all folders in memory | 10.8 | **10.8** | 10.5 | 14, 20 |

A worker with no outputs and no session so far offers a second protocol name in its first TLS message. A full coordinator may answer that with an alert, and the worker stays away for one to ten minutes (`https/src/shedding.rs`).

That alone gained little in the first job, and handshakes were still 44% of the profile. **We had overlooked three of a newcomer's four:** before it shows its invitation, it asks every coordinator for the roster.
We first blamed the questions that it repeats later, and putting those off changed nothing. Now the first one waits, but only if most coordinators say so, and it is never left out.

A newcomer now costs the coordinators 0.2 to 0.3 ms, its account included, where it cost 1.8. The default command still misses the aim: 1.31 for the first job, and 1.15 over three. With `TMPDIR` in memory nothing was lost.
So the rest seems to be 30,000 folders that are made on the disk of the coordinators' logs. But calm jobs differ by a fifth between these runs, so one pair does not prove that.

## What an independent check found
| Finding | Mend |
|---|---|
| One full coordinator, or one forged alert, kept newcomers from the other two for up to ten minutes. | A newcomer asks them all again, which costs little now that most answers need no handshake. It waits long only if most are full. |
| When a full grid's coordinators restarted, newcomers took the places of five of six holders. | For one lease, each coordinator keeps its share of the places for those who were at work. One newcomer still slipped in, in one of five runs, before the log was applied. So newcomers now wait until the ledger is current, and the lease counts from the first that finds it so. |
| Two full coordinators in a surge put off a newcomer's question about the roster, and so kept it from an empty third for up to ten minutes. | It waits only if none answers. Otherwise it asks them all in a way that cannot be put off, which costs the full ones a handshake each. One or two of twelve were still out after 45 s, probably because the restarted third keeps its places for a lease and a round then asks only one of the three. |
| Once most coordinators had been full, however briefly, a worker obeyed any one's long wait. | It keeps each one's latest wait, and sleeps for the shortest, if most have asked for one. |

## On a quiet machine
These are of commit f15a1996 on all 32 cores, one run each.

The swarm of 100,000, with seed 77, took 335 s and gave the reference's root. It had 16 convictions and status at 52 ms at p99. Work resumed 5.2 s after the leader's death, and the largest coordinator took 3.1 GB. No ETA was within a quarter.

| The surge | Three jobs before, s | Three after |
|---|---|---|
| All folders on one disk | 6.4, 5.6, 6.1 | 9.2, 7.7, 8.3 |
| In memory, beside another run's cleaning up | 6.5, 5.4, 5.4 | 7.8, 6.0, 6.4 |

So the lab's disk is not the whole cause, as we had hoped. The first job costs the coordinators twice the CPU. The later ones cost them no more than before, and we do not know why they are slower. Asking every coordinator may have added to both.
