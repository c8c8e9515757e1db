# Under an installed 0.3.0, superseded updates stay on a volunteer's disk

This bug is open.

- **Found by** an independent check of the fix of [planted-update](planted-update.md), by reading.
- **How it showed:** In a unit test only. It takes two updates, so one release after 0.4.0, and costs one program's size for each. Installing a newer program deletes them.
- **Cause:** The installed program now deletes old downloads, since only it knows which it needs to vouch for a newer. 0.3.0 leaves that to the download.
- **Fix:** None was tried. The download must learn that the installed program checks no signature, and then delete the older ones as before.
- **Test:** `under_an_installed_0_3_0_superseded_updates_stay_on_the_disk`, expected to fail.
- **Cost:** None.
