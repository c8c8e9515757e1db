# A notary's cost follows its share, not the number of notaries

- **Problem.** 20 TB needs about 330 notaries of one core, for their disks. But 128 idle ones used 5.8 cores, 200 filled all eight, and taking in a base cost 28 ns on 128, against 3.6 on three.
- **Decision.** A notary pings another only for a reason, and asks only the likely holders for what may not exist. It surveys only the names that it could have to hold, and those who ask it at about the same time share one listing.
- **Result.** On separate machines, a terabyte cost [322 notaries no more CPU than 16](runs/twenty-terabytes.md#the-runs). [On one machine](#128-on-one-machine), 128 take in a base for 5.6 ns, and use 1.3 cores when idle, which misses the aim of one.
- **Status.** Current.

## What grew
| | Before | Now |
|---|---|---|
| Pings | Each to every other, every 750 ms | Six neighbours on a ring, one more in turn, and whoever is slow to answer |
| Whether a part is saved already, which is asked before each is sent | Every notary, one after another | Five |
| A survey | Every other notary's whole list. Each object was then looked up in each list, and all notaries were ranked for it | Only the names within its horizon |
| Answering surveys | One listing of the folder for each asker | One for all who have asked since the last began |
| A notary that is back from silence | Every other one surveyed | Only those whose last survey went without it |
| Counting a result's copies | Every file, for each notary's list | Each list once |
| Asking the ledger about a running job, whose answer names all its parts | Every notary, every 15 s | 16 notaries in each 15 s |

The first two were found by measuring an upload. The others were found by reading the code with 330 notaries and a million objects in mind: no small job shows them.

## Pings
The pings did three things: they found the dead before a save had to wait for them, carried the news of missed writes, and showed splits and one-way links. Now a request that takes over 750 ms has its notary
pinged, and so does news for it. The ring finds the dead that nobody is waiting for. Whoever finds a fault there pings everybody once and names the silent, and each of those sees for itself. So a split is soon known whole to both sides.
Every ping asks for one in return, which keeps the test for one-way links. A broken link between two that are no neighbours, and have no business, is found when their turn comes.

In a grid of up to seven all are neighbours, so nothing has changed there.

| Option | Why not |
|---|---|
| Ping less often in a large grid | A dead notary would hold up saves for longer, in proportion to the grid. |
| Take the coordinators' word | They do not see the links between notaries. |
| Believe another's word that a notary is dead | One bad link would silence a sound notary for all. |

None of these three was built.

## The horizon
A notary owns an object only if at most two rivals score better for it. Among *n* rivals that all but never happens unless its own score is in the lowest 40/*n* of the range: the chance is under one in 10^14. So it sends that bound
with its question, and the other filters its list with one hash an object. With sites, the rivals are the notaries of its own site, or for one that is alone, all outside the largest. Silent and full ones do not count, so the horizon widens when it must
stand in for many. With up to 40 rivals the horizon is the whole store.

The obvious design was to have the holder rank all notaries for each object. That costs it 330 hashes an object, or a cache, and the two must agree on the settings and on who is written off, which is just what they do not during a fault.
The price of the horizon is a constant: a survey hears of 40 times its notary's share.

A cache of each folder's listing would have been cheaper than sharing it. But a stale answer can hide a loss, and a shared listing is never older than the question.

## Runs
One survey of a running job with 750,000 objects on 250 notaries, all in one process on a busy machine. The CPU is that of all 250 together.

| | CPU seconds, each run | Seconds |
|---|---|---|
| Before the horizon | 113, 122; the third was cut off | 112, 156 |
| With it | 4.4, 2.5, 2.8 | 2.9, 1.9, 2.1 |

Before, nearly all of that was the one notary's, in loops that gave way to nothing, so on one core it would have fallen silent, and set off the next survey on its return. The objects were packed, so listing folders is not in these figures.

## 128 on one machine
Three fresh grids of each build, alternately, on eight cores of a busy machine, with no workers. Each idled for 20 s, of which the last ten were measured, and then took 2 Gbases in eight gzip files.

| Median and worst | 17413444 | Now | Aim |
|---|---|---|---|
| Idle, cores in all | 5.2 (6.1) | **1.3 (1.4)** | 1 |
| Intake, the notaries' ns a base | 14.2 (16.8) | 5.6 (5.7) | 7 |
| Gbases a second | 0.46 (0.39) | 0.91 (0.90) | |

Three uploads in a row to a grid that had only just started took a median of 7.9 ns. The 28 above was measured in that way.

An idle notary sends about 70 packets a second, where it sent 540. Its profile is waking up and sending, and none of our functions has over 2%. Less would take fewer pings and self-checks, and so find faults later. We left them.

## What still grows
- A survey, a start and the sweep after a fault each cost one request for every notary.
- A save or a read ranks all notaries, at one hash each.
- At a job's end every notary fetches and decodes its whole listing, from the three that hold it.
- The client keeps at most 128 parts or 2 GiB in flight, however many notaries there are. A large run needs many sources.
