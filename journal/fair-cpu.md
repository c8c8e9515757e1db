# Sharing cores by time used

- **Problem.** Notaries run users' seals, and users' kernels when they settle a dispute. Fuel bounds the instructions of that code but not its time. A seal that misses the cache took
  [47 s on fuel meant for 0.1 s](third-pipeline.md#attacking-the-bounds-on-a-seal), so a job with two bytes of input could hold up every other job for hours.
- **Decision.** A core goes to the submitter who has used the least time lately, and then to that submitter's job that has used the least. A user's code is paused every 10 ms, and its core is given out again.
  Time decides the order of work, and never a verdict.
- **Result.** Beside such a seal, a k-mer job that takes 0.23 s alone took over 300 s, and now takes 0.47 s. A k-mer job that runs alone costs the notary no more than before.
- **Status.** Current. The code is [`runner/fair_cpu`](../crates/nodes/runner/src/fair_cpu.rs).

## What a slow seal can hold

Pausing was not enough by itself, because a seal that takes hours also keeps whatever else it was given.

| It holds | Now | The test that fails without it |
|---|---|---|
| A core, while it checks an output, tallies an uploaded part, or is a kernel in a dispute. | The rule above. Attempts and uploads have a queue each, as before. | `other_jobs_finish_before_the_first_of_a_hostile_jobs_slow_seals_does`; `other_jobs_finish_before_a_hostile_seal_has_tallied_one_uploaded_part` |
| Its memory, while it is paused: up to 256 MiB for a seal, and 500 MB for a kernel. | Each queue has 3 slots for each core, and 4 more. A job takes one only while it and its submitter hold fewer than are free. So a submitter gets at most half. Built-in programs are never paused, and need no slot. | `one_submitter_cannot_take_the_slots_that_another_needs` |
| One of the 128 or more attempts that the scheduler gives a notary at once. | A job that has less than its share of those does not wait for one to end. | The first test above |
| The notary's 512 MiB for uploads, while a part waits to be tallied. | The parts and attachments of jobs with users' seals get half of it. Any more wait in scratch files. | `parts_that_wait_for_users_seals_leave_half_of_the_memory_to_other_uploads`; `attachments_that_wait_behind_a_hostile_seal_shut_no_other_upload_out` |
| A core for up to 20 s while its module compiles, which cannot be paused. | It gives its core up first, and keeps only its slot. The operating system shares out that time. | `a_module_gives_up_its_core_while_it_is_compiled_and_only_then` |

No test of real processes has a hostile *kernel* in a dispute. It takes the same path as a seal, and unit tests of the sandbox and of the queue cover it.
Each test was run with its rule switched off. The unit tests failed. The two tests of real processes, which take seconds, had not finished when they were stopped after 500 s.

Two things in the sandbox had to change. It could be interrupted every 2²⁴ units of fuel, which for this seal is 3 s, and that is now 2¹⁸. And each call to the host restarts Wasmtime's count,
so a module that kept calling was never interrupted. Those calls now count for themselves.

## Measurements

The hostile job has 256 tasks, whose seal follows pointers through 128 MiB. The honest one counts the k-mers of a million bases. There is one notary with one core, and two workers.
Times are from submission to finalization, on a busy shared machine, with the tests' build.

| The honest job runs | Before | Now, three runs |
|---|---|---|
| Alone | 0.25, 0.20, 0.23 s | 0.24, 0.21, 0.24 s |
| Beside seals that check outputs | stopped after 300 s | 0.55, 0.47, 0.41 s |
| Beside a seal that tallies an upload of 4 MB | stopped after 300 s | 0.46, 0.39, 0.41 s |

Twice the time alone is what an equal share of one core should give.

| Cost to honest work | Before | Now |
|---|---|---|
| The notary's CPU for three k-mer jobs of 300 million bases, in alternating runs | 21.3, 21.7, 19.3 s | 20.1, 21.0, 19.6 s |
| Instructions for the word count on 16 MB, by Cachegrind | 1,256.5 million | 1,258.3 million |
| CPU for the same on 80 MB: median and range of ten runs | 1.22 s (0.90 to 1.31) | 1.28 s (1.03 to 1.37) |

The last row may hide a loss of a few percent. The machine was too noisy to tell, and the row above it suggests none.

**The sandbox's version is unchanged,** because how often a module is interrupted does not change what it is charged. To check that, we searched for the least fuel on which two kernels finish, with
the builds before and after. Both builds gave 32,999,955 for a plain loop, and 114,574,090 for one that also calls the host and fills memory.

## Workers share their cores too

At first a worker ran each kernel to its end, on the guess that the greatest fuel lasts for minutes. An independent check measured a kernel that misses the cache at 77.5 s for each 1.5 × 10⁹ units,
which makes the greatest fuel last about 29 hours (an estimate). Five such tasks kept another submitter's job from five workers. Three things were needed, and `other_jobs_finish_while_endless_kernels_fill_every_worker` holds them together.

| What the kernel held | Now | What we did not choose |
|---|---|---|
| The core | Workers use the notaries' queue, and their own semaphore is gone. A task that has had a core for 30 minutes is given up, which signs nothing. After five workers, a notary runs it to the end of its fuel, at its submitter's share. | A limit in proportion to the declared fuel. An honest kernel with a large hash table is slow for the same reason as the hostile one, and a volunteer understands "no task takes over 30 minutes". |
| Its memory, while paused | Seven slots of 500 MB would take a PC of one core past its limit, and restart it. So the bytes that a stage declares are set aside: one submitter may hold the kernels' half of the memory, and others a quarter as much again. A built-in kernel gets less memory meanwhile, and spills. | Counting slots alone, as for seals. |
| The four attempts that the scheduler gives a core | Pausing is no use to a job that is never assigned. A job that has less than its share of the workers is assigned all the same, as on notaries. | |

## Options that we did not take

None of these was built.

- **A limit in seconds on notaries.** A verdict would depend on the machine and its load, and so could a conviction.
- **Starting a thread for each job, and leaving the sharing to the operating system.** It needs no pausing. But it shares by thread, so a submitter gains by having many jobs, and the notary's `cores` setting would no longer hold.
- **Counting all the time that a job has ever used.** Each new job would then stop a long one until it had used as much. So use fades, with a half-life of 10 s.
- **Killing a paused seal to free its memory, and starting it again later.** Long seals could then kill each other for ever.
- **Telling notaries each job's owner.** That would change a released message. Instead the coordinator puts one byte, a hash of the token's name, into the job's id. Two submitters have the same byte with a chance of 1 in 256, and then split one share.

## What remains

- Someone with several tokens gets several shares. Three tokens can be enough to take every memory slot, and then other *WebAssembly* jobs wait for a seal to end. A k-mer job does not.
- A submitter's own jobs compete for that submitter's slots, so a few hostile ones can hold up the rest.
- So a submitter with no quota can keep thousands of jobs running. That stopped the scheduler for everybody, until [only 256 of them were active](many-jobs.md).
- Compiling is charged to nobody, so several modules that are slow to compile get more than their submitter's share.
- A slow seal keeps one of a notary's two imports for as long as it takes.
- Paused seals raise a notary's worst case for memory, from one module for each core in each queue to a little over three.
