# The lab: real clusters on one machine

- **Problem.** Tests and benchmarks need real clusters with real liars on one machine. They must not collide with each other, or leave processes behind.
- **Decision.** Each cluster claims a block of ports, and has a guard process that cleans up even after a killed test. A liar is the ordinary worker with hooks,
  and logs each lie that it tells.
- **Result.** In each of three campaigns of over 300 jobs with lies, every root was right and no honest worker was convicted. The tests also found that a
  restarted worker could not be reached.
- **Status.** Current. [long-jobs.md](long-jobs.md) adds longer benchmarks, and [many-hosts.md](many-hosts.md) clusters on several machines.

`t_vs_floor` is an unchecked job's time over its *floor*, the time that its bytes need on the grid's links. A *leg* is one of the runs that a benchmark
compares.

Unless marked, figures here come from a development build on a 32-core machine whose load average was between 40 and 270.
They show that things work, and not how fast.

## Leaving nothing behind

**Ports.** Asking the kernel for a free port and passing it to a node races with other labs, and the port is anybody's
while that node is down. A lab instead claims a block of 64 below the ephemeral range, by listening on the block's
first port. That needs no lock file, works across users, and ends with the claimant.

**Processes.** Destructors do not run in a killed test, and `PR_SET_PDEATHSIG` follows the parent's thread and needs
`unsafe`. So each temporary lab has a guard process on a pipe, which cleans up when the pipe closes. Every node writes
its own pid file, so `lab down` also finds one that a script restarted. It kills a pid only if that process's command
line names the lab.

**CPU.** A child's CPU clock can be read until it is reaped, so the harness looks before it reaps. Killed workers
count in full.

## Liars

A liar is the honest worker with hooks. It logs a lie as the answer leaves, so that a test can tell that one was told.
Lies that carry a signature are told apart from those that cannot be proven, such as withholding. A conviction of
anybody without a signed lie is a violation. Churn spares liars, or a run could lose them before they have lied.

The summary is a single task, so one `once@summarize` among 16 workers seldom gets it. Tests make every worker
willing, or run jobs until a lie is told.

`assay lab liars --jobs 300`, over 16 kinds and 4 stages: 309 jobs with a lie told, 930 lies, 383 convictions. Another
125 jobs had no lie in them. Every root equalled the reference's, and no honest worker was convicted.

Again on a release build of `d0da485`, with the same seed: 307 jobs with a lie told and 152 without, 887 lies, 379
convictions, and no violation. Each of the 64 pairs of kind and stage lied at least once.
On `dec13db`: 307 jobs, 909 lies, 383 convictions, and no violation.

## What the tests found

**A restarted worker could not be dialled.** Every worker was restarted in mid-shuffle, with its key and its disk, on a
new port. The job finalized rightly, but with 82 to 108 regenerations for its 31 tasks, in 7 runs of 7. iroh chooses one
path for each key, sends new handshakes down it alone, and forgets it only when the last connection to that key closes.
The notaries' dials went to the dead port, they complained, and the workers were shunned.

Our first fix closed only the silent old connection. It failed 2 runs of 5: the successor's own live connection keeps the
stale choice in force. Now a dial that is unanswered for 750 ms, on a silent path to none of the peer's addresses, closes
every connection to that key (`net/src/moved.rs`). Then 9 runs of 9 passed. The size of the storm was a second fault, in
the scheduler: lost outputs were restored on shunned workers, whose copies did not count.

**One test was wrong.** After the whole fleet was replaced, it demanded a regeneration of each of 10 mappers, and saw 6
or 7. The trace showed open audits bringing the others back, and those count as audits. It is now two tests: the same
demand with audits off, and the same workload with a demand for 10 extra runs of any kind.

## Do the tests bite?

| Broken on purpose | What happened |
|---|---|
| Every seal holds | The miscount tests fail for count, shuffle and graph. Summarize has no seal, and passes |
| A changed piece taints every reader | The lie in three pieces fails. The sealed variant passes, since proven outputs are spared |
| Jobs are served first come, first served | The small job waits for the large one, and its test fails |
| A restarted worker ignores its shelf | The restart test fails |
| A dial never clears the way | The restart test fails |
| Nodes write no pid file | Restarted nodes outlive `lab down` |

Not tried: breaking the store's repair or the check for rotten files under these tests.

## Benchmarks

`t_vs_floor` uses the payload bytes that workers really fetched and served, by the stage of the task that wanted them.
Handshakes and headers are not in it. Trusted bytes are the notaries' own count. The rival leg, `audited:1`, may be beaten
by colluders, so its root is reported apart and does not void a run.

`dispatch` has a program of its own whose tasks do nothing, and runs with no audits or proofs.

`swarm` puts many workers on one runtime, which separate PCs never share. At first all their attempts started at once.
With 500 workers in a process, a session's beat queued behind the others' handshakes, and at worst 2 of the 500 were
counted as present in a run with no faults. Now a process has 250 workers, who take turns: 16 attempts of a stage at once (64 since),
each with 8 transfers. A calm run then kept 1,000 of 1,000. The turns also pace the fleet, so `storm_ratio` is that of a
paced fleet; `--turns` raises the bound.
