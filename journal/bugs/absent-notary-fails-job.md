# A job failed for want of disk while the notaries that had room were down

- **Found by** an independent check of the fixes for full disks.
- **How it showed:** three small notaries refused an output, and two large ones were away for seconds.
- **Cause:** the new rule asked only the notaries that were online.
- **Fix:** every notary of the roster must have refused. One that rejoins is asked again.
- **Test:** `an_output_is_not_said_to_fit_nowhere_while_a_notary_is_away`.
- **Cost:** such a job waits for as long as any notary is away.
