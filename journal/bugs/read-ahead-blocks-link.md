# With `notary_link_mbit`, one download could stop all that a notary takes in for 30 s

- **Found by** [an independent record](../runs/promises-of-the-ninth-release.md#what-cost-time), in one run of three.
- **How it showed:** A third of the fetches took 30 s in place of one, after a notary had been slow. Every one was right in the end.
- **Cause:** A download reads small files ahead, some of them from other notaries, and nothing polled those reads while an earlier file was sent. One that stood in the queue of the link's limiter then held up all behind it.
  If the earlier file was over 64 KiB and came from another notary too, it waited in that same queue, until its read timed out. So did uploads and copies, which may be why healthy notaries withdrew as slow in that run.
  The slow notary and [the places for downloads](../download-places.md) were our first guesses, and it takes neither. Release 0.8.0 has the same code.
- **Fix:** Each read ahead has a task of its own. The limiter is unchanged, so whoever waits in it must still be polled. We read the notary's other buffered reads, and found none whose consumer waits for the link.
- **Test:** `files_that_are_read_ahead_do_not_block_the_link_for_an_earlier_one`. We also had four clients fetch a result whose shards lie on both sides of 64 KiB, from five notaries on 15 Mbit/s with no fault.
  In two runs of each development build on a busy machine, 5 of 14 fetches took 38 s or more before. Now none of 16 takes over 19 s. With other sizes of shards, only one run of six showed the fault.
- **Cost:** A task for each small file. It was not measured.
