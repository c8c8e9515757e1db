# A C++ command lost text when `sprintf` appended to its own buffer

- **Found by** an independent check of users' pipelines.
- **How it showed.** The job was finalized with `;3` in place of `gene;1;2;3`.
- **Cause.** The mend was a macro, for C only.
- **Fix.** The header defines `sprintf` and `vsprintf` themselves, and the linker prefers those.
- **Test.** `sprintf_appends_to_its_own_buffer_in_c_and_in_cpp`
- **Cost.** None.
