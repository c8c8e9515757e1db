# 20 TB stalled with a hundredth of its mappers left

- **Found by** [all three real runs](../runs/twenty-terabytes.md).
- **How it showed:** Waiting reducers filled every disk, and the last mappers fitted nowhere.
- **Cause:** [Three](../passes.md#the-stall-came-back-twice), which were mended one by one. Nothing would have ended a fourth.
- **Fix:** [The rule of progress](../standstills.md). With any of the three put back, the simulated job ends at full size, and never pauses for over five minutes. It has not run again on real machines.
- **Test:** `a_fifth_of_twenty_terabytes_on_tight_disks_never_stands_still`, and `crates/testing/sim/planted/run progress`.
- **Cost:** None while a job moves.
