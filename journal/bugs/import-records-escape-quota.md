# Import records filled the notaries' disks, past any quota

- **Found by** an independent check of chained jobs and the API.
- **How it showed:** A submitter with a quota of 1 MB filled a disk of 400 MB, and another's job waited. No status showed who had done it.
- **Cause:** Each task's record named all its files, and was saved with no grant.
- **Fix:** A record is charged to its upload as a part is, and is left out if it does not fit. It names only the files that were read. See [what an import may cost](../import-costs.md).
- **Test:** `an_imports_records_are_charged_to_its_quota_and_left_out_if_they_do_not_fit`
- **Cost:** One entry in the ledger for each record, and a few hundred bytes of quota for each file. A task without a record is fetched again when its import is resumed.
