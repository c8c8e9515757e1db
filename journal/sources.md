# One job's input from many machines

## The problem
One client needs 79 minutes to cut and send 20 TB, which is more than the whole job should take. The reads of a large study also lie on several
machines, or on a public archive, and copying them to one place first only moves the wait.

## Options
| Design | What goes wrong |
|---|---|
| Let anybody add parts to an open upload, and let one client close it | A machine that dies leaves the job short, and nothing says so. The result is right for the wrong input. |
| Have each machine write a list of its parts, which the user collects for the close | Safe, but the user must carry files between machines, and can still forget one. |
| **Say at the start how many sources there are, and record each in the ledger when it finishes** | One more ledger command. The user must know the count. |

None of these is about speed, so none was timed. The third was chosen because the rule that matters is then the ledger's, and holds against any
client: a job's parts are exactly those of its sources, each as often as it was uploaded.

Nobody knows the size at the opening, so the job is planned as for a pipe. Sources cut finer parts than mappers need, which the close deals out evenly.
Only the k-mer job has sources, because a user's pipeline gets its records in order.

## Archives
A submitter chooses the URL, and a notary sits inside the operator's network. So the operator lists folders and not hosts, every redirect is held to
that list, and a path with an escaped separator is refused, since a server may decode it and climb out. All notaries read slices of one file, so each
response must carry the `ETag` and `Last-Modified` that were seen first. A server that gives neither is refused.

## A wrong guess
I took an empty source to be harmless. The first test then fed one an empty pipe by mistake, and got a finalized job without that source's reads.
A failed `tool | assay job add` looks the same, and a finished source cannot be added again. So an empty pipe is now an error, and an empty file is not.

## Not done
Mappers still wait for the close. The import from archives is tested against a local server, also over TLS, and against no public one.
