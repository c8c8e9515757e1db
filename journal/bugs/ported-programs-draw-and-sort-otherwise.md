# A ported program had other random numbers, and another order of ties

- **Found by** an independent reading of the documents, which admitted it.
- **How it showed:** The program ran cleanly, with other results than on Linux.
- **Cause:** WASI's C library has its own `rand`, `random` and `qsort`.
- **Fix:** `sdk/wasi/cc` links ones that give what glibc's do. **No general fix is possible.** `long` has 32 bits in WebAssembly's ABI, and whether a program depends on that, or on what C leaves undefined, cannot be decided from its source. The grid proves what the module computes, so a port must still be compared with the native program once.
- **Test:** `a_ported_program_draws_the_numbers_and_sorts_ties_as_it_does_with_glibc`.
- **Cost:** `qsort` needs memory for a copy of its array. A program that is built again may have other results than before.
