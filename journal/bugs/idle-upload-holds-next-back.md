# An idle open upload kept the fleet from the next one

- **Found by** an independent check of 0.8.0. Release 0.5.0 did not have it.
- **How it showed:** One source of two was added to an upload, which was left open. No mapper of the same submitter's next upload ran before its close.
- **Cause:** A submitter's jobs run in turn. The first upload's mappers held pieces for reducers that had not begun, and those counted as keeping every uplink busy.
- **Fix:** An open upload holds up no other. Turns are there to make the first job end sooner, and an upload ends when its client does. Uploads still wait behind their submitter's acknowledged jobs.
- **Test:** `an_upload_that_waits_for_a_source_does_not_keep_the_fleet_from_the_next`, in the simulator.
- **Cost:** Two busy uploads of one submitter share the uplinks.
