# A full notary never freed an ended job's input

- **Found by** an independent check of the store.
- **How it showed:** 75 s after its job ended, a full notary still held the input, and lacked part of the result.
- **Cause:** collection began by rewriting the result's pack, which needs room, and stopped at the first error.
- **Fix:** results go last, and a kind that fails holds up no other. A pack that has no room to be rewritten, and little to gain, is left until the next start. A full disk is logged as a warning.
- **Test:** `an_ended_jobs_input_is_freed_although_its_results_pack_cannot_be_rewritten`.
- **Cost:** on a full disk, up to an eighth of a pack could stay garbage until the notary restarted. Since 0.7.0 [it is compacted in place](packed-surplus-is-never-shed.md).
