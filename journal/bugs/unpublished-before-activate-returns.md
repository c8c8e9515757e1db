# A result that was unpublished before format 6 is public again after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Upgrade, back up, unpublish, activate and restore. The result is public.
- **Cause:** The migration gives no standing to what is not published, so no list has it.
- **Fix:** After a whole restore, a result stays public only if some coordinator's list has it as public, with at least the ledger's count. All others are hidden until they are published again. That also covers a grid whose disks are all lost.
  Our first fix took a result for withdrawn if no ledger of format 6 had had it public. An independent check showed that this hid a result which nobody had unpublished, after two restores. We undid it.
  The second noted each result that a list had seen public and that no longer was. It could not know what an earlier release had unpublished, and is deleted.
  Hiding results only until `assay cluster confirm` was weighed. They would be public afterwards all the same.
- **Test:** `after_a_restore_that_no_list_survives_nothing_is_public_until_it_is_published_again`; [`unpublished-before-activate-returns`](../../tests/known-bugs/unpublished-before-activate-returns), also with `--by-earlier-release`.
- **Cost:** After the loss of every coordinator's disk, cited links are broken until each result is published again.
