# Rolling restarts ended an import, though most notaries were always up

- **Found by** an independent check of the operator's tools.
- **How it showed:** A slow archive's file had yet to make its first part when the hosts were restarted in turn. `job submit` exited with "no notary can take or serve the job's data".
- **Cause:** An import that has read bytes counts as begun, and then waits out outages. That was noted only when a notary reported a failure, and not when its reply broke off.
- **Fix:** It is noted after any failed try.
- **Test:** `an_import_that_has_read_but_saved_nothing_outlasts_its_notaries`
- **Cost:** None.
