# A notary's run waited for ever for the room of the seal that it was to settle

- **Found by** a simulated test, when [the rules for long tasks](../long-tasks.md) changed the order of its events.
- **How it showed:** two acknowledged jobs stood still. One needed a notary's run that did not fit on the disk. The other had outgrown its claim and held that room, and should have failed.
- **Cause:** a full disk is waited out while an older attempt of the same job may finish there. The older attempts were seals of the disputed outputs, which their holder padded and sent slowly. Each time that they began again, the run was retried after them.
- **Fix:** the seal of a disputed output is no reason to expect room.
- **Test:** `no_job_waits_for_one_whose_task_has_outgrown_the_notaries_scratch`.
