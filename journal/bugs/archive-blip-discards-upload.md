# An archive's maintenance page made the client throw away all that was imported

- **Found by** independent checks of the clients and of histories. The second called it `import-discarded`.
- **How it showed:** After a redirect of four seconds, `job submit` exited with 1 and no saved part was left.
- **Cause:** The client took every refusal as `invalid` for a malformed file, and a failed look-up was one.
- **Fix:** The client gives an upload up only when a notary has read a file and reports it malformed. No other failure of an import that has begun has that cause. A short blip is outlasted.
- **Test:** `only_a_malformed_file_discards_an_import`, in `crates/nodes/assay/tests/cluster/imports.rs`. Also `a_failure_to_read_is_never_taken_for_damage`.
- **Cost:** An import that is refused for another reason stays open until it is resumed, deleted or expires.
