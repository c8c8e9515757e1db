# Rolling restarts ended an import, though most notaries were always up

- **Found by** an independent check of the operator's tools.
- **How it showed:** A slow archive's file had yet to make its first part when the hosts were restarted in turn. `job submit` exited with "no notary can take or serve the job's data".
- **Cause:** An import that has read bytes counts as begun, and then waits out outages. That was noted only when a notary reported a failure, and not when its reply broke off.
- **Fix:** A reply that breaks off after any report of progress counts too. Our first fix still demanded bytes, and failed the check's script: a slow server's first block takes minutes.
- **Test:** `an_import_that_awaits_its_first_block_outlasts_its_notaries`
- **Cost:** None.
