# Another user of a PC could have their program run as a worker's update

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** In a folder that a group could write to, it ran within four commands.
- **Cause.** The signature was checked only at the download. After that Unix checked owners but not modes, and Windows checked nothing.
- **Fix.** The signature is kept, and checked at every hand-over. So that nothing is swapped between the check and the start, Unix runs nothing from below a folder that another user can write to,
  and Windows checks and runs a copy in the user's own profile, where nobody can put a library beside it either.
  An installed program that lacks a later release's key hands over to the release that downloaded it.
  The copy that `worker install` registers had the same flaw, and has the same cure: a closed folder on Unix, and the profile on Windows.
- **Test.** `no_program_is_registered_in_a_folder_where_another_user_could_swap_it`; `the_signature_is_checked_again_at_every_hand_over`; `no_update_is_run_from_where_another_user_could_put_one`; `a_program_that_is_swapped_during_its_check_is_not_the_one_that_runs`.
  The code for Windows is portable, and these ran on Linux only.
- **Cost.** Each `assay worker` command hashes the update. Windows keeps a second copy of it, and each change of the release key keeps one more release on disk.
  An installed 0.3.0 goes on checking nothing until it is replaced.
