# An upload never ended if its seal took too much memory to compile

- **Found by** an independent check of the fix for [compiling-cannot-be-stopped](compiling-cannot-be-stopped.md).
- **How it showed:** `job submit` waited for ever, and the notary compiled the module again and again.
- **Cause:** A part is tallied before there is a job that could fail, and the client waits out every local fault.
- **Fix:** The limit has an error of its own, with which the notary refuses the part.
- **Test:** `an_upload_whose_seal_takes_too_much_memory_to_compile_is_refused`
- **Cost:** None.
