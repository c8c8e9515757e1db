# A result that was unpublished before format 6 is public again after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Upgrade, back up, unpublish, activate and restore. The result is public.
- **Cause:** The migration gives no standing to what is not published, so no list has it.
- **Fix:** A list notes each result that it has seen public and that no longer is, and a restore turns those into bars.
  Our first fix took a result for withdrawn if no ledger of format 6 had had it public. An independent check showed that this hid a result which nobody had unpublished, after two restores. It also missed a withdrawal after a restore, and one with no activation since. We undid it.
  **Still open for what an earlier release unpublished in format 5 or before.** Nothing recorded that, and it cannot be told from a publication that a restore has undone.
- **Test:** `a_list_hides_what_it_has_seen_withdrawn_in_format_5_and_nothing_else`; [`unpublished-before-activate-returns`](../../tests/known-bugs/unpublished-before-activate-returns), which is expected to fail with `--by-earlier-release`.
- **Cost:** An id in each list for each published result. A coordinator that was down while a result was published again in format 5 hides it after a restore.
