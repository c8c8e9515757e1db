# Two uploads wait for each other for a minute, on an idle grid with room

- **Found by** an independent record under load. Release 0.7.0 has it too.
- **How it showed:** Both waited for a backup. The later one asked first when it ended, and both then waited for about 70 s, until that one lost its claim as idle.
- **Cause:** The first one's place in the queue had a claim that was cut down for the backup. The second passed that. The first then asked for more, which did not fit beside the second, and the second might not grow past it.
- **Fix:** From format 8, the first upload takes the claim on which it was passed, if its larger one does not fit and those that passed it are still there.
- **Test:** `of_two_uploads_that_have_waited_for_a_backup_one_goes_on`, in formats 7 and 8.
- **Cost:** That claim is smaller than its estimate, so the job may have to ask for more as it runs. Only an estimate is cut: a first upload whose input has outgrown its place can still meet this wait.
