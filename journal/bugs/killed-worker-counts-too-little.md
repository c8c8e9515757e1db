# A worker that was killed three times counted 6% too little

- **Found by** our own test, once, on a very busy machine.
- **How it showed:** It counted 5.89 MB of the 6.28 that crossed its line. It stayed within 5% of its cap.
- **Cause:** Not the kills, as we had guessed. In a traced run the saved count was 86, 151 and 189 kB *ahead* at the three deaths, and still ended 295 kB short. The kernel had received 242 segments twice, about 6% of all bytes.
  A worker counted what it read from TCP, and no read shows a repeat. They seem to be the sender's probes for late acknowledgements. Bytes that were unread when a socket closed were missed too.
- **Fix:** **In part, so it is still open.** On Linux, repeats are estimated from the kernel's count of segments, and a socket is counted once more when it closes.
  Our first estimate took every surplus segment for a repeat, and counted 12% too much of a job of tiny pieces. It now does so only while unread bytes wait, and incoming headers are counted exactly.
  Transfers also wait whenever they have used up what the saved count claims, so a late write cannot lose more than what is in flight.
  Three runs on a very busy machine then counted 96, 99 and 101%, with the crashes' margins. So some repeats are still missed.
- **Test:** [`laptop.sh`](../../crates/nodes/assay/tests/hosts/laptop.sh), in which this one verdict is still expected to fail; `a_segment_that_comes_twice_counts_twice_and_short_messages_do_not`; `nothing_passes_beyond_the_count_that_is_allowed`.
- **Cost:** One more system call for each read, and two for each write. A download limit now covers repeats too. Windows and macOS still miss them.
