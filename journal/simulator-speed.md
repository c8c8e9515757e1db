# The simulator's own time

A tenth of `tidewater-1g` is 29 hours of simulated time, in steps of half a second. It took 16 minutes of a core, and 94% of that was
the scheduler's review of the whole grid, at every step. All times here are CPU seconds of the dev profile, one run each, on a machine
that other work kept full. Differences of a tenth are within its noise.

| Change | Seed 2, s | Seed 3, s | Decisions |
|---|---|---|---|
| Version 0.8.0 | 964 | | |
| A review every 12.5 s | 93 | 85 | Differ |
| And runners and accounts looked up by hash, with a count of those over their account's limit | | 77 | The same |
| And reports compared by the word, with one build for all simulated runners | | 92 | The same |

"The same" means that the whole output, with its timeline, is equal for a seed. That was also checked against 0.8.0 on `commons`, `homes` and `tenth`.
The last two rows show no gain beyond the noise. Nor does `tenth` at the real pace, which went from 95 to 88 s with both, side by side.
They stay because of what they took out of the profiles: reports' bits were a sixth of the samples of a full-size shuffle.

## Fewer reviews
The first user's profiles review once in each window over which rates are measured. Events are still answered within a step. The
scheduler needed no change: the simulator tells it that each review took a quarter of that time, as an overloaded leader would.
The scheduler's invariants are checked as much less often. The other profiles keep the real pace.

| Seed 2 | Every 0.5 s | Every 12.5 s |
|---|---|---|
| The wait, s | 104,419 | 104,336 |
| Input sent, times | 1.61 | 1.65 |
| Tasks made again | 10,791 | 10,932 |
| Runs on notaries | 4,922 | 5,138 |
| The longest wait for a proof, s | 990 | 1,999 |

Only one seed was run both ways. The first four figures differ by about as much as seeds do. A rule that turns on a few seconds
needs the real pace, which the `profile` example has with `--resolution 500 0 400`.

## A wrong guess
Over half of the samples were in B-trees, so we expected most of the gain from hashing. It was a tenth at most.
Looking at a runner seems to cost mostly the wait for memory, however it is found. No real leader was timed.

The two maps are exempt from the rule against `HashMap`, since nothing goes through them. Their seeds are random, because workers
choose their own keys.

## The full size
No run of `tidewater-1g` had ended, and none of a tenth of `tidewater-100`. Both now do. These times are of a release build, on a machine at two to four times its cores' load.

| What was wrong | Seen as | Change |
|---|---|---|
| All 4,000 reducers ran at once, each with 4,000 pieces | 900 mappers in 5 minutes, and no function that stood out | [Paced reducers](paced-reducers.md): about 300 at once. The run ends, in 8.3 minutes |
| The fleet's medians move at each review, which changed every idle worker's figures, which had it reviewed again | Over half of the samples during the upload | Such a change has nobody reviewed |
| Quotas were worked out over the whole fleet, and left room only far down its ranking. Each placement searched for that, and one that failed did so at every step | 45% of the samples in the search | A paced shuffle has no quotas. Others have them worked out among the first 4,096 workers, or three for each task. A task that can wait searches deeply once in a review |
| Each account that passed one piece through a notary had its caps worked out over every mapper | 8% | That is done only once it is beyond the margin |

With all four it takes 5.9 minutes and 0.7 GB, and a tenth of `tidewater-100` 2.3 minutes. The last three were not timed one by one.

**A wrong guess:** the task that fitted nobody was taken to be too large for the disks, so that the widths had to grow. In the profiles the search was for a quota. With the
widths as they were, the tenth of `tidewater-100` ends.

## What is left
- The full `tidewater-100` has not ended. It has 48 million pieces, which the real fetch plan handles at 15 to 30 microseconds each. We stopped it after 5 minutes of a core and 2.5 GB, in its first hour.
- `tidewater` keeps the real pace, and was not timed again.
