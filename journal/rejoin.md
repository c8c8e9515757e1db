# Coming back with an empty or an old disk

- **Problem:** Raft loses acknowledged writes when a disk is wiped or restored, and a restored disk looks valid.
- **Decision:** a member that has booted neither votes nor answers until the others have vouched for it. They recover together
  only if no quorum could consist of absent and forgetful members. One that has long been dead is demoted, so that it is not waited for.
- **Result:** no loss while a minority of disks have rolled back, whoever else is unreachable. Five restart with one dead, if it died
  10 s before. If all five stop together they need all five or the operator, and that is provably the best that can be done.
- **Status:** current. [membership](membership.md) extends it to a cluster that grows and shrinks.

The code has since taken standard names. This entry's *gate* is `RecoveryState`, *closed* and *open* are fenced and active, a *roll* is a recovery
quorum, its *convener* the candidate, a *pledge* a promise, a *summons* a recovery vote, a *ticket* a `RecoveryToken`, and a *seat* a member id.

## The problem

Raft is safe only if a disk remembers every vote and acknowledgement. Operators wipe folders and restore backups,
and a backup looks valid from inside. The smallest loss takes three members: one misses a write, one acknowledges it
and then forgets, and the leader dies. The two that are left elect a leader that never saw the write.
`without_recovery_an_acknowledged_write_is_lost` does exactly that with openraft, for a wiped disk and a restored one,
and reads back an empty machine.

## What we built

Every boot starts closed (`crates/infra/raft/src/recovery.rs`). In a live cluster the leader commits an empty entry without
the closed member, which follows from then on and opens when it has applied that entry. When too few are open for that,
the rest close as well, and the newest log on a *roll* of closed members stands for election. A roll takes so many
members that no majority could consist of those that are absent and those that may have forgotten.

**The promise:** nothing acknowledged is lost while the members whose disks have lost something are a minority, whoever
else is down or cut off.

**The price:** with three members and one dead, restarting either of the others stops the cluster until the third seat
is filled, if only by an empty disk, or the operator forces recovery.

## Five, with one dead

Our first rule let any four of five recover, and we wrote down the case that it missed as "three failures of five". We even told
the model to skip it. But the promise is about disks, and a member that is merely paused has lost nothing. An independent check
cut two followers off, had jobs finalized, restored the other two from backups, and paused the leader for 10 s. The four elected a leader and
answered "there is no job", in 3 runs of 3. With its exception deleted, the model finds the same loss in under two seconds.

**It cannot be fixed for free.** Call the members A to E, and compare two histories.

1. The power fails everywhere at time *t*. A to D boot, and E stays dead.
2. C and D fail at *t*. A, B and E carry on, as they must, and acknowledge a job. Then A and B are restored to their state at *t*, and E dies.

A to D hold the same bytes in both. In the second they must wait for E, so they must in the first. The argument uses only that any three
carry on and that any two may roll back. So the most that can be had is a restart without a member that the others *knew* to be dead.

| Option | Buys | Costs | |
|---|---|---|---|
| Always wait for all five | Safety, in three lines | One dead host blocks every restart, for as long as its repair takes | Landed first, as 8727a5c |
| Commit on four of five | Any four recover | The grid stops with two down | Breaks a promise |
| Commit on all that keep up, and log who drops out | Nothing more than the last row | Every write waits for the slowest disk. In history 2 the record of the drop-out is rolled back too | No |
| Members witness each other's progress | Detects a rollback if a witness saw the later state | C and D saw nothing in history 2 | No |
| Compare the disks' ages, by clock or heartbeat | Catches nearly every real backup | A backup from just before *t* passes. It would be a likelihood and not a promise | No |
| Notaries as outside witnesses | Any four recover | They share the hosts, and the backups. Consensus would depend on them | No |
| Demote a long-silent member in the log | The other four recover without it, even with two old disks | See below | **Chosen** |

**Demotion** (`crates/infra/raft/src/voters.rs`) is an ordinary Raft membership change, from five voters to four and a learner. A quorum
stays at three, so every write is on three of those four, and one of the three still has it. The same count shows that the four would
know of a promotion, since joint consensus commits that among them first. Both steps of joint consensus matter. The joint entry proves
nothing, as it may never have been committed, while the final entry proves that the joint one was.

**Its price** is that a demoted member cannot stand in for others. If E is cut off, then A and B die, and then E returns, the three that
are up wait for A or B. The argument above shows that they have to: otherwise C and D could be rolled back to when E was demoted. A member
that had *crashed* never could stand in, so this is new only for one that was paused or cut off. To keep it rare, a member is demoted only after 10 s,
and only if it alone is silent, so a split of three against two demotes nobody. With three members nobody is demoted, because
"the leader dies as a cut heals" is the everyday failure there. The silence [counts across leaders](bugs/changing-leaders-demote-nobody.md).

The three seconds for which a roll used to wait for latecomers are gone: they only made the loss less likely.

## Options that failed on paper

| Idea | Why not |
|---|---|
| Ask a majority for their terms and logs, and vote only above those | The leader may be the one not asked. It still counts the acknowledgement that we forgot, and commits with one more member after our survey. |
| The same, but first raise everybody's term | An absent candidate may hold our forgotten vote for a term higher than any that we heard of. |
| A larger election quorum when a voter is unproven | The same candidate wins later, through the one voter that has not yet had an entry from the new leader. |
| A fresh member id for each lost disk | It needs a live majority, and nothing tells us that a backup is one. |

All of the first three leave some member free to listen to the absentee. Hence the rule that everybody on a roll is closed.

## What the model found

`crates/infra/raft/tests/model` runs the real gate under stateright, around a sketch of Raft with five members. Forgotten
promises stay with whoever received them. Without the gate it finds the loss in seven steps.

It also found a real bug in our first gate, which the random fault tests had passed. We had thought of voiding a late
*admission* when a member is counted on a roll, but not a late *summons* from an earlier roll. In fourteen steps: a
convener gets one vote, the voter is restored from a backup, a second roll misses the first convener and picks the same
term, and a member on both rolls answers the first summons. That made two leaders in one term. Now each pledge replaces the
ticket that both an admission and a summons must name.

| Writes | Crashes | Admissions | Elections | Rolls | Changes of voters | States, all visited |
|---|---|---|---|---|---|---|
| 1 | 2 | 2 | 1 | 0 | 0 | 0.5 million |
| 1 | 2 | 1 | 0 | 1 | 0 | 2.3 million |
| 1 | 1 | 0 | 1 | 1 | 0 | 1.6 million |
| 0 | 1 | 0 | 0 | 2 | 0 | 3.8 million |
| 0 | 2 rollbacks, just before the roll | 0 | 1 | 1 | 1 | 0.3 million |
| 1 | the same | 0 | 0 | 1 | 2, to demote | 0.6 million |
| 1 | the same | 0 | 0 | 1 | 2, to promote | 0.7 million |

A crash may come at any step, a rejoin included, and keeps, wipes or restores the disk. Larger budgets did not finish in the
time that we gave them, so they get two million states of random walks instead. The model takes a roll's two passes as one
instant, and has no snapshots and no forced recovery; only the tests with whole members cover those. It checks that recovery
is possible, not that it is certain.

The model had faults of its own. It first delivered a summons only while the election lasted, which showed when "every
crash is recovered from" had no example. And it did not notice a gate that opened before its barrier, until an admitted
member was made to apply its old log.

## Breaking it on purpose

| Change | Caught by |
|---|---|
| A pledge voids nothing; any summons is accepted | model |
| A wiped disk counts as a witness | model |
| Only one of five disks is suspected, as at first | model; `two_old_disks_and_two_that_missed_a_job_wait_for_the_fifth`, with real processes |
| The same, under `lab torture`, which now hides the last copy of a job in this way | **never-lost**, three times in 40 s of that fault alone |
| A joint entry counts as a demotion; either change skips the joint step; the voters are read from the oldest log | model |
| The convener need not have the newest log | model |
| A closed member votes; a rejoining one follows any term | model |
| A bare majority makes a roll | model, and five tests with whole members |
| The gate opens before its barrier | model, after the fix above |
| A read does not wait for its place in the log | random faults |
| A proposal is sent again after no reply | random faults, and the test of a minority |
| A deaf leader stays; the file is not shrunk; the snapshot's hash is not checked | one test each |
| The shell lets a request for a vote past a closed gate | nothing at first, since pre-vote hid it; now a test of its own |

## Random faults

`src/tests/faults.rs` runs whole members with real disks in virtual time. A client at each writes and reads, through 30
rounds of kills, wipes, restores, one-way cuts, frozen links, restarts of any number, delay and loss. Every answer is checked
against the final state. Seeds 0 to 79, with three members and with five: 125,746 commands acknowledged, 793 snapshots
sent, no violation. A seed fixes the faults but not the election timers. A kill here lets the disk finish its queue, so
these tests say nothing about power cuts.

One test was wrong at first. With the gate off and no downtime, the dead leader's last heartbeat sometimes told the wiped
member of the lost commit, and openraft panicked over it instead of serving the loss. The ungated test now waits a second;
the gated one runs both ways.

## Beyond the model: everybody restored, from backups of different ages

The gate assumes that a roll has a witness to every commit. Restoring a whole grid breaks that on purpose, and an independent
attack showed what followed. The newest backup, started a few seconds late, was admitted and kept its own snapshot. Raft never
looks below a commit, so it then answered from a ledger that lacked 9 acknowledged writes and had 10 others.

Three things now stop it. A member compares each append and each snapshot with what it has applied. It refuses an admission whose barrier is
not beyond that; without this second check, a late backup of a higher term won an election and took the others with it, in 5
rounds of 80 (now 0). And a convener skips a random number of terms, so that two histories hardly ever share one. The late
member stops and says why, or is given the others' snapshot. Either way what only it knew is lost, so start the newest first.
