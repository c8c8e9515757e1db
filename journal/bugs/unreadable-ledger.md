# A bad sector in its log kept a coordinator down

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** With every read of the log failing, the coordinator exited at each start.
- **Cause:** Only wrong bytes counted as damage. A file system with checksums reports those as a read error.
- **Fix:** Files that cannot be read are set aside like damaged ones, but only while a majority works without this member. A read error may pass, and may strike all hosts of one storage system, which must not all give their ledgers up.
- **Test:** [`unreadable-ledger`](../../tests/known-bugs/unreadable-ledger), also with `--all`.
- **Cost:** A start reads the ledger's files once more. In a cold start such a host stays down, until the operator empties its folder.
