# One notary's unreadable folder kept another unready

- **Found by** an independent check of the operator's tools, as a lead.
- **How it showed:** In a test of the store. A notary with an emptied disk had copied all of a dataset, and never counted as caught up, because a third could not list that dataset's folder.
- **Cause:** Any other notary's failure to list a job failed the whole survey, although the ledger names all that an ended job needs.
- **Fix:** For an ended job, that notary counts as silent. The surveyor becomes ready, calls nothing lost, confirms no copies, and keeps asking. For a running job it still waits, since the folder may have objects that nobody else knows of.
- **Test:** `an_emptied_notary_catches_up_although_another_cannot_list_a_dataset`.
- **Cost:** None.
