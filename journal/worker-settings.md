# Pauses, limits and a data cap that cost the grid little

- **Problem.** A restart raised every limit to its default, limits could change only by a restart, and there was no monthly cap: the default rates
  allow 19 TB a month. A pause dropped every task at once, which the scheduler treats as it does a staller. Pausing for the battery or for
  other programs would have made that happen all day.
- **Decision.** Limits live in a file, and change in the running worker. Every pause first drains: the worker asks for no more work, and has a minute to finish
  what it has. The data count is written ahead of the traffic, and the cap is approached in three steps.
- **Result.** In a small job, pauses that drain cost 11% more traffic than none, where dropping the tasks cost 38%. They saved no time that we could measure. A change of
  limits costs nothing, where a restart cost 40% more traffic. Killed three times under a cap of 6 MB, a worker moved 5.87 MB by the kernel's count.
- **Status.** In use. A task that needs more than the minute is still dropped, and its account is then passed over for a while.

## Pausing, and changing limits

The scheduler answered `Cores(0)` by ending the worker's attempts as failures: each counted against its task, the account went on probation, and an
unanswered audit came closer to a dispute. A new report, `Draining`, only stops new assignments. It gives an attacker nothing, since the attempts keep their deadlines.

For limits, our first plan was to drain and then restart the worker, which needs no code for each limit. But a closed session makes the leader
forget the worker's outputs and penalize it, and a lower upload limit is wanted now, and not in a minute. So the semaphore of cores, the budgets of
memory and disk, and the rate limiters can all be resized. The priority and QUIC's stream window still wait for the next start.

Four workers, each `assay worker run --cores 1 --download 2`, joined `assay lab up DIR --workers 0 --audit-rate 0`, and ran 30 Mbases with `--mappers 16 --reducers 8`. Each was disturbed once, four
seconds after the one before. These are the median (worst) of six runs of a development build, with five grids at once on three cores of a busy machine.

| Each worker is | Traffic, MB | Seconds | Outputs made again, in all six |
|---|---|---|---|
| left alone | 38 (41) | 27 (44) | 4 |
| paused for a second, draining | 42 (51) | 48 (55) | 11 |
| paused for a second with `--now`, as every pause used to be | 53 (54) | 49 (57) | 12 |
| given a new limit by `worker set` | 36 (46) | 25 (52) | 5 |
| stopped and started | 53 (57) | 49 (52) | 3 |

We guessed wrongly twice. Draining was to save time too, and in four runs of six it did not: those made two or three outputs again, as some undisturbed runs did, and we did not
find out why. And a restart was to lose the outputs, but the worker is back and offering them before much is redone. What it loses is the downloads under way.

**What is left.** In a long job a reducer waits for its mappers for much more than a minute, so a pause drops it. The account is then given work last, for twenty times as long as
the attempt had run, and at most a day. We did not exempt pauses, because "I am paused" is only a claim, and a staller would make it just before each deadline. Nor does the
worker keep such tasks through a pause, since the job would wait for them. Charging only for the time since all of a task's inputs existed would be gentler, and was not tried.

## Remembering

`settings.toml` lists every setting, so that a new release's defaults move nothing. Three ways to raise a limit by accident were closed:

- A file that cannot be read stops the start, and is ignored while running. An unknown key counts as that, or `uplaod = 1` would mean 10.
- The library that prints sizes rounds 1.99 GB to "2.0 GB". Ours prints exactly.
- At its memory limit the worker starts afresh with the same arguments, which would have brought back a `--memory` that was lowered since.

## The cap

It counts what the [rate limits](volunteer.md#rates) count. Saving the count every few seconds would lose some at each crash, so a worker that crashed often would never reach its cap. The file instead
claims five seconds of traffic more than has been used, at most a fiftieth of the cap, and is written again when half of that is gone. An idle worker thus hardly writes.

Bytes are kept by day, so a new billing day does not reset the count. Our first version dropped days by their age and moved future ones to the present. Writing its test showed that a PC which boots in 1970 would
lose the month. Days are now dropped by number.

Cutting the line at the cap would strand the outputs that the worker holds. So it takes no tasks once less is left than those and a tenth of the cap, hands over at 95%, and cuts the line only when the margin is all that is left.
The first step comes early if it holds much: at 46% of a 6 MB cap in one run. It resumes when the job ends and its data is deleted.

In `hosts/laptop.sh` the worker counted 5.95 MB where the interface had 5.87. In an earlier form of that test it counted 2.78 of 2.90, despite three crashes' margins. We think that the rest was sent to it
while it was dead, which it cannot count.

## Battery and load

Both come from libraries, except the load on Windows: there `sysinfo` reads performance counters, which aborted the worker under Wine, so we call `GetSystemTimes`. "Busy" means the processor time of other programs,
as in BOINC. It is off by default, since the worker already has a low priority, and a pause can cost a task. Idle time of the mouse and keyboard would need code for each desktop, and is not used.

## Do the tests guard it?

Each of these was broken, and its test failed: draining, applying a new rate, ignoring old flags after a restart, writing ahead, and disconnecting at the cap.
