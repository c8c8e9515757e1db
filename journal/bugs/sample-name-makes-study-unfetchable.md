# A sample's name could make its study impossible to fetch

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A name of 90 question marks gave "File name too long".
- **Cause:** Each such letter takes three in the folder's name.
- **Fix:** A folder's name of over 255 bytes is cut, and ends in a hash.
- **Test:** `a_samples_folder_is_its_name_unless_that_could_lead_elsewhere`.
- **Cost:** None.
