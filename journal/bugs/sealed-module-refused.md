# A sealed module of 2 MiB was refused as heavy, though anybody may send 7

- **Found by** an independent check of the clients.
- **How it showed:** The refusal blamed limits that the pipeline did not touch.
- **Cause:** The time to compile a module counted against the minute that anybody may give a seal.
- **Fix:** From version 7 of the sandbox, it counts only with the stage's own fuel, once for each module. Jobs of version 6 keep their budgets.
- **Test:** `anybody_may_seal_with_a_module_of_seven_mib`.
- **Cost:** A large `seal_module` takes its 30 s for each MiB from the stage's ten minutes.
