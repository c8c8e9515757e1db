# A ported command ignored the options that followed a file's name

- **Found by** an independent check of the clients.
- **How it showed:** `tool.wasm /dev/stdin -q 30` was finalized with the result of a run without `-q`.
- **Cause:** WASI's `getopt` stops at the first name, where glibc's goes on.
- **Fix:** `sdk/wasi/cc` puts a `getopt` in front of it that reorders the words. A program's own `getopt` is left as it is.
- **Test:** `getopt_reads_the_options_after_a_name_unless_it_is_told_not_to_or_is_the_programs_own`
- **Cost:** Ported programs must be built again. One that relies on strict POSIX to stop at a name must begin its options with `+`.
