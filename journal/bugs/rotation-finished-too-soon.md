# `finish-rotation` took a coordinator that was up, but not ready, for one that was down

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** The rotation was finished although that coordinator had not learned the new key. The status did not mark its old settings either.
- **Cause:** The client read a coordinator's revision only from an answer that said "ready".
- **Fix:** It reads it from every answer.
- **Test:** `a_rotation_is_not_finished_beside_a_coordinator_that_is_up_with_old_settings_and_not_ready`.
- **Cost:** None.
