# A command's standard output said that it was a file, and behaved as a pipe

- **Found by** an independent check of users' pipelines.
- **How it showed:** A program that fills in its header when it writes to a file was finalized with the header at its end, which it never is natively. `posix_fallocate` on `/out/1` did nothing.
- **Cause:** `fstat` called every descriptor a regular file. The other usual test, a seek that goes nowhere, passed too.
- **Fix:** In version 7 of the sandbox, the standard output and error are no regular files, have no size, and refuse every seek. `fd_allocate` beyond an output's end fails the task.
- **Test:** `every_way_to_ask_whether_the_standard_output_is_a_file_gets_a_pipes_answer`, `a_command_that_tries_to_rewrite_an_output_is_rejected`
- **Cost:** `ftell(stdout)` is -1, as on a pipe, so a program that needs its offsets must write to `/out/0`. `S_ISFIFO` is false, since WASI has no such type.
