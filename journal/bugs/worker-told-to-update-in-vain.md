# A worker was told to update to its own release, and lost a working code to an expired one

- **Found by** a review, and an independent check of the web pages.
- **How it showed:** On a grid that was built with the lab, `assay-worker` asked for an update, with no reason. A refused code stopped a PC that had been working. The page took 1,024 cores on a PC of 2.
- **Cause:** Any program that the grid had and the worker lacked called for an update, even the lab's benchmark. A code was saved before the grid had seen it, and the old one was forgotten.
- **Fix:** Only a grid of a newer release calls for an update. The daemon goes back to the last code that was admitted, and says why. The form has Cancel, and knows the PC's cores.
- **Test:** `the_volunteers_program_is_not_told_to_update_by_a_lab_grid_of_its_own_release`, `a_refused_code_leaves_the_working_one_in_place_and_the_form_can_be_cancelled`.
- **Cost:** The old code is kept in memory, so a restart between the two loses it.
