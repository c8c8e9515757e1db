# Two restores lifted a suspension, if the first went back to format 5

- **Found by** an independent check of the operator's tools.
- **How it showed:** An account was suspended, pardoned, backed up and suspended again. A backup of format 5 was restored and activated, and then the later backup. The account was let in.
- **Cause:** Format 5 counts no pardons, so the list dropped the accounts' counts, lest they undo one. The suspension then began again at 0, and the later backup's pardon outranked it.
- **Fix:** The list keeps those counts dormant. From format 6 on it gives one back only to an account that the ledger has as suspended, so it still undoes no pardon.
  It comes back as a suspension's: an independent check showed that a pardon's, given back as it was, lifted a later suspension.
  Dropping a count once a pardon is seen would not do: an activation can come before every coordinator has looked.
- **Test:** `a_suspension_and_a_pardon_outlast_a_return_to_format_5_and_the_next_restore`; `a_pardon_from_before_a_return_to_format_5_outranks_no_later_suspension`.
- **Cost:** One more field in the list.
