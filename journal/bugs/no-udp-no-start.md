# Under Wine, the Windows worker started only with --relay-only

- **Found by** trying a release under Wine 8, which refuses a socket option that QUIC reads.
- **How it showed:** The worker stopped with an error that named the flag.
- **Cause:** Any failure to set up UDP ended the start, although no job needs UDP.
- **Fix:** The worker says so in its log and goes on without UDP, unless its owner chose an address with `--bind`.
- **Test:** `a_worker_that_cannot_set_up_udp_does_without_unless_its_owner_chose_the_address`. It has not been run under Wine again.
- **Cost:** None.
