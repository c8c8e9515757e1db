# A fleet of 100,000, and ten million tasks in the queue

- **Problem.** An independent check found that a tiny job took 1.7 s among 60,000 idle workers and 0.24 s among four, that a failover took 9.7 s with 2 million tasks, and that
  a grid could accept only 3 million tasks. The benchmark for idle fleets had stopped working, and no test had noticed.
- **Decision.** The leader's cost follows the work, and not the fleet or the queue. It keeps the fleet's figures as workers change, and visits only the busy. A job that waits has no state for
  its tasks. A new leader begins with the unproven ones. A full grid gives each newcomer its own time to return.
- **Result.** See [the figures](#figures).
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
