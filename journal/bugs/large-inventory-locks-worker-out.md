# A worker with over 186,000 outputs could never join again

- **Found by** an independent check of the workers and the public pages.
- **How it showed.** After a coordinator's restart, each of the worker's sessions was closed at once, even when all its jobs had been cancelled.
- **Cause.** Its inventory listed every output in one frame, which passed the gateway's 8 MiB. On a slow line a shorter one missed the deadline of 30 s. A notary had the same trap at 96 MiB.
- **Fix.** A runner lists its outputs in pages of 1,000, and the leader drops only what the last page has passed without. At first it listed only the 170,000 that fitted, lost the rest, and needed 350 kbit/s for that. A frame's deadline grows with its length.
- **Test.** `any_number_of_outputs_is_listed_whole_in_short_frames_and_a_narrow_stage_comes_first`; `an_output_is_lost_only_once_the_last_page_has_passed_without_it`; `the_longest_frame_may_come_over_a_slow_line_but_may_not_drip`
  [Its script](../../tests/known-bugs/large-inventory-locks-worker-out) had stopped reaching 200,000 outputs, since its three jobs had come to wait for each other's room and turn. They now have a larger disk, and a submitter each.
- **Cost.** One more kind of report. Beyond about 45,000 outputs, a gateway reads a worker's pages at about one a second. Its other reports wait behind them, and a new leader may meanwhile make again an output that it has yet to hear of. A hostile worker can hold its share of the memory for long frames for 193 s, up from 30.
