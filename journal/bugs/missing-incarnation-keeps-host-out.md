# A host that had lost the file `INCARNATION` took itself for the original grid

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** In a restored grid, its coordinator and its notary stayed out until the operator copied the file.
- **Cause:** Grids that were never restored have no such file, so none means the first incarnation.
- **Fix:** The name is written to two files, and the spare is read if the first is missing. A name in the log would not have helped the notary. Joining whoever is at work would let an abandoned history in.
- **Test:** `a_host_that_has_lost_its_incarnations_name_stays_out_until_it_is_told`.
- **Cost:** A second file. A folder that an earlier release had named [had no spare](upgraded-host-has-no-spare.md). One that loses both stays out as before.
