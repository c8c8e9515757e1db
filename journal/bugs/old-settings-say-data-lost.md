# A notary that had missed the growth of its grid called intact results lost

- **Found by** an independent check of the core, and by another of the operator's tools (as stale-notary-says-data-lost).
- **How it showed:** A host was down while three notaries were added. It came back with its old folder, and the status and some fetches said "DATA IS LOST".
- **Cause:** "Every notary has answered" meant those in its own settings.
- **Fix:** Reads and lists between notaries carry the settings' revision. No notary tells one with older settings that it lacks an object, and one that hears of newer settings calls nothing lost.
- **Test:** `a_notary_with_old_settings_calls_nothing_lost`.
- **Cost:** While new settings are being installed, only the hosts that have them report a real loss.
