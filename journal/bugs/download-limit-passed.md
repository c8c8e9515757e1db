# A volunteer's download limit could be passed, and a lower one held fully only after a restart

- **Found by** reading.
- **How it showed:** It was not seen on a line. Sixteen holders could each send a whole window ahead of the limit, and the windows kept the size that they had at the start.
- **Cause:** Only the transport's windows bounded how far a holder could run ahead of the reader.
- **Fix:** The reader's credit, which already kept to the line's rate, now also shares a fifth of a second of the present limit among all its transfers.
- **Test:** `many_downloads_share_one_burst_of_the_limit_and_a_lower_limit_holds_at_once`.
- **Cost:** Under a limit, every reply of over 12 KiB is paced by credit, which takes one more round trip. Each transfer may still be 40 KiB ahead. A hostile holder can ignore credit, as it can send junk.
