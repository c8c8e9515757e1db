# The torture gave up on a cut that had lasted 50 s

- **Found by** `lab torture --seed 9906 --notary-link 3 --bases 16000000 --clients 2 --seconds 120`. Behind that link, an upload kept a coordinator cut off for 50 s. Most cuts last a few seconds.
- **How it showed:** "A cut of the network did not hold: it dropped 2162 packets, and 2 passed", and the run had no verdict.
- **Cause:** Connections end during so long a cut, and that could go wrong in two ways. We reproduced both, and the run left no trace of which it met.
  - The witness knows a connection by its two ports. A client, which is not cut, may be given the port that has come free. Its request and the reply then count as two packets that passed.
  - The kernel forgets a connection, and so its marks, 10 s after one end has reset it. The other end has not heard of that, and its next packet passes.
- **Fix:** While a cut lasts, the kernel hands out none of the ports that its witness may be watching. It keeps closed connections' marks for five minutes. The witness is unchanged.
- **Test:** `a_client_cannot_take_the_ports_of_a_connection_that_ends_during_a_cut` and `a_cut_still_knows_a_connection_long_after_one_end_has_reset_it`. Without the fix they fail, with two packets and with one.
- **Cost:** None.
