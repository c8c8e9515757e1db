# An upload that waited out a restore was acknowledged without some of its parts

- **Found by** an independent check of the operator's tools.
- **How it showed:** `job submit` printed an id, and `job explain` at once said that data was lost.
- **Cause:** A storage acknowledgement never expires, and only `job close` asked for fresh ones.
- **Fix:** `job submit` too has every part and attachment confirmed, before each try at the submission. If one is lost it stops, and the same key sends what is missing. Coordinators still accept an old acknowledgement from another client.
- **Test:** `a_job_is_not_acknowledged_if_parts_were_lost_during_its_upload`.
- **Cost:** One more small request for each part, 64 at a time, before the acknowledgement.
