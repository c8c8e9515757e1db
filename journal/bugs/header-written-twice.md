# A command that appends to an output wrote its header twice

- **Found by** an independent check of the fixes to the sandbox.
- **How it showed.** After `fopen` with "a", `ftell` said 0. Opening without `O_CREAT` created the output, and `remove` left it there.
- **Cause.** The fix for [output-exists-and-reads-empty](output-exists-and-reads-empty.md) started every descriptor at 0, and knew nothing of those flags.
- **Fix.** A descriptor that appends is told the output's end, only `O_CREAT` creates, and removing an empty output forgets it.
- **Test.** `every_way_to_ask_whether_an_output_is_new_gets_the_native_answer`
- **Cost.** None.
