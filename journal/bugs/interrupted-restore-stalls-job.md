# An interrupted restore's draft is granted to jobs

- **Found by** an independent check of restores and upgrades.
- **How it showed:** Ctrl-C left 92 MB in `notary/restoring`. A job was granted that room, and stood still.
- **Cause:** Only the next restore deletes the draft, and the notary measures it as its own room.
- **Fix:** A notary that starts deletes the drafts, or names them in its log if they are root's. Its measure now lists the folders that count as room, where it listed those that do not, so a damaged store in `incoming` is left out too. See [the rule](../real-room.md).
- **Test:** `a_notary_that_starts_deletes_the_drafts_of_an_interrupted_restore`.
- **Cost:** A draft that root has made takes its room until the operator deletes it.
