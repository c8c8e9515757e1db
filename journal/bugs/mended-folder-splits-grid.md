# After a lost folder was mended, `replace-host` gave out a member id again

- **Found by** an independent check of the fixes.
- **How it showed:** The copy lacked one `replace-host`. After the next, either no coordinator started, or two machines were one member, and two leaders acknowledged changes.
- **Cause:** Only the operator's folder had `member_ids_used`, and the runbook did not name it.
- **Fix:** A new id is above all present ones. The coordinators' settings have the count, the runbook names it, and `install.sh` refuses a lower one. Settings with an id given twice are refused before they are written.
- **Test:** `a_mended_folder_gives_out_no_member_id_twice`.
- **Cost:** One more field in a coordinator's settings, once the grid has gained or lost one.
