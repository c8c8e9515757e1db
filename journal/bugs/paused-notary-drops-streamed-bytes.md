# A paused notary made the client drop bytes of a result

- **Found by** an independent check of chained pipelines.
- **How it showed:** "186 qualities for 150 bases", of a sound file. An outage of 15 s ended the upload too.
- **Cause:** A chunk was counted, and then waited to be handed over. A try that was given up in that wait lost it, and the next went on after it. Nothing repeated a download for more than 7 s.
- **Fix:** Room is reserved first, so counting and handing over have no wait between them. Outages are waited out.
- **Test:** `a_try_that_is_dropped_while_the_reader_lags_has_counted_only_what_it_handed_over`; `an_outage_of_the_notaries_is_waited_out_by_a_result_that_streams`.
- **Cost:** None.
