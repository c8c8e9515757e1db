# A pause of a few seconds on the client's line began every transfer again

- **Found by** an independent check of the clients.
- **How it showed:** With a pause of 8 s after every 16, an import of 25 s downloaded its file eight times and had not ended. A fetch of 25 s failed.
- **Cause:** The client dropped a transfer once its notary had been silent for 3 s, although every other server was silent too.
- **Fix:** In the middle of a transfer, the client leaves a silent notary only if another server answers, or after 30 s.
- **Test:** `a_transfer_outlasts_a_pause_of_our_own_line_but_leaves_a_notary_that_alone_is_silent`
- **Cost:** A notary that freezes during a transfer is left 1.5 s later, and a line that dies during one is reported 30 s later. After a longer pause, or a broken connection, a file of a result still begins again.
