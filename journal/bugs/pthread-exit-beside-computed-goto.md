# A function with a computed `goto` did not compile if it called `pthread_exit`

- **Found by** an independent check of the fix for [pthread-exit-too-complex](pthread-exit-too-complex.md).
- **How it showed:** clang refused it if the call followed a C++ initialisation, or a C array of variable length.
- **Cause:** The macro takes a label's address, so that its caller is not inlined, and every `goto *` might jump there.
- **Fix:** The address is taken within a type, where clang's check of jumps does not look, and the label leads only to a trap. `returns_twice` had got large functions refused, and `always_inline` would override an `alloca`.
- **Test:** `a_function_with_a_computed_goto_may_call_pthread_exit`.
- **Cost:** In a C++ template, `-Wvla` warns of the macro.
