# A notary that missed a rotation accepted the old signing key

- **Found by** reading the fix of [old-tally-secret](old-tally-secret.md).
- **How it showed:** It handed out a result for a capability of the retired key that outlasted the day of grace.
- **Cause:** Coordinators learned of retired keys from the ledger, and notaries only from their settings.
- **Fix:** A notary asks the coordinators for the newest roster every two seconds, and judges no client's capability before the first answer. It so accepts the new key too.
- **Test:** `a_notary_with_old_settings_honours_the_new_key_and_not_the_old`.
- **Cost:** A notary that starts while no coordinator is ready serves no client until one is.
