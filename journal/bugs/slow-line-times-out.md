# On a slow line, a job with many input files could be neither submitted nor fetched

- **Found by** an independent check of the clients.
- **How it showed:** With 10,000 files and a line of 4 Mbit/s down and 1 up, both failed every time with "the grid is unavailable".
- **Cause:** One deadline covered a whole request, even while bytes flowed, and the hedge sent the same body over the line three times.
- **Fix:** A large answer is read from the first coordinator that begins it, until that is silent for 7 s. A large request goes to one coordinator at a time, for as long as that answers probes.
- **Test:** `a_large_answer_is_read_for_as_long_as_it_flows` and `a_large_request_is_sent_once_and_waited_for_while_its_coordinator_lives`.
- **Cost:** A frozen coordinator delays a request of over 32 KiB by 3 s, and an answer that it had begun by 7 s. With all frozen, such a request fails after 9 s for each.
