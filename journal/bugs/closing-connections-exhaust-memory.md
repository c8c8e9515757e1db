# A stranger could fill a worker's memory with connections that were closing

- **Found by** reading the documents' limits, and then shown with a hostile peer on loopback.
- **How it showed:** One address opened and closed 500 connections a second, with a round trip of 3.6 s. A listener with room for 2,048 kept 16,400, in 715 MB. Both grow with the rate and the round trip.
- **Cause:** A connection left its slot when it was closed, but QUIC keeps it for about nine round trips more, and the caller decides how long those are.
- **Fix:** Incoming connections are counted until QUIC forgets them (`p2p/census`). Of 4,096, an address gets another only while it has fewer than are free. Beyond those, 2,048 further addresses get one each.
  The same flood now keeps 2,048 in 106 MB, and from 32 addresses 3,970 in 190 MB.
- **Test:** `connections_that_a_stranger_leaves_closing_are_bounded_and_keep_no_reader_out`; `only_more_origins_than_the_reserve_keep_a_new_one_out`.
- **Cost:** Readers who share an attacker's address are kept out until its connections have closed. After a flood from a dozen addresses, each other address has one connection at a time until then.
  The count comes on top of the bound for open connections: 4,096 more, of about 45 kB each. Connections that a worker dials are not counted, since it paces those itself.
