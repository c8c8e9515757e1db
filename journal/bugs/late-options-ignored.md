# A ported command ignored the options that followed a file's name

- **Found by** an independent check of the clients.
- **How it showed:** `tool.wasm /dev/stdin -q 30` was finalized with the result of a run without `-q`.
- **Cause:** WASI's `getopt` stops at the first name, where glibc's goes on.
- **Fix:** `sdk/wasi/cc` puts a `getopt` in front of it that reorders the words. A program's own `getopt` is left as it is.
  An independent check found two faults in its first form: it reordered before the program had taken an option's second value, and its weak `optind` was absent if `getopt` was never called.
- **Test:** `getopt_reads_the_options_after_a_name_unless_it_is_told_not_to_or_is_the_programs_own`; `optind_is_the_word_after_an_option_and_starts_at_one_even_if_getopt_is_never_called`.
- **Cost:** Ported programs must be built again. One that relies on strict POSIX to stop at a name must begin its options with `+`. A program's own `getopt` must come with an `optind`, or it does not link.
