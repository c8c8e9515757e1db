# A large job's last tables stood still while one mapper was forwarded

- **Found by** the simulator at full size.
- **How it showed:** the last 41 tables stood still for 1,200 s, with the links idle.
- **Cause:** when a mapper's producer leaves, its auditor may be the only holder, and may be behind a strict NAT. A notary then forwards all 2.8 GB over one home line, although a few pieces are wanted.
  The rule for slowness counted the notary's own demand, so a copy seemed to need as long.
- **Fix:** such a mapper is also made again on a connectable worker, if that would bring the wanted pieces in half the time. Nobody is put on probation for it.
- **Test:** `a_late_reducer_does_not_wait_for_a_whole_mapper_to_be_sent`.
- **Cost:** one more run of that mapper, and one more copy of its input from the notaries.
