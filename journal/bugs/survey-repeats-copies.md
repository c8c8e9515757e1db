# During an upload over a limited link, notaries are not ready, and copy parts twice

- **Found by** an independent check of [the limit on links](link-limit-ignored.md), which brought it out.
- **How it showed:** With 1 to 20 Mbit/s for each notary, all were "catching up" for minutes during a plain upload, and sent up to three times the input in copies. The upload ended, and nothing was lost.
- **Cause:** A periodic survey finds a part on its first notary while the copies are still arriving, counts those as missing, and fetches them too. Besides, a copy that lay in the sockets' buffers could time out, and a paced one was taken for a slow notary's.
- **Fix:** A survey that finds something missing asks the other notaries what they are writing to it, and awaits those copies. Meanwhile its notary is ready, but does not confirm that it has all copies. If such a write fails, or its writer falls silent, it surveys again. A notary that has not caught up since it started, as on a new disk, awaits nothing.
  Under a limit, a copy is also waited for while its notary answers pings, and its hedge comes later. At 1 Mbit/s, an upload of 20 MB then sent 20 MB of copies, and all notaries stayed ready.
- **Test:** [survey-repeats-copies](../../tests/known-bugs/survey-repeats-copies), on real processes; [arriving.rs](../../crates/infra/store/tests/disks/arriving.rs); `on_a_limited_link_a_copy_is_waited_for_while_its_notary_reads_it_for_over_a_lease`. The later hedge has no test.
- **Cost:** One more request between notaries. A notary that restarts during an upload may still fetch a copy that is on its way. Under a limit, a notary that answers pings but takes no copy holds up a save for longer.
