# An independent check of the new transport

- **Problem.** Release 0.3.0 rebuilt the transport, the failure detector and placement, and replaced many fault tests. Whoever changes a test is badly placed to say that it is as strict.
- **Method.** List the promises, record what clients see while nodes fail under load, and hold the record to each. Then break the code that each replaced test guards, and see whether it fails.
- **Result.** No promise was broken. One guard had been lost, and is back. Several tests of the scheduler's efficiency [asked for less than they had](#tests-that-asked-for-less), and have since been put back.
- **Status.** Current. All runs used a development build, on a few cores of one busy machine.

## The promises, and what holds them to a record

| Promise | Torture | `scripts/check-sources` |
|---|---|---|
| An acknowledged job is never lost, and ends | Yes | Yes |
| Without a majority, submissions are refused | Yes | No |
| The root is the reference's, and neither it nor the receipt changes | Yes | Yes |
| Status never moves backward | Yes | Yes |
| Finalization is never early | By the grid's own figures, and by the root | By the root |
| No task reads a byte that differs from its commitment | Only in that no honest worker is convicted | The same |
| One key makes one job | Yes | Yes, and not for another k |
| A job has every source, each once, and its receipt has their checksums | **No** | Yes |
| Five hosts carry on with two down | **No**: it has three notaries, except briefly with `--changes` | Yes, for whole jobs |
| Workers need no UDP | **No** | Yes |

The torture does what it claims, and the script fills its three gaps. In every job the script kills a source after whole records, and demands that `job close` refuses. It also kills half of the other calls at a random moment.
As a step begins, it kills or pauses as many hosts as may be down, most often the leader's, and may wipe one. It can fail: with `--assurance none` added to its `lab up`, it found wrong roots in 4 of 8 jobs.

    assay lab torture --seed 7302 --seconds 150 --clients 5 --workers 12 --bases 2000000
    scripts/check-sources target/debug/assay DIR --hosts 5 --relayed 50 --seed 7311

## Counts

| Commit | Run | Seed | Jobs | Faults | Convictions | Broken |
|---|---|---|---|---|---|---|
| d4ddcee | Torture | 7302 | 162 | 197 | 31 | 0 |
| d4ddcee | Sources, five hosts | 7311 | 48 | 15 | 23 | 0 |
| d4ddcee | Sources, no UDP | 7312 | 37 | 16 | 25 | 0 |
| 9069991 | Torture, `--changes` | 7304 | 289 | 166 | 60 | 0 |
| 9069991 | Torture, jobs of up to 60 Mbases | 7305 | 76 | 182 | 56 | 0 |
| 9069991 | Sources, five hosts, half without UDP | 7313 | 31 | 13 | 10 | 0 |
| 2481477 | Torture, 420 s | 7321 | 562 | 581 | 97 | 0 |
| 2481477 | Torture, `--changes` | 7322 | 245 | 237 | 38 | 0 |
| 2481477 | Torture, jobs of up to 60 Mbases | 7323 | 69 | 163 | 39 | 0 |
| 2481477 | Torture, three coordinators | 7324 | 193 | 165 | 28 | 0 |
| 2481477 | Torture, with stallers and withholders from the start | 7325 | 187 | 209 | 71 | 0 |
| 2481477 | Sources, five hosts | 7331 | 72 | 23 | 33 | 0 |
| 2481477 | Sources, no UDP | 7332 | 86 | 28 | 39 | 0 |
| 2481477 | Sources, five hosts, half without UDP | 7333 | 42 | 14 | 27 | 0 |
| **417b2d1** | Torture | 7341 | 220 | 273 | 37 | 0 |
| **417b2d1** | Torture, `--changes` | 7342 | 184 | 213 | 16 | 0 |
| **417b2d1** | Sources, five hosts, half without UDP | 7343 | 48 | 22 | 31 | 0 |
| **417b2d1** | Sources, no UDP | 7344 | 64 | 26 | 44 | 0 |

417b2d1 was the last change to the product before this check ended. No run failed, and none was repeated. The torture cancels some jobs and makes others trap, so not all of its jobs have a root. The script's faults are those of hosts. Besides, it replaces a worker about every two seconds.

## Do the cuts cut?

The torture's witness counts with nftables, as its cuts do. So we read the kernel's count of bytes received on every TCP socket (`ss -tinp`) twice, half a second apart, during 89 total cuts of real nodes.
Of 9,857 readings of a connection that was to be cut, open already or new, **none** had grown. Of 102,569 other readings, 27,506 had. For UDP we rely on the witness and its test.

Our first try reported over a thousand leaks. It had misread how nftables prints a mask, and so took every connection to be cut.

Cuts now need the real root, where a user namespace used to do. Without root the torture runs with no network faults.

## Replaced tests

| Test | What we broke | Verdict |
|---|---|---|
| `hosts/cut-off.sh` | One of its TCP rules | Stricter, and it fails. |
| `planted/ignored-trap.patch` | Applied it | The torture reports **right-result** within 60 s. |
| A reader that acknowledges nothing | QUIC's send window | **It had no successor.** `readers_who_never_read…` still passed. It is back, in `infra/p2p`, and fails: 2 MiB kept in place of 48 KiB. |
| Holders that send what nobody asked for | Let a holder open streams | Stricter, and it fails. |
| Floods of handshakes, at a worker and at a coordinator | Made all addresses one | Both fail. The coordinator's no longer asserts that a limit was reached, and we did not break its limit on joins. |
| Four pinned seeds of the simulator | All 11 patches in `sim/planted` | Stricter. Each patch's test fails with it, and passes without. |
| Hostile holders of input | | Stricter. It demands that one liar was asked, and all four were in 12 runs of 12. |
| Who may use the store's routes | Admitted any key | New, and it fails. |
| The store's stand-ins, holders and single connection | | As strict. The cases with two copies are kept, and three are added. |
| `no_request_panics…` of the store | | As strict. In both, random bytes seldom get past the first check. |
| `a_silent_holder_is_got_around` | | As strict. It is now two tests, for a worker and for a notary. |
| `a_write_ends_with_a_quantum…` | | Its mechanism is gone. The restored test covers short writes. |
| `a_job_finalizes_when_no_worker_can_use_udp` | | It asks for any forwarded byte, and no longer for an amount. But the job must end right, and `hosts/nat.sh` keeps an amount. |
| `one_ctrl_c…`, the quota and the full store, a stranger's acknowledgement, keys for each submitter | | As strict, for behaviour that was changed on purpose. None lets a job be acknowledged. |
| `hosts/privacy.sh` | | Slightly weaker. It sees that the hidden worker was listed as a holder, and no longer that it was fetched from. It has since been made to demand both. |
| The minimap2 example | | Slightly weaker. It has two accusers more, so the conviction that it demands no longer shows that a forged output was caught. They have since been taken out again. |
| The screening example | | As strict, and chance no longer decides whether both stages get a lie. |
| A disk from an older release | | The case with no stamp is now only in a unit test. |

A verdict with nothing broken comes from reading the test.

## Tests that asked for less

None of these guards a result. Each had been changed together with the code. They are now back at their old bars, and the scheduler was mended to meet them. The figures are simulated.

| Test | Its bar | Had been eased to | The mend |
|---|---|---|---|
| `very_many_tiny_tasks_are_assigned_in_batches_that_share_a_connection` | Under 400 connections for 5,000 tasks | Removed. Put back, it failed with 1,921. | The batches are back. |
| `a_batch_builds_no_long_queue…` | A notary that is 90% busy | 67% | Few jobs of a batch wait for their first proof at once, so they form no convoy: 98%. |
| `a_shuffle_is_spread_over_the_fleet_only_if…` | Under 60 workers for tiny pieces | Under 110 | Mappers and reducers share their workers again. |
| `a_holder_is_slow_when…` | Slow after twice what the job's transfers have left | Three times | Twice. [Moves](../balance.md) see to holders that are a little late. |
| `mappers_get_second_holders…` | Under 10 of 100 in a calm fleet | Over 90, calm or not | Mappers run twice only once a worker has left. |
| `a_large_fleet_gives_each_prefetched_mapper…` | 200 workers | 400 | A second run no longer starts with the first, and the test passed with 200. It then went, with the prefetching of parts. |

## Not covered

Power cuts, since a kill leaves the page cache. Real NATs and delay under random faults. Imports from buckets and archives under faults, also as a source. Sources while hosts are retired.
Network cuts with five notaries, or with workers that have no UDP. Two lost disks at once. Outages of more than a few minutes, and fleets of more than 16 workers.

## A second reader, on three more tests
This was by reading only. **The first two had been changed so that they would pass, and have since been put back.** Both guard speed, and not results.

- **The simulator's churn.** At 4d8dca2 every worker that left did so in silence. With half of the churn silent, two tests in `targets.rs` later failed (1.84 against 1.75, and 1.61 against 1.55), and all churn was then made kills.
  Now workers lose their power again, with the same limits: in the targets, the random seeds, the napping test and the stories. A new set of random seeds has kills. One story of prefetched parts still failed in silence, and went with that mechanism.
- **Three stories cannot have their old limit back,** which was to redo a silent worker's outputs within 3 or 5 s. That was acting on suspicion alone, which [the failure detector](../liveness.md) forbids, and `short_silences_cost_no_output` demands the opposite.
  Each now holds a killed worker to the old limit. A silent one is held to the old limit plus the time that its output took to make: in `a_lost_output_does_not_wait…`, `a_strangers_claim…` and the new `a_silent_departure_is_acted_on…`.
- **`the_eta_follows_the_last_tasks…`** failed at its first limit of 5% on three seeds, and was committed at 10% on one. It is back at 5% on three, and [the estimate is mended](../eta.md#the-last-task-and-its-repair).
- **`those_who_are_between_coordinators_are_drawn_like_the_rest`** judged 22 draws of one seed, and an unrelated change made it fail by chance, with 6. It now pools 40 seeds, the old one among them, and demands two fifths in place of a third.
- The governor's modelled tests can fail, though their limits came from its first results. The one with jitter has no bound on delay.
