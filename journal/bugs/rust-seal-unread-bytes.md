# A Rust seal accepted up to 64 KiB that it never read

- **Found by** an independent check of users' pipelines.
- **How it showed.** With audits off, a liar's padded file was finalized.
- **Cause.** The SDK's buffer read ahead, and the sandbox took all that it had handed over as read.
- **Fix.** A reader gives back what is left in its buffer when it is dropped, by the new call `unread`. A kernel that opens an input again no longer skips bytes either.
- **Test.** `what_only_a_buffer_has_read_is_still_unread`
- **Cost.** The sandbox's version is 7. The SDK's readers have the type `Input`. Modules must be built again to gain the fix.
