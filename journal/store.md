# The store

- **Problem.** A job's input and its result cannot be recomputed, so they must survive the loss of any one notary and its disk.
- **Decision.** Store immutable objects by their hash, on notaries chosen by rendezvous hashing, and confirm a save once two have synced it. Each notary pulls
  what it lacks. Small objects share one append-only file, a *pack*.
- **Result.** One repair covers an empty disk, an old disk, a corrupt file and a missed write. Packs took the saving of small objects from about 1,500 a second
  to 20,000.
- **Status.** Current, with two changes: the input has [two copies](copies.md) and not three, and a notary finds what it lacks [from the
  ledger](catching-up.md).

Inputs and results cannot be recomputed, so they must outlast any one notary and its disk. All figures here are
from one 32-core machine that other builds kept at a load of 70 to 130. They show proportions, not best times.

Since this was written, the input has gone down to [two copies](copies.md), and repair starts [from the ledger](catching-up.md).

## Two synced copies, and repair by pulling

Objects never change and are named by their hash, so copies cannot conflict and there is nothing to agree on.
A save goes to the three notaries that rendezvous hashing picks, and returns when two have it.

`object_store`'s local backend syncs nothing by default. With `with_fsync(true)`, `strace` shows the file synced,
renamed, and its folder synced. Reading its source showed two gaps, which we close ourselves: a writer that finds
a folder just made by another does not wait for that folder's sync, and a crash leaves `NAME#1` files that no
listing shows. No test cuts the power, so the syncs rest on that trace.

Each notary lists what the others hold, and pulls what it owns and lacks. That makes one case of an empty disk, an
old one, a rotten file and a missed write. Hinted handoff would have needed this anyway, for the empty disk.
Repair asks the ledger first what the job still needs, and copies nothing if it gets no answer. Without that, two
notaries that collect garbage at different moments would hand it back and forth.

A rotten copy is overwritten, never deleted. A deletion could land just after a fresh save had counted that copy.

## A wrong guess: leave silent notaries out

Pings tell which notaries are silent, so that no save has to wait on a frozen one. At first a save left them out
whenever two others seemed to answer. The test that destroys a notary in mid-upload then failed in one run of
five. One notary still took a second for silent, having pinged it before it was up, and still took the dead third
for alive. So it tried only the dead one. What we know of others is stale in both directions: silence now only
moves a notary to the back, and it is tried when another fails or takes a second. That case has its own test,
which failed before the change.

## Many small shards

`examples/shards.rs` runs three stores in one process. On one ext4 disk, with 5,000 shards of 256 bytes, a third of
the CPU went on threads spinning for the folder's lock. Two runs of each remedy, alternately:

| | Save, s | Refill an empty disk, s | System CPU in all, s |
|---|---|---|---|
| No bound | 3.3, 5.4 | 5.3, 4.8 | 20, 34 |
| 16 subfolders | 3.4, 4.9 | 2.5, 2.1 | 24, 19 |
| At most 8 writers (chosen) | 2.9, 3.6 | 1.9, 3.1 | 13, 22 |

That is about 1,500 shards a second, with all three copies and their six syncs on the same disk: over four minutes for
the 400,000 of a full-size job, if they come as fast as a benchmark makes them.

So objects of up to 16 KiB now go into a **pack**: one file for each job and kind, to which one keeper appends all that
came during its last sync. A save still returns only after two notaries have synced it. Only the sync is shared.

| 400,000 shards of 256 bytes, one run each, seconds | Save | Read | Collect | Repair, nothing to do | Discard | Refill |
|---|---|---|---|---|---|---|
| A file each, on tmpfs, where syncs are free; development build | 77 | 29 | 10 | 35 | 24 | 125 |
| Packs, on ext4, at a load of over 200 | 20 | 7.2 | 0.3 | 0.4 | 0.2 | 153 |

That is 20,000 a second on the real disk. Refilling gained least, since repair copies only 16 objects at a time.

A pack has no index or checksum on disk. It is read through when it is opened, and a record counts only if it matches
its name. So a torn tail and a rotten stretch are one case, cost only the objects that lay there, and repair brings
those back. That reading is why the limit is so low. Like SQLite's log, a pack assumes that a write which is cut short
does not change the bytes before it in the same sector.

The first version gave up on a pack at any read error. A reviewer showed that one bad sector then hid the job's other files
and ended every round of repair. Now an unreadable sector counts as rot, and one job's trouble holds up no other.

A pack's tests each failed when we took out what they guard: the check of records, the reading round a bad sector, and the
skipping of objects that are there already. None cuts the power.

Two designs were considered and not built. An embedded database (redb) would rewrite a page for each random name, and one
bad page could cost every object. Syncing many files with one `syncfs` would also wait for the shelf's gigabytes.

Tests that judged a notary's copies by its files' names would have gone blind, as all packs have the same name. They
now list objects, with `assay_store::inventory`. The store's own tests search the pack's bytes themselves.

## A full disk

With all three notaries on a 30 MB tmpfs, submitting 450 Mbases ended in "a notary's disk is full: free some space
on it, or add notaries". There was no job, no unfinished file, and afterwards nothing on the disk. That was by
hand. `hosts/full-disk.sh` now does the like wherever the tests may mount, and also shows that one full disk costs
nothing, that results are still served, and that the same processes carry on once there is room.

## Do the tests bite?

We made five faults at once, and saw the test for each fail: one synced copy, a hash check that always passes,
repair that ignores the ledger, no sweep of unfinished files, and "missing" outranking "unavailable". The tests
that destroy a notary in mid-upload still passed with one synced copy, because the other copies are so quick. It
is `one_copy_is_saved_only_where_there_is_one_notary` that guards the number.

Fuzzing the requests between notaries found that one which claimed a large size, and then sent nothing, left empty
folders behind. An upload now opens only once its first chunk has come.
