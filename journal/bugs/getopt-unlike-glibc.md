# The SDK's `getopt` scrambled a ported tool's arguments

- **Found by** an independent check.
- **How it showed:** `count GATC GAATTC -m 50` had its two names swapped, and was finalized with 107 for 711. After `optind = 1`, a negative number became an option.
- **Cause:** [an earlier fix](late-options-ignored.md) wrapped WASI's `getopt`, and so also caught the calls inside its `getopt_long`. It was tested on three command lines.
- **Fix:** `sdk/wasi/getopt.c` has all three functions, with one state. The wrapper is deleted.
- **Test:** `a_ported_program_reads_any_command_line_in_any_way_as_it_does_with_glibc` compares all that a program can see, on 80,000 random command lines. The wrapper differs on the first.
  The new code's first form differed for 8 of 20 seeds: after `-W`, `getopt_long_only` must accept an abbreviation of two synonyms.
- **Cost:** each link compiles one more small file. Messages are worded otherwise than glibc's.
