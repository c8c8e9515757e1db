# After a notary was added, the same import gave other parts

- **Found by** an independent check of the operator's tools.
- **How it showed:** The parts were stored and charged again, and `job add` of the same files was refused as "from other files".
- **Cause:** An import had a share for each present notary, and the parts depend on the shares.
- **Fix:** The ledger records the number of shares when the upload is opened.
- **Test:** `a_source_is_imported_into_the_same_parts_after_a_notary_is_added`.
- **Cost:** A new table in format 3. Notaries that join later speed up only later uploads' imports. An upload that 0.3.0 opened behaves as before.
