# A ported program saw old heap bytes after a mapped file's end

- **Found by** an independent check of the clients, which compared ports with their native programs.
- **How it showed:** A finalized job counted 102 records where the native program counted 101.
- **Cause:** POSIX fills a mapping's last page with zeros. WASI's stand-in for `mmap` allocates just the bytes that are asked for.
- **Fix:** `sdk/wasi/mman.c` takes whole pages of zeros, and reads the file into them. It refuses a mapping that is both shared and writable, whose changes would have been dropped.
  Our first fix only rounded the length up, and the count became 586. Debian's stand-in has a second bug: if the file ends early, it zeroes the *start* of the mapping. A program that rounded up by itself had met that too.
- **Test:** `a_ported_program_finds_zeros_after_the_end_of_a_mapped_file`.
- **Cost:** Up to 8 KiB for each mapping. A program must be built again to gain from it.
