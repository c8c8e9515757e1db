# A submitter's jobs together could claim more room than their quota

- **Found by** reading the documents' limits.
- **How it showed:** Under a quota of 10 MB, two jobs that each claimed 6 MB were acknowledged.
- **Cause:** A quota counted stored bytes, and each claim only by itself.
- **Fix:** From format 7, a size that is given with `--result-size` must fit the quota beside those of its owner's other jobs and live uploads. That is checked whenever an upload gains its claim.
  One that regains it after a pause is held against the other claims alone. At first what was stored counted then too, and an independent check had a pipe refused midway for its own input.
  Estimates err on the high side, so they refuse nothing. That for a submitter's own code is cut down to what their other results and claims leave of the quota. That for k-mers is bounded by the input, which counts.
- **Test:** `an_upload_that_pauses_regains_its_claim_however_much_input_has_come_since`; `a_submitter_cannot_claim_more_room_than_their_quota`; `the_sizes_that_a_submitter_gives_together_stay_within_their_quota`; `the_estimates_for_a_submitters_own_code_share_one_quota`.
- **Cost:** A command with `--result-size` that is interrupted, and run again without its key, can be refused for a minute. A pipeline whose estimate is cut down asks for room more often. Given sizes do not count estimates, so the two kinds together can reach twice the quota.
