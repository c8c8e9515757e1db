# The documents contradicted each other, or the requirements, in 21 places

- **Found by** an independent reading of all promises.
- **Cause:** A limit that an attack had shown was written down in one document, and the promise stayed in another.
- **Fix:** See the table. Where the system could keep the stronger promise, it now does.
- **Test:** Each is in [promises.md](../../tests/promises.md). The new alerts are in `every_alert_fires_when_it_should_under_promtool`.

| The promise | Outcome |
|---|---|
| Five hosts survive any two lost disks. | Kept, and tested. Three copies cannot survive three, so the documents no longer say "any minority". |
| Any minority may crash. | Kept, but that three hosts wait if one restarts while another is dead. A restarted disk may be an old copy, and only the dead host could tell. |
| A job ends. | It does once the grid has an honest worker and its hosts. Nothing can end it rightly without those, so it waits. |
| No worker can stop or fail a job. | Kept: a liar no longer fails a user's job, and the hold-up beyond 3,000 reducers went with the old transport. |
| Results are right bit for bit. | Kept for k-mers and sound seals. Without a seal, no number of volunteers' reruns is certain, so the receipt states the risk. |
| A job is never lost, and a key makes one job. | No submitter can erase another's status now. A finite ledger must forget failed jobs at last, and the help and the guide say so. |
| An old disk does not answer. | Kept where there is another to compare with. One host has none. |
| Status never goes back. | Kept, but for a whole restore or a forced recovery, whose purpose that is. The README says so. |
| Three copies of input from five notaries. | Kept. The section on quotas was wrong. |
| An upload waits out a full store. | Kept for one that has begun. The guide says that new ones are refused, and that a lost part stops it. |
| Jobs do not hold up others'. | Kept for slots and for thousands of tiny jobs. What is left is among [the known issues](../../tests/known-bugs/README.md#lesser-known-issues). |
| No message takes unbounded memory. | Kept: requests, open connections and the ledger have bounds. So have [a worker's QUIC connections that are closing](closing-connections-exhaust-memory.md). |
| Submitters share a notary equally. | Kept: [compiling is charged](compiling-is-free.md). |
| A revoked token stops working. | Kept: its transfers end. |
| A name picks one job, and one's own. | Kept. |
| A volunteer's limits apply at once. | Kept for the line. Running tasks keep what they have, and both places say so. |
| Results last for their period. | Kept, whatever the date. |
| The alerts cover the tables of metrics. | Four were missing, and are added. |
| Independent workers convict, at 20 TB. | Notaries convict, since colluding workers could outvote an honest one. 20 TB is only simulated, as the README says. |
