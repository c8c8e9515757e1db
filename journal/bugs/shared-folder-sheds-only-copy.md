# Notaries whose stores were one folder deleted all input

- **Found by** an independent check of [shedding](../shedding-surplus-copies.md), which caused it. No release had it.
- **How it showed:** Each notary's `store` was a link to the same folder. After 30 s all 32 parts of a confirmed dataset were gone.
- **Cause:** The argument for shedding took another notary's copy to be another file. Both owners read back the very file that the third then deleted.
- **Fix:** A notary first puts a file with a random name beside its copies, and names it in its question. A witness that sees that file refuses, and logs an error. The name is new each time, so no cache of absent names has it.
  A second check found that this was not enough with several shared folders, since other witnesses were then asked. So every notary that answers is asked, and if any sees the file, nothing is deleted.
  Comparing inodes and times would not do, since two fresh disks can give the same. Refusing to start would stop a grid that had run like that so far.
- **Test:** `notaries_that_share_one_folder_do_not_delete_its_only_copy`; `a_notary_sheds_nothing_from_a_folder_that_it_shares_with_one_that_is_no_witness`.
- **Cost:** One empty file, and one question to every notary, for each batch. That such copies still counted as several was [mended later](shared-folder-counts-twice.md).
