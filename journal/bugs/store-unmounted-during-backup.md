# A backup was "complete" without a store that was unmounted under its notary

- **Found by** an independent check of the fix for [backup-of-an-empty-disk](backup-of-an-empty-disk.md).
- **How it showed:** The store's disk dropped out just before `backup-host`, or while that read it. The file had part of the store, or none of it.
- **Cause:** Every file that was not found was taken for garbage. And only a notary that *started* on an empty folder kept the mark `REFILLING` while data was lost.
- **Fix:** `backup-host` keeps the store's stamp open, and fails unless that is still in its place after each file. A notary sets `REFILLING` whenever its store is replaced, too.
- **Test:** `a_store_that_goes_away_while_it_is_read_is_not_saved`; `a_store_that_has_gone_away_under_its_notary_is_not_saved_until_it_is_back`.
- **Cost:** Two more system calls for each file. While data is lost, a replaced store is saved only once the lost jobs, or that mark, are deleted.
