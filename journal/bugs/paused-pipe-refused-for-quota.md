# A pipe that paused for 100 s was refused for its quota

- **Found by** an independent attack on our fix, before its release.
- **How it showed:** An upload that had been admitted was refused midway.
- **Cause:** It lost its claim in the pause. [The new check of claims](claims-escape-quota.md) then counted its own input, which the first check had not.
- **Fix:** A claim that is regained is held only against its owner's other claims.
- **Test:** `an_upload_that_pauses_regains_its_claim_however_much_input_has_come_since`. Only the finder's script was seen to fail without the fix.
- **Cost:** None.
