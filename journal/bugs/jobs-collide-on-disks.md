# Jobs that did not fit on the volunteers' disks together redid their work, and disk was set aside too sparingly

- **Found by** reading, and the simulator.
- **How it showed:** Five jobs that each needed half of the disks all began, filled them, and all but the oldest lost their outputs. Side inputs were not counted. By arithmetic, a mapper at 20 TB needs 6.3 GB, and had 5.1 set aside.
- **Cause:** A job was set aside only once it was starved. A mapper's output is on disk twice while its pieces are put in order, and was counted once.
- **Fix:** A large job of a built-in program that would plainly not fit beside the older ones is set aside before it begins. Side inputs count against each worker's room, and in a job's need. A mapper's output counts twice. What a user's kernels write cannot be foreseen, so such jobs still begin, and may give their room up later. So do jobs that began during their upload, which is still open.
- **Test:** `jobs_that_plainly_do_not_fit_together_take_turns_and_fill_no_disk`, in the simulator; `a_mapper_has_room_set_aside_for_its_output_twice`; `a_jobs_side_inputs_count_against_the_room_on_each_worker`. Nothing was run at 20 TB. Mended later, by [one order of jobs](../eviction.md): `users_pipelines_that_do_not_fit_together_take_turns` and `jobs_that_began_during_their_uploads_and_do_not_fit_together_take_turns`.
- **Cost:** The need is a guess until a job has outputs, so a job with unusually small ones may wait for a turn that it did not need.
