# A signature that expired with 400 made the import wait for ever

- **Found by** an independent check of the fix for [signed-import-never-ends](signed-import-never-ends.md), against Garage.
- **How it showed:** The client waited for a URL that could never work again, and the notary dropped what it had read.
- **Cause:** Only 401 and 403 were taken for refusals.
- **Fix:** For a signed URL, so are 400 and 410.
- **Test:** `a_signature_that_expires_with_400_or_410_pauses_the_import_too`
- **Cost:** A passing 400 to a signed URL stops the command, which must be run again.
