# A command that treated an output as a file still wrote other bytes than natively

- **Found by** an independent check of the fixes to the clients.
- **How it showed.** A header that is written only to an empty file was written twice. `pwrite`, `ftruncate` and `remove` failed unseen.
- **Cause.** The fix for [rewritten-output](rewritten-output.md) covered only seeking and opening anew, and an output's length was the descriptor's own offset.
- **Fix.** The sandbox counts each output's bytes, and tells a program that length. The other calls reject the task.
- **Test.** `a_command_that_tries_to_rewrite_an_output_is_rejected`
- **Cost.** None.
