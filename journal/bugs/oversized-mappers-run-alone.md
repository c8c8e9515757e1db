# Mappers that seemed too large for the disks ran one at a time

- **Found by** an independent review, in the simulator and on real processes.
- **How it showed:** On 2,500 disks of 3 GB, 29 of 400 mappers had run by the upload's end, and not 350. A pipe with no declared size, or far too low a one, made such mappers by itself.
- **Cause:** A mapper was charged scratch space that it can do without. Passes went by the fleet's total room, and no full disk narrowed one during an upload. Guessed splits ignored the disks.
- **Fix:** See [tasks-fit-disks](../tasks-fit-disks.md).
- **Test:** `mappers_that_have_no_room_for_scratch_run_side_by_side_in_one_pass`; `a_pass_is_narrowed_during_the_upload_until_a_mapper_fits`; `mappers_that_fit_on_a_few_disks_only_are_narrowed_for_the_others`;
  `a_size_that_is_missing_or_wrong_a_hundredfold_costs_little`; `a_hundred_terabytes_of_no_declared_size_make_mappers_that_fit_the_default_disk`.
