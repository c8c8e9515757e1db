# A slow reader's download of a published result was cut off

- **Found by** an independent check of the clients.
- **How it showed:** At 35 kB/s or less from a fast line, it ended after 30 s.
- **Cause:** A full socket takes nothing until a megabyte has been read, which passed for a stall.
- **Fix:** It waits two minutes, as a notary does. That allows for 10 kB/s.
- **Test:** `a_stranger_who_reads_slowly_from_a_fast_line_gets_the_whole_result`
- **Cost:** A stranger who reads nothing holds a download four times as long.
