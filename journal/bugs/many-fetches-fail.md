# Fetches failed when many shared a slow line

- **Found by** an independent check of the fixes to the notaries' downloads.
- **How it showed.** Of 24 fetches by one token over 16 Mbit/s, some failed, although the notary was healthy.
- **Cause.** The fix for [stalled-downloads-exhaust-memory](stalled-downloads-exhaust-memory.md) let a download wait only two minutes for its turn.
- **Fix.** It waits until its turn comes. Every download ahead of it moves, or is cut.
- **Test.** `a_download_waits_for_its_turn_however_long_the_others_take`
- **Cost.** None.
