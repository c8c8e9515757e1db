# A grid runs one format

## The problem

Release 0.8.0 could run a grid in any of formats 4 to 7. Three of those came in one round of fixes, and most of the bugs that those fixes caused lay where an old format met
a new one. Each fix had up to four cases to get right, and the tests of the older cases needed old programs, so they passed without running.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does the first start migrate to? | Format 7, that of the previous release. | Straight to 8. Hosts of 0.8.0 may be running an older format, and would stop at once. Every log also begins in format 2, so a replica in mid-replay cannot tell an old grid from one that waits for `cluster activate`. |
| Does `cluster activate` stay? | Yes, for the one step from 0.8.0. | Stopping every host at each release would cost an outage, and the way back. |
| What happens to the ledger's old rules? | They stay, since backups hold logs. | A frozen copy of the ledger would add up to 9,200 lines to remove about 1,000. |
| What happens to unfinished jobs? | They go on, on their own kernel. | Starting them again gains nothing while kernel 5 must stay: only it reads parts that were packed for one k. |
| How is an old worker known? | By the newest format that its build declares. | By its protocol: releases 0.5.0 to 0.8.0 all speak the same one. |
| How is an old coordinator known? | It lacks a route that 0.8.0 added. A new one asks before it touches an old folder. | A new path for Raft would also shut out 0.8.0. |
| What is the mixed grid tested against? | The real 0.8.0. | The pretend next release was built inside a test, and never was a program that a user had. |

An old notary is told to upgrade, like a worker. A new notary declares only formats 7 and 8, so an old coordinator refuses it with its own message.
A coordinator from before 0.8.0 that starts after the migration stops at the log entry that it cannot read, and says why.

A snapshot may be taken while an old log is being replayed. That needs no old layout: the ledger names its own format, and the later tables are empty.

## The counts

| | Before | After |
|---|---|---|
| Formats in which a grid runs | 4 to 7 | 7, until 8 is activated |
| Layouts of snapshot that are written, with format 8 | 5 | 2 |
| Branches on formats before 8, outside the ledger | 22 | 6: three read old stamps, and three serve old clients and keys |
| Branches on formats before 8, in the ledger | 56 | 56 |

## What was lost

The pretend release also changed the protocol, the sandbox, the kernel and the store's files. No process test covers such changes now. The release that makes one must add it.

## What stayed

Two pieces looked like support for old peers, and are refusals. Raft's old paths tell a coordinator of 0.3.0 or 0.4.0 to upgrade. A node's check at its start guards against an
operator's old folder, whose `install.sh` checks nothing.
