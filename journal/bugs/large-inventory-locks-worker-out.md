# A worker with over 186,000 outputs could never join again

- **Found by** an independent check of the workers and the public pages.
- **How it showed.** After a coordinator's restart, each of the worker's sessions was closed at once, even when all its jobs had been cancelled.
- **Cause.** Its inventory listed every output in one frame, which passed the gateway's 8 MiB. On a slow line a shorter one missed the deadline of 30 s. A notary had the same trap at 96 MiB.
- **Fix.** A runner lists as many outputs as fit. The stages of all jobs take turns, so every job is named and narrow stages are whole. A frame's deadline grows with its length, and allows for 400 kbit/s.
- **Test.** `an_inventory_of_any_size_fits_a_frame_and_names_every_job_and_all_of_a_narrow_stage`; `the_longest_frame_may_come_over_a_slow_line_but_may_not_drip`
- **Cost.** Outputs beyond about 170,000 (two million on a notary) count as lost, are made again if they are needed, and take disk that the scheduler does not know of until their job ends. A hostile worker can hold its share of the memory for long frames for 193 s, up from 30. Below about 350 kbit/s the longest inventory still cannot arrive.
