# Under an installed 0.3.0, superseded updates stayed on a volunteer's disk

- **Found by** an independent check of the fix of [planted-update](planted-update.md), by reading.
- **How it showed:** In a unit test only. It takes two updates, so one release after 0.4.0, and cost one program's size for each.
- **Cause:** Deleting old downloads was left to the installed program, which may need one to vouch for a newer. 0.3.0 leaves that to the download.
- **Fix:** A download that works deletes the older ones that can vouch for nothing: those that its own key signed, and those whose signature was not kept.
- **Test:** `an_update_deletes_all_older_ones_but_the_last_of_each_earlier_key`.
- **Cost:** Under 0.3.0 too, one release stays for each change of the release key.
