# Two uploads wait for each other for a minute, on an idle grid with room

- **Found by** an independent record under load. Release 0.7.0 has it too.
- **How it showed:** Both waited for a backup. The later one asked first when it ended, and both then waited for about 70 s, until that one lost its claim as idle.
- **Cause:** The first one's place in the queue had a claim that was cut down for the backup. The second passed that. The first then asked for more, which did not fit beside the second, and the second might not grow past it.
- **Fix:** **Open,** with no attempt: it was found after our last change to the ledger. The first could be held to the claim that it was passed on.
- **Test:** `of_two_uploads_that_have_waited_for_a_backup_one_goes_on`, which is expected to fail.
- **Cost:** None yet.
