# A port that called `initstate` drew other numbers than with glibc

- **Found by** an independent check of the clients.
- **How it showed:** A finalized job printed other numbers than the native program.
- **Cause:** Our `random` is a weak symbol, and we had no `initstate`. Calling that linked the C library's whole generator, which replaced ours.
- **Fix:** `sdk/wasi/stdlib.c` has `initstate` and `setstate`, with all five sizes of state. It also has `rand_r`, which differed too.
- **Test:** `a_ported_program_with_states_of_its_own_draws_the_numbers_that_it_does_with_glibc`.
- **Cost:** None. A program must be built again to gain from it.
