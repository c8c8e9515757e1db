# During an upload over a limited link, notaries are not ready, and copy parts twice

**This bug is open.**

- **Found by** an independent check of [the limit on links](link-limit-ignored.md), which brought it out.
- **How it showed:** With 1 to 20 Mbit/s for each notary, all were "catching up" for minutes during a plain upload, and sent up to three times the input in copies. The upload ended, and nothing was lost.
- **Cause:** A periodic survey finds a part on its first notary while the copies are still arriving, counts those as missing, and fetches them too. Besides, a copy that lay in the sockets' buffers could time out, and a paced one was taken for a slow notary's.
- **Fix:** Only the last two are mended: under a limit, a copy is waited for while its notary answers pings, and its hedge comes later. The survey is unchanged. It would have to leave out what is arriving, and look again if that fails.
- **Test:** [survey-repeats-copies](../../tests/known-bugs/survey-repeats-copies), which is expected to fail; `on_a_limited_link_a_copy_is_waited_for_while_its_notary_reads_it_for_over_a_lease`. The later hedge has no test.
- **Cost:** Under a limit, a notary that answers pings but takes no copy holds up a save for longer.
