# A command that looked for its output found it there, and empty

- **Found by** an independent check of the fixes to the sandbox.
- **How it showed.** A program that skips work whose output exists was finalized with an empty result.
- **Cause.** `/out/N` always existed, and the two earlier fixes each listed ways to go wrong, in place of a rule.
- **Fix.** An output exists once it is created. A read or a write through a descriptor that is not at its end rejects the task.
- **Test.** `a_command_that_tries_to_rewrite_an_output_is_rejected`
- **Cost.** None.
