# The risk that a job inherits

**Status:** holds. The ledger keeps one small record for each job that has read a result or been read. A receipt names every ancestor once, and adds up their risks.

## The problem

A pipeline was run with a risk of 0.33, and a k-mer job counted its output. The second receipt said "none" ([the bug](bugs/chained-risk.md)).
A receipt must stay the same bytes for ever, while a parent may be deleted, and after 10,000 more deletions even its status is forgotten.

## What to keep

These were weighed on paper. Only the last was built.

| Option | Ledger, for a chain of n jobs | Fault |
|---|---|---|
| Follow the names of inputs whenever a receipt is asked for | Nothing | A deleted parent keeps only its first input's name, so receipts would change. |
| Copy each parent's total into the child | n | An ancestor counts once for each way to it. In a loop that reads its last two rounds, the sum grows as Fibonacci's numbers: 30 rounds at 1e-6 give 1, where 3e-5 is right. |
| Copy the whole list of ancestors | n²/2 | 1,000 rounds take about 35 MB. |
| A record with links to parents, and a count of children | n | Making a receipt walks the ancestors. A status uses a total that is kept in the record. |

No command is refused on account of a record, so old logs replay alike. A name of a result that the ledger does not know counts as a risk of 1.
Names are still the submitter's word. A false one can add a parent and its risk, and a result that is fetched and uploaded under another name has no parent.

## What `--risk` means

- **Only the job's own audits** would keep the false promise.
- **The total, always,** would refuse ordinary jobs: two parents at the default can add up to more than the default.
- **Chosen:** a `--risk` that is given bounds the total, and the job's audits get what is left. The default is for the job's own audits, and `submit` quotes the total.

A parent that assumed fewer hostile accounts than its child does is worked out again at the child's share. Otherwise `--hostile-share 1e-9`, with one auditor, would pass as a risk of 4e-9 where it is 0.08.

## Old receipts

A receipt without ancestors is byte for byte that of format 2, so earlier releases can still check it. One with ancestors has format 3, and is signed as a statement of its own.
The first try added an optional field to the old statement. The test of released schemas refused that.
The migration makes records for old jobs, so that their children inherit all that is still known. An old receipt that names a `job:` input cannot change, so it is *shown* with an unbounded risk.
