# A thief kept a worker by hiding another host's new address

- **Found by** an independent check of the fix of [moved-host-freezes-trust](moved-host-freezes-trust.md).
- **How it showed:** One host of three moved while a worker was off, and its next session was with the thief of another. It never came back.
- **Cause:** The moved host was looked for only at its old address, and at that in the thief's roster. The third host's answer had the right one, which was not tried.
- **Fix:** A trusted key that has not answered is asked at each new address that an answer gives for it.
- **Test:** `a_worker_finds_a_coordinator_that_has_moved_by_anothers_answer`.
- **Cost:** While there is no majority, each answer with new addresses that are silent adds up to 5 s to a worker's start.
