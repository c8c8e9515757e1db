# The status advised a forced recovery though a coordinator knew that its ledger was gone

- **Found by** an independent check of the operator's tools.
- **How it showed:** After a power cut one host stayed dead, and another set its damaged ledger aside. The status said to force "if no disk here was wiped or restored". Nobody had done either, and the force lost a finalized job.
- **Cause:** The advice and the force asked only whether the members could elect.
- **Fix:** The status names empty and damaged disks. Unless the whole disks are a majority by themselves it advises no force, and `cluster recover` refuses until `--lost-disks` names the others.
- **Test:** `a_damaged_disk_is_named_and_no_force_is_advised_or_taken_without_naming_it`; `a_force_needs_a_majority_and_the_names_of_its_empty_disks`.
- **Cost:** One more flag.
