# The first user's job, after the mends that real machines asked for

- **Question.** Where does the job stand with [the new widths](../widths.md), [pacing by degrees](../paced-reducers.md#on-real-machines), [its last reads spread](../paced-reducers.md#the-last-reads) and [the new ETA](../eta.md#the-links-own-pace)?
- **Answer.** 20 TB take 6.2 hours, or 1.10 rooflines. **All of this is simulated,** and the simulator did not foresee the collapse of a real run of 2 TB.

Each row is one run of the `profile` example, with liars and churn, on seed 211 or 212. Nothing was tuned on those. The rules for the ETA's repairs, and for queued graph tasks, changed a little between these runs and after them.
The simulator charges the operator's link for no heartbeats or probes, which may take 2 to 4% of it.

| | Hours | Over the roofline | Input sent, times | Notaries' share of the work | ETAs within a quarter |
|---|---|---|---|---|---|
| `tidewater-1g`, at full size | 6.23, 6.22 | 1.10, 1.10 | 1.15, 1.15 | 0.7, 0.5% | 95, 92% |
| A tenth of it | 6.03, 6.15 | 1.07, 1.09 | 1.02, 1.14 | 0.5, 0.5% | 98, 99% |
| with half of the fleet replaced each hour | 6.22 | 1.10 | 1.11 | 0.03% | 97% |
| 40% vanish after 3.9 hours: `--exodus 0.4 14000` | 6.28 | 1.11 | 1.10 | 0.5% | 98% |
| 70% leave then, and are back after an hour | 6.58 | 1.16 | 1.12 | **5.3%** | 95% |
| The same, and the job ends before they are back | 6.61 | 1.17 | 1.12 | **5.2%** | 89% |
| A tenth of the workers withhold | 8.02 | 1.42 | 1.07 | 2.6% | 87% |
| One notary of three has a tenth of its link, and does not withdraw | 8.88 | 1.57 | 1.00 | 0.5% | 99% |
| A soil's reads | 10.1 | 1.08 | 1.14 | 0.3% | 99% |
| A tenth of `tidewater-100` | 31.5 | 1.15 | 1.02 | 0.02% | 98% |
| The same at 10 Gbit/s | 4.64, 4.56 | 1.32, 1.30 | 1.18, 1.20 | 1.2, 0.6% | **21%** in the second |
| `tenth`, which stands for `tidewater`, and does not group | 1.08 | 1.27 | 1.18 | 2.1% | 74% |
| The same job if its client may group | 0.88 | 1.25 | 1.18 | 1.4% | 52% |
| A tenth of `tidewater-4x` | 1.44, 1.82 | **1.68, 2.13** | 1.25, 1.20 | 1.6, 1.2% | 52% in the second |

**A night is no storm, but raises a false alarm.** A third of the splits lose all their holders, and no table is proven for 22 minutes while those are sent again. The rule of progress takes that for a standstill, and adds 194 rescues.

## What a volunteer sends and stores
At full size the volunteers sent 9,700 GB, headers included. That is **485 GB for each TB of FASTQ,** or 19 MB for the average one of 25,000. Of that, 190 GB are input.
For each TB they store about 155 GB of input, in three copies, and 145 GB of mappers' outputs. Those two are computed from the sizes. The fullest disk had 4.9 GB.

## Why `tidewater-4x` takes twice its roofline
    profile tenth SEED --workers 10000 --bases 3.81e12 --mappers 800 --reducers 400 --notaries 4 --notary-mbit 1000 --notary-cores 16 --upload-cores 7 --attackers 200 --resolution 500 12500 400

Its link is four times as wide, and its lines are not. The ledger's 64 million pieces keep it from having more tasks, so each is up to four times as large.

| Seconds beyond the roofline of 3,072 | Seed 211 | Seed 212 | |
|---|---|---|---|
| Further bytes | 410 | 388 | Notaries' runs, and reads that were lost |
| An idle link after the upload | 591 | 799 | The median line needs 1,100 s for the last mapper's 2.8 GB. |
| An idle link at the end | 1,096 | 2,300 | It needs 510 s for what one seal reads. By those sizes, the job ends with a line that is a third as fast, or with a repair. That was not traced. |

## `tidewater-100` at full size has still not ended
At 1 Gbit/s we stopped it after 44 minutes of a core and 4 GB. Its upload was over, 1,924 of 3,840 tables were proven, and the link was 93% full. Its ETA was 62,000 s after the acknowledgement, or about 32 hours in all.
At 10 Gbit/s we stopped it with 834 tables made, and 7 GB. Its upload had kept the link 93% full.

## Not done
The swarm of 100,000 was not run again. 20 searches for stalls, of 300 trials each, broke no promise. That is far fewer than a release gets, and was before the rule for queued graph tasks. The scheduler has as many tunables as it had, where the aim was 120 of 176: the mends made no whole rule needless.
