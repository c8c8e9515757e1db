# A worker's list of trusted coordinators could stop following the grid

- **Found by** an independent check of the fix of [restart-confirms-thief](restart-confirms-thief.md), which caused it.
- **How it showed:** While a worker was off, one host of three got a new address, or had been replaced by 0.3.0, and another was replaced. The later thief of any one host kept that worker for good.
- **Cause:** The revocation left two on the list, of which both had to answer. One never did: it was asked only at its old address, or was gone with no revocation.
- **Fix:** One that is silent is asked at its address in the roster too. And a revocation names the coordinators that remained, which counts as its signer's vote: a key leaves the list once most say that it has left.
- **Test:** `a_worker_keeps_up_with_the_grid_though_a_coordinator_has_moved`; `a_worker_keeps_up_with_the_grid_though_a_coordinator_has_left_with_no_revocation`.
- **Cost:** A revocation has about 200 bytes. A worker's start can take 10 s longer, and not 5, if most coordinators are silent at both addresses.
