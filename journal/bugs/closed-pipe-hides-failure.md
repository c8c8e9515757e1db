# A closed standard output turned a failed job into exit 0

- **Found by** an independent check of the clients.
- **How it showed.** `job wait --json` and `job submit --wait` exited 0 for a cancelled job.
- **Cause.** Every broken pipe ended the program as a success.
- **Fix.** Printing ignores a reader that has left, and the command goes on to its verdict. The client's remarks no longer panic on a closed or full standard error.
- **Test.** `a_failed_job_is_a_failure_though_nobody_reads_the_output`
- **Cost.** None.
