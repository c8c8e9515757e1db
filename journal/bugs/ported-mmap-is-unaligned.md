# A ported program's `mmap` did not begin at a page

- **Found by** an independent check of 0.7.0, and then shown by our test.
- **How it showed:** Its address was no multiple of 4,096, which allocators that mask addresses rely on.
- **Cause:** WASI's stand-in returns what `malloc` gave it.
- **Fix:** `sdk/wasi/mman.c` takes a page more, and begins within that. A mapping of up to 60 KiB gets Linux's page, and a larger one WASI's of 64 KiB.
- **Test:** `a_ported_programs_mappings_begin_at_a_page`.
- **Cost:** One such page for each mapping. An independent check found that 600 mappings of 64 KiB then no longer fit in 64 MiB. That fails openly, where a masked address did not, and pages from outside `malloc` could never go back to it. A program must be built again to gain from it.
