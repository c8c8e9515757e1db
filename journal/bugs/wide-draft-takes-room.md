# An upload from sources was refused for tables that it would never have

- **Found by** an independent check of the grants, when `one-reducer-forwards-the-shuffle` could no longer submit its job.
- **What it took:** three notaries with 114 MB of room each, 32 workers, and 100 MB of packed reads from two sources. Earlier releases ran that job. With no worker online it was admitted.
- **Cause:** the draft for an input of unknown size has 1,920 reducers, and six mappers for each core, up to 2,000. The door granted its piece tables: 15 MB here, and 154 MB on a large fleet, however small the input.
- **Fix:** such an upload is granted its parts, their tallies and its claim. Its tables are granted at the close, when it has a plan.
- **Test:** `an_upload_of_unknown_size_takes_no_room_for_the_tables_of_its_wide_draft`, and that script.
- **Cost:** it may have to wait at its close. Until then, its early mappers' tables come out of its claim.
