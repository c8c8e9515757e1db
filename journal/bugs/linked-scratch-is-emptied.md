# A worker deleted everything in the folder that `scratch` was a link to

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** A volunteer linked `scratch` to a larger disk. The next start deleted every file and folder there, and said nothing. A linked `shelf` lost `2026.pdf`.
- **Cause:** 0.4.0 removed `scratch` whole, which removes only a link. When fetched pieces began to outlive a restart, the folder was listed through the link, and all that was no listed piece was deleted. On the shelf, any name that began with a number was taken for an output.
- **Fix:** One module, `output_store/own_files`, says what an earlier process can have left: plain files with the names that a runner gives. It refuses a folder that is a link, and says how to use another disk.
  Either guard alone was too little. Names alone would delete `2026.log`, or another program's temporary file. A refusal alone does not see a disk that is mounted there. Replacing the link, as 0.4.0 did, would fill the disk that its owner wanted to spare.
  We took the worker's other deletions for safe, and [one was not](full-disk-empties-mounted-scratch.md).
- **Test:** `a_folder_that_is_a_link_is_refused_and_nothing_behind_it_is_deleted`; `files_that_no_runner_would_have_named_so_are_kept`.
- **Cost:** A worker with such a link, or a notary with a linked `shelf`, does not start until the link is removed.
