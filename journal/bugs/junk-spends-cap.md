# Junk datagrams took a volunteer's PC out for the month

- **Found by** reading, and shown by an independent check of volunteers' PCs.
- **How it showed:** A stranger with no key sent 300 MB to a worker with a cap of 200 MB. Within 20 s it was offline until the next billing day.
- **Cause:** The cap counts every datagram, and the worker did nothing to shed a flood.
- **Fix:** The worker counts what comes from anybody but the holders that it has dialled and the readers that have shown a capability. At 2% of the cap it moves to another port. At 4% it uses no UDP for the rest of the month, also after a restart.
- **Test:** `junk_spends_little_of_a_volunteers_data_cap`; `what_a_caller_sends_is_junk_unless_it_is_vouched_for`.
- **Cost:** Each of the two steps drops the tasks under way, and after the second the worker's data passes through the notaries. What a stranger sends to a closed port still crosses the owner's line, which no program can stop.
