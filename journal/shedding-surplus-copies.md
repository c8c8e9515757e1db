# Shedding surplus copies

## The problem

The ledger grants room as if every object had its owners' copies and no others. A stand-in's copy of a part, and an old notary's after `add-host`, stayed for as long as the input did.
So [one reboot](bugs/stand-in-copies-deadlock-job.md) or [one more host](bugs/growth-keeps-dataset-copies.md) filled the disks under a job that was within its claim, for good.

Results were already shed, every 24 hours. Their argument was that an owner gives up nothing. It was not enough to build on: two notaries with the same settings can differ on who is written off, and
so on who the owners are. Nothing but ten minutes' delay kept a search from missing a file that moved.

## The rule

Every 30 s, and at once when its disk has refused a write, a notary goes through the copies of input and results that it does not own. For up to 64 files, or one pack, it:

1. marks them as *departing*, in memory;
2. asks the notaries that rank before it, which are the owners and earlier stand-ins, to be *witnesses*. One refuses if its own copy is marked, if it is draining, if its settings are newer, or if it shares the asker's folder. Otherwise it reads the copy through, checks its hash, and syncs its folder;
3. gives up if any notary has newer settings, has restarted or has fallen silent since step 1, or if the ledger says that a backup is open;
4. deletes those that have as many witnesses as owners, at two sites or at its own, and only then removes the marks.

Before that, a refused write empties the notary's cache of parts. That has scratch copies of other notaries' parts, and holds its own parts in place while they are being read.

## Why no interleaving loses an object

Let *n* be the number of owners: two or three. Take any run, with any pauses, and any object of which a copy was shed. Of all those deletions, take the one whose **mark was set last**, at time *t*.

- Its *n* witnesses are other notaries. Each looked at its own marks after *t*, found none, and then read a good copy.
- A witness's deletion that was marked before that look had ended before it, so the copy that was read had survived it, or was new.
- A deletion that was marked after that look would be later than *t*. There is none.

So *n* good copies remain that no shedding deletes. The argument uses no clock and no timeout, and does not ask that two notaries agree on the owners. Two that are marked at once may both keep their copies for a round, so a random pause puts their rounds out of step.

| Case | Why it holds |
|---|---|
| **A kill or a power cut** | The mark and the pending deletion are in one process, and end together. A deletion that was not synced brings a surplus copy back. A pack is replaced by a rename. |
| **A cancelled round** | The deletion runs in a task of its own, which owns the marks. |
| **Differing rosters** | They change only who is asked. A notary with the newer settings uses their *n*, and one with the older is refused by each witness that has the newer. |
| **Sites** | A shedder's witnesses are at two sites, or all at its own. Apply the argument to the last deletion outside any one site: one of its witnesses is outside that site too, and stays. |
| **Drains** | A draining notary sheds nothing and is no witness. One that was a witness just before its drain is not released until every notary has restarted with the new settings, which ends the pending deletion, and has then surveyed its share. |
| **Backups** | No deletion passes step 3 while one is open. Of those that passed before it began, take the last marked: its witnesses had their copies before the backup, and keep them until it ends. |
| **A save of the same object** | A departing copy may be acknowledged, and then deleted. But then *n* others exist, and *n* is at least a quorum. |
| **Peers of 0.5.0 and 0.6.0** | They do not know the question, so they are no witnesses, so their copies free no others until they are upgraded. They never shed input. They may shed a result on our word while we shed it too; our own witnesses are then all of this release, and remain. |
| **One folder for several notaries** | Our first version missed that a witness's copy must be another file, and [lost a dataset](bugs/shared-folder-sheds-only-copy.md) to an independent check. A witness now looks for a file that the asker has just made. |
| **Damage** | A bad copy is no witness, and being asked has it repaired. A disk that fails after its word costs one of *n* copies, as at any other time. |

## Why no object is called lost because it moved

A search asks the notaries one after another. It can ask the owners before they have an object, and the stand-ins after they have shed it. A loss fails the job, whose input is then erased, so this would have been a real loss.

A read or a survey that has found no copy now asks every notary for a digest of its deletions in that job, searches again, and asks again. If any digest has changed, a notary has restarted, or a deletion is under way, the
answer is "unavailable". Otherwise every copy that existed when the second search began was still there when its holder was asked. Earlier releases keep no count, and their own searches ask for none. So while one of them runs, it
could in principle miss a part whose every copy moves during one search. That takes five notaries or more.

## What we weighed

Only the third of these was built.

| Option | Why not |
|---|---|
| Subtract the surplus from the measured disk | The job has been acknowledged by then. The room must come back. |
| Only widen the old rule to input | It needs all to agree on the owners. The test with two views deletes two copies of three under it. |
| Take only owners as witnesses | This was our first version. [A full owner then kept the surplus for ever](bugs/full-owner-keeps-surplus.md). |
| Have the ledger permit each deletion | A paused holder of a permit cannot be fenced off its own disk, so it would need the marks anyway. |
| Shed only when a write is refused | Fewer deletions, but the room comes hours late on a large store, and a refused write makes the leader take scratch from jobs. The dangerous path would also be the one that seldom runs. |
| Say "I deleted something 3 s ago" in place of the digests | One round and not three, but it rests on the searcher's clock running through a suspend. |
| Hand an *owned* copy to a notary with room | Each notary answers only for its own share, so nobody would repair that copy, and its owner would report a lack until it fetched it back. It cannot help a part that is most of a disk either. Uneven shares are refused at the door instead. |

## Costs

- Each surplus copy costs one read of every owner's.
- After a reboot a part used to keep a third copy by accident. It now has the two that are promised.
- A search for a part or a result file that nobody has takes four rounds and not one.
- Two new requests between notaries, which earlier releases answer with 404.
- Nothing is shed during a backup. Stand-ins' tables and tallies stay until their job ends.
