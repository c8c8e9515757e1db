# A function with a computed `goto` may not compile if it calls `pthread_exit`

**This bug is open.**

- **Found by** an independent check of the fix for [pthread-exit-too-complex](pthread-exit-too-complex.md).
- **How it shows:** clang refuses it if the call follows a C++ initialisation, or a C array of variable length.
- **Cause:** The macro takes a label's address, so that its caller is not inlined, and every `goto *` might jump there.
- **Fix:** None yet. `returns_twice` was tried in the label's place, and got large functions refused. An `alloca` was considered, but `always_inline` overrides it, which risks a wrong answer in place of this refusal. The guide says to return instead.
- **Test:** `known_bug_a_function_with_a_computed_goto_may_call_pthread_exit`, which is expected to fail.
